//! The cluster address: it serves any key in order, and advertises only homes that are well.
//!
//! `{0}` is in shard 1, whose home in region 0 is node 3. Node 0 hosts shard 0, which has `{2}`.

use std::time::Duration;

use waybill_sim::system::history::{Answer, Ask, CallId, ConnectionId};
use waybill_sim::system::judge::judge_history;
use waybill_sim::system::{Crash, History, Plan};

use super::hand_overs;
use super::script::{Script, millis, read, write};

const HOME: usize = 3;

fn start() -> (Script, ConnectionId) {
    let mut script = Script::new(Plan::new(2, 3));
    let client = script.connect_to_cluster(0, Duration::ZERO);
    script.wait(4000);
    (script, client)
}

fn code(script: &Script, call: CallId) -> Option<&str> {
    script.history.calls[call].error_code()
}

#[test]
fn a_read_of_several_slots_does_not_pass_a_forwarded_write() {
    let (mut script, client) = start();
    script.stall_clients(0, millis(100));
    let first = script.send(client, vec![write("APPEND {0}a 1,")]).start;
    script.wait(10);
    let second = script.send(client, vec![read("MGET {2}a {0}a")]);
    script.finish(second.clone());
    assert_eq!([first, second.start].map(|it| code(&script, it)), [None; 2]);
    script.end();
}

/// The home closes an idle connection at once, but its replica leaves only when the others are done.
#[test]
fn a_client_that_follows_its_home_through_a_polite_restart_gets_no_tryagain() {
    let (mut script, neighbour) = start();
    let [idle, busy] = [HOME; 2].map(|node| script.connect_to_cluster(node, Duration::ZERO));
    script.send(busy, vec![write("APPEND {0}b 1,")]);
    script.wait(10);
    script.leave(HOME);
    assert!(script.run_until(millis(10), |world| !world.is_open(idle)).unwrap());

    let mut appends = (2..).map(|number| write(format!("APPEND {{0}}a {number},")));
    while script.is_up(HOME) {
        let answer = script.ask(neighbour, appends.next().unwrap());
        assert!(answer.parse::<u32>().is_ok(), "{answer}");
    }
    script.start(HOME);
    script.wait(5000);
    assert!(script.ask(neighbour, read("GET {0}a")).starts_with("2,"));
    script.end();
}

#[test]
fn a_busy_client_is_served_throughout_a_polite_stop_of_the_home() {
    let (mut script, client) = start();
    assert_eq!(script.ask(client, write("APPEND {0}a 0,")), "2");
    script.leave(HOME);
    for number in 1..40 {
        script.wait(100);
        script.send(client, vec![write(format!("APPEND {{0}}a {number},"))]);
    }
    script.wait(2000);
    script.start(HOME);
    assert!(script.all_succeeded(0..script.history.calls.len()));
    script.end();
}

#[test]
fn a_client_that_reads_late_is_served_in_order_though_the_home_fails() {
    let (mut script, client) = start();
    script.stall_clients(0, millis(2000));
    let first = script.send(client, vec![write("APPEND {0}a 1,")]).start;
    script.wait(10);
    script.crash(HOME, Crash::Kill);
    script.wait(1500);
    let second = script.send(client, vec![write("APPEND {0}a 2,")]);
    script.finish(second.clone());
    assert_eq!([first, second.start].map(|it| code(&script, it)), [None; 2]);
    script.end();
}

#[test]
fn forwarded_writes_do_not_use_up_the_time_of_the_writes_between_them() {
    let mut script = Script::new(Plan::new(8, 4));
    let client = script.connect_to_cluster(3, Duration::ZERO);
    script.wait(1000);
    let own = script.tag(0);
    let pair =
        |shard| [&own, &script.tag(shard)].map(|tag| write(format!("APPEND {tag}a {shard},")));
    let asks = (1..8).flat_map(pair).collect();
    let calls = script.send(client, asks);
    script.finish(calls.clone());
    assert_eq!(Vec::from_iter(calls.map(|it| code(&script, it))), [None; 14]);
    script.end();
}

#[test]
fn a_client_that_never_pauses_is_served_in_order_once_the_home_has_failed() {
    let (mut script, client) = start();
    let mut last = 0;
    for number in 0..800 {
        if number == 10 {
            script.crash(HOME, Crash::Kill);
        }
        let appends = (0..2).map(|half| write(format!("APPEND {{0}}a {number}.{half},")));
        last = script.send(client, appends.collect()).start;
        script.wait(3);
    }
    script.finish(last..last + 1);
    assert_eq!(code(&script, last), None);
    script.end();
}

#[test]
fn a_home_that_has_lost_power_is_stood_in_for_and_then_advertised_again() {
    let (mut script, client) = start();
    script.crash(HOME, Crash::PowerLoss);
    script.wait(3000);
    assert_eq!(script.ask(client, write("APPEND {0}a 1,")), "2");
    let map = script.ask(client, Ask::Setting("CLUSTER SLOTS".into()));
    assert!(map.starts_with("[[0 16382 [n0 6380 "), "{map}");
    assert!(map.contains("[16383 16383 [n0 16380 "), "{map}");
    script.end();
}

