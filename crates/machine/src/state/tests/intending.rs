//! The parts of requests that commit in all their slots at once.

use cluster::{SlotSet, slot_of};
use wire::holds::{Attempt, AttemptId, Decide, Hold, Seniority, Step, Terms, Wanted};
use wire::intents::{Pact, Part, PartId, Promise, Role, Ruling, Settle};

use super::*;
use crate::Rule;
use crate::state::KeptVerdicts;

const QUEUE: &str = "{q}";

fn id_of(number: u64, key: &str) -> PartId {
    PartId::new(AttemptId { session: 1, number }, [slot_of(key.as_bytes())])
}

/// A part of the request with this number, which writes `h` and is decided by the queue.
fn part(number: u64, key: &str, request: Op) -> Op {
    let id = id_of(number, key);
    let slots = [QUEUE, "h"].map(|it| id_of(number, it).slots[0]).into();
    let role = if key == QUEUE { Role::Decide } else { Role::Prepare };
    let (pact, request) =
        (Pact { id: id.attempt, slots, ..Pact::default() }, request.encode(Protocol::Resp2));
    let part = Part { pact, slots: id.slots, role: role.into(), request, ..Part::default() };
    Op::Across(Step::Part(part).into())
}

fn settle(rig: &mut Rig, part: PartId, has_committed: bool) {
    let ruling = Ruling { part, committed: has_committed.then_some(rig.time), as_of: rig.time };
    let step = Step::Settle(Settle { rulings: vec![ruling] });
    assert_eq!(rig.run_op(Op::Across(step.into())), Reply::OK);
}

fn outcome(rig: &mut Rig, op: Op) -> Outcome {
    rig.send(1, &[op])[0].0
}

/// Leases a job for a millisecond, and returns its `WB.DONE`.
fn lease(rig: &mut Rig) -> String {
    rig.run("rpush {q}ready job");
    let take = words("wb.take {q}ready {q}taken 1");
    let reply = rig.run_op(Op::Command(take.clone()));
    format!("wb.done {{q}}taken {}", keyspace::leases_in(&take, &reply).unwrap().1)
}

#[test]
fn a_prepared_write_keeps_others_off_and_is_stored_only_if_it_commits() {
    for (has_committed, value) in [(true, 12), (false, 11)] {
        let rig = &mut Rig::new();
        rig.run("set h 1 ex 100");
        assert_eq!(
            rig.run_op(part(1, "h", multi(["incr h"]))),
            Reply::Array(vec![Reply::Integer(2)])
        );
        assert_eq!(rig.run_op(part(2, "h", multi(["incr h"]))), Reply::Nil);
        assert_eq!(outcome(rig, command("incrby h 10")), Outcome::Deferred);
        rig.restart();
        settle(rig, id_of(1, "h"), has_committed);
        assert_eq!(rig.run("incrby h 10"), Reply::Integer(value));
        assert_eq!(rig.run("ttl h"), Reply::Integer(100));
    }
}

#[test]
fn a_part_that_would_differ_at_its_decision_is_refused_and_changes_nothing() {
    let cases = [
        ("set h 1 px 1000", "incr h"),
        ("set h 1 ex 100", "pttl h"),
        ("set h 1", "pexpire h 1000"),
        ("set h 1 ex 100", "expire h 200 gt"),
        ("set h 1", "pexpireat h 9999999999999"),
        ("hsetex h ex 100 fields 1 f 1", "hset h g 1"),
        ("rpush h a", "del h"),
        ("set h 1", "incr other"),
    ];
    for (before, line) in cases {
        let rig = &mut Rig::new();
        rig.run(before);
        let dump = rig.read("dump h");
        assert_eq!(rig.run_op(part(1, "h", multi([line]))), Reply::Nil, "{line}");
        assert_eq!((rig.read("dump h"), rig.state.stats().holds.bytes), (dump, 0));
    }
}

