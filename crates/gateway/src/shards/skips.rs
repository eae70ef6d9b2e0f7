//! The latest stretches of time that no thread has seen pass. Each was a pause, or a jump of the monotonic clock.

use std::ops::Range;
use std::time::Duration;

use crate::timing::ANSWER_WITHIN;

#[derive(Default)]
pub struct Skips(Vec<Range<Duration>>);

impl Skips {
    /// One has ended by `now`. Those that could prolong no wait any more are forgotten.
    pub fn note(&mut self, now: Duration, length: Duration) {
        self.0.retain(|skip| now < skip.end + ANSWER_WITHIN);
        self.0.push(now.saturating_sub(length)..now);
    }

    /// How much to prolong a wait that began then, and that no jump may cut short. It is only the longest skip since,
    /// because a starved node has one after another, and the wait must end there too.
    pub fn since(&self, began: Duration) -> Duration {
        let later = self.0.iter().filter(|skip| began <= skip.start);
        later.map(|skip| skip.end - skip.start).max().unwrap_or_default()
    }
}
