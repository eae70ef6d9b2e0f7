//! The time of day as the replicas tell it. Theirs is checked against their peers'; this node's own
//! might be a day off.
//!
//! A reading may be of any age when it is heard, so it proves only that the time is no earlier. One
//! that answers a ping was taken after the ping left, so it also proves how late the time can be.
//! The clock keeps an earliest and a latest estimate, and has one rule: **an estimate moves only as
//! far as a reading proves it wrong.** So with right clocks the latest is never early, whatever was
//! paused or held up, and a token can rest on it.

use std::time::Duration;

use wire::{Status, Time, span};

/// How far ahead of the wall clock a client's token may be. Shards wait for the wall to reach
/// such a time, so a made-up token must not be able to cost them more than a commit does anyway.
const TOKEN_TOLERANCE: Duration = Duration::from_millis(100);

/// Estimates that are further apart make tokens that other nodes might not take at once.
const SPREAD_MAX: Duration = TOKEN_TOLERANCE.checked_div(2).unwrap();

/// A reading that is this far behind may not be merely late: the clocks may have been set back.
const STEP_BACK: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Clock {
    earliest: Option<Estimate>,
    latest: Option<Estimate>,
    /// Of order time, which a shard with wrong clocks may have carried far ahead.
    highest_clock: Time,
}

/// The time of day at the zero of the monotonic clock.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Estimate(i128);

impl Estimate {
    fn new(wall: Time, instant: Duration) -> Estimate {
        Estimate(i128::from(wall) - i128::from(span(instant)))
    }

    fn at(self, instant: Duration) -> Time {
        (self.0 + i128::from(span(instant))).clamp(0, Time::MAX.into()) as Time
    }
}

impl Clock {
    /// `asked` is when the ping left, if this answers one. Returns whether another ping would help.
    pub fn observe(&mut self, now: Duration, status: &Status, asked: Option<Duration>) -> bool {
        if !status.serving {
            return false;
        }
        self.highest_clock = self.highest_clock.max(status.clock);
        let least = Estimate::new(status.wall, now);
        let most = asked.map(|asked| Estimate::new(status.wall, asked));
        let correct = |old: Estimate| most.map_or(old, |most| old.min(most)).max(least);
        let earliest = correct(self.earliest.unwrap_or(least));
        (self.earliest, self.latest) = (Some(earliest), self.latest.or(most).map(correct));
        self.latest.is_none_or(|latest| latest.at(now) > earliest.at(now + SPREAD_MAX))
            || earliest.at(now) > least.at(now + STEP_BACK)
    }

    /// `None` until some replica has started.
    pub fn wall_at(&self, instant: Duration) -> Option<Time> {
        Some(self.earliest?.at(instant))
    }

    /// A time that `instant` was not after. `None` while the clock is so unsure that it would
    /// not take that for a token itself.
    pub fn token_for(&self, instant: Duration, now: Duration) -> Option<Time> {
        Some(self.latest?.at(instant)).filter(|&token| Some(token) <= self.token_limit(now))
    }

    /// The highest token that is believable. A higher one would drag shards' clocks along.
    pub fn token_limit(&self, now: Duration) -> Option<Time> {
        Some(self.wall_at(now + TOKEN_TOLERANCE)?.max(self.highest_clock))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All in milliseconds. Returns both estimates of `now`, and whether to ping.
    fn hear(clock: &mut Clock, now: u64, wall: u64, asked: Option<u64>) -> (u64, u64, bool) {
        let [now, wall] = [now, wall].map(Duration::from_millis);
        let status = Status { serving: true, wall: span(wall), ..Status::default() };
        let wants_ping = clock.observe(now, &status, asked.map(Duration::from_millis));
        let millis = |time: Option<Time>| time.map_or(u64::MAX, |nanos| nanos / 1_000_000);
        (millis(clock.wall_at(now)), millis(clock.latest.map(|it| it.at(now))), wants_ping)
    }

    #[test]
    fn it_pings_until_a_trip_is_short() {
        let clock = &mut Clock::default();
        assert_eq!(hear(clock, 0, 1000, None), (1000, u64::MAX, true));
        assert_eq!(hear(clock, 450, 1400, Some(0)), (1450, 1850, true));
        assert_eq!(hear(clock, 452, 1451, Some(450)), (1452, 1453, false));
    }

    #[test]
    fn a_step_back_is_believed_only_as_far_as_lateness_cannot_explain_it() {
        let clock = &mut Clock::default();
        assert_eq!(hear(clock, 0, 9000, Some(0)), (9000, 9000, false));
        assert_eq!(hear(clock, 150, 9050, None), (9150, 9150, false));
        assert_eq!(hear(clock, 150, 9050, Some(0)), (9150, 9150, false));
        assert_eq!(hear(clock, 150, 9050, Some(149)), (9051, 9051, false));
        assert_eq!(hear(clock, 200, 2000, None), (9101, 9101, true));
        assert_eq!(hear(clock, 202, 2001, Some(200)), (2003, 2003, false));
    }

    #[test]
    fn a_step_forward_is_believed_at_once() {
        let clock = &mut Clock::default();
        hear(clock, 0, 1000, Some(0));
        assert_eq!(hear(clock, 10, 9000, None), (9000, 9000, false));
    }
}
