//! How long a gateway lets its clients' input gather.
//!
//! Waking for a command costs more than running it, and so does asking a witness. Commands that are read together share
//! both. A few clients that each wait for their last reply would only be slowed, so they are read at once.

use std::time::Duration;

/// What each connected client may add to the time. A command costs more than this, so clients that wait for their
/// replies can still fill the thread.
const PER_CLIENT: Duration = Duration::from_micros(6);
/// Gathering costs a wake-up of its own, so it follows only a poll that has found so many clients ready.
const READY_MIN: usize = 2;
/// Nor does it follow one that has found so many, and one in so many of all. Such clients wait for their replies.
/// So do those that each send again within so many times the length of a gathering.
const ENOUGH: usize = 8;

#[derive(Default)]
pub struct Gathering {
    longest: Duration,
    last_input: Duration,
    ends: Duration,
    /// How long it last took for as many inputs to come as there are clients, when that ended, and how many have come since.
    cycle: Duration,
    cycle_began: Duration,
    inputs: usize,
}

impl Gathering {
    pub fn up_to(longest: Duration) -> Gathering {
        Gathering { longest, cycle: Duration::MAX, ..Gathering::default() }
    }

    pub fn ends(&self) -> Duration {
        self.ends
    }

    pub fn last_input(&self) -> Duration {
        self.last_input
    }

    pub fn note_poll(&mut self, polled: Duration, ready: usize, connected: usize) {
        if ready > 0 {
            self.last_input = polled;
        }
        self.inputs += ready;
        if self.inputs > connected {
            self.cycle = polled - std::mem::replace(&mut self.cycle_began, polled);
            self.inputs = 0;
        }
        let length = self.longest.min(PER_CLIENT * connected as u32);
        let is_few = (READY_MIN..ENOUGH.max(connected / ENOUGH)).contains(&ready);
        if is_few && self.cycle >= length * ENOUGH as u32 {
            self.ends = polled + length;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_input_of_many_busy_clients_gathers() {
        let micros = |(ready, connected)| {
            let mut gathering = Gathering::up_to(Duration::from_micros(500));
            gathering.note_poll(Duration::ZERO, ready, connected);
            gathering.ends().as_micros()
        };
        assert_eq!([(1, 1000), (5, 5), (2, 50), (2, 1000)].map(micros), [0, 30, 300, 500]);
        assert_eq!([(20, 50), (20, 1000)].map(micros), [0, 500]);
    }

    #[test]
    fn that_of_clients_which_send_again_at_once_does_not() {
        let gathers = |gap: u64| {
            let mut gathering = Gathering::up_to(Duration::from_micros(500));
            (1..=100)
                .for_each(|poll| gathering.note_poll(Duration::from_micros(poll * gap), 2, 50));
            gathering.ends() > Duration::from_micros(100 * gap)
        };
        assert_eq!([20, 400].map(gathers), [false, true]);
    }
}
