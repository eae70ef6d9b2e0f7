//! Snapshots at an exact order time. A backup takes one in every shard, and replicas compare
//! theirs.
//!
//! The applied time reaches any time `t` after the last envelope at or below `t` is applied and
//! before the first above it. So it is enough to look between envelopes.
//!
//! A restore begins unsettled lives anew. So a snapshot is held back until the log has settled them, and gets the
//! repayments that come meanwhile. Those are in the log, so all replicas' snapshots are still alike.

use std::collections::BTreeSet;

use order::Time;

use crate::state::Timing;
use crate::{Replica, Rule, Snapshot, State};

#[derive(Default)]
pub struct TimedSnapshots {
    awaited: BTreeSet<Time>,
    /// Those of them that are not to be held back.
    unsettled: BTreeSet<Time>,
    /// Those whose lives may yet be owed time.
    held: Vec<(Time, Snapshot)>,
    finished: Vec<(Time, Option<Snapshot>)>,
}

impl TimedSnapshots {
    /// Call it after each envelope that is applied, with its timing.
    pub fn follow(&mut self, state: &State, timing: impl Fn() -> Timing) {
        let is_final = |(_, Snapshot { keyspace, tables, .. }): &mut (Time, Snapshot)| {
            let is_moot = !state.has_lives() || !Rule::SnapshotsAwaitRepayments.is_kept();
            if is_moot {
                tables.forget_unsettled();
            }
            is_moot || tables.catch_up(keyspace, &timing())
        };
        let finished = self.held.extract_if(.., is_final);
        self.finished.extend(finished.map(|(time, snapshot)| (time, Some(snapshot))));
    }

    pub fn hold(&mut self, time: Time, snapshot: Snapshot) {
        self.held.push((time, snapshot));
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

    /// As [`Replica::snapshot_at`], but later envelopes settle none of its lives. An archive's states are judged by these.
    pub fn unsettled_snapshot_at(&mut self, time: Time) {
        self.timed_snapshots.unsettled.insert(time);
        self.snapshot_at(time);
    }

    /// The next result of [`Replica::snapshot_at`]. It has no snapshot if the time had already
    /// passed, or if the replica skipped it by installing a peer's state.
    pub fn poll_snapshot(&mut self) -> Option<(Time, Option<Snapshot>)> {
        self.timed_snapshots.finished.pop()
    }

    /// Takes the snapshots whose times have been reached. Call it before each envelope is applied.
    pub(crate) fn take_due_snapshots(&mut self) {
        self.roll_tape();
        while let Some(time) = self.timed_snapshots.pop_due(self.order.applied_time()) {
            if self.timed_snapshots.unsettled.remove(&time) {
                self.timed_snapshots.finished.push((time, Some(self.snapshot())));
                continue;
            }
            self.timed_snapshots.hold(time, self.snapshot());
            self.timed_snapshots.follow(&self.state, Timing::default);
        }
    }

    /// Gives up the snapshots whose times have been skipped. Call it after installing a peer's
    /// state.
    pub(crate) fn skip_due_snapshots(&mut self) {
        let snapshots = &mut self.timed_snapshots;
        snapshots.finished.extend(snapshots.held.drain(..).map(|(time, _)| (time, None)));
        while let Some(time) = snapshots.pop_due(self.order.applied_time()) {
            snapshots.finished.push((time, None));
        }
    }
}
