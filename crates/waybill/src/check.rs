//! `waybill check`.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use std::{env, fs};

use anstream::{eprintln, print, println};
use anyhow::{Context, Result, ensure};
use check::keys::Keys;
use check::record::{self, MILLISECOND};
use check::{Kind, Local, Redis, Remote, Report, Route};
use clap::{Args, Subcommand};
use lab::Login;
use lab::system::Interrupt;

use crate::round_trips::RoundTripArgs;

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Command {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    whole: Whole,
}

#[derive(Subcommand)]
enum Step {
    /// Only run clients and record them, while someone else breaks the cluster
    Record(Record),
    /// Judge the records of one run, from one machine or several
    Judge(Judge),
}

#[derive(Args)]
struct Whole {
    /// Decides the faults and what the clients send [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// For how long new faults begin
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Instead take each fault to each region, one at a time
    #[arg(long, conflicts_with = "duration")]
    tour: bool,
    /// Only these faults [default: all]
    #[arg(long, value_delimiter = ',', value_name = "KIND,...")]
    faults: Option<Vec<Kind>>,
    /// No faults at all
    #[arg(long, conflicts_with_all = ["faults", "tour"])]
    calm: bool,
    /// Meanwhile keep moving the clients' slots between the shards, and cancel some of the moves
    /// [default: with several shards, except on a tour]
    #[arg(long, conflicts_with = "redis")]
    moves: bool,
    /// Leave every slot where it is
    #[arg(long, conflicts_with = "moves")]
    no_moves: bool,
    /// Run FLUSHALL all the time, with the only clients that can be judged beside it
    #[arg(long, conflicts_with_all = ["redis", "moves"])]
    flush: bool,
    #[arg(long, default_value_t = 3)]
    shards: usize,
    /// Give the cluster a fifth voter that keeps only the log, and add the faults that need it
    #[arg(long, conflicts_with = "redis")]
    log_only: bool,
    /// Clients of 23 kinds; a quarter as many again only pop, for the timings
    #[arg(long, default_value_t = 184)]
    clients: usize,
    /// How the clients reach their keys
    #[arg(long, default_value = "both")]
    route: Route,
    #[command(flatten)]
    rtt: RoundTripArgs,
    #[command(flatten)]
    wan: lab::local::Wan,
    /// The cluster's first port [default: any free ones]
    #[arg(long)]
    port: Option<u16>,
    /// A line to add to the cluster file; may be repeated
    #[arg(long, value_name = "LINE")]
    set: Vec<String>,
    /// Check redis-server with asynchronous replicas instead, reading from these
    #[arg(long, value_name = "READS")]
    redis: Option<Redis>,
    /// An empty folder for the record, the timeline and the logs [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Keep the record and the nodes' disks even if the check passes
    #[arg(long)]
    keep: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
struct Record {
    /// The cluster's nodes.json
    #[arg(long, value_name = "FILE")]
    nodes: PathBuf,
    /// A word for this run's keys: new to the cluster, and the same on every recording machine
    #[arg(long, value_name = "NAME")]
    run: String,
    /// Where the record goes
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Clients of 23 kinds; a quarter as many again only pop, for the timings
    #[arg(long, default_value_t = 184)]
    clients: usize,
    /// How the clients reach their keys
    #[arg(long, default_value = "both")]
    route: Route,
    /// The region in which these clients are at home; some still visit the others [default: all]
    #[arg(long)]
    region: Option<String>,
    /// The cluster's shards [default: the number of nodes in one region]
    #[arg(long)]
    shards: Option<usize>,
    #[command(flatten)]
    login: Login,
}

#[derive(Args)]
struct Judge {
    /// The records, and any file that lists the faults
    #[arg(required = true, value_name = "RECORD")]
    records: Vec<PathBuf>,
    /// First read the final state from these nodes, and save it beside the first record
    #[arg(long, value_name = "FILE")]
    nodes: Option<PathBuf>,
    /// How far apart the recording machines' clocks may be
    #[arg(long, value_name = "MS", default_value_t = 25)]
    clock_slack: u64,
    /// Draw the faults and the latency here
    #[arg(long, value_name = "FILE.svg")]
    timeline: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    login: Login,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self.step {
            None => self.whole.run(),
            Some(Step::Record(record)) => record.run().map(|()| ExitCode::SUCCESS),
            Some(Step::Judge(judge)) => judge.run(),
        }
    }
}

impl Whole {
    fn run(self) -> Result<ExitCode> {
        let seed = self.seed.unwrap_or_else(|| RandomState::new().hash_one(0) % 1_000_000_000);
        let dir = match self.dir {
            Some(dir) => dir,
            None => tempfile::Builder::new().prefix("waybill-check-").tempdir()?.keep(),
        };
        eprintln!("Seed {seed}, in {}", dir.display());
        // A tour times each fault alone, and a move would add its own waits.
        let can_move = self.shards > 1 && self.redis.is_none() && !self.tour && !self.flush;
        let check = Local {
            dir: dir.clone(),
            program: env::current_exe()?,
            seed,
            shards: self.shards,
            log_only: self.log_only,
            port: self.port,
            rtt: self.rtt.local()?,
            wan: self.wan,
            settings: self.set,
            clients: self.clients,
            route: self.route,
            duration: self.duration,
            faults: if self.calm { Some(Vec::new()) } else { self.faults },
            tour: self.tour,
            moves: self.moves || can_move && !self.no_moves,
            flushes: self.flush,
            redis: self.redis,
            interrupt: Interrupt::on_signals()?,
        };
        let began = Instant::now();
        let report = check.run(&|what| eprintln!("{:>5} s  {what}", began.elapsed().as_secs()))?;
        if report.passed && !self.keep {
            fs::remove_file(dir.join("record.jsonl"))?;
            fs::remove_dir_all(dir.join("cluster/data"))?;
        }
        eprintln!("Timeline: {}\n", dir.join("timeline.svg").display());
        print(&report, self.json)
    }
}

impl Record {
    fn run(self) -> Result<()> {
        let is_word = self.run.chars().all(|letter| letter.is_alphanumeric() || letter == '-');
        ensure!(is_word, "name the run with letters, digits and dashes");
        let nodes = lab::read_nodes(&self.nodes)?;
        let regions = BTreeSet::from_iter(nodes.iter().map(|node| &node.region)).len();
        let shards = self.shards.unwrap_or(nodes.len() / regions).max(1);
        let remote = Remote { nodes, keys: Keys { run: self.run, shards }, login: self.login };
        remote.record(
            &self.out,
            self.clients,
            self.route,
            self.region,
            self.duration,
            &Interrupt::on_signals()?,
        )
    }
}

impl Judge {
    fn run(mut self) -> Result<ExitCode> {
        if let Some(nodes) = &self.nodes {
            let header = self.records.iter().find_map(|path| record::read_header(path));
            let keys = header.context("none of these files is a record of clients")?.keys;
            let path = self.records[0].with_file_name(format!("{}.final", keys.run));
            eprintln!("Reading the final state into {}", path.display());
            Remote { nodes: lab::read_nodes(nodes)?, keys, login: self.login }.settle(&path)?;
            self.records.retain(|record| *record != path);
            self.records.push(path);
        }
        let slack = self.clock_slack * MILLISECOND;
        print(&check::judge_files(&self.records, slack, self.timeline.as_deref())?, self.json)
    }
}

fn print(report: &Report, as_json: bool) -> Result<ExitCode> {
    match as_json {
        true => println!("{}", serde_json::to_string_pretty(report)?),
        false => print!("{report}"),
    }
    Ok(if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
