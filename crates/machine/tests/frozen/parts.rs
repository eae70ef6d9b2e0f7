//! The scene in which a shard takes the parts of requests that commit in all their slots at once.

use cluster::slot_of;
use resp::{Protocol, Reply};
use wire::holds::{AttemptId, Step};
use wire::intents::{Discard, Pact, Part, PartId, Role, Ruling, Settle};
use wire::{Op, Time};

use crate::recorder::{CLIENT, Recorder, command, multi};

const WORKER: u64 = CLIENT + 1;

fn send(log: &mut Recorder, step: Step) {
    log.send(CLIENT, &[Op::Across(step.into())]);
}

fn part(log: &mut Recorder, role: Role, key: &str, request: Op) -> PartId {
    let id = AttemptId { session: CLIENT, number: log.log.len() as u64 };
    let slot = slot_of(key.as_bytes());
    // A decision may have other slots of its shard too.
    let keys = request.commands().iter().filter(|_| role == Role::Decide).map(|it| slot_of(&it[1]));
    let named = PartId::new(id, keys.chain([slot]));
    let part = Part {
        pact: Pact { id, slots: vec![slot.into(), 1], ..Pact::default() },
        slots: named.slots.clone(),
        role: role.into(),
        request: request.encode(Protocol::Resp2),
        notice_ms: 0,
        books_job: false,
        pledges: vec![log.time],
    };
    send(log, Step::Part(part));
    named
}

fn settle(log: &mut Recorder, part: PartId, has_committed: bool) {
    let ruling = Ruling { part, committed: has_committed.then_some(log.time), as_of: log.time };
    send(log, Step::Settle(Settle { rulings: vec![ruling] }));
}

/// Returns a `WB.DONE` for a new job.
fn lease(log: &mut Recorder) -> String {
    log.run("rpush {q}ready job");
    let reply = log.send(CLIENT, &[command("wb.take {q}ready {q}taken 1")]).unwrap().1;
    let Reply::Array(jobs) = reply else { panic!("{reply:?}") };
    let Reply::Array(job) = &jobs[0] else { panic!("{jobs:?}") };
    let Reply::Integer(token) = job[0] else { panic!("{job:?}") };
    format!("wb.done {{q}}taken {token}")
}

pub fn parts(log: &mut Recorder) {
    ["hset h f 1", "set long 1 ex 100", "set brief 1 px 900"].iter().for_each(|it| log.run(it));
    for has_committed in [false, true] {
        let hash = part(log, Role::Prepare, "h", multi(&["hincrby h f 1", "get h"]));
        part(log, Role::Prepare, "h", multi(&["del h"]));
        log.run("hincrby h f 10");
        settle(log, hash, has_committed);
        log.run("hincrby h f 100");
        log.wait_until(log.time + std::time::Duration::from_secs(2));
    }
    for (key, line) in [("long", "incr long"), ("brief", "incr brief"), ("new", "setex new 9 x")] {
        let string = part(log, Role::Prepare, key, multi(&[line]));
        settle(log, string, true);
    }
    for has_committed in [false, true] {
        let done = lease(log);
        let booking = part(log, Role::Decide, "{q}", multi(&[&done, "incr {q}count"]));
        log.run(&done);
        log.run("wb.take {q}ready {q}taken 100000");
        settle(log, booking, has_committed);
        log.run(&done);

        log.send(WORKER, &[command("wb.take {q}ready {q}taken 100000 block 0")]);
        let push = part(log, Role::Decide, "{q}", command("rpush {q}ready promised"));
        settle(log, push, has_committed);

        let Op::Command(args) = command("rpush {q}ready retried") else { unreachable!() };
        let id = format!("default\0{has_committed}").into();
        let retried = Op::Once(wire::Once { id, digest: "digest".into() }, args);
        log.send(WORKER, &[command("wb.take {q}ready {q}taken 100000 block 0")]);
        let push = part(log, Role::Decide, "{q}", retried.clone());
        log.send(CLIENT, std::slice::from_ref(&retried));
        settle(log, push, has_committed);
        log.send(CLIENT, &[retried]);
        log.run("del {q}ready");
    }
    part(log, Role::Decide, "{q}", command("rpush {q}ready unawaited"));
    let firm = part(log, Role::DecideFirmly, "{q}", multi(&["rpush {q}other firm"]));
    let vouch = part(log, Role::Vouch, "h", multi(&[]));
    let (first_settled, last_settled) = (Time::ZERO.next(), log.time);
    send(log, Step::Discard(Discard { parts: vec![firm, vouch], first_settled, last_settled }));
    let (first, second) = (lease(log), lease(log));
    let bundle = part(log, Role::Decide, "{q}", multi(&[&second, "incr x", &first, "setex y 9 1"]));
    settle(log, PartId::new(bundle.attempt, [slot_of(b"y")]), true);
    ["incr x", "incr y", "pttl y"].iter().for_each(|it| log.run(it));
    settle(log, bundle, true);
    let done = lease(log);
    part(log, Role::Decide, "{q}", multi(&[&done, "set {q}kept 1"]));
    ["xtrim {q}taken maxlen 0", "flushall"].iter().for_each(|it| log.run(it));
}
