//! What a serving thread does between two turns. The choice is made once, at the start, from the
//! node's share of the machine's cores. `journal/event-loop.md` has the measurements.

use std::time::Duration;

use host::Settings;

/// A turn that has this many ready sockets is *full*: it does enough to justify the cost of waking
/// the thread.
const FULL_TURN: u32 = 16;

#[derive(Clone, Copy)]
pub enum Pace {
    /// It sleeps until the next event.
    Sleep,
    /// While it forwards reads, it polls for this long before it sleeps. Such a read wakes three
    /// threads, and on a virtual machine a wake-up can take milliseconds.
    Spin(Duration),
    /// It lets input gather, because waking for a message costs more than handling it.
    Rest(Rest),
}

impl Pace {
    pub fn of_replicas(settings: Settings) -> Pace {
        match settings.turn_interval() {
            Duration::ZERO => Pace::Sleep,
            interval => Pace::Rest(Rest::up_to(interval)),
        }
    }

    pub fn of_gateway(settings: Settings) -> Pace {
        match Pace::of_replicas(settings) {
            Pace::Sleep if !settings.spin().is_zero() => Pace::Spin(settings.spin()),
            pace => pace,
        }
    }
}

/// The least time between the starts of two turns. A busy thread fills a turn sooner and so rests
/// less, which keeps the rests from adding up on the path of a hot shard.
#[derive(Clone, Copy)]
pub struct Rest {
    longest: Duration,
    current: Duration,
    last_turn: Duration,
}

impl Rest {
    pub fn up_to(longest: Duration) -> Rest {
        Rest { longest, current: longest, last_turn: Duration::ZERO }
    }

    pub fn ends_at(&self) -> Duration {
        self.last_turn + self.current
    }

    /// Moves the rest towards the time that a full turn takes to gather.
    pub fn note_turn(&mut self, now: Duration, ready_sockets: usize) {
        let gathered_for = (now - self.last_turn).min(self.longest * 2);
        let time_to_fill = gathered_for * FULL_TURN / ready_sockets.max(1) as u32;
        self.current = (self.current * 3 + time_to_fill.clamp(self.longest / 8, self.longest)) / 4;
        self.last_turn = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_thread_rests_less_until_it_is_quiet_again() {
        let mut rest = Rest::up_to(Duration::from_millis(16));
        let mut settle = |sockets_per_ms: f64| {
            for _ in 0..100 {
                let ready = rest.current.as_secs_f64() * 1000.0 * sockets_per_ms;
                rest.note_turn(rest.ends_at(), ready.round() as usize);
            }
            (rest.current.as_secs_f64() * 1000.0).round()
        };
        assert_eq!([0.1, 4.0, 100.0, 0.1].map(&mut settle), [16.0, 4.0, 2.0, 16.0]);
    }
}