#[test]
fn a_part_keeps_no_more_than_a_request_by_holds_gives_back() {
    let for_keys = |count, line: fn(usize) -> String| {
        let commands = (0..count).map(|it| words(&line(it))).collect();
        part(1, "h", Op::Transaction { watches: Vec::new(), commands })
    };
    let grow = |it| format!("setrange {{h}}{it} 2000000 x");
    for (count, is_taken) in [(4, true), (5, false), (100, false)] {
        let rig = &mut Rig::new();
        assert_eq!(rig.run_op(for_keys(count, grow)) != Reply::Nil, is_taken, "{count} new keys");
        assert_eq!(rig.state.stats().holds.bytes > 0, is_taken);
        assert_eq!(rig.read("dbsize"), Reply::Integer(0));
    }
    let rig = &mut Rig::new();
    (0..5).for_each(|it| _ = rig.run(&grow(it)));
    assert_eq!(rig.run_op(for_keys(5, |it| format!("append {{h}}{it} x"))), Reply::Nil);
}

#[test]
fn a_part_may_delete_a_key_that_has_a_long_life_or_take_that_away() {
    for (line, left) in [("del h", -2), ("persist h", -1)] {
        let rig = &mut Rig::new();
        rig.run("set h 1 ex 100");
        assert_eq!(rig.run_op(part(1, "h", multi([line]))), Reply::Array(vec![Reply::Integer(1)]));
        settle(rig, id_of(1, "h"), true);
        assert_eq!(rig.run("ttl h"), Reply::Integer(left));
    }
}

#[test]
fn a_life_that_a_late_part_has_given_is_put_off_before_or_after_its_verdict() {
    for (is_kept, is_settled_first) in [(true, false), (true, true), (false, false)] {
        switch::set(Rule::LivesInDoubtArePutOff, is_kept);
        let rig = &mut Rig::new();
        lives::settle(rig);
        let stamp = lives::write(rig, &[part(1, "h", multi(["set h 1", "pexpire h 9000"]))]);
        let ruling = Ruling { part: id_of(1, "h"), committed: Some(stamp), as_of: stamp };
        let step = [Op::Across(Step::Settle(Settle { rulings: vec![ruling] }).into())];
        if is_settled_first {
            lives::write(rig, &step);
        }
        lives::put_off(rig, stamp, 500);
        rig.restart();
        lives::write(rig, &step);
        let Reply::Integer(left) = rig.read("pttl h") else { panic!("it is a number") };
        assert_eq!((left + 50) / 100, if is_kept { 95 } else { 90 });
    }
}

/// A part for the keys `a`, `b` and `c`, which have a slot each.
fn prepare_three(rig: &mut Rig) -> [PartId; 3] {
    let keys = ["a", "b", "c"];
    let all = PartId::new(id_of(1, QUEUE).attempt, keys.map(|it| slot_of(it.as_bytes())));
    let slots = [id_of(1, QUEUE).slots, all.slots.clone()].concat();
    let part = Part {
        pact: Pact { id: all.attempt, slots, ..Pact::default() },
        slots: all.slots,
        request: multi(["set a 1", "set b 1", "set c 1"]).encode(Protocol::Resp2),
        ..Part::default()
    };
    assert_eq!(rig.run_op(Op::Across(Step::Part(part).into())), Reply::Array(vec![Reply::OK; 3]));
    keys.map(|it| id_of(1, it))
}

#[test]
fn the_slots_of_one_part_can_be_settled_apart() {
    let rig = &mut Rig::new();
    let [a, b, c] = prepare_three(rig);
    settle(rig, b, true);
    assert_eq!(rig.run("incr b"), Reply::Integer(2));
    assert_eq!(outcome(rig, command("incr a")), Outcome::Deferred);
    rig.restart();
    settle(rig, PartId::new(a.attempt, a.slots().chain(c.slots())), true);
    assert_eq!(["incr a", "incr b", "incr c"].map(|it| rig.run(it)), [2, 3, 2].map(Reply::Integer));
}

