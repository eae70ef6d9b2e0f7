//! `waybill measure local`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anstream::println;
use anyhow::Result;
use clap::builder::PossibleValuesParser;
use rustix::process::{Pid, Signal, kill_process};

use super::cost::{Threads, machine_seconds, metrics, resident_bytes, spread};
use super::rig::{Job, Rig, Trial};
use super::summary::summarise;
use crate::local::REGIONS;
use crate::system::Interrupt;

/// The rows of docs/performance.md, each on a fresh local cluster
///
/// Latencies are in ms, for us-east/us-west/eu/ap. CPU is in cores, averaged over the measured
/// seconds: the busiest serving threads, all nodes, all proxies and the generators, then the nodes
/// by thread. "stolen" is what a virtual machine's host withheld, and "queued" is how many threads
/// were waiting for a core, on average.
#[derive(clap::Args)]
pub struct Rows {
    #[arg(required = true, value_name = "NAME", value_parser = PossibleValuesParser::new(rows().into_keys()))]
    names: Vec<String>,
    /// Also show this class's p99 over time
    #[arg(long, value_name = "CLASS")]
    by_second: Vec<String>,
    #[command(flatten)]
    rig: Rig,
}

/// What else goes on from the start of the warm-up.
#[derive(Clone, Copy)]
enum Beside {
    Nothing,
    /// For each node named, a `redis-benchmark` that goes as fast as it can.
    Neighbours(&'static [(&'static str, &'static str)]),
    /// eu-0 is stopped again and again.
    Stops {
        stopped_ms: u64,
        running_ms: u64,
    },
}

/// By name: the options of `local up`, those of `bench` unless it is idle, and what else goes on.
fn rows() -> BTreeMap<String, (&'static str, Option<String>, Beside)> {
    use Beside::{Neighbours, Nothing, Stops};
    const PEAK: &str = "hot-queue --workers 400 --pipeline 50";
    // A hot queue, and a little of `mixed` on the same shard to show what reads see meanwhile.
    const READS: &str = "mixed --small-keys --rate 10000 --connections 400 --hot-queue";
    // The default of five threads leaves each up to 70% busy, and its lag adds to the reads' tail.
    const MIXED: &str = "mixed --threads 8";
    const FLEET: &str = "mixed --keys 40000000 --small-keys --rate 150000 --hot-queue \
        --connections 31000 --threads 2 --gather 1000";
    const SATURATED: &str = "--workers 3000 --pipeline 50 --closed --backlog 500000";
    const HEAL: &str = "--hold 60 --hold-in ap --duration 20 --fault '4:cut ap' --fault 14:heal";
    const KILL: &str = "--duration 60 --fault '10:kill eu' --fault '25:start eu'";
    const READS_AT_PEAK: &str = "500000 --workers 400 --pipeline 50";
    const SET: &str = "-c 4 -r 16 -d 1000000 -t set";
    const GET: &str = "-c 10 HMGET wb:hash:00000000 body version";
    let large =
        Neighbours(&[("us-east-0", SET), ("eu-0", SET), ("us-east-0", "-c 1 -r 16 -t get")]);
    let hot_key = &[("us-east-0", GET), ("us-east-1", GET), ("us-east-2", GET), ("us-east-3", GET)];
    const KILLED: &str = "--fault '8:kill eu' --fault '18:start eu'";
    const CUT: &str = "--fault '8:cut ap' --fault 18:heal";
    let table = [
        ("job", "--shards 3", "whole-job", "", Nothing),
        ("job-multi", "--shards 3", "whole-job", "--enqueue multi", Nothing),
        ("job-move", "--shards 3", "whole-job", "--claim move", Nothing),
        ("job-group", "--shards 3", "whole-job", "--claim group", Nothing),
        (
            "job-nearest",
            r#"--shards 3 --set 'tuning.commit = "nearest"'"#,
            "whole-job",
            "",
            Nothing,
        ),
        ("job-closed", "--shards 3", "whole-job", "--closed", Nothing),
        ("job-behind", "--shards 3", "whole-job", "--closed --take-behind", Nothing),
        ("job-tens", "--shards 3", "whole-job", "--closed --count 10", Nothing),
        ("job-kill", "--shards 3", "whole-job", KILLED, Nothing),
        ("job-cut", "--shards 3", "whole-job", CUT, Nothing),
        ("open", "", "hot-queue", "", Nothing),
        ("closed", "", "hot-queue", "--closed", Nothing),
        ("closed-group", "", "hot-queue", "--closed --take group", Nothing),
        ("closed-lease", "", "hot-queue", "--closed --take lease", Nothing),
        ("forty", "", "hot-queue", "--closed --workers 40", Nothing),
        ("rtt-60", "--rtt 60", "hot-queue", "", Nothing),
        ("rtt-150", "--rtt 150", "hot-queue", "", Nothing),
        ("doubled", "--rtt 120,160,300,280,200,300", "hot-queue", "", Nothing),
        ("jitter", "--jitter 10", "hot-queue", "", Nothing),
        ("peak", "", PEAK, "--rate 500000 --duration 60", Nothing),
        ("million", "--shards 3", PEAK, "--rate 1000000 --duration 60", Nothing),
        ("peak-tls", "--tls", PEAK, "--rate 500000 --duration 60", Nothing),
        ("capacity", "", "hot-queue", SATURATED, Nothing),
        ("overload", "", PEAK, "--rate 1500000 --backlog 500000", Nothing),
        ("pickup", "", "dispatch", "", Nothing),
        ("mixed", "--shards 4", MIXED, "", Nothing),
        ("mixed-direct", "--shards 4", MIXED, "--route direct", Nothing),
        ("mixed-hot", "--shards 4", MIXED, "--hot-queue", Nothing),
        ("mixed-hot-key", "--shards 4", MIXED, "", Neighbours(hot_key)),
        ("mixed-large", "--shards 4", MIXED, "", large),
        ("mixed-stress", "--shards 4", MIXED, "--writes 30", Nothing),
        ("reads", "", READS, "", Nothing),
        ("reads-large", "", READS, "", large),
        ("peak-reads", "", READS, READS_AT_PEAK, Nothing),
        ("stutter", "", READS, "", Stops { stopped_ms: 150, running_ms: 50 }),
        ("dead", "", READS, "", Stops { stopped_ms: 3_600_000, running_ms: 0 }),
        ("heal", "", READS, HEAL, Nothing),
        ("small-keys", "", "mixed", "--small-keys --keys 4000000 --rate 20000", Nothing),
        ("load-240", "--shards 60", FLEET, "", Nothing),
        ("open-1000", "--shards 250", "hot-queue", "", Nothing),
        ("kill-240", "--shards 60", FLEET, KILL, Nothing),
    ];
    let mut rows = BTreeMap::from([("idle-240".into(), ("--shards 60", None, Nothing))]);
    for (name, up, load, more, beside) in table {
        rows.insert(name.to_owned(), (up, Some(format!("{load} {more}")), beside));
    }
    let loads = [
        ("", READS.to_owned()),
        ("peak-", format!("{PEAK} --rate 500000")),
        ("peak-reads-", format!("{READS} {READS_AT_PEAK}")),
    ];
    for region in REGIONS {
        let (start, resume) = (format!("start {region}"), format!("resume {region}"));
        for (fault, undo) in [("kill", &*start), ("pause", &resume), ("cut", "heal")] {
            for (prefix, load) in &loads {
                let faults = format!("--fault '2:{fault} {region}' --fault '8:{undo}'");
                let load = Some(format!("{load} --duration 14 {faults}"));
                rows.insert(format!("{prefix}{fault}-{region}"), ("", load, Nothing));
            }
        }
    }
    rows
}

impl Rows {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        let rows = rows();
        for name in &self.names {
            let (up, load, beside) = &rows[name];
            let trial = self.rig.up(up, interrupt)?;
            if let Some(load) = load {
                println!("{name}: {}", self.measure(&trial, load, *beside, interrupt)?);
            } else {
                trial.sleep(Duration::from_secs(3))?;
                let cost = watch(&trial, &[], Duration::from_secs(10))?;
                println!("{name}: ready in {:.1} s; {cost}", trial.ready_after.as_secs_f64());
            }
        }
        Ok(())
    }

