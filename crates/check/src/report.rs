//! What a check found, as text and as JSON.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use crate::history::History;
use crate::judge::timing::{self, POP_TARGET, Pops, Timings};
use crate::judge::{self, Status, Tally, Verdict, Verdicts};
use crate::record::{MILLISECOND, Micros};

#[derive(Debug, Serialize)]
pub struct Report {
    /// No promise was broken, and none went untested.
    pub passed: bool,
    pub seconds: f64,
    pub clients: u32,
    pub operations: usize,
    pub verdicts: Verdicts,
    pub pushes: Tally,
    pub timings: Timings,
    pub notes: Vec<String>,
}

impl Report {
    /// `slack` is how far apart the recorders' clocks may be.
    pub fn new(history: &History, slack: Micros) -> Report {
        let judgement = judge::judge(history, slack);
        let verdicts = judgement.verdicts;
        let failing = [Status::Broken, Status::Untested];
        let told = history.stories.iter().flat_map(|(story, _)| &story.batches);
        Report {
            passed: failing.iter().all(|&status| verdicts.with_status(status).is_empty()),
            seconds: history.seconds(history.ended),
            clients: history.clients,
            operations: history.ops.len() + told.map(|batch| batch.calls.len()).sum::<usize>(),
            verdicts,
            pushes: judgement.tally,
            timings: timing::measure(history),
            notes: history.notes.clone(),
        }
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Report { clients, operations, seconds, .. } = self;
        writeln!(f, "{}", self.timings)?;
        self.notes.iter().try_for_each(|note| writeln!(f, "Note: {note}\n"))?;
        self.verdicts.0.iter().try_for_each(|verdict| write!(f, "{verdict}"))?;
        let Tally { pushed, popped, listed, unclaimed, lost, duplicated } = self.pushes;
        writeln!(
            f,
            "\n{pushed} acknowledged pushes: {popped} popped, {listed} still listed, {unclaimed} \
             unclaimed, {lost} lost, {duplicated} duplicated."
        )?;
        let result = match self.verdicts.with_status(Status::Broken).len() {
            0 if self.passed => "PASSED",
            0 => "INCONCLUSIVE, the run exercised too little",
            _ => "FAILED",
        };
        let faults = self.timings.faults.len();
        writeln!(
            f,
            "{result}: {operations} operations of {clients} clients in {seconds:.0} s, {faults} faults."
        )
    }
}

impl Display for Verdict {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let (name, meaning) = self.promise.words();
        let status = match self.status() {
            Status::Held => "held",
            Status::Broken => "BROKEN",
            Status::Untested => "UNTESTED",
            Status::NotJudged => {
                return writeln!(f, "{:9}{name:14}nothing on record bears on it", "-");
            }
        };
        let evidence = self.evidence.iter().map(|seen| match seen.count < seen.needed {
            true => format!("{} {} (needs {})", seen.count, seen.what, seen.needed),
            false => format!("{} {}", seen.count, seen.what),
        });
        writeln!(f, "{status:9}{name:14}{meaning}")?;
        writeln!(f, "{:23}{}", "", Vec::from_iter(evidence).join(", "))?;
        for example in &self.examples {
            writeln!(f, "    ! {}", example.replace('\n', "\n      "))?;
        }
        match self.breaches - self.examples.len() {
            0 => Ok(()),
            more => writeln!(f, "    ! and {more} more"),
        }
    }
}

impl Display for Timings {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let target = POP_TARGET / MILLISECOND;
        writeln!(
            f,
            "Slowest pop at other nodes in ms, +failed pops; * is over the {target} ms target."
        )?;
        writeln!(
            f,
            "{:>7}  {:32}{:>11}{:>11}{:>14}",
            "at", "fault", "during", "rejoin", "other shards"
        )?;
        writeln!(f, "{:>7}  {:32}{:>11}", "", "none", self.calm)?;
        for fault in &self.faults {
            write!(f, "{:>5.0} s  {:32}", fault.at_seconds, fault.fault)?;
            match fault.is_alone {
                true => write!(
                    f,
                    "{:>11}{:>11}{:>14}",
                    fault.elsewhere, fault.rejoin, fault.other_shards
                )?,
                false => write!(f, "{:>11}{:25}", "overlaps", "")?,
            }
            writeln!(f, "  {}", fault.remark)?;
        }
        writeln!(f, "{} of {} held writes got TRYAGAIN or UNKNOWN.", self.held_failures, self.held)
    }
}

impl Display for Pops {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let mark = if self.slowest_micros > POP_TARGET { "*" } else { "" };
        let slowest = self.slowest_micros / MILLISECOND;
        f.pad(&match (self.count, self.failed) {
            (0, _) => "-".to_owned(),
            (_, 0) => format!("{mark}{slowest}"),
            (_, failed) => format!("{mark}{slowest} +{failed}"),
        })
    }
}
