//! The keys that this node's clients have cached, each with its readers.

use std::collections::BTreeMap;

use bytes::Bytes;
use cluster::{ShardId, SlotSet};
use smallvec::SmallVec;
use wire::{KeyId, Time, key_ids_in};

use crate::event::ClientId;

/// That is about 400,000 short keys.
const BYTES_MAX: usize = 64 << 20;
const ENTRY_BYTES: usize = 128;
const READER_BYTES: usize = 2 * size_of::<ClientId>();

pub struct Entry {
    /// Qualified by its database.
    pub key: Bytes,
    /// Where it is registered.
    pub shard: ShardId,
    /// That shard tells of the first change after this time.
    pub as_of: Time,
    /// In order. Some may have gone, or stopped tracking.
    pub readers: SmallVec<[ClientId; 2]>,
}

impl Entry {
    fn bytes(&self) -> usize {
        ENTRY_BYTES + self.key.len() + READER_BYTES * self.readers.len()
    }
}

#[derive(Default)]
pub struct Table {
    entries: BTreeMap<KeyId, Entry>,
    bytes: usize,
    /// The last key that had to make room.
    cursor: KeyId,
}

impl Table {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Adds a reader to the key's entry, unless it has none that covers a copy from that time. Returns the entry's shard.
    pub fn join(
        &mut self,
        id: KeyId,
        key: &[u8],
        as_of: Time,
        reader: ClientId,
    ) -> Option<ShardId> {
        let entry = self.entries.get_mut(&id).filter(|it| it.key == key && it.as_of <= as_of);
        let Entry { readers, shard, .. } = entry?;
        if let Err(place) = readers.binary_search(&reader) {
            readers.insert(place, reader);
            self.bytes += READER_BYTES;
        }
        Some(*shard)
    }

    pub fn insert(&mut self, id: KeyId, entry: Entry) {
        self.bytes += entry.bytes();
        assert!(self.entries.insert(id, entry).is_none(), "its readers would never be told");
    }

    pub fn remove(&mut self, id: KeyId) -> Option<Entry> {
        self.entries.remove(&id).inspect(|entry| self.bytes -= entry.bytes())
    }

    pub fn into_entries(self) -> impl Iterator<Item = Entry> {
        self.entries.into_values()
    }

    /// Takes out some key if there are too many.
    pub fn remove_excess(&mut self) -> Option<(KeyId, Entry)> {
        if self.bytes <= BYTES_MAX {
            return None;
        }
        self.cursor = *self.entries.range(self.cursor..).chain(&self.entries).next()?.0;
        Some((self.cursor, self.remove(self.cursor)?))
    }

    /// The keys that are registered at a shard, which has never had any but these slots.
    pub fn registered_at(&self, shard: ShardId, slots: &SlotSet) -> impl Iterator<Item = KeyId> {
        let entries = slots.ranges().flat_map(|slots| self.entries.range(key_ids_in(slots)));
        entries.filter(move |(_, entry)| entry.shard == shard).map(|(&id, _)| id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_table_gives_up_one_key_for_each_new_one() {
        let (mut table, key) = (Table::default(), Bytes::from(vec![0; (1 << 20) - ENTRY_BYTES]));
        for id in 0..200 {
            let readers = SmallVec::new();
            table.insert(
                id,
                Entry { key: key.clone(), shard: ShardId(0), as_of: Time::ZERO, readers },
            );
            assert_eq!(std::iter::from_fn(|| table.remove_excess()).count(), usize::from(id >= 64));
        }
        assert_eq!((table.len(), table.bytes), (64, BYTES_MAX));
    }
}
