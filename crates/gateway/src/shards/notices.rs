//! The keys that a shard may be holding for requests across shards by the time that a write which leaves now is ordered.
//!
//! It is up to date only just after a time bound or a reservation.

use std::collections::BTreeSet;
use std::time::Duration;

use wire::holds::{Notices, family_of, word_of};

#[derive(Default)]
pub struct NoticedKeys {
    /// Fingerprints. Those of the second set date from before the last turn-over.
    keys: [BTreeSet<u32>; 2],
    turn_over_at: Duration,
    /// Until when any of them counts.
    until: Duration,
    families: u64,
    /// See [`Notices::words`].
    words: Vec<u64>,
}

impl NoticedKeys {
    pub fn note(&mut self, now: Duration, Notices { families, given, ended, words }: Notices) {
        if now >= self.until {
            self.keys = Default::default();
        }
        if now >= self.turn_over_at {
            self.keys[1] = std::mem::take(&mut self.keys[0]);
            self.turn_over_at = now + Notices::LIFE;
        }
        for key in ended {
            self.keys.iter_mut().for_each(|it| _ = it.remove(&key));
        }
        self.keys[0].extend(given);
        self.until = now + Notices::LIFE;
        (self.families, self.words) = (families, words);
    }

    #[inline]
    pub fn is_empty(&self, now: Duration) -> bool {
        self.families == 0 && (now >= self.until || self.keys.iter().all(BTreeSet::is_empty))
    }

    /// The families of which some words have notice.
    pub fn families(&self) -> u64 {
        self.families
    }

    /// Whether all keys with this one's first word have notice.
    #[inline]
    pub fn covers(&self, key: &[u8]) -> bool {
        let word = word_of(key);
        let mut kin = self.words.iter().filter(|&&it| family_of(it) == family_of(word)).peekable();
        self.families & family_of(word) != 0 && (kin.peek().is_none() || kin.any(|&it| it == word))
    }

    /// Whether the key has a notice of its own.
    pub fn names(&self, now: Duration, key: &[u8]) -> bool {
        self.has(now, wire::fingerprint(key))
    }

    /// Whether it is a stream that has lately had jobs in doubt.
    pub fn doubts_jobs_of(&self, now: Duration, key: &[u8]) -> bool {
        self.has(now, Notices::of_jobs(key))
    }

    fn has(&self, now: Duration, notice: u32) -> bool {
        now < self.until && self.keys.iter().any(|it| it.contains(&notice))
    }
}
