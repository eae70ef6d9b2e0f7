//! The write-ahead log: batches of records, each one frame and one sync.
//!
//! A frame is written only after the one before it is durable, so at most the last can be torn, and
//! any sound frame header proves that everything before it was synced. After each sync we also
//! leave an empty frame, the **receipt**, where the next frame will go. It costs no sync, and lets
//! recovery tell a flipped bit in the last batch from a torn one.
//!
//! Segments that a checkpoint has replaced become **spares**, and are written over. Their blocks and
//! cached pages exist already, which makes a busy log about twice as fast. A frame is sound only at
//! its own position, so the old ones in a spare cannot be taken for new.

mod format;
mod replay;

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use crate::disk::{Disk, File, list_numbered, numbered};
use crate::{Error, Options, Result};
use format::{FRAME_HEADER_BYTES, Segment};
use replay::Tail;
pub(crate) use replay::replay;

const PREFIX: &str = "log";
const SPARE_PREFIX: &str = "spare";

/// The number of frame bytes appended since the log began.
pub type Position = u64;

/// After an error the log's state on disk is unknown: drop it, and [`crate::open`] again.
pub struct Log {
    disk: Arc<dyn Disk>,
    options: Options,
    segment: Segment,
    name: String,
    file: Box<dyn File>,
    file_bytes: u64,
    end: Position,
    buffer: Vec<u8>,
    failed: bool,
}

impl Log {
    /// Appends `records` and syncs. After a crash either all of them are found, or none.
    pub fn append(&mut self, records: &[Bytes]) -> Result<()> {
        // A failed sync may have dropped its pages, and a later one would not say so.
        assert!(!self.failed, "the log is not used after an error");
        if records.is_empty() {
            return Ok(());
        }
        self.failed = true;
        if self.end - self.segment.start >= self.options.segment_bytes {
            *self = Log { failed: true, ..Log::begin(self.disk.clone(), self.options, self.end)? };
        }
        self.write_frame(records)?;
        self.file.sync().map_err(Error::io("sync", &self.name))?;
        self.failed = false;
        self.leave_receipt();
        Ok(())
    }

    /// The position just past the last append.
    pub fn end(&self) -> Position {
        self.end
    }

    /// Carries on after the last sound frame, or starts a log on an empty disk.
    pub(crate) fn resume(
        disk: Arc<dyn Disk>,
        options: Options,
        tail: Option<&Tail>,
    ) -> Result<Log> {
        let Some(tail) = tail else { return Log::begin(disk, options, 0) };
        let name = numbered(PREFIX, tail.segment.start);
        let mut file = disk.open(&name).map_err(Error::io("open", &name))?;
        let file_bytes = tail.segment.offset_of(tail.end);
        // If the last process died of a failed sync, the page cache shows us bytes that are not on
        // the disk and no longer dirty. Only writing them again makes them durable.
        file.write_at(file_bytes - tail.last_write.len() as u64, &tail.last_write)
            .and_then(|()| file.truncate(file_bytes))
            .and_then(|()| file.sync())
            .map_err(Error::io("repair the end of", &name))?;
        let (segment, end, buffer) = (tail.segment, tail.end, Vec::new());
        let mut log =
            Log { disk, options, segment, name, file, file_bytes, end, buffer, failed: false };
        log.leave_receipt();
        Ok(log)
    }

    /// Makes a segment. Its header is durable before any frame follows it.
    fn begin(disk: Arc<dyn Disk>, options: Options, start: Position) -> Result<Log> {
        let segment = Segment { start, salt: options.salt ^ start };
        let name = numbered(PREFIX, start);
        let spare = list_numbered(&*disk, SPARE_PREFIX)?.pop();
        let (file, file_bytes) =
            make_segment(&*disk, &name, segment, spare).map_err(Error::io("create", &name))?;
        let (end, buffer) = (start, Vec::new());
        Ok(Log { disk, options, segment, name, file, file_bytes, end, buffer, failed: false })
    }

