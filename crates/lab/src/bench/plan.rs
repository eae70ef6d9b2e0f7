//! What to run: the options of `waybill bench`.

use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum, value_parser};

use super::connection::Wait;
use super::recipe::{Claim, Recipe};
use super::taking::Taking;
use crate::Login;
use crate::local::Fault;

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum LoadKind {
    /// Producers save a hash and queue its id; workers take it, read the hash and book the job
    WholeJob,
    /// Workers in every region pop one list, while producers push as fast
    HotQueue,
    /// Workers wait in blocking pops on mostly empty lists, then read and update each job's hash
    Dispatch,
    /// Reads, hash writes, counters and queue operations over many keys
    Mixed,
}

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Preload {
    Yes,
    /// The keys are there from an earlier run with the same --keys and --small-keys
    No,
    /// Write the keys, and stop
    Only,
}

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Route {
    /// Each client sends everything to one node
    Gateway,
    /// As a Redis Cluster client does: to its region's node for the key, at `cluster_addr`
    Direct,
    /// The same for plain Redis servers, which divide the slots evenly within each region. Each
    /// region then has data of its own
    Partitioned,
}

/// Counts and rates are totals for all regions and all parts.
#[derive(Parser, Clone, Debug)]
#[command(no_binary_name = true, about = None, long_about = None)]
pub struct Plan {
    #[arg(value_enum, default_value = "hot-queue")]
    pub load: LoadKind,
    /// The servers: [{"name": ..., "region": ..., "addr": "host:port"}, ...]
    #[arg(long, value_name = "FILE", default_value = "nodes.json")]
    pub nodes: PathBuf,
    /// How commands reach their keys
    #[arg(long, value_enum, default_value = "gateway")]
    pub route: Route,
    /// Have clients only at these nodes or regions
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    pub only: Vec<String>,
    /// Seconds to measure
    #[arg(long, value_name = "S", default_value_t = 30, value_parser = value_parser!(u32).range(1..))]
    pub duration: u32,
    /// Seconds of load before that, checked but not timed
    #[arg(long, value_name = "S", default_value_t = 3)]
    pub warmup: u32,
    /// The most seconds to wait for late replies afterwards
    #[arg(long, value_name = "S", default_value_t = 10)]
    pub drain: u32,
    /// Pops, jobs or operations a second [default: 5000 for whole-job, 25000 for hot-queue, 2500 for
    /// dispatch, 100000 for mixed]
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    pub rate: Option<u64>,
    /// A fault for a local cluster, at a second of the measurement: '10:kill eu'; may be repeated
    #[arg(long = "fault", value_name = "S:FAULT")]
    pub faults: Vec<TimedFault>,
    /// Count a write as done only once WAIT says that N replicas have it (for Redis)
    #[arg(long, value_name = "N")]
    pub wait: Option<u32>,
    /// With --wait, use WAITAOF: the primary and those replicas have it on disk (Redis 7.2, or Valkey)
    #[arg(long, requires = "wait")]
    pub on_disk: bool,
    /// Ask for writes to be held this many seconds through an outage (WB.HOLD)
    #[arg(long, value_name = "S")]
    pub hold: Option<u64>,
    /// Ask so only in these regions
    #[arg(long, value_name = "REGIONS", value_delimiter = ',', requires = "hold")]
    pub hold_in: Vec<String>,
    /// Generator threads for each load [default: by rate, up to a quarter of the cores]
    #[arg(long, value_parser = value_parser!(u32).range(1..=100))]
    pub threads: Option<u32>,
    /// Let replies gather this long, which saves CPU and adds to the latencies [default: 0 for
    /// mixed, else 200]
    #[arg(long, value_name = "MICROSECONDS")]
    pub gather: Option<u64>,
    /// Print no progress
    #[arg(long)]
    pub quiet: bool,
    #[command(flatten)]
    pub login: Login,

