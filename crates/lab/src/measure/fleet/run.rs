//! One machine's share of the loads.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anstream::println;
use anyhow::{Result, bail};

use super::machine::{Machine, collect};
use super::results::{self, Costs};
use crate::local::key_in_shard;
use crate::measure::cost::{cpu_seconds, machine_seconds, numbers_after};
use crate::measure::rig::{Job, instant_of, output_of, unix_time, words};

/// One node's share of the fleet's connections, and of its operations a second.
const CONNECTIONS: usize = 150;
const RATE: usize = 8_333;
/// The whole fleet's jobs a second.
const JOBS: usize = 5_000;
const WARMUP_SECONDS: u64 = 3;
/// Between two runs, the next one connects and the last one's jobs are accounted for.
const GAP_SECONDS: u64 = 11;

#[derive(clap::ValueEnum, Clone, Copy, Debug)]
pub(super) enum Server {
    Waybill,
    Redis,
}

impl Server {
    /// The site's file that lists these servers.
    pub fn list(self) -> &'static str {
        match self {
            Server::Waybill => "nodes.json",
            Server::Redis => "redis.json",
        }
    }
}

/// Run the load against each system in turn
#[derive(clap::Args)]
pub(super) struct Run {
    /// A new one each time
    name: String,
    /// direct, split (only the hot queue through gateways), gateway, sidecar (each machine's clients
    /// use its own node) or redis. SYSTEM@RATE sets the rate for each node
    #[arg(required = true, value_name = "SYSTEM")]
    systems: Vec<String>,
    #[arg(long, default_value_t = 1)]
    rounds: usize,
    #[arg(long, value_name = "S", default_value_t = 15)]
    duration: u64,
    /// Seconds for all machines to get ready
    #[arg(long, value_name = "S", default_value_t = GAP_SECONDS)]
    lead: u64,
    /// The shard that has the hot list
    #[arg(long, default_value_t = 0)]
    hot_shard: usize,
    /// For each machine, half of them for reads. A cluster client has one to every node of its region, so there are fewer of those
    #[arg(long, default_value_t = CONNECTIONS)]
    connections: usize,
    /// Run the whole job, 5,000 times a second, in place of the mixed load
    #[arg(long)]
    whole_job: bool,
    /// More for `waybill bench` [default: --hot-queue, or nothing with --whole-job]
    #[arg(long, value_name = "WORDS", allow_hyphen_values = true)]
    bench: Option<String>,
}

fn bench(machine: &Machine, server: Server, options: &str) -> Result<Command> {
    machine.client(&words(&format!("bench {options} --quiet"))?, server)
}

fn mixed(machine: &Machine) -> String {
    let keys = machine.options.keys * machine.nodes.len();
    let size = if machine.options.small_keys { "--small-keys" } else { "" };
    format!("mixed --keys {keys} {size}")
}

/// Waybill copies a key to every region, and Redis has to be given it in each.
pub(super) fn preload(machine: &Machine, servers: &[Server]) -> Result<()> {
    for &server in servers {
        let loaders = match server {
            Server::Waybill => Vec::from_iter(&machine.nodes),
            Server::Redis => machine.neighbours(),
        };
        let (began, name) = (Instant::now(), &machine.node().name);
        let part = loaders.iter().take_while(|node| node.name != *name).count();
        let share = format!("--only {name} --part {part}/{}", loaders.len());
        output_of(&mut bench(
            machine,
            server,
            &format!("{} {share} --route partitioned --preload only", mixed(machine)),
        )?)?;
        if machine.index == 0 {
            println!("{server:?} loaded in {} s", began.elapsed().as_secs());
        }
    }
    Ok(())
}

/// The Unix second at which the first warm-up begins, as the first machine has chosen it.
fn first_start(machine: &Machine, name: &str) -> Result<u64> {
    Ok(String::from_utf8(collect(&machine.nodes[0], &format!("{name}.start"))?)?.parse()?)
}

pub(super) fn print_beginning(machine: &Machine, name: &str) -> Result<()> {
    println!("{}", first_start(machine, name)? + WARMUP_SECONDS);
    Ok(())
}

