//! The write-ahead log: batches of records, each one frame and one sync.
//!
//! A frame is written only after the one before it is durable, so at most the last can be torn, and
//! any sound frame header proves that everything before it was synced. For the last frame, the
//! [`watermark`] gives that proof.
//!
//! Segments that a checkpoint has replaced become **spares**, and are written over. Their blocks and
//! cached pages exist already, which makes a busy log about twice as fast. A frame is sound only at
//! its own position, so the old ones in a spare cannot be taken for new.

mod format;
mod replay;
mod watermark;

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use crate::disk::{Disk, File, exists, list_numbered, numbered, size_of};
use crate::{Error, Options, Result, sealed};
use format::{SEGMENT_HEADER_BYTES, Segment};
pub(crate) use replay::replay;
use replay::{Replay, Tail};
use watermark::Watermark;

const PREFIX: &str = "log";
const SPARE_PREFIX: &str = "spare";

/// The number of frame bytes appended since the log began.
pub type Position = u64;

/// After an error the log's state on disk is unknown: drop it, and [`crate::open`] again.
pub struct Log {
    disk: Arc<dyn Disk>,
    options: Options,
    head: Head,
    watermark: Watermark,
    end: Position,
    /// How far segments have outgrown their files, less the spares that have given way to that.
    growth: u64,
    buffer: Vec<u8>,
    failed: bool,
}

/// The segment that is being appended to.
struct Head {
    segment: Segment,
    name: String,
    file: Box<dyn File>,
    file_bytes: u64,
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
        if self.end - self.head.segment.start >= self.options.segment_bytes {
            self.head.trim(self.end, self.options)?;
            self.head = Head::begin(&*self.disk, self.options, self.end)?;
        }
        self.write_frame(records)?;
        self.head.sync()?;
        self.failed = false;
        self.watermark.raise(self.end);
        Ok(())
    }

    /// The position just past the last append.
    pub fn end(&self) -> Position {
        self.end
    }

    /// Carries on after the last sound frame, and clears away what a crash has left beyond it.
    pub(crate) fn resume(disk: Arc<dyn Disk>, options: Options, replay: &Replay) -> Result<Log> {
        if let Some(name) = replay.stillborn.map(|start| numbered(PREFIX, start)) {
            let removed = disk.remove(&name).and_then(|()| disk.sync_folder());
            removed.map_err(Error::io("remove", &name))?;
        }
        let (head, end) = (Head::reopen(&*disk, &replay.tail)?, replay.tail.end);
        let watermark = Watermark::open(&*disk, end)?;
        Ok(Log {
            disk,
            options,
            head,
            watermark,
            end,
            growth: 0,
            buffer: Vec::new(),
            failed: false,
        })
    }

    fn write_frame(&mut self, records: &[Bytes]) -> Result<()> {
        let head = &mut self.head;
        let offset = head.segment.offset_of(self.end);
        head.segment.encode_frame(self.end, records, &mut self.buffer);
        let frame_bytes = self.buffer.len();
        // Syncing a file that grew also commits the file system's journal. Small frames avoid that
        // by growing it in steps; for large ones the zeroes would cost more than they save.
        let grows = offset + frame_bytes as u64 > head.file_bytes;
        if grows && frame_bytes <= self.options.zero_ahead_bytes / 8 {
            self.buffer.resize(self.options.zero_ahead_bytes, 0);
        }
        self.growth += (offset + self.buffer.len() as u64).saturating_sub(head.file_bytes);
        // Large frames fill the log with few segments, and the spares would be left beside it.
        while let Some(rest) = self.growth.checked_sub(self.options.segment_bytes) {
            self.growth = rest;
            remove_spare(&*self.disk)?;
        }
        // Whoever shares the disk waits for about one whole sync, and a replica that is catching up
        // logs hundreds of megabytes at once. The frame still counts only when all of it is there.
        let step = self.options.flush_bytes;
        for (index, piece) in (0..).zip(self.buffer.chunks(step as usize)) {
            if index > 0 {
                head.sync()?;
            }
            let at = offset + index * step;
            head.file.write_at(at, piece).map_err(Error::io("write", &head.name))?;
        }
        head.file_bytes = head.file_bytes.max(offset + self.buffer.len() as u64);
        self.end += frame_bytes as u64;
        Ok(())
    }
}

