//! Who uses the cluster: each user's commands, bytes and work, and each database's memory.

use std::collections::BTreeMap;

use cluster::{Config, ShardId};
use serde::{Deserialize, Serialize};

use crate::overview::Answer;
use crate::shard::Shard;

/// How many users an operator is shown.
pub const SHOWN: usize = 5;

/// What one user has done through one node, over some span of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct UserCounts {
    pub commands: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    /// The estimated time for which its commands have occupied a replica. A write counts once.
    pub work_ns: u64,
    /// The commands that have had to wait for its share of work.
    pub slowed: u64,
    /// Those that the node has answered with `TRYAGAIN` or `OOM`.
    pub refused: u64,
}

/// What one user is doing through all nodes.
#[derive(Clone, Debug, Default, Serialize)]
pub struct User {
    pub name: String,
    pub commands_per_s: f64,
    pub received_bytes_per_s: f64,
    pub sent_bytes_per_s: f64,
    /// In cores: 0.5 is half of one shard's time, or a quarter of two shards'.
    pub work: f64,
    /// Its `work_share` of each shard, from 0 to 1.
    pub share: Option<f64>,
    pub slowed_per_s: f64,
    pub refused_per_s: f64,
}

/// A database's memory in one shard.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DatabaseUse {
    pub database: u8,
    pub shard: ShardId,
    pub bytes: u64,
    pub cap_bytes: Option<u64>,
    /// It is at its cap with nothing to evict, so writes that add data get `OOM`.
    pub is_full: bool,
}

/// A database's memory in all shards.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Database {
    pub database: u8,
    pub keys: u64,
    pub bytes: u64,
    /// A cap holds in each shard, so this is the most that it has in any.
    pub most_bytes_in_a_shard: u64,
    pub cap_bytes: Option<u64>,
    pub is_full: bool,
}

impl UserCounts {
    pub fn since(self, earlier: UserCounts) -> UserCounts {
        UserCounts {
            commands: self.commands.saturating_sub(earlier.commands),
            received_bytes: self.received_bytes.saturating_sub(earlier.received_bytes),
            sent_bytes: self.sent_bytes.saturating_sub(earlier.sent_bytes),
            work_ns: self.work_ns.saturating_sub(earlier.work_ns),
            slowed: self.slowed.saturating_sub(earlier.slowed),
            refused: self.refused.saturating_sub(earlier.refused),
        }
    }
}

/// The users that have lately been active, those with most work first.
pub(crate) fn users(config: &Config, answers: &[Answer]) -> Vec<User> {
    let mut sums = BTreeMap::<&str, User>::new();
    for recent in answers.iter().flatten().map(|report| &report.recent) {
        for (name, counts) in recent.users.iter().filter(|it| *it.1 != UserCounts::default()) {
            let sum = sums.entry(name).or_default();
            sum.commands_per_s += recent.per_second(counts.commands);
            sum.received_bytes_per_s += recent.per_second(counts.received_bytes);
            sum.sent_bytes_per_s += recent.per_second(counts.sent_bytes);
            sum.work += recent.per_second(counts.work_ns) / 1e9;
            sum.slowed_per_s += recent.per_second(counts.slowed);
            sum.refused_per_s += recent.per_second(counts.refused);
        }
    }
    let named = |(name, sum): (&str, User)| {
        let share = config.users.iter().find(|it| it.name == name).and_then(|it| it.work_share);
        User { name: name.into(), share: share.map(|it| it.ratio()), ..sum }
    };
    let mut users = Vec::from_iter(sums.into_iter().map(named));
    users.sort_by(|a, b| b.work.total_cmp(&a.work));
    users
}

/// Those that have data or a cap, by their numbers.
pub(crate) fn databases(shards: &[Shard]) -> Vec<Database> {
    let mut sums = BTreeMap::<u8, Database>::new();
    for replica in shards.iter().filter_map(Shard::freshest) {
        for &DatabaseUse { database, bytes, cap_bytes, is_full, .. } in &replica.databases {
            let sum = sums.entry(database).or_insert(Database {
                database,
                cap_bytes,
                ..Database::default()
            });
            sum.keys += replica.data.databases.get(usize::from(database)).map_or(0, |it| it.0);
            sum.bytes += bytes;
            sum.most_bytes_in_a_shard = sum.most_bytes_in_a_shard.max(bytes);
            sum.is_full |= is_full;
        }
    }
    sums.into_values().collect()
}
