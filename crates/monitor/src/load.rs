//! Where the commands go: every gateway's sample, added up.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use cluster::{Database, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::overview::Answer;

/// How many slots, and how many keys, an operator is shown.
const SHOWN: usize = 5;
/// One that has less than this share of all commands is not worth showing.
const HOT_SHARE: f64 = 0.005;

/// Commands a second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Rate {
    pub reads: f64,
    pub writes: f64,
}

/// The commands of the last few seconds, at one gateway or at all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Load {
    pub shards: BTreeMap<ShardId, Rate>,
    /// The hottest, first.
    pub slots: Vec<Hot>,
    pub keys: Vec<Hot>,
    /// The keys whose commands take most work, in that order.
    pub costly: Vec<Hot>,
}

/// A slot or a key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Hot {
    pub shard: ShardId,
    /// The slot, or the first slot of its database if that is undivided.
    pub slot: u16,
    pub rate: Rate,
    /// In place of a rate, a costly key has the cores that its commands take, and the user who sends most of that.
    pub work: f64,
    pub user: Option<String>,
    /// Tells apart the keys of one slot, and is too short to tell what they are.
    pub mark: u8,
    /// The key's name. Absent for a slot, and unless the cluster file lets reports name keys.
    pub name: Option<String>,
    /// In a sum, the node that saw the most of it.
    pub busiest_node: NodeId,
}

impl Rate {
    pub fn total(self) -> f64 {
        self.reads + self.writes
    }
}

impl AddAssign for Rate {
    fn add_assign(&mut self, other: Rate) {
        self.reads += other.reads;
        self.writes += other.writes;
    }
}

impl Hot {
    /// "slot 12" or "database 3".
    pub fn place(&self) -> String {
        match Database::of_slot(self.slot.min(cluster::ALL_SLOTS as u16 - 1)) {
            Database::ZERO => format!("slot {}", self.slot),
            database => format!("database {database}"),
        }
    }

    /// A key's name, or else what tells it from others.
    pub fn label(&self) -> String {
        self.name.clone().unwrap_or_else(|| format!("{} #{:02x}", self.place(), self.mark))
    }

    pub fn mark_of(key: &[u8]) -> u8 {
        key.iter().fold(0, |mark: u8, &byte| mark.wrapping_mul(31).wrapping_add(byte))
    }
}

impl Load {
    /// `answers` is by node.
    pub fn sum(answers: &[Answer]) -> Load {
        let by_node = NodeId::all(answers.len()).zip(answers);
        let loads =
            Vec::from_iter(by_node.filter_map(|(id, it)| Some((id, &it.as_ref().ok()?.load))));
        let mut shards: BTreeMap<ShardId, Rate> = BTreeMap::new();
        for (&shard, &rate) in loads.iter().flat_map(|(_, load)| &load.shards) {
            *shards.entry(shard).or_default() += rate;
        }
        let rate = |hot: &Hot| hot.rate.total();
        Load {
            shards,
            slots: merge(&loads, |it| &it.slots, rate),
            keys: merge(&loads, |it| &it.keys, rate),
            costly: merge(&loads, |it| &it.costly, |hot| hot.work),
        }
    }

    pub fn total(&self) -> f64 {
        self.shards.values().map(|rate| rate.total()).sum()
    }

    /// Leaves out the slots and keys that an operator need not see.
    pub fn abridged(mut self) -> Load {
        let least = HOT_SHARE * self.total();
        for list in [&mut self.slots, &mut self.keys] {
            list.truncate(SHOWN);
            list.retain(|hot| hot.rate.total() >= least);
        }
        self.costly.truncate(SHOWN);
        self
    }
}

fn merge(
    loads: &[(NodeId, &Load)],
    list: fn(&Load) -> &Vec<Hot>,
    heat: fn(&Hot) -> f64,
) -> Vec<Hot> {
    let mut all = Vec::new();
    for &(busiest_node, load) in loads {
        all.extend(list(load).iter().map(|hot| Hot { busiest_node, ..hot.clone() }));
    }
    let hottest_first = |a: &Hot, b: &Hot| heat(b).total_cmp(&heat(a));
    all.sort_by(hottest_first);
    let mut sums: BTreeMap<(u16, u8), Hot> = BTreeMap::new();
    for hot in all {
        let add = |sum: &mut Hot| {
            sum.rate += hot.rate;
            sum.work += hot.work;
        };
        sums.entry((hot.slot, hot.mark)).and_modify(add).or_insert(hot);
    }
    let mut sums = Vec::from_iter(sums.into_values());
    sums.sort_by(hottest_first);
    sums
}
