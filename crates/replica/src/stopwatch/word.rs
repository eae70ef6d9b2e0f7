//! What one replica has timed. It goes to the peers with each heartbeat, and to the disk for the next start.

use std::time::Duration;

use machine::Rule;
use machine::state::Arrival;
use order::Time;
use prost::Message;

/// Expiries are whole milliseconds, so a smaller debt is none.
pub const DEBT_MIN: Duration = Duration::from_millis(1);
/// A shard's only replica may take this long to append what it has stamped. Where there are several, an envelope is
/// late as soon as it comes after its time, since its author may have been frozen for just that long.
pub const TOLERANCE: Duration = Duration::from_millis(25);
/// Beyond so many arrivals, a lane merges those that lose no more than [`EXCESS_MAX`] microseconds.
const LANE_ARRIVALS: usize = 16;
const EXCESS_MAX: u64 = 2000;
/// For all lanes together. Release 0.2.0 ignores a word with more.
const ARRIVALS_MAX: usize = LANE_ARRIVALS * order::MAX_REPLICAS;

/// A disk of level 1 may have another message in its place, with the tags 1 and 2.
#[derive(Clone, PartialEq, Message)]
pub struct Word {
    #[prost(uint32, tag = "3")]
    pub lane: u32,
    /// The cluster's clock and the wall clock, as the replica had them. While it does not know the cluster's clock, its
    /// stopwatch stands in for that.
    #[prost(message, required, tag = "4")]
    pub at: Time,
    #[prost(message, required, tag = "5")]
    pub wall: Time,
    /// The replica holds every envelope up to this time.
    #[prost(message, required, tag = "6")]
    pub horizon: Time,
    /// The stamp of the last that it has applied, and the time up to which they were settled.
    #[prost(message, required, tag = "11")]
    pub applied: Time,
    #[prost(message, required, tag = "12")]
    pub settled: Time,
    /// The milliseconds that its state has written off.
    #[prost(uint64, tag = "13")]
    pub written_off: u64,
    /// The age up to which it has timed the settled lives.
    #[prost(message, required, tag = "14")]
    pub timed: Time,
    /// For the envelopes beyond `settled`: `at`, less the time for which it has held them. In order of lane and time.
    #[prost(message, repeated, tag = "15")]
    pub arrivals: Vec<Arrival>,
    /// Its shard has other replicas, so there is no [`TOLERANCE`].
    #[prost(bool, tag = "16")]
    pub is_exacting: bool,
    /// When `wall` was read. Only the disk is told.
    #[prost(message, optional, tag = "17")]
    pub uptime: Option<super::Uptime>,
}

impl Word {
    pub fn is_sound(&self) -> bool {
        self.timed != Time::ZERO
            && self.arrivals.len() <= ARRIVALS_MAX
            && self.arrivals.is_sorted_by_key(|it| (it.lane, it.through))
    }

    /// The milliseconds that must be written off in all for the age to be no more than it has timed.
    pub fn owed(&self) -> u64 {
        let owed = self.at.since(self.timed);
        let has_debt = owed > Duration::from_millis(self.written_off) + DEBT_MIN
            && Rule::LivesAwaitStopwatches.is_kept();
        if has_debt { owed.as_millis() as u64 + 1 } else { self.written_off }
    }

    /// When it got an envelope, in the order time of a shard that has so many milliseconds written off. If that is more
    /// than it knows to be owed, its own clock has yet to leap. A punctual envelope came at its time.
    pub fn arrival(&self, lane: u32, time: Time, written_off: u64) -> Option<Arrival> {
        let arrival = Arrival::find(&self.arrivals, lane, time).filter(|_| self.settled < time)?;
        let leap = Duration::from_millis(written_off.saturating_sub(self.owed()));
        let arrival = shifted(arrival, span(Time::ZERO, Time::ZERO + leap));
        Some(if is_late(arrival, self.is_exacting) {
            arrival
        } else {
            Arrival { late: 0, last: 0, ..arrival }
        })
    }

    /// The time of the last envelope in this lane that it speaks of.
    pub fn held(&self, lane: u32) -> Time {
        let last = self.arrivals.iter().rfind(|it| it.lane == lane);
        last.map_or(self.settled, |it| it.through)
    }

    /// Order time has run so many nanoseconds further than the stopwatch. That may have taken back more time than an
    /// envelope has been held, but none has come in the future.
    pub fn shift(&mut self, nanos: i64) {
        for arrival in &mut self.arrivals {
            *arrival = shifted(*arrival, nanos);
            arrival.last = arrival.last.min(span(arrival.through, self.at));
        }
    }

    /// Takes the next envelopes of a lane. Punctual ones need not be told apart, if the time `is_known`.
    pub fn add(&mut self, arrival: Arrival, is_known: bool) {
        let index = self.arrivals.partition_point(|it| it.lane <= arrival.lane);
        let is_late = |it| is_late(it, self.is_exacting);
        match self.arrivals[..index].last_mut().filter(|it| it.lane == arrival.lane) {
            Some(last) if arrival.through <= last.through => {}
            Some(last) if is_known && !is_late(*last) && !is_late(arrival) => {
                *last = merged(*last, arrival);
            }
            _ => {
                self.arrivals.insert(index, arrival);
                compact(&mut self.arrivals, arrival.lane, LANE_ARRIVALS, EXCESS_MAX);
                if self.arrivals.len() > ARRIVALS_MAX {
                    let lanes = self.arrivals.chunk_by(|a, b| a.lane == b.lane);
                    let longest = lanes.map(|it| (it.len(), it[0].lane)).max();
                    let (length, lane) = longest.expect("one was just added");
                    compact(&mut self.arrivals, lane, length - 1, u64::MAX);
                }
            }
        }
    }

