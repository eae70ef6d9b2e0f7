//! Commands and their latencies over a span of time. Spans subtract, and nodes add up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Traffic {
    pub seconds: f64,
    pub commands: u64,
    /// Commands answered with `TRYAGAIN` or `OOM`.
    pub refused: u64,
    /// Commands answered with `UNKNOWN`.
    pub unknown: u64,
    /// Blocking pops that had to wait. Their time is the producer's, so it is not in `pops`.
    pub parked_pops: u64,
    pub pops: Latencies,
    pub writes: Latencies,
    pub reads: Latencies,
    pub read_waits: ReadWaits,
}

/// How long reads waited at this node's replicas, whichever gateway sent them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ReadWaits {
    pub answered: u64,
    /// The answered reads that had to wait for a write, for the horizon or for a quorum.
    pub waited: u64,
    pub sum_us: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Latencies {
    pub count: u64,
    pub sum_us: u64,
    /// Counts by the bucket's upper bound in microseconds. Too long to send for a whole lifetime.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub buckets: BTreeMap<u64, u64>,
}

impl Traffic {
    pub fn since(&self, earlier: &Traffic) -> Traffic {
        Traffic {
            seconds: self.seconds - earlier.seconds,
            commands: self.commands - earlier.commands,
            refused: self.refused - earlier.refused,
            unknown: self.unknown - earlier.unknown,
            parked_pops: self.parked_pops - earlier.parked_pops,
            pops: self.pops.since(&earlier.pops),
            writes: self.writes.since(&earlier.writes),
            reads: self.reads.since(&earlier.reads),
            read_waits: self.read_waits.since(&earlier.read_waits),
        }
    }

    pub fn per_second(&self, count: u64) -> f64 {
        if self.seconds > 0.0 { count as f64 / self.seconds } else { 0.0 }
    }

    pub fn drop_buckets(&mut self) {
        for latencies in [&mut self.pops, &mut self.writes, &mut self.reads] {
            latencies.buckets.clear();
        }
    }
}

impl ReadWaits {
    fn since(&self, earlier: &ReadWaits) -> ReadWaits {
        ReadWaits {
            answered: self.answered.saturating_sub(earlier.answered),
            waited: self.waited.saturating_sub(earlier.waited),
            sum_us: self.sum_us.saturating_sub(earlier.sum_us),
        }
    }

    pub fn add(&mut self, other: &ReadWaits) {
        self.answered += other.answered;
        self.waited += other.waited;
        self.sum_us += other.sum_us;
    }

    /// The share of the reads that waited, from 0 to 1. `None` without reads.
    pub fn share(&self) -> Option<f64> {
        (self.answered > 0).then(|| self.waited as f64 / self.answered as f64)
    }

    /// The mean wait of the reads that waited. `None` if none did.
    pub fn mean_ms(&self) -> Option<f64> {
        (self.waited > 0).then(|| self.sum_us as f64 / 1000.0 / self.waited as f64)
    }
}

impl Latencies {
    fn since(&self, earlier: &Latencies) -> Latencies {
        let before = |bound| earlier.buckets.get(bound).unwrap_or(&0);
        let buckets = self.buckets.iter().map(|(bound, count)| (*bound, count - before(bound)));
        Latencies {
            count: self.count - earlier.count,
            sum_us: self.sum_us - earlier.sum_us,
            buckets: buckets.filter(|&(_, count)| count > 0).collect(),
        }
    }

    pub fn add(&mut self, other: &Latencies) {
        self.count += other.count;
        self.sum_us += other.sum_us;
        for (&bound, count) in &other.buckets {
            *self.buckets.entry(bound).or_default() += count;
        }
    }

    /// Rounded up to a bucket's bound, so it never flatters. `None` without samples.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = (self.count as f64 * quantile).ceil() as u64;
        let mut below = 0;
        let bucket = self.buckets.iter().find(|&(_, count)| {
            below += count;
            below >= rank
        });
        bucket.map(|(&bound, _)| bound as f64 / 1000.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn latencies(buckets: &[(u64, u64)]) -> Latencies {
        let count = buckets.iter().map(|(_, count)| count).sum();
        Latencies { count, sum_us: 0, buckets: buckets.iter().copied().collect() }
    }

    #[test]
    fn a_quantile_covers_only_the_span_and_all_nodes() {
        let earlier = latencies(&[(1000, 5), (900_000, 50)]);
        let mut recent = latencies(&[(1000, 104), (2000, 1), (900_000, 50)]).since(&earlier);
        assert_eq!((recent.quantile_ms(0.99), recent.quantile_ms(1.0)), (Some(1.0), Some(2.0)));
        recent.add(&latencies(&[(5000, 2)]));
        assert_eq!(recent.quantile_ms(0.99), Some(5.0));
        assert_eq!(earlier.since(&earlier).quantile_ms(0.5), None);
    }
}
