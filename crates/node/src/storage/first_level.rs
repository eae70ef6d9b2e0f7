//! The level at which `waybill form` founded a shard, as a file in its folder.
//!
//! With it a new cluster has every fix of its release, though its cluster file names no `least_level`.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use cluster::ShardId;

use super::DataFolder;
use crate::Level;

fn path(folder: &DataFolder, shard: ShardId) -> PathBuf {
    folder.files.shard_path(shard.0).join("first-level")
}

/// A shard that is added to a running cluster gets no file, since that cluster may still have nodes of an earlier release.
pub(super) fn record(folder: &DataFolder, shard: ShardId) -> Result<()> {
    if shard.0 >= folder.config().founding_shards() {
        return Ok(());
    }
    let path = path(folder, shard);
    fs::File::create(&path)
        .and_then(|mut file| {
            write!(file, "{}", Level::OF_THIS_BUILD).and_then(|()| file.sync_all())
        })
        .with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn read(folder: &DataFolder, shard: ShardId) -> Result<Level> {
    let path = path(folder, shard);
    let context = || format!("cannot read {}", path.display());
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Level::LOWEST_SERVED),
        text => text.with_context(context)?.parse().map(Level).with_context(context),
    }
}
