//! Limits a stream of bytes to a rate, by sleeping.

use std::time::{Duration, Instant};

/// The shortest sleep that is worth its cost. An idle stream also earns credit for no more than a
/// few of these.
const GRAIN: Duration = Duration::from_millis(5);

pub(crate) struct Pacer {
    bytes_per_second: f64,
    paid_until: Instant,
}

impl Pacer {
    pub fn new(bytes_per_second: usize) -> Pacer {
        Pacer { bytes_per_second: bytes_per_second as f64, paid_until: Instant::now() }
    }

    pub fn set_rate(&mut self, bytes_per_second: usize) {
        self.bytes_per_second = bytes_per_second as f64;
    }

    pub fn spend(&mut self, bytes: usize) {
        std::thread::sleep(self.charge(bytes));
    }

    /// Like [`Pacer::spend`], but returns how long to sleep.
    pub fn charge(&mut self, bytes: usize) -> Duration {
        let now = Instant::now();
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
        self.paid_until = self.paid_until.max(now.checked_sub(4 * GRAIN).unwrap_or(now)) + cost;
        if self.paid_until > now + GRAIN { self.paid_until - now } else { Duration::ZERO }
    }

    /// How much to send at a time, so that no sleep is long.
    pub fn slice_bytes(&self) -> usize {
        (self.bytes_per_second * GRAIN.as_secs_f64() * 2.0).ceil() as usize
    }
}
