//! Shards that serve slots, though this one has never heard of them. Nothing here is replicated.
//!
//! An added shard gets its first slots only once every active shard has logged that. So a shard that
//! knows nothing of one that has slots has gone back in time, together with its cluster file and every
//! shard that could have told it. Any of its slots may be the stranger's, so it serves none until its
//! map knows that shard, and that has answered it.

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::ShardId;
use order::Time;
use wire::{OwnerMap, ShardState};

/// A stranger that is still heard is logged again this often, for the replicas that have started since.
const LOG_AGAIN: Duration = Duration::from_secs(1);

/// One is enough to stop the shard, and any further one keeps dialling.
const STRANGERS_MAX: usize = 64;

/// What a node says of an added shard, when a majority of that is up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Presence {
    pub shard: ShardId,
    /// It serves slots. Otherwise it is starting, and may have some.
    pub is_serving: bool,
}

#[derive(Default)]
pub struct Strangers {
    shards: BTreeSet<ShardId>,
    /// Those that this node has heard itself since the last review.
    just_heard: BTreeSet<ShardId>,
    /// When this replica first knew the time. It heeds nothing that was logged earlier, so that a
    /// restart ends the wait for a stranger that has been stopped for good.
    started: Option<Time>,
}

impl Strangers {
    pub fn hear(&mut self, shard: ShardId) {
        if self.shards.len() < STRANGERS_MAX || self.shards.contains(&shard) {
            self.shards.insert(shard);
            self.just_heard.insert(shard);
        }
    }

    pub fn shards(&self) -> &BTreeSet<ShardId> {
        &self.shards
    }

    /// Follows the shard's map. Returns what to log, so that the replicas which no stranger reaches stop too.
    pub fn review(
        &mut self,
        latest: Time,
        map: &OwnerMap,
        has_answered: impl Fn(ShardId) -> bool,
    ) -> Option<OwnerMap> {
        let is_unknown = |&shard: &ShardId| map.state(shard) == ShardState::Joining;
        self.shards.extend(map.heard_since(*self.started.get_or_insert(latest)).filter(is_unknown));
        self.shards.retain(|shard| is_unknown(shard) || !has_answered(*shard));
        let mut news = None::<OwnerMap>;
        for &shard in std::mem::take(&mut self.just_heard).intersection(&self.shards) {
            if map.last_heard(shard).is_none_or(|heard| heard + LOG_AGAIN < latest) {
                news.get_or_insert_default().set_heard(shard, latest);
            }
        }
        news
    }
}
