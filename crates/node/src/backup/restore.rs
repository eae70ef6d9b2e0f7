//! Makes a stopped node a founding member of a cluster that begins with a backup's state.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cluster::{Config, ShardId};
use order::Time;
use replica::Backup;
use replica::checkpoint::Recovered;
use replica::transfer::Receiver;
use store::Disk;

use super::{FORMAT, Header, file_of};
use crate::storage::DataFolder;
use crate::transfer::message;

pub struct Restored {
    pub shard: ShardId,
    pub time: Time,
    pub keys: usize,
    /// Where the files went that the shard had before.
    pub set_aside: Option<PathBuf>,
}

/// Restores the shard `only`, or else every shard that the node hosts. A shard that already has
/// data here is refused, unless `replace` is set.
pub fn restore(
    config: &Config,
    name: &str,
    from: &Path,
    only: Option<ShardId>,
    replace: bool,
) -> Result<Vec<Restored>> {
    let folder = DataFolder::open(config, name)?;
    let shards = only.map_or(folder.shards().to_vec(), |shard| vec![shard]);
    let mut staged = Vec::new();
    for shard in shards {
        folder.lane(shard)?;
        let has_data = !folder.files.shard(shard.0)?.list()?.is_empty();
        ensure!(
            replace || !has_data,
            "{folder} already holds shard {shard}; use an empty folder, or add --replace to set \
             that data aside"
        );
        let path = file_of(from, shard);
        let backup = read(&folder, shard, &path)
            .with_context(|| format!("cannot restore from {}", path.display()))?;
        let (time, keys) = (backup.time, backup.snapshot.keyspace.key_count());
        stage(&folder, backup)?;
        staged.push((Restored { shard, time, keys, set_aside: None }, has_data));
    }
    // Nothing is replaced until every file has proved sound.
    let adopt = |(restored, has_data): (Restored, bool)| {
        let set_aside = has_data.then(|| folder.files.keep_aside(restored.shard.0)).transpose()?;
        folder.files.adopt_staged(restored.shard.0)?;
        Ok(Restored { set_aside, ..restored })
    };
    staged.into_iter().map(adopt).collect()
}

fn read(folder: &DataFolder, shard: ShardId, path: &Path) -> Result<Backup> {
    let mut input = BufReader::with_capacity(1 << 20, File::open(path)?);
    let header: Header = message::read(&mut input)?;
    let shards = folder.config().shard_count();
    ensure!(
        header.format == FORMAT,
        "it has format {}, and this release reads {FORMAT}",
        header.format
    );
    ensure!(
        (header.shard, header.shards) == (shard.0 as u64, shards as u64),
        "it holds shard {} of {}, not shard {shard} of {shards}; the new cluster needs the same \
         number of shards",
        header.shard,
        header.shards
    );
    let mut receiver = Receiver::empty();
    loop {
        if let Some(snapshot) = receiver.add(message::read_piece(&mut input)?)? {
            return Ok(Backup { shard: shard.0, time: header.time, snapshot });
        }
    }
}

fn stage(folder: &DataFolder, backup: Backup) -> Result<()> {
    let shard = backup.shard;
    let Recovered { log, mut checkpointer, .. } =
        folder.read(ShardId(shard), folder.files.stage(shard)?)?;
    let replicas = folder.config().hosts(ShardId(shard)).len();
    checkpointer.save(backup.into_founding(replicas, rand::random(), log.end())?, |_| {})?;
    Ok(())
}
