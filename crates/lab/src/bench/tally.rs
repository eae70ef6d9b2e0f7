//! What happened to the requests of one kind, in one region, in one second.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// Microseconds since the warm-up began.
pub(super) type Micros = u64;
pub(super) const SECOND: Micros = 1_000_000;

/// A latency keeps its ten leading bits, so it is overstated by 0.2% at most.
const SIGNIFICANT_BITS: u32 = 10;

/// A kind of request whose latency is reported on its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    Pop,
    /// The time from a push until a parked worker has the job.
    Pickup,
    Read,
    Push,
    Write,
    /// Pushes and pops on `mixed`'s ordinary lists.
    Queue,
}

impl Class {
    pub fn name(self) -> &'static str {
        match self {
            Class::Pop => "pop",
            Class::Pickup => "pickup",
            Class::Read => "read",
            Class::Push => "push",
            Class::Write => "write",
            Class::Queue => "queue",
        }
    }
}

/// A sparse histogram. A long run keeps tens of thousands of them, too many for dense ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Latencies(FxHashMap<u32, u64>);

impl Latencies {
    pub fn record(&mut self, latency: Micros, count: u64) {
        let dropped = (u64::BITS - latency.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        let rounded_up = latency | ((1 << dropped) - 1);
        *self.0.entry(rounded_up.try_into().unwrap_or(u32::MAX)).or_default() += count;
    }

    pub fn add(&mut self, other: &Latencies) {
        for (&latency, count) in &other.0 {
            *self.0.entry(latency).or_default() += count;
        }
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// For each quantile, the least latency in ms that this share of the requests stayed within.
    pub fn quantiles_ms<const N: usize>(&self, quantiles: [f64; N]) -> [Option<f64>; N] {
        let mut buckets = Vec::from_iter(&self.0);
        buckets.sort_unstable();
        let total = self.count() as f64;
        quantiles.map(|quantile| {
            let mut below = 0;
            let reached = buckets.iter().find(|(_, count)| {
                below += **count;
                below as f64 >= quantile * total
            });
            reached.map(|(latency, _)| f64::from(**latency) / 1000.0)
        })
    }
}

/// Requests that did not succeed. They have no latency, since failing can be fast.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Misses {
    /// Pops that found the list empty.
    pub nil: u64,
    /// Certainly not applied: `TRYAGAIN`, `OOM` and the like.
    pub refused: u64,
    /// Perhaps applied: `UNKNOWN`, a broken connection, or no reply by the end.
    pub unknown: u64,
    /// Due while the connection was down or hopelessly backed up.
    pub unsent: u64,
    /// A reply that no correct server gives.
    pub wrong: u64,
}

/// Latencies and misses count in the second when the request was due.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    pub latencies: Latencies,
    pub misses: Misses,
    /// Successes whose reply came in this second.
    pub completed: u64,
    /// A bit for each millisecond of this second in which one came.
    pub active_ms: [u64; 16],
}

impl Tally {
    pub fn complete(&mut self, now: Micros) {
        let ms = (now % SECOND / 1000) as usize;
        self.completed += 1;
        self.active_ms[ms / 64] |= 1 << (ms % 64);
    }

    pub fn was_active(&self, ms: usize) -> bool {
        self.active_ms[ms / 64] & (1 << (ms % 64)) != 0
    }

    pub fn add(&mut self, other: &Tally) {
        self.latencies.add(&other.latencies);
        self.completed += other.completed;
        self.misses.nil += other.misses.nil;
        self.misses.refused += other.misses.refused;
        self.misses.unknown += other.misses.unknown;
        self.misses.unsent += other.misses.unsent;
        self.misses.wrong += other.misses.wrong;
        for (mine, theirs) in self.active_ms.iter_mut().zip(other.active_ms) {
            *mine |= theirs;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_close_and_never_flatter() {
        let mut latencies = Latencies::default();
        assert_eq!(latencies.quantiles_ms([0.5]), [None]);
        (1..=1000).for_each(|ms| latencies.record(ms * 1000, 1));
        let measured = latencies.quantiles_ms([0.5, 0.99, 1.0]).map(Option::unwrap);
        for (measured, exact) in measured.into_iter().zip([500.0, 990.0, 1000.0]) {
            assert!((exact..exact * 1.002).contains(&measured), "{measured} for {exact}");
        }
    }
}
