//! A fault excuses only what it can have caused. Each test gives a sound history a flaw, and then faults that
//! do or do not explain it.

use std::time::Duration;

use replica::{Delay, StepKind};
use waybill_sim::system::adversary::{self, Weather};
use waybill_sim::system::history::{Answer, Ask, CallId};
use waybill_sim::system::judge::judge_history;
use waybill_sim::system::troubles::Trouble::{self, *};
use waybill_sim::system::{Crash, History, Plan, Side};

use super::script::{Script, barrier, millis, read, write};

/// A history with a flaw, and the promise that this breaks.
struct Flawed {
    history: History,
    plan: Plan,
    promise: &'static str,
}

impl Flawed {
    /// Each fault ends at that time. It has lasted for a second.
    fn is_excused_by(&self, faults: &[Trouble], end: Duration) -> bool {
        let mut history = History { has_faults: true, ..self.history.clone() };
        faults.iter().for_each(|&it| history.troubles.note(it, end - millis(1000)..end));
        let broken = judge_history(&history, &self.plan).err();
        broken.inspect(|it| assert_eq!(it.promise, self.promise, "{it}")).is_none()
    }
}

/// One shard in four regions, which has been calm for long enough.
fn calm_script() -> Script {
    let mut script = Script::new(Plan::new(1, 4));
    script.wait(10_000);
    script
}

fn ended(mut script: Script, promise: &'static str) -> Flawed {
    script.wind_down().unwrap();
    judge_history(&script.history, script.plan()).unwrap();
    Flawed { history: script.history.clone(), plan: script.plan().clone(), promise }
}

/// Writes at the first node fail. Each has its key, the milliseconds for which its client waited before it, and its error.
/// Also returns when the first was sent.
fn failures(failures: &[(&str, u64, &str)]) -> (Flawed, Duration) {
    let mut script = calm_script();
    let client = script.client(0);
    let send = |&(_, pause, _): &(&str, u64, &str)| {
        script.wait(pause);
        script.send(client, vec![barrier()]).start
    };
    let calls: Vec<CallId> = failures.iter().map(send).collect();
    let mut flawed = ended(script, "no errors");
    for (&call, &(key, _, error)) in calls.iter().zip(failures) {
        let call = &mut flawed.history.calls[call];
        call.ask = write(format!("APPEND {key} never,"));
        call.answer.as_mut().unwrap().1 = Answer::Error(error.into());
    }
    let sent = flawed.history.calls[calls[0]].sent;
    (flawed, sent)
}

#[test]
fn a_refusal_long_after_the_last_fault_is_named() {
    for error in ["TRYAGAIN", "UNKNOWN"] {
        let (flawed, sent) = failures(&[("{0}a", 0, error)]);
        assert!(flawed.is_excused_by(&[Everywhere], sent - millis(2900)));
        assert!(!flawed.is_excused_by(&[Everywhere], sent - millis(3100)));
        assert!(!flawed.is_excused_by(&[Everywhere], sent + millis(1100)));
    }
}

#[test]
fn a_refusal_is_named_at_a_sound_node_that_has_a_sound_majority() {
    let (flawed, sent) = failures(&[("{0}a", 0, "TRYAGAIN")]);
    let is_excused = |faults: &[Trouble]| flawed.is_excused_by(faults, sent);
    assert!(is_excused(&[Slow(0)]) && is_excused(&[Away(1), Lag(2)]));
    assert!(is_excused(&[Path(0, 1), Path(2, 0)]) && is_excused(&[Away(1), Path(2, 3)]));
    assert!(!is_excused(&[Away(1)]) && !is_excused(&[Path(1, 0), Path(1, 2), Path(3, 1)]));
}

#[test]
fn a_tiny_outbox_excuses_only_the_node_that_has_filled_it() {
    let mut script = Script::new(Plan { max_outbox_bytes: 30, ..Plan::new(1, 3) });
    script.wait(5000);
    script.history.has_faults = true;
    let (client, sent) = (script.client(0), script.now());
    script.send(client, (0..20).map(|it| write(format!("APPEND {{0}}a {it},"))).collect());
    script.run_until(millis(10_000), |_| false).unwrap();
    let is_excused = |node| script.history.troubles.at(node).touch(sent..script.now());
    assert!(is_excused(0) && !is_excused(1));
}

