//! `waybill measure loaders`, `overload` and `room`: how a cluster admits more writes than it can carry.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Result, ensure};
use client::Client;
use rand::RngExt;
use rand::rngs::SmallRng;
use resp::Reply;

use super::rig::{Rig, Trial, output_of, waybill};
use super::summary::{by_region, failures, figure, summarise, verdict};
use crate::bench::{ALL, Class, Record, Report};
use crate::local::Impairment;
use crate::system::Interrupt;

/// All must be normal this many seconds after an overload.
const RECOVERY: u32 = 5;

/// Bulk loaders on new connections to every node of a healthy cluster
///
/// Each keeps its pipeline full of small writes to all shards. None should be refused. To crowd the
/// nodes, run it under `taskset -c 0-3`.
#[derive(clap::Args)]
pub struct Loaders {
    #[arg(long, default_value_t = 8)]
    shards: usize,
    /// Loaders on each node
    #[arg(long, default_value_t = 1)]
    connections: usize,
    /// Writes that each has in flight
    #[arg(long, default_value_t = 1000)]
    depth: usize,
    #[arg(long, default_value_t = 100)]
    value_bytes: usize,
    /// Seconds
    #[arg(long, default_value_t = 15)]
    duration: u64,
    #[command(flatten)]
    rig: Rig,
}

#[derive(Default)]
struct Loaded {
    done: u64,
    errors: BTreeMap<String, u64>,
}

impl Loaded {
    fn failed_percent(&self) -> f64 {
        let failed: u64 = self.errors.values().sum();
        100.0 * failed as f64 / (failed + self.done) as f64
    }
}

impl Loaders {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        ensure!(self.depth > 0 && self.connections > 0, "there is nothing to send");
        let trial = self.rig.up(&format!("--shards {}", self.shards), interrupt)?;
        let (nodes, began) = (trial.cluster.nodes()?, Instant::now());
        let (this, end) = (&self, began + Duration::from_secs(self.duration));
        let each = thread::scope(|scope| {
            let addrs = nodes.iter().flat_map(|node| vec![node.addr; self.connections]);
            let loaders = Vec::from_iter(addrs.map(|it| scope.spawn(move || this.load(it, end))));
            Result::<Vec<_>>::from_iter(loaders.into_iter().map(|it| it.join().expect("no panic")))
        })?;
        let worst = each.iter().map(Loaded::failed_percent).fold(0.0, f64::max);
        let mut all = Loaded::default();
        for Loaded { done, errors } in each {
            all.done += done;
            errors.into_iter().for_each(|(text, it)| *all.errors.entry(text).or_default() += it);
        }
        let (rate, failed) =
            (all.done as f64 / began.elapsed().as_secs_f64(), all.failed_percent());
        let seals = seals(&trial)?;
        println!(
            "{rate:.0} writes/s; failed {failed:.3}%, worst loader {worst:.2}%; seals {seals}"
        );
        all.errors.iter().for_each(|(text, count)| println!("{count:>9} {text}"));
        Ok(())
    }

    fn load(&self, addr: SocketAddr, end: Instant) -> Result<Loaded> {
        let (mut client, mut loaded) = (Client::connect(addr)?, Loaded::default());
        client.set_timeout(Duration::from_secs(60))?;
        let (mut random, value) = (rand::make_rng::<SmallRng>(), "x".repeat(self.value_bytes));
        let mut in_flight = 0;
        loop {
            if Instant::now() < end {
                for _ in std::mem::replace(&mut in_flight, self.depth)..self.depth {
                    client.queue(&["SET", &random.random_range(0..100_000).to_string(), &value]);
                }
                client.flush()?;
            } else if in_flight == 0 {
                return Ok(loaded);
            }
            for _ in 0..self.depth.div_ceil(4).min(in_flight) {
                match client.receive()? {
                    Reply::Error(text) => *loaded.errors.entry(text.to_string()).or_default() += 1,
                    _ => loaded.done += 1,
                }
                in_flight -= 1;
            }
        }
    }
}

/// A hot queue at half of what its shard can carry, then at twice that, then at half again
///
/// A second list in the same shard brings the surge. What the shard can carry is first measured in a
/// closed loop. Each node is kept to one core, unless --link makes the links the bottleneck.
#[derive(clap::Args)]
pub struct Overload {
    /// The pops a second that the shard can carry, if that is known
    #[arg(long)]
    best: Option<u64>,
    /// How many times that is offered
    #[arg(long, default_value_t = 2.0)]
    factor: f64,
    /// Seconds of overload
    #[arg(long, default_value_t = 30)]
    duration: u32,
    /// What each link between regions carries
    #[arg(long, value_name = "BYTES-PER-SECOND")]
    link: Option<u64>,
    #[command(flatten)]
    rig: Rig,
}

