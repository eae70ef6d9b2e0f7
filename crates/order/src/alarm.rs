//! The earliest deadline that any part of a replica is waiting for.

use std::time::Duration;

/// Each call of `advance` starts with a new alarm, so a deadline that no longer matters need not be
/// cancelled.
#[derive(Default)]
pub(crate) struct Alarm {
    /// When the alarm was made. Deadlines up to then have been dealt with.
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

    /// Asks for the replica to be woken at `deadline`, if there is one and it has not passed.
    pub fn set(&mut self, deadline: impl Into<Option<Duration>>) {
        if let Some(deadline) = deadline.into().filter(|&it| it > self.since) {
            self.rings_at = self.rings_at.min(deadline);
        }
    }

    /// Asks for the replica to be advanced again without delay.
    pub fn ring(&mut self, now: Duration) {
        self.rings_at = self.rings_at.min(now);
    }
}
