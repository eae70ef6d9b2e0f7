//! What one replica has timed. It goes to the peers with each heartbeat, and to the disk for the next start.

use std::time::Duration;

use machine::Rule;
use machine::state::{Begun, PutOff, Settled, Tables};
use order::Time;
use prost::Message;

/// Expiries are whole milliseconds, so a smaller debt is none.
pub const DEBT_MIN: Duration = Duration::from_millis(1);
/// An envelope that comes no later than this after its stamp counts as punctual. Wall clocks that are this close agree.
pub const TOLERANCE: Duration = wire::PUNCTUAL_WITHIN;
const MARKS_MAX: usize = 16;

/// The lives that began after this stamp, and up to the next mark's, have been timed up to the order time `limit`.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Mark {
    #[prost(message, required, tag = "1")]
    pub after: Time,
    #[prost(message, required, tag = "2")]
    pub limit: Time,
}

/// A disk of level 1 may have another message in its place, with the tags 1 and 2.
#[derive(Clone, PartialEq, Message)]
pub struct Word {
    #[prost(uint32, tag = "3")]
    pub lane: u32,
    /// The cluster's clock and the wall clock, as the replica had them.
    #[prost(message, required, tag = "4")]
    pub at: Time,
    #[prost(message, required, tag = "5")]
    pub wall: Time,
    /// The replica holds every envelope up to this time.
    #[prost(message, required, tag = "6")]
    pub horizon: Time,
    /// The limits include the repayments up to this one.
    #[prost(message, required, tag = "7")]
    pub repaid_at: Time,
    #[prost(message, required, tag = "8")]
    pub settled: Settled,
    /// In ascending order, from zero.
    #[prost(message, repeated, tag = "9")]
    pub marks: Vec<Mark>,
    /// By lane, the nanoseconds beyond the horizon up to which it holds the envelopes. It says nothing of later ones.
    #[prost(uint32, repeated, tag = "10")]
    pub held: Vec<u32>,
}

impl Word {
    /// Takes the time of the last envelope that has come in each lane.
    pub fn set_held(&mut self, last: &[Time]) {
        let beyond = |it: &Time| it.since(self.horizon).as_nanos().try_into().unwrap_or(u32::MAX);
        self.held.clear();
        self.held.extend(last.iter().map(beyond));
    }

    pub fn holds(&self, envelope: &Begun) -> bool {
        let beyond = self.held.get(envelope.lane as usize).copied().unwrap_or(0);
        envelope.time <= self.horizon + Duration::from_nanos(beyond.into())
    }

    pub fn is_sound(&self) -> bool {
        self.marks.first().is_some_and(|it| it.after == Time::ZERO)
            && self.marks.is_sorted_by(|a, b| a.after < b.after)
    }

    /// Each mark, with the last stamp that it covers.
    pub fn spans(&self) -> impl Iterator<Item = (Mark, Time)> {
        let ends = self.marks.iter().skip(1).map(|it| it.after).chain([Time::MAX]);
        self.marks.iter().copied().zip(ends)
    }

    /// Those for which order time has passed that this replica has not seen pass.
    pub fn debts(&self) -> impl Iterator<Item = (Mark, Time)> {
        self.spans().filter(|(mark, _)| {
            mark.limit + DEBT_MIN < self.at && Rule::LivesAwaitStopwatches.is_kept()
        })
    }

    /// What it would cost to clear this word: each debt times the width of the stamps that it is owed to.
    pub fn burden(&self) -> u128 {
        let burden = |(it, through): (Mark, Time)| {
            self.at.since(it.limit).as_nanos() * through.since(it.after).as_nanos()
        };
        self.debts().map(burden).fold(0, u128::saturating_add)
    }

    /// The limit of a life that began just after this stamp.
    pub fn limit(&self, after: Time) -> Time {
        self.marks[self.marks.partition_point(|it| it.after <= after) - 1].limit
    }

    /// Nothing is owed to the lives that began up to this stamp.
    pub fn square_through(&self) -> Time {
        let first_debt = self.debts().next().map_or(Time::MAX, |(mark, _)| mark.after);
        first_debt.min(self.horizon).min(self.at)
    }

