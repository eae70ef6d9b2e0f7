//! Reads the log back, and judges whatever stops it: the end, a torn append, or damage.

use bytes::Bytes;

use super::format::{FRAME_HEADER_BYTES, SEGMENT_HEADER_BYTES, Segment, split_records};
use super::watermark::{self, Watermark};
use super::{PREFIX, Position};
use crate::disk::{Disk, list_numbered, numbered};
use crate::{Error, Result};

pub(crate) struct Replay {
    pub records: Vec<Bytes>,
    /// `None` on an empty disk.
    pub tail: Option<Tail>,
}

/// Where the sound frames of a segment end.
pub(crate) struct Tail {
    pub(super) segment: Segment,
    pub(super) end: Position,
    /// The bytes just before `end` whose sync may have failed.
    pub(super) last_write: Bytes,
    pub torn: bool,
}

/// Reads every record from the checkpoint's position on, or from the beginning if there is none.
pub(crate) fn replay(disk: &dyn Disk, checkpoint: Option<Position>) -> Result<Replay> {
    let synced = Watermark::read(disk)?;
    let mut starts = list_numbered(disk, PREFIX)?;
    // A checkpoint vouches for the one segment that it continues in, however empty that is.
    let is_vouched_for = starts.len() == 1 && (starts != [0] || checkpoint.is_some());
    if !is_vouched_for && starts.last() >= Some(&synced) {
        discard_stillborn_segment(disk, &mut starts)?;
    }
    let replay = read_segments(disk, &starts, checkpoint)?;
    let end = replay.tail.as_ref().map_or(0, |tail| tail.end);
    if end < synced {
        let problem = format!(
            "its last {} bytes are missing or changed, though the file `{}` shows that they were \
             synced",
            synced - end,
            watermark::NAME
        );
        return Err(Error::damaged("the log", problem));
    }
    Ok(replay)
}

fn read_segments(
    disk: &dyn Disk,
    starts: &[Position],
    checkpoint: Option<Position>,
) -> Result<Replay> {
    let mut replay = Replay { records: Vec::new(), tail: None };
    if starts.is_empty() && checkpoint.is_none() {
        return Ok(replay);
    }
    let mut position = checkpoint.unwrap_or(0);
    let Some(first) = starts.iter().rposition(|&start| start <= position) else {
        return Err(Error::damaged("the log", format!("no segment holds position {position}")));
    };
    for &start in &starts[first..] {
        let name = numbered(PREFIX, start);
        if replay.tail.is_some() && start != position {
            let problem = format!("it begins at {start}, but the log before it ends at {position}");
            return Err(Error::damaged(name, problem));
        }
        let tail = read_segment(disk, &name, start, position, &mut replay.records)?;
        position = tail.end;
        replay.tail = Some(tail);
    }
    Ok(replay)
}

/// A last segment with no more than a header holds nothing, and its creation may not have finished.
fn discard_stillborn_segment(disk: &dyn Disk, starts: &mut Vec<Position>) -> Result<()> {
    let Some(&start) = starts.last() else { return Ok(()) };
    let name = numbered(PREFIX, start);
    let size = disk.open(&name).and_then(|file| file.size()).map_err(Error::reading(&name))?;
    if size <= SEGMENT_HEADER_BYTES as u64 {
        disk.remove(&name).and_then(|()| disk.sync_folder()).map_err(Error::io("remove", &name))?;
        starts.pop();
    }
    Ok(())
}

fn read_segment(
    disk: &dyn Disk,
    name: &str,
    start: Position,
    from: Position,
    records: &mut Vec<Bytes>,
) -> Result<Tail> {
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