#[test]
fn clocks_that_were_once_wrong_excuse_nothing_at_a_node_that_knows_the_time() {
    let mut script = calm_script();
    script.step_all_walls(2000);
    script.wait(5000);
    let crashed = script.now();
    script.crash(3, Crash::Kill);
    script.run_until(millis(5000), |_| false).unwrap();
    assert!(!script.history.troubles.at(0).touch(crashed..script.now()));
}

/// Cluster seeds 18100001 and 18100292.
#[test]
fn a_node_that_restarts_while_a_peer_is_stalled_is_excused_only_if_it_needs_that_peer() {
    let cases = [(3, "TRYAGAIN"), (4, "nil")].map(|it| [(it, false), (it, true)]);
    for ((regions, answer), is_disk) in cases.concat() {
        let mut script = Script::new(Plan::new(1, regions));
        match is_disk {
            true => script.stall_disk(0, millis(15_000)),
            false => script.stall_thread(0, Side::Replicas, millis(15_000)),
        }
        script.crash(1, Crash::Kill);
        script.start(1);
        script.wait(10_000);
        let (client, sent) = (script.client(1), script.now());
        assert_eq!(script.ask(client, read("GET {0}a")), answer);
        assert_eq!(script.history.troubles.at(1).touch(sent..script.now()), regions == 3);
        script.wait(10_000);
        assert!(!script.history.troubles.at(1).touch(script.now()..script.now()));
        script.end();
    }
}

#[test]
fn a_node_that_restarts_while_a_region_is_down_is_excused_only_if_it_needs_that_peer() {
    for (regions, answer) in [(3, "TRYAGAIN"), (4, "nil")] {
        let mut script = Script::new(Plan::new(1, regions));
        (0..2).for_each(|node| script.crash(node, Crash::Kill));
        script.start(1);
        script.wait(10_000);
        let (client, sent) = (script.client(1), script.now());
        assert_eq!(script.ask(client, read("GET {0}a")), answer);
        assert_eq!(script.history.troubles.at(1).touch(sent..script.now()), regions == 3);
        script.start(0);
        script.end();
    }
}

/// Seed 62000439.
#[test]
fn nodes_that_restart_beside_a_dead_one_are_excused_only_if_too_few_others_run() {
    for (restarted, answer) in [(2, "TRYAGAIN"), (1, "nil")] {
        let mut script = Script::new(Plan::new(1, 5));
        (0..=restarted).for_each(|node| script.crash(node, Crash::PowerLoss));
        (1..=restarted).for_each(|node| script.start(node));
        script.wait(10_000);
        let (client, sent) = (script.client(1), script.now());
        assert_eq!(script.ask(client, read("GET {0}a")), answer);
        assert_eq!(script.history.troubles.at(1).touch(sent..script.now()), restarted == 2);
        script.start(0);
        script.end();
    }
}

/// Seed 62000387. A request across shards is told to wait for a rival after 1 s, and is refused 1.2 s later.
#[test]
fn a_write_behind_one_that_has_waited_its_turn_gets_no_more_time_than_that() {
    let mut script = calm_script();
    let (rival, client) = (script.client(1), script.client(0));
    let first = script.send(rival, vec![barrier()]).start;
    script.send(client, vec![barrier(), barrier()]);
    script.wait(3000);
    let mut flawed = ended(script, "answer time");
    let (sent, history) = (flawed.history.calls[first].sent, &mut flawed.history);
    let across = |it| {
        let commands = [0, 1].map(|tag| format!("APPEND {{{tag}}}joint {it},"));
        Ask::Transaction { guard: None, commands: commands.into() }
    };
    for (call, ask) in (first..).zip([across(1), across(2), write("APPEND {0}a never,")]) {
        history.calls[call].ask = ask;
        history.calls[call].answer = Some((sent + millis(2200), Answer::Error("TRYAGAIN".into())));
    }
    history.calls[first].answer.as_mut().unwrap().0 = sent + millis(1400);
    history.deferrals.insert((0, sent + millis(1000)));
    assert!(flawed.is_excused_by(&[Everywhere], sent + millis(1000)));
    flawed.history.calls[first + 2].answer.as_mut().unwrap().0 += millis(400);
    assert!(!flawed.is_excused_by(&[Everywhere], sent + millis(1000)));
}

