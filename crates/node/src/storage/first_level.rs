//! The level at which a new shard is to begin, as a file in its folder until that is settled.
//!
//! With it a new cluster has every fix of its release, and no cluster file can raise a shard that exists.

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

/// A shard that is added goes by the cluster file, since its cluster may still have nodes of an earlier release.
pub(super) fn record(folder: &DataFolder, shard: ShardId) -> Result<()> {
    let config = folder.config();
    let level = if shard.0 < config.founding_shards() {
        Level::OF_THIS_BUILD
    } else {
        config.least_level.map_or(Level::LOWEST_SERVED, Level)
    };
    let path = path(folder, shard);
    fs::File::create(&path)
        .and_then(|mut file| write!(file, "{level}").and_then(|()| file.sync_all()))
        .with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) struct FirstLevel {
    pub level: Level,
    path: PathBuf,
}

impl FirstLevel {
    pub fn read(folder: &DataFolder, shard: ShardId) -> Result<Option<FirstLevel>> {
        let path = path(folder, shard);
        let context = || format!("cannot read {}", path.display());
        let level = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text.with_context(context)?.parse().map(Level).with_context(context)?,
        };
        Ok(Some(FirstLevel { level, path }))
    }

    /// If it stayed, a shard that began beside an earlier release would later finish its upgrade by itself.
    pub fn remove(self) -> Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            other => other.with_context(|| format!("cannot remove {}", self.path.display())),
        }
    }
}
