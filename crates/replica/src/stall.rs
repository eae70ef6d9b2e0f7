//! Notices that a replica has long been unable to apply, though a majority is in touch.
//!
//! Heartbeats go on while a majority's disks hang or their logs are full. Writes that were taken then
//! would pile up without bound, and take effect long after their clients were told `UNKNOWN`.

use std::time::Duration;

use order::Time;

/// Twice the time that a client waits, so that no write is refused which might have been answered.
const STALLED_AFTER: Duration = Duration::from_secs(3);
/// A longer time between two turns is a pause of this process or a jump of its clock.
const STEP_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Stall {
    /// A time that the cluster's clock has passed, and how long it has since waited to be applied.
    awaited: Time,
    waited: Duration,
    last_review: Duration,
}

impl Stall {
    /// `passed` is a time that the cluster's clock has passed, or zero if the replica is out of touch.
    /// Returns whether the replica is stalled.
    pub fn review(&mut self, now: Duration, passed: Time, applied: Time) -> bool {
        let step = now.saturating_sub(std::mem::replace(&mut self.last_review, now));
        self.waited += step.min(STEP_MAX);
        self.awaited = self.awaited.min(passed);
        if applied >= self.awaited {
            (self.awaited, self.waited) = (passed, Duration::ZERO);
        }
        self.waited >= STALLED_AFTER
    }
}
