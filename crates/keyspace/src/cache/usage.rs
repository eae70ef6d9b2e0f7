//! What one replica has seen of reads. It is not replicated, and no reply may depend on it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use cluster::Database;

use super::{CacheKeys, Sketch, hash_of};

/// How many of the latest rises it keeps for the replica to tell its peers.
const NEWS_MAX: usize = 8192;

const STRIPES: usize = 8;
static THREADS: AtomicU32 = AtomicU32::new(0);
thread_local! {
    static STRIPE: usize = THREADS.fetch_add(1, Relaxed) as usize % STRIPES;
}

/// A keyspace and all its clones share one, on any thread.
#[derive(Default)]
pub struct Usage {
    pub keys: CacheKeys,
    pub sketch: Sketch,
    /// A ring of the hashes whose counts have risen. It is empty if there are no cache keys.
    news: Box<[AtomicU32]>,
    rises: Count,
    /// Hits and misses. Threads that read at once would otherwise fight for them.
    lookups: [[Count; 2]; STRIPES],
}

/// Reads write it, so it shares no cache line with what they only read.
#[derive(Default)]
#[repr(align(64))]
struct Count(AtomicU64);

impl Clone for Count {
    fn clone(&self) -> Count {
        Count(self.0.load(Relaxed).into())
    }
}

impl Usage {
    /// Goes on from this one, for these cache keys, with a sketch that has room for so many.
    pub fn successor(&self, keys: CacheKeys, room: usize) -> Usage {
        let news = |index| self.news.get(index).map_or(0, |it: &AtomicU32| it.load(Relaxed)).into();
        Usage {
            sketch: self.sketch.grown_for(room),
            news: (0..if keys.is_empty() { 0 } else { NEWS_MAX }).map(news).collect(),
            rises: self.rises.clone(),
            lookups: self.lookups.clone(),
            keys,
        }
    }

    /// A read has asked for this key, which has this position.
    #[inline]
    pub fn note_read(&self, database: Database, key: &[u8], position: u64) {
        if self.keys.contains(database, key) && self.sketch.note(hash_of(position)) {
            let rise = self.rises.0.fetch_add(1, Relaxed);
            self.news[rise as usize % NEWS_MAX].store(hash_of(position), Relaxed);
        }
    }

    /// Reads have found so many keys, and have looked for so many in vain.
    #[inline]
    pub fn count_lookups(&self, hits: u64, misses: u64) {
        for (count, more) in self.lookups[STRIPE.with(|it| *it)].iter().zip([hits, misses]) {
            if more > 0 {
                count.0.fetch_add(more, Relaxed);
            }
        }
    }

    pub fn hits(&self) -> u64 {
        self.lookups.iter().map(|[hits, _]| hits.0.load(Relaxed)).sum()
    }

    pub fn misses(&self) -> u64 {
        self.lookups.iter().map(|[_, misses]| misses.0.load(Relaxed)).sum()
    }

    /// How many reads have raised their key's count.
    pub fn rises(&self) -> u64 {
        self.rises.0.load(Relaxed)
    }

    /// The hashes of those reads' keys, as far as they are still known, from the rise with the number `next` on.
    /// It moves `next` past them.
    pub fn take_news(&self, next: &mut u64) -> Vec<u32> {
        let end = self.rises();
        let start = std::mem::replace(next, end).max(end.saturating_sub(self.news.len() as u64));
        (start..end).map(|rise| self.news[rise as usize % NEWS_MAX].load(Relaxed)).collect()
    }
}
