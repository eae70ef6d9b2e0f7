//! The lines of blocked writes that have yet to be looked at.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use cluster::Database;
use imbl::OrdMap;
use keyspace::{ChangedKey, How, Level};

use super::waiters::Waiters;

/// Some lines of one key.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stir {
    pub key: Bytes,
    /// Present if only the lines of this consumer group are meant.
    pub group: Option<Bytes>,
}

/// The lines that are to be looked at before the next op runs.
#[derive(Default)]
pub struct Stirred {
    queue: VecDeque<Stir>,
    /// Those of them that are of streams, from level 3 on.
    streams: BTreeSet<Stir>,
    /// The databases all of whose awaited streams are among those.
    flushed: Vec<Database>,
}

impl Stirred {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn note(&mut self, ChangedKey { key, how }: ChangedKey, waiters: &Waiters, level: Level) {
        let is_exact = level.reaches(Level::THIRD);
        match how {
            _ if how.may_give_item() => self.add(key),
            How::Flushed => {
                let database = Database::of_qualified(&key).0;
                if is_exact && self.flushed.contains(&database) {
                    return;
                }
                self.flushed.extend(is_exact.then_some(database));
                for key in waiters.awaited_streams().cloned() {
                    match Database::of_qualified(&key).0 == database {
                        true if is_exact => self.add_stream(key, None, level),
                        true => self.add(key),
                        false => {}
                    }
                }
            }
            // The groups that it has changed are noted apart.
            How::Edited(_) if is_exact => {}
            _ if how.concerns_stream() && waiters.is_awaited_stream(&key) => {
                self.add_stream(key, None, level);
            }
            _ => {}
        }
    }

    pub fn note_groups(&mut self, groups: &[(Bytes, Bytes)], waiters: &Waiters, level: Level) {
        for (key, group) in groups {
            if level.reaches(Level::THIRD) && waiters.is_awaited_stream(key) {
                self.add_stream(key.clone(), Some(group.clone()), level);
            }
        }
    }

    /// Call it after the last change of a request.
    pub fn end_request(&mut self) {
        self.flushed.clear();
    }

    pub fn add(&mut self, key: Bytes) {
        self.queue.push_back(Stir { key, group: None });
    }

    /// One look is enough for any number of changes. Below level 3 it is at all lines, and serves only changes in a row.
    pub fn add_stream(&mut self, key: Bytes, group: Option<Bytes>, level: Level) {
        if level.reaches(Level::THIRD) {
            let stir = Stir { key, group };
            self.queue.extend(self.streams.insert(stir.clone()).then_some(stir));
        } else if self.queue.back().is_none_or(|last| last.key != key) {
            self.add(key);
        }
    }

    pub fn pop(&mut self) -> Option<Stir> {
        self.queue.pop_front().inspect(|stir| _ = self.streams.remove(stir))
    }
}

/// Keys that may have something for blocked writes, which no envelope has yet had the budget to
/// wake, or which wait behind a kept place.
#[derive(Clone, Default)]
pub struct WakeBacklog {
    queue: VecDeque<Bytes>,
    /// How often each key is in the queue.
    counts: OrdMap<Bytes, usize>,
}

impl WakeBacklog {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Bytes> {
        self.queue.iter()
    }

    pub fn contains(&self, key: &Bytes) -> bool {
        self.counts.contains_key(key)
    }

    pub fn push(&mut self, key: Bytes) {
        *self.counts.entry(key.clone()).or_default() += 1;
        self.queue.push_back(key);
    }

    pub fn pop(&mut self) -> Option<Bytes> {
        let key = self.queue.pop_front()?;
        if let Some(count @ 2..) = self.counts.remove(&key) {
            self.counts.insert(key.clone(), count - 1);
        }
        Some(key)
    }
}
