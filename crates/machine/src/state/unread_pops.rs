//! The times of the pops of which each node may still have a copy, so that their [marks](super::marks) are kept.
//!
//! A node that is idle or cut off says nothing, so the shard itself notes each second in which a node has popped.
//! The node's [word](Recallable) later narrows those down to the times that it names.

use imbl::{OrdMap, OrdSet};
use prost::Message;
use timestamp::Time;
use wire::Recallable;

/// A node's later pops are not noted while it has this many spans.
const SPANS_MAX: usize = 4096;

/// One moment, or the rest of a second. The order of the fields lets [`UnreadPops::node_at`] find either.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct PopSpan {
    #[prost(message, required, tag = "1")]
    last: Time,
    #[prost(message, required, tag = "2")]
    first: Time,
    #[prost(uint64, tag = "3")]
    node: u64,
}

fn end_of_second(time: Time) -> Time {
    const NANOS: u64 = 1_000_000_000;
    Time::from_nanos((time.nanos() / NANOS * NANOS).saturating_add(NANOS - 1))
}

#[derive(Clone, Default)]
pub struct UnreadPops {
    all: OrdSet<PopSpan>,
    by_node: OrdMap<u64, OrdSet<PopSpan>>,
}

impl UnreadPops {
    pub fn note(&mut self, node: u64, time: Time) {
        let latest = self.by_node.get(&node).and_then(OrdSet::get_max);
        if latest.is_none_or(|it| it.last < time) {
            self.insert(PopSpan { last: end_of_second(time), first: time, node });
        }
    }

    /// The word must speak for all slots of the shard.
    pub fn narrow(&mut self, node: u64, word: &Recallable) {
        let spans = self.by_node.get(&node).cloned().unwrap_or_default();
        let is_named =
            |it: &PopSpan| it.first == it.last && word.times.binary_search(&it.last).is_ok();
        for span in spans.iter().filter(|it| it.first <= word.through && !is_named(it)) {
            self.all.remove(span);
            self.by_node.entry(node).or_default().remove(span);
            if span.last > word.through {
                self.insert(PopSpan { first: word.through.next(), ..*span });
            }
        }
        let named = word.times.iter().map(|&time| PopSpan { last: time, first: time, node });
        named.filter(|it| !spans.contains(it)).for_each(|it| self.insert(it));
    }

    fn insert(&mut self, span: PopSpan) {
        let spans = self.by_node.entry(span.node).or_default();
        if spans.len() < SPANS_MAX {
            spans.insert(span);
            self.all.insert(span);
        }
    }

    /// One of the nodes that may still report a pop of this time.
    pub fn node_at(&self, time: Time) -> Option<u64> {
        [time, end_of_second(time)].into_iter().find_map(|last| {
            let widest = self.all.get_next(&PopSpan { last, first: Time::ZERO, node: 0 })?;
            (widest.last == last && widest.first <= time).then_some(widest.node)
        })
    }

    pub fn save(&self) -> Vec<PopSpan> {
        self.all.iter().copied().collect()
    }

    pub fn load(saved: Vec<PopSpan>) -> UnreadPops {
        let mut pops = UnreadPops::default();
        saved.into_iter().for_each(|it| pops.insert(it));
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
            pops.note(node, at(time));
        }
        let nodes = |pops: &UnreadPops| {
            [1000, 1100, 1200, 1900, 2100, 2700, 3000].map(|it| pops.node_at(at(it)).unwrap_or(0))
        };
        assert_eq!(nodes(&pops), [0, 1, 1, 1, 1, 1, 0]);
        let slots = cluster::SlotSet::all();
        pops.narrow(1, &Recallable { slots, through: at(2500), times: vec![at(1200)] });
        assert_eq!(nodes(&UnreadPops::load(pops.save())), [0, 0, 1, 2, 0, 1, 0]);
    }
}
