//! The shards that an operator lets a replica's next start do without, as a file in its folder.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result};
use cluster::ShardId;

use super::DataFolder;

fn path(folder: &DataFolder, shard: ShardId) -> PathBuf {
    folder.files.shard_path(shard.0).join("excused-shards")
}

pub(super) fn write(folder: &DataFolder, shard: ShardId, excused: &[ShardId]) -> Result<()> {
    let (path, lines) = (path(folder, shard), excused.iter().map(|it| format!("{it}\n")));
    fs::write(&path, String::from_iter(lines))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Reads the file and removes it for good, so that no later start has the operator's word.
pub(crate) fn take(folder: &DataFolder, shard: ShardId) -> Result<Vec<ShardId>> {
    let path = path(folder, shard);
    let take = || {
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            other => other?,
        };
        fs::remove_file(&path)?;
        File::open(folder.files.shard_path(shard.0))?.sync_all()?;
        anyhow::Ok(text.lines().map(str::parse).collect::<Result<_, _>>()?)
    };
    take().with_context(|| format!("cannot use {}", path.display()))
}