/// Seeds 400 and 526. The rival is younger, so only a fault lets it go first.
#[test]
fn in_a_fault_a_write_with_a_rival_has_its_time_from_its_last_attempt() {
    let mut script = calm_script();
    let (client, rival) = (script.client(0), script.client(1));
    let first = script.send(client, vec![barrier()]).start;
    script.wait(100);
    script.send(rival, vec![barrier()]);
    script.wait(3000);
    let mut flawed = ended(script, "answer time");
    let (sent, history) = (flawed.history.calls[first].sent, &mut flawed.history);
    for (call, answered) in [(first, 2200), (first + 1, 1400)] {
        let commands = [0, 1].map(|tag| format!("APPEND {{{tag}}}joint {call},"));
        history.calls[call].ask = Ask::Transaction { guard: None, commands: commands.into() };
        history.calls[call].answer =
            Some((sent + millis(answered), Answer::Error("TRYAGAIN".into())));
    }
    history.attempts = [(0, wire::fingerprint(b"{0}joint"), sent + millis(800))].into();
    assert!(!flawed.is_excused_by(&[Everywhere], sent + millis(1000)), "nobody told it to wait");
    flawed.history.deferrals.insert((0, sent + millis(100)));
    let mut is_excused_after = |key: &str, time| {
        flawed.history.attempts =
            [(0, wire::fingerprint(key.as_bytes()), sent + millis(time))].into();
        flawed.is_excused_by(&[Everywhere], sent + millis(1000))
    };
    assert!(!is_excused_after("{0}joint", 600) && !is_excused_after("{2}joint", 800));
    assert!(is_excused_after("{0}joint", 800));
    flawed.history.calls[first + 1].ask = write("APPEND {0}a never,");
    assert!(!flawed.is_excused_by(&[Everywhere], sent + millis(1000)), "it has no rival");
}

#[test]
fn a_refusal_behind_a_failed_write_is_named_in_another_slot_or_long_after_it() {
    let is_excused = |key, pause| {
        let behind = (key, pause, "TRYAGAIN an earlier write failed");
        let (flawed, sent) = failures(&[("{0}a", 0, "UNKNOWN"), behind]);
        flawed.is_excused_by(&[Everywhere], sent)
    };
    assert!(is_excused("{0}b", 0));
    assert!(!is_excused("{0}b", 4000) && !is_excused("{2}a", 4000));
}

/// The call's answer comes 4 s late. Checks that only a fault in that time explains it.
fn assert_wait_needs_a_fault(script: Script, call: CallId, promise: &'static str) {
    let mut flawed = ended(script, promise);
    let answered = &mut flawed.history.calls[call].answer.as_mut().unwrap().0;
    let due = std::mem::replace(answered, *answered + millis(4000));
    assert!(flawed.is_excused_by(&[Slow(0)], due + millis(1000)));
    assert!(!flawed.is_excused_by(&[Slow(0)], due - millis(1000)));
    assert!(!flawed.is_excused_by(&[Slow(1)], due + millis(1000)));
}

#[test]
fn a_read_or_a_held_write_that_hangs_after_a_fault_is_named() {
    for ask in [read("GET {0}a"), read("XREAD BLOCK 500 STREAMS {0}x $"), write("APPEND {0}a 1,")] {
        let mut script = calm_script();
        let client = script.client(0);
        script.history.connections[client].hold = millis(60_000);
        let calls = script.send(client, vec![ask]);
        script.finish(calls.clone());
        script.wait(5000);
        assert_wait_needs_a_fault(script, calls.start, "answer time");
    }
}

#[test]
fn a_reader_that_is_woken_late_after_a_fault_is_named() {
    let mut script = calm_script();
    let [reader, writer] = [0, 1].map(|node| script.client(node));
    let blocked = script.send(reader, vec![read("XREAD BLOCK 9000 STREAMS {0}x 0-0")]).start;
    script.wait(1000);
    script.ask(writer, write("XADD {0}x * f v1"));
    script.wait(5000);
    assert_wait_needs_a_fault(script, blocked, "followers");
}

