//! The note of a log's last sync, as a small file in the machine's shared memory.
//!
//! The file is named for the replica and not for its folder, so a run from any other folder on this machine replaces it.
//! It also has the [`LockStamp`] of the run that wrote it. So it is void for a copy of the folder, and after a run of a
//! release that keeps no note. To lose a note is always safe: the next start then waits as after a power cut.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use cluster::ShardId;
use host::storage::SyncNote;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use store::FrameId;
use tracing::warn;

use super::DataFolder;
use super::waiver::{LockStamp, lock_stamp};

const SHARED_MEMORY: &str = "/dev/shm";
const PREFIX: &str = "waybill-synced-";

/// A note that is void, as when its data folder is gone, is deleted at this age. A younger one may be that of a node in another container.
const ORPHAN_AGE: Duration = Duration::from_secs(300);

#[derive(Serialize, Deserialize)]
struct Contents {
    lock_path: PathBuf,
    lock: LockStamp,
    position: store::Position,
    header: [u8; 24],
}

pub(super) struct SharedNote {
    path: PathBuf,
    lock_path: PathBuf,
    state: State,
}

enum State {
    /// Any file there is from an earlier process.
    Unwritten,
    Open(File, LockStamp),
    /// The shared memory is missing or full, and this process does without.
    Unavailable,
}

impl SharedNote {
    pub fn of(folder: &DataFolder, shard: ShardId, replica: &order::Config) -> SharedNote {
        let (user, cluster) =
            (geteuid().as_raw(), crc32fast::hash(folder.config().cluster.as_bytes()));
        let name =
            format!("{PREFIX}{user}-{cluster:x}-{shard}-{}-{:x}", replica.me, replica.address);
        SharedNote::at(Path::new(SHARED_MEMORY).join(name), folder.files.lock_path())
    }

    fn at(path: PathBuf, lock_path: PathBuf) -> SharedNote {
        let lock_path = std::path::absolute(&lock_path).unwrap_or(lock_path);
        SharedNote { path, lock_path, state: State::Unwritten }
    }

    fn write(&mut self, FrameId { position, header }: FrameId) -> io::Result<()> {
        // The node has counted its start by the first write, so the lock file will not change again.
        if matches!(self.state, State::Unwritten) {
            remove(&self.path)?;
            self.path.parent().into_iter().for_each(remove_orphans);
            let file = File::options().write(true).create_new(true).mode(0o600).open(&self.path)?;
            self.state = State::Open(file, lock_stamp(&self.lock_path)?);
        }
        let State::Open(file, lock) = &self.state else { return Ok(()) };
        let contents =
            Contents { lock_path: self.lock_path.clone(), lock: *lock, position, header };
        file.write_all_at(&serde_json::to_vec(&contents)?, 0)
    }
}

impl SyncNote for SharedNote {
    fn recall(&self) -> Option<FrameId> {
        let Contents { lock, position, header, .. } = read(&self.path)?;
        (lock == lock_stamp(&self.lock_path).ok()?).then_some(FrameId { position, header })
    }

    fn keep(&mut self, frame: Option<FrameId>) -> store::Result<()> {
        self.state = match frame.map(|it| self.write(it)) {
            Some(Ok(())) => return Ok(()),
            None => State::Unwritten,
            Some(Err(error)) => {
                warn!(
                    event = "no_sync_note",
                    "cannot write {} ({error}). If this node restarts together with another while \
                     a third is down, their shard will wait as after a power cut",
                    self.path.display()
                );
                State::Unavailable
            }
        };
        remove(&self.path).map_err(store::Error::io("remove", &self.path.to_string_lossy()))
    }
}

/// Any user can make a file in shared memory, so only this user's count.
fn own_file(path: &Path) -> Option<fs::Metadata> {
    fs::symlink_metadata(path).ok().filter(|it| it.is_file() && it.uid() == geteuid().as_raw())
}

/// The end of a longer note may follow the latest one.
fn read(path: &Path) -> Option<Contents> {
    let bytes = own_file(path).and_then(|_| fs::read(path).ok())?;
    serde_json::Deserializer::from_slice(&bytes).into_iter().next()?.ok()
}

