//! Nodes that contend for a watched key take turns.

use super::*;

const TRIP: Duration = Duration::from_millis(100);

/// A transaction that has just watched `k`.
fn guarded(rig: &Rig, line: &str) -> Op {
    let reading = rig.state.read(Database::ZERO, &Op::Stamp("k".into()), rig.time, 0);
    let mut reply = Vec::new();
    reading.reply.encode(Protocol::Resp2, &mut reply);
    let watches = Vec::from_iter(wire::Watch::from_answer("k".into(), &reply, reading.stamp));
    Op::Transaction { watches, commands: vec![words(line)] }
}

/// Session 1 has just won against session 2.
fn contested() -> Rig {
    let mut rig = Rig::new();
    let op = [guarded(&rig, "incr k")];
    rig.time += TRIP;
    rig.send(1, &op);
    assert_eq!(rig.send(2, &op)[0].1, Reply::NilArray);
    rig.restart();
    rig
}

fn outcome(rig: &mut Rig, session: u64, line: &str) -> Outcome {
    let (outcome, reply) = rig.send(session, &[guarded(rig, line)]).remove(0);
    assert_ne!(reply, Reply::NilArray);
    outcome
}

#[test]
fn a_loser_goes_next_and_holds_up_only_the_writers_of_its_key() {
    let rig = &mut contested();
    assert_eq!(outcome(rig, 1, "incr k"), Outcome::Void);
    assert_eq!(outcome(rig, 3, "incr other"), Outcome::Replied);
    assert_eq!([2, 1].map(|session| outcome(rig, session, "incr k")), [Outcome::Replied; 2]);
    assert_eq!(rig.read("get k"), Reply::bulk("3"));
}

#[test]
fn a_loser_that_does_not_try_again_loses_its_turn() {
    let rig = &mut contested();
    rig.time += 2 * TRIP + Duration::from_millis(1);
    assert_eq!(outcome(rig, 1, "incr k"), Outcome::Replied);
    assert!(rig.state.tables.turns.save().is_empty());
}
