//! The log, and the note by which the next process can tell that its disk is not an old one.

use order::{Order, Synced, Write};
use store::{FrameId, Log};

/// Memory that outlives the process, but not the machine's boot, and that no copy of the disk includes.
pub trait SyncNote {
    /// The frame that an earlier process noted last.
    fn recall(&self) -> Option<FrameId>;

    /// Replaces or erases the note. Once this has returned `Ok`, the earlier note cannot be recalled.
    fn keep(&mut self, frame: Option<FrameId>) -> store::Result<()>;
}

/// Each write is noted after its sync, and before the order hears of that. So a log that holds the noted frame has
/// all that the replica has vouched for. A crash may have left one more frame, of which no peer was told.
pub struct NotedLog<N> {
    log: Log,
    note: N,
}

impl<N: SyncNote> NotedLog<N> {
    /// Tells `order`, which has just been recovered from `log`, if its disk is intact.
    pub fn open(log: Log, mut note: N, order: &mut Order) -> store::Result<Self> {
        match note.recall() {
            Some(frame) if log.holds(frame)? => order.know_disk_is_intact(),
            // This disk is about to answer peers, which the noted one would not remember.
            _ => note.keep(None)?,
        }
        Ok(NotedLog { log, note })
    }

    /// After [`store::Error::is_disk_full`], try the same write again.
    pub fn append(&mut self, write: &Write) -> store::Result<Synced> {
        let is_intact = write.leaves_disk_intact;
        write.clone().persist(|records| {
            self.log.append(records)?;
            self.note.keep(self.log.last_frame().filter(|_| is_intact))
        })
    }

    /// Gives access to the log, for its sizes and its reserve. The caller must not append.
    pub fn log_mut(&mut self) -> &mut Log {
        &mut self.log
    }

    /// The position just past the last append.
    pub fn end(&self) -> store::Position {
        self.log.end()
    }

    /// Leaves the note as it is, as a process does that dies in an append.
    pub fn into_log(self) -> Log {
        self.log
    }
}
