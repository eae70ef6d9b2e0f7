//! Draws conclusions from the words at hand. Each is borne out by half of the replicas, and so by a sound one.

use machine::Rule;
use machine::state::{Arrival, Finding};
use order::{Calendar, MAX_REPLICAS, Time};

use super::word::{Word, compact, span};
use super::{GRACE, WORD_LIFE};

/// Some words of a shard with so many lanes.
#[derive(Clone, Copy)]
pub struct Words<'a> {
    words: [Option<&'a Word>; MAX_REPLICAS],
    lanes: usize,
}

/// What the words say of an envelope's arrival.
#[derive(Clone, Copy)]
pub struct Verdict {
    pub arrival: Arrival,
    /// No word that is about to come would change it.
    pub is_final: bool,
}

impl<'a> Words<'a> {
    pub fn new(heard: impl Iterator<Item = &'a Word>, lanes: usize) -> Words<'a> {
        let mut words = [None; MAX_REPLICAS];
        words.iter_mut().zip(heard).for_each(|(place, word)| *place = Some(word));
        Words { words, lanes }
    }

    pub fn iter(self) -> impl Iterator<Item = &'a Word> + Clone {
        self.words.into_iter().flatten()
    }

    pub fn only(self, keeps: impl Fn(&Word) -> bool) -> Words<'a> {
        Words::new(self.iter().filter(|it| keeps(it)), self.lanes)
    }

    pub fn is_majority(self) -> bool {
        self.iter().count() > self.lanes / 2
    }

    pub fn is_everyone(self) -> bool {
        self.iter().count() == self.lanes
    }

    /// So many replicas include a sound one. Of two, either alone is a single machine.
    fn half(self) -> usize {
        let half = self.lanes.div_ceil(2).max(2).min(self.lanes);
        if Rule::StopwatchesNeedQuorum.is_kept() { half } else { 1 }
    }

    /// Where two replicas stand against two, lives get the benefit of the doubt.
    fn quorum(self) -> usize {
        self.half().max(if self.half() > 1 { self.iter().count() / 2 + 1 } else { 1 })
    }

    /// The highest time that a quorum has reached, or zero.
    pub fn reached(self, time: impl Fn(&Word) -> Time) -> Time {
        let times = self.iter().map(|it| std::cmp::Reverse(time(it)));
        nth_lowest(times, self.quorum()).map_or(Time::ZERO, |it| it.0)
    }

    pub fn highest(self, time: impl Fn(&Word) -> Time) -> Time {
        self.iter().map(time).max().unwrap_or_default()
    }

    /// Those that `own` may go by. One that lacks many envelopes may have missed a fall of order time, and `own` must
    /// have seen any leap itself.
    pub fn abreast_of(self, own: &Word) -> Words<'a> {
        let horizon = self.highest(|it| it.horizon);
        self.only(|it| horizon <= it.horizon + GRACE && it.at <= own.at + WORD_LIFE)
    }

    /// The least that must be written off for a quorum to have no debt, given that so much is already.
    pub fn finding(self, written_off: u64) -> Option<Finding> {
        let owed = nth_lowest(self.iter().map(Word::owed), self.quorum())?;
        let written_off = owed.max(written_off);
        let at = self.reached(|it| if it.owed() <= written_off { it.at } else { Time::ZERO });
        let square = self.iter().filter(|it| it.owed() <= written_off);
        let nanos = nth_lowest(square.map(|it| span(it.at, it.wall)), self.half())?;
        let calendar = Calendar::from_millis(nanos.saturating_add(500_000).div_euclid(1_000_000));
        Some(Finding { at, calendar, written_off })
    }

    /// When so many replicas had the envelope of this lane with this time.
    fn arrival_at(self, count: usize, lane: u32, time: Time, written_off: u64) -> Option<Arrival> {
        let arrivals = self.iter().filter_map(|it| it.arrival(lane, time, written_off));
        // Each bound holds by itself, for the envelopes before this one too. So each may rest on other replicas.
        let late = nth_lowest(arrivals.clone().map(|it| it.late), count)?;
        let ends = arrivals.map(|it| (it.late > 0).then(|| span(time, it.of(time))));
        let last = nth_lowest(ends, count)?.unwrap_or(0);
        Some(Arrival { lane, through: time, late, last, excess: 0 })
    }

    /// When half of the replicas had the envelope of this lane with this time.
    ///
    /// That is no later than its reply, even if only two disks had it then. But two that were frozen together take
    /// their own stamps for punctual until they have found the time. So they outvote the others only by words from after
    /// those had it too. Any replica may be one of the two, so a verdict of lateness awaits such a word from all that are heard.
    pub fn verdict(self, lane: u32, time: Time, written_off: u64) -> Option<Verdict> {
        let by = |words: Words, count| words.arrival_at(count, lane, time, written_off);
        let Some(arrival) = by(self, self.quorum()) else {
            return Some(Verdict { arrival: by(self, self.half())?, is_final: false });
        };
        if arrival.late == 0 {
            return Some(Verdict { arrival, is_final: true });
        }
        let since = self.only(|it| arrival.end() <= it.at);
        let earlier = by(since, self.half()).filter(|_| since.iter().count() >= self.quorum());
        let present = self.highest(|it| it.at);
        let is_awaited = |it: &Word| it.at < arrival.end() && present < it.at + GRACE;
        let is_final = earlier.is_some_and(|it| it.late == 0 || !self.iter().any(is_awaited));
        Some(Verdict { arrival: earlier.unwrap_or(arrival), is_final })
    }

    /// The final verdicts on the envelopes that no word calls settled. Without `may_be_late`, each lane's end at
    /// the first that is.
    ///
    /// What a replica has said of the past stays true when it falls silent. So no verdict is later than a majority
    /// of all the replicas have shown, by their `last` words.
    pub fn arrivals(self, last: Words, written_off: u64, may_be_late: bool) -> Vec<Arrival> {
        let (settled, mut found) = (self.highest(|it| it.settled), Vec::<Arrival>::new());
        for lane in 0..self.lanes as u32 {
            let mut after = settled;
            loop {
                let next = |word: &Word| Arrival::find(&word.arrivals, lane, after.next());
                let Some(time) = self.iter().filter_map(next).map(|it| it.through).min() else {
                    break;
                };
                let verdict = self.verdict(lane, time, written_off).filter(|it| it.is_final);
                let Some(Verdict { arrival, .. }) = verdict else { break };
                let shown = || last.arrival_at(self.lanes / 2 + 1, lane, time, written_off);
                let arrival = match (arrival.late > 0).then(shown).flatten() {
                    Some(shown) if shown.end() < arrival.end() => {
                        Arrival { late: shown.late.min(arrival.late), ..shown }
                    }
                    _ => arrival,
                };
                if arrival.late > 0 && !may_be_late || time <= after {
                    break;
                }
                let is_alike = |it: &mut Arrival| {
                    it.lane == lane
                        && it.late == arrival.late
                        && (it.late == 0 || it.end() == arrival.end())
                };
                found.pop_if(is_alike);
                found.push(arrival);
                after = time;
            }
            // The words bound their number already, so only those merge that lose nothing.
            compact(&mut found, lane, usize::MAX, 0);
        }
        found
    }
}

