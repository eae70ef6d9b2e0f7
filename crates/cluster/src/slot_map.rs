//! Which shards there are, and which of them is thought to own each slot.

use crate::{ALL_SLOTS, ShardId, SlotSet, founding_slots};

#[derive(Clone, Debug)]
pub struct SlotMap {
    /// Each slot's shard, and each shard's slots. The two mirror each other.
    owners: Box<[u16]>,
    slots: Vec<SlotSet>,
    /// The shards in the cluster file, in ascending order. A removed shard is not here, though it
    /// may still be some slot's owner.
    listed: Vec<ShardId>,
    /// Those of them that are active: they have slots, or may get some. A command on all keys goes to
    /// these, and so does not wait for a shard that has only been added to the file.
    shards: Vec<ShardId>,
    epoch: u32,
    /// The epoch in which each slot got its owner. Empty until the first change.
    moved_in: Vec<u32>,
}

impl SlotMap {
    /// Divides the slots among `shards` shards as [`founding_slots`] does.
    pub fn even(shards: usize) -> SlotMap {
        let slots = Vec::from_iter(ShardId::all(shards).map(|it| founding_slots(it, shards)));
        let mut owners = vec![0; ALL_SLOTS];
        for (shard, slots) in (0..).zip(&slots) {
            slots.iter().for_each(|slot| owners[usize::from(slot)] = shard);
        }
        let shards = Vec::from_iter(ShardId::all(shards));
        let listed = shards.clone();
        SlotMap { owners: owners.into(), slots, listed, shards, epoch: 0, moved_in: Vec::new() }
    }

    pub fn shard_count(&self) -> usize {
        self.shards.len()
    }

    /// The active shards.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        self.shards.clone().into_iter()
    }

    pub fn shard_list(&self) -> &[ShardId] {
        &self.shards
    }

    /// The shards in the cluster file, whether or not they are active.
    pub fn listed(&self) -> &[ShardId] {
        &self.listed
    }

    /// Whether the shard is in the cluster file.
    pub fn has(&self, shard: ShardId) -> bool {
        self.listed.binary_search(&shard).is_ok()
    }

    #[inline]
    pub fn owner(&self, slot: u16) -> ShardId {
        ShardId(self.owners[usize::from(slot)].into())
    }

    pub fn slots(&self, shard: ShardId) -> &SlotSet {
        self.slots.get(shard.0).unwrap_or(SlotSet::EMPTY)
    }

    /// Rises whenever any slot's owner changes.
    #[inline]
    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// The epoch that began when the slot's owner last changed.
    pub fn moved_in(&self, slot: u16) -> u32 {
        self.moved_in.get(usize::from(slot)).copied().unwrap_or(0)
    }

    /// `shards` must be in ascending order.
    pub fn set_shards(&mut self, shards: Vec<ShardId>) {
        (self.listed, self.shards) = (shards.clone(), shards);
    }

    /// Makes the listed shards that pass the test the active ones. If none does, all are.
    pub fn set_active(&mut self, test: impl Fn(&SlotMap, ShardId) -> bool) {
        self.shards = self.listed.iter().copied().filter(|&shard| test(self, shard)).collect();
        if self.shards.is_empty() {
            self.shards = self.listed.clone();
        }
    }

    pub fn assign(&mut self, slots: &SlotSet, shard: ShardId) {
        if slots.is_empty() {
            return;
        }
        self.epoch += 1;
        self.moved_in.resize(ALL_SLOTS, 0);
        for slot in slots.iter().map(usize::from) {
            (self.owners[slot], self.moved_in[slot]) = (shard.0 as u16, self.epoch);
        }
        self.slots.resize(self.slots.len().max(shard.0 + 1), SlotSet::default());
        self.slots.iter_mut().for_each(|held| *held = held.difference(slots));
        self.slots[shard] = self.slots[shard].union(slots);
    }
}
