//! A measure of the worst that has happened lately.

use std::time::Duration;

use crate::nanos;

const FADES_IN: Duration = Duration::from_secs(10);

/// The highest recent sample, fading to zero.
#[derive(Clone, Copy, Default)]
pub(crate) struct Peak {
    value: Duration,
    fades_by: Duration,
}

impl Peak {
    pub fn get(&self, now: Duration) -> Duration {
        let left = self.fades_by.saturating_sub(now).min(FADES_IN).as_millis() as u64;
        Duration::from_nanos(nanos(self.value) * left / FADES_IN.as_millis() as u64)
    }

    pub fn record(&mut self, now: Duration, sample: Duration) {
        if sample >= self.get(now) {
            *self = Peak { value: sample, fades_by: now + FADES_IN };
        }
    }
}
