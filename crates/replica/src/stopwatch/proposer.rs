//! Decides what to repay, and when. No life's safety rests on this: a wrong repayment makes a life longer, and a
//! missing one makes a replica wait.

use std::collections::BTreeSet;
use std::time::Duration;

use machine::state::{PutOff, Repayment};
use order::Time;

use super::word::{DEBT_MIN, Word};
use super::{GRACE, WORD_LIFE};

/// Busy machines and uneven links make debts up to this size all the time.
const JITTER_MAX: Duration = Duration::from_millis(500);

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

/// The least that, if every unsettled life gets it, rids `quorum` of these words of all the debts that jitter explains.
/// One amount for all is enough however the marks are merged before it is applied.
pub fn sweep<'a>(words: impl Iterator<Item = &'a Word>, quorum: usize) -> Duration {
    // No put-off helps a word that owes the settled lives.
    let mut needs = Vec::from_iter(words.map(|word| {
        let debts = word.debts().map(|(it, _)| word.at.since(it.limit));
        (word.square_through() == Time::ZERO, debts.filter(|&it| it <= JITTER_MAX).max())
    }));
    needs.sort_unstable();
    needs.iter().take(quorum).filter_map(|it| it.1).max().unwrap_or_default()
}

/// The repayment that would leave `quorum` of these words with no debt. It `follows` the stamp of the `last` one.
///
/// The least that will do may square a different quorum for each range of stamps. That leaves debts in every word, and
/// they spread when marks are merged. So if the last repayment fell short, this one clears the same words throughout.
/// No unsettled life gets less than `sweep`.
pub fn owed<'a>(
    words: impl Iterator<Item = &'a Word> + Clone,
    quorum: usize,
    laggards: Laggards,
    sweep: Duration,
    follows: Time,
    last: &Repayment,
) -> Option<Repayment> {
    let least = owed_by_range(words.clone(), quorum, laggards, sweep, follows, &[])?;
    let overlap = least.put_offs.first().zip(last.put_offs.last());
    if overlap.is_none_or(|(owed, paid)| paid.through <= owed.after) {
        return Some(least);
    }
    let mut cleared = Vec::from_iter(words.clone());
    cleared.sort_by_key(|it| it.burden());
    cleared.truncate(quorum);
    owed_by_range(words, quorum, laggards, sweep, follows, &cleared)
}

/// Gives each range of stamps what squares some quorum for it, and puts off all that the `cleared` words owe.
fn owed_by_range<'a>(
    words: impl Iterator<Item = &'a Word> + Clone,
    quorum: usize,
    laggards: Laggards,
    sweep: Duration,
    follows: Time,
    cleared: &[&Word],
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
        let debt_of = |word: &Word| word.at.since(word.limit(after));
        let mut debts = Vec::from_iter(holders.map(debt_of));
        debts.sort_unstable();
        let extra =
            cleared.iter().map(|it| debt_of(it)).chain([sweep]).filter(|_| after != Time::ZERO);
        let debt = extra.chain(debts.get(quorum - 1).copied()).max().filter(|&it| it > DEBT_MIN);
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
        let [least, most] = [Laggards::Count, Laggards::LeaveOut]
            .map(|it| owed(words.iter(), 2, it, Duration::ZERO, Time::ZERO, &Repayment::default()));
        assert_eq!(proposer.review(Duration::ZERO, least.clone(), most.clone(), true), None);
        let put_offs = proposer.review(WORD_LIFE, least, most, true).unwrap().put_offs;
        assert_eq!(put_offs, [PutOff { after: second(2), through: second(3), millis: 6001 }]);
    }

    /// All three had the first envelope late, and each had one more late by itself.
    #[test]
    fn a_repayment_that_fell_short_is_followed_by_one_that_clears_the_least_burdened_quorum() {
        let words = [3, 5, 7].map(|late| {
            let marks = vec![Mark { after: Time::ZERO, limit: second(9) }];
            let mut word = Word { at: second(9), horizon: second(9), marks, ..Word::default() };
            word.change(second(1), second(2), |_| second(8));
            word.change(second(late), second(late + 1), |_| second(late + 1));
            word
        });
        let after = |last| {
            owed(words.iter(), 2, Laggards::Count, Duration::ZERO, Time::ZERO, &last).unwrap()
        };
        let starts = |it: &Repayment| Vec::from_iter(it.put_offs.iter().map(|it| it.after));
        let first = after(Repayment::default());
        assert_eq!(starts(&first), [second(1)]);
        assert_eq!(starts(&after(first)), [1, 5, 7].map(second));
    }
}
