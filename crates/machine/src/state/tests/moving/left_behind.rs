//! Open bugs: what a giver knows of a slot, and its taker is not told. Each scene is first played with no move.

use super::*;
use crate::state::tests::recalling::mark_more_than_are_remembered;

impl Move {
    /// The giver passes on the last of its ledger.
    fn drain(&mut self) {
        self.step(Action::Release(()));
        let standing = self.step(Action::Refuse(()));
        let late = crate::late::late_entries(&self.giver.state, &self.departure(), &standing);
        self.step(Action::Late(late.into()));
        assert!(!self.taker.state.tables.moves.awaits_late_entries());
    }

    /// Hands the slot over if it `moves`, and returns its owner.
    fn into_owner(mut self, moves: bool) -> Rig {
        if moves {
            self.give();
            self.copy();
            self.drain();
        }
        assert_eq!(self.owners(), [!moves, moves]);
        if moves { self.taker } else { self.giver }
    }
}

/// An id lapses, and its retry comes from a node that cannot date it. Returns how often its command has run.
fn runs_after_a_late_retry(is_in_long_outage: bool, moves: bool) -> Reply {
    let mut it = Move::start(None);
    it.giver.run_op(once("id", "incr {b}n"));
    it.giver.time += 2 * ONCE_WINDOW;
    let payload = Payload { is_in_long_outage, ..Payload::empty() };
    it.giver.state.apply(it.giver.time, payload.encode_to_vec().into());
    let mut owner = it.into_owner(moves);
    owner.send(2, &[once("id", "incr {b}n")]);
    owner.read("get {b}n")
}

#[test]
#[should_panic(expected = "it has run twice")]
fn known_bug_a_once_that_keeps_changing_nodes_runs_again_if_no_replica_was_away() {
    assert_eq!(runs_after_a_late_retry(true, false), Reply::bulk("1"));
    assert_eq!(runs_after_a_late_retry(false, false), Reply::bulk("1"), "it has run twice");
}

#[test]
#[should_panic(expected = "it has run twice")]
fn known_bug_a_once_that_keeps_changing_nodes_runs_again_if_its_slot_has_moved() {
    assert_eq!(runs_after_a_late_retry(true, false), Reply::bulk("1"));
    assert_eq!(runs_after_a_late_retry(true, true), Reply::bulk("1"), "it has run twice");
}

#[test]
#[should_panic(expected = "it is listed again")]
fn known_bug_a_job_that_was_put_back_is_listed_after_a_move_and_many_later_put_backs() {
    let [stayed, moved] = [false, true].map(|moves| {
        let mut it = Move::start(None);
        it.giver.run("rpush {b}q job");
        let copies = it.giver.pop_unread(1, command("lpop {b}q"));
        it.giver.recall(&[]);
        let (mut owner, time) = (it.into_owner(moves), copies[0].popped_at);
        let hash = keyspace::history::removal_hash(Database::ZERO, b"{b}q", b"job", time);
        let name = wire::RecordName { id: hash + 1, time, index: 0 };
        let id = format!("\0{}", Once::id_to_settle(name)).into();
        owner.send(2, &[Op::Once(Once { id, digest: "lpush".into() }, words("lpush {b}q job"))]);
        assert_eq!(owner.read("llen {b}q"), Reply::Integer(1));
        mark_more_than_are_remembered(&mut owner, time + 9 * SECOND);
        assert!(owner.recall(&copies));
        owner.labels("{b}q")
    });
    assert_eq!(stayed, []);
    assert_eq!(moved, [], "it is listed again");
}

/// The job's receipt is still at the giver, so the taker does not know that the emptied list's end is needed.
#[test]
#[should_panic(expected = "its list has no TTL")]
fn known_bug_a_returned_job_loses_its_ttl_after_a_move_and_many_removals() {
    let [stayed, moved] = [false, true].map(|moves| {
        let mut it = Move::start(None);
        it.giver.send(1, &["rpush {b}q job", "expire {b}q 1000"].map(command));
        it.giver.send(2, &[command("lpop {b}q")]);
        if moves {
            it.give();
            it.copy();
        }
        let owner = if moves { &mut it.taker } else { &mut it.giver };
        (0..owner.state.limits().tombstones() / 512).for_each(|round| owner.churn(round));
        it.giver.report_unsent(0);
        if moves {
            it.drain();
        }
        let mut owner = if moves { it.taker } else { it.giver };
        owner.run_returns();
        assert_eq!(owner.read("llen {b}q"), Reply::Integer(1));
        owner.run("ttl {b}q")
    });
    assert!(matches!(stayed, Reply::Integer(900..=1000)), "{stayed:?}");
    assert_ne!(moved, Reply::Integer(-1), "its list has no TTL");
}
