//! What keys held just before they were overwritten, so that a read can be answered as of a recent time.
//!
//! A version is positive evidence: this key held this from one time until another. So any number may be
//! missing, and a read that finds none only gets a later answer. No write sees them, and replicas need not
//! keep the same ones. Only keys that have lately been read in this way get any, since a version can cost more
//! than its write.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use timestamp::Time;

use crate::access::Place;
use crate::collections::Named;
use crate::demand::Demand;
use crate::reaper;
use crate::slot::Slot;
use crate::value::{Entry, Value};

/// How long a version is kept after it has been overwritten, unless there are too many.
pub const VERSIONS_KEPT_FOR: Duration = Duration::from_secs(1);
const BYTES_MAX: usize = 32 << 20;

/// Versions are dropped in bunches of this span, or of this size.
const BUNCH: Duration = Duration::from_millis(20);
const BUNCH_BYTES: usize = 1 << 20;

/// An edit would have to copy a string whole, so a longer one is not kept.
const STRING_BYTES_MAX: usize = 64 << 10;
/// A large collection shares all but the edited path with its next version, which takes about this much.
const PATH_BYTES: usize = 4 << 10;
/// What the two lists spend on each version.
const INDEX_BYTES: usize = 256;

/// A slot, and a position in it.
type Address = (u16, u64);

pub(crate) struct Version {
    /// The entry, or the name of the key if it was absent.
    held: Result<Entry, Box<[u8]>>,
    pub since: u64,
    /// The first order time at which it may no longer hold.
    pub until: u64,
}

impl Version {
    pub fn entry(&self) -> Option<&Entry> {
        self.held.as_ref().ok()
    }

    fn key(&self) -> &[u8] {
        self.held.as_ref().map_or_else(|key| &key[..], Entry::name)
    }

    fn bytes(&self) -> usize {
        let of_entry = |entry: &Entry| match entry.value() {
            Value::String(_) => entry.weight(),
            _ => entry.weight().min(PATH_BYTES),
        };
        INDEX_BYTES + self.key().len() + self.entry().map_or(0, of_entry)
    }
}

#[derive(Default)]
pub struct Versions {
    /// Each key's versions, oldest first.
    by_key: FxHashMap<Address, VecDeque<Version>>,
    oldest_first: VecDeque<(Time, Address)>,
    bytes: usize,
    demand: Demand,
    /// The order time of the writes that are being applied.
    time: Time,
}

impl Versions {
    /// The writes that follow take effect at `time`, which must never decrease.
    pub fn begin(&mut self, time: Time) {
        self.time = time;
    }

    /// Forgets what is too old at this order time.
    pub fn advance(&mut self, time: Time) {
        self.demand.advance(time);
        let age = |versions: &Versions| versions.oldest_first.front().map(|it| time.since(it.0));
        if age(self) > Some(VERSIONS_KEPT_FOR + BUNCH) {
            self.drop_while(|it| age(it) > Some(VERSIONS_KEPT_FOR));
        }
    }

    /// The key is being read as of a time.
    pub(crate) fn note_read(&self, place: Place) {
        self.demand.note(place.position);
    }

    /// Keeps what a key holds if it is in demand, because it is about to change.
    #[inline]
    pub(crate) fn note_write(&mut self, slot: &Slot, place: Place) {
        if self.demand.has(place.position) {
            self.keep(slot, place);
        }
    }

    fn keep(&mut self, slot: &Slot, place: Place) {
        let entry = slot.entries.get(place.position, place.key);
        let (since, until) = (entry.map_or(slot.removed, |it| it.label().stamp), self.time.nanos());
        let is_long = |it: &Entry| matches!(it.value(), Value::String(it) if it.as_slice().len() > STRING_BYTES_MAX);
        if since >= until || entry.is_some_and(is_long) {
            return;
        }
        let address = (place.slot, place.position);
        let versions = self.by_key.entry(address).or_default();
        // The last write changed nothing after all, like a pop from an empty list.
        if let Some(same) = versions.back_mut().filter(|it| {
            it.since == since && it.key() == place.key && it.entry().is_some() == entry.is_some()
        }) {
            same.until = until;
            return;
        }
        let version =
            Version { held: entry.cloned().ok_or_else(|| place.key.into()), since, until };
        self.bytes += version.bytes();
        versions.push_back(version);
        self.oldest_first.push_back((self.time, address));
        if self.bytes > BYTES_MAX {
            self.drop_while(|it| it.bytes > BYTES_MAX - BUNCH_BYTES);
        }
    }