impl Head {
    /// Makes a segment. Its header is durable before any frame follows it.
    fn begin(disk: &dyn Disk, options: Options, start: Position) -> Result<Head> {
        let segment = Segment { start, salt: options.salt ^ start };
        let name = numbered(PREFIX, start);
        let spare = list_numbered(disk, SPARE_PREFIX)?.pop();
        let (file, file_bytes) =
            make_segment(disk, &name, segment, spare).map_err(Error::io("create", &name))?;
        Ok(Head { segment, name, file, file_bytes })
    }

    /// Opens the last segment, and cuts off whatever follows its last sound frame.
    fn reopen(disk: &dyn Disk, tail: &Tail) -> Result<Head> {
        let name = numbered(PREFIX, tail.segment.start);
        let mut file = disk.open(&name).map_err(Error::io("open", &name))?;
        let file_bytes = tail.segment.offset_of(tail.end);
        // If the last process died of a failed sync, the page cache shows us bytes that are not on
        // the disk and no longer dirty. Only writing them again makes them durable.
        file.write_at(file_bytes - tail.last_write.len() as u64, &tail.last_write)
            .and_then(|()| file.truncate(file_bytes))
            .and_then(|()| file.sync())
            .map_err(Error::io("repair the end of", &name))?;
        Ok(Head { segment: tail.segment, name, file, file_bytes })
    }

    /// Gives back what a finished segment has left unused of a spare that a large frame once stretched.
    /// The log's limit counts only frames.
    fn trim(&mut self, end: Position, options: Options) -> Result<()> {
        let used = self.segment.offset_of(end);
        if self.file_bytes <= used + options.zero_ahead_bytes as u64 {
            return Ok(());
        }
        self.file.truncate(used).map_err(Error::io("trim", &self.name))
    }

    fn sync(&mut self) -> Result<()> {
        self.file.sync().map_err(Error::io("sync", &self.name))
    }
}

/// Fails if the watermark or a segment is of another format.
pub(crate) fn check_format(disk: &dyn Disk) -> Result<()> {
    Watermark::read(disk)?;
    list_numbered(disk, PREFIX)?.into_iter().try_for_each(|start| {
        let (name, mut header) = (numbered(PREFIX, start), vec![0; SEGMENT_HEADER_BYTES]);
        let read = disk.open(&name).and_then(|file| file.read_at(0, &mut header));
        let decode = |()| Segment::decode(&name, start, &header.into());
        sealed::ignore_damage(read.map_err(Error::reading(&name)).and_then(decode))
    })
}

/// Whether the disk has more of a log than [`begin`] leaves.
pub(crate) fn has_begun(disk: &dyn Disk) -> Result<bool> {
    let has_frames = match list_numbered(disk, PREFIX)?[..] {
        [] => false,
        [0] => !is_frameless(disk, 0)?,
        _ => true,
    };
    let has_spares = !list_numbered(disk, SPARE_PREFIX)?.is_empty();
    Ok(has_frames || has_spares || exists(disk, watermark::NAME)?)
}

/// Gives a new disk its first segment.
pub(crate) fn begin(disk: &dyn Disk, options: Options) -> Result<()> {
    Head::begin(disk, options, 0).map(drop)
}

/// Whether a segment has no more than a header.
fn is_frameless(disk: &dyn Disk, start: Position) -> Result<bool> {
    Ok(size_of(disk, &numbered(PREFIX, start))? <= SEGMENT_HEADER_BYTES as u64)
}

fn remove_spare(disk: &dyn Disk) -> Result<()> {
    let Some(number) = list_numbered(disk, SPARE_PREFIX)?.pop() else { return Ok(()) };
    let name = numbered(SPARE_PREFIX, number);
    disk.remove(&name).map_err(Error::io("remove", &name))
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
