//! A whole check on one machine: start a cluster, load it, break it, and judge the record.

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use lab::local::{Cluster, Options, REGIONS, RoundTrips, Server, Wan, free_ports};
use lab::system::Interrupt;

use crate::clients::{Endpoints, Load, Route};
use crate::faults::{Injector, Kind, Schedule, Shim};
use crate::holdups::while_watching;
use crate::keys::Keys;
use crate::moves::while_moving;
use crate::overtime::wait_for_evidence;
use crate::record::{Entry, Recorder};
use crate::remote::wait_until;
use crate::settle::Survey;
use crate::{Report, judge_files};

/// Load before the first fault.
const WARM_UP: Duration = Duration::from_secs(3);

/// Where the clients of a Redis with three asynchronous replicas send their reads.
#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Redis {
    /// To the primary, and no write is sent twice. With no faults this breaks no promise
    Primary,
    /// To the replica in their own region, and writes are re-sent as stock clients do
    Replicas,
}

#[derive(Clone)]
pub struct Local {
    /// An empty folder for the cluster, `record.jsonl`, `report.txt` and `timeline.svg`.
    pub dir: PathBuf,
    /// The `waybill` program.
    pub program: PathBuf,
    pub seed: u64,
    pub shards: usize,
    /// The cluster has a fifth voter that keeps only the log.
    pub log_only: bool,
    pub port: Option<u16>,
    pub rtt: RoundTrips,
    pub wan: Wan,
    /// More lines for the cluster file.
    pub settings: Vec<String>,
    pub clients: usize,
    /// Redis is always reached as by a gateway.
    pub route: Route,
    /// No fault begins after this long.
    pub duration: Duration,
    /// `None`: all that apply.
    pub faults: Option<Vec<Kind>>,
    /// Each fault in each region, one at a time, however long that takes.
    pub tour: bool,
    /// The clients' slots keep moving between the shards.
    pub moves: bool,
    /// `FLUSHALL` runs all the time, so few of the other promises are judged.
    pub flushes: bool,
    pub redis: Option<Redis>,
    pub interrupt: Interrupt,
}

impl Local {
    /// Calls `announce` as each episode of faults begins.
    pub fn run(&self, announce: &dyn Fn(&str)) -> Result<Report> {
        ensure!(!self.moves || self.shards > 1, "slots can only move between two shards or more");
        fs::create_dir_all(&self.dir)?;
        ensure!(fs::read_dir(&self.dir)?.next().is_none(), "{:?} is not empty", self.dir);
        let record = self.dir.join("record.jsonl");
        let recorder = Recorder::create(&record)?;
        self.record(&recorder, announce)?;
        recorder.finish()?;
        let report = judge_files(&[record], 0, Some(&self.dir.join("timeline.svg")))?;
        fs::write(self.dir.join("report.txt"), report.to_string())?;
        Ok(report)
    }

    fn record(&self, recorder: &Recorder, announce: &dyn Fn(&str)) -> Result<()> {
        let shards = if self.redis.is_some() { 1 } else { self.shards };
        let (kinds, shim) = self.prepare_faults(recorder);
        let cluster = Cluster::up(&self.cluster_options(shards, shim.as_ref())?)?;
        let nodes = cluster.nodes()?;
        let mut endpoints = Endpoints::plain(&nodes);
        if self.redis == Some(Redis::Replicas) {
            for (node, region) in endpoints.get_mut().unwrap().iter_mut().zip(REGIONS) {
                node.reads = cluster.peer_addr(region, region)?;
            }
        }
        let is_waybill = self.redis.is_none();
        let load = Load {
            recorder,
            nodes,
            endpoints,
            route: if is_waybill { self.route } else { Route::Gateway },
            keys: Keys { run: "check".into(), shards },
            login: Default::default(),
            clients: self.clients,
            region: None,
            seed: self.seed,
            is_waybill,
            hang_ups: !kinds.is_empty(),
            resends: self.redis != Some(Redis::Primary),
            knows_faults: true,
            flushes: self.flushes,
        };
        let injector = Injector::new(&cluster, &load, shim.as_ref(), self.rtt, &self.interrupt);
        let deadline = (!self.tour).then(|| Instant::now() + self.duration);
        let play_faults = || {
            let schedule = Schedule::new(self.seed, kinds.clone(), shards, self.tour);
            injector.play(schedule, deadline, announce)?;
            if let Some(deadline) = deadline.filter(|_| kinds.is_empty()) {
                wait_until(deadline, &self.interrupt);
            }
            self.interrupt.check()
        };
        let play = || {
            thread::sleep(WARM_UP);
            if self.moves { while_moving(&load, play_faults) } else { play_faults() }?;
            if is_waybill { wait_for_evidence(recorder, &self.interrupt) } else { Ok(()) }
        };
        while_watching(&cluster, &load, || load.run(play))?;
        announce("reading the final state");
        let Load { nodes, keys, login, .. } = &load;
        Survey { nodes, keys, login, is_waybill }.record(recorder);
        injector.read_logs()
    }

