//! From the nodes' reports to what the planner needs to know.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use balance::Limit;
use cluster::{Config, NodeId, ShardId, SlotSet};
use monitor::load::{Load, Rate};
use monitor::report::Replica;
use monitor::{Answer, words};

/// The nodes that serve. It is an error if any of them has another revision of the cluster file,
/// since that one could not reach a new shard.
pub fn serving_nodes(config: &Config, answers: &[Answer]) -> Result<Vec<NodeId>> {
    let report = |node: NodeId| answers[node].as_ref().ok().filter(|it| it.has_sample());
    let serving = Vec::from_iter(config.node_ids().filter(|&node| report(node).is_some()));
    ensure!(!serving.is_empty(), "no node answers on its HTTP port; see `waybill status`");
    let mut stale = serving.clone();
    stale.retain(|&node| report(node).is_some_and(|it| it.revision != config.revision));
    ensure!(
        stale.is_empty(),
        "this is revision {} of the cluster file, and another is in use on {}; copy the latest \
         file to every node, and reload them",
        config.revision,
        words::nodes(config, &stale)
    );
    Ok(serving)
}

/// The shards of which no replica serves and keeps up.
pub fn idle_shards(config: &Config, answers: &[Answer]) -> Vec<ShardId> {
    let replicas = || answers.iter().flatten().flat_map(|report| &report.replicas);
    let serves = |it: &Replica| it.ownership.is_serving && !it.is_behind();
    config.shard_ids().filter(|&id| !replicas().any(|it| it.shard == id && serves(it))).collect()
}

/// A shard for which every replica of the giver waits before it begins the move.
pub fn awaited_shard(answers: &[Answer], giver: ShardId) -> Option<ShardId> {
    let replicas = answers.iter().flatten().filter_map(|report| report.replica(giver));
    let current = replicas.filter(|it| it.ownership.is_serving && !it.is_behind());
    current.map(|it| it.giving?.awaited_shard).min().flatten()
}

/// `owned` has the slots of every shard that takes part.
pub fn shards(
    config: &Config,
    answers: &[Answer],
    owned: BTreeMap<ShardId, SlotSet>,
    draining: &[ShardId],
) -> Result<Vec<balance::Shard>> {
    let load = Load::sum(answers);
    // Cache keys make way, so only the rest of the data must fit. That is taken to be spread evenly over the slots.
    let data = answers.iter().flatten().flat_map(|report| &report.replicas).map(|it| it.data);
    let (used, kept) =
        data.fold((1, 1), |sum, it| (sum.0 + it.used_bytes, sum.1 + it.kept_bytes()));
    let stretch = (used as f64 / kept as f64).min(2.0 * config.shard_count() as f64);
    let staying = owned.keys().filter(|it| !draining.contains(it)).count().max(1);
    let kept_in = |&id: &ShardId| {
        answers.iter().flatten().filter_map(|it| Some(it.replica(id)?.data.kept_bytes())).max()
    };
    let kept_by_each = owned.keys().filter_map(kept_in).sum::<u64>() / staying as u64;
    let describe = |(id, slots): (ShardId, SlotSet)| {
        let hosts = config.full_hosts(id);
        let replicas = hosts.iter().filter_map(|&node| answers[node].as_ref().ok()?.replica(id));
        let lag = |replica: &Replica| replica.lag_ms.unwrap_or(f64::MAX);
        let freshest = replicas.clone().min_by(|a, b| lag(a).total_cmp(&lag(b)));
        let freshest = freshest.with_context(|| format!("no replica of shard {id} answers"))?;
        // Every replica applies a write, and only one answers a read.
        let work = |rate: Rate| rate.writes + rate.reads / hosts.len() as f64;
        let hot = load.slots.iter().filter(|hot| slots.contains(hot.slot));
        let in_memory = replicas.clone().map(|it| it.data.max_bytes).min().unwrap_or_default();
        let limit = replicas.filter_map(|it| it.disk.most_data_bytes).fold(in_memory, u64::min);
        // Cache keys that are on their way cannot be evicted, so they must fit beside the rest.
        let for_cache = limit.saturating_sub(kept_by_each).max(limit / 10);
        Ok(balance::Shard {
            id,
            is_draining: draining.contains(&id),
            max_bytes: (limit as f64 * stretch) as u64,
            limit: if limit < in_memory { Limit::Disks } else { Limit::Memory },
            largest_move: (used > kept).then_some(for_cache / 2),
            used_bytes: freshest.data.used_bytes,
            slot_bytes: freshest.slot_bytes.clone().unwrap_or_default(),
            load: load.shards.get(&id).copied().map_or(0.0, work),
            slot_loads: hot.map(|hot| (hot.slot, work(hot.rate))).collect(),
            slots,
        })
    };
    owned.into_iter().map(describe).collect()
}
