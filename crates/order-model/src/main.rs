//! A randomized model of one shard's ordering protocol. `README.md` says what it covers.
//!
//! The code keeps the short names of a specification: `n` replicas, a majority of `q`, this replica
//! `r` and a peer `p`; lane `j`, term `k`, seq `s` and ballot `b`. A *beat* is a heartbeat.

#![allow(clippy::needless_range_loop, reason = "indices are replicas, lanes and terms")]

mod check;
mod replica;
mod rules;
mod world;

use std::ops::Range;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use clap::{Parser, ValueEnum};
use rules::{ALL, Off};
use world::World;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Mode {
    /// Fail on a broken promise or lemma
    Check,
    /// Switch off each rule in turn, or those named, and find a seed that breaks a promise
    Mutate,
    /// Print all that happens in the seed given by --from
    Trace,
    /// Play the two start-up schedules that are written by hand
    Script,
    /// List the switches
    Switches,
}

/// Attack a model of the ordering protocol with seeded faults
#[derive(Parser)]
struct Args {
    mode: Mode,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(3..=5))]
    replicas: u8,
    #[arg(long, default_value_t = 1)]
    from: u64,
    #[arg(long, default_value_t = 100_000)]
    seeds: u64,
    /// Switches, each to be tried alone
    #[arg(long, value_delimiter = ',', value_parser = ALL.map(|(name, _)| name))]
    off: Vec<String>,
    /// How many continuations to try after a broken lemma [default: 0 for check, or else 300]
    #[arg(long)]
    dig: Option<u32>,
    /// Let an envelope be saved by its owner and a partner, and let crashes leave last words
    #[arg(long)]
    pairs: bool,
    /// Ignore seeds in which the shard merely stops
    #[arg(long)]
    safety_only: bool,
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

impl Args {
    fn dig(&self) -> u32 {
        self.dig.unwrap_or(if self.mode == Mode::Check { 0 } else { 300 })
    }

    fn world(&self, seed: u64, switch: Option<&str>, trace: bool) -> World {
        let mut world = World::new(self.replicas.into(), seed, Off::new(switch), trace);
        world.pairs = self.pairs;
        world
    }

    /// Runs seeds in order until one fails. Returns a line for `results.txt`, as an error if so.
    fn search(&self, switch: Option<&str>, seeds: Range<u64>) -> Result<String, String> {
        let (next, end) = (AtomicU64::new(seeds.start), AtomicU64::new(seeds.end));
        let (failures, totals) = (Mutex::new(Vec::new()), [0; 7].map(AtomicU64::new));
        let work = || {
            let seeds = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            for seed in seeds.take_while(|&seed| seed < end.load(Relaxed)) {
                let mut world = self.world(seed, switch, false);
                world.run(self.dig());
                let commits = world.g.order.len() as u64;
                let (g, disks) = (&world.g, world.disks_lost);
                let counts = [1, commits, g.seals, g.starts, disks, g.pairings, g.encores];
                totals.iter().zip(counts).for_each(|(sum, it)| _ = sum.fetch_add(it, Relaxed));
                if let Some(error) = world.error.filter(|it| !(self.safety_only && it.0 == "stuck"))
                {
                    end.fetch_min(seed, Relaxed);
                    failures.lock().unwrap().push((seed, error));
                }
            }
        };
        std::thread::scope(|scope| (0..self.threads).for_each(|_| _ = scope.spawn(work)));
        let label = format!("{:16} n={}", switch.unwrap_or("final rules"), self.replicas);
        if let Some((seed, (kind, detail))) = failures.into_inner().unwrap().into_iter().min() {
            return Err(format!("{label} CAUGHT seed {seed} {kind}: {detail}"));
        }
        let [runs, commits, seals, starts, disks, pairings, encores] =
            totals.map(AtomicU64::into_inner);
        let of_pairs = match self.pairs {
            true => format!(", {pairings} saved by a pair, {encores} restarts in an outage"),
            false => String::new(),
        };
        Ok(format!(
            "{label} clean: {runs} schedules, {commits} commits, {seals} seals, {starts} starts, \
             {disks} disks lost{of_pairs}"
        ))
    }
}

/// Plays both schedules, and returns a line for each.
fn play_scripts(switch: Option<&str>) -> [String; 2] {
    [("stale answers", true), ("reused boot", false)].map(|(name, is_stale)| {
        let mut world = World::new(4, 1, Off::new(switch), false);
        world.script(is_stale);
        format!("{:16} {name:14} {:?}", switch.unwrap_or_default(), world.error)
    })
}

fn main() -> ExitCode {
    let args = Args::parse();
    let switches = match args.mode {
        _ if !args.off.is_empty() => Vec::from_iter(args.off.iter().map(|it| Some(it.as_str()))),
        Mode::Mutate => {
            let names = ALL.iter().map(|it| it.0).filter(|it| it.starts_with("p_") == args.pairs);
            names.map(Some).collect()
        }
        _ => vec![None],
    };
    for switch in switches {
        match args.mode {
            Mode::Check | Mode::Mutate => {
                let verdict = args.search(switch, args.from..args.from + args.seeds);
                println!("{}", verdict.as_ref().unwrap_or_else(|line| line));
                if verdict.is_err() && args.mode == Mode::Check {
                    return ExitCode::FAILURE;
                }
            }
            Mode::Trace => {
                args.world(args.from, switch, true).run(args.dig());
            }
            Mode::Script => println!("{}", play_scripts(switch).join("\n")),
            Mode::Switches => ALL.iter().for_each(|(name, what)| println!("{name:16} {what}")),
        }
    }
    ExitCode::SUCCESS
}

#[cfg(test)]
mod tests {
    use super::*;

    const RESULTS: &str = include_str!("../results.txt");

    fn args(line: &str) -> Args {
        Args::parse_from(format!("model {line} --threads 2").split(' '))
    }

    #[test]
    fn the_rules_hold() {
        for replicas in 3..=5 {
            args(&format!("check --replicas {replicas}")).search(None, 1..1001).unwrap();
        }
        args("check --pairs").search(None, 1..1001).unwrap();
    }

    #[test]
    fn every_recorded_failure_still_happens() {
        let mut flags = "";
        for line in RESULTS.lines() {
            if let Some(heading) = line.strip_prefix("## ") {
                flags = heading.split_once(": ").unwrap().1;
            } else if let [switch, replicas, "CAUGHT", _, seed, ..] =
                Vec::from_iter(line.split_whitespace())[..]
            {
                let args = args(&format!("{flags} --replicas {}", &replicas["n=".len()..]));
                let seed: u64 = seed.parse().unwrap();
                assert_eq!(args.search(Some(switch), seed..seed + 1), Err(line.into()));
            }
        }
    }

    #[test]
    fn the_scripts_end_as_recorded() {
        for switch in [Some("t_start_stale"), Some("t_start"), Some("confirm"), None] {
            assert!(RESULTS.contains(&play_scripts(switch).join("\n")));
        }
    }
}
