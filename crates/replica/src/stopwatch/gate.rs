//! How far a replica may apply and answer, so that no life ends that a quorum has not timed.

use std::time::Duration;

use machine::state::{Begun, State, Tables};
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
    /// The order time up to which a quorum has timed the lives that came in time.
    timed: Time,
}

impl Gate {
    /// Whether the next envelope keeps within the limit, given that it has this time.
    fn admits(&self, time: Time, order: &Order, tables: &Tables) -> bool {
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
            return Gate { limit: Time::MAX, passed: Time::MAX, timed: Time::MAX };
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
        let timed = timed.min(self.own.at);
        for begun in tables.lives.unsettled_after(self.square).filter(|it| it.has_brief_lives()) {
            if let Some(owed) = self.owed_to(begun, tables) {
                let end = begun.brief_end_after((timed - owed).max(tables.stamp), tables.ageing);
                limit = limit.min(end.previous());
            }
        }
        Gate { limit, passed: words.highest(|it| it.applied), timed }
    }

    /// Whether the next envelope may be applied, given that it has this time.
    pub fn admits(&self, gate: &Gate, time: Time, order: &Order, tables: &Tables) -> bool {
        let ends_a_life_early = || {
            let next = order.unapplied(time.previous(), time).next();
            let timing = next.map(|it| payload::timing(it.ops.clone())).unwrap_or_default();
            tables.ended_unsettled(time, &timing).any(|(begun, through)| {
                let ends_after = |time| begun.longer_end_after(time, tables.ageing) <= through;
                // A verdict is dear, and a late shard has hundreds of these envelopes. Few have a life that ends yet.
                self.square < begun.stamp
                    && ends_after(Time::ZERO)
                    && self.owed_to(begun, tables).is_some_and(|it| ends_after(gate.timed - it))
            })
        };
        // Another lane's envelope may have the time that a peer has applied.
        let is_doubtful = self.is_in_doubt && gate.passed < time.max(tables.stamp.next());
        gate.admits(time, order, tables) && !(is_doubtful && ends_a_life_early())
    }

    /// How late the lives of an envelope have begun, as far as is known.
    fn owed_to(&self, begun: &Begun, tables: &Tables) -> Option<Duration> {
        // Arrivals are in order time, so they include a debt. The gate has left that out already.
        let written_off = tables.written_off().max(self.finding.written_off);
        let verdict = self.words().verdict(begun.lane, begun.time, written_off);
        let owed = verdict.map_or(u64::MAX, |it| begun.owed(it.arrival, written_off));
        (owed > 0 && Rule::UnsettledLivesAreAwaited.is_kept()).then(|| Duration::from_millis(owed))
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
