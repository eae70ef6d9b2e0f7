//! Remembers which scripts every shard has, so that an `EVAL` need not give them its script again.

use std::collections::BTreeMap;

use cluster::ShardId;
use rustc_hash::FxHashSet;
use script::Sha;
use wire::ScriptsStatus;

/// Forgetting costs only that each script is spread once more.
const REMEMBERED_MAX: usize = 1 << 14;

#[derive(Default)]
pub struct SpreadScripts {
    /// What each shard has last said.
    statuses: BTreeMap<ShardId, ScriptsStatus>,
    /// This rises whenever some shard may have come to lack a script.
    epoch: u64,
    everywhere: FxHashSet<Sha>,
}

/// Scripts that are on their way to every shard.
pub struct Spreading {
    epoch: u64,
    scripts: Vec<Sha>,
}

impl SpreadScripts {
    pub fn is_everywhere(&self, script: Sha) -> bool {
        self.everywhere.contains(&script)
    }

    /// The most scripts that any shard has.
    pub fn count(&self) -> u64 {
        self.statuses.values().map(|status| status.count).max().unwrap_or(0)
    }

    pub fn begin(&self, scripts: Vec<Sha>) -> Spreading {
        Spreading { epoch: self.epoch, scripts }
    }

    /// Every shard has taken the scripts. One may have forgotten them again in the meantime.
    pub fn finish(&mut self, spreading: &Spreading) {
        if self.everywhere.len() >= REMEMBERED_MAX {
            self.everywhere.clear();
        }
        if spreading.epoch == self.epoch {
            self.everywhere.extend(&spreading.scripts);
        }
    }

    /// A count of removals that has fallen matters too: the shard may have been restored.
    pub fn note_status(&mut self, shard: ShardId, status: ScriptsStatus) {
        let earlier = self.statuses.insert(shard, status);
        if earlier.is_none_or(|it| it.removals != status.removals || it.count > status.count) {
            self.forget();
        }
    }

    /// Some shard may have come to lack a script.
    pub fn forget(&mut self) {
        self.epoch += 1;
        self.everywhere.clear();
    }
}
