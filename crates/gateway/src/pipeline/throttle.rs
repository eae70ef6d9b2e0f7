//! Keeps one connection's writes to the rate of a move's brake.
//!
//! The limit is for each connection, so one that writes little does not notice it. A write goes if
//! the earlier ones are paid for, however large it is itself.

use std::time::Duration;

/// A connection may be this far ahead of its rate, so that it need not be woken for each write.
const CREDIT: Duration = Duration::from_millis(20);

/// The most that one write costs. The next must still be able to wait for a hand-over too, and leave
/// in its time. If such writes outrun the copy all the same, the brake is tightened until it stops them.
const PRICE_MAX: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Throttle {
    /// When the writes so far are paid for, at this many bytes a second.
    paid_at: Duration,
    rate: u64,
}

impl Throttle {
    pub fn allows(&self, now: Duration, rate: u64) -> bool {
        rate > 0 && (rate != self.rate || self.paid_at <= now + CREDIT)
    }

    /// Counts a write that [`Throttle::allows`].
    pub fn spend(&mut self, now: Duration, rate: u64, bytes: usize) {
        let from = if rate == self.rate { self.paid_at.max(now) } else { now };
        let paid_at = from + Duration::from_secs_f64(bytes as f64 / rate as f64).min(PRICE_MAX);
        *self = Throttle { paid_at, rate };
    }

    /// When a connection that has to wait may write again.
    #[inline]
    pub fn opens_at(&self, now: Duration) -> Option<Duration> {
        (self.paid_at > now + CREDIT).then(|| self.paid_at - CREDIT / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It used to be held for 9 s, and so was refused.
    #[test]
    fn the_write_behind_one_large_write_is_slowed_but_leaves_in_its_time() {
        let (mut throttle, rate) = (Throttle::default(), 230_000);
        throttle.spend(Duration::ZERO, rate, 2_090_000);
        assert!(!throttle.allows(Duration::from_millis(300), rate));
        assert!(throttle.allows(Duration::from_millis(400), rate));
    }
}