#[test]
fn a_long_hand_over_is_named_unless_a_fault_has_filled_it() {
    let mut script = Script::new(Plan { is_packed: true, ..Plan::new(2, 4) });
    script.wait(10_000);
    let operator = script.client(0);
    script.ask(operator, Ask::Setting("WB.MOVE START 0 1 1".into()));
    script.wait(9000);
    let mut flawed = ended(script, "short hand-overs");
    let taken = flawed.history.maps.changes_of(1).last().unwrap();
    let steps = flawed.history.trails[1].values_mut().flatten();
    let take = steps.filter(|it| matches!(it.kind, StepKind::Owns(_))).last().unwrap();
    take.stamp += millis(2000);
    flawed.history.maps.changes.last_mut().unwrap().0 += millis(2000);
    assert!(flawed.is_excused_by(&[Away(0), Away(1)], taken));
    assert!(!flawed.is_excused_by(&[Away(0), Away(1)], taken - millis(3000)));
    assert!(!flawed.is_excused_by(&[Away(0)], taken));
}

#[test]
fn a_subscriber_is_dropped_only_by_a_node_that_stops_or_has_had_no_news_for_long() {
    let alter = |plan: &mut Plan| *plan = Plan { subscribers: 3, ..Plan::new(1, 3) };
    let world = adversary::play_altered(1, Some(Weather::Calm), false, alter).unwrap();
    let (mut history, dropped) = (world.history.clone(), millis(60_000));
    let subscription = history.broadcasts.subscriptions.last_mut().unwrap();
    subscription.ended = None;
    let connection = &mut history.connections[subscription.connection];
    (connection.ended, connection.is_dropped) = (Some(dropped), true);
    let node = connection.node;
    let flawed = Flawed { history, plan: world.plan().clone(), promise: "no errors" };
    assert!(flawed.is_excused_by(&[Away(node)], dropped));
    assert!(flawed.is_excused_by(&[Links(node)], dropped - millis(9000)));
    assert!(!flawed.is_excused_by(&[Links(node)], dropped));
    assert!(!flawed.is_excused_by(&[Links(node)], dropped - millis(20_000)));
    assert!(!flawed.is_excused_by(&[Away((node + 1) % 3)], dropped - millis(9000)));
}

/// A key's life begins 10 s before the end of its shard's ages. Also returns when it began.
fn long_life() -> (Flawed, Duration) {
    let mut script = calm_script();
    let client = script.client(0);
    script.ask(client, write("SET {0}e1 x PX 60000"));
    let began = script.now();
    script.wait(10_000);
    script.ask(client, write("APPEND {0}a 1,"));
    let mut flawed = ended(script, "expiry");
    flawed.history.ages[0]
        .retain(|_, it| it.applied < began + millis(11_000) && it.overstated.is_zero());
    (flawed, began)
}

#[test]
fn a_life_that_is_put_off_by_more_than_faults_have_lasted_is_named() {
    let (mut flawed, began) = long_life();
    let ages = &mut flawed.history.ages[0];
    let after = *ages.keys().next().unwrap();
    let delay = Delay { after, through: after, lives: Vec::new(), millis: 3500 };
    ages.values_mut().last().unwrap().delays = vec![delay];
    assert!(flawed.is_excused_by(&[Clock(0)], began + millis(2000)));
    assert!(!flawed.is_excused_by(&[Clock(0)], began - millis(3500)));
    assert!(!flawed.is_excused_by(&[], began));
    flawed.history.ages[0].values_mut().last().unwrap().delays[0].millis = 4100;
    assert!(!flawed.is_excused_by(&[Clock(0)], began + millis(2000)));
}

#[test]
fn a_life_is_put_off_with_no_fault_only_where_writes_can_queue_and_within_its_commit() {
    let mut script = calm_script();
    let (client, began) = (script.client(0), script.now());
    // The first write parts the life from the start, and the wind-down has faults of its own.
    for command in ["APPEND {0}a 1,", "SET {0}e1 x PX 60000", "APPEND {0}a 2,"] {
        script.ask(client, write(command));
        script.wait(1000);
    }
    let mut flawed = ended(script, "expiry");
    flawed.history.ages[0].retain(|_, it| it.applied < began + millis(3000));
    let through = *flawed.history.ages[0].iter().find(|it| !it.1.begun.is_empty()).unwrap().0;
    let mut is_excused = |batch_interval, by| {
        let delay = Delay { after: through.previous(), through, lives: Vec::new(), millis: by };
        flawed.history.ages[0].values_mut().last().unwrap().delays = vec![delay];
        flawed.plan.batch_interval = millis(batch_interval);
        flawed.is_excused_by(&[], began)
    };
    assert_eq!(
        [(1, 15), (24, 15), (24, 30), (400, 500)].map(|(a, b)| is_excused(a, b)),
        [false, true, false, false]
    );
}

