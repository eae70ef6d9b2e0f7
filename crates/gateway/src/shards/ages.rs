//! Tells how long ago an instant was by order time, which is what a `WB.ONCE` id ages by.
//!
//! The monotonic clock cannot say: it stands still in a suspension, and a skip of it may be a pause or only a jump.
//! So order time is taken to run with that clock, but not through a skip, and to leap ahead when a replica says so.
//! That is known in time. A shard rejects a copy whose deadline was worked out before a leap, a later deadline needs
//! a replica's time or a later floor, and after a skip no copy leaves until a replica has told the time again.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

/// Input that is read this soon after a leap may have waited in its socket all through it.
pub const BACKLOG: Duration = Duration::from_millis(250);
/// A replica's time may gain this much without a suspension, as its head start grows.
pub const ORDER_LEAP_BEYOND: Duration = Duration::from_millis(600);
/// A monotonic clock drifts from order time by less than one part in this many.
const DRIFT_ONE_IN: u32 = 2500;
const READINGS_MAX: usize = 1024;

/// What another clock showed at an instant of the monotonic one.
#[derive(Clone, Copy)]
pub struct Reading {
    pub at: Duration,
    pub time: Time,
}

impl Reading {
    pub fn run_to(self, now: Duration) -> Time {
        self.time + now.saturating_sub(self.at)
    }

    pub fn least(self, now: Duration) -> Time {
        self.run_to(now) - self.drift(now)
    }

    /// How far the two clocks may have drifted apart since.
    pub fn drift(self, now: Duration) -> Duration {
        now.saturating_sub(self.at) / DRIFT_ONE_IN
    }
}

#[derive(Default)]
pub struct Ages {
    /// The order time at first, and after each leap or skip. Oldest first.
    readings: VecDeque<Reading>,
    last_told: Option<Reading>,
}

impl Ages {
    /// A replica that takes writes has told the time.
    pub fn note_time(&mut self, now: Duration, time: Time) {
        self.last_told = Some(Reading { at: now, time });
        if self.readings.back().is_none_or(|last| time > last.least(now) + ORDER_LEAP_BEYOND) {
            self.add(Reading { at: now, time });
        }
    }

    pub fn note_skip(&mut self, now: Duration, length: Duration) {
        let Some((last, told)) = self.readings.back().zip(self.last_told) else { return };
        let began = now.saturating_sub(length);
        self.add(Reading { at: now, time: last.least(began).min(told.least(began)) });
    }

    /// The time since that instant, or since the order time `after` if that is later. Order time has reached `floor`.
    pub fn since(&self, (since, after): (Duration, Time), now: Duration, floor: Time) -> Duration {
        let Some(last) = self.readings.back() else { return now.saturating_sub(since) };
        let then = match self.readings.iter().rposition(|it| it.at + BACKLOG < since) {
            Some(before) => {
                self.readings.range(before..).fold(Time::MAX, |t, it| t.min(it.least(since)))
            }
            None => self.readings[0].time - self.readings[0].at.saturating_sub(since),
        };
        last.least(now).max(floor).since(then.max(after))
    }

    fn add(&mut self, reading: Reading) {
        if self.readings.len() == READINGS_MAX {
            self.readings.pop_front();
        }
        self.readings.push_back(reading);
    }
}
