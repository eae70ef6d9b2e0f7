//! The reads of held keys that wait for the deciding shards' answers. Those come through a gateway, by errand.

use std::collections::BTreeMap;

use wire::holds::Step;
use wire::{Errand, ErrandResult};

use crate::state::Sight;

/// The ids of these errands have this bit, and no others do.
const OWN_ID: u64 = 1 << 63;

/// Each keeps a snapshot, so no more wait at once.
const WAITING_MAX: usize = 8192;

struct Waiting<T> {
    read: T,
    sight: Sight,
    /// Its errands have so many consecutive ids.
    errands: u64,
    unanswered: u64,
}

pub struct HeldReads<T> {
    /// By the id of their first errand, and so oldest first.
    waiting: BTreeMap<u64, Waiting<T>>,
    next_id: u64,
    unsent: Vec<Errand>,
}

impl<T> Default for HeldReads<T> {
    fn default() -> Self {
        HeldReads { waiting: BTreeMap::new(), next_id: 0, unsent: Vec::new() }
    }
}

pub fn is_own(result: &ErrandResult) -> bool {
    result.id & OWN_ID != 0
}

impl<T> HeldReads<T> {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn has_room(&self) -> bool {
        self.len() < WAITING_MAX
    }

    pub fn begin(&mut self, read: T, sight: Sight, peeks: Vec<Step>) {
        // No result that was meant for this replica before it restarted can then pass for one of these.
        let first = self.next_id.max(OWN_ID | sight.time().nanos());
        let errands = peeks.len() as u64;
        self.next_id = first + errands;
        self.unsent.extend((first..).zip(peeks).map(|(id, peek)| errand(id, peek)));
        self.waiting.insert(first, Waiting { read, sight, errands, unanswered: errands });
    }

    pub fn take_errands(&mut self) -> Vec<Errand> {
        std::mem::take(&mut self.unsent)
    }

    /// Returns a read that has waited for the last time. It has no sight if it must begin again.
    pub fn take_result(&mut self, result: &ErrandResult) -> Option<(T, Option<Sight>)> {
        let found = self.waiting.range_mut(..=result.id).next_back();
        let (&first, waiting) = found.filter(|(first, it)| result.id - **first < it.errands)?;
        let index = (result.id - first) as usize;
        let is_known = result.reply.as_ref().is_some_and(|it| waiting.sight.take_answer(index, it));
        waiting.unanswered -= 1;
        if is_known && waiting.unanswered > 0 {
            return None;
        }
        let Waiting { read, sight, .. } = self.waiting.remove(&first)?;
        Some((read, is_known.then_some(sight)))
    }

    pub fn pop_oldest_if(&mut self, test: impl FnOnce(&T) -> bool) -> Option<T> {
        let first = self.waiting.first_entry()?;
        test(&first.get().read).then(|| first.remove().read)
    }
}

/// A gateway routes it by its slots.
pub fn errand(id: u64, step: Step) -> Errand {
    Errand { id, op: step.into_op(), ..Errand::default() }
}
