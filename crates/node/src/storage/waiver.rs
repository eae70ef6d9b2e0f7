//! What `trust-disk` and `take-over` let a replica's next start do without, as a file in its folder.
//!
//! The operator's word is true of one folder at one moment, so a copy of the file must not work. The file therefore
//! names the [`Occasion`] on which it was written.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use cluster::ShardId;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::DataFolder;

/// A waiver lapses after this many minutes, since a file system's snapshot keeps even inodes and their times.
pub const WAIVER_MINUTES: i64 = 15;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Waiver {
    /// The disk is the one that the replica last wrote.
    pub trusts_disk: bool,
    /// Every machine that the shard has replaced is off for good.
    pub takes_over: bool,
    /// These shards have stopped.
    pub excused_shards: Vec<ShardId>,
}

/// Tells one opening of a folder from those of its copies, and from those after a start or a reboot.
#[derive(Serialize, Deserialize)]
pub(super) struct Occasion {
    /// The lock file's inode, length and ctime. Every start changes that file, and no copy can set a ctime.
    lock: (u64, u64, i64, i64),
    machine_boot: u64,
    uptime_seconds: i64,
}

impl Occasion {
    pub fn of(folder: &store::Folder) -> io::Result<Occasion> {
        let lock = folder.lock_metadata()?;
        Ok(Occasion {
            lock: (lock.ino(), lock.len(), lock.ctime(), lock.ctime_nsec()),
            machine_boot: crate::script_witness::machine_boot(),
            uptime_seconds: clock_gettime(ClockId::Boottime).tv_sec,
        })
    }

    /// Why a waiver that was `given` then does not hold now.
    fn objection(&self, given: &Occasion) -> Option<&'static str> {
        let age = self.uptime_seconds.saturating_sub(given.uptime_seconds);
        if self.lock != given.lock {
            Some("the folder has been copied, used or given another owner since")
        } else if self.machine_boot != given.machine_boot {
            Some("it was run on another machine, or before a reboot")
        } else if !(0..=WAIVER_MINUTES * 60).contains(&age) {
            Some("it was run too long ago")
        } else {
            None
        }
    }
}

fn path(folder: &DataFolder, shard: ShardId) -> PathBuf {
    folder.files.shard_path(shard.0).join("waiver")
}

/// Adds to the waiver of the replica's next start.
pub(super) fn amend(
    folder: &DataFolder,
    shard: ShardId,
    change: impl FnOnce(&mut Waiver),
) -> Result<()> {
    let (path, mut waiver) = (path(folder, shard), take(folder, shard)?);
    change(&mut waiver);
    fs::write(&path, serde_json::to_vec(&(&folder.occasion, waiver))?)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Reads the file and removes it. The waiver is empty unless it still holds.
pub(crate) fn take(folder: &DataFolder, shard: ShardId) -> Result<Waiver> {
    let path = path(folder, shard);
    let bytes = match fs::read(&path).and_then(|it| fs::remove_file(&path).map(|()| it)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Waiver::default()),
        other => other.with_context(|| format!("cannot use {}", path.display()))?,
    };
    let why = match serde_json::from_slice::<(Occasion, Waiver)>(&bytes) {
        Ok((given, waiver)) => match folder.occasion.objection(&given) {
            None => return Ok(waiver),
            Some(why) => why,
        },
        Err(_) => "its file is damaged",
    };
    warn!(
        event = "waiver_ignored",
        %shard,
        "ignoring an earlier `trust-disk` or `take-over`, because {why}. If your word is still \
         true, stop this node, run the command again, and start it"
    );
    Ok(Waiver::default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_waiver_in_a_snapshot_lapses_with_time_and_at_a_reboot() {
        let at = |machine_boot, uptime_seconds| Occasion {
            lock: (1, 2, 3, 4),
            machine_boot,
            uptime_seconds,
        };
        let holds = |now: Occasion| now.objection(&at(7, 100)).is_none();
        assert_eq!([at(7, 100), at(7, 1000)].map(holds), [true; 2]);
        assert_eq!([at(7, 99), at(7, 1001), at(8, 100)].map(holds), [false; 3]);
    }
}
