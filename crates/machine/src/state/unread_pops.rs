//! The times of the pops of which each node may still have a copy, so that their [marks](super::marks) are kept.
//!
//! A node that is idle or cut off says nothing, so the shard itself notes each second in which a node has popped.
//! The node's [word](Recallable) later narrows those down to the times that it names.

use imbl::{OrdMap, OrdSet};
use level::Level;
use prost::Message;
use timestamp::Time;
use wire::Recallable;

/// Beyond this many, a node's latest span is widened. Below level 4 its later pops are not noted instead.
const SPANS_MAX: usize = 4096;

/// One moment, or the rest of a second, unless it has been widened. The order of the fields lets [`UnreadPops::node_at`] find the first two.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct PopSpan {
    #[prost(message, required, tag = "1")]
    last: Time,
    #[prost(message, required, tag = "2")]
    first: Time,
    #[prost(uint64, tag = "3")]
    node: u64,
    /// The node got the items of this moment from a repeat of their pop. Its word names the time of that repeat.
    #[prost(message, optional, tag = "4")]
    repeated_at: Option<Time>,
}

fn end_of_second(time: Time) -> Time {
    const NANOS: u64 = 1_000_000_000;
    Time::from_nanos((time.nanos() / NANOS * NANOS).saturating_add(NANOS - 1))
}

#[derive(Clone, Default)]
pub struct UnreadPops {
    all: OrdSet<PopSpan>,
    /// Those of them that have been widened, and so must be looked through.
    widened: OrdSet<PopSpan>,
    by_node: OrdMap<u64, OrdSet<PopSpan>>,
    /// The spans of repeats. Each lasts until a word of its node leaves it out.
    repeats_by_node: OrdMap<u64, OrdSet<PopSpan>>,
}

impl UnreadPops {
    pub fn note(&mut self, node: u64, time: Time, level: Level) {
        let latest = self.by_node.get(&node).and_then(OrdSet::get_max);
        if latest.is_none_or(|it| it.last < time) {
            let span = PopSpan { last: end_of_second(time), first: time, node, repeated_at: None };
            self.insert(span, level);
        }
    }

    pub fn note_repeat(&mut self, node: u64, removed_at: Time, time: Time) {
        self.insert(
            PopSpan { last: removed_at, first: removed_at, node, repeated_at: Some(time) },
            Level::FOURTH,
        );
    }

    /// The word must speak for all slots of the shard.
    pub fn narrow(&mut self, node: u64, word: &Recallable, level: Level) {
        let is_over = |time: Time| time <= word.through && word.times.binary_search(&time).is_err();
        let repeats = self.repeats_by_node.get(&node).cloned().unwrap_or_default();
        for span in repeats.iter().filter(|it| it.repeated_at.is_some_and(is_over)) {
            self.all.remove(span);
            self.repeats_by_node.entry(node).or_default().remove(span);
        }
        let spans = self.by_node.get(&node).cloned().unwrap_or_default();
        let is_named =
            |it: &PopSpan| it.first == it.last && word.times.binary_search(&it.last).is_ok();
        for span in spans.iter().filter(|it| it.first <= word.through && !is_named(it)) {
            self.remove(span);
            if span.last > word.through {
                self.insert(PopSpan { first: word.through.next(), ..*span }, level);
            }
        }
        let named = word.times.iter().map(|&time| PopSpan {
            last: time,
            first: time,
            node,
            repeated_at: None,
        });
        named.filter(|it| !spans.contains(it)).for_each(|it| self.insert(it, level));
    }

    fn remove(&mut self, span: &PopSpan) {
        self.all.remove(span);
        self.widened.remove(span);
        self.by_node.entry(span.node).or_default().remove(span);
    }

    pub fn insert(&mut self, mut span: PopSpan, level: Level) {
        if span.repeated_at.is_some() {
            self.repeats_by_node.entry(span.node).or_default().insert(span);
            self.all.insert(span);
            return;
        }
        let spans = self.by_node.entry(span.node).or_default();
        if let Some(&latest) = spans.get_max().filter(|_| spans.len() >= SPANS_MAX) {
            if !level.reaches(Level::FOURTH) || spans.contains(&span) {
                return;
            }
            self.remove(&latest);
            (span.first, span.last) = (span.first.min(latest.first), span.last.max(latest.last));
        }
        self.by_node.entry(span.node).or_default().insert(span);
        self.all.insert(span);
        let is_second = span.last == end_of_second(span.first);
        self.widened.extend((span.first != span.last && !is_second).then_some(span));
    }

    /// One of the nodes that may still report a pop of this time.
    pub fn node_at(&self, time: Time) -> Option<u64> {
        let narrow = [time, end_of_second(time)].into_iter().find_map(|last| {
            let widest = self.all.get_next(&PopSpan { last, ..PopSpan::default() })?;
            (widest.last == last && widest.first <= time).then_some(widest.node)
        });
        let covers = |it: &&PopSpan| (it.first..=it.last).contains(&time);
        narrow.or_else(|| self.widened.iter().find(covers).map(|it| it.node))
    }

    pub fn save(&self) -> Vec<PopSpan> {
        self.all.iter().copied().collect()
    }

    pub fn load(saved: Vec<PopSpan>) -> UnreadPops {
        let mut pops = UnreadPops::default();
        saved.into_iter().for_each(|it| pops.insert(it, Level::FOURTH));
        pops
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_leaves_the_times_that_it_names_those_after_it_and_those_of_other_nodes() {
        let (mut pops, at) = (UnreadPops::default(), |ms: u64| Time::from_nanos(ms * 1_000_000));
        for (node, time) in [(1, 1100), (1, 1200), (2, 1900), (1, 2100), (1, 2700)] {
            pops.note(node, at(time), Level::FOURTH);
        }
        let nodes = |pops: &UnreadPops| {
            [1000, 1100, 1200, 1900, 2100, 2700, 3000].map(|it| pops.node_at(at(it)).unwrap_or(0))
        };
        assert_eq!(nodes(&pops), [0, 1, 1, 1, 1, 1, 0]);
        let slots = cluster::SlotSet::all();
        pops.narrow(
            1,
            &Recallable { slots, through: at(2500), times: vec![at(1200)] },
            Level::FOURTH,
        );
        assert_eq!(nodes(&UnreadPops::load(pops.save())), [0, 0, 1, 2, 0, 1, 0]);
    }

    #[test]
    fn a_node_with_too_many_spans_has_its_later_pops_covered_by_one() {
        let (mut pops, at) =
            (UnreadPops::default(), |it: usize| Time::from_nanos((it as u64) << 31));
        (1..=2 * SPANS_MAX).for_each(|it| pops.note(1, at(it), Level::FOURTH));
        let mut pops = UnreadPops::load(pops.save());
        assert_eq!(pops.save().len(), SPANS_MAX);
        assert!((1..=2 * SPANS_MAX).all(|it| pops.node_at(at(it)) == Some(1)));
        let (through, kept) = (at(2 * SPANS_MAX + 1), at(2 * SPANS_MAX - 9));
        assert_eq!(pops.node_at(through), None);
        let word = Recallable { slots: cluster::SlotSet::all(), through, times: vec![kept] };
        pops.narrow(1, &word, Level::FOURTH);
        assert_eq!([kept, kept.next()].map(|it| pops.node_at(it)), [Some(1), None]);
    }
}