fn remove(path: &Path) -> io::Result<()> {
    match own_file(path).map(|_| fs::remove_file(path)) {
        Some(Err(error)) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

/// Without this, a machine on which clusters come and go would fill its shared memory.
fn remove_orphans(memory: &Path) {
    let is_void = |note: Contents| lock_stamp(&note.lock_path).ok() != Some(note.lock);
    remove_where(memory, |path| {
        let age = own_file(path).and_then(|it| it.modified().ok()?.elapsed().ok());
        age > Some(ORPHAN_AGE) && read(path).is_none_or(is_void)
    });
}

/// Deletes the notes of all data folders at or under this path. Their nodes must have stopped.
pub fn remove_sync_notes(folder: &Path) {
    let folder = std::path::absolute(folder).unwrap_or_else(|_| folder.into());
    let is_inside = |path: &Path| read(path).is_some_and(|it| it.lock_path.starts_with(&folder));
    remove_where(Path::new(SHARED_MEMORY), is_inside);
}

fn remove_where(memory: &Path, is_needless: impl Fn(&Path) -> bool) {
    let entries = fs::read_dir(memory).into_iter().flatten().flatten();
    let notes = entries.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX));
    for path in notes.map(|it| it.path()).filter(|it| is_needless(it)) {
        // Another node may be doing the same.
        let _ = fs::remove_file(path);
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    const LONG: FrameId = FrameId { position: 7, header: [255; 24] };
    const SHORT: FrameId = FrameId { position: 9, header: [1; 24] };

    struct Machine(tempfile::TempDir);

    impl Machine {
        fn new() -> Machine {
            Machine(tempfile::tempdir().unwrap())
        }

        fn folder(&self, name: &str) -> store::Folder {
            store::Folder::open(&self.0.path().join(name), &store::Identity::default()).unwrap()
        }

        fn note(&self, replica: &str, folder: &str) -> SharedNote {
            let path = self.0.path().join(format!("{PREFIX}{replica}"));
            SharedNote::at(path, self.folder(folder).lock_path())
        }
    }

    #[test]
    fn the_next_process_recalls_the_latest_note() {
        let machine = Machine::new();
        let mut note = machine.note("a", "data");
        for frame in [Some(LONG), Some(SHORT), None, Some(LONG)] {
            note.keep(frame).unwrap();
            assert_eq!(machine.note("a", "data").recall(), frame);
        }
    }

    #[test]
    fn a_run_that_keeps_no_note_voids_the_last_one() {
        let machine = Machine::new();
        machine.note("a", "data").keep(Some(LONG)).unwrap();
        machine.folder("data").count_start().unwrap();
        assert_eq!(machine.note("a", "data").recall(), None);
    }

    #[test]
    fn a_second_folder_of_a_replica_cannot_use_the_note_and_voids_it_by_running() {
        let machine = Machine::new();
        machine.note("a", "data").keep(Some(LONG)).unwrap();
        assert_eq!(machine.note("a", "copy").recall(), None);
        machine.note("a", "copy").keep(Some(LONG)).unwrap();
        assert_eq!(machine.note("a", "data").recall(), None);
    }

    #[test]
    fn a_node_runs_without_shared_memory() {
        let machine = Machine::new();
        let mut note = machine.note("missing/a", "data");
        note.keep(Some(LONG)).unwrap();
        note.keep(Some(SHORT)).unwrap();
        assert_eq!(note.recall(), None);
    }

    #[test]
    fn only_old_notes_that_are_void_are_cleared_away() {
        let machine = Machine::new();
        let paths = [("a", true, true), ("b", true, false), ("c", false, true)].map(
            |(name, is_old, is_gone)| {
                let mut note = machine.note(name, name);
                note.keep(Some(LONG)).unwrap();
                if is_old {
                    let file = File::open(&note.path).unwrap();
                    file.set_modified(SystemTime::now() - 2 * ORPHAN_AGE).unwrap();
                }
                if is_gone {
                    fs::remove_dir_all(machine.0.path().join(name)).unwrap();
                }
                note.path
            },
        );
        machine.note("d", "d").keep(Some(LONG)).unwrap();
        assert_eq!(paths.each_ref().map(|it| it.exists()), [false, true, true]);
        // The folder has run on without this replica.
        machine.folder("b").count_start().unwrap();
        machine.note("e", "e").keep(Some(LONG)).unwrap();
        assert_eq!(paths.map(|it| it.exists()), [false, false, true]);
    }
}
