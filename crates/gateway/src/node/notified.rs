//! The slots whose keyspace notifications this node sends on its cluster address.
//!
//! A cluster client subscribes at every master, so each notification must come from only one. That is the home of the
//! key's shard, or a stand-in while the home is absent. A home that only lags keeps its slots, since it still has subscribers.
//!
//! From level 4 a node only offers to send those slots, and the shard names the sender in each notification.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{ShardId, SlotSet};
use wire::{Offer, Post};

use super::pubsub::{Origin, PubSub, Sender, Wanted};
use super::topology::{home_of, slots_here, usual_masters};
use crate::config::Config;
use crate::shards::{Health, Owners, Shards};

/// Why another master sends some of the notifications that a subscriber has had, or expects.
#[derive(Clone, Copy, PartialEq)]
pub enum Takeover {
    /// Some home has been away and is back, or a shard has named another sender in this node's place.
    Absence,
    /// A node has got its first slots, so no client subscribes there yet. Other moves are between masters that it hears.
    NewMaster,
}

#[derive(Default)]
pub struct Notified {
    slots: SlotSet,
    /// For each shard whose home is present, whether that is this node.
    homes: BTreeMap<ShardId, bool>,
    /// The shards whose notifications it sends unless their logs name a stand-in.
    own: BTreeSet<ShardId>,
    masters: BTreeSet<String>,
    /// What they follow from: the version of the slot map with whether any shard has been heard, and each shard's home.
    version: (u32, bool),
    /// Empty until the first review.
    health: Vec<Health>,
    /// See [`Wanted::ailing`].
    ailing: BTreeSet<ShardId>,
}

impl Notified {
    /// A notification stays with the home of the shard that had its key, however late it is sent.
    pub fn contains(&self, key: &[u8], origin: Origin, owners: &Owners) -> bool {
        match origin.sender {
            Sender::HomeOf(shard) => self.own.contains(&shard),
            Sender::ThisStandIn => true,
            Sender::OtherStandIn => false,
            Sender::Unnamed => match self.sender(key, origin, owners) {
                Some(shard) => self.homes[&shard],
                None => self.slots.contains(cluster::slot_of(key)),
            },
        }
    }

    /// The shard whose home sends the notification. Absent while stand-ins do.
    pub fn sender(&self, key: &[u8], origin: Origin, owners: &Owners) -> Option<ShardId> {
        match origin.sender {
            Sender::HomeOf(shard) => return Some(shard),
            Sender::ThisStandIn | Sender::OtherStandIn => return None,
            Sender::Unnamed => {}
        }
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

    /// Makes the first review, so that the first subscriber's census has the offers.
    pub fn begin(&mut self, now: Duration, config: &Config, shards: &Shards, pubsub: &mut PubSub) {
        if self.health.is_empty() {
            self.review(now, config, shards, pubsub);
        }
    }

    /// Follows moves and failures. Returns whether there is a [new master](Takeover::NewMaster).
    pub fn review(
        &mut self,
        now: Duration,
        config: &Config,
        shards: &Shards,
        pubsub: &mut PubSub,
    ) -> bool {
        let Some(directory) = &config.directory else { return false };
        let health = || {
            shards.iter().enumerate().map(|(id, shard)| {
                let is_here =
                    directory.homes[ShardId(id)].is_some_and(|it| it.node == directory.me);
                let is_present = is_here || shard.home().health() > Health::Absent;
                if is_present { Health::Writable } else { Health::Absent }
            })
        };
        let ailing = || {
            shards.ids().filter(|&shard| {
                directory.homes[shard].is_some_and(|it| it.node == directory.me)
                    && shards.get(shard).home().health() == Health::Absent
            })
        };
        let version = (shards.owners().version(), shards.owners().is_informed());
        if version == self.version
            && health().eq(self.health.iter().copied())
            && ailing().eq(self.ailing.iter().copied())
        {
            return false;
        }
        let health = Vec::from_iter(health());
        let slots = slots_here(directory, &health, shards.map());
        let has_returned = health.iter().zip(&self.health).any(|(new, old)| new > old);
        let present = ShardId::all(health.len()).filter(|&it| health[it] > Health::Absent);
        let homes: BTreeMap<_, _> = present
            .filter_map(|it| Some((it, directory.homes[it]?.node == directory.me)))
            .collect();
        let masters = usual_masters(directory, shards);
        let own = ShardId::all(health.len()).filter(|&it| home_of(directory, it) == directory.me);
        let own = own.collect();
        let (master, region) =
            (directory.nodes[directory.me].name.clone(), directory.region.clone());
        let post = Post { master, region };
        let offers = shards.map().shards().filter_map(|shard| {
            let is_home = homes.get(&shard) == Some(&true);
            let share = shards.map().slots(shard).intersection(&slots);
            let ranges = share.ranges().filter(|_| !is_home);
            let borders = Vec::from_iter(ranges.flat_map(|it| [it.start, it.end]).map(u32::from));
            (is_home || !borders.is_empty()).then(|| (shard, Offer { post: post.clone(), borders }))
        });
        let (offers, ailing) = (offers.collect(), BTreeSet::from_iter(ailing()));
        let wanted = Wanted { post, offers, ailing: ailing.clone() };
        let new = Notified { slots, homes, own, masters, version, health, ailing };
        let old = std::mem::replace(self, new);
        if has_returned && !old.slots.is_subset(&self.slots) {
            pubsub.hand_back(now, wanted);
        } else {
            pubsub.set_offers(wanted);
        }
        !old.health.is_empty() && !self.masters.is_subset(&old.masters)
    }
}