    pub fn forget_settled(&mut self, settled: Time) {
        self.settled = self.settled.max(settled);
        self.arrivals.retain(|it| self.settled < it.through);
    }
}

pub fn is_late(arrival: Arrival, is_exacting: bool) -> bool {
    let tolerance = if is_exacting { DEBT_MIN / 2 } else { TOLERANCE };
    arrival.late > tolerance.as_nanos() as i64
        && Rule::LivesAreTimedFromArrival.is_kept()
        && Rule::LivesAwaitStopwatches.is_kept()
}

/// The nanoseconds from one time to another.
pub fn span(from: Time, to: Time) -> i64 {
    (i128::from(to.nanos()) - i128::from(from.nanos())).clamp(i64::MIN.into(), i64::MAX.into())
        as i64
}

fn shifted(arrival: Arrival, nanos: i64) -> Arrival {
    let [late, last] = [arrival.late, arrival.last].map(|it| it.saturating_add(nanos));
    Arrival { late, last, ..arrival }
}

/// Bounds that hold for both, up to the end of the second.
fn merged(a: Arrival, b: Arrival) -> Arrival {
    let last = a.last.saturating_sub(span(a.through, b.through)).max(b.last);
    Arrival { late: a.late.max(b.late), last, excess: a.excess.max(b.excess), ..b }
}

/// Bounds the arrivals of a lane, as far as `excess_max` allows. A later one is always safe, so two become one where that puts
/// lives off the least, with all earlier merges. Otherwise one could swallow a slowly growing delay, step by step.
pub fn compact(arrivals: &mut Vec<Arrival>, lane: u32, most: usize, excess_max: u64) {
    let joined = |&[a, b]: &[Arrival; 2]| {
        let both = merged(a, b);
        let excess = |it: Arrival, rise: i64| it.excess.saturating_add(rise.max(0) as u64 / 1000);
        let rise = |it: Arrival, time| span(it.of(time), both.of(time));
        // The first envelopes of `a` came latest after their times, and may rise further than its last.
        let of_a =
            rise(a, a.through).max(rise(a, a.end() - Duration::from_nanos(a.late.max(0) as u64)));
        Arrival { excess: excess(a, of_a).max(excess(b, rise(b, a.through.next()))), ..both }
    };
    loop {
        let pairs = arrivals.array_windows().enumerate();
        let pairs = pairs.filter(|(_, [a, b])| a.lane == lane && b.lane == lane);
        let is_full = pairs.clone().count() >= most;
        let cheapest = pairs.map(|(index, it)| (index, joined(it))).min_by_key(|it| it.1.excess);
        let allowed = if is_full { excess_max } else { 0 };
        let Some((index, both)) = cheapest.filter(|it| it.1.excess <= allowed) else { return };
        arrivals.splice(index..index + 2, [both]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn millis(count: u64) -> Time {
        Time::ZERO + Duration::from_millis(count)
    }

    /// Otherwise a brief life holds its shard for all that time.
    #[test]
    fn time_that_is_taken_back_puts_no_arrival_in_the_future() {
        let mut word = Word { at: millis(1500), timed: millis(1500), ..Word::default() };
        word.add(Arrival { lane: 0, through: millis(1200), late: 0, last: 0, excess: 0 }, true);
        word.shift(span(Time::ZERO, millis(20_000)));
        assert_eq!(word.arrival(0, millis(1200), 0).unwrap().end(), millis(1500));
    }

    /// Each of so many lanes has an envelope every millisecond, and falls that much further behind with each.
    fn error_under_growing_delay(lanes: u32, length: u64) -> Duration {
        let came = |time: u64| millis(100 + 2 * time);
        let mut word = Word { timed: millis(1), ..Word::default() };
        let envelopes = || (1..length).flat_map(|time| (0..lanes).map(move |lane| (lane, time)));
        for (lane, time) in envelopes() {
            let late = span(millis(time), came(time));
            word.add(Arrival { lane, through: millis(time), late, last: late, excess: 0 }, true);
        }
        assert!(word.is_sound());
        let errors = envelopes().map(|(lane, time)| {
            let bound = word.arrival(lane, millis(time), 0).unwrap().of(millis(time));
            assert!(came(time) <= bound, "{time}");
            bound.since(came(time))
        });
        errors.max().unwrap()
    }

    #[test]
    fn merging_spreads_its_error_evenly_over_a_growing_delay() {
        assert!(error_under_growing_delay(1, 320) <= Duration::from_millis(8));
        assert!(error_under_growing_delay(5, 320) <= Duration::from_millis(40));
    }

    #[test]
    #[should_panic(expected = "lives begin late")]
    fn known_bug_a_long_backlog_in_several_lanes_puts_lives_off_too_far() {
        let error = error_under_growing_delay(3, 1000);
        assert!(error <= Duration::from_millis(10), "lives begin late by {error:?}");
    }

    /// Every other envelope is late, and the last hundred come only after an outage.
    #[test]
    fn merging_makes_no_arrival_earlier_and_spreads_no_outage() {
        let came = |time: u64| if time < 400 { time + time % 2 * 60 } else { 60_000 + time / 10 };
        let mut word = Word::default();
        for time in 1..500 {
            let late = span(millis(time), millis(came(time)));
            word.add(Arrival { lane: 1, through: millis(time), late, last: late, excess: 0 }, true);
        }
        assert_eq!(word.arrivals.len(), ARRIVALS_MAX);
        for time in 1..500 {
            let bound = word.arrival(1, millis(time), 0).unwrap().of(millis(time));
            assert!((millis(came(time))..=millis(came(time) + 60)).contains(&bound), "{time}");
        }
    }
}
