//! Puts back the files that `restore --replace` set aside.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cluster::{Config, ShardId};

use crate::storage::DataFolder;

pub struct Undone {
    pub shard: ShardId,
    /// Where the files went that the shard had since the restore.
    pub set_aside: Option<PathBuf>,
}

/// Undoes the last restore of the shards in `only`, or of all that the stopped node has restored.
///
/// It asks no other shard. The replicas do that when they start, however their disks came back.
pub fn undo_restore(config: &Config, name: &str, only: &[ShardId]) -> Result<Vec<Undone>> {
    let folder = DataFolder::open(config, name)?;
    let was_replaced = |shard: &ShardId| folder.files.last_replaced(shard.0).is_some();
    let mut shards = folder.shards().to_vec();
    shards.retain(|shard| if only.is_empty() { was_replaced(shard) } else { only.contains(shard) });
    ensure!(!shards.is_empty(), "{folder} has no restore of such a shard to undo");
    if let Some(shard) = shards.iter().find(|shard| !was_replaced(shard)) {
        anyhow::bail!("{folder} has no files of shard {shard} from before a restore");
    }
    let undo = |shard: ShardId| {
        let set_aside = folder.files.put_back(shard.0);
        let set_aside = set_aside.with_context(|| format!("cannot put back shard {shard}"))?;
        Ok(Undone { shard, set_aside })
    };
    shards.into_iter().map(undo).collect()
}
