//! Requests across shards: what they cost, what a failure does to them, and that the judge can say no.

use waybill_sim::system::history::{Answer, Ask, CallId};
use waybill_sim::system::judge::{judge, judge_history};
use waybill_sim::system::{Crash, History, Plan, World};

use super::script::{Script, millis, read, write};

/// Three shards in three regions, each replica on a node of its own, and a key in each shard, whose family has notice.
fn start() -> (Script, [String; 3]) {
    let mut script = Script::new(Plan::new(3, 3));
    let (client, kin) = (script.client(0), [0, 1, 2].map(|it| script.tag(it) + "joint-to-joint"));
    script.ask(client, append(&kin, 0));
    script.wait(1500);
    let keys = [0, 1, 2].map(|shard| script.tag(shard) + "joint");
    (script, keys)
}

fn append(keys: &[String], value: usize) -> Ask {
    let commands = keys.iter().map(|key| format!("APPEND {key} {value},")).collect();
    Ask::Transaction { guard: None, commands }
}

fn held_keys(world: &World) -> usize {
    world.replicas().map(|(_, it)| it.stats().holds.keys).max().unwrap_or(0)
}

fn until(script: &mut Script, test: impl Fn(&World) -> bool) {
    assert!(script.run_until(millis(20_000), test).unwrap());
}

fn is_decided(world: &World) -> bool {
    world.replicas().any(|(_, it)| it.stats().holds.decisions > 0)
}

/// Runs until the request that was just sent has its holds, and is on its way to being decided.
fn await_holds(script: &mut Script) {
    until(script, |world| held_keys(world) > 0);
    script.wait(20);
    assert!(!is_decided(script));
}

#[test]
fn rivals_on_the_same_keys_each_take_two_commits_and_a_read_takes_none() {
    let (mut script, keys) = start();
    let clients = Vec::from_iter((0..45).map(|it| script.client(it % 9)));
    let mut slowest = |ask: &dyn Fn(usize) -> Ask| {
        let calls =
            clients.iter().enumerate().map(|(it, &client)| script.send(client, vec![ask(it)]));
        Vec::from_iter(calls).into_iter().map(|calls| script.finish(calls)).max().unwrap()
    };
    let commit = slowest(&|it| write(format!("APPEND {} {it},", keys[0])));
    let crossing = slowest(&|it| append(&keys, 100 + it));
    assert!(crossing < commit * 9 / 4, "{crossing:?}, where a commit takes {commit:?}");
    script.ask(clients[0], append(&keys, 200));
    let calls = script.send(clients[0], vec![read(format!("GET {}", keys[2]))]);
    assert!(script.finish(calls) < commit / 8 && held_keys(&script) > 0);
    let near = Vec::from_iter(script.plan().tags(1).take(2).map(|tag| tag + "joint"));
    let calls = script.send(clients[0], vec![append(&near, 201)]);
    assert!(near.len() > 1 && script.finish(calls) < commit * 9 / 8);
    script.end();
}

/// Sends a pipeline across shards so long after a request that holds its first key. Returns how many of its calls fail.
fn failures_beside_holds(length: usize, take_out: fn()) -> usize {
    let (mut script, keys) = start();
    take_out();
    let [crosser, piper] = [0, 2].map(|region| script.client(script.file().hosts(0)[region]));
    let ends_notice = keys.iter().rev().map(|key| write(format!("APPEND {key} first,")));
    let calls = script.send(piper, ends_notice.collect());
    script.finish(calls);
    let mut failures = 0;
    for delay in (0..240).step_by(15) {
        let held = script.send(crosser, vec![append(&keys, delay)]);
        script.wait(delay as u64);
        let each = |it: usize| write(format!("APPEND {} {delay}.{it},", keys[2 - it % 3]));
        let calls = script.send(piper, (0..length).map(each).collect());
        until(&mut script, |world| world.unanswered(piper) == 0);
        script.finish(held);
        failures += calls.filter(|&it| script.history.calls[it].success().is_none()).count();
        script.wait(1500);
    }
    if failures == 0 {
        script.end();
    }
    failures
}

