//! A sparse histogram of latencies, as nodes report them and as `waybill bench` records them.
//!
//! A long benchmark keeps tens of thousands of these, which is too many for dense ones.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// A recorded latency keeps its ten leading bits, so it is overstated by 0.2% at most.
const SIGNIFICANT_BITS: u32 = 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Histogram {
    pub count: u64,
    pub sum_us: u64,
    /// The count in each bucket, by its upper bound in microseconds. A report leaves these out of
    /// its totals for a whole lifetime, where they would be too long.
    #[serde(skip_serializing_if = "FxHashMap::is_empty")]
    pub buckets: FxHashMap<u64, u64>,
}

impl Histogram {
    /// Takes the buckets of a finer or coarser recorder, each with its upper bound and its count.
    pub fn of_buckets(buckets: impl IntoIterator<Item = (u64, u64)>, sum_us: u64) -> Histogram {
        let buckets = FxHashMap::from_iter(buckets.into_iter().filter(|&(_, count)| count > 0));
        Histogram { count: buckets.values().sum(), sum_us, buckets }
    }

    /// Adds `count` samples of one latency.
    pub fn record(&mut self, micros: u64, count: u64) {
        let dropped = (u64::BITS - micros.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.buckets.entry(micros | ((1 << dropped) - 1)).or_default() += count;
        self.count += count;
        self.sum_us += micros * count;
    }

    pub fn add(&mut self, other: &Histogram) {
        self.count += other.count;
        self.sum_us += other.sum_us;
        for (&bound, count) in &other.buckets {
            *self.buckets.entry(bound).or_default() += count;
        }
    }

    pub(crate) fn since(&self, earlier: &Histogram) -> Histogram {
        let before = |bound| earlier.buckets.get(bound).unwrap_or(&0);
        let buckets = self.buckets.iter().map(|(bound, count)| (*bound, count - before(bound)));
        Histogram::of_buckets(buckets, self.sum_us - earlier.sum_us)
    }

    /// The least latency that this share of the samples stayed within, if there are any. It is
    /// rounded up to a bucket's bound, so it never flatters.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let mut buckets = Vec::from_iter(&self.buckets);
        buckets.sort_unstable();
        let (rank, mut below) = ((self.count as f64 * quantile).ceil() as u64, 0);
        let bucket = buckets.into_iter().find(|&(_, count)| {
            below += count;
            below >= rank
        });
        bucket.map(|(&bound, _)| bound as f64 / 1000.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_covers_only_the_span_and_all_nodes() {
        let earlier = Histogram::of_buckets([(1000, 5), (900_000, 50)], 0);
        let later = Histogram::of_buckets([(1000, 104), (2000, 1), (900_000, 50)], 0);
        let mut recent = later.since(&earlier);
        assert_eq!((recent.quantile_ms(0.99), recent.quantile_ms(1.0)), (Some(1.0), Some(2.0)));
        recent.add(&Histogram::of_buckets([(5000, 2)], 0));
        assert_eq!(recent.quantile_ms(0.99), Some(5.0));
        assert_eq!(earlier.since(&earlier).quantile_ms(0.5), None);
    }

    #[test]
    fn quantiles_are_close_and_never_flatter() {
        let mut histogram = Histogram::default();
        (1..=1000).for_each(|ms| histogram.record(ms * 1000, 1));
        for (quantile, exact) in [(0.5, 500.0), (0.99, 990.0), (1.0, 1000.0)] {
            let measured = histogram.quantile_ms(quantile).unwrap();
            assert!((exact..exact * 1.002).contains(&measured), "{measured} for {exact}");
        }
    }
}
