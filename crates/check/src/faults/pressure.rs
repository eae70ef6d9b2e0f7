//! Too much data, too much load, and too little processor.

use std::net::SocketAddr;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use lab::local::key_in_shard;
use lab::{Client, Login};
use rand::seq::IndexedRandom;

use super::Act;
use super::watch::SEALED;
use crate::record::{self, Answer};

const BALLAST_BYTES: usize = 128 << 10;
/// This limit only turns a hang into a verdict.
const BALLAST_LIMIT: Duration = Duration::from_secs(90);
const PATIENCE: Duration = Duration::from_secs(5);
const FLOOD_CONNECTIONS: usize = 24;
const FLOOD_DEPTH: usize = 10_000;

impl Act<'_> {
    /// Sends a pipeline to any node, and goes on to others until each command has a final answer.
    fn insist(&mut self, commands: &[Vec<&[u8]>]) -> Result<Vec<Answer>> {
        let (load, deadline) = (self.injector.load, Instant::now() + BALLAST_LIMIT);
        let is_final =
            |got: &Answer| !matches!(got, Answer::Error(error) if !error.starts_with("OOM"));
        let attempt = |addr| -> Result<Vec<Answer>> {
            let mut client = Client::connect_within(addr, &load.login, PATIENCE)?;
            commands.iter().for_each(|command| client.queue(command));
            commands.iter().map(|_| Ok(record::answer(client.receive()?))).collect()
        };
        loop {
            match attempt(load.nodes.choose(&mut self.random).context("no nodes")?.addr) {
                Ok(replies) if replies.iter().all(is_final) => return Ok(replies),
                last => ensure!(Instant::now() < deadline, "no node takes it: {last:?}"),
            }
            self.sleep(100..200);
        }
    }

    pub(super) fn fill_memory(&mut self) -> Result<()> {
        self.aim_at(&format!("shard {}", self.strike.shard));
        self.window.shard = Some(self.strike.shard);
        if let Err(error) = self.load_and_drop_ballast() {
            self.injector.incident(format!("at the memory limit: {error:#}"));
        }
        Ok(())
    }

    fn load_and_drop_ballast(&mut self) -> Result<()> {
        let tag = key_in_shard("ballast", self.strike.shard, self.cluster.shards());
        let (value, mut keys, mut saved) = (vec![b'x'; BALLAST_BYTES], Vec::new(), 0);
        while saved == keys.len() {
            keys.extend((0..32).map(|n| format!("{{{tag}}}{}.{}", self.strike.seed, saved + n)));
            let set = keys[saved..].iter().map(|key| vec![b"SET", key.as_bytes(), &value]);
            saved +=
                self.insist(&Vec::from_iter(set))?.iter().filter(|got| got.is_success()).count();
        }
        self.window.remark = format!("full at {} MiB of ballast", (saved * BALLAST_BYTES) >> 20);
        self.hold();
        let on_all =
            |verb: &'static [u8]| [verb].into_iter().chain(keys.iter().map(String::as_bytes));
        let replies = self.insist(&[on_all(b"EXISTS").collect()])?;
        let left = replies[0].number().unwrap_or(0) as usize;
        ensure!(left >= saved, "{saved} values were saved, and {left} are left");
        let replies = self.insist(&[on_all(b"DEL").collect()])?;
        ensure!(replies[0].is_success(), "DEL got {replies:?}");
        Ok(())
    }

    pub(super) fn overload(&mut self) -> Result<()> {
        self.aim_at(self.region);
        let (load, shards) = (self.injector.load, self.cluster.shards());
        let nodes = Vec::from_iter(load.nodes.iter().filter(|node| node.region == self.region));
        let tag = &key_in_shard("flood", self.strike.shard, shards);
        let (end, seals) = (Instant::now() + self.strike.length, self.seals());
        let (mut peak_kib, mut taken, mut refused) = (0, 0, 0);
        thread::scope(|scope| {
            let spawn = |n: usize| {
                let addr = nodes[n % nodes.len()].addr;
                scope.spawn(move || flood(addr, &load.login, tag, end))
            };
            let floods: Vec<_> = (0..FLOOD_CONNECTIONS).map(spawn).collect();
            self.hold_while(|act| {
                while !floods.iter().all(|flood| flood.is_finished()) {
                    peak_kib = peak_kib.max(act.largest_node_kib());
                    act.sleep(100..101);
                }
            });
            for counts in floods.into_iter().map(|flood| flood.join().expect("it panicked")) {
                (taken, refused) = (taken + counts[0], refused + counts[1]);
            }
        });
        let (peak, seals) = (peak_kib >> 10, self.seals() - seals);
        self.window.remark = format!(
            "{taken} writes taken, {refused} refused, largest node {peak} MiB, {seals} seals"
        );
        Ok(())
    }

    pub(super) fn starve(&mut self) -> Result<()> {
        self.aim_at("all");
        let cores = status_field("self", "Cpus_allowed_list").context("no list of cores")?;
        let edges: Vec<&str> = cores.split([',', '-']).collect();
        let (core, seals) = (edges.choose(&mut self.random).context("no cores")?, self.seals());
        let _starvation = self.injector.starvation.read().unwrap();
        self.confine_to(core)?;
        self.hold();
        self.confine_to(&cores)?;
        self.window.remark = format!("{} seals", self.seals() - seals);
        Ok(())
    }

    fn confine_to(&self, cores: &str) -> Result<()> {
        for pid in self.cluster.nodes()?.iter().filter_map(|node| node.pid) {
            // It fails for a node that another fault has just killed.
            Command::new("taskset").args(["-acp", cores, &pid.to_string()]).output()?;
        }
        Ok(())
    }

    /// So far, in all shards, as the nodes of one region have logged them.
    fn seals(&self) -> usize {
        let nodes = self.injector.load.nodes.iter().filter(|node| node.region == self.region);
        nodes.map(|node| self.injector.count_in_log(&node.name, SEALED)).sum()
    }

    fn largest_node_kib(&self) -> usize {
        let resident = |pid: u32| status_field(&pid.to_string(), "VmRSS")?.parse().ok();
        let nodes = self.cluster.nodes().unwrap_or_default();
        nodes.iter().filter_map(|node| resident(node.pid?)).max().unwrap_or(0)
    }
}

fn status_field(process: &str, field: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    let line = status.lines().find(|line| line.starts_with(field))?;
    Some(line.split_whitespace().nth(1)?.to_owned())
}

/// Keeps a deep pipeline of 1 KB writes full until `end`. Returns how many were taken and refused.
fn flood(addr: SocketAddr, login: &Login, tag: &str, end: Instant) -> [usize; 2] {
    let mut counts = [0; 2];
    let mut run = || -> Result<()> {
        let mut client = Client::connect_within(addr, login, PATIENCE)?;
        for sent in (0..).take_while(|_| Instant::now() < end) {
            for key in 0..100 {
                client.queue(&[b"SET", format!("{{{tag}}}{key}").as_bytes(), &[b'x'; 1000]]);
            }
            client.flush()?;
            for _ in (0..100).filter(|_| sent * 100 > FLOOD_DEPTH) {
                counts[usize::from(client.receive()?.is_error())] += 1;
            }
        }
        Ok(())
    };
    // A node may hang up on such a client, or die of another fault.
    drop(run());
    counts
}
