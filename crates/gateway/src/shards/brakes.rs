//! The brakes that givers have put on their moving slots.

use std::collections::BTreeMap;

use cluster::ShardId;
use wire::Brake;

#[derive(Default)]
pub struct Brakes(BTreeMap<ShardId, Brake>);

impl Brakes {
    /// Returns whether that is news.
    pub fn set(&mut self, giver: ShardId, brake: Option<&Brake>) -> bool {
        let known = match brake {
            Some(brake) => self.0.insert(giver, brake.clone()),
            None => self.0.remove(&giver),
        };
        known.as_ref() != brake
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The bytes a second that a connection may write to a slot of this shard, if there is a limit.
    pub fn rate(&self, owner: ShardId, slot: u16) -> Option<u64> {
        self.0.get(&owner).filter(|it| it.slots.contains(slot)).map(|it| it.bytes_per_second)
    }
}
