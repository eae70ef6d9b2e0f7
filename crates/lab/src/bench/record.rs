//! All that a run measured, in a form that can be saved and merged with other generators' records.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use monitor::histogram::Histogram;
use serde::{Deserialize, Serialize};

use super::jobs::{Account, Remains};
use super::pool::Measurements;
use super::tally::{Class, Errors, Tally};

const EXAMPLES_MAX: usize = 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    pub(super) load: String,
    pub(super) run: u64,
    pub(super) parts: BTreeSet<u32>,
    pub(super) part_count: u32,
    pub(super) warmup: u32,
    pub(super) duration: u32,
    pub(super) regions: Vec<String>,
    /// The tallies by class, region and second since the warm-up began.
    pub(super) tallies: BTreeMap<Class, BTreeMap<String, Vec<Tally>>>,
    /// How late the generator was, by second since the warm-up began.
    pub(super) lag: Vec<Histogram>,
    /// The share of its time that the busiest generator thread worked.
    pub(super) busy_share: f64,
    pub(super) connections: usize,
    pub(super) connections_failed: usize,
    pub(super) faults: Vec<FaultMark>,
    pub(super) wrong_examples: BTreeSet<String>,
    pub(super) broken_examples: BTreeSet<String>,
    #[serde(default)]
    pub(super) errors: Errors,
    pub(super) account: Account,
    pub(super) remains: Option<Remains>,
    /// Some part could not read its remains.
    #[serde(default)]
    pub(super) is_unchecked: bool,
    /// Whatever makes the numbers less than they seem.
    pub(super) warnings: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultMark {
    /// The second of the measurement in which the fault came.
    pub second: u32,
    pub fault: String,
}

impl Record {
    pub fn load(path: &Path) -> Result<Record> {
        let read = || -> Result<Record> { Ok(serde_json::from_slice(&fs::read(path)?)?) };
        read().with_context(|| format!("cannot read the record {}", path.display()))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        fs::write(path, serde_json::to_vec(self)?).with_context(|| format!("cannot write {path:?}"))
    }

    pub fn duration(&self) -> u32 {
        self.duration
    }

    /// Joins the parts of one run.
    pub fn merged(parts: Vec<Record>) -> Result<Record> {
        let mut parts = parts.into_iter();
        let mut whole = parts.next().context("no generator finished")?;
        parts.try_for_each(|part| whole.merge(part))?;
        Ok(whole)
    }

    /// Adds another part of the same run.
    pub fn merge(&mut self, other: Record) -> Result<()> {
        let identity = |r: &Record| (r.run, r.part_count, r.warmup, r.duration, r.load.clone());
        ensure!(identity(self) == identity(&other), "these records are not parts of one run");
        ensure!(self.parts.is_disjoint(&other.parts), "part {:?} is given twice", other.parts);
        self.parts.extend(other.parts);
        for region in other.regions {
            if !self.regions.contains(&region) {
                self.regions.push(region);
            }
        }
        for (&class, regions) in &other.tallies {
            for (region, seconds) in regions {
                for (second, tally) in seconds.iter().enumerate() {
                    self.tally_mut(class, region, second).add(tally);
                }
            }
        }
        for (second, lag) in other.lag.iter().enumerate() {
            grow_to(&mut self.lag, second).add(lag);
        }
        self.busy_share = self.busy_share.max(other.busy_share);
        self.connections += other.connections;
        self.connections_failed += other.connections_failed;
        self.faults.extend(other.faults);
        self.add_examples(other.wrong_examples, other.broken_examples);
        self.errors.add(other.errors);
        self.account.add(&other.account);
        self.is_unchecked |= other.is_unchecked;
        if let Some(theirs) = other.remains {
            self.remains.get_or_insert_default().add(theirs);
        }
        self.warnings.extend(other.warnings);
        Ok(())
    }

    pub(super) fn add(&mut self, measured: Measurements) {
        for ((class, region, second), tally) in measured.tallies {
            // A job from a machine whose clock is far ahead must not size the timeline.
            let second = second.min((self.warmup + self.duration) as usize);
            self.tally_mut(class, &self.regions[region].clone(), second).add(&tally);
        }
        for (second, lag) in measured.lag {
            grow_to(&mut self.lag, second).add(&lag);
        }
        self.add_examples(measured.wrong, measured.broken);
        self.errors.add(measured.errors);
    }

    fn add_examples(&mut self, wrong: BTreeSet<String>, broken: BTreeSet<String>) {
        for (kept, new) in [(&mut self.wrong_examples, wrong), (&mut self.broken_examples, broken)]
        {
            let room = EXAMPLES_MAX.saturating_sub(kept.len());
            kept.extend(new.into_iter().take(room));
        }
    }

    fn tally_mut(&mut self, class: Class, region: &str, second: usize) -> &mut Tally {
        grow_to(
            self.tallies.entry(class).or_default().entry(region.to_owned()).or_default(),
            second,
        )
    }

    /// The class that the load is about.
    pub(super) fn main_class(&self) -> Option<Class> {
        self.tallies.keys().next().copied()
    }

    /// The sum over one region or all, and over some seconds of the measurement.
    pub(super) fn sum(&self, class: Class, region: Option<&str>, seconds: Range<u32>) -> Tally {
        let mut sum = Tally::default();
        for (name, tallies) in self.tallies.get(&class).into_iter().flatten() {
            if region.is_none_or(|region| region == name) {
                self.during(tallies, &seconds).for_each(|tally| sum.add(tally));
            }
        }
        sum
    }

    pub(super) fn during<'a, T>(
        &self,
        by_second: &'a [T],
        seconds: &Range<u32>,
    ) -> impl Iterator<Item = &'a T> {
        by_second.iter().skip((self.warmup + seconds.start) as usize).take(seconds.len())
    }
}

fn grow_to<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if items.len() <= index {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}
