//! What a run costs, from `/proc` and from the nodes' metrics.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::Result;

/// `/proc` counts some times in ticks, whose length is the same on every Linux.
const TICKS_PER_SECOND: f64 = 100.0;

/// How long one thread has run, and how long it has waited for a core.
#[derive(Clone, Default)]
pub(super) struct Thread {
    /// Its name without a number. A process's first thread is `loop`.
    pub name: String,
    pub ran_seconds: f64,
    pub queued_seconds: f64,
}

/// The threads of some processes at one moment, by id.
pub(super) struct Threads(BTreeMap<String, Thread>);

impl Threads {
    pub fn of(pids: &[u32]) -> Threads {
        let mut threads = BTreeMap::new();
        for pid in pids {
            for task in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
                let read = |file| fs::read_to_string(task.path().join(file)).unwrap_or_default();
                let (id, title) = (task.file_name().to_string_lossy().into_owned(), read("comm"));
                let name = title.split(['-', '_', '\n']).next().filter(|_| id != pid.to_string());
                if let [ran, queued, ..] = numbers(&read("schedstat"))[..] {
                    let (ran_seconds, queued_seconds) = (ran / 1e9, queued / 1e9);
                    let name = name.unwrap_or("loop").to_owned();
                    threads.insert(id, Thread { name, ran_seconds, queued_seconds });
                }
            }
        }
        Threads(threads)
    }

    /// What each thread has added since `earlier`.
    pub fn since(&self, earlier: &Threads) -> impl Iterator<Item = Thread> {
        self.0.iter().map(|(id, now)| {
            let then = earlier.0.get(id).cloned().unwrap_or_default();
            Thread {
                name: now.name.clone(),
                ran_seconds: now.ran_seconds - then.ran_seconds,
                queued_seconds: now.queued_seconds - then.queued_seconds,
            }
        })
    }
}

/// The CPU time of some processes so far, with that of their threads that have ended.
pub(super) fn cpu_seconds(pids: &[u32]) -> f64 {
    let ticks = |pid: &u32| {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // After the name and the state come numbers only; see proc_pid_stat(5).
        Some(numbers(stat.rsplit_once(") ")?.1).get(10..12)?.iter().sum::<f64>())
    };
    pids.iter().filter_map(ticks).sum::<f64>() / TICKS_PER_SECOND
}

/// The seconds that all cores have been busy, and have waited for a virtual machine's host.
pub(super) fn machine_seconds() -> [f64; 2] {
    match numbers_after("/proc/stat", "cpu ")[..] {
        [user, nice, system, _, _, irq, softirq, stolen, ..] => {
            [user + nice + system + irq + softirq, stolen].map(|ticks| ticks / TICKS_PER_SECOND)
        }
        _ => [0.0; 2],
    }
}

pub(super) fn resident_bytes(pid: u32) -> f64 {
    numbers_after(&format!("/proc/{pid}/status"), "VmRSS:").first().map_or(0.0, |kib| kib * 1024.0)
}

/// The bytes and the packets that nodes have sent into the links of real packets, lost ones too.
pub(super) fn link_traffic() -> [f64; 2] {
    let devices = fs::read_to_string("/proc/thread-self/net/dev").unwrap_or_default();
    let links = devices.lines().filter_map(|line| line.trim().strip_prefix("waybill"));
    let counts = Vec::from_iter(links.filter_map(|link| Some(numbers(link.split_once(':')?.1))));
    [8, 9].map(|column| counts.iter().filter_map(|link| link.get(column)).sum())
}

/// The numbers on the file's last line that starts with `label`.
pub(super) fn numbers_after(path: &str, label: &str) -> Vec<f64> {
    let text = fs::read_to_string(path).unwrap_or_default();
    numbers(text.lines().rev().find_map(|line| line.strip_prefix(label)).unwrap_or_default())
}

fn numbers(text: &str) -> Vec<f64> {
    text.split_whitespace().filter_map(|word| word.parse().ok()).collect()
}

/// A node's metrics, by name without `waybill_` or labels.
pub(super) type Metrics = BTreeMap<String, f64>;

/// There are none if the node does not answer.
pub(super) fn metrics(http: SocketAddr, timeout: Duration) -> Metrics {
    series(http, timeout).into_iter().collect()
}

/// Each metric's sum over all its series on all these nodes.
pub(super) fn summed_metrics(nodes: &[SocketAddr]) -> Metrics {
    let mut sums = Metrics::new();
    for (name, value) in nodes.iter().flat_map(|&http| series(http, Duration::from_secs(1))) {
        *sums.entry(name).or_default() += value;
    }
    sums
}

fn series(http: SocketAddr, timeout: Duration) -> Vec<(String, f64)> {
    let fetch = || -> Result<String> {
        let (mut socket, mut text) = (TcpStream::connect_timeout(&http, timeout)?, String::new());
        socket.set_read_timeout(Some(timeout))?;
        socket.write_all(b"GET /metrics HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n")?;
        socket.read_to_string(&mut text)?;
        Ok(text)
    };
    let metric = |line: &str| {
        let (name, value) = line.strip_prefix("waybill_")?.rsplit_once(' ')?;
        Some((name.split('{').next()?.to_owned(), value.parse().ok()?))
    };
    fetch().unwrap_or_default().lines().filter_map(metric).collect()
}

/// The least, the median and the greatest. All are zero if there are no values.
pub(super) fn spread(values: impl IntoIterator<Item = f64>) -> [f64; 3] {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    [values.first(), values.get(values.len() / 2), values.last()].map(|it| *it.unwrap_or(&0.0))
}