#[test]
fn a_pipeline_that_meets_a_hold_waits_for_it_whenever_it_comes() {
    assert_eq!([3, 12].map(|it| failures_beside_holds(it, || {})), [0, 0]);
}

#[cfg(feature = "mutations")]
#[test]
fn it_needs_a_notice_for_that_and_must_heed_it() {
    assert!(
        failures_beside_holds(3, || switch::take_out([gateway::Rule::NothingPassesHeldKeys])) > 0
    );
    assert!(failures_beside_holds(3, || switch::take_out([replica::Rule::HoldsGiveNotice])) > 0);
}

/// No shard but its own can run the transaction, which returns what it removes.
#[test]
fn a_write_that_cannot_share_a_hold_is_not_passed_by_the_next() {
    let (mut script, keys) = start();
    let ([crosser, piper], key) = ([0, 4].map(|node| script.client(node)), &keys[2]);
    let held = script.send(crosser, vec![append(&keys, 1)]);
    await_holds(&mut script);
    let commands = vec![format!("GET {key}"), format!("DEL {key}")];
    // These make its gateway hear of the notice, so that the last write shares the hold too.
    let mut asks = Vec::from([2, 1].map(|it| write(format!("APPEND {}other 0,", script.tag(it)))));
    asks.extend([Ask::Transaction { guard: None, commands }, write(format!("APPEND {key} 2,"))]);
    let calls = script.send(piper, asks);
    until(&mut script, |world| world.unanswered(piper) == 0);
    assert!(script.all_succeeded(calls));
    script.finish(held);
    assert!(!script.history.deferrals.is_empty());
    script.end();
}

/// Slots could move between parts that ran at different times, and the flush would then get `UNKNOWN`.
#[cfg(feature = "mutations")]
#[test]
fn a_flush_beside_a_hold_runs_in_all_shards_at_one_time() {
    let spread = |is_kept| {
        let (mut script, keys) = start();
        switch::set(gateway::Rule::FlushesBarHoldsFirst, is_kept);
        let [crosser, flusher] = [0, 4].map(|node| script.client(node));
        let held = script.send(crosser, vec![append(&keys, 1)]);
        await_holds(&mut script);
        let calls =
            script.send(flusher, vec![Ask::Flush { command: "FLUSHALL".into(), is_first: true }]);
        script.finish(calls);
        script.finish(held);
        script.wind_down().unwrap();
        let steps = script.history.trails.iter().flat_map(|it| it.values().flatten());
        let flushes =
            steps.filter(|it| it.op.windows(5).any(|word| word.eq_ignore_ascii_case(b"FLUSH")));
        let times = std::collections::BTreeSet::from_iter(flushes.map(|it| it.stamp));
        times.last().unwrap().since(*times.first().unwrap())
    };
    assert!(spread(true) < millis(1) && spread(false) > millis(1));
}

/// Returns the promise that is broken, if any.
fn lose_gateway(moment: fn(&mut Script)) -> Option<&'static str> {
    let (mut script, keys) = start();
    let [doomed, other] = [0, 1].map(|region| script.file().hosts(1)[region]);
    let [first, second] = [doomed, other].map(|node| script.client(node));
    script.send(first, vec![append(&keys, 1)]);
    moment(&mut script);
    script.crash(doomed, Crash::Kill);
    if script.ask(second, write(format!("APPEND {} 2,", keys[2]))) == "TRYAGAIN" {
        return Some("no errors");
    }
    script.start(doomed);
    script.ask(second, read(format!("MGET {}", keys.join(" "))));
    script.wind_down().and_then(|()| judge(&script)).err().map(|it| it.promise)
}

#[test]
fn replicas_end_what_a_dead_gateway_has_left_and_no_other_write_fails() {
    assert_eq!(lose_gateway(|script| script.wait(20)), None);
    assert_eq!(lose_gateway(await_holds), None);
}

