//! The write-ahead log: batches of records, each one frame and one sync.
//!
//! A frame is written only after the one before it is durable, so at most the last can be torn, and
//! any sound frame header proves that everything before it was synced. For the last frame, the
//! [`watermark`] gives that proof.
//!
//! Segments that a checkpoint has replaced become **spares**, and are written over. Their blocks and
//! cached pages exist already, which makes a busy log about twice as fast. A frame is sound only at
//! its own position, so the old ones in a spare cannot be taken for new.
//!
//! A full disk is no failure. The log goes on in a spare or in its [`reserve`], and once those are used up
//! an append can be tried again until there is room.

mod format;
mod replay;
mod reserve;
mod watermark;

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use crate::disk::{Disk, File, exists, list_numbered, numbered, size_of};
use crate::{Error, Options, Result, sealed};
use format::{FRAME_HEADER_BYTES, SEGMENT_HEADER_BYTES, Segment, frame_bytes};
pub(crate) use replay::replay;
use replay::{Replay, Tail};
use watermark::Watermark;

const PREFIX: &str = "log";
const SPARE_PREFIX: &str = "spare";

/// The number of frame bytes appended since the log began.
pub type Position = u64;

/// Tells one append from all others: its position, and its header, which has its length and checksums.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameId {
    pub position: Position,
    pub header: [u8; FRAME_HEADER_BYTES],
}

/// After [`Error::is_disk_full`], try the same append again. After any other error the log's state on disk is
/// unknown: drop it, and [`crate::open`] again.
pub struct Log {
    disk: Arc<dyn Disk>,
    options: Options,
    head: Head,
    watermark: Watermark,
    end: Position,
    last_frame: Option<FrameId>,
    /// How far segments have outgrown their files, less the spares that have given way to that.
    growth: u64,
    buffer: Vec<u8>,
    failed: bool,
    next: NextFrame,
    /// A write has found no room, and the reserve has not been made whole since.
    is_short: bool,
    /// As far as this process has made sure of it.
    reserve_bytes: u64,
}

/// Where the next frame may go. Only an append that has found no room leaves no choice.
#[derive(Clone, Copy, PartialEq)]
enum NextFrame {
    Anywhere,
    /// The head may already have all of it, so no segment may begin at its position.
    InHead,
    /// A segment at its position may exist, so the head must end there.
    InNewSegment,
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
        let written = match self.write_as_usual(records) {
            Err(full) if full.is_disk_full() => self.write_on_full_disk(records, full),
            written => written,
        };
        written.inspect_err(|error| self.failed = !error.is_disk_full())?;
        self.head.sync()?;
        self.failed = false;
        self.watermark.raise(self.end);
        Ok(())
    }

    /// Takes up the sizes for a log that may use this much of the disk. See [`Options::new`].
    pub fn resize(&mut self, log_bytes: u64) {
        self.options = Options::new(log_bytes, self.options.salt);
    }

    /// Works towards a reserve of this size. Call it between appends.
    pub fn keep_reserve(&mut self, bytes: u64) {
        if self.is_short || self.reserve_bytes != bytes {
            match reserve::resize(&*self.disk, bytes, self.is_short) {
                Ok(size) => {
                    self.reserve_bytes = size;
                    self.is_short &= size < bytes;
                }
                // Any other failure of the disk is for the next append to find.
                Err(cause) => {
                    self.is_short |= Error::io("grow", reserve::NAME)(cause).is_disk_full()
                }
            }
        }
    }

    /// Whether the disk has been found full, and has yet to show room for a whole reserve.
    pub fn is_short_of_room(&self) -> bool {
        self.is_short
    }

    /// The position just past the last append.
    pub fn end(&self) -> Position {
        self.end
    }

    /// The last append since the log was opened.
    pub fn last_frame(&self) -> Option<FrameId> {
        self.last_frame
    }

    /// Whether the log has this very frame. No checkpoint retires the segment of the last one.
    pub fn holds(&self, frame: FrameId) -> Result<bool> {
        let start =
            list_numbered(&*self.disk, PREFIX)?.into_iter().rfind(|&it| it <= frame.position);
        let Some(start) = start.filter(|_| frame.position < self.end) else { return Ok(false) };
        let (name, mut header) = (numbered(PREFIX, start), [0; FRAME_HEADER_BYTES]);
        let offset = SEGMENT_HEADER_BYTES as u64 + (frame.position - start);
        if offset + FRAME_HEADER_BYTES as u64 > size_of(&*self.disk, &name)? {
            return Ok(false);
        }
        let read = self.disk.open(&name).and_then(|file| file.read_at(offset, &mut header));
        read.map_err(Error::reading(&name))?;
        Ok(header == frame.header)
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
            last_frame: None,
            growth: 0,
            buffer: Vec::new(),
            failed: false,
            next: NextFrame::Anywhere,
            is_short: false,
            reserve_bytes: 0,
        })
    }

    fn write_as_usual(&mut self, records: &[Bytes]) -> Result<()> {
        let is_long = self.end - self.head.segment.start >= self.options.segment_bytes;
        let is_precious = self.is_short && self.fits_in_head(records);
        if self.next == NextFrame::Anywhere && is_long && !is_precious {
            self.head.trim(self.end, self.options)?;
            self.next = NextFrame::InNewSegment;
        }
        if self.next == NextFrame::InNewSegment {
            self.head = Head::begin(&*self.disk, self.options, self.end)?;
        }
        self.write_frame(records)
    }

    /// Goes on in a file that already has the blocks for this frame, or else gives `full` back.
    fn write_on_full_disk(&mut self, records: &[Bytes], full: Error) -> Result<()> {
        self.is_short = true;
        if self.next == NextFrame::InHead {
            if self.fits_in_head(records) {
                // This file system does not write in place, so no other file would do better.
                return Err(full);
            }
            self.head.cut_off_growth()?;
            self.next = NextFrame::Anywhere;
        }
        let spares = list_numbered(&*self.disk, SPARE_PREFIX)?;
        let names = spares.into_iter().map(|it| numbered(SPARE_PREFIX, it));
        let needed = SEGMENT_HEADER_BYTES as u64 + frame_bytes(records);
        let is_large_enough =
            |name: &String| size_of(&*self.disk, name).is_ok_and(|it| it >= needed);
        let Some(name) = names.chain([reserve::NAME.into()]).find(is_large_enough) else {
            return Err(full);
        };
        // A head with no frames is replaced in one step, since its successor has the same name.
        if self.end > self.head.segment.start {
            self.next = NextFrame::InNewSegment;
        }
        self.head = Head::begin_in(&*self.disk, self.options, self.end, Some(name))?;
        self.write_frame(records)
    }

    fn fits_in_head(&self, records: &[Bytes]) -> bool {
        self.head.segment.offset_of(self.end) + frame_bytes(records) <= self.head.file_bytes
    }

    fn write_frame(&mut self, records: &[Bytes]) -> Result<()> {
        self.next = NextFrame::InHead;
        let head = &mut self.head;
        let offset = head.segment.offset_of(self.end);
        head.segment.encode_frame(self.end, records, &mut self.buffer);
        let header = *self.buffer.first_chunk().expect("a frame begins with its header");
        self.last_frame = Some(FrameId { position: self.end, header });
        let frame_bytes = self.buffer.len();
        // Syncing a file that grew also commits the file system's journal. Small frames avoid that
        // by growing it in steps; for large ones the zeroes would cost more than they save.
        let grows = offset + frame_bytes as u64 > head.file_bytes;
        if grows && !self.is_short && frame_bytes <= self.options.zero_ahead_bytes / 8 {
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
        self.next = NextFrame::Anywhere;
        Ok(())
    }
}

