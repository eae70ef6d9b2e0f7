//! The items that have lately gone back to lists by themselves, from level 4.
//!
//! A fault or a move can part the reports of pops that were made together. An item that is reported late then goes behind
//! those that were popped before it, have gone back while it was away, and are still at that end of the list.

use std::ops::Bound::{Excluded, Included};

use cluster::{SlotSet, slot_of_qualified};
use imbl::OrdSet;
use keyspace::Origin;
use level::Limits;
use prost::Message;
use timestamp::Time;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::ledger::Unclaimed;

/// Orders the removals from one list.
type Turn = (Time, u64, u64);

fn turn_of(entry: &Unclaimed) -> Turn {
    (entry.popped_at, entry.rank, entry.id)
}

/// Tells one end of one list from all others.
fn end_of(entry: &Unclaimed) -> u64 {
    xxh3_64(&entry.key) ^ u64::from(Origin::from_code(entry.origin) == Origin::ListTail)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct ReturnedItem {
    /// Of its key, its end and its bytes.
    #[prost(fixed64, tag = "1")]
    hash: u64,
    #[prost(message, required, tag = "2")]
    popped_at: Time,
    #[prost(uint64, tag = "3")]
    rank: u64,
    #[prost(uint64, tag = "4")]
    id: u64,
    #[prost(message, required, tag = "5")]
    returned_at: Time,
    #[prost(uint32, tag = "6")]
    slot: u32,
}

/// The returned items that one end of a list was found to begin with. The items of one op go back latest first, so one
/// look serves all those that were popped between the same two returns.
#[derive(Default)]
pub struct Ahead {
    /// The last return up to the pop for which it looked.
    looked_after: Option<Time>,
    turns: Vec<Turn>,
}

#[derive(Clone, Default)]
pub struct ReturnedItems {
    by_hash: OrdSet<ReturnedItem>,
    by_age: OrdSet<(Time, ReturnedItem)>,
}

impl ReturnedItems {
    pub fn note(&mut self, entry: &Unclaimed, returned_at: Time, limits: Limits) {
        let hash = xxh3_64_with_seed(&entry.item, end_of(entry));
        let ((popped_at, rank, id), slot) = (turn_of(entry), slot_of_qualified(&entry.key).into());
        self.add([ReturnedItem { hash, popped_at, rank, id, returned_at, slot }]);
        // Two at a time outrun those that moves bring.
        for _ in 0..2 {
            if self.by_age.len() > limits.returned_items()
                && let Some((_, oldest)) = self.by_age.remove_min()
            {
                self.by_hash.remove(&oldest);
            }
        }
    }

    /// How many items must stay between this one and its end of the list. `items` are the list's, from that end.
    pub fn depth_for(
        &self,
        entry: &Unclaimed,
        ahead: &mut Ahead,
        items: impl Iterator<Item = impl std::ops::Deref<Target = [u8]>>,
    ) -> usize {
        let last_return = self.by_age.get_prev(&(entry.popped_at.next(), ReturnedItem::default()));
        let looked_after = Some(last_return.map_or(Time::ZERO, |it| it.0));
        if ahead.looked_after != looked_after {
            *ahead = Ahead { looked_after, turns: Vec::new() };
            for item in items {
                let after = ahead.turns.last().copied().unwrap_or_default();
                let Some(turn) = self.turn_between(after, entry, &item) else { break };
                ahead.turns.push(turn);
            }
        }
        ahead.turns.partition_point(|&it| it < turn_of(entry))
    }

    /// The first turn after this one, and before the entry's, in which such an item was popped that has gone back since the entry's pop.
    fn turn_between(&self, after: Turn, entry: &Unclaimed, item: &[u8]) -> Option<Turn> {
        let hash = xxh3_64_with_seed(item, end_of(entry));
        let at = |(popped_at, rank, id), returned_at| ReturnedItem {
            hash,
            popped_at,
            rank,
            id,
            returned_at,
            slot: 0,
        };
        let bounds = (Excluded(at(after, Time::MAX)), Included(at(turn_of(entry), Time::ZERO)));
        let found = self.by_hash.range(bounds).find(|it| it.returned_at > entry.popped_at)?;
        Some((found.popped_at, found.rank, found.id))
    }

    /// What goes with these slots, in a move or a backup.
    pub fn part(&self, slots: &SlotSet) -> Vec<ReturnedItem> {
        self.by_hash.iter().filter(|it| slots.contains(it.slot as u16)).copied().collect()
    }

    pub fn add(&mut self, items: impl IntoIterator<Item = ReturnedItem>) {
        for item in items {
            self.by_hash.insert(item);
            self.by_age.insert((item.returned_at, item));
        }
    }
}
