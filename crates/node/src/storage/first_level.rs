//! The level at which a new shard is to begin, as a file in its folder until that is settled.
//!
//! With it a new cluster has every fix of its release, and no cluster file can raise a shard that exists.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result};
use cluster::ShardId;
use tracing::warn;

use super::DataFolder;
use crate::{Level, small_file};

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
    small_file::write_bytes(&path(folder, shard), level.to_string().as_bytes())
}

pub(crate) struct FirstLevel {
    pub level: Level,
    path: PathBuf,
}

impl FirstLevel {
    /// Release 0.2 reads only the bare number, so there is no checksum. A file that has no level of this release is
    /// deleted. The shard then begins at a lower level, until `waybill upgrade --finish`.
    pub fn read(folder: &DataFolder, shard: ShardId) -> Result<Option<FirstLevel>> {
        let path = path(folder, shard);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let level = String::from_utf8_lossy(&bytes).parse().ok().map(Level);
        match level.filter(|it| (Level::LOWEST_SERVED..=Level::OF_THIS_BUILD).contains(it)) {
            Some(level) => Ok(Some(FirstLevel { level, path })),
            None => {
                warn!("{} has no level of this release, and is deleted", path.display());
                small_file::remove(&path).map(|()| None)
            }
        }
    }

    /// If it stayed, a shard that began beside an earlier release would later finish its upgrade by itself.
    pub fn remove(self) -> Result<()> {
        small_file::remove(&self.path)
    }
}