impl Head {
    /// Makes a segment. Its header is durable before any frame follows it.
    fn begin(disk: &dyn Disk, options: Options, start: Position) -> Result<Head> {
        let spare = list_numbered(disk, SPARE_PREFIX)?.pop();
        Head::begin_in(disk, options, start, spare.map(|number| numbered(SPARE_PREFIX, number)))
    }

    /// The same in the file of this name, or else in a new one.
    fn begin_in(
        disk: &dyn Disk,
        options: Options,
        start: Position,
        spare: Option<String>,
    ) -> Result<Head> {
        let segment = Segment { start, salt: options.salt ^ start };
        let name = numbered(PREFIX, start);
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

    /// Undoes for good what a failed write has added to the file. A frame that needed that is then not whole.
    fn cut_off_growth(&mut self) -> Result<()> {
        self.file.truncate(self.file_bytes).map_err(Error::io("trim", &self.name))?;
        self.sync()
    }

    fn sync(&mut self) -> Result<()> {
        self.file.sync().map_err(for_good).map_err(Error::io("sync", &self.name))
    }
}

/// A failed sync may have dropped its pages, so it must never pass for a full disk, after which the log goes on.
fn for_good(cause: io::Error) -> io::Error {
    io::Error::other(cause)
}

/// Whether the file of this name is the log's.
pub(crate) fn owns(name: &str) -> bool {
    [PREFIX, SPARE_PREFIX, reserve::NAME].iter().any(|it| name.starts_with(it))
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
    spare: Option<String>,
) -> io::Result<(Box<dyn File>, u64)> {
    let mut file = match &spare {
        // Its old name must be gone for good, or a crash could leave the file with both.
        Some(spare) => disk.sync_folder().map_err(for_good).and_then(|()| disk.open(spare))?,
        None => disk.create(name)?,
    };
    file.write_at(0, &segment.header())?;
    file.sync().map_err(for_good)?;
    if let Some(spare) = &spare {
        disk.rename(spare, name)?;
    }
    disk.sync_folder().map_err(for_good)?;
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
