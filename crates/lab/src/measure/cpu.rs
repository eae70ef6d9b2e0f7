//! What one operation costs: `waybill measure read-cpu` and `scaling`.

use std::process::{Command, Stdio};
use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use anstream::println;
use anyhow::Result;

use super::cost::{Threads, cpu_seconds, numbers_after, spread};
use super::rig::{Job, Rig, output_of, redis_benchmark};
use super::summary::summarise;
use crate::local::{REGIONS, free_ports};
use crate::system::Interrupt;

/// The CPU for a GET of a local key, beside Redis's: all of the server's threads, heartbeats included
#[derive(clap::Args)]
pub struct ReadCpu {
    #[arg(default_value_t = 5)]
    rounds: u32,
    #[command(flatten)]
    rig: Rig,
}

impl ReadCpu {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        let (trial, port) = (self.rig.up("", interrupt)?, free_ports(1)?);
        let mut redis = Command::new("redis-server");
        redis.args(["--port", &port.to_string(), "--bind", "127.0.0.1", "--save", ""]);
        let redis = Job::spawn(redis.current_dir(trial.cluster.dir()).stdout(Stdio::null()))?;
        let ours = (trial.pids("us-east")?[0], trial.cluster.addr("us-east")?.port());
        let servers = [ours, (redis.0.id(), port)];
        let send = |port, options: &str| {
            output_of(&mut redis_benchmark(port, &format!("-r 100000 -d 100 {options}"))?)
        };
        trial.sleep(Duration::from_secs(1))?;
        for (_, port) in servers {
            send(port, "-t set -n 600000 -c 50 -P 1000")?;
        }
        trial.sleep(Duration::from_secs(6))?;
        for (requests, shape) in [(150_000, "-c 50"), (2_000_000, "-c 50 -P 32"), (40_000, "-c 1")]
        {
            let mut micros = [Vec::new(), Vec::new()];
            for _ in 0..self.rounds {
                for (&(pid, port), micros) in servers.iter().zip(&mut micros) {
                    let before = Threads::of(&[pid]);
                    send(port, &format!("-t get -n {requests} {shape}"))?;
                    let ran: f64 =
                        Threads::of(&[pid]).since(&before).map(|it| it.ran_seconds).sum();
                    micros.push(1e6 * ran / f64::from(requests));
                }
            }
            let [ours, theirs] = micros
                .map(spread)
                .map(|[low, median, high]| format!("{median:.2} ({low:.2}-{high:.2})"));
            println!("{shape}: us for a GET, median and range: Waybill {ours}, Redis {theirs}");
        }
        Ok(())
    }
}

/// What an operation costs a node at 16, 64 and 240 nodes, as far as one machine of 32 cores can show
///
/// Only us-east has clients, so that the load fits. Its nodes forward to as many shards as real ones
/// would, and every size gets the same intervals. Packets are TCP's on the whole machine: the
/// clients', and twice those between regions.
#[derive(clap::Args)]
pub struct Scaling {
    /// Operations a second at each node
    #[arg(default_value_t = 2000)]
    rate: usize,
    /// Shards. 4x15 is fifteen clusters of four side by side, which crowd the machine's cores and
    /// caches as much as one of sixty does
    #[arg(long, value_delimiter = ',', default_value = "4,4x15,16,60")]
    sizes: Vec<String>,
    #[command(flatten)]
    rig: Rig,
}

/// What one of the clusters that run side by side did in the measured seconds.
struct Spent {
    operations: f64,
    cpu_seconds: f64,
    packets: f64,
    summary: String,
}

impl Scaling {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        for size in &self.sizes {
            let (shards, copies) = size.split_once('x').unwrap_or((size, "1"));
            let (shards, copies) = (shards.parse()?, copies.parse::<std::num::NonZero<_>>()?.get());
            let all_loaded = Barrier::new(copies);
            let spent = thread::scope(|scope| {
                let spawn = |_| scope.spawn(|| self.measure(shards, &all_loaded, interrupt));
                let threads = Vec::from_iter((0..copies).map(spawn)).into_iter();
                threads.map(|it| it.join().expect("it does not panic")).collect::<Result<Vec<_>>>()
            })?;
            let each = |of: fn(&Spent) -> f64| {
                spent.iter().map(|it| of(it) / it.operations).sum::<f64>() / copies as f64
            };
            // Clusters that share a network namespace have all counted the same packets.
            let counters = if self.rig.wan.packets { 1.0 } else { copies as f64 };
            println!(
                "{copies} x {} nodes: {:.0} us of CPU an operation, {:.0} packets for 100; {}",
                shards * REGIONS.len(),
                1e6 * each(|it| it.cpu_seconds),
                100.0 * each(|it| it.packets) / counters,
                spent[0].summary
            );
        }
        Ok(())
    }

    fn measure(&self, shards: usize, all_loaded: &Barrier, interrupt: &Interrupt) -> Result<Spent> {
        let intervals =
            "--set \"tuning.batch_interval='24ms'\" --set \"tuning.turn_interval='4ms'\"";
        let (keys, connections, rate) = (shards * 10_000, shards * 150, shards * self.rate);
        let options = format!(
            "mixed --only us-east --uniform --small-keys --keys {keys} --connections {connections} \
             --rate {rate} --warmup 6 --duration 8"
        );
        let trial = self.rig.up(&format!("--shards {shards} {intervals}"), interrupt);
        let trial = trial.and_then(|trial| trial.preload(&options).map(|()| trial));
        all_loaded.wait();
        let trial = trial?;
        let (load, nodes) = (trial.launch(&options)?, trial.pids("us-east")?);
        let segments = || numbers_after("/proc/thread-self/net/snmp", "Tcp:").get(10).copied();
        let sample = || [cpu_seconds(&nodes), segments().unwrap_or_default()];
        interrupt.sleep_until(load.measured_from)?;
        let before = sample();
        trial.sleep(load.duration)?;
        let (after, operations) = (sample(), rate as f64 * load.duration.as_secs_f64());
        let [cpu_seconds, packets] = [0, 1].map(|it| after[it] - before[it]);
        Ok(Spent { operations, cpu_seconds, packets, summary: summarise(&load.report()?, &[]) })
    }
}