    /// Leaves out the faults that this machine cannot make, and says so.
    fn prepare_faults(&self, recorder: &Recorder) -> (Vec<Kind>, Option<Shim>) {
        let usual = || {
            if self.redis.is_some() {
                vec![Kind::Failover]
            } else {
                Kind::for_waybill(self.log_only)
            }
        };
        let mut kinds = self.faults.clone().unwrap_or_else(usual);
        let mut skip = |is_skipped: &dyn Fn(Kind) -> bool, why: String| {
            let skipped: Vec<_> =
                kinds.extract_if(.., |&mut kind| is_skipped(kind)).map(Kind::name).collect();
            if !skipped.is_empty() {
                recorder.add(&Entry::Note(format!("Skipped {}: {why}.", skipped.join(", "))));
            }
        };
        if self.redis.is_some() {
            let applies =
                |kind| matches!(kind, Kind::Failover | Kind::Kill | Kind::Pause | Kind::CutRegion);
            skip(&|kind| !applies(kind), "not made for Redis".into());
            return (kinds, None);
        }
        skip(&|kind| kind == Kind::Failover, "Waybill has no primary".into());
        if !self.log_only {
            skip(&Kind::needs_log_only, "there is no log-only node".into());
        }
        if self.flushes {
            skip(&|kind| kind == Kind::MemoryLimit, "FLUSHALL would take its ballast".into());
        }
        if Command::new("taskset").arg("--version").output().is_err() {
            skip(&|kind| kind == Kind::Starve, "there is no taskset".into());
        }
        if self.wan.packets {
            skip(&|kind| kind == Kind::StrandNode, "a tunnel cannot tell nodes apart".into());
        }
        let shim = Shim::build(&self.dir.join("shim"), &self.program);
        if let Err(error) = &shim {
            skip(&Kind::needs_shim, format!("cannot build the disk and clock shim: {error:#}"));
        }
        (kinds, shim.ok())
    }

    fn cluster_options(&self, shards: usize, shim: Option<&Shim>) -> Result<Options> {
        let mut options = Options::new(self.dir.join("cluster"), &self.program);
        (options.shards, options.log_only) = (Some(shards), self.log_only);
        options.port = Some(self.port.map_or_else(|| free_ports(shards), Ok)?);
        (options.rtt, options.wan) = (self.rtt, self.wan);
        options.interrupt = self.interrupt.clone();
        options.node_program = shim.map(Shim::launcher);
        let mut settings = self.settings.clone();
        if self.redis.is_some() {
            options.server = Server::Redis;
        } else {
            let is_set = |name: &str| self.settings.iter().any(|line| line.contains(name));
            let small = self.small_limits().into_iter().filter(|(name, _)| !is_set(name));
            settings.extend(small.map(|(name, value)| format!("{name} = \"{value}\"")));
            // The checker's load is too light to start more gateways by itself.
            settings.extend((!is_set("tuning.gateways")).then(|| "tuning.gateways = 3".into()));
        }
        options.settings = settings.join("\n") + "\n";
        Ok(options)
    }

    /// Limits so small that checkpoints, transfers and digests happen many times in one run. With
    /// an odd seed a replica that was away catches up from a checkpoint, otherwise from the log.
    fn small_limits(&self) -> [(&'static str, String); 4] {
        let seconds = if self.tour { 1200 } else { self.duration.as_secs() };
        [
            ("limits.max_memory", format!("{} MiB", 24 + seconds * self.clients as u64 / 4000)),
            ("storage.log_size", "16 MiB".into()),
            ("storage.digest_interval", "2s".into()),
            (
                "tuning.retain_for_peers",
                if self.seed % 2 == 1 { "256 KiB" } else { "32 MiB" }.into(),
            ),
        ]
    }
}
