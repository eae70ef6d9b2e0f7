//! How far an upgrade has got: the level of each node's program, and the level in force in each shard.

use std::collections::BTreeMap;

use cluster::{Config, NodeId, ShardId};
use serde::Serialize;

use crate::overview::Answer;
use crate::words;

/// The level of a program whose reports name none.
const UNSTATED: u32 = 1;

#[derive(Debug, Serialize)]
pub struct Levels {
    /// The highest level of any node's program.
    pub newest: u32,
    /// The nodes whose programs have a lower one.
    pub older_nodes: Vec<String>,
    /// The shards, by the level in force in them.
    pub shards: BTreeMap<u32, Vec<ShardId>>,
    /// Why the upgrade cannot be finished now.
    pub obstacle: Option<String>,
    /// All this in one line, which is empty if no replica has answered.
    pub summary: String,
}

impl Levels {
    /// `answers` is by node.
    pub fn new(config: &Config, answers: &[Answer]) -> Levels {
        let program = |node: NodeId| Some(answers[node].as_ref().ok()?.level.unwrap_or(UNSTATED));
        let newest = config.node_ids().filter_map(program).max().unwrap_or(UNSTATED);
        let (older, silent): (Vec<_>, Vec<_>) = (config.node_ids())
            .filter(|&node| program(node) != Some(newest))
            .partition(|&node| program(node).is_some());
        let obstacle = [(&older, "an older release runs on"), (&silent, "there is no answer from")]
            .into_iter()
            .find(|(nodes, _)| !nodes.is_empty())
            .map(|(nodes, trouble)| format!("{trouble} {}", words::nodes(config, nodes)));
        let older_nodes = older.iter().map(|&node| config.holder_name(node).to_owned()).collect();
        let shards = shards_by_level(answers);
        let levels = Levels { newest, older_nodes, shards, obstacle, summary: String::new() };
        Levels { summary: levels.summarise(), ..levels }
    }

    /// The shards that are below the level of the newest program.
    pub fn unfinished(&self) -> Vec<ShardId> {
        self.shards.range(..self.newest).flat_map(|(_, shards)| shards).copied().collect()
    }

    fn summarise(&self) -> String {
        let (Some(lowest), newest) = (self.shards.keys().next(), self.newest) else {
            return String::new();
        };
        match &self.obstacle {
            _ if *lowest >= newest => format!("Runs at level {lowest}."),
            Some(obstacle) => {
                format!("Runs at level {lowest}, and cannot rise to {newest} while {obstacle}.")
            }
            None => format!(
                "Runs at level {lowest}. The fixes of level {newest} await `waybill upgrade --finish`."
            ),
        }
    }
}

/// A replica that is behind has yet to apply a rise, so a shard has the highest level of its replicas.
fn shards_by_level(answers: &[Answer]) -> BTreeMap<u32, Vec<ShardId>> {
    let mut levels = BTreeMap::new();
    for replica in answers.iter().flatten().flat_map(|report| &report.replicas) {
        let level = levels.entry(replica.shard).or_insert(UNSTATED);
        *level = replica.level.unwrap_or(UNSTATED).max(*level);
    }
    let mut shards = BTreeMap::<u32, Vec<ShardId>>::new();
    levels.into_iter().for_each(|(shard, level)| shards.entry(level).or_default().push(shard));
    shards
}
