//! The command line of the cluster simulator.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anstream::println;
use clap::Args;

use super::adversary::{self, Weather};
use super::features::Coverage;
use super::judge::Tally;
use super::operator::{self, Deed};
use super::{Features, Verdict};
use crate::seeds::sweep;

/// Attack a whole cluster with seeded faults, and judge what its clients saw
#[derive(Args)]
pub struct Faults {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// Run this one seed, and print all that happens
    #[arg(long, value_name = "SEED")]
    replay: Option<u64>,
    /// [default: each seed chooses]
    #[arg(long, value_enum)]
    weather: Option<Weather>,
    #[command(flatten)]
    forced: Features,
    /// Give every seed the forced features and no others
    #[arg(long)]
    only: bool,
    /// Go on after a seed fails, and list them all
    #[arg(long)]
    keep_going: bool,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
}

impl Faults {
    pub fn run(self) -> ExitCode {
        let seeds = self.replay.map_or(self.from..self.from + self.seeds, |seed| seed..seed + 1);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (began, mut total, mut broken) = (Instant::now(), Tally::default(), BTreeMap::new());
        let (mut coverage, mut slowest) = (Coverage::default(), (Duration::ZERO, 0));
        let features =
            |seed| if self.only { self.forced } else { self.forced | Features::draw(seed) };
        let is_traced = self.replay.is_some();
        let run = |seed| {
            let began = Instant::now();
            match adversary::run_with(seed, self.weather, is_traced, features(seed)) {
                Err(violation) if !self.keep_going => Err(violation),
                verdict => Ok((seed, began.elapsed(), verdict)),
            }
        };
        let collect = |(seed, took, verdict): (_, _, Verdict<_>)| {
            slowest = slowest.max((took, seed));
            match verdict {
                Ok((tally, exercised)) => {
                    total += tally;
                    coverage.add(features(seed), exercised);
                }
                Err(violation) => {
                    println!("seed {seed} ({:?}) breaks {violation}", features(seed));
                    *broken.entry(violation.promise).or_insert(0) += 1;
                }
            }
        };
        let verdict = sweep(seeds, self.threads.unwrap_or(cores), run, collect);
        if verdict.is_ok() {
            println!("{coverage}\nslowest: seed {} in {:.0?}", slowest.1, slowest.0);
        }
        match verdict {
            Ok(()) if broken.is_empty() => {
                println!("clean in {:.0?}: {total:?}", began.elapsed());
                return ExitCode::SUCCESS;
            }
            Ok(()) => {
                let took = began.elapsed();
                println!("broken in {took:.0?}: {broken:?}; the rest: {total:?}");
            }
            Err((seed, violation)) => {
                let flags = features(seed);
                println!("seed {seed} breaks {violation}\nsee why with --replay {seed} {flags:?}");
            }
        }
        ExitCode::FAILURE
    }
}

/// Found one shard of a running cluster anew, and judge what its clients see afterwards
#[derive(Args)]
pub struct Foundings {
    /// How many seeds to run
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// Run this one seed, and print all that happens
    #[arg(long, value_name = "SEED")]
    replay: Option<u64>,
    /// [default: each seed chooses]
    #[arg(long, value_enum)]
    deed: Option<Deed>,
    /// Have shards keep the sessions of an earlier founding, to see it caught
    #[cfg(feature = "mutations")]
    #[arg(long)]
    without_session_restarts: bool,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
}

impl Foundings {
    pub fn run(self) -> ExitCode {
        let seeds = self.replay.map_or(0..self.seeds, |seed| seed..seed + 1);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let options = operator::Options {
            deed: self.deed,
            trace: self.replay.is_some(),
            #[cfg(feature = "mutations")]
            without_session_restarts: self.without_session_restarts,
            #[cfg(not(feature = "mutations"))]
            without_session_restarts: false,
        };
        let (began, mut total) = (Instant::now(), operator::Tally::default());
        let run = |seed| operator::run(seed, options);
        match sweep(seeds, self.threads.unwrap_or(cores), run, |tally| total += tally) {
            Ok(()) => {
                println!("clean in {:.0?}: {total:?}", began.elapsed());
                ExitCode::SUCCESS
            }
            Err((seed, violation)) => {
                println!("seed {seed} breaks {violation}\nsee why with --replay {seed}");
                ExitCode::FAILURE
            }
        }
    }
}