#[test]
fn a_life_is_put_off_for_as_long_as_a_fault_has_kept_its_shards_lane_closed() {
    let (mut flawed, began) = long_life();
    let ages = &mut flawed.history.ages[0];
    let after = *ages.keys().next().unwrap();
    let delay = Delay { after, through: after, lives: Vec::new(), millis: 5000 };
    ages.values_mut().last().unwrap().delays = vec![delay];
    let mut is_excused = |shard, closed, opened| {
        let closure = (began + millis(closed), began + millis(opened));
        flawed.history.closures = [((shard, 0), vec![closure])].into();
        flawed.is_excused_by(&[Away(0)], began + millis(2000))
    };
    assert!(is_excused(0, 1000, 6100));
    assert!(!is_excused(0, 1000, 5900) && !is_excused(1, 1000, 6100) && !is_excused(0, 5100, 9000));

    // The fault is felt for 4 s. However late the lane opens, it adds no more than 3 s.
    flawed.history.closures =
        [((0, 0), vec![(began + millis(1000), began + millis(10_000))])].into();
    for (by, is_excused) in [(6900, true), (7100, false)] {
        flawed.history.ages[0].values_mut().last().unwrap().delays[0].millis = by;
        assert_eq!(flawed.is_excused_by(&[Away(0)], began + millis(2000)), is_excused);
    }
}

/// Half of the clocks count 25 s too many, which would end the life of a late write if that were not put off as much.
#[test]
fn a_life_is_put_off_by_a_fault_as_most_clocks_have_counted_it_and_by_no_more() {
    let (mut flawed, began) = long_life();
    flawed.history.ages[0].retain(|_, it| it.applied < began + millis(9000));
    let mut is_excused = |vouched, overstated, by| {
        let ages = &mut flawed.history.ages[0];
        let after = *ages.iter().find(|(_, it)| it.applied > began + millis(vouched)).unwrap().0;
        for aged in ages.values_mut() {
            let has_gained = aged.applied > began + millis(overstated);
            aged.overstated = millis(if has_gained { 25_000 } else { 0 });
        }
        let delay = Delay { after, through: after, lives: Vec::new(), millis: by };
        ages.values_mut().last().unwrap().delays = vec![delay];
        flawed.is_excused_by(&[Clock(0)], began + millis(2000))
    };
    assert!(is_excused(0, 1500, 28_900));
    assert!(!is_excused(0, 1500, 29_100));
    // They gained it outside the fault, or before the write was last vouched for.
    assert!(!is_excused(0, 7000, 25_000));
    assert!(!is_excused(2500, 1500, 25_000));
}

#[test]
fn a_wrong_clock_excuses_a_late_end_only_by_the_time_that_faults_have_lasted() {
    let is_excused = |late| {
        let (mut flawed, began) = long_life();
        let ages = flawed.history.ages[0].values_mut();
        for aged in ages.filter(|it| it.applied > began + millis(9000)) {
            (aged.age, aged.understated) = (aged.age - millis(late), Duration::MAX);
        }
        flawed.is_excused_by(&[Clock(0)], began + millis(2000))
    };
    assert!(is_excused(5000));
    assert!(!is_excused(60_000));
}

/// Every wall clock gains 2 s while a lone node is down, and it is joined as it starts. Nothing can tell that from a
/// longer stop.
#[test]
fn the_lives_of_a_lone_node_that_is_joined_end_early_only_by_what_its_wall_clock_has_gained() {
    let mut plan = Plan::new(1, 1);
    plan.add_resizing();
    let mut script = Script::new(plan);
    let client = script.client(0);
    script.ask(client, write("SET {0}e1 x PX 60000"));
    script.crash(0, Crash::Kill);
    script.step_all_walls(2000);
    script.add_shard(vec![1]);
    (0..2).for_each(|node| script.install_file(node));
    (0..2).for_each(|node| script.start(node));
    script.wait(10_000);
    let end = script.now();
    let mut flawed = ended(script, "expiry");
    flawed.history.ages[0].retain(|_, it| it.applied < end);
    assert!(flawed.is_excused_by(&[], end));
    let last = flawed.history.ages[0].values_mut().last().unwrap();
    last.age += millis(200);
    assert!(!flawed.is_excused_by(&[], end));
}