#[test]
fn a_slot_takes_its_share_of_a_part_with_it_and_brings_that_back() {
    let rig = &mut Rig::new();
    let [a, b, c] = prepare_three(rig);
    let whole = rig.state.tables.holds.clone();
    let only = |parts: &[&PartId]| {
        SlotSet::from_iter(parts.iter().flat_map(|it| it.slots()).map(|it| it..it + 1))
    };
    let leaving = whole.part(&only(&[&b])).unwrap();
    for has_dropped_it in [false, true] {
        let holds = &mut rig.state.tables.holds;
        if has_dropped_it {
            holds.keep_only(&only(&[&a, &c]));
            assert!(holds.counts().keys == 2 && holds.part(&only(&[&b])).is_none());
        }
        holds.absorb(leaving.clone(), 0);
        assert!(holds.save() == whole.save() && holds.bytes() == whole.bytes());
    }
}

#[test]
fn takes_pass_over_a_job_until_its_booking_has_failed() {
    for has_committed in [true, false] {
        let rig = &mut Rig::new();
        let done = lease(rig);
        assert_eq!(outcome(rig, part(1, QUEUE, multi([&done[..]]))), Outcome::Replied);
        rig.wait(1, SECOND);
        rig.run("rpush {q}ready other");
        assert!(format!("{:?}", rig.run("wb.take {q}ready {q}taken 9000")).contains("other"));
        assert_eq!(outcome(rig, command(&done)), Outcome::Void);
        assert_eq!(outcome(rig, part(2, QUEUE, multi([&done[..]]))), Outcome::Void);
        settle(rig, id_of(1, QUEUE), has_committed);
        assert_eq!(rig.run("wb.take {q}ready {q}taken 9000") == Reply::NilArray, has_committed);
    }
}

#[test]
fn no_take_answers_nil_while_a_job_in_doubt_is_due() {
    const TAKE: &str = "wb.take {q}ready {q}taken 9000";
    let rig = &mut Rig::new();
    rig.run("wb.later {q}taken 9000000000000000 never");
    let done = lease(rig);
    rig.run(&format!("{} 500", done.replace("done", "defer")));
    let spent = lease(rig);
    rig.run(&format!("{} 500", spent.replace("done", "defer")));
    rig.run_op(part(1, QUEUE, multi([&done[..]])));
    assert_eq!([rig.run(TAKE), rig.read(TAKE)], [Reply::NilArray, Reply::NilArray]);

    rig.wait(1, SECOND);
    let burying = format!("{TAKE} tries 1 {{q}}dead");
    assert_eq!(outcome(rig, command(&burying)), Outcome::Void);
    assert_eq!(rig.read("exists {q}dead"), Reply::Integer(0));
    rig.run(&spent);
    assert!(rig.read(TAKE).is_error());
    let blocking = format!("{TAKE} block 0");
    let second_pair = "wb.take {q}a {q}b 9000 or {q}ready {q}taken";
    for op in [command(TAKE), command(second_pair), multi(["incr n", &blocking[..]])] {
        assert_eq!(outcome(rig, op), Outcome::Void);
    }
    // Those have taken no place in the stream's line, which would send other bookings by holds.
    let other = lease(rig);
    assert_eq!(outcome(rig, part(2, QUEUE, multi([&other[..]]))), Outcome::Replied);
    let take = OpId { seq: 1, index: 0 };
    assert_eq!(rig.send(2, &[command(&blocking)])[0].0, Outcome::Parked);
    let timeout = Batch { cancels: vec![Cancel::timeout(take, None)], ..rig.batch(2, &[]) };
    assert_eq!(rig.apply(2, vec![timeout])[0].0, Outcome::Void);
}

