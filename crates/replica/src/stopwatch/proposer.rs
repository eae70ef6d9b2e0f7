//! Decides what to repay, and when. No life's safety rests on this: a wrong repayment makes a life longer, and a
//! missing one makes a replica wait.

use std::collections::BTreeSet;
use std::time::Duration;

use machine::state::{PutOff, Repayment};
use order::Time;

use super::word::{DEBT_MIN, Word};
use super::{GRACE, WORD_LIFE};

#[derive(Default)]
pub struct Proposer {
    owed_since: Option<Duration>,
    /// A proposal is repeated no sooner than this.
    next: Duration,
}

impl Proposer {
    /// Returns what is owed, if it is time to propose that. It is `least` if the laggards turn out to have no further debt.
    pub fn review(
        &mut self,
        now: Duration,
        least: Option<Repayment>,
        most: Option<Repayment>,
        hears_all: bool,
    ) -> Option<Repayment> {
        if most.is_none() {
            self.owed_since = None;
            return None;
        }
        let since = *self.owed_since.get_or_insert(now);
        let repayment = if now < since + WORD_LIFE { least } else { most }?;
        // A write-off moves the date of every expiry. A short put-off is better than a wait.
        let put_off = repayment.put_offs.iter().map(|it| it.millis).max().unwrap_or(0);
        let may_wait =
            repayment.write_off > put_off || Duration::from_millis(put_off) > GRACE && !hears_all;
        let due = since + GRACE * u32::from(may_wait);
        (now >= due.max(self.next)).then(|| {
            self.next = now + GRACE;
            repayment
        })
    }
}

/// What to make of a word whose horizon has yet to cover some lives. Its replica may well have had them in time.
#[derive(Clone, Copy, PartialEq)]
pub enum Laggards {
    Count,
    LeaveOut,
}

/// The repayment that would leave `quorum` of these words with no debt.
pub fn owed<'a>(
    words: impl Iterator<Item = &'a Word> + Clone,
    quorum: usize,
    laggards: Laggards,
    follows: Time,
) -> Option<Repayment> {
    words.clone().flat_map(Word::debts).next()?;
    let edges = words.clone().flat_map(|it| it.marks.iter().map(|it| it.after).chain([it.horizon]));
    let edges = Vec::from_iter(BTreeSet::from_iter(edges));
    let mut owed = Repayment { follows, write_off: 0, put_offs: Vec::new() };
    for &[after, through] in edges.array_windows() {
        if words.clone().filter(|it| it.horizon >= through).count() < quorum {
            break;
        }
        let holders =
            words.clone().filter(|it| it.horizon >= through || laggards == Laggards::Count);
        let mut debts = Vec::from_iter(holders.map(|it| it.at.since(it.limit(after))));
        debts.sort_unstable();
        let debt = debts.get(quorum - 1).filter(|&&it| it > DEBT_MIN);
        let millis = debt.map_or(0, |it| it.as_millis() as u64 + 1).saturating_sub(owed.write_off);
        if after == Time::ZERO {
            owed.write_off = millis;
        } else if millis > 0 {
            match owed.put_offs.last_mut() {
                Some(last) if (last.through, last.millis) == (after, millis) => {
                    last.through = through
                }
                _ => owed.put_offs.push(PutOff { after, through, millis }),
            }
        }
    }
    (owed.write_off > 0 || !owed.put_offs.is_empty()).then_some(owed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stopwatch::word::Mark;

    fn second(count: u64) -> Time {
        Time::ZERO + Duration::from_secs(count)
    }

    /// One replica of three was cut off. Another had everything in time, and has yet to catch up after the heal.
    #[test]
    fn no_life_is_put_off_until_a_laggard_has_had_time_to_speak() {
        let marks = vec![Mark { after: Time::ZERO, limit: second(9) }];
        let square = Word { at: second(9), horizon: second(9), marks, ..Word::default() };
        let (mut late, laggard) = (square.clone(), Word { horizon: second(2), ..square.clone() });
        late.change(second(2), second(3), |_| second(3));
        let (words, mut proposer) = ([square, late, laggard], Proposer::default());
        let [least, most] =
            [Laggards::Count, Laggards::LeaveOut].map(|it| owed(words.iter(), 2, it, Time::ZERO));
        assert_eq!(proposer.review(Duration::ZERO, least.clone(), most.clone(), true), None);
        let put_offs = proposer.review(WORD_LIFE, least, most, true).unwrap().put_offs;
        assert_eq!(put_offs, [PutOff { after: second(2), through: second(3), millis: 6001 }]);
    }
}
