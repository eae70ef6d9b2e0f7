//! The command line of the drills.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use anstream::println;
use clap::Args;

use super::{Drill, Report};
use crate::seeds::sweep;

/// Overload one shard of finite nodes, or one of its nodes, and judge how far the trouble spreads
#[derive(Args)]
pub struct Overload {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 64)]
    seeds: u64,
    /// Run only those of them whose description has this text, such as `busy` or `Inbound`
    #[arg(long, default_value = "")]
    only: String,
    /// For how many seconds the overload lasts
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u64).range(3..))]
    seconds: u64,
    /// Run this one seed, and print the state of the hot shard's replicas as it goes
    #[arg(long, value_name = "SEED")]
    replay: Option<u64>,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
}

impl Overload {
    pub fn run(self) -> ExitCode {
        let seeds = self.replay.map_or(self.from..self.from + self.seeds, |seed| seed..seed + 1);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let is_traced = self.replay.is_some();
        let run = |seed| {
            let drill = Drill { length: Duration::from_secs(self.seconds), ..Drill::draw(seed) };
            let drill = Some(drill).filter(|it| it.to_string().contains(&self.only));
            let judge = |drill: Drill| {
                let report = drill.run(is_traced)?;
                Ok((format!("{:<50}{report}", drill.to_string()), report.verdicts()))
            };
            drill.map(judge).transpose()
        };
        let mut broken = BTreeMap::new();
        let collect = |outcome: Option<(String, Vec<crate::Violation>)>| {
            let Some((line, verdicts)) = outcome else { return };
            let promises = Vec::from_iter(verdicts.iter().map(|it| it.promise));
            println!("{line}  {}", promises.join(", "));
            verdicts.iter().filter(|_| is_traced).for_each(|it| println!("{it}"));
            promises.into_iter().for_each(|it| *broken.entry(it).or_insert(0) += 1);
        };
        println!("{:<50}{}", "", Report::HEADING);
        let verdict: Result<(), (u64, crate::Violation)> =
            sweep(seeds, self.threads.unwrap_or(cores), run, collect);
        match verdict {
            Ok(()) if broken.is_empty() => return ExitCode::SUCCESS,
            Ok(()) => println!("broken: {broken:?}\nsee why with --replay SEED"),
            Err((seed, violation)) => println!("seed {seed} breaks {violation}"),
        }
        ExitCode::FAILURE
    }
}
