//! Which keys have lately been read as of a time, and so are worth keeping versions of.

use std::cell::{Cell, OnceCell};
use std::time::Duration;

use timestamp::Time;

/// A key stays in demand for one or two such periods after its last read.
const PERIOD: Duration = Duration::from_secs(10);
const WORDS: usize = 1 << 14;

/// A bit for each key, by its position. Keys that share a bit only cost needless versions.
#[derive(Default)]
pub(crate) struct Demand {
    recent: OnceCell<Box<[Cell<u64>]>>,
    earlier: OnceCell<Box<[Cell<u64>]>>,
    period_ends: Time,
}

impl Demand {
    pub fn note(&self, position: u64) {
        let (word, bit) = address(position);
        self.recent.get_or_init(|| vec![Cell::new(0); WORDS].into())[word].update(|it| it | bit);
    }

    #[inline]
    pub fn has(&self, position: u64) -> bool {
        let (word, bit) = address(position);
        let mut periods = [&self.recent, &self.earlier].into_iter().filter_map(OnceCell::get);
        periods.any(|bits| bits[word].get() & bit != 0)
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
