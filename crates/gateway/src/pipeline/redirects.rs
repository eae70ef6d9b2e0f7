//! Remembers which shards a cluster client has just been sent away from.
//!
//! A client repeats a command that got `MOVED` at the other node. If this node served a later command
//! of the same pipeline itself, that one would take effect first. So once a shard's command is
//! redirected, those behind it are too, even if the other node has failed in between.

use std::time::Duration;

use cluster::ShardId;
use rustc_hash::FxHashMap;

/// Commands that arrive this soon after a redirected one count as part of its pipeline.
const PIPELINE_LASTS: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Redirects {
    /// When each shard's home was last found fit to redirect to.
    last: FxHashMap<ShardId, Duration>,
}

impl Redirects {
    pub fn note(&mut self, now: Duration, shard: ShardId) {
        self.last.insert(shard, now);
    }

    /// Whether a command that may have arrived as early as this is behind a redirected one.
    pub fn is_behind_one(&self, shard: ShardId, arrived: Duration) -> bool {
        self.last.get(&shard).is_some_and(|&last| arrived < last + PIPELINE_LASTS)
    }
}
