//! What a giver knows of a slot, and its taker must be told. Each scene is first played with no move.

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
fn an_id_that_has_lapsed_in_a_long_outage_does_not_run_again_though_its_slot_has_moved() {
    for moves in [false, true] {
        assert_eq!(runs_after_a_late_retry(true, moves), Reply::bulk("1"));
    }
}

/// With no hold and no outage, nothing bounds how long a client may stay away, and an id may be used anew.
#[test]
fn limit_an_id_that_comes_after_its_window_runs_again() {
    assert_eq!(runs_after_a_late_retry(false, false), Reply::bulk("2"));
}

#[test]
fn an_id_outlasts_the_cluster_files_hold_by_its_window() {
    for (hold_seconds, moves) in [(600, false), (600, true), (1800, false), (1800, true)] {
        let mut it = Move::start(None);
        it.giver.hold_seconds = hold_seconds;
        it.giver.run_op(once("id", "incr {b}n"));
        it.giver.wait(1, hold_seconds * SECOND + ONCE_WINDOW);
        let mut owner = it.into_owner(moves);
        owner.restart();
        owner.send(2, &[once("id", "incr {b}n")]);
        assert_eq!(owner.read("get {b}n"), Reply::bulk("1"));
    }
}

#[test]
fn a_job_that_was_put_back_is_not_listed_after_a_move_and_many_later_put_backs() {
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

/// The job's receipt is still at the giver, so the taker must be told that the emptied list's end is needed.
#[test]
fn a_returned_job_keeps_its_ttl_after_a_move_and_many_removals() {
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

#[test]
fn a_late_job_goes_behind_one_that_went_back_before_the_move() {
    for moves in [false, true] {
        let mut it = Move::start(None);
        it.giver.run("rpush {b}q a b c");
        [2, 4].into_iter().for_each(|session| _ = it.giver.send(session, &[command("lpop {b}q")]));
        it.giver.report_unsent(0);
        it.giver.run_returns();
        it.giver.report_unsent_of(4, 0);
        let mut owner = it.into_owner(moves);
        owner.run_returns();
        assert_eq!(
            owner.read("lrange {b}q 0 -1"),
            Reply::Array(["a", "b", "c"].map(Reply::bulk).into())
        );
    }
}

#[test]
fn a_pop_that_a_restore_has_undone_is_not_listed_after_a_move() {
    for moves in [false, true] {
        let mut it = Move::start(None);
        it.giver.run("rpush {b}q job");
        let saved = it.giver.state.tables.stamp;
        let copies = it.giver.pop_unread(1, command("lpop {b}q"));
        it.giver.recall(&[]);
        let undone = &mut it.giver.state.tables.undone_pops;
        undone.note_restore(&SlotSet::all(), saved);
        undone.note_first_envelope(copies[0].popped_at.next());
        let mut owner = it.into_owner(moves);
        assert!(owner.recall(&copies));
        assert_eq!(owner.labels("{b}q"), []);
    }
}