    fn write_frame(&mut self, records: &[Bytes]) -> Result<()> {
        let offset = self.segment.offset_of(self.end);
        self.segment.encode_frame(self.end, records, &mut self.buffer);
        let frame_bytes = self.buffer.len();
        // Syncing a file that grew also commits the file system's journal. Small frames avoid that
        // by growing it in steps; for large ones the zeroes would cost more than they save.
        let grows = offset + (frame_bytes + FRAME_HEADER_BYTES) as u64 > self.file_bytes;
        if grows && frame_bytes <= self.options.zero_ahead_bytes / 8 {
            self.buffer.resize(self.options.zero_ahead_bytes, 0);
        }
        // Whoever shares the disk waits for about one whole sync, and a replica that is catching up
        // logs hundreds of megabytes at once. The frame still counts only when all of it is there.
        let step = self.options.flush_bytes;
        for (index, piece) in (0..).zip(self.buffer.chunks(step as usize)) {
            if index > 0 {
                self.file.sync().map_err(Error::io("sync", &self.name))?;
            }
            let at = offset + index * step;
            self.file.write_at(at, piece).map_err(Error::io("write", &self.name))?;
        }
        self.file_bytes = self.file_bytes.max(offset + self.buffer.len() as u64);
        self.end += frame_bytes as u64;
        Ok(())
    }

    fn leave_receipt(&mut self) {
        self.segment.encode_frame(self.end, &[], &mut self.buffer);
        // Nothing depends on the receipt, and the next append will meet the same error.
        let _ = self.file.write_at(self.segment.offset_of(self.end), &self.buffer);
    }
}

/// Returns the file and its size.
fn make_segment(
    disk: &dyn Disk,
    name: &str,
    segment: Segment,
    spare: Option<u64>,
) -> io::Result<(Box<dyn File>, u64)> {
    let spare = spare.map(|number| numbered(SPARE_PREFIX, number));
    let mut file = match &spare {
        // Its old name must be gone for good, or a crash could leave the file with both.
        Some(spare) => disk.sync_folder().and_then(|()| disk.open(spare))?,
        None => disk.create(name)?,
    };
    file.write_at(0, &segment.header())?;
    file.sync()?;
    if let Some(spare) = &spare {
        disk.rename(spare, name)?;
    }
    disk.sync_folder()?;
    let size = file.size()?;
    Ok((file, size))
}

/// Retires the segments that lie wholly before `position`. Safe while another thread appends.
pub(crate) fn cut_before(disk: &dyn Disk, position: Position, options: Options) -> Result<()> {
    let starts = list_numbered(disk, PREFIX)?;
    // The last segment, if it begins right at `position`, may still be in the making.
    let takes_over = |start: &&Position| {
        **start < position || **start == position && starts.last() != Some(start)
    };
    let replaced = starts.iter().skip(1).take_while(takes_over).count();
    if replaced == 0 {
        return Ok(());
    }
    // A spare may have just become a segment. Its size only decides what is kept.
    let size = |prefix: &str, start: Position| {
        disk.open(&numbered(prefix, start)).and_then(|file| file.size()).unwrap_or(0)
    };
    let spares = list_numbered(disk, SPARE_PREFIX)?.into_iter().map(|it| size(SPARE_PREFIX, it));
    let mut kept: u64 = starts[replaced..].iter().map(|&it| size(PREFIX, it)).chain(spares).sum();
    for &start in &starts[..replaced] {
        let (name, bytes) = (numbered(PREFIX, start), size(PREFIX, start));
        // A segment that a huge frame stretched would stay that long, however little it then held.
        let retired = if kept + bytes <= options.spare_bytes && bytes <= 2 * options.segment_bytes {
            kept += bytes;
            disk.rename(&name, &numbered(SPARE_PREFIX, start))
        } else {
            disk.remove(&name)
        };
        retired.map_err(Error::io("retire", &name))?;
    }
    Ok(())
}