#[test]
fn held_keys_wait_for_a_dead_deciding_shard_and_others_do_not() {
    let (mut script, keys) = start();
    let [doomed, other] = [1, 2].map(|shard| script.file().hosts(shard)[shard]);
    let [first, second] = [doomed, other].map(|node| script.client(node));
    script.send(first, vec![append(&keys, 1)]);
    await_holds(&mut script);
    script.crash(doomed, Crash::Kill);
    until(&mut script, is_decided);
    script.stop_shard(0);
    script.start(doomed);
    script.wait(3000);
    assert_eq!(script.freshest(2).unwrap().anchors_of_stuck_keys().collect::<Vec<_>>(), [0]);
    assert_eq!(script.ask(second, read(format!("GET {}", keys[2]))), "TRYAGAIN");
    let free = script.tag(2) + "other-joint";
    assert_eq!(script.ask(second, append(&[keys[0].clone(), free.clone()], 2)), "TRYAGAIN");
    script.wait(200);
    assert_eq!(script.ask(second, write(format!("APPEND {free} 3,"))), "2");
    script.start_shard(0);
    until(&mut script, |world| held_keys(world) == 0);
    script.wait_until_whole().unwrap();
    assert_eq!(script.ask(second, read(format!("MGET {}", keys.join(" ")))), "[1, 1, 1,]");
    script.end();
}

#[test]
fn the_judge_names_a_request_that_is_half_applied_or_half_seen() {
    let (mut script, keys) = start();
    let [writer, reader] = [0, 4].map(|node| script.client(node));
    script.ask(writer, append(&keys, 1));
    script.wait(1000);
    let second = script.send(writer, vec![append(&keys, 2)]);
    until(&mut script, is_decided);
    let seen = script.send(reader, vec![read(format!("MGET {}", keys.join(" ")))]);
    script.finish(second.clone());
    script.finish(seen.clone());
    script.wind_down().unwrap();
    let judged = |call: CallId, last: Option<Answer>| {
        let mut history: History = script.history.clone();
        if let (Some((_, Answer::List(each))), Some(last)) = (&mut history.calls[call].answer, last)
        {
            each[2] = last;
        }
        judge_history(&history, script.plan()).err().map(|it| it.promise)
    };
    assert_eq!(judged(seen.start, None), None);
    assert_eq!(judged(seen.start, Some(Answer::Text("1,".into()))), Some("serial order"));
    assert_eq!(judged(second.start, Some(Answer::Number(2))), Some("answers"));
}

#[cfg(feature = "mutations")]
#[test]
fn the_judge_notices_a_hold_that_is_never_released() {
    let (mut script, keys) = start();
    switch::take_out([replica::Rule::ReplicasEndOverdueHolds]);
    let client = script.client(0);
    script.send(client, vec![append(&keys, 1)]);
    script.wait(20);
    script.crash(0, Crash::Kill);
    script.start(0);
    script.wait(3000);
    assert_eq!(held_keys(&script), 1);
    let broken = script.wind_down().unwrap_err().to_string();
    assert!(broken.contains("keys: 1,") || broken.contains("joint"), "{broken}");
}

/// One holder is down for longer than the gateway tries, and must then get the value from the deciding shard.
#[cfg(feature = "mutations")]
#[test]
fn a_decision_is_kept_until_every_holder_has_stored_it() {
    let values = |is_kept| {
        let (mut script, keys) = start();
        switch::set(gateway::Rule::ForgetAfterAllReleases, is_kept);
        let node = script.file().hosts(0)[0];
        let client = script.client(node);
        script.send(client, vec![append(&keys, 1)]);
        await_holds(&mut script);
        script.stop_shard(2);
        script.wait(5000);
        script.start_shard(2);
        script.wait_until_whole().unwrap();
        until(&mut script, |world| held_keys(world) == 0);
        script.wait(1000);
        script.ask(client, read(format!("MGET {}", keys.join(" "))))
    };
    assert_eq!(values(true), "[1, 1, 1,]");
    assert_eq!(values(false), "[1, 1, nil]");
}
