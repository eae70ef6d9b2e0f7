//! How commands reach keys. A [`Reader`] hides expired keys and notes what the answer depended on;
//! a [`Writer`] hides them too, and stamps what changes. Commands deal with neither.

use crate::collections::position_of;
use crate::errors::{COSTLY_PATTERN, OTHER_SHARD, REPLY_TOO_LARGE};
use crate::keyspace::Keyspace;
use crate::limits::REPLY_BYTES_MAX;
use crate::value::{Entry, Label};
use bytes::Bytes;
use resp::Reply;

/// What writes did beyond their replies. They only add to it; the caller drains it.
///
/// The keys are the command's own arguments, so copy any that are to be kept for long.
#[derive(Debug, Default, PartialEq)]
pub struct Effects {
    /// Items that a pop, rather than a move, handed to the client.
    pub taken: Taken,
    /// Keys that became a list.
    pub ready: Vec<Bytes>,
    /// The lists that a blocking command found empty.
    pub blocked_on: Vec<Bytes>,
    /// Work that neither a request's size nor its reply's shows, in rough nanoseconds. It is the
    /// same on every replica, so the caller can stop a run of costly commands at the same place.
    pub strain: usize,
}

/// Items with their lists' keys, copied end to end: that costs less than sharing each.
#[derive(Debug, Default, PartialEq)]
pub struct Taken {
    bytes: Vec<u8>,
    lengths: Vec<(usize, usize)>,
}

impl Taken {
    const KEPT_BYTES: usize = 64 << 10;

    #[inline]
    pub(crate) fn push(&mut self, key: &[u8], item: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(item);
        self.lengths.push((key.len(), item.len()));
    }

    /// Each key with its item.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> {
        let mut rest = &self.bytes[..];
        self.lengths.iter().map(move |&(key, item)| {
            let both;
            (both, rest) = rest.split_at(key + item);
            both.split_at(key)
        })
    }

    #[inline]
    pub fn clear(&mut self) {
        self.lengths.clear();
        self.bytes.clear();
        self.bytes.shrink_to(Self::KEPT_BYTES);
    }
}

/// A read's reply, and the stretch of order time for which it holds unless a write intervenes.
#[derive(Debug, PartialEq)]
pub struct Reading {
    pub reply: Reply,
    /// The highest stamp that the answer depends on.
    pub stamp: u64,
    /// The first expiry that would change the answer, or `u64::MAX`.
    pub expires: u64,
    /// False if the reply would differ within that stretch: a draw, or the time left to live.
    pub is_repeatable: bool,
    /// As [`Effects::strain`].
    pub strain: usize,
}

/// A key, hashed once.
#[derive(Clone, Copy)]
pub(crate) struct Place<'a> {
    pub key: &'a [u8],
    slot: u16,
    position: u64,
}

impl<'a> Place<'a> {
    #[inline]
    fn new(keyspace: &Keyspace, key: &'a [u8]) -> Result<Self, Reply> {
        let slot = cluster::slot_of(key);
        if !keyspace.slots().contains(&slot) {
            return Err(OTHER_SHARD);
        }
        Ok(Place { key, slot, position: position_of(key) })
    }
}

/// A command that ran into a limit may have worked all the way up to it.
#[inline]
pub(crate) fn strain_of_refusal(reply: &Reply) -> usize {
    let is_refusal = reply.is_error() && [REPLY_TOO_LARGE, COSTLY_PATTERN].contains(reply);
    if is_refusal { REPLY_BYTES_MAX } else { 0 }
}

fn unix_millis(time: u64) -> i64 {
    (time / 1_000_000) as i64
}

pub(crate) struct Reader<'a> {
    keyspace: &'a Keyspace,
    pub time: u64,
    pub strain: usize,
    random: u64,
    stamp: u64,
    expires: u64,
    is_repeatable: bool,
}

impl<'a> Reader<'a> {
    pub fn new(keyspace: &'a Keyspace, time: u64, salt: u64) -> Self {
        Reader {
            keyspace,
            time,
            strain: 0,
            random: time ^ salt.rotate_left(32),
            stamp: 0,
            expires: u64::MAX,
            is_repeatable: true,
        }
    }

    pub fn finish(self, reply: Reply) -> Reading {
        let strain = self.strain + strain_of_refusal(&reply);
        let Reader { stamp, expires, is_repeatable, .. } = self;
        Reading { reply, stamp, expires, is_repeatable, strain }
    }

    pub fn now_millis(&mut self) -> i64 {
        self.is_repeatable = false;
        unix_millis(self.time)
    }