impl Run {
    pub fn run(&self, machine: &Machine) -> Result<()> {
        if machine.index == 0 {
            let start = (unix_time().as_secs() + self.lead).to_string();
            machine.publish(&format!("{}.start", self.name), start.as_bytes())?;
        }
        let first = first_start(machine, &self.name)?;
        // The wall clock may be set wrong during a run, so it is read only now.
        let first_instant = instant_of(first);
        let labels = self.systems.iter().cycle().take(self.systems.len() * self.rounds);
        let runs = Vec::from_iter((0..).zip(labels));
        thread::scope(|scope| {
            let mut finishing = Vec::new();
            for &(turn, label) in &runs {
                let name = format!("{}.{turn}", self.name);
                let offset = turn * (WARMUP_SECONDS + self.duration + GAP_SECONDS);
                let record = machine.results().join(format!("{name}.part"));
                let (server, options) = self.options(machine, label, first + offset)?;
                let mut command = bench(machine, server, &options)?;
                let mut generator =
                    Job::spawn(command.arg("--record").arg(&record).stdout(Stdio::null()))?;
                let measured_from = first_instant + Duration::from_secs(offset + WARMUP_SECONDS);
                let costs = self.watch(machine, server, label, measured_from);
                finishing.push(scope.spawn(move || {
                    generator.0.wait()?;
                    // A generator that failed has no record, and the report says that a part is missing.
                    machine.publish(
                        &format!("{name}.record"),
                        &fs::read(record).unwrap_or_default(),
                    )?;
                    machine.publish(&format!("{name}.costs"), &serde_json::to_vec(&costs)?)
                }));
            }
            finishing.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
        })?;
        for (turn, _) in runs.iter().filter(|_| machine.index == 0) {
            results::gather(machine, &format!("{}.{turn}", self.name))?;
        }
        Ok(())
    }

    /// The servers that a label such as `direct@20000` names, and this machine's options of `bench`.
    fn options(&self, machine: &Machine, label: &str, start: u64) -> Result<(Server, String)> {
        let (node, count) = (machine.node(), machine.nodes.len());
        let (system, rate) = match label.split_once('@') {
            Some((system, rate)) => (system, rate.parse::<usize>()? * count),
            None => (label, if self.whole_job { JOBS } else { RATE * count }),
        };
        let (server, route, clients_at) = match system {
            "direct" => (Server::Waybill, "direct", &node.region),
            "split" => (Server::Waybill, "direct --hot-through-gateways", &node.region),
            "gateway" => (Server::Waybill, "gateway", &node.region),
            "sidecar" => (Server::Waybill, "gateway", &node.name),
            "redis" => (Server::Redis, "partitioned", &node.region),
            _ => bail!("there is no system \"{system}\"; see --help"),
        };
        let shards = machine.neighbours().len();
        anyhow::ensure!(self.hot_shard < shards, "there are only {shards} shards");
        let (tag, index) = (key_in_shard("", self.hot_shard, shards), machine.index);
        let sockets = if route == "gateway" { 1 } else { shards };
        let connections = (self.connections / sockets).max(2) * count;
        let (load, usual) = match (self.whole_job, server) {
            (true, Server::Waybill) => ("whole-job".into(), ""),
            (true, Server::Redis) => ("whole-job --claim move --tagged".into(), ""),
            (false, _) => (
                format!("{} --preload no --connections {connections}", mixed(machine)),
                "--hot-queue",
            ),
        };
        let (duration, bench) = (self.duration, self.bench.as_deref().unwrap_or(usual));
        let options = format!(
            "{load} --route {route} --only {clients_at} --part {index}/{count} \
             --rate {rate} --hot-tag {tag} --start-at {start} \
             --warmup {WARMUP_SECONDS} --duration {duration} --drain 2 {bench}"
        );
        Ok((server, options))
    }

    /// What the measured seconds cost this machine, and its node's metrics in each.
    fn watch(&self, machine: &Machine, server: Server, label: &str, start: Instant) -> Costs {
        let program = if let Server::Redis = server { "redis" } else { "node" };
        let sample = || {
            let [busy, stolen] = machine_seconds();
            [busy, stolen, cpu_seconds(machine.pid(program).as_slice()), packets_sent()]
        };
        let sleep_until =
            |second| thread::sleep(start + Duration::from_secs(second) - Instant::now());
        sleep_until(0);
        let (before, mut metrics) = (sample(), Vec::new());
        for second in 1..=self.duration {
            let mut now = machine.metrics();
            now.retain(|name, _| results::METRICS.contains(&name.as_str()));
            metrics.push(now);
            sleep_until(second);
        }
        let after = sample();
        let [busy, stolen, server, packets] =
            [0, 1, 2, 3].map(|it| (after[it] - before[it]) / self.duration as f64);
        Costs { label: label.to_owned(), busy, stolen, server, packets, metrics }
    }
}

/// The TCP segments and UDP datagrams that this machine has sent.
fn packets_sent() -> f64 {
    let counter = |(label, column)| numbers_after("/proc/net/snmp", label).into_iter().nth(column);
    [("Tcp:", 10), ("Udp:", 3)].into_iter().filter_map(counter).sum()
}
