//! Decides whether the parts share one thread, or have one each.
//!
//! It goes by CPU time. A node that only waits for a core gains nothing from more threads, and they would cost it more.
//! But one that shares a core and has a hot shard gets them anyway, since they rest less and have the higher priority.

use std::time::Duration;

/// One thread is full at this share of a core. Below that its rounds just grow, and cost less for each command.
const LOAD_MAX: f64 = 0.95;
/// Three threads cost nearly twice as much, so this load is likely to fit one.
const LOAD_MAX_APART: f64 = 1.5;
/// A round of turns that works for this long holds the other parts up.
const LONG_ROUND: Duration = Duration::from_millis(2);
/// Such rounds may take this share of the time, or half of it for the parts to share a thread again.
const LONG_SHARE_MAX: f64 = 0.1;
/// The shares are averaged over about this long.
const MEMORY: Duration = Duration::from_millis(200);
/// A turn that has worked for this long is not waited out.
const STUCK_WORKING: Duration = Duration::from_millis(10);
/// Nor is one that has lasted so many times as long for any reason.
const STUCK_FACTOR: u32 = 20;
/// The parts share a thread again once none of that has been seen for this long.
const CALM: Duration = Duration::from_secs(5);

/// How much counts towards [`Sample::worked_long`], if a thread has `worked` so much since it was last counted, and its
/// last round `took` so long.
pub fn long_work(worked: Duration, took: Duration, rest: Duration) -> Duration {
    Some(worked.min(took)).filter(|&it| is_long(it, took, rest)).unwrap_or_default()
}

/// Whether a round was long by its own work. One that shared its core, or followed a rest, may only have had a backlog.
fn is_long(worked: Duration, took: Duration, rest: Duration) -> bool {
    worked >= LONG_ROUND + rest && took < worked + worked / 4
}

/// What the serving threads have done since the last sample.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    pub period: Duration,
    /// The CPU time of the rounds that have ended, and of the long ones among them.
    pub worked: Duration,
    pub worked_long: Duration,
    /// The CPU time of the whole process.
    pub process_worked: Duration,
    /// For how long the oldest turn that is under way has lasted.
    pub in_turn: Duration,
    /// The node has a hot shard.
    pub is_hot: bool,
    /// Its gateway has reading gateways, whose reads wait for the replicas' turns.
    pub has_readers: bool,
}

pub struct Staffing {
    shares_core: bool,
    stuck_after: Duration,
    load: f64,
    long_share: f64,
    /// For how much longer the parts stay apart.
    apart_for: Duration,
}

impl Staffing {
    /// `rest` is the least time between two rounds.
    pub fn new(rest: Duration) -> Staffing {
        let stuck_after = STUCK_WORKING + rest * 2;
        Staffing {
            shares_core: !rest.is_zero(),
            stuck_after,
            load: 0.0,
            long_share: 0.0,
            apart_for: Duration::ZERO,
        }
    }

    /// Returns whether each part should have its own thread.
    pub fn review(&mut self, sample: Sample) -> bool {
        let Sample { period, worked, worked_long, process_worked, in_turn, is_hot, has_readers } =
            sample;
        let span = MEMORY.max(period);
        let average = |old: f64, new: Duration| {
            old * (1.0 - period.div_duration_f64(span)) + new.div_duration_f64(span)
        };
        self.load = average(self.load, worked);
        self.long_share = average(self.long_share, worked_long);
        let (load_max, long_share_max) = match self.apart_for.is_zero() {
            true => (LOAD_MAX, LONG_SHARE_MAX),
            false => (LOAD_MAX_APART, LONG_SHARE_MAX / 2.0),
        };
        let unfinished = process_worked.saturating_sub(worked);
        let is_working = unfinished + unfinished / 4 >= in_turn.min(period);
        // Where cores are shared, a turn that does not work is waiting for one.
        let is_blocked = in_turn >= self.stuck_after * STUCK_FACTOR && !self.shares_core;
        let is_stuck = is_working && in_turn >= self.stuck_after || is_blocked;
        let needs_more = is_stuck
            || has_readers && !self.shares_core
            || is_hot && self.shares_core
            || self.load > load_max
            || self.long_share > long_share_max;
        self.apart_for = if needs_more { CALM } else { self.apart_for.saturating_sub(period) };
        !self.apart_for.is_zero()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(25);

    fn load(share: f64) -> Sample {
        let worked = PERIOD.mul_f64(share);
        Sample { period: PERIOD, worked, process_worked: worked, ..Sample::default() }
    }

    /// After how many milliseconds of such samples the answer is `is_apart`, if that is within a minute.
    fn time_until(staffing: &mut Staffing, sample: Sample, is_apart: bool) -> Option<u32> {
        (1..2400).find(|_| staffing.review(sample) == is_apart).map(|count| count * 25)
    }

    #[test]
    fn a_hot_node_gets_more_threads_soon_and_keeps_them_until_it_is_calm() {
        let staffing = &mut Staffing::new(Duration::ZERO);
        assert_eq!(time_until(staffing, load(0.9), true), None);
        assert!(time_until(staffing, load(1.0), true).unwrap() <= 200);
        assert_eq!(time_until(staffing, load(2.0), false), None);
        assert!((5000..6000).contains(&time_until(staffing, load(1.2), false).unwrap()));
    }

    #[test]
    fn so_does_one_with_long_turns() {
        let scripts = Sample { worked_long: Duration::from_millis(8), ..load(0.4) };
        assert!(time_until(&mut Staffing::new(Duration::ZERO), scripts, true).unwrap() <= 100);
        let working = Sample { in_turn: PERIOD, process_worked: PERIOD, ..load(0.0) };
        let blocked = Sample { in_turn: STUCK_WORKING * STUCK_FACTOR, ..load(0.0) };
        assert!([working, blocked].map(|it| Staffing::new(Duration::ZERO).review(it)) == [true; 2]);
    }

    #[test]
    fn a_node_that_waits_for_a_core_gets_none() {
        let starved = Sample { in_turn: Duration::from_millis(15), ..load(0.5) };
        let millis = Duration::from_millis;
        assert!(
            is_long(millis(8), millis(9), millis(0)) && !is_long(millis(8), millis(30), millis(0))
        );
        assert_eq!(time_until(&mut Staffing::new(Duration::ZERO), starved, true), None);
    }
}