    #[inline]
    pub fn get(&mut self, key: &[u8]) -> Result<Option<&'a Entry>, Reply> {
        let place = Place::new(self.keyspace, key)?;
        let slot = self.keyspace.slot(place.slot);
        let Some(entry) = slot.entries.get(place.position, key) else {
            self.stamp = self.stamp.max(slot.removed);
            return Ok(None);
        };
        let label = entry.label();
        if !label.is_alive(self.time) {
            self.stamp = self.stamp.max(label.end());
            return Ok(None);
        }
        self.stamp = self.stamp.max(label.stamp);
        self.expires = self.expires.min(label.end());
        Ok(Some(entry))
    }

    /// For an answer that depends on every key: the keyspace, in which the caller must skip
    /// expired entries, and the number of keys that are alive.
    pub fn everything(&mut self) -> (&'a Keyspace, usize) {
        let mut alive = self.keyspace.key_count();
        self.strain += 4 * self.keyspace.slots().len();
        self.stamp = self.stamp.max(self.keyspace.changed());
        for (_, slot) in self.keyspace.slots_ending_by(self.time) {
            let ended = slot.endings.keys.rank(self.time.saturating_add(1));
            alive -= ended;
            let mut ends = slot.endings.keys.iter_from(ended - 1).map(|(end, _)| end);
            self.stamp = self.stamp.max(ends.next().unwrap_or(0));
            self.expires = self.expires.min(ends.next().unwrap_or(u64::MAX));
        }
        let next = self.keyspace.first_slot_ending_after(self.time);
        self.expires = self.expires.min(next.unwrap_or(u64::MAX));
        (self.keyspace, alive)
    }

    /// A random number below `bound`. Replicas must draw alike across versions, so this uses the
    /// fixed hash rather than a generator that a library might change.
    pub fn draw(&mut self, bound: usize) -> usize {
        self.strain += 200;
        self.is_repeatable = false;
        self.random = position_of(&self.random.to_le_bytes());
        ((u128::from(self.random) * bound as u128) >> 64) as usize
    }
}

pub(crate) struct Writer<'a> {
    keyspace: &'a mut Keyspace,
    time: u64,
    pub effects: &'a mut Effects,
}

impl<'a> Writer<'a> {
    pub fn new(keyspace: &'a mut Keyspace, time: u64, effects: &'a mut Effects) -> Self {
        Writer { keyspace, time, effects }
    }

    pub fn now_millis(&self) -> i64 {
        unix_millis(self.time)
    }

    /// Fails for a key of another shard, so a command places all its keys before it changes any.
    #[inline]
    pub fn place<'k>(&self, key: &'k [u8]) -> Result<Place<'k>, Reply> {
        Place::new(self.keyspace, key)
    }

    /// The label for a new entry at `place`.
    pub fn label<'k>(&self, place: Place<'k>, expiry: Option<u64>) -> Label<'k> {
        Label { key: place.key, stamp: self.time, expiry }
    }

    #[inline]
    pub fn get(&self, place: Place) -> Option<&Entry> {
        let entry = self.keyspace.slot(place.slot).entries.get(place.position, place.key);
        entry.filter(|entry| entry.label().is_alive(self.time))
    }

    pub fn put(&mut self, place: Place, entry: Entry) {
        if entry.label().is_alive(self.time) {
            self.keyspace
                .change_slot(place.slot, |slot| slot.put(place.position, place.key, entry));
        } else {
            self.remove(place);
        }
    }

    /// Returns whether the key was there.
    pub fn remove(&mut self, place: Place) -> bool {
        let (present, time) = (self.get(place).is_some(), self.time);
        if present {
            let Place { key, slot, position } = place;
            self.keyspace.change_slot(slot, |slot| slot.remove(position, key, time, time));
        }
        present
    }

    /// Runs `change` on the key, if it is there. After `Ok` the key is stamped, or removed if it is
    /// an emptied list or hash. With `Err`, `change` must have changed nothing.
    #[inline]
    pub fn edit<R>(
        &mut self,
        Place { key, slot, position }: Place,
        change: impl FnOnce(&mut Entry) -> Result<R, Reply>,
    ) -> Result<Option<R>, Reply> {
        let time = self.time;
        self.keyspace.change_slot(slot, |slot| slot.edit(position, key, time, change))
    }

    /// Sets or clears the expiry of a key that is there. One that is not in the future removes it.
    pub fn set_expiry(&mut self, place: Place, expiry: Option<i64>) {
        if expiry.is_some_and(|expiry| expiry <= self.now_millis()) {
            self.remove(place);
            return;
        }
        let _ = self.edit(place, |entry| {
            entry.set_expiry(expiry.map(i64::unsigned_abs));
            Ok(())
        });
    }

    pub fn clear(&mut self) {
        if self.keyspace.key_count() > 0 {
            self.keyspace.clear(self.time);
        }
    }
}
