//! The command line of the cluster simulator.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Instant;

use anstream::println;
use clap::Args;

use super::Plan;
use super::adversary::{self, Weather};
use super::judge::Tally;
use super::operator::{self, Deed};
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
    /// Give every seed cluster clients, and several nodes in each region
    #[arg(long)]
    redirects: bool,
    /// Give every seed publishers and subscribers
    #[arg(long, conflicts_with = "redirects")]
    pubsub: bool,
    /// Put every seed's workload in a database other than 0
    #[arg(long, conflicts_with = "pubsub", conflicts_with = "redirects")]
    database: bool,
    /// Give every seed queues in sets and sorted sets
    #[arg(long, conflicts_with_all = ["redirects", "pubsub", "database"])]
    sets: bool,
    /// Send some of every seed's writes from within scripts
    #[arg(long, conflicts_with = "pubsub")]
    scripts: bool,
    /// Move slots between the shards throughout every seed
    #[arg(long)]
    moves: bool,
    /// Send all but the shortest writes in fragments. Use it with --weather stormy
    #[arg(long)]
    uploads: bool,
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
        let choose_workload: fn(&mut Plan) = match self {
            Faults { redirects: true, .. } => Plan::favour_redirects,
            Faults { database: true, .. } => Plan::use_a_database,
            Faults { pubsub: true, .. } => Plan::add_subscribers,
            Faults { sets: true, .. } => Plan::add_sets,
            _ => |_| {},
        };
        let alter = |plan: &mut Plan| {
            if self.moves {
                plan.add_moves();
            }
            if self.scripts {
                plan.add_scripts();
            }
            choose_workload(plan);
            if self.uploads {
                plan.shrink_uploads();
            }
        };
        let is_traced = self.replay.is_some();
        let run = |seed| match adversary::run_altered(seed, self.weather, is_traced, alter) {
            Err(violation) if self.keep_going => {
                println!("seed {seed} breaks {violation}");
                Ok(Err(violation.promise))
            }
            verdict => verdict.map(Ok),
        };
        let collect = |result| match result {
            Ok(tally) => total += tally,
            Err(promise) => *broken.entry(promise).or_insert(0) += 1,
        };
        match sweep(seeds, self.threads.unwrap_or(cores), run, collect) {
            Ok(()) if broken.is_empty() => {
                println!("clean in {:.0?}: {total:?}", began.elapsed());
                return ExitCode::SUCCESS;
            }
            Ok(()) => {
                println!("broken in {:.0?}: {broken:?}; the rest: {total:?}", began.elapsed())
            }
            Err((seed, violation)) => {
                println!("seed {seed} breaks {violation}\nsee why with --replay {seed}");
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