    /// Connections that pop
    #[arg(long, default_value_t = 5000, help_heading = "Queues", value_parser = value_parser!(u32).range(1..))]
    pub workers: u32,
    /// Connections that push [default: one for each worker of whole-job, else one for 25; and at least four a node]
    #[arg(long, help_heading = "Queues", value_parser = value_parser!(u32).range(1..))]
    pub producers: Option<u32>,
    /// Closed loop: each worker pops again as soon as it has its reply
    #[arg(long, help_heading = "Queues")]
    pub closed: bool,
    /// Pops or pushes that a connection sends together
    #[arg(long, value_name = "N", default_value_t = 1, help_heading = "Queues", value_parser = value_parser!(u32).range(1..))]
    pub pipeline: u32,
    /// How the hot queue's workers take jobs
    #[arg(long, value_enum, default_value = "pop", help_heading = "Queues")]
    pub take: Taking,
    /// Bytes in a job
    #[arg(long, default_value_t = 200, help_heading = "Queues", value_parser = value_parser!(u32).range(32..=1 << 20))]
    pub job_bytes: u32,
    /// Jobs in the hot queue at the start [default: a second's worth, plus two for each pop in
    /// flight; for a closed whole-job, two for each that the workers can hold]
    #[arg(long, help_heading = "Queues")]
    pub backlog: Option<u64>,
    /// A hash tag for the hot queue's list, so that runs which are compared use the same shard
    #[arg(long, value_name = "TAG", help_heading = "Queues")]
    pub hot_tag: Option<String>,
    /// On the direct route, send only the hot queue's workers and producers through gateways
    #[arg(long, help_heading = "Queues")]
    pub hot_through_gateways: bool,
    /// Lists that dispatch, and mixed apart from its hot queue, use
    #[arg(long, default_value_t = 32, help_heading = "Queues", value_parser = value_parser!(u32).range(1..))]
    pub lists: u32,
    /// Jobs that a dispatch producer submits at once
    #[arg(long, default_value_t = 20, help_heading = "Queues", value_parser = value_parser!(u32).range(1..))]
    pub burst: u32,

    #[command(flatten)]
    pub recipe: Recipe,

    /// Keys, of 7.6 KB on average
    #[arg(long, default_value_t = 100_000, help_heading = "Mixed", value_parser = value_parser!(u32).range(100..))]
    pub keys: u32,
    /// Make every key a 100-byte string
    #[arg(long, help_heading = "Mixed")]
    pub small_keys: bool,
    /// Pick keys uniformly, not by Zipf 1.0
    #[arg(long, help_heading = "Mixed")]
    pub uniform: bool,
    /// Also read the most popular key this many times a second
    #[arg(long, value_name = "RATE", default_value_t = 0, help_heading = "Mixed")]
    pub hottest: u64,
    /// The percentage of operations that write
    #[arg(long, value_name = "PERCENT", default_value_t = 10, help_heading = "Mixed", value_parser = value_parser!(u32).range(0..=100))]
    pub writes: u32,
    /// Connections; each client has one for reads and one for writes
    #[arg(long, default_value_t = 2000, help_heading = "Mixed", value_parser = value_parser!(u32).range(2..))]
    pub connections: u32,
    /// Also run hot-queue, with this many pops a second
    #[arg(long, value_name = "RATE", num_args = 0..=1, default_missing_value = "25000", help_heading = "Mixed", value_parser = value_parser!(u64).range(1..))]
    pub hot_queue: Option<u64>,
    /// Whether to write the keys first
    #[arg(long, value_enum, default_value = "yes", help_heading = "Mixed")]
    pub preload: Preload,

    /// Run share I of N, counted from 0; give each part --record, and join them with `bench merge`
    #[arg(long, value_name = "I/N", default_value = "0/1", help_heading = "Several generators")]
    pub part: Part,
    /// The Unix time, in seconds, at which all parts begin their warm-up
    #[arg(long, value_name = "TIME", help_heading = "Several generators")]
    pub start_at: Option<u64>,
}

impl Plan {
    pub(super) fn wait(&self) -> Option<Wait> {
        self.wait.map(|replicas| Wait { replicas, on_disk: self.on_disk })
    }