    fn measure(
        &self,
        trial: &Trial,
        load: &str,
        beside: Beside,
        interrupt: &Interrupt,
    ) -> Result<String> {
        let load = trial.load(load)?;
        interrupt.sleep_until(load.start)?;
        let measured = || {
            interrupt.sleep_until(load.measured_from)?;
            watch(trial, &load.pids(), load.duration)
        };
        let (cost, rates) = match beside {
            Beside::Nothing => (measured()?, String::new()),
            Beside::Neighbours(neighbours) => among(trial, neighbours, measured)?,
            Beside::Stops { stopped_ms, running_ms } => {
                let (pid, (alive, is_over)) = (trial.pids("eu-0")?[0], mpsc::channel());
                let stops = thread::spawn(move || stutter(pid, stopped_ms, running_ms, &is_over));
                let cost = measured();
                drop(alive);
                stops.join().expect("it does not panic");
                (cost?, String::new())
            }
        };
        let waits = read_waits(trial).unwrap_or_default();
        Ok(format!("{}; {cost}{waits}{rates}", summarise(&load.report()?, &self.by_second)))
    }
}

/// Stops a process again and again, until the other end of `is_over` is dropped.
pub(super) fn stutter(pid: u32, stopped_ms: u64, running_ms: u64, is_over: &Receiver<()>) {
    let passes =
        |ms| is_over.recv_timeout(Duration::from_millis(ms)) == Err(RecvTimeoutError::Timeout);
    let signal = |signal| Pid::from_raw(pid as i32).map(|pid| kill_process(pid, signal));
    while passes(running_ms) {
        signal(Signal::STOP);
        passes(stopped_ms);
        signal(Signal::CONT);
    }
}

