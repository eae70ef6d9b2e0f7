//! Evicts the cache keys that an envelope names.
//!
//! The envelope's author has chosen them, by its own settings and by the reads that it has seen. So the policy is not
//! replicated, and a reader can tell from the log which keys may vanish.

use bytes::Bytes;
use cluster::Database;
use keyspace::{Candidate, Context};
use prost::Message;
use timestamp::Time;

use super::{State, StepKind};

#[derive(Clone, PartialEq, Message)]
pub struct Eviction {
    /// The victims go in turn, for as long as the state is larger than this, or their database than [its own](super::DatabaseLimit::mark).
    #[prost(uint64, tag = "1")]
    pub mark: u64,
    /// The stamp of the state in which they were chosen. One that has been written since is spared.
    #[prost(message, required, tag = "2")]
    pub chosen: Time,
    /// Their keys, qualified by their databases.
    #[prost(bytes = "bytes", repeated, tag = "3")]
    pub victims: Vec<Bytes>,
    /// The hashes of the cache keys that have been read at the author. They change nothing in the state.
    #[prost(fixed32, repeated, tag = "4")]
    pub reads: Vec<u32>,
    /// What cannot be evicted seems to be below the mark, so a shard that is full will soon have room.
    #[prost(bool, tag = "5")]
    pub makes_room: bool,
}

impl Eviction {
    /// The victims, as [`wire::Batch::keys`] would name them.
    pub fn fingerprints(&self) -> impl Iterator<Item = u32> {
        let keys = self.victims.iter().map(|victim| Database::of_qualified(victim));
        keys.map(|(database, key)| wire::fingerprint_in(database, wire::fingerprint(key)))
    }
}

/// What the last envelope has told this replica, for its own choice of victims.
#[derive(Default)]
pub struct CacheNews {
    pub candidates: Vec<Candidate>,
    /// See [`Eviction::reads`].
    pub reads: Vec<u32>,
}

impl State {
    pub(super) fn evict(&mut self, eviction: Eviction, context: &mut Context) {
        let stamp = self.tables.stamp;
        for key in &eviction.victims {
            let (database, plain) = Database::of_qualified(key);
            if self.used_bytes() as u64 <= eviction.mark && !self.is_above_own_mark(database) {
                continue;
            }
            self.budget.charge(self.prices().lookup() + self.prices().change());
            if !self.tables.holds.has(database, plain)
                && self.keyspace.evict(key, eviction.chosen, stamp, context)
            {
                self.evicted += 1;
                self.trail.record(stamp, &[], || StepKind::Evicted(key.to_vec().into()));
            }
        }
        self.cache_news.reads = eviction.reads;
        self.follow_changes(context);
    }

    pub fn take_cache_news(&mut self) -> CacheNews {
        std::mem::take(&mut self.cache_news)
    }
}
