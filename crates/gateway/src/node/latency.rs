//! How long commands take, from their arrival to their reply.
//!
//! Both times are those of the turn, which the gateway has anyway, so a sample costs a division and
//! three additions. A command that is answered within its turn counts as taking no time.

use std::time::Duration;

/// Buckets are 5 us wide up to 1 ms, and ten times wider in each decade after: at most 5%.
const FINEST: u64 = 5;
const IN_A_DECADE: u64 = 180;
const LONGEST_MICROS: u64 = 1_000_000_000;
const BUCKETS: usize = bucket_of(LONGEST_MICROS) + 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Read,
    Write,
    Pop,
    /// Its time is spent waiting for a producer.
    ParkedPop,
}

/// The latencies of the commands that did not fail, since the gateway began.
#[derive(Default)]
pub struct Latencies {
    pub reads: Buckets,
    pub writes: Buckets,
    pub pops: Buckets,
    /// How many pops have parked. Their latencies are not kept.
    pub parked_pops: u64,
}

impl Latencies {
    pub(crate) fn record(&mut self, kind: Kind, took: Duration) {
        match kind {
            Kind::Read => self.reads.record(took),
            Kind::Write => self.writes.record(took),
            Kind::Pop => self.pops.record(took),
            Kind::ParkedPop => self.parked_pops += 1,
        }
    }
}

/// Dense counts, which are quick to add to. A report turns them into a histogram.
pub struct Buckets {
    counts: Box<[u64; BUCKETS]>,
    sum_micros: u64,
}

impl Default for Buckets {
    fn default() -> Buckets {
        Buckets { counts: Box::new([0; BUCKETS]), sum_micros: 0 }
    }
}

impl Buckets {
    fn record(&mut self, took: Duration) {
        let micros = (took.as_micros() as u64).min(LONGEST_MICROS);
        self.counts[bucket_of(micros)] += 1;
        self.sum_micros += micros;
    }

    pub(crate) fn add(&mut self, other: &Buckets) {
        self.counts.iter_mut().zip(other.counts.iter()).for_each(|(own, more)| *own += more);
        self.sum_micros += other.sum_micros;
    }

    pub fn sum_micros(&self) -> u64 {
        self.sum_micros
    }

    /// Each bucket in use: its highest value in microseconds, and its count.
    pub fn in_use(&self) -> impl Iterator<Item = (u64, u64)> {
        let used = self.counts.iter().enumerate().filter(|&(_, &count)| count > 0);
        used.map(|(bucket, &count)| (bound_of(bucket), count))
    }
}

const fn bucket_of(micros: u64) -> usize {
    // A bucket includes its bound, as in Prometheus.
    let below = micros.saturating_sub(1);
    let decade = if below < 1000 { 0 } else { below.ilog10() - 2 };
    (decade as u64 * IN_A_DECADE + below / (FINEST * 10u64.pow(decade))) as usize
}

fn bound_of(bucket: usize) -> u64 {
    let bucket = bucket as u64;
    let decade = bucket.saturating_sub(100 / FINEST) / IN_A_DECADE;
    (bucket - decade * IN_A_DECADE + 1) * FINEST * 10u64.pow(decade as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_tile_the_range_and_are_narrow() {
        for bucket in 0..BUCKETS - 1 {
            let (bound, next) = (bound_of(bucket), bound_of(bucket + 1));
            assert_eq!((bucket_of(bound), bucket_of(bound + 1)), (bucket, bucket + 1));
            assert!(next - bound <= FINEST.max(bound / 20));
        }
    }

    #[test]
    fn a_sample_is_never_rounded_down_within_the_range() {
        let mut buckets = Buckets::default();
        for micros in [0, 125_000, 125_001, 130_000, u64::MAX] {
            buckets.record(Duration::from_micros(micros));
        }
        let expected = [(5, 1), (125_000, 1), (130_000, 2), (LONGEST_MICROS, 1)];
        assert_eq!(Vec::from_iter(buckets.in_use()), expected);
    }
}
