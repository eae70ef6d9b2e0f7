//! Which keys have lately been read as of a time, and so are worth keeping versions of.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use timestamp::Time;

/// A key stays in demand for one or two such periods after its last read.
const PERIOD: Duration = Duration::from_secs(10);
const WORDS: usize = 1 << 14;

/// A bit for each key, by its position. Keys that share a bit only cost needless versions.
#[derive(Default)]
pub(crate) struct Demand {
    recent: OnceLock<Box<[AtomicU64]>>,
    earlier: OnceLock<Box<[AtomicU64]>>,
    period_ends: Time,
}

impl Demand {
    pub fn note(&self, position: u64) {
        let (word, bit) = address(position);
        let words = self.recent.get_or_init(|| (0..WORDS).map(|_| AtomicU64::new(0)).collect());
        // Only the replica's own thread reads as of a time.
        words[word].store(words[word].load(Relaxed) | bit, Relaxed);
    }

    #[inline]
    pub fn has(&self, position: u64) -> bool {
        let (word, bit) = address(position);
        let mut periods = [&self.recent, &self.earlier].into_iter().filter_map(OnceLock::get);
        periods.any(|bits| bits[word].load(Relaxed) & bit != 0)
    }

    pub fn advance(&mut self, time: Time) {
        if time >= self.period_ends {
            (self.earlier, self.period_ends) = (std::mem::take(&mut self.recent), time + PERIOD);
        }
    }
}

#[inline]
fn address(position: u64) -> (usize, u64) {
    ((position >> 6) as usize % WORDS, 1 << (position % 64))
}