impl Overload {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        const QUEUE: &str = "hot-queue --producers 200";
        ensure!(self.factor > 0.5, "--factor must be over 0.5");
        let trial = self.rig.up("", interrupt)?;
        let pipeline = if self.link.is_some() { 2 } else { 20 };
        let queue = format!("{QUEUE} --pipeline {pipeline}");
        match self.link {
            None => keep_each_to_one_core(&trial)?,
            bytes_per_second => {
                let links = Impairment { bytes_per_second, ..Impairment::default() };
                trial.cluster.slow("all", None, links)?
            }
        }
        let measure_best = || -> Result<f64> {
            let closed = format!("{queue} --closed --workers 4000 --warmup 2 --duration 3");
            let report =
                trial.load(&format!("{closed} --backlog {}", 8000 * pipeline))?.report()?;
            Ok(report.latency[&Class::Pop][ALL].per_second)
        };
        let best = self.best.map_or_else(measure_best, |best| Ok(best as f64))?;
        let [base_rate, surge_rate] = [0.5, self.factor - 0.5].map(|it| (it * best) as u64);
        let queue = format!("{queue} --workers 1000 --warmup 0 --backlog {best:.0}");
        let (seconds, whole) = (self.duration, self.duration + RECOVERY + 2);
        let [base, surge] = trial.launch_together([
            format!("{queue} --hot-tag base --rate {base_rate} --duration {whole}"),
            format!("{queue} --hot-tag surge --rate {surge_rate} --duration {seconds}"),
        ])?;
        let (surge, base) = (surge.record()?, base.record()?);

        let during = [&base, &surge].map(|it| Report::for_seconds(it, 0..seconds));
        let rows = |class| during.iter().map(move |it| &it.latency[&class][ALL]);
        let [pops, pushes] = [Class::Pop, Class::Push].map(|it| rows(it).map(|it| it.per_second));
        let (pops, pushes) = (pops.sum::<f64>(), pushes.sum::<f64>());
        let (misses, p99) = (|| rows(Class::Pop).map(|it| it.misses), rows(Class::Pop).next());
        let ledger: u64 = during.iter().filter_map(|it| it.jobs).map(|it| it.unclaimed).sum();
        println!(
            "best {best:.0} pops/s; overloaded: pops {pops:.0}/s ({:.0}%) pushes {pushes:.0}/s; \
             pop p99 {} refused {} unknown {} nil {}; ledger {ledger}; seals {}; {}",
            100.0 * pops / best,
            figure(p99.and_then(|it| it.p99_ms)),
            misses().map(|it| it.refused).sum::<u64>(),
            misses().map(|it| it.unknown).sum::<u64>(),
            misses().map(|it| it.nil).sum::<u64>(),
            seals(&trial)?,
            verdict(&during[1]),
        );
        println!("{RECOVERY} s after: {}", describe_pops(&base, seconds + RECOVERY..whole));
        Ok(())
    }
}

fn describe_pops(record: &Record, seconds: std::ops::Range<u32>) -> String {
    let report = Report::for_seconds(record, seconds);
    let failed: u64 = report.latency.values().map(|rows| failures(&rows[ALL])).sum();
    let p99 = by_region(&report, |region| report.latency[&Class::Pop][region].p99_ms);
    format!("pop p99 {p99} failed {failed}; {}", verdict(&report))
}

/// What a hot queue and the other keys gain when the queue gets a shard to itself
///
/// Each node is kept to one core. The same load runs before and after the command that `waybill
/// status` names.
#[derive(clap::Args)]
pub struct Room {
    /// Pops a second
    #[arg(long, default_value_t = 150_000)]
    rate: u64,
    /// Other operations a second
    #[arg(long, default_value_t = 60_000)]
    others: u64,
    #[command(flatten)]
    rig: Rig,
}

impl Room {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        let trial = self.rig.up("--shards 3", interrupt)?;
        keep_each_to_one_core(&trial)?;
        let options = format!(
            "mixed --small-keys --route direct --rate {} --connections 400 --hot-queue {} \
             --hot-tag hot --workers 400 --pipeline 10 --duration 10",
            self.others, self.rate
        );
        let run = |command: &str| -> Result<String> {
            let mut waybill = waybill()?;
            waybill.args(command.split(' ')).arg("--dir").arg(trial.cluster.dir());
            // `status` fails if it finds something.
            let output = waybill.output()?;
            Ok(String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned())
        };
        let load = trial.load(&options)?;
        interrupt.sleep_until(load.measured_from + load.duration / 2)?;
        let status = run("status")?;
        println!("before: {}", summarise(&load.report()?, &[]));
        let said = status.lines().filter(|line| line.contains("--isolate"));
        said.for_each(|line| println!("status: {}", line.trim()));
        let slot = cluster::Database::ZERO.slot_of(b"hot");
        let moved = run(&format!("rebalance --isolate {slot}"))?;
        ensure!(moved.contains("is set aside"), "{moved}");
        println!("after: {}", summarise(&trial.launch(&options)?.report()?, &[]));
        Ok(())
    }
}

/// Gives each node one of the last cores, with all its threads.
fn keep_each_to_one_core(trial: &Trial) -> Result<()> {
    let cores = (0..thread::available_parallelism()?.get()).rev();
    for (pid, core) in trial.pids("all")?.into_iter().zip(cores.cycle()) {
        output_of(Command::new("taskset").args(["-apc", &core.to_string(), &pid.to_string()]))?;
    }
    Ok(())
}

/// Each replica that learns of a seal logs it.
fn seals(trial: &Trial) -> Result<usize> {
    Ok(trial.log_lines()?.iter().filter(|line| line.contains(" is sealed")).count())
}
