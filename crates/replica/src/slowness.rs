//! Measures how much longer writes really take here than their prices say.
//!
//! Prices are estimates, for a machine with a core to spare. A shard that went by them alone could admit more costly writes than
//! its replicas can apply. So each envelope says what its author has measured, and every replica runs up the debt by that.
//!
//! A turn that stops for its work is followed by the next at once. So the time between the two is what that work took,
//! with all that shared its thread or its core.

use std::time::Duration;

use crate::payload::SLOWNESS_PERCENT_MAX;

/// Earlier turns count for half as much after this much priced work.
const HALF_LIFE: Duration = Duration::from_millis(100);
/// A measure is dropped after this long without another.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// Less than this is within the error of the prices.
const LEAST_PERCENT: u32 = 125;

#[derive(Default)]
pub struct Slowness {
    /// When the last turn began and the price of its work, until the next begins.
    turn: Option<(Duration, Duration)>,
    priced: Duration,
    taken: Duration,
    measured_at: Duration,
}

impl Slowness {
    /// The turn that began `now` has applied all that one may.
    pub fn note_full_turn(&mut self, now: Duration, price: Duration) {
        self.turn = Some((now, price));
    }

    pub fn begin_turn(&mut self, now: Duration) {
        if now > self.measured_at + KEPT_FOR {
            (self.priced, self.taken) = Default::default();
        }
        let Some((began, price)) = self.turn.take() else { return };
        // Anything longer was a pause.
        let took = now.saturating_sub(began).min(price * (SLOWNESS_PERCENT_MAX / 100));
        let kept = (-price.div_duration_f64(HALF_LIFE)).exp2();
        self.priced = self.priced.mul_f64(kept) + price;
        self.taken = self.taken.mul_f64(kept) + took;
        self.measured_at = now;
    }

    /// See [`crate::Payload::slowness_percent`].
    pub fn percent(&self) -> u32 {
        let percent = (self.taken.as_nanos() * 100).checked_div(self.priced.as_nanos());
        percent.map(|it| it as u32).filter(|&it| it >= LEAST_PERCENT).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_the_latest_work_and_discounts_a_pause() {
        let (mut slowness, mut now) = (Slowness::default(), Duration::ZERO);
        let mut after = |turns, millis| {
            for _ in 0..turns {
                slowness.note_full_turn(now, Duration::from_millis(5));
                now += Duration::from_millis(millis);
                slowness.begin_turn(now);
            }
            slowness.percent()
        };
        assert_eq!([after(1, 20), after(100, 5)], [400, 0]);
        assert!((125..200).contains(&after(1, 10_000)));
        assert!((750..=800).contains(&after(100, 40)));
        slowness.begin_turn(now + KEPT_FOR * 2);
        assert_eq!(slowness.percent(), 0);
    }
}