    /// Another shard has turned out to have changed this key of database 0 at `time`. The sweep may have kept a
    /// version meanwhile, which must not reach that far.
    pub fn end_before(&mut self, key: &[u8], time: Time) {
        let address = (cluster::slot_of(key), crate::position_of(key));
        let versions = self.by_key.get_mut(&address).into_iter().flatten();
        versions.for_each(|it| it.until = it.until.min(time.nanos()));
    }

    /// What the key held at `time`, if that is known.
    pub(crate) fn at(&self, place: Place, time: u64) -> Option<&Version> {
        let versions = self.by_key.get(&(place.slot, place.position))?;
        let version = versions.get(versions.partition_point(|it| it.until <= time))?;
        (version.since <= time && version.key() == place.key).then_some(version)
    }

    fn drop_while(&mut self, is_too_much: impl Fn(&Versions) -> bool) {
        let mut dropped = Vec::new();
        while is_too_much(self)
            && let Some((_, address)) = self.oldest_first.pop_front()
        {
            let versions = self.by_key.get_mut(&address).expect("both lists hold each version");
            let version = versions.pop_front().expect("both lists hold each version");
            if versions.is_empty() {
                self.by_key.remove(&address);
            }
            self.bytes -= version.bytes();
            // It may be the last reference to a huge collection.
            if version.entry().is_some_and(|it| !reaper::is_cheap(it.weight(), it.allocations())) {
                dropped.push(version);
            }
        }
        if !dropped.is_empty() {
            reaper::discard(dropped, usize::MAX);
        }
    }
}

impl Drop for Versions {
    fn drop(&mut self) {
        reaper::discard(std::mem::take(&mut self.by_key), usize::MAX);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::{Context, Keyspace};

    /// Runs a command once a millisecond, and returns the most memory that the versions held.
    fn peak(first: &[&[u8]], command: &[&[u8]], count: u64) -> usize {
        let (mut keyspace, mut versions) =
            (Keyspace::new(0..16384), Some(Box::<Versions>::default()));
        let run = |step: u64| {
            let time = Time::from_nanos(step * 1_000_000);
            if let Some(versions) = &mut versions {
                versions.advance(time);
                versions.begin(time);
                versions.demand.note(crate::collections::position_of(b"a"));
            }
            let words = if step == 1 { first } else { command };
            let args = Vec::from_iter(words.iter().map(|it| Bytes::copy_from_slice(it)));
            let mut context = Context::default();
            context.carried.versions = versions.take();
            let reply =
                keyspace.execute(crate::lookup(&args[0]).unwrap(), &args, time, &mut context);
            assert!(!reply.is_error(), "{reply:?}");
            versions = context.carried.versions;
            versions.as_ref().unwrap().bytes
        };
        (1..=count).map(run).max().unwrap()
    }

    #[test]
    fn versions_are_bounded_in_age_and_in_size() {
        let incr: &[&[u8]] = &[b"incr", b"a"];
        assert_eq!(peak(incr, incr, 3000), peak(incr, incr, 6000));
        let set: &[&[u8]] = &[b"set", b"a", &[0; STRING_BYTES_MAX]];
        assert!((BYTES_MAX / 2..=BYTES_MAX).contains(&peak(set, set, 1000)));
    }

    #[test]
    fn nothing_piles_up_for_a_long_string_or_for_writes_that_change_nothing() {
        assert!(peak(&[b"setrange", b"a", b"100000", b"x"], &[b"append", b"a", b"x"], 100) < 500);
        assert!(peak(&[b"lpop", b"a"], &[b"lpop", b"a"], 100) < 500);
    }

    #[test]
    fn a_key_that_nobody_reads_has_none() {
        assert_eq!(peak(&[b"incr", b"b"], &[b"incr", b"b"], 100), 0);
        let mut demand = Demand::default();
        demand.note(7);
        for (seconds, is_in_demand) in [(1, true), (10, true), (11, false)] {
            demand.advance(Time::ZERO + Duration::from_secs(seconds));
            assert_eq!(demand.has(7), is_in_demand);
        }
    }
}
