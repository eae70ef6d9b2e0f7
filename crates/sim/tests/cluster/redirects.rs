//! The cluster address: scripts for the rules of `MOVED`, and flaws planted to try their judge.
//!
//! `{0}` is in shard 1, whose home in region 0 is node 3. Node 0 hosts shard 0, which has `{2}`.

use std::time::Duration;

use replica::Departure;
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
fn a_read_of_several_slots_does_not_pass_a_redirected_write() {
    let (mut script, client) = start();
    script.stall_clients(0, millis(100));
    let first = script.send(client, vec![write("APPEND {0}a 1,")]).start;
    script.wait(10);
    let second = script.send(client, vec![read("MGET {2}a {0}a")]);
    script.finish(second.clone());
    assert_eq!([first, second.start].map(|it| code(&script, it)), ["MOVED", "TRYAGAIN"].map(Some));
    script.end();
}

/// The home closes an idle connection at once, but its replica leaves only when the others are done.
/// Its neighbours used to send that client back to it until then, and to refuse it afterwards.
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
    assert_eq!(script.ask(neighbour, read("GET {0}a")), "MOVED");
    script.end();
}

/// The node cannot tell this client from one that sends a single slow pipeline. The judge must name its refusals.
#[test]
#[should_panic(expected = "bug 13")]
fn known_bug_13_a_busy_client_is_soon_served_after_a_polite_stop_behind_a_redirect() {
    let (mut script, client) = start();
    assert_eq!(script.ask(client, write("APPEND {0}a 0,")), "MOVED");
    script.leave(HOME);
    for number in 1..40 {
        script.wait(100);
        script.send(client, vec![write(format!("APPEND {{0}}a {number},"))]);
    }
    script.wait(2000);
    script.start(HOME);
    script.wind_down().unwrap();
    if let Err(violation) = judge_history(&script.history, script.plan()) {
        assert_eq!(violation.promise, "short refusals in a polite stop");
        panic!("bug 13: {violation}");
    }
}

#[test]
fn nothing_passes_a_redirect_that_has_not_left_the_node() {
    let (mut script, client) = start();
    script.stall_clients(0, millis(2000));
    let first = script.send(client, vec![write("APPEND {0}a 1,")]).start;
    script.wait(10);
    script.crash(HOME, Crash::Kill);
    script.wait(1500);
    let second = script.send(client, vec![write("APPEND {0}a 2,")]);
    script.finish(second.clone());
    assert_eq!([first, second.start].map(|it| code(&script, it)), ["MOVED", "TRYAGAIN"].map(Some));
    script.end();
}

#[test]
fn redirects_do_not_use_up_the_time_of_the_writes_between_them() {
    let mut script = Script::new(Plan::new(8, 4));
    let client = script.connect_to_cluster(3, Duration::ZERO);
    script.wait(1000);
    let own = script.tag(0);
    let pair =
        |shard| [&own, &script.tag(shard)].map(|tag| write(format!("APPEND {tag}a {shard},")));
    let asks = (1..8).flat_map(pair).collect();
    let calls = script.send(client, asks);
    script.finish(calls.clone());
    assert_eq!(Vec::from_iter(calls.map(|it| code(&script, it))), [None, Some("MOVED")].repeat(7));
    script.end();
}

/// Commands follow each other so closely that some redirect or refusal is always on its way back. The
/// refusals then last for 21 s.
#[test]
fn a_client_that_never_pauses_is_served_in_order_once_the_home_has_failed() {
    let (mut script, client) = start();
    let mut last = 0;
    for number in 0..7500 {
        if number == 10 {
            script.crash(HOME, Crash::Kill);
        }
        let appends = (0..2).map(|half| write(format!("APPEND {{0}}a {number}.{half},")));
        last = script.send(client, appends.collect()).start;
        script.wait(3);
    }
    script.finish(last..last + 1);
    assert_eq!(code(&script, last), None);
    assert!(script.end().redirected >= 20);
}

#[test]
fn a_home_that_has_lost_power_is_stood_in_for_and_then_advertised_again() {
    let (mut script, client) = start();
    script.crash(HOME, Crash::PowerLoss);
    script.wait(3000);
    assert_eq!(script.ask(client, write("APPEND {0}a 1,")), "2");
    let map = script.ask(client, Ask::Setting("CLUSTER SLOTS".into()));
    assert!(map.starts_with("[[0 16383 [n0 "), "{map}");
    script.end();
}

/// How many of five paused homes node 0 still advertises after 3 s, in a region so large that it seldom pings them.
fn paused_homes_advertised(plan: Plan) -> usize {
    let homes = [1, 2, 3, 4, 5].map(|shard| shard * plan.regions);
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
        let gateway_without = Some(gateway::Rule::LostHomesArePinged);
        assert!(paused_homes_advertised(Plan { gateway_without, ..Plan::new(24, 1) }) > 0);
    }
}

fn set_error(history: &mut History, call: CallId, text: &str) {
    history.calls[call].answer.as_mut().unwrap().1 = Answer::Error(text.into());
}