#[test]
fn many_jobs_are_finished_together_unless_one_is_gone_doubled_or_in_doubt() {
    let rig = &mut Rig::new();
    rig.run(&format!("rpush {{q}}ready{}", " x:100".repeat(300)));
    let take = words("wb.take {q}ready {q}taken 9000 count 300");
    let first = keyspace::leases_in(&take, &rig.run_op(Op::Command(take.clone()))).unwrap().1;
    let tokens = Vec::from_iter(Level::OF_THIS_BUILD.tokens_from(first).take(300));
    let done = |job: u64| format!("wb.done {{q}}taken {}", tokens[job as usize]);
    let book = |rig: &mut Rig, number, jobs: &[u64]| {
        let lines = Vec::from_iter(jobs.iter().map(|&it| done(it)));
        outcome(rig, part(number, QUEUE, multi(lines.iter().map(|it| &it[..]))))
    };
    rig.run(&done(5));
    rig.run(&format!("xdel {{q}}taken {}-0", tokens[295]));
    let many = Vec::from_iter((10..290).rev().filter(|it| *it != 100));
    assert_eq!(book(rig, 1, &many), Outcome::Replied);
    for jobs in [[4, 5, 6], [294, 295, 296], [1, 2, 1], [8, 9, 10], [289, 290, 291], [0, 150, 299]]
    {
        assert_eq!(book(rig, 2, &jobs), Outcome::Void, "{jobs:?}");
    }
    assert_eq!(book(rig, 2, &[9, 100, 290]), Outcome::Replied);
    settle(rig, id_of(1, QUEUE), true);
    settle(rig, id_of(2, QUEUE), false);
    assert_eq!(rig.read("xlen {q}taken"), Reply::Integer(19));
    let left = Vec::from_iter((0..300).filter(|&it| rig.run(&done(it)) == Reply::OK));
    assert_eq!(left, [0, 1, 2, 3, 4, 6, 7, 8, 9, 100, 290, 291, 292, 293, 294, 296, 297, 298, 299]);
}

#[test]
fn a_transaction_that_names_a_job_in_doubt_comes_again_whole() {
    let rig = &mut Rig::new();
    let other = lease(rig);
    rig.run(&format!("{} 9000", other.replace("done", "defer")));
    let done = lease(rig);
    rig.run_op(part(1, QUEUE, multi([&done[..]])));
    assert_eq!(outcome(rig, multi(["incr n", &done[..]])), Outcome::Void);
    assert_eq!(outcome(rig, multi(["incr n", &other[..], &done[..]])), Outcome::Void);
    settle(rig, id_of(1, QUEUE), false);
    assert_eq!(rig.run("xlen {q}taken"), Reply::Integer(2));
    assert_eq!(rig.run("exists n"), Reply::Integer(0));
}

#[test]
fn a_command_that_waits_for_the_stream_keeps_new_intents_away() {
    for line in ["del {q}taken", "flushall"] {
        let rig = &mut Rig::new();
        rig.run("wb.later {q}taken 100000 other");
        let done = lease(rig);
        rig.run(&format!("{} 9000", done.replace("done", "defer")));
        let next = lease(rig);
        rig.run_op(part(1, QUEUE, multi([&done[..]])));
        assert_eq!(outcome(rig, command(line)), Outcome::Deferred);
        assert_eq!(outcome(rig, part(2, QUEUE, multi([&next[..]]))), Outcome::Void);
        settle(rig, id_of(1, QUEUE), true);
        assert_eq!(outcome(rig, command(line)), Outcome::Replied);
    }
}

