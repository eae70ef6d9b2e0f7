//! Asks running shards for their state at one point of the serial order.
//!
//! Order time is shared by all shards, and every write is stamped above all that it depends on. So
//! the shards' states at one time are together a state that the cluster was in. We pick a time just
//! ahead of every shard's clock, and one replica of each takes a snapshot as it passes that time.
//! Nothing is paused, and the shards never talk to each other.

use std::collections::BTreeMap;
use std::io::{self, BufReader};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cluster::{Config, NodeId, ShardId};
use order::{Calendar, Time};
use replica::Claims;

use crate::net::hello::Identity;
use crate::net::{Stream, dial_transfer};
use crate::transfer::message::{self, Ask};

/// Time for the request to reach every shard before the chosen moment has passed.
const ASK_AHEAD: Duration = Duration::from_secs(3);

/// For some shards, the nearest node whose replica is up to date.
pub struct Running {
    identity: Identity,
    sources: BTreeMap<ShardId, NodeId>,
    /// Why each of the other shards that were asked has no such node.
    silent: BTreeMap<ShardId, anyhow::Error>,
}

impl Running {
    /// Dials in the name of node `near`, with its certificate.
    pub fn find(config: &Config, near: NodeId, shards: &[ShardId]) -> Result<Running> {
        let identity = Identity::new(config.clone(), near)?;
        let nearest_lanes = config.nearest_lanes(near);
        let found = in_parallel(shards.iter().copied(), |shard| {
            let mut problems = Vec::new();
            for node in nearest_lanes[shard].iter().map(|&lane| config.hosts(shard)[lane]) {
                match ask_clock(dial_transfer(&identity, node, shard)) {
                    Ok(_) => return Ok(node),
                    Err(problem) => {
                        problems.push(format!("{}: {problem:#}", config.nodes[node].name))
                    }
                }
            }
            bail!("no replica of shard {shard} can serve ({})", problems.join("; "))
        });
        let mut running = Running { identity, sources: BTreeMap::new(), silent: BTreeMap::new() };
        for (shard, source) in found {
            match source {
                Ok(node) => drop(running.sources.insert(shard, node)),
                Err(problem) => drop(running.silent.insert(shard, problem)),
            }
        }
        Ok(running)
    }

    /// The shards that answered.
    pub fn shards(&self) -> Vec<ShardId> {
        self.sources.keys().copied().collect()
    }

    /// Fails if a shard did not answer, unless those that did show it to be closed, or never to have
    /// been active.
    pub fn check_silent(self, config: &Config, heard: &BTreeMap<ShardId, Claims>) -> Result<()> {
        let map = replica::merged_map(heard);
        let is_spare = |shard| !heard.is_empty() && map.can_spare(shard, config.founding_shards());
        self.silent.into_iter().find(|(shard, _)| !is_spare(*shard)).map_or(Ok(()), |it| Err(it.1))
    }

    pub fn claims(&self) -> Result<BTreeMap<ShardId, Claims>> {
        self.at(self.pick_time()?, Ask::ClaimsAt, |_, claims, _| Ok(claims))
    }

    pub fn pick_time(&self) -> Result<Time> {
        // Finding a source may have taken seconds, so the first clocks may be stale by now.
        let clocks = self.for_each(|shard| ask_clock(self.dial(shard)))?;
        Ok(clocks.into_values().map(|(time, _)| time).max().unwrap_or(Time::ZERO) + ASK_AHEAD)
    }

    /// The first shard's calendar. The others' are within a fraction of a second of it.
    pub fn calendar(&self) -> Result<Calendar> {
        let shard = *self.sources.keys().next().context("no shard is running")?;
        Ok(ask_clock(self.dial(shard))?.1)
    }

    /// Asks each shard about `time`, and gives `receive` its claims and whatever follows them.
    pub fn at<T: Send>(
        &self,
        time: Time,
        ask: fn(Time) -> Ask,
        receive: impl Fn(ShardId, Claims, &mut BufReader<Stream>) -> Result<T> + Sync,
    ) -> Result<BTreeMap<ShardId, T>> {
        self.for_each(|shard| {
            let mut link = self.dial(shard)?;
            message::ask(&mut link, ask(time))?;
            let mut input = BufReader::with_capacity(64 << 10, link);
            loop {
                if let Some(claims) = message::read_answer(&mut input)?.claims {
                    ensure!(claims.is_sound(), "its claims are damaged");
                    return receive(shard, claims, &mut input);
                }
            }
        })
    }

    fn dial(&self, shard: ShardId) -> io::Result<Stream> {
        dial_transfer(&self.identity, self.sources[&shard], shard)
    }

    fn for_each<T: Send>(
        &self,
        work: impl Fn(ShardId) -> Result<T> + Sync,
    ) -> Result<BTreeMap<ShardId, T>> {
        let results = in_parallel(self.sources.keys().copied(), work).into_iter();
        results
            .map(|(shard, it)| Ok((shard, it.with_context(|| format!("shard {shard}"))?)))
            .collect()
    }
}

fn ask_clock(link: io::Result<Stream>) -> Result<(Time, Calendar)> {
    let mut link = link?;
    message::ask(&mut link, Ask::Clock(()))?;
    let answer = message::read_answer(&mut link)?;
    Ok((answer.clock, answer.calendar))
}

fn in_parallel<T: Send>(
    shards: impl Iterator<Item = ShardId>,
    work: impl Fn(ShardId) -> T + Sync,
) -> Vec<(ShardId, T)> {
    std::thread::scope(|scope| {
        let work = &work;
        let threads = Vec::from_iter(shards.map(|shard| scope.spawn(move || (shard, work(shard)))));
        threads.into_iter().map(|thread| thread.join().expect("asking does not panic")).collect()
    })
}