#[test]
fn each_flaw_of_a_redirect_or_a_map_is_named() {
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
    let [first, second, applied, _, map] = std::array::from_fn(|it| calls.start + it);
    expect("sound", &|_| {});
    expect("redirects: not its home", &|it| set_error(it, first, "MOVED 13907 n4:6380"));
    expect("redirects: it was in the log", &|it| set_error(it, applied, "MOVED 5649 n3:6380"));
    expect("redirects: it must stay", &|it| it.connections[client].is_cluster = false);
    expect("redirects: its home has long", &|it| {
        it.closures.insert((1, HOME), vec![(Duration::ZERO, Duration::MAX)]);
    });
    expect("redirects behind failures", &|it| set_error(it, first, "TRYAGAIN not applied"));
    expect("redirects in order", &|it| {
        it.calls[second].ask = read("GET {0}a");
        it.calls[second].answer.as_mut().unwrap().1 = Answer::Nil;
    });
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
fn the_rules_for_shards_are_judged_while_slots_move() {
    let (mut script, client, [moving, staying]) = before_a_move();
    let calls =
        script.send(client, [&moving, &staying].map(|it| read(format!("GET {it}a"))).into());
    hand_overs::start(&mut script, &moving);
    hand_overs::reach(&mut script, Departure::has_ended).unwrap();
    script.wait(1000);
    let late = script.send(client, vec![read(format!("GET {moving}a"))]);
    script.finish(late.clone());
    script.wind_down().unwrap();
    let verdict = |call: CallId, answer: &Answer| {
        let mut history = script.history.clone();
        history.calls[call].answer.as_mut().unwrap().1 = answer.clone();
        judge_history(&history, script.plan()).err().map(|violation| violation.promise)
    };
    let redirect = script.answer(calls.start).unwrap();
    assert_eq!(verdict(calls.start, redirect), None);
    assert_eq!(verdict(calls.start + 1, &Answer::Nil), Some("redirects in order"));
    assert_eq!(verdict(late.start, redirect), Some("redirects"), "that is its old home");
}

/// It used to be refused for as long as any other slot of its old shard was being redirected.
#[test]
fn a_slot_that_has_moved_here_is_served_once_its_own_redirect_is_over() {
    let (mut script, client, [moving, staying]) = before_a_move();
    let get = |tag: &str| read(format!("GET {tag}a"));
    assert_eq!(script.ask(client, get(&moving)), "MOVED");
    hand_overs::start(&mut script, &moving);
    for _ in 0..30 {
        assert_eq!(script.ask(client, get(&staying)), "MOVED");
        script.wait(100);
    }
    assert_eq!(script.ask(client, get(&moving)), "nil");
    script.end();
}

/// The node cannot tell when input arrived that it left in the socket, so that counts as pipelined.
#[test]
fn a_redirect_lasts_longer_only_behind_input_that_was_left_unread() {
    for (value, code_of_last) in [("i1*140000*", Some("TRYAGAIN")), ("i1", None)] {
        let (mut script, client) = start();
        let asks = ["APPEND {0}a 1,", "BLPOP {2}r {2}1 2", &format!("RPUSH {{2}}q {value}")];
        script.send(client, asks.map(write).into());
        script.wait(1500);
        let last = script.send(client, vec![read("MGET {2}a {0}a")]);
        script.finish(last.clone());
        assert_eq!(code(&script, last.start), code_of_last);
        script.end();
    }
}

/// Default seed 5005033: the judge took this for a redirect to the wrong node.
#[test]
fn a_redirect_names_this_node_if_the_slot_has_since_left_the_region() {
    let mut plan = Plan { distance: 0.1, ..Plan::new(2, 4) };
    plan.add_resizing();
    let mut script = Script::new(plan);
    let added = script.add_shard(vec![4, 5, 6]);
    (0..8).for_each(|node| assert!(script.reload(node)));
    let (client, operator) = (script.connect_to_cluster(3, millis(20_000)), script.client(4));
    let slot = script.plan().slot_of("{0}a");
    let start_move = |slot| Ask::Setting(format!("WB.MOVE START 1 {added} {slot}"));
    script.wait(3000);
    assert_eq!(script.ask(operator, start_move(slot + 1)), "OK");
    script.wait(3000);

    // The redirect waits behind a write that shard 0 cannot commit yet.
    (0..3).for_each(|node| script.cut(3, node));
    let calls = script.send(client, vec![write("APPEND {2}a 1,"), write("APPEND {0}a 2,")]);
    assert_eq!(script.ask(operator, start_move(slot)), "OK");
    script.wait(3000);
    let neighbour = script.client(3);
    assert_eq!(script.ask(neighbour, read("GET {0}a")), "nil");
    script.heal();
    script.finish(calls.clone());
    let answer = script.answer(calls.end - 1).unwrap().to_string();
    assert_eq!(answer, format!("MOVED {slot} n3:6380"));
    script.wait(1000);
    assert_eq!(script.ask(client, write("APPEND {0}a 2,")), "2");
    script.end();
}

/// Default seed 6000153 named a home whose lane had been closed for six seconds.
#[test]
fn a_redirect_that_has_waited_does_not_follow_its_slot_to_a_home_that_is_down() {
    let mut script = Script::new(Plan { distance: 0.1, moves_slots: true, ..Plan::new(3, 3) });
    let (client, operator) = (script.connect_to_cluster(0, millis(20_000)), script.client(4));
    let (own, moving) = (script.tag(0), script.tag(1));
    let slot = script.plan().slot_of(&moving);
    script.crash(6, Crash::Kill);
    script.wait(4000);

    (1..3).for_each(|node| script.cut(0, node));
    let asks = [own, moving.clone()].map(|tag| write(format!("APPEND {tag}a 1,")));
    let calls = script.send(client, asks.into());
    assert_eq!(script.ask(operator, Ask::Setting(format!("WB.MOVE START 1 2 {slot}"))), "OK");
    script.wait(3000);
    let neighbour = script.client(0);
    assert_eq!(script.ask(neighbour, read(format!("GET {moving}a"))), "nil");
    assert!(script.freshest(2).unwrap().owned_slots().contains(slot));
    (1..3).for_each(|node| script.mend(0, node));
    script.finish(calls.clone());
    let answer = script.answer(calls.end - 1).unwrap().to_string();
    assert_eq!(answer, format!("MOVED {slot} n{HOME}:6380"));
    script.end();
}
