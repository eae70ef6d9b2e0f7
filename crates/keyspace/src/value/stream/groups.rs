//! A consumer group: how far it has read, its consumers, and the entries that await acknowledgement.
//!
//! Times here are milliseconds by the stream's own [clock](super::clock).

use super::StreamId;
use super::keys::{ById, ByName};
use super::line::{Line, PlaceInLine};
use super::{Title, long_part};
use crate::commands::streams::leases::LEASES;
use level::Prices;
use level::fixed::size;

#[derive(Clone)]
pub struct ConsumerGroup {
    pub cursor: Cursor,
    pub(super) consumers: ByName<Consumer>,
    pub(super) pending: ById<Pending>,
    /// The pending entries that a read may claim, longest idle first.
    line: Line,
    /// Counts deliveries, to order those of one millisecond.
    pub(super) turns: u64,
    ownerless: usize,
    /// Each consumer and pending entry is saved with the group's name, and so weighs that too.
    name_bytes: usize,
    weight: usize,
    /// The part of [`super::Stream::searched_bytes`] that its stream has yet to take over.
    pub(super) searched_bytes: usize,
}

/// How far a group has read.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Cursor {
    pub last_id: StreamId,
    /// How many entries the stream had been given up to that one. Deletions can make it unknown.
    pub entries_read: Option<u64>,
}

#[derive(Clone, Default)]
pub struct Consumer {
    pub times: ConsumerTimes,
    owned: ById<()>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct ConsumerTimes {
    /// When it last asked for entries.
    pub seen: u64,
    /// When it last got one.
    pub active: Option<u64>,
}

/// An entry that has been delivered, and not acknowledged.
#[derive(Clone, PartialEq)]
pub struct Pending {
    /// Absent if it has been handed back.
    pub owner: Option<Title>,
    /// When it was last delivered, or zero if it has been handed back.
    pub since: u64,
    pub deliveries: u64,
    /// Its place among those of the same date. Absent once a read has found its entry deleted, so that
    /// no later read has to pass over it.
    pub(super) turn: Option<u64>,
}

impl Consumer {
    pub fn pending_count(&self) -> usize {
        self.owned.len()
    }

    pub fn pending_from(&self, first: StreamId) -> impl Iterator<Item = StreamId> {
        self.owned.iter_from(first).map(|(id, ())| id)
    }
}

impl ConsumerGroup {
    pub(super) fn new(name: &[u8], cursor: Cursor) -> ConsumerGroup {
        ConsumerGroup {
            cursor,
            consumers: ByName::default(),
            pending: ById::default(),
            line: Line::new(name == LEASES),
            turns: 0,
            ownerless: 0,
            name_bytes: name.len(),
            weight: size::GROUP + name.len(),
            searched_bytes: 0,
        }
    }

