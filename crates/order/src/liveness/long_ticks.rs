//! How long a tick must last for heartbeats to leave room on narrow links.
//!
//! Late echoes call for longer ticks. If those ended as soon as the echoes were prompt again, the heartbeats would
//! refill the queues at once, and each overflow would stall the links. So they outlast the queues. A pause or a lost
//! packet makes echoes late too, but leaves no queue standing, and then the ticks are short again at once.

use std::time::Duration;

/// For how long after the last sign of a queue a longer tick is kept.
const KEPT_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct LongTicks {
    kept: Duration,
    until: Duration,
}

impl LongTicks {
    /// The least tick, given what the echoes call for at this instant.
    pub fn review(&mut self, now: Duration, called_for: Duration, have_queues: bool) -> Duration {
        if now >= self.until {
            self.kept = Duration::ZERO;
        }
        if have_queues && called_for >= self.kept {
            (self.kept, self.until) = (called_for, now + KEPT_FOR);
        }
        called_for.max(self.kept)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_longer_tick_outlasts_a_queue_but_not_a_pause() {
        for (have_queues, expected) in [(true, [10, 10, 10, 0]), (false, [10, 0, 0, 0])] {
            let mut ticks = LongTicks::default();
            let lengths = [(1000, 10), (1010, 0), (2990, 0), (3000, 0)].map(|(now, called_for)| {
                let [now, called_for] = [now, called_for].map(Duration::from_millis);
                ticks.review(now, called_for, have_queues).as_millis()
            });
            assert_eq!(lengths, expected);
        }
    }
}
