//! Reads the log back, and judges whatever stops it: the end, a torn append, or damage.

use bytes::Bytes;

use super::format::{FRAME_HEADER_BYTES, SEGMENT_HEADER_BYTES, Segment, split_records};
use super::watermark::{self, Watermark};
use super::{PREFIX, Position, is_frameless};
use crate::disk::{Disk, list_numbered, numbered};
use crate::{Error, Result};

pub(crate) struct Replay {
    pub records: Vec<Bytes>,
    pub tail: Tail,
    /// A last segment with no more than a header. It holds nothing, and its creation may not have
    /// finished.
    pub(super) stillborn: Option<Position>,
}

/// Where the sound frames of a segment end.
pub(crate) struct Tail {
    pub(super) segment: Segment,
    pub(super) end: Position,
    /// The bytes just before `end` whose sync may have failed.
    pub(super) last_write: Bytes,
    pub torn: bool,
}

/// Reads every record from the checkpoint's position on. It changes nothing.
pub(crate) fn replay(disk: &dyn Disk, checkpoint: Position) -> Result<Replay> {
    let synced = Watermark::read(disk)?;
    let mut starts = list_numbered(disk, PREFIX)?;
    // The manifest vouches for the one segment that it continues in, however empty that is.
    let stillborn = match starts[..] {
        [_, .., last] if last >= synced && is_frameless(disk, last)? => starts.pop(),
        _ => None,
    };
    let mut records = Vec::new();
    let tail = read_segments(disk, &starts, checkpoint, &mut records)?;
    if tail.end < synced {
        let problem = format!(
            "its last {} bytes are missing or changed, though the file `{}` shows that they were \
             synced",
            synced - tail.end,
            watermark::NAME
        );
        return Err(Error::damaged("the log", problem));
    }
    Ok(Replay { records, tail, stillborn })
}

fn read_segments(
    disk: &dyn Disk,
    starts: &[Position],
    from: Position,
    records: &mut Vec<Bytes>,
) -> Result<Tail> {
    let Some(first) = starts.iter().rposition(|&start| start <= from) else {
        let problem = format!("bytes are missing from it, since no segment holds position {from}");
        return Err(Error::damaged("the log", problem));
    };
    let mut tail = read_segment(disk, starts[first], from, records)?;
    for &start in &starts[first + 1..] {
        if start != tail.end {
            let problem =
                format!("it begins at {start}, but the log before it ends at {}", tail.end);
            return Err(Error::damaged(numbered(PREFIX, start), problem));
        }
        tail = read_segment(disk, start, start, records)?;
    }
    Ok(tail)
}

fn read_segment(
    disk: &dyn Disk,
    start: Position,
    from: Position,
    records: &mut Vec<Bytes>,
) -> Result<Tail> {
    let name = &numbered(PREFIX, start);
    let file = disk.read(name).map_err(Error::reading(name))?;
    let segment = Segment::decode(name, start, &file)?;
    if from - start > (file.len() - SEGMENT_HEADER_BYTES) as u64 {
        return Err(Error::damaged(name, "it ends before the checkpoint's position"));
    }
    let (mut last, mut end) = (from, from);
    while let Some(body) = segment.frame_body(&file, end) {
        (last, end) = (end, end + (FRAME_HEADER_BYTES + body.len()) as u64);
        split_records(body, records).ok_or_else(|| Error::damaged(name, "a frame is malformed"))?;
    }
    let offset = segment.offset_of(end) as usize;
    let rest = &file[offset..];
    if (1..rest.len() as u64).any(|ahead| segment.frame_header(&file, end + ahead).is_some()) {
        let problem = format!("the frame at byte {offset} was synced, but fails its checksum");
        return Err(Error::damaged(name, problem));
    }
    let torn = segment.frame_header(&file, end).is_some();
    let last_write = file.slice(segment.offset_of(last) as usize..offset);
    Ok(Tail { segment, end, last_write, torn })
}
