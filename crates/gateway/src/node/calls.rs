//! How often each command has been called, how that has ended, and how much [work](wire::billing) it has caused.

use std::fmt::Write;

/// A command's position in the catalog.
pub type Row = u16;

/// A bucket is at most a sixteenth wider than its lowest value.
const STEP_BITS: u32 = 4;
const BUCKETS: usize = bucket_of(u32::MAX) + 1;

/// Redis's own choice, by default.
const PERCENTILES: [f64; 3] = [50.0, 99.0, 99.9];

/// The counters are numbered by the catalog's rows, so that counting takes no look-up by name.
pub struct CallCounts {
    names: Box<[&'static str]>,
    counts: Box<[Counts]>,
}

#[derive(Clone, Default)]
pub struct Counts {
    /// This is also a metric, so a reset only notes where it stood.
    received: u64,
    received_before_reset: u64,
    /// The calls that did not run, and those that ran and gave an error.
    rejected: u64,
    failed: u64,
    /// That of all attempts, in nanoseconds.
    work: u64,
    /// How many answers have taken how much work. It is empty until there is one.
    buckets: Box<[u64]>,
}

impl CallCounts {
    pub fn new(names: impl Iterator<Item = &'static str>) -> CallCounts {
        let names: Box<[_]> = names.collect();
        CallCounts { counts: vec![Counts::default(); names.len()].into(), names }
    }

    pub fn rows(&self) -> usize {
        self.counts.len()
    }

    #[inline]
    pub fn note(&mut self, row: Row) {
        self.of(row).received += 1;
    }

    pub fn note_rejection(&mut self, row: Row) {
        self.of(row).rejected += 1;
    }

    pub fn note_failure(&mut self, row: Row) {
        self.of(row).failed += 1;
    }

    /// Only work that `is_answer` counts for the percentiles. The rest is that of preparations and of attempts in vain.
    #[inline]
    pub fn note_work(&mut self, row: Row, work: u32, is_answer: bool) {
        let counts = self.of(row);
        counts.work += u64::from(work);
        if is_answer {
            counts.buckets_mut()[bucket_of(work)] += 1;
        }
    }

    #[inline]
    pub fn name(&self, row: Row) -> &'static str {
        self.names[usize::from(row)]
    }

    #[inline]
    fn of(&mut self, row: Row) -> &mut Counts {
        &mut self.counts[usize::from(row)]
    }

    /// Returns the counts that are in use, for another's [`CallCounts::add`], and starts again.
    pub fn take(&mut self) -> Vec<(Row, Counts)> {
        let is_used = |it: &Counts| it.received + it.rejected + it.failed + it.work > 0;
        let used = (0..).zip(&mut self.counts).filter(|(_, it)| is_used(it));
        used.map(|(row, it)| (row, std::mem::take(it))).collect()
    }

    pub fn add(&mut self, counts: Vec<(Row, Counts)>) {
        for (row, more) in counts {
            let own = self.of(row);
            own.received += more.received;
            own.rejected += more.rejected;
            own.failed += more.failed;
            own.work += more.work;
            if !more.buckets.is_empty() {
                own.buckets_mut().iter_mut().zip(more.buckets).for_each(|(own, more)| *own += more);
            }
        }
    }

    /// `CONFIG RESETSTAT`.
    pub fn reset(&mut self) {
        for it in &mut self.counts {
            *it = Counts {
                received: it.received,
                received_before_reset: it.received,
                ..Counts::default()
            };
        }
    }

    /// The commands that have been received, with how often.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.named().map(|(name, it)| (name, it.received)).filter(|&(_, count)| count > 0)
    }

    fn named(&self) -> impl Iterator<Item = (&'static str, &Counts)> {
        self.names.iter().copied().zip(&self.counts)
    }

    /// Writes the lines of `INFO commandstats`. As in Redis, a rejected call does not count as a call.
    pub fn write_commandstats(&self, text: &mut String) {
        for (name, it) in self.named().filter(|(_, it)| it.received > it.received_before_reset) {
            let calls = (it.received - it.received_before_reset).saturating_sub(it.rejected);
            let each = it.work as f64 / 1e3 / calls.max(1) as f64;
            let (micros, Counts { rejected, failed, .. }) = (it.work.div_ceil(1000), it);
            _ = write!(
                text,
                "cmdstat_{name}:calls={calls},usec={micros},usec_per_call={each:.2},\
                 rejected_calls={rejected},failed_calls={failed}\r\n"
            );
        }
    }

    /// Writes the lines of `INFO latencystats`.
    pub fn write_latencystats(&self, text: &mut String) {
        for (name, it) in self.named().filter(|(_, it)| !it.buckets.is_empty()) {
            let fields = PERCENTILES.map(|p| format!("p{p}={:.3}", it.percentile(p) as f64 / 1e3));
            _ = write!(text, "latency_percentiles_usec_{name}:{}\r\n", fields.join(","));
        }
    }
}

impl Counts {
    #[inline]
    fn buckets_mut(&mut self) -> &mut [u64] {
        if self.buckets.is_empty() {
            self.buckets = vec![0; BUCKETS].into();
        }
        &mut self.buckets
    }

    /// The highest value of the bucket in which it lies.
    fn percentile(&self, percent: f64) -> u64 {
        let rank = (self.buckets.iter().sum::<u64>() as f64 * percent / 100.0).ceil() as u64;
        let mut seen = 0;
        let has_reached = |count: &u64| {
            seen += count;
            seen >= rank
        };
        highest_of(self.buckets.iter().position(has_reached).unwrap_or(BUCKETS - 1))
    }
}

#[inline]
const fn bucket_of(work: u32) -> usize {
    let shift = (work | 1 << STEP_BITS).ilog2() - STEP_BITS;
    ((shift << STEP_BITS) + (work >> shift)) as usize
}

fn highest_of(bucket: usize) -> u64 {
    let shift = (bucket as u64 >> STEP_BITS).saturating_sub(1);
    ((bucket as u64 - (shift << STEP_BITS) + 1) << shift) - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines(counts: &CallCounts) -> String {
        let mut text = String::new();
        counts.write_commandstats(&mut text);
        counts.write_latencystats(&mut text);
        text
    }

    #[test]
    fn buckets_tile_the_range() {
        for bucket in 0..BUCKETS - 1 {
            let highest = highest_of(bucket) as u32;
            assert_eq!((bucket_of(highest), bucket_of(highest + 1)), (bucket, bucket + 1));
        }
        assert_eq!(highest_of(BUCKETS - 1), u32::MAX.into());
    }

    #[test]
    fn another_gateways_counts_add_up_and_a_reset_spares_the_metric() {
        let [mut first, mut reader] = [(); 2].map(|()| CallCounts::new(["get", "set"].into_iter()));
        for call in 0..100 {
            reader.note(0);
            reader.note_work(0, if call == 0 { 1_000_000 } else { 1000 }, true);
        }
        first.note(0);
        first.note_rejection(0);
        first.add(reader.take());
        assert_eq!(
            lines(&first),
            "cmdstat_get:calls=100,usec=1099,usec_per_call=10.99,rejected_calls=1,failed_calls=0\r\n\
             latency_percentiles_usec_get:p50=1.023,p99=1.023,p99.9=1015.807\r\n"
        );
        first.reset();
        assert_eq!((lines(&first), lines(&reader)), Default::default());
        assert_eq!(Vec::from_iter(first.iter()), [("get", 101)]);
    }
}
