//! The scene in which a shard holds keys for other shards, and decides for theirs.

use cluster::SlotSet;
use level::Level;
use prost::Message;
use resp::{Protocol, Reply};
use waybill_machine::payload::Payload;
use waybill_machine::state::moves::{self, Action};
use wire::holds::{
    Attempt, AttemptId, Decide, Fate, Forget, Form, Guest, Hold, Loan, Need, Seniority, Step,
    Terms, Value, Verdict, Version, Wanted,
};
use wire::{MoveCommand, Op, StartMove};

use crate::recorder::{CLIENT, Recorder, TICK, command, multi};

/// The slot of `{b}`, which the shard gives away.
const GIVEN: u16 = 3300;

fn attempt(log: &Recorder, anchor: u32) -> Attempt {
    let id = AttemptId { session: CLIENT, number: log.log.len() as u64 };
    Attempt {
        id,
        seniority: Seniority { born: log.time, first: id },
        anchor,
        next_anchor: anchor,
        ..Attempt::default()
    }
}

fn send(log: &mut Recorder, step: Step) -> Option<Reply> {
    Some(log.send(CLIENT, &[Op::Across(step.into())])?.1)
}

fn hold(log: &mut Recorder, anchor: u32, keys: &[(&'static str, Need)]) -> (Attempt, Option<Loan>) {
    let (attempt, wanted) = (attempt(log, anchor), |&(key, need)| Wanted {
        key: bytes::Bytes::from(key),
        need: need as i32,
    });
    let keys = keys.iter().map(wanted).collect();
    let reply = send(log, Step::Hold(Hold { attempt, keys, ..Hold::default() }));
    (attempt, if let Some(Reply::Bulk(loan)) = reply { Loan::decode(loan).ok() } else { None })
}

fn decide(log: &mut Recorder, loan: &Loan, request: Op) -> AttemptId {
    let terms = Terms { attempt: attempt(log, 0), loans: vec![loan.clone()] };
    let (id, encoded_request) = (terms.attempt.id, request.encode(Protocol::Resp2));
    log.send(CLIENT, &[Op::Decide(Decide { terms, request, encoded_request }.into())]);
    id
}

pub fn crossings(log: &mut Recorder) {
    let life = Level::OF_THIS_BUILD.lifetimes().hold();
    for line in ["set {b}s 1 ex 100", "hset {b}h f 1", "rpush {b}l a", "setrange {b}big 2200000 x"]
    {
        log.run(line);
    }
    let all = ["{b}s", "{b}h", "{b}l", "{b}big", "{b}none"].map(|key| (key, Need::Value));
    let (first, loan) = hold(log, 1, &all);
    let (second, stub) = hold(log, 1, &[("{b}s", Need::Nothing), ("{b}l", Need::Presence)]);
    let (mut loan, stub) = (loan.unwrap(), stub.unwrap());
    hold(log, 2, &all);
    ["incr {b}s", "flushall"].into_iter().for_each(|line| log.run(line));
    let version = Version { time: log.time, index: 1 };
    for (attempt, packed) in [(second, Default::default()), (first, loan.guests[0].packed.clone())]
    {
        let mut keys = Vec::from(all.map(|(key, _)| Fate { key: key.into(), value: None }));
        keys[0].value =
            Some(Value { packed, shift: 7, keeps_life: true, version, ..Value::default() });
        send(log, Step::Release(Verdict { id: attempt.id, anchor: 1, as_of: log.time, keys }));
    }
    log.run("incr {b}s");
    log.wait_until(log.time + life);

    let start = StartMove { giver: 0, taker: 1, slots: SlotSet::from(GIVEN..GIVEN + 1), pace: 0 };
    log.send(CLIENT, &[Op::Move(MoveCommand::Start(start).into())]);
    let id = log.time;
    for action in [Action::Warn(id), Action::Give(1000)] {
        let step = moves::Step { id, action: Some(action), ..Default::default() };
        log.send(CLIENT, &[Op::MoveStep(step.encode_to_vec().into())]);
    }
    loan.since = log.time;
    decide(log, &loan, command("del {b}l own"));
    decide(log, &Loan { since: log.time, ..stub }, multi(&["del {b}s", "type {b}l"]));
    loan.guests.retain(|it: &Guest| it.form() != Form::Withheld);
    let book = || multi(&["rpush jobs 1", "incr {b}s", "hincrby {b}h f 1", "pttl {b}s"]);
    let ids = vec![decide(log, &loan, book()), decide(log, &loan, book())];
    decide(log, &loan, command("rename jobs {b}none"));
    decide(log, &loan, multi(&["hgetall {b}h", "del {b}h"]));
    decide(log, &loan, multi(&["setrange {b}s 2200000 x"]));
    send(log, Step::Forget(Forget { anchor: 0, as_of: log.time, ids }));
    log.time = loan.since + life - TICK;
    decide(log, &loan, book());
    decide(log, &loan, book());
    log.wait_until(log.time + life);
    hold(log, 1, &[("kept", Need::Value)]);
    log.run("incr kept");
    log.run("lpop kept");
    send(log, Step::Bar(log.time));
    log.wait_until(log.time + life);
    log.apply(Payload { pipelined: u64::MAX, ..Payload::empty() });
    let attempt = Attempt { notice_ms: 200, ..attempt(log, 1) };
    let keys = vec![Wanted { key: "kept:2".into(), need: Need::Value as i32 }];
    for _ in 0..2 {
        send(log, Step::Hold(Hold { attempt, keys: keys.clone(), ..Hold::default() }));
        log.wait_until(log.time + attempt.notice());
    }
}
