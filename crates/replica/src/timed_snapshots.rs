//! Snapshots at an exact order time. A backup takes one in every shard, and replicas compare
//! theirs.
//!
//! The applied time reaches any time `t` after the last envelope at or below `t` is applied and
//! before the first above it. So it is enough to look between envelopes.

use std::collections::BTreeSet;

use order::Time;

use crate::{Replica, Snapshot};

#[derive(Default)]
pub struct TimedSnapshots {
    awaited: BTreeSet<Time>,
    settled: Vec<(Time, Option<Snapshot>)>,
}

impl Replica {
    /// Asks for the state that holds exactly the envelopes up to `time`.
    pub fn snapshot_at(&mut self, time: Time) {
        if time <= self.order.applied_time() {
            self.timed_snapshots.settled.push((time, None));
        } else {
            self.timed_snapshots.awaited.insert(time);
        }
    }

    /// The next result of [`Replica::snapshot_at`]. It has no snapshot if the time had already
    /// passed, or if the replica skipped it by installing a peer's state.
    pub fn poll_snapshot(&mut self) -> Option<(Time, Option<Snapshot>)> {
        self.timed_snapshots.settled.pop()
    }

    /// Takes the snapshots whose times have been reached. Call it before each envelope is applied.
    pub(crate) fn take_due_snapshots(&mut self) {
        self.answer_due_snapshots(|replica| Some(replica.snapshot()));
    }

    /// Gives up the snapshots whose times have been skipped. Call it after installing a peer's
    /// state.
    pub(crate) fn skip_due_snapshots(&mut self) {
        self.answer_due_snapshots(|_| None);
    }

    fn answer_due_snapshots(&mut self, snapshot: impl Fn(&Self) -> Option<Snapshot>) {
        while let Some(&time) = self.timed_snapshots.awaited.first()
            && time <= self.order.applied_time()
        {
            self.timed_snapshots.awaited.remove(&time);
            self.timed_snapshots.settled.push((time, snapshot(self)));
        }
    }
}