    /// Changes the limit of the lives that began after the one stamp, and up to the other.
    pub fn change(&mut self, after: Time, through: Time, change: impl Fn(Time) -> Time) {
        let is_affected = |(it, end): (Mark, Time)| {
            after < end && it.after < through && change(it.limit) != it.limit
        };
        if after >= through || !self.spans().any(is_affected) {
            return;
        }
        for after in [after, through].into_iter().filter(|&it| it < Time::MAX) {
            if let Err(index) = self.marks.binary_search_by_key(&after, |it| it.after) {
                self.marks.insert(index, Mark { after, ..self.marks[index - 1] });
            }
        }
        for mark in self.marks.iter_mut().filter(|it| (after..through).contains(&it.after)) {
            mark.limit = change(mark.limit);
        }
        self.marks.dedup_by_key(|it| it.limit);
    }

    /// Bounds the marks. A lower limit is always safe, so two become one where that costs the fewest lives the least.
    /// The first debt never spreads to earlier lives, or a repayment's credit could be undone for ever.
    pub fn compact(&mut self) {
        while self.marks.len() > MARKS_MAX {
            let cost = |(a, b): ((Mark, Time), (Mark, Time))| {
                let (higher, end) = if a.0.limit > b.0.limit { a } else { b };
                let width =
                    if higher.after == Time::ZERO { Time::MAX } else { end }.since(higher.after);
                a.0.limit.abs_diff(b.0.limit).as_nanos() * width.as_nanos()
            };
            let costs = self.spans().zip(self.spans().skip(1)).map(cost).enumerate();
            let first_debt = self.debts().next().map(|it| it.0);
            let costs = costs.filter(|&(index, _)| Some(self.marks[index + 1]) != first_debt);
            let (index, _) = costs.min_by_key(|it| it.1).expect("there are several");
            let later = self.marks.remove(index + 1);
            self.marks[index].limit = self.marks[index].limit.min(later.limit);
        }
    }

    /// Drops each debt as far as its envelopes have been applied and began no life. A repayment would put nothing off.
    pub fn drop_idle_debts(&mut self, tables: &Tables) {
        let idle =
            self.debts().map(|(it, end)| (it.after, end.min(tables.lifeless_through(it.after))));
        let at = self.at;
        for (after, through) in Vec::from_iter(idle.filter(|(after, through)| after < through)) {
            self.change(after, through, |_| at);
        }
    }

    /// Takes account of the state's last repayment, if that is the next.
    pub fn credit(&mut self, tables: &Tables) {
        let (repayment, stamp) = (tables.lives.last_repayment(), tables.lives.repaid_at());
        if self.repaid_at == repayment.follows && self.repaid_at < stamp {
            let (after, millis) = (Time::ZERO, repayment.write_off);
            let all = PutOff { after, through: stamp.previous(), millis };
            for it in repayment.put_offs.iter().chain([&all]) {
                let (length, most) = (Duration::from_millis(it.millis), self.at + TOLERANCE);
                self.change(it.after, it.through, |limit| (limit + length).min(most).max(limit));
            }
            self.settled.write_off(millis);
            self.repaid_at = stamp;
        }
    }

    /// Gives all settled lives one mark. Those that the replica got late are as far as its oldest are, provided that
    /// its wall clock has come as far from the date at which they were settled.
    pub fn settle(&mut self, settled: Settled) {
        self.settled.raise(settled);
        let Settled { through, calendar, .. } = self.settled;
        let limits = self.marks.iter().take_while(|it| it.after < through).map(|it| it.limit);
        let Some(first_hand) = limits.min() else { return };
        let by_wall =
            order::Calendar::from_millis(calendar.millis().saturating_neg()).date(self.wall);
        let by_wall = if self.at <= by_wall + TOLERANCE { by_wall.max(self.at) } else { by_wall };
        let oldest = if Rule::OutagesCount.is_kept() { self.marks[0].limit } else { Time::ZERO };
        let second_hand = oldest.min(by_wall);
        self.change(Time::ZERO, through, |_| first_hand.max(second_hand));
        self.change(Time::ZERO, Time::MAX, |it| it.max(through));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise the same put-off is logged at every commit, and the shard takes no more writes.
    #[test]
    fn compacting_never_takes_back_what_has_been_repaid() {
        let second = |count: usize| Time::ZERO + Duration::from_secs(count as u64);
        let (at, repaid) = (second(1000), second(1) + Duration::from_nanos(10));
        let marks = vec![Mark { after: Time::ZERO, limit: at + TOLERANCE }];
        let mut word = Word { at, horizon: at, marks, ..Word::default() };
        (1..MARKS_MAX).for_each(|it| word.change(second(it), Time::MAX, |_| second(100 + it)));
        word.change(second(1), repaid, |_| at);
        word.compact();
        assert_eq!((word.marks.len(), word.square_through()), (MARKS_MAX, repaid));
    }
}
