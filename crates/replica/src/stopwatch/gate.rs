//! How far a replica may apply and answer, so that no life ends that a quorum has not timed.

use std::time::Duration;

use machine::state::{State, Tables};
use machine::{Rule, payload};
use order::{Now, Order, Time};
use timestamp::AGE_LEAD;

use super::word::Word;
use super::{GRACE, Stopwatch};

pub struct Gate {
    /// An order time, for as long as no more is written off.
    limit: Time,
    /// Some replica has applied the envelopes up to this time, so they have passed a gate.
    passed: Time,
}

impl Gate {
    /// Whether the next envelope may be applied, given that it has this time.
    pub fn admits(&self, time: Time, order: &Order, tables: &Tables) -> bool {
        if time <= self.limit.max(self.passed) {
            return true;
        }
        // In a gap the age stands still, and the envelope itself says how far that then moves.
        let until = tables.ageing.until().unwrap_or(tables.stamp);
        let mut timings =
            order.unapplied(time.previous(), time).map(|it| payload::timing(it.ops.clone()));
        until <= self.limit
            && timings.all(|it| {
                let more = it.finding.written_off.saturating_sub(tables.written_off());
                time.min(it.finding.at + AGE_LEAD) - Duration::from_millis(more) <= self.limit
            })
    }

    /// How far a read may find lives ended, if the clocks have reached `time`.
    pub fn reached(&self, time: Time, tables: &Tables) -> Time {
        let stands_still = tables.ageing.until().is_none_or(|it| it <= self.limit);
        let limit = if stands_still { Time::MAX } else { self.limit.max(self.passed) };
        let settled = tables.first_unsettled_end(time).map_or(Time::MAX, Time::previous);
        time.min(limit.min(settled).max(tables.stamp))
    }
}

impl Stopwatch {
    /// Call it again after each envelope that is applied.
    pub fn gate(&mut self, now: Now, order: &Order, state: &State) -> Gate {
        let tables = &state.tables;
        self.review_unsettled(tables);
        if !state.has_lives() {
            return Gate { limit: Time::MAX, passed: Time::MAX };
        }
        let (words, written_off) = (self.words(), tables.written_off());
        let timed_by = |word: &Word| match word.owed().saturating_sub(written_off) {
            0 if word.lane != self.own.lane => word.at + order.allowance(now, word.lane as usize),
            0 if self.awaits_region() => word.at - self.elapsed.unchecked(),
            0 => Time::MAX,
            debt => word.at - Duration::from_millis(debt),
        };
        let timed = words.only(|it| tables.stamp <= it.horizon + GRACE).reached(timed_by);
        let first_end = if self.presumes_lives { Time::ZERO } else { state.first_end() };
        let mut limit = timed.max(first_end.previous());
        // Arrivals are in order time, so they include a debt. `timed` has left that out already.
        let written_off = written_off.max(self.finding.written_off);
        for begun in tables.lives.unsettled_after(self.square) {
            if begun.has_brief_lives() && Rule::BriefLivesAreAwaited.is_kept() {
                let owed = words.verdict(begun.lane, begun.time, written_off);
                let owed = owed.map_or(u64::MAX, |it| begun.owed(it.arrival, written_off));
                let timed = timed.min(self.own.at) - Duration::from_millis(owed);
                let end = begun.brief_end_after(timed.max(tables.stamp), tables.ageing);
                limit = if owed > 0 { limit.min(end.previous()) } else { limit };
            }
        }
        Gate { limit, passed: words.highest(|it| it.applied) }
    }

    /// Moves `square` past the envelopes whose lives are owed nothing.
    fn review_unsettled(&mut self, tables: &Tables) {
        let (words, written_off) = (self.words(), tables.written_off());
        let doubted = tables.lives.unsettled_after(self.square).find(|begun| {
            let verdict = || words.verdict(begun.lane, begun.time, written_off);
            begun.has_lives() && verdict().is_none_or(|it| begun.owed(it.arrival, written_off) > 0)
        });
        self.is_in_doubt = doubted.is_some();
        self.square = doubted.map_or(tables.stamp, |it| it.stamp.previous());
    }

    /// The lives that began after this stamp may be about to be put off.
    pub fn in_doubt_after(&self) -> Time {
        if self.is_in_doubt { self.square } else { Time::MAX }
    }

    /// Whether a quorum owes nothing to the applied lives that began up to this stamp.
    pub fn is_square_through(&self, stamp: Time, state: &State) -> bool {
        let has_no_debt = self.is_current && self.finding.written_off <= state.tables.written_off();
        has_no_debt && stamp <= self.in_doubt_after()
    }
}
