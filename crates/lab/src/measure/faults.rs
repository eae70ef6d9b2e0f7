//! `waybill measure faults`.

use anstream::println;
use anyhow::{Result, ensure};
use clap::builder::PossibleValuesParser;

use super::rig::Rig;
use crate::bench::{ALL, Class, Report, Row};
use crate::system::Interrupt;

/// The region in which the faults strike.
const HURT: &str = "eu";

/// A name, the faults, and what ends them.
const FAULTS: [(&str, &[&str], &[&str]); 15] = [
    ("none", &[], &[]),
    ("kill", &["kill eu-0"], &["start eu-0"]),
    ("stop", &["stop eu-0"], &["start eu-0"]),
    ("pause", &["pause eu-0"], &["resume eu-0"]),
    ("empty-disk", &["kill eu-0", "wipe eu-0"], &["start eu-0"]),
    ("slow-disk", &["disk eu-0 slow"], &["disk eu-0 sound"]),
    ("hung-disk", &["disk eu-0 hung"], &["disk eu-0 sound"]),
    ("full-disk", &["disk eu-0 full"], &["disk eu-0 sound"]),
    ("full-disks", &["disk all full"], &["disk all sound"]),
    ("strand", &["strand eu-0"], &["heal"]),
    ("cut-link", &["cut eu us-east"], &["heal"]),
    ("one-link", &["cut eu us-east", "cut eu us-west"], &["heal"]),
    ("cut-region", &["cut eu"], &["heal"]),
    ("kill-region", &["kill eu"], &["start eu"]),
    ("kill-all", &["kill all", "start all"], &[]),
];

/// What each fault costs the whole job: the table of docs/operations.md
///
/// Each runs on a fresh cluster of three shards, whose queue is on the node that is struck. The fault lasts
/// 5 s, and the load goes on for 5 s after it. Times are in ms, of the slowest request that succeeded.
#[derive(clap::Args)]
pub struct Faults {
    /// [default: all]
    #[arg(value_name = "NAME", value_parser = PossibleValuesParser::new(FAULTS.map(|it| it.0)))]
    names: Vec<String>,
    #[command(flatten)]
    rig: Rig,
}

impl Faults {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        println!("| Fault | Write elsewhere | Read | Failed | Write in {HURT} | Read | Failed |");
        let is_wanted =
            |name: &str| self.names.is_empty() || self.names.iter().any(|it| it == name);
        for (name, faults, repairs) in FAULTS.into_iter().filter(|it| is_wanted(it.0)) {
            let trial = self.rig.up("--shards 3 --deep-faults", interrupt)?;
            let tag = crate::local::key_in_shard("jobs", 0, 3);
            let mut load = format!("whole-job --hot-tag {tag} --duration 11");
            for (second, steps) in [(1, faults), (6, repairs)] {
                load.extend(steps.iter().map(|step| format!(" --fault '{second}:{step}'")));
            }
            let report = trial.load(&load)?.report()?;
            ensure!(
                !report.failed,
                "under `{name}`, a job was lost or doubled, or an answer was wrong"
            );
            let elsewhere = cells(&report, |region| ![HURT, ALL].contains(&region));
            println!("| {name} | {elsewhere} | {} |", cells(&report, |region| region == HURT));
        }
        Ok(())
    }
}

fn cells(report: &Report, is_meant: impl Fn(&str) -> bool) -> String {
    let rows = |classes: &[Class]| -> Vec<&Row> {
        let tables = classes.iter().filter_map(|class| report.latency.get(class));
        tables.flatten().filter(|(region, _)| is_meant(region)).map(|(_, row)| row).collect()
    };
    let slowest = |classes| rows(classes).iter().filter_map(|it| it.max_ms).fold(0.0, f64::max);
    let requests = rows(&[Class::Push, Class::Pickup, Class::Read, Class::Booked]);
    let failed: u64 =
        requests.iter().map(|it| it.misses.refused + it.misses.unknown + it.misses.unsent).sum();
    format!(
        "{:.0} | {:.0} | {failed}",
        slowest(&[Class::Push, Class::Write]),
        slowest(&[Class::Read])
    )
}
