//! Limits the parcels that are on their way, so that a copy uses the links but does not queue on them.
//!
//! The taker's own writes wait behind whatever queues there. So the window grows while parcels commit
//! about as fast as the quickest did, and shrinks when they take much longer. It is spread over the
//! time of a commit, since a burst would be a queue too.

use std::time::Duration;

use machine::export::PARCEL_BYTES;
use wire::ERRAND_LIFE;

use super::TICK;

/// The delay that parcels may add to a commit. The window grows while they add less than a third.
pub const QUEUEING: Duration = Duration::from_millis(75);

const MOST_BYTES: usize = 64 * PARCEL_BYTES;

pub struct Window {
    limit: usize,
    quickest: Option<Duration>,
    next_send: Duration,
    /// Parcels sent before the last shrinking say nothing about its effect.
    shrunk: Duration,
}

impl Default for Window {
    fn default() -> Window {
        Window {
            limit: PARCEL_BYTES,
            quickest: None,
            next_send: Duration::ZERO,
            shrunk: Duration::ZERO,
        }
    }
}

impl Window {
    pub fn has_room(&self, now: Duration, in_flight: usize) -> bool {
        in_flight + PARCEL_BYTES / 2 < self.limit && now >= self.next_send
    }

    pub fn note_sent(&mut self, now: Duration, bytes: usize) {
        let spacing = self.quickest().mul_f64(0.75 * bytes as f64 / self.limit as f64);
        self.next_send = self.next_send.max(now.saturating_sub(TICK)) + spacing;
    }

    /// How long a parcel takes when nothing queues.
    pub fn quickest(&self) -> Duration {
        self.quickest.unwrap_or_default()
    }

    /// A parcel of `bytes` has been applied. It counts among those `in_flight`.
    pub fn note_answer(&mut self, now: Duration, sent: Duration, bytes: usize, in_flight: usize) {
        // A longer time is this node's own pause or jump, and would space the parcels by as much.
        let took = now.saturating_sub(sent).min(ERRAND_LIFE);
        // The least window makes no queue. If that is slow too, the path has become longer.
        let is_bare_path = self.limit == PARCEL_BYTES && sent >= self.shrunk;
        let quickest = self.quickest.filter(|_| !is_bare_path).map_or(took, |it| it.min(took));
        self.quickest = Some(quickest);
        let allowed = quickest + QUEUEING;
        if took > allowed && sent >= self.shrunk {
            // By Little's law, this much in flight would have taken `allowed`.
            self.shrink(now, allowed.div_duration_f64(took));
        } else if took + QUEUEING * 2 / 3 <= allowed
            && (self.limit <= 3 * in_flight || is_bare_path)
        {
            self.limit = (self.limit + bytes.div_ceil(4)).min(MOST_BYTES);
        }
    }

    pub fn note_failure(&mut self, now: Duration) {
        self.shrink(now, 0.5);
    }

    fn shrink(&mut self, now: Duration, factor: f64) {
        self.limit = ((self.limit as f64 * factor) as usize).max(PARCEL_BYTES);
        self.shrunk = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Seed 122. The move then stood still for minutes.
    #[test]
    fn a_pause_before_an_answer_does_not_hold_up_later_parcels_for_as_long() {
        let (mut window, later) = (Window::default(), Duration::from_secs(3600));
        window.note_sent(Duration::ZERO, PARCEL_BYTES);
        window.note_answer(later, Duration::ZERO, PARCEL_BYTES, PARCEL_BYTES);
        window.note_sent(later, PARCEL_BYTES);
        assert!(window.has_room(later + ERRAND_LIFE, 0));
    }
}
