//! Counts something that an operator should hear of.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Incidents {
    count: u64,
    last: Option<Duration>,
}

impl Incidents {
    pub fn note(&mut self, now: Duration) {
        self.count += 1;
        self.last = Some(now);
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn time_since_last(&self, now: Duration) -> Option<Duration> {
        self.last.map(|last| now.saturating_sub(last))
    }
}