#[test]
fn it_needs_the_rules_that_guard_a_stream() {
    const TAKE: &str = "wb.take {q}ready {q}taken 9000";
    for is_kept in [true, false] {
        switch::set(Rule::TakesPassOverIntents, is_kept);
        switch::set(Rule::LinesBarIntents, is_kept);
        let rig = &mut Rig::new();
        let other = lease(rig);
        rig.run(&format!("{} 9000", other.replace("done", "defer")));
        let done = lease(rig);
        rig.run_op(part(1, QUEUE, multi([&done[..]])));
        assert_eq!(outcome(rig, command("del {q}taken")), Outcome::Deferred);
        let second = outcome(rig, part(2, QUEUE, multi([&other[..]])));
        assert_eq!(second == Outcome::Void, is_kept);
        rig.wait(1, SECOND);
        if is_kept {
            assert_ne!(outcome(rig, command(TAKE)), Outcome::Replied);
        } else {
            assert_ne!(rig.run(TAKE), Reply::NilArray);
        }
    }
}

#[test]
fn a_booking_that_waits_for_its_hash_sends_no_other_booking_by_holds() {
    for route in ["plain", "decide", "ask"] {
        let rig = &mut Rig::new();
        let other = lease(rig);
        rig.run(&format!("{} 9000", other.replace("done", "defer")));
        let request = multi([&lease(rig)[..], "incr h"]);
        rig.run_op(part(1, "h", multi(["incr h"])));
        let attempt = Attempt::default();
        let op = match route {
            "plain" => request,
            "decide" => {
                let terms = Terms { attempt, loans: Vec::new() };
                let encoded_request = request.encode(Protocol::Resp2);
                Op::Decide(Decide { terms, request, encoded_request }.into())
            }
            _ => {
                let keys = ["{q}taken", "h"].map(|it| Wanted { key: it.into(), need: 0 }).into();
                let asking = Hold { only_asks: true, is_measured: true, ..Hold::default() };
                Op::Across(Step::Hold(Hold { attempt, keys, ..asking }).into())
            }
        };
        assert_eq!(outcome(rig, op), Outcome::Deferred, "{route}");
        assert_eq!(outcome(rig, part(2, QUEUE, multi([&other[..]]))), Outcome::Replied, "{route}");
    }
}

/// The booking's place in the shard of its hash keeps the flush waiting there, so each would wait for the other.
#[test]
fn a_flush_gives_up_its_turn_for_an_older_booking_that_it_has_turned_away() {
    let rig = &mut Rig::new();
    lease(rig);
    let seniority = Seniority { born: rig.time, ..Seniority::default() };
    let (attempt, keys) = (
        Attempt { seniority, ..Attempt::default() },
        vec![Wanted { key: "{q}taken".into(), need: 0 }],
    );
    let ask = Hold { attempt, keys, only_asks: true, is_measured: true, ..Hold::default() };
    let [ask, bar] =
        [Step::Hold(ask), Step::Bar(rig.time + SECOND)].map(|it| Op::Across(it.into()));
    assert_eq!(outcome(rig, bar.clone()), Outcome::Replied);
    assert_ne!(outcome(rig, ask.clone()), Outcome::Replied);
    assert_ne!(outcome(rig, bar), Outcome::Replied);
    assert_eq!(outcome(rig, ask), Outcome::Replied);
}

#[test]
fn a_worker_is_promised_a_job_and_then_gets_it_or_nothing() {
    for has_committed in [true, false] {
        let rig = &mut Rig::new();
        let (done, push) = (lease(rig), part(1, QUEUE, command("rpush {q}ready new")));
        rig.run(&done);
        assert_eq!(outcome(rig, push.clone()), Outcome::Void);
        rig.send(2, &[command("wb.take {q}ready {q}taken 9000 block 0")]);
        assert_eq!(rig.run_op(push), Reply::Integer(1));
        rig.restart();
        settle(rig, id_of(1, QUEUE), has_committed);
        let told =
            rig.state.tables.outcomes_after(2, 1).flat_map(|it| it.iter().collect::<Vec<_>>());
        let [(_, Outcome::Parked, promise), (_, last, reply)] = &Vec::from_iter(told)[..] else {
            panic!("it has not had two more outcomes");
        };
        let promised = Promise::in_outcome(promise.clone()).unwrap().reply;
        let expected =
            if has_committed { (Outcome::Replied, promised) } else { (Outcome::Void, "".into()) };
        assert_eq!((*last, reply.clone()), expected);
        assert_eq!(rig.read("xlen {q}taken"), Reply::Integer(has_committed.into()));
        assert_eq!(rig.read("exists {q}ready"), Reply::Integer(0));
    }
}