/// Also returns the neighbours' requests a second.
fn among(
    trial: &Trial,
    neighbours: &[(&str, &str)],
    measured: impl Fn() -> Result<String>,
) -> Result<(String, String)> {
    let mut running = Vec::new();
    for (index, (node, options)) in neighbours.iter().enumerate() {
        let path = trial.cluster.dir().join(format!("neighbour-{index}"));
        let mut command = trial.redis_benchmark(node, &format!("-n 1000000000 {options}"))?;
        running.push((Job::spawn(command.stdout(File::create(&path)?))?, path));
    }
    let (cost, mut rates) = (measured()?, Vec::new());
    for (mut job, path) in running {
        let output = fs::read_to_string(path)?;
        let last = output.rsplit("rps=").find_map(|line| line.split_once("(overall: "));
        let rate = last.and_then(|(_, rest)| rest.split(['.', ')']).next());
        rates.push(rate.filter(|_| job.is_running()).unwrap_or("FAILED").to_owned());
    }
    Ok((cost, format!("; neighbours {} a second", rates.join("/"))))
}

/// Waits for `time`, and says what the processes cost meanwhile.
fn watch(trial: &Trial, generators: &[u32], time: Duration) -> Result<String> {
    const GROUPS: [&str; 3] = ["nodes", "proxies", "load"];
    let (nodes, proxies) = (trial.pids("all")?, trial.cluster.helper_pids()?);
    let sample = || [&nodes, &proxies, generators].map(Threads::of);
    let old_lines = BTreeSet::from_iter(trial.log_lines()?);
    let (before, machine_before) = (sample(), machine_seconds());
    trial.sleep(time)?;
    let (after, machine, seconds) = (sample(), machine_seconds(), time.as_secs_f64());
    let [busy, stolen] = [0, 1].map(|it| (machine[it] - machine_before[it]) / seconds);

    let [mut ran, mut queued, mut busiest] = [const { BTreeMap::<String, f64>::new() }; 3];
    for (group, (after, before)) in GROUPS.into_iter().zip(after.iter().zip(&before)) {
        for thread in after.since(before) {
            let cores = thread.ran_seconds / seconds;
            *ran.entry(group.into()).or_default() += cores;
            let name = if group == "nodes" { thread.name } else { group.into() };
            *queued.entry(name.clone()).or_default() += thread.queued_seconds / seconds;
            if group == "nodes" {
                *ran.entry(name.clone()).or_default() += cores;
                busiest.entry(name).and_modify(|most| *most = most.max(cores)).or_insert(cores);
            }
        }
    }
    let show = |cores: &BTreeMap<String, f64>, names: &[&str]| {
        let one = |name: &&str| format!("{name} {:.2}", cores.get(*name).unwrap_or(&0.0));
        Vec::from_iter(names.iter().map(one)).join(" ")
    };
    let mut parts = Vec::from_iter(busiest.keys().map(String::as_str));
    let serving =
        Vec::from_iter(["loop", "replicas", "gateway"].into_iter().filter(|it| parts.contains(it)));
    parts.retain(|&name| ran[name] >= ran["nodes"] / 50.0);
    parts.sort_by(|&a, &b| ran[b].total_cmp(&ran[a]));
    let resident = nodes.iter().map(|&pid| resident_bytes(pid)).sum::<f64>() / nodes.len() as f64;
    Ok(format!(
        "cpu busiest {}, all {} (nodes: {}) machine {busy:.1} stolen {stolen:.2}; queued {}; rss {:.0} MB{}",
        show(&busiest, &serving),
        show(&ran, &GROUPS),
        show(&ran, &parts),
        show(&queued, &[&serving[..], &["load"]].concat()),
        resident / 1e6,
        troubles(&(&BTreeSet::from_iter(trial.log_lines()?) - &old_lines)),
    ))
}

/// Each replica that learns of a seal logs it.
fn troubles(lines: &BTreeSet<String>) -> String {
    let seals = lines.iter().filter(|line| line.contains(" is sealed")).count();
    let mut found = format!("; seals {seals}");
    for what in ["sync", "turn"] {
        let slow = lines.iter().filter(|line| line.contains(&format!("a {what} was slow")));
        let ms = |line: &String| line.rsplit_once("ms=")?.1.split(' ').next()?.parse().ok();
        let times = Vec::from_iter(slow.filter_map(ms));
        if let (count @ 1.., [_, median, max]) = (times.len(), spread(times)) {
            found += &format!("; {count} slow {what}s, median {median} max {max}");
        }
    }
    found
}

/// How many of the first node's reads have waited, and its clock error now.
fn read_waits(trial: &Trial) -> Option<String> {
    let metrics = metrics(trial.cluster.http_addr("all").ok()?, Duration::from_secs(5));
    let waited = metrics.get("replica_reads_waited_total").filter(|&&count| count > 0.0)?;
    let percent = 100.0 * waited / metrics.get("replica_reads_total")?;
    let mean = 1000.0 * metrics.get("replica_read_wait_seconds_total")? / waited;
    let error = 1000.0 * metrics.get("clock_error_seconds")?;
    Some(format!("; {percent:.1}% of reads waited, mean {mean:.2}, clock error {error:.2}"))
}