/// How many of five paused homes node 0 still advertises after 3 s, in a region so large that it seldom pings them.
/// Each has a stand-in that is well.
fn paused_homes_advertised(plan: Plan) -> usize {
    let homes = [1, 2, 4, 5, 7].map(|shard| shard * plan.regions);
    let mut script = Script::new(plan);
    let client = script.connect_to_cluster(0, Duration::ZERO);
    script.wait(1000);
    homes.iter().for_each(|&home| script.pause(home, 0, millis(5000)));
    script.wait(3000);
    let map = script.ask(client, Ask::Setting("CLUSTER SLOTS".into()));
    assert!(map.contains("[n0 "), "{map}");
    homes.iter().filter(|home| map.contains(&format!("[n{home} "))).count()
}

#[test]
fn a_paused_home_is_noticed_as_soon_in_a_large_region() {
    assert_eq!(paused_homes_advertised(Plan::new(24, 1)), 0);
    assert_eq!(paused_homes_advertised(Plan::new(24, 3)), 0);
    #[cfg(feature = "mutations")]
    {
        let gateway_without = Some(gateway::Rule::ListsAwaitHomes);
        assert!(paused_homes_advertised(Plan { gateway_without, ..Plan::new(24, 1) }) > 0);
    }
}

fn set_error(history: &mut History, call: CallId, text: &str) {
    history.calls[call].answer.as_mut().unwrap().1 = Answer::Error(text.into());
}

#[test]
fn the_judge_names_a_redirect_and_a_flawed_map() {
    let (mut script, client) = start();
    let once = Ask::Once("{2}1".into(), "APPEND {2}a 3,".into());
    let map = Ask::Setting("CLUSTER SLOTS".into());
    let appends = ["{0}a 1,", "{0}a 2,", "{2}a 4,"].map(|it| write(format!("APPEND {it}")));
    let calls = script.send(client, [&appends[..], &[once, map]].concat());
    script.finish(calls.clone());
    script.wind_down().unwrap();
    let verdict = |plant: &dyn Fn(&mut History)| {
        let mut history = script.history.clone();
        plant(&mut history);
        let violation = judge_history(&history, script.plan()).err();
        violation.map_or("sound".into(), |it| format!("{}: {}", it.promise, it.detail))
    };
    let expect = |start: &str, plant: &dyn Fn(&mut History)| {
        assert!(verdict(plant).starts_with(start), "not {start}, but {}", verdict(plant));
    };
    let [first, _, _, _, map] = std::array::from_fn(|it| calls.start + it);
    expect("sound", &|_| {});
    expect("no errors", &|it| set_error(it, first, "MOVED 13907 n3:6380"));
    expect("slot maps", &|it| {
        let Some((_, Answer::List(ranges))) = &mut it.calls[map].answer else { unreachable!() };
        ranges.pop();
    });
}

/// A client of node 4, which hosts shard 1, and two tags of shard 0. The first is about to move.
fn before_a_move() -> (Script, ConnectionId, [String; 2]) {
    let mut script = Script::new(hand_overs::plan());
    let client = script.connect_to_cluster(4, Duration::ZERO);
    script.wait(4000);
    let tags = Vec::from_iter(script.plan().tags(0).take(2));
    (script, client, tags.try_into().unwrap())
}

#[test]
fn a_client_is_served_throughout_a_move() {
    let (mut script, client, [moving, staying]) = before_a_move();
    let get = |tag: &str| read(format!("GET {tag}a"));
    assert_eq!(script.ask(client, get(&moving)), "nil");
    hand_overs::start(&mut script, &moving);
    for _ in 0..30 {
        assert_eq!(script.ask(client, get(&staying)), "nil");
        script.wait(100);
    }
    assert_eq!(script.ask(client, get(&moving)), "nil");
    script.end();
}

/// By its gateway's map one shard has both keys, until the taker has said otherwise.
#[test]
fn so_is_an_mget_of_a_key_that_moves_and_one_that_stays_on_each_route() {
    let (mut script, _, [moving, staying]) = before_a_move();
    let (own, other) = (script.client(0), script.client(4));
    hand_overs::start(&mut script, &moving);
    for _ in 0..150 {
        let mget = read(format!("MGET {staying}a {moving}a"));
        for calls in [own, other].map(|client| script.send(client, vec![mget.clone(); 8])) {
            script.finish(calls.clone());
            assert!(script.all_succeeded(calls));
        }
        script.wait(20);
    }
    script.end();
}

/// A list of masters from between the two moves relies on the second shard's home for this slot.
#[test]
fn a_shard_remembers_a_slot_that_has_passed_through_it() {
    let mut script = Script::new(Plan { distance: 0.1, moves_slots: true, ..Plan::new(3, 3) });
    let (operator, slot) = (script.client(0), script.plan().slot_of(&script.tag(0)));
    for (giver, taker) in [(0, 1), (1, 2)] {
        let start = Ask::Setting(format!("WB.MOVE START {giver} {taker} {slot}"));
        assert_eq!(script.ask(operator, start), "OK");
        script.wait(5000);
    }
    let holdings = script.freshest(1).unwrap().holdings();
    assert_eq!(holdings.former, Some((slot..slot + 1).into()));
    let [first, second, third] =
        [0, 1, 2].map(|it| script.freshest(it).unwrap().holdings().last_change.unwrap());
    let times = [first.previous, first.at, second.previous, second.at, third.at];
    assert!(times.is_sorted_by(|earlier, later| earlier < later), "{times:?}");
    script.end();
}
