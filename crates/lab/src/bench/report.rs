//! A record boiled down to percentiles and a verdict, for JSON or for a terminal.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use monitor::histogram::Histogram;
use serde::Serialize;

use super::jobs::Verdict;
use super::record::{FaultMark, Record};
use super::tally::{Class, Misses};

/// The row that sums the regions.
pub const ALL: &str = "all";
/// A generator that is later than this at p99, or busier than this, distorts what it measures.
const LAG_LIMIT_MS: f64 = 10.0;
const BUSY_LIMIT: f64 = 0.85;
const ERRORS_SHOWN: usize = 8;

/// By class, then by region or [`ALL`].
pub type Table = BTreeMap<Class, BTreeMap<String, Row>>;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub load: String,
    pub regions: Vec<String>,
    pub seconds: Range<u32>,
    pub connections: usize,
    pub latency: Table,
    /// The stretches between faults, if there were any.
    pub phases: Vec<Phase>,
    pub faults: Vec<FaultMark>,
    /// The verdict covers the warm-up too. `None` if the lists could not be read afterwards, or
    /// this is only a part of a run.
    pub jobs: Option<Verdict>,
    /// Whether a job was duplicated or an answer was wrong, or the verdict shows a loss.
    pub failed: bool,
    pub wrong_answers: u64,
    pub wrong_examples: Vec<String>,
    /// How often each error came, the commonest first. This covers the warm-up too.
    pub errors: Vec<(String, u64)>,
    pub generator: GeneratorHealth,
    pub warnings: Vec<String>,
    /// One table for each second.
    pub timeline: Vec<Table>,
}

/// Latencies are of successes alone, in ms from when each request was due.
#[derive(Clone, Debug, Serialize)]
pub struct Row {
    pub ok: u64,
    /// Successes that completed in the window, over its length.
    pub per_second: f64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
    /// The longest time without any success.
    pub longest_gap_ms: u64,
    #[serde(flatten)]
    pub misses: Misses,
}

#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    pub after: String,
    pub seconds: Range<u32>,
    pub latency: Table,
}

#[derive(Clone, Debug, Serialize)]
pub struct GeneratorHealth {
    /// How long after they were due or had arrived the generator dealt with things, at most.
    pub lag_p99_ms: f64,
    pub lag_max_ms: f64,
    pub busiest_thread_percent: f64,
}

impl Report {
    pub fn new(record: &Record) -> Report {
        Report::for_seconds(record, 0..record.duration)
    }

    pub fn for_seconds(record: &Record, seconds: Range<u32>) -> Report {
        let is_whole = record.parts.len() == record.part_count as usize && !record.is_unchecked;
        let jobs =
            record.remains.as_ref().filter(|_| is_whole).map(|left| record.account.judge(left));
        let tallies = record.tallies.values().flat_map(BTreeMap::values).flatten();
        let wrong_answers = tallies.map(|tally| tally.misses.wrong).sum();
        let generator = GeneratorHealth::new(record, &seconds);
        Report {
            load: record.load.clone(),
            regions: record.regions.clone(),
            connections: record.connections,
            latency: table(record, seconds.clone()),
            phases: phases(record, &seconds),
            faults: record.faults.clone(),
            jobs,
            failed: !record.wrong_examples.is_empty()
                || !record.account.taken_again.0.is_empty()
                || jobs.is_some_and(|jobs| jobs.duplicated + jobs.lost + jobs.invented > 0),
            wrong_answers,
            wrong_examples: record.wrong_examples.iter().cloned().collect(),
            errors: record.errors.commonest_first(),
            warnings: warnings(record, &generator),
            generator,
            timeline: seconds.clone().map(|second| table(record, second..second + 1)).collect(),
            seconds,
        }
    }

    /// The class that the load is about: bookings, pops, pickups or reads.
    pub fn main_class(&self) -> Option<Class> {
        self.latency.keys().next().copied()
    }
}

impl Row {
    pub(super) fn new(
        record: &Record,
        class: Class,
        region: Option<&str>,
        seconds: Range<u32>,
    ) -> Row {
        let sum = record.sum(class, region, seconds.clone());
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|it| sum.latencies.quantile_ms(it));
        let (mut gap, mut longest_gap_ms) = (0, 0);
        for second in seconds.clone() {
            let tally = record.sum(class, region, second..second + 1);
            for ms in 0..1000 {
                gap = if tally.was_active(ms) { 0 } else { gap + 1 };
                longest_gap_ms = longest_gap_ms.max(gap);
            }
        }
        let per_second = sum.completed as f64 / seconds.len().max(1) as f64;
        let (ok, misses) = (sum.latencies.count, sum.misses);
        Row { ok, per_second, p50_ms, p99_ms, p999_ms, max_ms, longest_gap_ms, misses }
    }
}

impl GeneratorHealth {
    fn new(record: &Record, seconds: &Range<u32>) -> GeneratorHealth {
        let mut lag = Histogram::default();
        record.during(&record.lag, seconds).for_each(|second| lag.add(second));
        let [lag_p99_ms, lag_max_ms] =
            [0.99, 1.0].map(|it| lag.quantile_ms(it).unwrap_or_default());
        GeneratorHealth {
            lag_p99_ms,
            lag_max_ms,
            busiest_thread_percent: 100.0 * record.busy_share,
        }
    }
}

