//! Snapshots at an exact order time. A backup takes one in every shard, and replicas compare
//! theirs.
//!
//! The applied time reaches any time `t` after the last envelope at or below `t` is applied and
//! before the first above it. So it is enough to look between envelopes.
//!
//! A restore counts all of a snapshot's lives as settled. So a snapshot is held back until the log has settled them,
//! and gets the repayments that come meanwhile. Those are in the log, so all replicas' snapshots are still alike.

use std::collections::BTreeSet;

use order::Time;

use crate::{Replica, Rule, Snapshot, State};

#[derive(Default)]
pub struct TimedSnapshots {
    awaited: BTreeSet<Time>,
    held: Vec<Held>,
    finished: Vec<(Time, Option<Snapshot>)>,
}

/// A snapshot whose lives may yet be owed time.
struct Held {
    time: Time,
    snapshot: Snapshot,
    /// The stamp of the last repayment that it has had.
    repaid_at: Time,
}

impl TimedSnapshots {
    /// Call it after each envelope that is applied.
    pub fn follow(&mut self, state: &State) {
        let lives = &state.tables.lives;
        let is_settled = |held: &mut Held| {
            let Snapshot { keyspace, tables, .. } = &mut held.snapshot;
            if std::mem::replace(&mut held.repaid_at, lives.repaid_at()) < lives.repaid_at() {
                tables.repay(keyspace, lives.last_repayment().clone());
            }
            tables.stamp <= state.tables.settled().through
                || !state.has_lives()
                || !Rule::SnapshotsAwaitRepayments.is_kept()
        };
        let settled = self.held.extract_if(.., is_settled);
        self.finished.extend(settled.map(|it| (it.time, Some(it.snapshot))));
    }

    fn pop_due(&mut self, applied: Time) -> Option<Time> {
        self.awaited.first().filter(|&&time| time <= applied)?;
        self.awaited.pop_first()
    }
}

impl Replica {
    /// Asks for the state that holds exactly the envelopes up to `time`.
    pub fn snapshot_at(&mut self, time: Time) {
        if time <= self.order.applied_time() {
            self.timed_snapshots.finished.push((time, None));
        } else {
            self.timed_snapshots.awaited.insert(time);
        }
    }

    /// The next result of [`Replica::snapshot_at`]. It has no snapshot if the time had already
    /// passed, or if the replica skipped it by installing a peer's state.
    pub fn poll_snapshot(&mut self) -> Option<(Time, Option<Snapshot>)> {
        self.timed_snapshots.finished.pop()
    }

    /// Takes the snapshots whose times have been reached. Call it before each envelope is applied.
    pub(crate) fn take_due_snapshots(&mut self) {
        while let Some(time) = self.timed_snapshots.pop_due(self.order.applied_time()) {
            let (snapshot, repaid_at) = (self.snapshot(), self.state.tables.lives.repaid_at());
            self.timed_snapshots.held.push(Held { time, snapshot, repaid_at });
            self.timed_snapshots.follow(&self.state);
        }
    }

    /// Gives up the snapshots whose times have been skipped. Call it after installing a peer's
    /// state.
    pub(crate) fn skip_due_snapshots(&mut self) {
        let snapshots = &mut self.timed_snapshots;
        snapshots.finished.extend(snapshots.held.drain(..).map(|it| (it.time, None)));
        while let Some(time) = snapshots.pop_due(self.order.applied_time()) {
            snapshots.finished.push((time, None));
        }
    }
}
