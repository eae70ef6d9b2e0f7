//! A backup of a running cluster, at one point of the serial order.
//!
//! Order time is shared by all shards, and every write is stamped above all that it depends on. So
//! the shards' states at one time are together a state that the cluster was in. We pick a time just
//! ahead of every shard's clock, and one replica of each takes a snapshot as it passes that time.
//! Nothing is paused, and the shards never talk to each other.

use std::io::{self, BufReader};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use cluster::{Config, Lane, NodeId, ShardId};
use order::Time;

use super::{FORMAT, Header, write_file, write_folder};
use crate::net::hello::Identity;
use crate::net::{Stream, dial_transfer};
use crate::transfer::message::{self, Ask};

/// Time for the request to reach every shard before the chosen moment has passed.
const NOTICE: Duration = Duration::from_secs(3);

pub struct Backup {
    pub time: Time,
    pub bytes: u64,
}

/// Saves every shard into the new folder `to`, from the replicas nearest to node `name`, whose
/// certificate it uses.
pub fn take(config: &Config, name: &str, to: &Path) -> Result<Backup> {
    let near = config.node_id(name)?;
    let identity = Identity::new(config.clone(), near)?;
    let dial = |node, shard| dial_transfer(&identity, node, shard);
    write_folder(to, |folder| {
        let nearest_lanes = config.nearest_lanes(near);
        let sources = for_each_shard(config, |shard| {
            find_source(config, shard, &nearest_lanes[shard], dial)
        })?;
        // Reaching a source may have taken seconds, so the first clocks may be stale by now.
        let clocks = for_each_shard(config, |shard| ask_clock(dial(sources[shard], shard)?))?;
        let time = clocks.into_iter().max().unwrap_or(Time::ZERO) + NOTICE;
        let sizes = for_each_shard(config, |shard| {
            let mut link = dial(sources[shard], shard)?;
            message::ask(&mut link, Ask::StateAt(time))?;
            let mut input = BufReader::with_capacity(64 << 10, link);
            let shards = config.shard_count() as u64;
            let header = Header { format: FORMAT, shard: shard.0 as u64, shards, time };
            write_file(folder, header, || message::read_piece(&mut input))
        })?;
        Ok(Backup { time, bytes: sizes.iter().sum() })
    })
}

/// The nearest node whose replica is up to date.
fn find_source(
    config: &Config,
    shard: ShardId,
    lanes: &[Lane],
    dial: impl Fn(NodeId, ShardId) -> io::Result<Stream>,
) -> Result<NodeId> {
    let mut problems = Vec::new();
    for node in lanes.iter().map(|&lane| config.hosts(shard)[lane]) {
        match dial(node, shard).map_err(Into::into).and_then(ask_clock) {
            Ok(_) => return Ok(node),
            Err(problem) => problems.push(format!("{}: {problem:#}", config.nodes[node].name)),
        }
    }
    bail!("no replica can serve ({})", problems.join("; "))
}

fn ask_clock(mut link: Stream) -> Result<Time> {
    message::ask(&mut link, Ask::Clock(()))?;
    Ok(message::read_answer(&mut link)?.clock)
}

fn for_each_shard<T: Send>(
    config: &Config,
    work: impl Fn(ShardId) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let work = |shard| work(shard).with_context(|| format!("cannot back up shard {shard}"));
    std::thread::scope(|scope| {
        let work = &work;
        let threads: Vec<_> =
            config.shard_ids().map(|shard| scope.spawn(move || work(shard))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a backup does not panic")).collect()
    })
}