    /// The work of adding, changing or removing one pending entry, given the bytes of its group's and
    /// its consumer's names.
    pub fn change_cost(name_bytes: usize, prices: Prices) -> usize {
        4 * prices.lookup() + 16 * prices.compare(name_bytes)
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn consumer(&self, name: &[u8]) -> Option<&Consumer> {
        self.consumers.get(name)
    }

    pub fn consumer_count(&self) -> usize {
        self.consumers.len()
    }

    pub fn consumers(&self) -> impl Iterator<Item = (&[u8], &Consumer)> {
        self.consumers.iter().map(|(name, consumer)| (&name[..], consumer))
    }

    pub fn pending(&self, id: StreamId) -> Option<&Pending> {
        self.pending.get(id)
    }

    pub fn pending_count(&self) -> usize {
        self.pending.len()
    }

    /// How many pending entries have been handed back.
    pub fn ownerless_count(&self) -> usize {
        self.ownerless
    }

    pub fn pending_from(&self, first: StreamId) -> impl Iterator<Item = (StreamId, &Pending)> {
        self.pending.iter_from(first)
    }

    /// The lowest and the highest pending id.
    pub fn pending_span(&self) -> Option<[StreamId; 2]> {
        Some([self.pending.nth(0)?, self.pending.nth(self.pending.len() - 1)?])
    }

    /// The pending entries that a read may claim, with the dates of their deliveries, earliest first.
    pub fn line(&self) -> impl Iterator<Item = (u64, StreamId)> {
        self.line_from(PlaceInLine::default())
    }

    pub fn line_from(&self, start: PlaceInLine) -> impl Iterator<Item = (u64, StreamId)> {
        self.line.iter_from(start)
    }

    /// How many in line have this date or an earlier one.
    pub fn count_through(&self, date: u64) -> usize {
        self.line.count_before(date.saturating_add(1))
    }

    /// The first date in line that is not below this one.
    pub fn first_date_from(&self, date: u64) -> Option<u64> {
        self.line.first_date_from(date)
    }

    /// In the group of leases, the place in line of the first job from `id` on that has had fewer than `most` tries.
    /// It calls `pay` for each such number of tries that there is.
    pub fn next_with_tries(&self, id: StreamId, most: u64, pay: impl Fn()) -> Option<PlaceInLine> {
        self.line.next_below((id, self.pending(id)?), most, pay)
    }

    /// Makes the consumer if it is new, and lets `change` set its times.
    pub fn visit(&mut self, name: &[u8], change: impl FnOnce(&mut ConsumerTimes)) {
        if let Some((_, consumer)) = self.consumers.get_mut(name) {
            return change(&mut consumer.times);
        }
        let mut consumer = Consumer::default();
        change(&mut consumer.times);
        self.consumers.insert(name.into(), consumer);
        self.weight += self.consumer_weight(name);
    }

    /// Its pending entries go with it.
    pub fn remove_consumer(&mut self, name: &[u8]) {
        let Some(consumer) = self.consumers.remove(name) else { return };
        consumer.pending_from(StreamId::MIN).for_each(|id| _ = self.forget(id));
        self.weight -= self.consumer_weight(name);
    }

    /// Makes an entry pending, whether or not it was, and puts it last among those of its date.
    /// Its owner must be one of the consumers.
    pub fn assign(&mut self, id: StreamId, owner: Option<&[u8]>, since: u64, deliveries: u64) {
        self.turns = self.turns.wrapping_add(1);
        self.put(id, owner, Pending { owner: None, since, deliveries, turn: Some(self.turns) });
    }

    /// As [`ConsumerGroup::assign`], for a pending entry of which only the date changes.
    pub fn redate(&mut self, id: StreamId, change: impl FnOnce(u64) -> u64) {
        let Some(pending) = self.pending.get_mut(id) else { return };
        self.turns = self.turns.wrapping_add(1);
        self.line.remove(id, pending);
        (pending.since, pending.turn) = (change(pending.since), Some(self.turns));
        self.line.insert(id, pending);
    }

    /// Takes a pending entry out of the line, since the entry itself is gone.
    pub fn pass_over(&mut self, id: StreamId) {
        let Some(pending) = self.pending.get(id).cloned() else { return };
        let owner = pending.owner.clone();
        self.put(id, owner.as_deref(), Pending { turn: None, ..pending });
    }

    /// Returns whether the entry was pending.
    pub fn forget(&mut self, id: StreamId) -> bool {
        let Some(pending) = self.pending.remove(id) else { return false };
        self.line.remove(id, &pending);
        if let Some((name, owner)) =
            pending.owner.as_ref().and_then(|it| self.consumers.get_mut(it))
        {
            self.searched_bytes += long_part(name);
            owner.owned.remove(id);
        }
        self.ownerless -= usize::from(pending.owner.is_none());
        self.weight -= self.pending_weight(&pending);
        true
    }

    pub(super) fn put(&mut self, id: StreamId, owner: Option<&[u8]>, mut pending: Pending) {
        self.forget(id);
        pending.owner = owner.map(|name| {
            let (name, consumer) = self.consumers.get_mut(name).expect("the caller has made it");
            consumer.owned.insert(id, ());
            name.clone()
        });
        self.line.insert(id, &pending);
        self.ownerless += usize::from(owner.is_none());
        self.weight += self.pending_weight(&pending);
        self.pending.insert(id, pending);
    }

    fn consumer_weight(&self, name: &[u8]) -> usize {
        size::CONSUMER + self.name_bytes + name.len()
    }

    fn pending_weight(&self, pending: &Pending) -> usize {
        size::PENDING_ENTRY + self.name_bytes + pending.owner.as_ref().map_or(0, |it| it.len())
    }
}