/// Two pushes are in doubt, and their verdicts come in the other order. The list is watched before, between and after them.
#[test]
fn a_watch_of_the_list_is_cancelled_by_just_the_later_pushes_that_commit() {
    for commits in [[false, false], [true, false], [false, true], [true, true]] {
        let rig = &mut Rig::new();
        let done = lease(rig);
        rig.run(&done);
        rig.send(2, &vec![command("wb.take {q}ready {q}taken 9000 block 0"); 2]);
        let mut watches = vec![rig.watch("{q}ready")];
        for number in [1, 2] {
            let push = part(number, QUEUE, command("rpush {q}ready new"));
            assert_eq!(rig.run_op(push), Reply::Integer(1));
            watches.push(rig.watch("{q}ready"));
        }
        let exec = |watch: usize| Op::Transaction {
            watches: vec![watches[watch].clone()],
            commands: vec![words("llen {q}ready")],
        };
        let hold = Hold {
            keys: vec![Wanted { key: "{q}ready".into(), need: 0 }],
            watches: exec(0).encode(Protocol::Resp2),
            ..Hold::default()
        };
        let ran = Reply::Array(vec![Reply::Integer(0)]);
        assert_eq!(rig.run_op(exec(2)), ran);
        for op in [exec(0), exec(1), Op::Across(Step::Hold(hold).into())] {
            assert_ne!(outcome(rig, op), Outcome::Replied);
        }
        for number in [2, 1] {
            rig.restart();
            settle(rig, id_of(number, QUEUE), commits[number as usize - 1]);
        }
        rig.restart();
        for watch in 0..3 {
            let is_cancelled = commits[watch..].contains(&true);
            let expected = if is_cancelled { Reply::NilArray } else { ran.clone() };
            assert_eq!(rig.run_op(exec(watch)), expected, "watch {watch} under {commits:?}");
        }
    }
}

/// A take's keys are its lists and then its streams, so the third list has the first stream for a neighbour.
#[test]
fn a_take_of_several_pairs_is_promised_no_job() {
    let rig = &mut Rig::new();
    let done = lease(rig);
    rig.run(&done);
    let take = "wb.take {q}a {q}taken 9000 or {q}b {q}second or {q}c {q}third block 0";
    rig.send(2, &[command(take)]);
    for list in ["a", "b", "c"] {
        let push = part(1, QUEUE, command(&format!("rpush {{q}}{list} new")));
        assert_eq!(outcome(rig, push), Outcome::Void, "{list}");
    }
    assert_eq!(rig.read("exists {q}second {q}third"), Reply::Integer(0));
}

/// Has a waiting worker promised the job of a push under `WB.ONCE`, and returns that push.
fn promise_once(rig: &mut Rig) -> Op {
    let (done, push) = (lease(rig), once("id", "rpush {q}ready new"));
    rig.run(&done);
    rig.send(2, &[command("wb.take {q}ready {q}taken 9000 block 0")]);
    rig.run_op(part(1, "h", multi(["set h saved"])));
    assert_eq!(rig.run_op(part(1, QUEUE, push.clone())), Reply::Integer(1));
    push
}

