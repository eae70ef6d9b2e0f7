//! The slots whose keyspace notifications this node sends on its cluster address.
//!
//! A cluster client subscribes at every master, so each notification must come from only one. That is the home of the
//! key's shard, or a stand-in while the home is absent. A home that only lags keeps its slots, since it still has subscribers.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ShardId, SlotSet};

use super::pubsub::Origin;
use super::topology::{slots_here, usual_masters};
use crate::config::Config;
use crate::shards::{Health, Owners, Shards};

/// Why another master sends some of the notifications that a subscriber has had, or expects.
#[derive(Clone, Copy, PartialEq)]
pub enum Takeover {
    /// Some home has been away, and is back.
    Absence,
    /// A node has got its first slots, so no client subscribes there yet. Other moves are between masters that it hears.
    NewMaster,
}

#[derive(Default)]
pub struct Notified {
    slots: SlotSet,
    /// For each shard whose home is present, whether that is this node.
    homes: BTreeMap<ShardId, bool>,
    masters: BTreeSet<String>,
    /// What they follow from: the version of the slot map with whether any shard has been heard, and each shard's home.
    version: (u32, bool),
    /// Empty until the first review.
    health: Vec<Health>,
}

impl Notified {
    /// A notification stays with the home of the shard that had its key, however late it is sent.
    pub fn contains(&self, key: &[u8], origin: Origin, owners: &Owners) -> bool {
        match self.sender(key, origin, owners) {
            Some(shard) => self.homes[&shard],
            None => self.slots.contains(cluster::slot_of(key)),
        }
    }

    /// The shard whose home sends the notification. Absent while stand-ins do.
    pub fn sender(&self, key: &[u8], origin: Origin, owners: &Owners) -> Option<ShardId> {
        let slot = cluster::slot_of(key);
        let was_owner = owners.may_have_owned(origin.shard, slot, origin.time);
        let shard = if was_owner { origin.shard } else { owners.map().owner(slot) };
        self.homes.contains_key(&shard).then_some(shard)
    }

    /// Call it while nobody subscribes.
    #[inline]
    pub fn forget(&mut self) {
        self.health.clear();
    }

    /// Follows moves and failures. Tells of a new master, or of a home that has come back and taken slots from this node.
    pub fn review(&mut self, config: &Config, shards: &Shards) -> Option<Takeover> {
        let directory = config.directory.as_ref()?;
        let health = || {
            shards.iter().enumerate().map(|(id, shard)| {
                let is_here =
                    directory.homes[ShardId(id)].is_some_and(|it| it.node == directory.me);
                let is_present = is_here || shard.home().health() > Health::Absent;
                if is_present { Health::Writable } else { Health::Absent }
            })
        };
        let version = (shards.owners().version(), shards.owners().is_informed());
        if version == self.version && health().eq(self.health.iter().copied()) {
            return None;
        }
        let health = Vec::from_iter(health());
        let slots = slots_here(directory, &health, shards.map());
        let has_returned = health.iter().zip(&self.health).any(|(new, old)| new > old);
        let present = ShardId::all(health.len()).filter(|&it| health[it] > Health::Absent);
        let homes = present
            .filter_map(|it| Some((it, directory.homes[it]?.node == directory.me)))
            .collect();
        let masters = usual_masters(directory, shards);
        let old = std::mem::replace(self, Notified { slots, homes, masters, version, health });
        if !old.health.is_empty() && !self.masters.is_subset(&old.masters) {
            return Some(Takeover::NewMaster);
        }
        (has_returned && !old.slots.is_subset(&self.slots)).then_some(Takeover::Absence)
    }
}
