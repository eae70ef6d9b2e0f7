//! The part of a head start that covers jitter.
//!
//! A head start allows for the least RTTs. On busy machines an envelope often takes longer, and
//! reads of its keys then wait. So this margin grows while one of the lane's envelopes is overdue,
//! and shrinks a hundred times more slowly. It settles where they are overdue 1% of the time.

use std::time::Duration;

/// Every write pays the margin, so it has a limit. A delay that is longer still does not count.
pub(super) const MARGIN_MAX: Duration = Duration::from_millis(25);

/// The margin changes by the time that passes, divided by one of these.
const GROWTH: u32 = 10;
const DECAY: u32 = 1000;

#[derive(Default)]
pub(crate) struct JitterMargin {
    length: Duration,
    reviewed: Duration,
}

impl JitterMargin {
    /// `overdue` is how long ago the oldest unsaved envelope should have been saved.
    pub fn review(&mut self, now: Duration, overdue: Duration) -> Duration {
        let elapsed = now.saturating_sub(self.reviewed);
        self.reviewed = now;
        self.length = if overdue.is_zero() || overdue > MARGIN_MAX {
            self.length.saturating_sub(elapsed / DECAY)
        } else {
            MARGIN_MAX.min(self.length + elapsed.min(overdue) / GROWTH)
        };
        self.length
    }
}
