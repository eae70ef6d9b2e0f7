//! What `trust-disk` and `take-over` let a replica's next start do without, as a file in its folder.
//!
//! The operator's word is true of one folder at one moment, so a copy of the file must not work. The file therefore
//! names the [`Occasion`] on which it was written. A file system's snapshot keeps even that, so the file also names
//! a [`Ticket`], which is on no disk.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cluster::ShardId;
use rustix::shm;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::DataFolder;

/// A waiver lapses after this many minutes, since what was stopped may run again.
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

/// The lock file's inode, length and ctime. Every start changes that file, and no copy can set a ctime.
pub(super) type LockStamp = (u64, u64, i64, i64);

pub(super) fn lock_stamp(path: &Path) -> io::Result<LockStamp> {
    fs::metadata(path).map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()))
}

/// Tells one opening of a folder from those of its copies, and from those after a start.
#[derive(Serialize, Deserialize)]
pub(super) struct Occasion {
    lock: LockStamp,
    uptime_seconds: i64,
}

impl Occasion {
    pub fn of(folder: &store::Folder) -> io::Result<Occasion> {
        Ok(Occasion {
            lock: lock_stamp(&folder.lock_path())?,
            uptime_seconds: clock_gettime(ClockId::Boottime).tv_sec,
        })
    }

    /// Why a waiver that was `given` then does not hold now.
    fn objection(&self, given: &Occasion) -> Option<&'static str> {
        let age = self.uptime_seconds.saturating_sub(given.uptime_seconds);
        if self.lock != given.lock {
            Some("the folder has been copied, used or given another owner since")
        } else if !(0..=WAIVER_MINUTES * 60).contains(&age) {
            Some("it was run too long ago")
        } else {
            None
        }
    }
}

/// The name of an empty object in the machine's shared memory. That ends at its first use, or at a reboot.
#[derive(Serialize, Deserialize)]
struct Ticket(u64);

impl Ticket {
    fn issue() -> io::Result<Ticket> {
        let (ticket, flags) = (Ticket(rand::random()), shm::OFlags::CREATE | shm::OFlags::EXCL);
        shm::open(ticket.name(), flags, shm::Mode::RUSR)?;
        Ok(ticket)
    }

    fn redeem(self) -> bool {
        shm::unlink(self.name()).is_ok()
    }

    fn name(&self) -> String {
        format!("/waybill-waiver-{:016x}", self.0)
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
    let ticket = Ticket::issue().context("cannot write to /dev/shm")?;
    fs::write(&path, serde_json::to_vec(&(&folder.occasion, ticket, waiver))?)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Reads the file and removes it. The waiver is empty unless it still holds.
pub(crate) fn take(folder: &DataFolder, shard: ShardId) -> Result<Waiver> {
    let path = path(folder, shard);
    let bytes = match fs::read(&path).and_then(|it| fs::remove_file(&path).map(|()| it)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Waiver::default()),
        other => other.with_context(|| format!("cannot use {}", path.display()))?,
    };
    let why = match serde_json::from_slice::<(Occasion, Ticket, Waiver)>(&bytes) {
        Ok((given, ticket, waiver)) => match (ticket.redeem(), folder.occasion.objection(&given)) {
            (true, None) => return Ok(waiver),
            (_, Some(why)) => why,
            (false, None) => {
                "it has served a start already, or was run before a reboot, as another user or with \
                 another /dev/shm"
            }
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
    fn a_waiver_lapses_with_time() {
        let at = |uptime_seconds| Occasion { lock: (1, 2, 3, 4), uptime_seconds };
        let holds = |now| at(now).objection(&at(100)).is_none();
        assert_eq!([99, 100, 1000, 1001].map(holds), [false, true, true, false]);
    }

    #[test]
    fn a_waiver_that_comes_back_with_a_snapshot_is_void() {
        let site = tempfile::tempdir().unwrap();
        let text = "cluster = 'c'\n[[node]]\nname = 'a'\nregion = 'eu'\ndata = 'a'\nshards = [0]\n\
            client = '127.0.0.1:1'\npeer = '127.0.0.1:2'\n";
        let config = cluster::Config::parse_at(text, &site.path().join("cluster.toml")).unwrap();
        let (folder, shard) = (DataFolder::open(&config, "a").unwrap(), ShardId(0));
        folder.files.shard(0).unwrap();
        amend(&folder, shard, |it| it.takes_over = true).unwrap();
        let snapshot = fs::read(path(&folder, shard)).unwrap();
        assert!(take(&folder, shard).unwrap().takes_over);
        fs::write(path(&folder, shard), snapshot).unwrap();
        assert!(!take(&folder, shard).unwrap().takes_over);
    }
}
