//! From the cluster file to the settings of each state machine.

use std::{env, thread};

use cluster::{CommitRule, Config, slots_of};

pub fn gateway(config: &Config, me: usize) -> gateway::Config {
    let mut gateway = gateway::Config::new(me, config.nodes[me].name.clone(), config.routes(me));
    gateway.limits.max_bulk_bytes = config.limits.max_value;
    gateway.limits.max_request_bytes = config.limits.max_request;
    (gateway.max_clients, gateway.max_memory) =
        (config.limits.max_clients, config.limits.max_memory);
    gateway.slow_after = config.tuning.slow_after.unwrap_or(gateway.slow_after);
    gateway.requires_login = !config.users.is_empty();
    gateway
}

/// With fewer than four cores, the loop and the disk need them all. `WAYBILL_CORES` tells a node
/// its share of a machine that it does not have to itself.
pub fn link_thread(config: &Config) -> bool {
    let share = env::var("WAYBILL_CORES").ok().and_then(|cores| cores.parse().ok());
    let cores = share.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    config.tuning.link_thread.unwrap_or(cores >= 4)
}

pub fn replica(config: &Config, shard: usize, lane: usize) -> replica::Config {
    let mut replica = replica::Config::new(lane, slots_of(shard, config.shard_count()));
    replica.max_memory = config.limits.max_memory;
    replica.batch_interval = config.tuning.batch_interval.unwrap_or(replica.batch_interval);
    replica
}

pub fn order(config: &Config, shard: usize, lane: usize) -> order::Config {
    let hosts = config.hosts(shard);
    let mut order = order::Config::new(lane, hosts.len(), rand::random());
    let node = &config.nodes[hosts[lane]];
    let address = crc32fast::hash(node.peer.as_str().as_bytes());
    order.address = u64::from(node.generation) << 32 | u64::from(address);
    if let Some(interval) = config.tuning.beat_interval {
        (order.idle_beat, order.active_beat) = (interval, order.active_beat.min(interval));
    }
    order.beat_gap = config.tuning.batch_interval.unwrap_or(order.beat_gap);
    order.commit_rule = match config.tuning.commit_rule {
        CommitRule::SavedAtMajority => order::CommitRule::SavedAtMajority,
        CommitRule::OrderedAtHalf => order::CommitRule::OrderedAtHalf,
        CommitRule::SavedAtHalf => order::CommitRule::SavedAtHalf,
    };
    order.patience = config.tuning.suspect_after.unwrap_or(order.patience);
    order.retained_bytes = config.tuning.retain_for_peers.unwrap_or(order.retained_bytes);
    order
}