fn table(record: &Record, seconds: Range<u32>) -> Table {
    let rows = |class| {
        let regions = record.regions.iter().map(|region| Some(region.as_str())).chain([None]);
        let row = |region| Row::new(record, class, region, seconds.clone());
        regions.map(|region| (region.unwrap_or(ALL).to_owned(), row(region))).collect()
    };
    record.tallies.keys().map(|&class| (class, rows(class))).collect()
}

/// A phase begins a second before its fault, since requests due then may still be in flight.
fn phases(record: &Record, seconds: &Range<u32>) -> Vec<Phase> {
    let mut starts = BTreeMap::from([(seconds.start, vec![])]);
    for mark in record.faults.iter().filter(|mark| seconds.contains(&mark.second)) {
        let start = mark.second.saturating_sub(1).max(seconds.start);
        starts.entry(start).or_default().push(format!("{} at {} s", mark.fault, mark.second));
    }
    let ends = starts.keys().skip(1).copied().chain([seconds.end]);
    let phase = |((&start, faults), end): ((&u32, &Vec<String>), u32)| Phase {
        after: faults.join(", "),
        seconds: start..end,
        latency: table(record, start..end),
    };
    if starts.len() > 1 { starts.iter().zip(ends).map(phase).collect() } else { Vec::new() }
}

fn warnings(record: &Record, generator: &GeneratorHealth) -> Vec<String> {
    let mut warnings = record.warnings.clone();
    if record.parts.len() < record.part_count as usize {
        let (have, all) = (record.parts.len(), record.part_count);
        warnings.push(format!("this is {have} of {all} parts; merge them all to account for jobs"));
    }
    if record.connections_failed > 0 {
        let reason = record.broken_examples.first().map_or("no answer", String::as_str);
        warnings.push(format!(
            "{} connections failed at the start ({reason})",
            record.connections_failed
        ));
    }
    if generator.lag_p99_ms > LAG_LIMIT_MS || record.busy_share > BUSY_LIMIT {
        warnings.push("the generator fell behind, so some of this latency is its own".into());
    }
    warnings
}

/// Milliseconds, to three or four figures.
pub(super) fn show_ms(ms: Option<f64>) -> String {
    match ms {
        None => "-".into(),
        Some(ms) if ms < 10.0 => format!("{ms:.2}"),
        Some(ms) if ms < 1000.0 => format!("{ms:.1}"),
        Some(ms) => format!("{ms:.0}"),
    }
}

impl Report {
    fn write_rows(&self, f: &mut fmt::Formatter, class: Class, table: &Table) -> fmt::Result {
        writeln!(
            f,
            "{:10}{:>9}{:>8}{:>8}{:>8}{:>8}{:>8}{:>8}{:>8}{:>8}{:>8}",
            class.name(),
            "per s",
            "p50 ms",
            "p99",
            "p99.9",
            "max",
            "gap",
            "nil",
            "refused",
            "unknown",
            "unsent"
        )?;
        for region in self.regions.iter().map(String::as_str).chain([ALL]) {
            let row = &table[&class][region];
            write!(f, "  {region:8}{:>9.0}", row.per_second)?;
            for ms in [row.p50_ms, row.p99_ms, row.p999_ms, row.max_ms] {
                write!(f, "{:>8}", show_ms(ms))?;
            }
            let Misses { nil, refused, unknown, unsent, .. } = row.misses;
            for count in [row.longest_gap_ms, nil, refused, unknown, unsent] {
                write!(f, " {count:>7}")?;
            }
            writeln!(f)?;
        }
        Ok(())
    }

    fn write_verdict(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if let Some(jobs) = self.jobs {
            let Verdict { pushed, popped, still_listed, unclaimed, in_doubt, .. } = jobs;
            writeln!(
                f,
                "jobs       {pushed} pushed, {popped} popped, {still_listed} still listed, {} saved without an acknowledgement",
                jobs.unacknowledged
            )?;
            writeln!(
                f,
                "           {} duplicated, {} lost, {} invented, {in_doubt} in doubt ({unclaimed} in the unclaimed ledger)",
                jobs.duplicated, jobs.lost, jobs.invented
            )?;
        }
        writeln!(f, "answers    {} wrong", self.wrong_answers)?;
        for example in &self.wrong_examples {
            writeln!(f, "           {example}")?;
        }
        for (error, count) in self.errors.iter().take(ERRORS_SHOWN) {
            writeln!(f, "error      {count} of {error}")?;
        }
        let GeneratorHealth { lag_p99_ms, lag_max_ms, busiest_thread_percent } = self.generator;
        writeln!(
            f,
            "generator  lag p99 {lag_p99_ms:.1} ms, max {lag_max_ms:.1} ms; busiest thread {busiest_thread_percent:.0}%"
        )?;
        for warning in &self.warnings {
            writeln!(f, "warning    {warning}")?;
        }
        if self.failed { writeln!(f, "FAILED") } else { Ok(()) }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}; {} s\n", self.load, self.seconds.len())?;
        for &class in self.latency.keys() {
            self.write_rows(f, class, &self.latency)?;
        }
        for Phase { after, seconds, latency } in &self.phases {
            let after = if after.is_empty() { "before any fault" } else { after };
            writeln!(f, "\nseconds {} to {}: {after}", seconds.start, seconds.end)?;
            for &class in latency.keys().filter(|&&class| class <= Class::Read) {
                self.write_rows(f, class, latency)?;
            }
        }
        writeln!(f)?;
        self.write_verdict(f)
    }
}