/// Counts from one. Absent if there are too few.
fn nth_lowest<T: Copy + Ord>(values: impl Iterator<Item = T>, nth: usize) -> Option<T> {
    let (mut sorted, mut count) = ([None; MAX_REPLICAS], 0);
    for (place, value) in sorted.iter_mut().zip(values) {
        (*place, count) = (Some(value), count + 1);
    }
    sorted[..count].sort_unstable();
    sorted[nth - 1]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One replica has got a second's envelopes at once, and the last of them 90 ms before its time.
    #[test]
    fn a_replica_that_catches_up_puts_off_only_what_needed_it_and_only_until_then() {
        let millis = |count: u64| Time::from_nanos(count * 1_000_000);
        let word = |late: i64| {
            let arrival =
                Arrival { through: millis(2000), late, last: -90_000_000, ..Arrival::default() };
            Word {
                at: millis(2100),
                timed: millis(2100),
                arrivals: vec![arrival],
                ..Word::default()
            }
        };
        let words = [1_000_000_000, 0, 0, 0].map(word);
        for (lanes, start) in [(4, 1000), (3, 1000), (2, 1910)] {
            let words = Words::new(words[..lanes].iter(), lanes);
            let arrivals = words.arrivals(words, 0, true);
            assert_eq!(arrivals[0].of(millis(1000)), millis(start), "of {lanes}");
        }
    }

    /// The first replicas have fallen silent. Two of four may have been frozen together, so they show nothing alone.
    #[test]
    fn the_last_word_of_a_silent_replica_counts_towards_a_majority() {
        let millis = |count: u64| Time::from_nanos(count * 1_000_000);
        let word = |&late: &i64| {
            let (at, late) = (millis(4000), late * 1_000_000);
            let arrival = Arrival { through: millis(1000), late, last: late, ..Arrival::default() };
            Word { at, timed: at, arrivals: vec![arrival], ..Word::default() }
        };
        for (delays, silent, start) in [
            (&[0, 750, 1300][..], 1, 1750),
            (&[0, 0, 1300], 1, 1000),
            (&[0, 0, 750, 1300], 2, 1750),
            (&[0, 0, 500, 750, 1300], 2, 1500),
        ] {
            let words = Vec::from_iter(delays.iter().map(word));
            let [last, heard] = [0, silent].map(|it| Words::new(words[it..].iter(), words.len()));
            assert_eq!(heard.arrivals(last, 0, true)[0].end(), millis(start), "{delays:?}");
        }
    }
}
