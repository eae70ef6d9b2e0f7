//! The busiest queues: how many jobs each holds, and for how long.

use std::cmp::Reverse;

use cluster::ShardId;
use serde::{Deserialize, Serialize};

use crate::shard::Shard;

/// How many queues a replica reports, and an operator is shown.
pub const SHOWN: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Queue {
    pub shard: ShardId,
    /// Its key and group if the cluster file lets reports name keys, and otherwise its slot and a mark.
    pub name: String,
    /// The former in any case. It never leaves the node in a report.
    #[serde(skip)]
    pub true_name: String,
    pub database: u8,
    /// `list`, `leases` or `group`.
    pub kind: String,
    pub waiting: u64,
    /// Absent for a plain list.
    pub taken: Option<u64>,
    /// Only leases have these two.
    pub delayed: Option<u64>,
    pub dead: Option<u64>,
    pub oldest_ms: Option<f64>,
    /// The jobs that leave its list in a second. Absent for a group.
    pub per_s: Option<u64>,
}

pub(crate) fn busiest(shards: &[Shard]) -> Vec<Queue> {
    let mut all =
        Vec::from_iter(shards.iter().filter_map(Shard::freshest).flat_map(|it| &it.queues));
    let jobs = |it: &Queue| [it.taken, it.delayed, it.dead, it.per_s].into_iter().flatten();
    all.sort_by_key(|it| Reverse(it.waiting + jobs(it).sum::<u64>()));
    all.into_iter().take(SHOWN).cloned().collect()
}
