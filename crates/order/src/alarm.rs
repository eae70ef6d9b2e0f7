//! The earliest deadline that any part of a replica is waiting for.

use std::time::Duration;

/// Each call of `advance` sets it afresh, so a deadline that no longer matters needs no cancelling.
#[derive(Clone, Copy, Default)]
pub(crate) struct Alarm {
    /// When it was reset. Deadlines up to then have been dealt with.
    since: Duration,
    rings_at: Duration,
}

impl Alarm {
    pub fn new(now: Duration, at_latest: Duration) -> Alarm {
        Alarm { since: now, rings_at: at_latest }
    }

    pub fn rings_at(&self) -> Duration {
        self.rings_at
    }

    /// Has the replica woken at `deadline`, unless that has come already.
    pub fn set(&mut self, deadline: Duration) {
        if deadline > self.since {
            self.rings_at = self.rings_at.min(deadline);
        }
    }

    /// Has the replica advanced again without delay.
    pub fn ring(&mut self, now: Duration) {
        self.rings_at = self.rings_at.min(now);
    }
}