    pub(super) fn check(&self) -> Result<()> {
        let Recipe { claim, count, tagged, .. } = self.recipe;
        ensure!(
            self.part.count == 1 || self.start_at.is_some() || self.preload == Preload::Only,
            "parts need a common --start-at"
        );
        ensure!(claim != Claim::Move || count == 1, "BLMOVE takes one job, so leave out --count");
        let spans_slots = self.load == LoadKind::WholeJob && !tagged;
        ensure!(
            !spans_slots || self.route == Route::Gateway,
            "a cluster client's transaction needs one slot, so add --tagged"
        );
        Ok(())
    }

    pub fn rate(&self) -> u64 {
        self.rate.unwrap_or(match self.load {
            LoadKind::WholeJob => 5_000,
            LoadKind::HotQueue => 25_000,
            LoadKind::Dispatch => 2_500,
            LoadKind::Mixed => 100_000,
        })
    }

    /// Pops a second from the hot queue, if this plan has one.
    pub(crate) fn hot_rate(&self) -> Option<u64> {
        match self.load {
            LoadKind::HotQueue => Some(self.rate()),
            LoadKind::Dispatch | LoadKind::WholeJob => None,
            LoadKind::Mixed => self.hot_queue,
        }
    }

    pub(super) fn describe(&self) -> String {
        let Plan { workers, pipeline, lists, burst, keys, writes, connections, .. } = self;
        let rate = self.rate();
        let hot = self.hot_rate().map(|rate| {
            let pace = if self.closed { "closed loop".into() } else { format!("{rate} pops/s") };
            let batch =
                if *pipeline > 1 { format!(", pipelined by {pipeline}") } else { "".into() };
            let taking = match self.take {
                Taking::Pop => "",
                Taking::Group => " in one group",
                Taking::Lease => " with leases",
                Taking::Booking => " that book leased jobs",
            };
            format!("hot-queue: {workers} workers{taking}, {pace}{batch}")
        });
        let other = match self.load {
            LoadKind::WholeJob => {
                let pace =
                    if self.closed { "closed loop".into() } else { format!("{rate} jobs/s") };
                Some(format!("whole-job: {workers} workers, {pace}{}", self.recipe.describe()))
            }
            LoadKind::HotQueue => None,
            LoadKind::Dispatch => Some(format!(
                "dispatch: {workers} workers, {lists} lists, {rate} jobs/s in bursts of {burst}"
            )),
            LoadKind::Mixed => Some(format!(
                "mixed: {rate} ops/s, {writes}% writes, {keys} {}keys, {}, {connections} connections",
                if self.small_keys { "small " } else { "" },
                if self.uniform { "uniform" } else { "Zipf" },
            )),
        };
        let route = match self.route {
            Route::Gateway => None,
            Route::Direct => Some("direct"),
            Route::Partitioned => Some("partitioned"),
        };
        let wait = self.wait().map(|wait| wait.to_string());
        let hottest =
            (self.hottest > 0).then(|| format!("{} more reads/s of one key", self.hottest));
        [other, hottest, hot, wait, route.map(String::from)]
            .into_iter()
            .flatten()
            .collect::<Vec<_>>()
            .join("; ")
    }
}

#[derive(Clone, Debug)]
pub struct TimedFault {
    pub second: u32,
    pub fault: Fault,
}

impl FromStr for TimedFault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<TimedFault> {
        let (second, fault) = text.split_once(':').context("write a fault as in '10:kill eu'")?;
        Ok(TimedFault { second: second.parse()?, fault: fault.parse()? })
    }
}

/// Share `index` of `count` equal shares.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}

impl Part {
    pub(super) fn of(self, total: u64) -> Range<u64> {
        let edge = |index: u32| total * u64::from(index) / u64::from(self.count);
        edge(self.index)..edge(self.index + 1)
    }

    /// Share `index` of `count` shares of this one.
    pub(super) fn split(self, index: u32, count: u32) -> Part {
        Part { index: self.index * count + index, count: self.count * count }
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Part> {
        let (index, count) = text.split_once('/').context("write a part as in 0/4")?;
        let part = Part { index: index.parse()?, count: count.parse()? };
        ensure!(part.index < part.count && part.count <= 10_000, "parts are 0/N up to N-1/N");
        Ok(part)
    }
}
