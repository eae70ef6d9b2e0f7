//! A queue that serves its flows in turn, by how much work each has had: start-time fair queueing.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;

use rustc_hash::FxHashMap;

pub struct FairQueue<F, T> {
    /// The flows that have items.
    flows: FxHashMap<F, VecDeque<T>>,
    /// The same flows, by the virtual time at which each is next served, and then by a serial number.
    /// A flow is missing here between [`FairQueue::next_flow`] and [`FairQueue::charge`].
    order: BTreeMap<(u64, u64), F>,
    virtual_time: u64,
    serial: u64,
    len: usize,
}

impl<F, T> Default for FairQueue<F, T> {
    fn default() -> Self {
        let (flows, order) = Default::default();
        FairQueue { flows, order, virtual_time: 0, serial: 0, len: 0 }
    }
}

impl<F: Copy + Eq + Hash, T> FairQueue<F, T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Adds an item to its flow, whose items stay sorted by `rank`.
    pub fn push(&mut self, flow: F, item: T, rank: impl Fn(&T) -> u64) {
        self.len += 1;
        match self.flows.entry(flow) {
            Entry::Occupied(mut items) => {
                let items = items.get_mut();
                let is_before = |other: &T| rank(other) <= rank(&item);
                let is_last = items.back().is_none_or(is_before);
                let at = if is_last { items.len() } else { items.partition_point(is_before) };
                items.insert(at, item);
            }
            Entry::Vacant(vacant) => {
                vacant.insert([item].into());
                self.schedule(flow, 0);
            }
        }
    }

    /// The flow that has had least. The caller pops some of its items, and must then charge it.
    pub fn next_flow(&mut self) -> Option<F> {
        let ((time, _), flow) = self.order.pop_first()?;
        self.virtual_time = time;
        Some(flow)
    }

    pub fn pop(&mut self, flow: F) -> Option<T> {
        let item = self.flows.get_mut(&flow)?.pop_front()?;
        self.len -= 1;
        Some(item)
    }

    pub fn charge(&mut self, flow: F, work: u64) {
        if self.flows[&flow].is_empty() {
            self.flows.remove(&flow);
        } else {
            self.schedule(flow, work);
        }
    }

    fn schedule(&mut self, flow: F, after: u64) {
        self.serial += 1;
        self.order.insert((self.virtual_time + after, self.serial), flow);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flows_get_equal_work_and_keep_their_order() {
        let mut queue = FairQueue::default();
        for (flow, item) in [('a', 2), ('a', 1), ('b', 1), ('b', 2), ('b', 3), ('b', 4)] {
            queue.push(flow, item, |&it| it);
        }
        let mut served = String::new();
        while let Some(flow) = queue.next_flow() {
            served += &format!("{flow}{} ", queue.pop(flow).unwrap());
            queue.charge(flow, if flow == 'a' { 25 } else { 10 });
        }
        assert_eq!(served, "a1 b1 b2 b3 a2 b4 ");
        assert!(queue.is_empty() && queue.flows.is_empty());
    }
}