#[test]
fn the_retry_of_a_push_in_doubt_waits_and_then_runs_only_if_that_has_failed() {
    for (is_kept, has_committed, jobs) in [(true, true, 1), (true, false, 1), (false, true, 2)] {
        switch::set(Rule::RetriesAwaitVerdicts, is_kept);
        let rig = &mut Rig::new();
        let push = promise_once(rig);
        rig.restart();
        assert_eq!(outcome(rig, push.clone()) == Outcome::Void, is_kept);
        settle(rig, id_of(1, QUEUE), has_committed);
        assert_eq!(rig.run_op(push.clone()), Reply::Integer(1));
        rig.send(2, &[command("wb.take {q}ready {q}taken 9000 block 0")]);
        rig.send(2, &[command("wb.take {q}ready {q}taken 9000 block 0")]);
        assert_eq!(outcome(rig, part(2, QUEUE, push)), Outcome::Void);
        assert_eq!(rig.read("xlen {q}taken"), Reply::Integer(jobs));
        assert_error(rig.run_op(once("id", "lpush {q}ready other")), "ERR this WB.ONCE id");
    }
}

#[test]
fn a_backup_that_has_a_push_in_doubt_has_its_id_too() {
    let rig = &mut Rig::new();
    let push = promise_once(rig);
    let State { keyspace, tables, .. } = &mut rig.state;
    tables.complete_intents(keyspace, &SlotSet::all(), &[]);
    assert_eq!(rig.run_op(push), Reply::Integer(1));
    assert_eq!([rig.read("xlen {q}taken"), rig.read("llen {q}ready")], [1, 0].map(Reply::Integer));
}

#[test]
fn a_backup_is_completed_by_its_own_pledges() {
    for is_decided in [true, false] {
        let rig = &mut Rig::new();
        let done = lease(rig);
        rig.run_op(part(1, "h", multi(["set h booked"])));
        if is_decided {
            rig.run_op(part(1, QUEUE, multi([&done[..]])));
        }
        let State { keyspace, tables, .. } = &mut rig.state;
        let saved = tables.holds.clone();
        tables.complete_intents(keyspace, &SlotSet::all(), &[(&SlotSet::all(), &saved)]);
        assert_eq!(rig.run("exists h"), Reply::Integer(is_decided.into()));
        assert_eq!(rig.run("xlen {q}taken"), Reply::Integer((!is_decided).into()));
    }
}

/// The hash's shard and the queue's, each with its pledge and its intent for one booking.
fn booking_in_two_shards() -> [Rig; 2] {
    let of_hash = SlotSet::from(slot_of(b"h")..slot_of(b"h") + 1);
    let [mut hash, mut queue] =
        [of_hash.clone(), SlotSet::all().difference(&of_hash)].map(|slots| Rig {
            state: State::new(slots.clone(), Keyspace::new(slots), Tables::default()),
            ..Rig::new()
        });
    let done = lease(&mut queue);
    hash.time = queue.time;
    hash.run_op(part(1, "h", multi(["set h booked"])));
    queue.time = hash.time;
    queue.run_op(part(1, QUEUE, multi([&done[..]])));
    [hash, queue]
}

#[test]
fn an_intent_that_is_put_back_ends_as_the_other_shards_has() {
    for is_settled in [true, false] {
        let [mut hash, mut queue] = booking_in_two_shards();
        if is_settled {
            settle(&mut queue, id_of(1, QUEUE), true);
        }
        let kept =
            KeptVerdicts::new(vec![queue.state.tables.holds.copy_for_others()], SlotSet::default());
        hash.time = queue.time;
        for (step, _) in kept.open().steps(&hash.state) {
            assert_eq!(hash.run_op(Op::Across(step.into())), Reply::OK);
        }
        assert_eq!(hash.read("exists h"), Reply::Integer(is_settled.into()));
        assert_eq!(kept.doubts(&hash.state.tables).keys.is_empty(), is_settled);
    }
}

#[test]
fn a_backup_that_lacks_the_other_shard_keeps_its_intent() {
    let [mut hash, _] = booking_in_two_shards();
    let State { keyspace, tables, .. } = &mut hash.state;
    tables.complete_intents(keyspace, &SlotSet::all(), &[]);
    settle(&mut hash, id_of(1, "h"), true);
    assert_eq!(hash.read("get h"), Reply::bulk("booked"));
}
