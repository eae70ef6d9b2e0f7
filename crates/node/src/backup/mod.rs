//! Backups: taking one, making one from the only surviving disk, and founding a cluster on one.
//!
//! A backup is a folder with one file for each shard: a `Header`, then the same frames that a
//! peer would get in a transfer. The folder takes its name only once every file is synced.

mod recover;
mod restore;
mod take;

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cluster::ShardId;
use order::Time;
use prost::Message;
use replica::transfer::Piece;

use crate::transfer::message;
pub use recover::{Recovery, recover};
pub use restore::{Restored, restore};
pub use take::{Backup, take};

const FORMAT: u32 = 1;

#[derive(Clone, PartialEq, Message)]
struct Header {
    #[prost(uint32, tag = "1")]
    format: u32,
    #[prost(uint64, tag = "2")]
    shard: u64,
    #[prost(uint64, tag = "3")]
    shards: u64,
    /// The order time from which a cluster founded on this state goes on.
    #[prost(message, required, tag = "4")]
    time: Time,
}

fn file_of(folder: &Path, shard: ShardId) -> PathBuf {
    folder.join(format!("shard-{shard}.backup"))
}

/// Calls `fill` to write a folder, which then appears at `path` whole or not at all.
fn write_folder<T>(path: &Path, fill: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    ensure!(!path.exists(), "{} exists already; name a new folder", path.display());
    let path = std::path::absolute(path)?.components().collect::<PathBuf>();
    let partial = path.with_added_extension("partial");
    let created = fs::DirBuilder::new().mode(0o700).create(&partial);
    created.with_context(|| format!("cannot create {}", partial.display()))?;
    let filled = fill(&partial).inspect_err(|_| drop(fs::remove_dir_all(&partial)))?;
    File::open(&partial)?.sync_all()?;
    fs::rename(&partial, &path)?;
    File::open(path.parent().context("the folder has no parent")?)?.sync_all()?;
    Ok(filled)
}

/// Writes the pieces up to the stream's end, and returns the file's size.
fn write_file(
    folder: &Path,
    header: Header,
    mut next: impl FnMut() -> Result<Piece>,
) -> Result<u64> {
    let file = File::create(file_of(folder, ShardId(header.shard as usize)))?;
    let mut output = BufWriter::with_capacity(1 << 20, &file);
    message::write(&mut output, &header)?;
    let mut is_last = false;
    while !is_last {
        let piece = next()?;
        is_last = matches!(piece, Piece::End(_));
        message::write_piece(&mut output, piece)?;
    }
    output.flush()?;
    file.sync_all()?;
    Ok(file.metadata()?.len())
}
