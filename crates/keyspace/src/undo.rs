//! An undo log, which lets a request that is stopped halfway leave nothing changed.
//!
//! The log keeps each key's old entry. Entries are copy-on-write, so that costs a reference count.
//! A clone of the whole keyspace would do too, but then each write would copy a path of the tree.
//!
//! An edit of a shared stream copies a path of each of its trees. So for a job that is finished, the log keeps only that job.

use crate::access::Place;
use crate::collections::Named;
use crate::commands::streams::leases::LEASES;
use crate::keyspace::Keyspace;
use crate::reaper;
use crate::value::{Entry, Finished, StreamId};
use rustc_hash::FxHashMap;

/// Nothing is charged for copying a job or putting it back. So for more jobs or a larger one, it keeps the whole stream.
const JOBS_MAX: usize = 64;
const JOB_BYTES_MAX: usize = 2 << 10;

#[derive(Default)]
pub struct UndoLog {
    steps: Vec<Step>,
    /// For the position of each saved key, the index of its last step in `steps`.
    saved: FxHashMap<u64, usize>,
    /// The index of the first flush in `steps`. Rolling that back undoes all that came after it.
    flush: Option<usize>,
    /// The bytes that the request removed, which only this log may be keeping alive.
    released: usize,
    /// The job that the next change finishes, if it does nothing else.
    pub(crate) finishing: Option<StreamId>,
    jobs: usize,
}

enum Step {
    Key(SavedKey),
    /// The keyspace before a `FLUSHALL`.
    Everything(Box<Keyspace>),
}

struct SavedKey {
    slot: u16,
    position: u64,
    before: Before,
    tombstone: Option<crate::tombstones::Tombstone>,
    slot_changed: u64,
    slot_last_write: u64,
    slot_removed: u64,
    keyspace_changed: u64,
}

enum Before {
    Entry(Entry),
    Absent(Box<[u8]>),
    /// The stream of leases with this key had this stamp, and one more job.
    WithJob(Box<[u8]>, u64, Finished),
}

impl SavedKey {
    fn key(&self) -> &[u8] {
        match &self.before {
            Before::Entry(entry) => entry.name(),
            Before::Absent(key) | Before::WithJob(key, ..) => key,
        }
    }

    fn restore(self, keyspace: &mut Keyspace) {
        keyspace.change_slot(self.slot, |slot| {
            match self.before {
                Before::Entry(entry) => slot.put(self.position, entry.name(), entry.clone()),
                Before::Absent(key) if slot.entries.get(self.position, &key).is_some() => {
                    slot.take_out(self.position, &key);
                }
                Before::Absent(_) => {}
                Before::WithJob(key, stamp, job) => {
                    let found = slot.entries.get(self.position, &key);
                    let mut entry = found.expect("all later steps are undone").clone();
                    slot.take_out(self.position, &key);
                    entry.stream_mut().expect("it had the job").put_back(LEASES, job);
                    entry.set_stamp(stamp);
                    slot.put(self.position, &key, entry);
                }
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
        let finishing = self.finishing.take().filter(|_| self.jobs < JOBS_MAX);
        let earlier = match self.saved.get(&place.position).map(|&index| &self.steps[index]) {
            Some(Step::Key(saved)) if saved.key() == place.key => Some(&saved.before),
            _ => None,
        };
        if matches!(earlier, Some(Before::Entry(_) | Before::Absent(_))) {
            return false;
        }
        let (slot, is_first) = (keyspace.slot(place.slot), earlier.is_none());
        let entry = slot.entries.get(place.position, place.key).filter(|_| self.flush.is_none());
        let job = |it: &Entry| it.stream().ok()?.copy_pending(LEASES, finishing?, JOB_BYTES_MAX);
        let before = match entry {
            Some(entry) if let Some(job) = finishing.and_then(|_| job(entry)) => {
                self.jobs += 1;
                Before::WithJob(place.key.into(), entry.label().stamp, job)
            }
            Some(entry) => Before::Entry(entry.clone()),
            None => Before::Absent(place.key.into()),
        };
        self.saved.insert(place.position, self.steps.len());
        self.steps.push(Step::Key(SavedKey {
            slot: place.slot,
            position: place.position,
            before,
            tombstone: slot.tombstones.get(place.position),
            slot_changed: slot.changed,
            slot_last_write: slot.last_write,
            slot_removed: slot.removed,
            keyspace_changed: keyspace.changed(),
        }));
        is_first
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
