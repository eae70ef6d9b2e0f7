//! Snapshots at an exact order time, a *moment*. A backup takes one in every shard, and replicas
//! compare theirs.
//!
//! The applied time reaches any time `t` after the last envelope at or below `t` is applied and
//! before the first above it. So it is enough to look between envelopes.

use std::collections::BTreeSet;

use order::Time;

use crate::{Replica, Snapshot};

#[derive(Default)]
pub struct Moments {
    awaited: BTreeSet<Time>,
    settled: Vec<(Time, Option<Snapshot>)>,
}

impl Replica {
    /// Asks for the state that holds exactly the envelopes up to `time`.
    pub fn snapshot_at(&mut self, time: Time) {
        if time <= self.order.applied_time() {
            self.moments.settled.push((time, None));
        } else {
            self.moments.awaited.insert(time);
        }
    }

    /// Answers [`Replica::snapshot_at`]: `None` for a time that had passed, or was jumped over.
    pub fn poll_snapshot(&mut self) -> Option<(Time, Option<Snapshot>)> {
        self.moments.settled.pop()
    }

    /// Call this before each envelope is applied.
    pub(crate) fn meet_moments(&mut self) {
        self.settle_moments(|replica| Some(replica.snapshot()));
    }

    /// Call this after a jump.
    pub(crate) fn skip_moments(&mut self) {
        self.settle_moments(|_| None);
    }

    fn settle_moments(&mut self, snapshot: impl Fn(&Self) -> Option<Snapshot>) {
        while let Some(&time) = self.moments.awaited.first()
            && time <= self.order.applied_time()
        {
            self.moments.awaited.remove(&time);
            self.moments.settled.push((time, snapshot(self)));
        }
    }
}
