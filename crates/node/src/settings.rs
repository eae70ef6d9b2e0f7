//! From the cluster file to the settings of each state machine.

use std::path::Path;
use std::time::Duration;
use std::{env, thread};

use anyhow::Result;
use cluster::{Config, Lane, NodeId, ReadProof, ShardId};

use crate::net::hello::Identity;
use crate::net::tls::ClientTls;
use crate::pace::{Pace, Rest};

/// The log that is kept for an absent peer, as a share of the shard's data. With 5 GB that is about
/// a minute of a hot queue, and a restart takes 20 s.
const RETAINED_SHARE: f64 = 0.125;
/// The default commit margin is this plus the batch interval.
const UNBATCHED_MARGIN: Duration = Duration::from_millis(7);
const SPIN: Duration = Duration::from_micros(200);

pub fn load(path: &Path, name: &str) -> Result<(Identity, Option<ClientTls>)> {
    let config = Config::load(path)?;
    let me = config.node_id(name)?;
    let client_tls = ClientTls::load(&config, me)?;
    Ok((Identity::new(config, me)?, client_tls))
}

pub fn gateway(config: &Config, me: NodeId) -> gateway::Config {
    let mut gateway =
        gateway::Config::new(me, config.nodes[me].name.clone(), config.nearest_lanes(me));
    gateway.founding_shards = config.founding_shards();
    gateway.generation = config.nodes[me].generation;
    gateway.limits.max_bulk_bytes = config.limits.max_value;
    gateway.limits.max_request_bytes = config.limits.max_request;
    gateway.max_clients = config.limits.max_clients;
    gateway.max_memory = config.limits.max_memory;
    gateway.slow_after = config.tuning.slow_after.unwrap_or(gateway.slow_after);
    gateway.busy_tick = gateway.busy_tick.max(turn_interval(config) * 3);
    gateway.directory = config.directory(me);
    gateway.users = config.users.clone();
    gateway.holds = config.holds();
    gateway.requires_login = !config.users.is_empty();
    gateway
}

/// `WAYBILL_CORES` tells a node its share of a machine that it does not have to itself.
pub fn cores() -> f64 {
    let share = env::var("WAYBILL_CORES").ok().and_then(|cores| cores.parse().ok());
    let all = || thread::available_parallelism().map_or(1, usize::from) as f64;
    share.filter(|&share| share >= 0.001).unwrap_or_else(all)
}

/// The least time between two envelopes. An envelope, its fsync and its acknowledgements cost the
/// same for one write as for a hundred, so a node with fewer cores makes fewer and larger ones.
fn batch_interval(config: &Config) -> Duration {
    let fitting = Duration::from_millis(8).div_f64(cores());
    let fitting = fitting.clamp(Duration::from_millis(1), Duration::from_millis(24));
    config.tuning.batch_interval.unwrap_or(fitting)
}

/// The gateway thread also spins while it forwards reads, if the node has a second core.
pub fn gateway_pace(config: &Config) -> Pace {
    let usual_spin = if cores() >= 2.0 { SPIN } else { Duration::ZERO };
    let spin = config.tuning.spin.unwrap_or(usual_spin);
    match replica_pace(config) {
        Pace::Sleep if !spin.is_zero() => Pace::Spin(spin),
        pace => pace,
    }
}

/// A node that shares a core with others rests between its turns.
pub fn replica_pace(config: &Config) -> Pace {
    match turn_interval(config) {
        Duration::ZERO => Pace::Sleep,
        interval => Pace::Rest(Rest::up_to(interval)),
    }
}

fn turn_interval(config: &Config) -> Duration {
    let nodes_per_core = if cores() < 0.5 { (1.0 / cores()).min(8.0) } else { 0.0 };
    config.tuning.turn_interval.unwrap_or(Duration::from_micros(1250).mul_f64(nodes_per_core))
}

pub fn clock(config: &Config, me: NodeId) -> ::clock::Config {
    // Only removed nodes are in a region that is not listed.
    let names = config.regions();
    let region = |node: &cluster::Node| names.iter().position(|&name| name == node.region);
    let hosts = |shard| config.hosts(shard).iter().map(|node| node.0).collect();
    let node = &config.nodes[me];
    ::clock::Config {
        me: me.0,
        regions: config.nodes.iter().map(|node| region(node).unwrap_or(names.len())).collect(),
        shards: ShardId::all(config.next_shard().0).map(hosts).collect(),
        round_trips: names.iter().map(|name| config.round_trip(&node.region, name)).collect(),
        is_founder: node.shards.iter().any(|shard| shard.0 < config.founding_shards()),
        life: rand::random(),
    }
}

pub fn replica(config: &Config, shard: ShardId, lane: Lane) -> replica::Config {
    let mut replica = replica::Config::new(lane.0, config.founding_slots(shard));
    (replica.shard, replica.founding_shards) = (shard, config.founding_shards());
    replica.max_memory = config.limits.max_memory;
    replica.batch_interval = batch_interval(config);
    replica.reads_need_quorum = config.tuning.reads == ReadProof::Quorum;
    replica.scripts.stops = config.stopped_scripts(shard);
    replica
}

pub fn order(config: &Config, shard: ShardId, lane: Lane) -> order::Config {
    let hosts = config.hosts(shard);
    let mut order = order::Config::new(lane.0, hosts.len(), rand::random());
    let node = &config.nodes[hosts[lane]];
    let address = crc32fast::hash(node.peer.as_str().as_bytes());
    order.address = u64::from(node.generation) << 32 | u64::from(address);
    let batch = batch_interval(config);
    order.sync_gap = batch;
    order.heartbeat_gap = order.heartbeat_gap.max(batch);
    order.active_heartbeat = order.active_heartbeat.max(batch * 2);
    order.idle_heartbeat = order.idle_heartbeat.max(batch * 3);
    if let Some(interval) = config.tuning.heartbeat_interval {
        order.idle_heartbeat = interval;
        order.active_heartbeat = order.active_heartbeat.min(interval);
    }
    order.commit_margin = config.tuning.commit_margin.unwrap_or(UNBATCHED_MARGIN + batch);
    order.patience = config.tuning.suspect_after.unwrap_or(order.patience);
    match config.tuning.retain_for_peers {
        Some(bytes) => order.retained_bytes = bytes,
        None => order.retained_share = RETAINED_SHARE,
    }
    order
}
