//! Keeps this replica's counts of reads: shares them with its peers, lets them fade, and gives them room.

use std::sync::Arc;
use std::time::Duration;

use keyspace::{CacheKeys, Usage};

/// The counts are halved after this many rises for each cache key, at the least and at the most. Within that range
/// they go by time. Counts that fade sooner forget which keys are popular, and later ones which no longer are.
/// See `journal/eviction.md`.
const RISES_MIN: u64 = 2;
const RISES_MAX: u64 = 12;
const HALF_LIFE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Popularity {
    usage: Arc<Usage>,
    /// The number of the first of this replica's rises that its peers have not been told of.
    untold: u64,
    /// The rises that it has heard of from them, and the keys that have been added.
    heard: u64,
    /// The time of the last halving, and the rises of all replicas by then.
    halved: (Duration, u64),
}

impl Popularity {
    #[inline]
    pub fn usage(&self) -> &Arc<Usage> {
        &self.usage
    }

    pub fn set_keys(&mut self, keys: CacheKeys) {
        self.usage = self.usage.successor(keys, 0).into();
    }

    pub fn has_news(&self) -> bool {
        self.untold < self.usage.rises()
    }

    pub fn take_news(&mut self) -> Vec<u32> {
        self.usage.take_news(&mut self.untold)
    }

    pub fn hear(&mut self, news: &[u32]) {
        self.heard += news.iter().filter(|&&hash| self.usage.sketch.note(hash)).count() as u64;
    }

    /// These count as rises, so that counts fade in a cache that is mostly written too. A replica that has restarted
    /// then hears of the keys whose counts had stopped rising.
    pub fn note_new_keys(&mut self, count: usize) {
        self.heard += count as u64;
    }

    /// The shard has about so many cache keys.
    pub fn advance(&mut self, now: Duration, keys: usize) {
        if keys > self.usage.sketch.capacity() {
            self.usage = self.usage.successor(self.usage.keys.clone(), keys).into();
        }
        let ((halved_at, earlier), rises) = (self.halved, self.usage.rises() + self.heard);
        let needed = if now < halved_at + HALF_LIFE { RISES_MAX } else { RISES_MIN };
        // A sketch never shrinks, and a halving passes over all of it.
        let keys = keys.max(self.usage.sketch.capacity() / 16) as u64;
        if rises >= earlier + needed * keys {
            self.usage.sketch.halve();
            self.halved = (now, rises);
        }
    }
}
