//! An undo log, which lets a request that is stopped halfway leave nothing changed.
//!
//! The log keeps each key's old entry. Entries are copy-on-write, so that costs a reference count.
//! A clone of the whole keyspace would do too, but then each write would copy a path of the tree.

use crate::access::Place;
use crate::collections::Named;
use crate::keyspace::Keyspace;
use crate::reaper;
use crate::value::Entry;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct UndoLog {
    steps: Vec<Step>,
    /// For the position of each saved key, its index in `steps`.
    saved: FxHashMap<u64, usize>,
    /// The index of the first flush in `steps`. Rolling that back undoes all that came after it.
    flush: Option<usize>,
    /// The bytes that the request removed, which only this log may be keeping alive.
    released: usize,
}

enum Step {
    Key(SavedKey),
    /// The keyspace before a `FLUSHALL`.
    Everything(Box<Keyspace>),
}

struct SavedKey {
    slot: u16,
    position: u64,
    entry: Result<Entry, AbsentKey>,
    tombstone: Option<crate::tombstones::Tombstone>,
    slot_changed: u64,
    slot_last_write: u64,
    slot_removed: u64,
    keyspace_changed: u64,
}

struct AbsentKey(Box<[u8]>);

impl SavedKey {
    fn key(&self) -> &[u8] {
        self.entry.as_ref().map_or_else(|absent| &absent.0[..], Entry::name)
    }

    fn restore(self, keyspace: &mut Keyspace) {
        keyspace.change_slot(self.slot, |slot| {
            match &self.entry {
                Ok(entry) => slot.put(self.position, self.key(), entry.clone()),
                Err(AbsentKey(key)) if slot.entries.get(self.position, key).is_some() => {
                    slot.take_out(self.position, key);
                }
                Err(_) => {}
            }
            slot.tombstones.restore(self.position, self.tombstone);
            slot.changed = self.slot_changed;
            slot.last_write = self.slot_last_write;
            slot.removed = self.slot_removed;
        });
        keyspace.restore_changed(self.keyspace_changed);
    }
}

impl UndoLog {
    /// Puts the keyspace back as it was when the log was made, stamps included.
    pub fn roll_back(mut self, keyspace: &mut Keyspace) {
        self.flush.inspect(|index| self.steps.truncate(index + 1));
        while let Some(step) = self.steps.pop() {
            match step {
                Step::Key(saved) => saved.restore(keyspace),
                Step::Everything(before) => *keyspace = *before,
            }
        }
    }

    /// Saves a key that is about to change. Returns false if it has been saved already.
    pub(crate) fn save(&mut self, keyspace: &Keyspace, place: Place) -> bool {
        let earlier = self.saved.get(&place.position).map(|&index| &self.steps[index]);
        if matches!(earlier, Some(Step::Key(saved)) if saved.key() == place.key) {
            return false;
        }
        let slot = keyspace.slot(place.slot);
        let entry =
            slot.entries.get(place.position, place.key).filter(|_| self.flush.is_none()).cloned();
        self.saved.insert(place.position, self.steps.len());
        self.steps.push(Step::Key(SavedKey {
            slot: place.slot,
            position: place.position,
            entry: entry.ok_or_else(|| AbsentKey(place.key.into())),
            tombstone: slot.tombstones.get(place.position),
            slot_changed: slot.changed,
            slot_last_write: slot.last_write,
            slot_removed: slot.removed,
            keyspace_changed: keyspace.changed(),
        }));
        true
    }

    pub(crate) fn save_everything(&mut self, keyspace: &Keyspace) {
        if self.flush.is_none() {
            self.flush = Some(self.steps.len());
            self.steps.push(Step::Everything(Box::new(keyspace.clone())));
        }
    }

    pub(crate) fn note_released(&mut self, bytes: usize) {
        self.released = self.released.saturating_add(bytes);
    }
}

impl Drop for UndoLog {
    fn drop(&mut self) {
        reaper::discard(std::mem::take(&mut self.steps), self.released);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use resp::Reply;
    use timestamp::Time;

    use super::*;
    use crate::Context;

    #[test]
    fn what_is_written_between_two_flushes_is_not_kept_alive() {
        let mut keyspace = Keyspace::new(0..16384);
        let context = &mut Context { undo: Some(UndoLog::default()), ..Context::default() };
        let lines = ["set a 1", "flushdb", "setrange k 2000 x", "get k", "flushdb"];
        let replies = lines.map(|line| {
            let args = Vec::from_iter(line.split(' ').map(Bytes::from));
            keyspace.execute(crate::lookup(&args[0]).unwrap(), &args, Time::from_nanos(1), context)
        });
        assert!(matches!(&replies[3], Reply::Bulk(value) if value.is_unique()));
    }
}
