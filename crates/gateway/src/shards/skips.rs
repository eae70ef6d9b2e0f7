//! The latest stretches of time that no thread has seen pass. Each was a pause, or a jump of the monotonic clock.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::timing::ANSWER_WITHIN;

const LONG_SKIPS_MAX: usize = 16;

#[derive(Default)]
pub struct Skips {
    recent: Vec<Range<Duration>>,
    /// The latest of those that do not count towards a hold, oldest first.
    long: VecDeque<Range<Duration>>,
}

impl Skips {
    /// One has ended by `now`. Those that could prolong no wait any more are forgotten.
    pub fn note(&mut self, now: Duration, length: Duration) {
        self.recent.retain(|skip| now < skip.end + ANSWER_WITHIN);
        self.recent.push(now.saturating_sub(length)..now);
    }

    pub fn note_long(&mut self, now: Duration, length: Duration) {
        if self.long.len() == LONG_SKIPS_MAX {
            self.long.pop_front();
        }
        self.long.push_back(now.saturating_sub(length)..now);
    }

    /// How much of the time since then does not count towards a hold.
    pub fn long_since(&self, began: Duration) -> Duration {
        let later = self.long.iter().rev().take_while(|skip| began < skip.end);
        later.map(|skip| skip.end - skip.start.max(began)).sum()
    }

    /// How much to prolong a wait that began then, and that no jump may cut short. It is only the longest skip since,
    /// because a starved node has one after another, and the wait must end there too.
    pub fn since(&self, began: Duration) -> Duration {
        let later = self.recent.iter().filter(|skip| began <= skip.start);
        later.map(|skip| skip.end - skip.start).max().unwrap_or_default()
    }
}
