//! The keyspace's part in eviction.
//!
//! Only [`Keyspace::evict`] is replicated. All else here helps one replica to choose its victims, and may differ
//! from replica to replica.

mod keys;
mod sketch;
mod usage;

use cluster::Database;
use timestamp::Time;

pub use keys::CacheKeys;
pub use sketch::Sketch;
pub use usage::Usage;

use crate::access::Place;
use crate::changes::How;
use crate::collections::Named;
use crate::context::Context;
use crate::keyspace::Keyspace;
use crate::value::{Entry, Kind};

/// A candidate's key is sought among so many that share its hash.
const NAMESAKES_MAX: usize = 16;

/// Stands for a key that may be evicted, in twelve bytes. The key may have gone since.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Candidate {
    /// By this the [`Sketch`] knows it.
    pub hash: u32,
    /// Its stamp, in ticks of 17 ms that wrap around.
    written: u32,
    slot: u16,
}

impl Candidate {
    #[inline]
    pub(crate) fn new(slot: u16, position: u64, stamp: u64) -> Candidate {
        Candidate { hash: hash_of(position), written: ticks(stamp), slot }
    }

    pub fn database(self) -> Database {
        Database::of_slot(self.slot)
    }

    /// The longer before `now` it was written, the greater this is.
    #[inline]
    pub fn age(self, now: Time) -> u32 {
        ticks(now.nanos()).wrapping_sub(self.written)
    }
}

#[inline]
fn hash_of(position: u64) -> u32 {
    (position >> 32) as u32
}

#[inline]
fn ticks(stamp: u64) -> u32 {
    (stamp >> 24) as u32
}

/// A candidate's key, as it is now.
pub struct Evictable<'a> {
    pub database: Database,
    pub key: &'a [u8],
    pub bytes: usize,
    /// It differs from the one that was sought if the key has been written since.
    pub candidate: Candidate,
}

/// A walk through all owned keys, in steps between which they may change.
pub struct Survey {
    slot: u16,
    /// It ends before this slot.
    end: u16,
    position: u64,
    pub found: Vec<Candidate>,
    /// The memory of the keys that may not be evicted.
    pub kept_bytes: usize,
}

impl Survey {
    /// One of a single database, or else of all.
    pub fn of(database: Option<Database>) -> Survey {
        let slots = database.map_or(0..cluster::ALL_SLOTS as u16, Database::slots);
        Survey { slot: slots.start, end: slots.end, position: 0, found: Vec::new(), kept_bytes: 0 }
    }
}

impl Entry {
    /// Whether it may be evicted if its name allows that. No queue may, and no lock.
    #[inline]
    pub(crate) fn is_evictable(&self) -> bool {
        matches!(self.kind(), Kind::String | Kind::Hash) && !self.is_lock()
    }
}

impl Keyspace {
    /// Evicts a qualified key at `time`, unless it has been written since it was `chosen`. Returns whether it did.
    pub fn evict(&mut self, key: &[u8], chosen: Time, time: Time, context: &mut Context) -> bool {
        let (database, key) = Database::of_qualified(key);
        let Some(place) = Place::if_owned(self, database, key) else { return false };
        let slot = self.slot(place.slot);
        let is_victim = |it: &&Entry| it.is_evictable() && it.label().stamp <= chosen.nanos();
        let Some(entry) = slot.entries.get(place.position, key).filter(is_victim) else {
            return false;
        };
        if !entry.is_alive(self.ageing().measured_at(time.nanos())) {
            // The sweep frees it, and says that it has expired.
            return false;
        }
        context.effects.changed.note(database, key, How::Evicted(entry.kind()));
        context.carried.versions.iter_mut().for_each(|versions| versions.note_write(slot, place));
        self.change_slot(place.slot, |slot| slot.remove(place.position, key, time.nanos()));
        true
    }

    pub fn evictable(&self, candidate: Candidate) -> Option<Evictable<'_>> {
        let Candidate { hash, slot, .. } = candidate;
        let (database, entries) = (Database::of_slot(slot), &self.slot(slot).entries);
        let following = entries.iter_from(entries.rank(u64::from(hash) << 32)).take(NAMESAKES_MAX);
        let mut namesakes = following.take_while(|&(position, _)| hash_of(position) == hash);
        let (position, entry) = namesakes.find(|(_, entry)| self.may_evict(database, entry))?;
        self.owns(slot).then(|| Evictable {
            database,
            key: entry.name(),
            bytes: entry.weight(),
            candidate: Candidate::new(slot, position, entry.label().stamp),
        })
    }

    /// Looks at so many more keys. Returns whether the survey is complete.
    pub fn continue_survey(&self, survey: &mut Survey, mut looks: usize) -> bool {
        let (from, end) = (survey.slot, survey.end);
        for slot in
            self.owned().ranges().flat_map(|range| range.start.max(from)..range.end.min(end))
        {
            let entries = &self.slot(slot).entries;
            let first = if slot == from { entries.rank(survey.position) } else { 0 };
            for (position, entry) in entries.iter_from(first).reading_ahead() {
                if looks == 0 {
                    (survey.slot, survey.position) = (slot, position);
                    return false;
                } else if self.may_evict(Database::of_slot(slot), entry) {
                    survey.found.push(Candidate::new(slot, position, entry.label().stamp));
                } else {
                    survey.kept_bytes += entry.weight();
                }
                looks -= 1;
            }
        }
        true
    }

    #[inline]
    fn may_evict(&self, database: Database, entry: &Entry) -> bool {
        entry.is_evictable() && self.usage().keys.contains(database, entry.name())
    }
}
