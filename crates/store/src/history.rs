//! The files of one series of a replica's history: compressed blocks of records, up to a number of bytes.
//!
//! ```text
//! name  = series-after-through-bytes
//! block = checksum:4 length:4 after:8 through:8 lz4
//! ```
//!
//! A segment's name says that its first so many bytes hold every record of a span of time. So a time that no name
//! covers is a gap, and needs no other mark. A name claims only what is synced: [`Segments::sync`] renames the file.
//! Spans overlap only if a folder is read by [`Segments::inspect`].

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};

use crate::{Disk, File};

const HEADER_BYTES: usize = 24;

/// A larger segment would be freed in steps, each with a sync.
const SEGMENT_BYTES_MAX: u64 = 4 << 20;
/// A series has at least about this many segments, so that dropping one loses little.
const SEGMENTS_MIN: u64 = 16;
/// Writeback begins after this much, so that no sync of the log ever queues behind more of the history.
const WRITE_BACK_BYTES: u64 = 256 << 10;

/// The times above `after`, up to and including `through`.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Span {
    #[prost(fixed64, tag = "1")]
    pub after: u64,
    #[prost(fixed64, tag = "2")]
    pub through: u64,
}

impl Span {
    pub fn is_empty(self) -> bool {
        self.through <= self.after
    }

    pub fn contains(self, time: u64) -> bool {
        self.after < time && time <= self.through
    }

    pub fn intersection(self, other: Span) -> Span {
        Span { after: self.after.max(other.after), through: self.through.min(other.through) }
    }
}

/// Blocks that hold every record of a span. The first and the last may have others too.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Part {
    #[prost(message, required, tag = "1")]
    pub span: Span,
    #[prost(bytes = "bytes", tag = "2")]
    blocks: Bytes,
}

pub struct Block<'a> {
    pub span: Span,
    whole: &'a [u8],
}

impl Part {
    /// Oldest first. They end early at one that is damaged.
    pub fn blocks(&self) -> impl Iterator<Item = Block<'_>> {
        let mut rest = &self.blocks[..];
        std::iter::from_fn(move || {
            let mut header = rest.get(..HEADER_BYTES)?;
            let (checksum, length) = (header.get_u32_le(), header.get_u32_le() as usize);
            let span = Span { after: header.get_u64_le(), through: header.get_u64_le() };
            let whole = rest.split_off(..HEADER_BYTES + length)?;
            (crc32fast::hash(&whole[4..]) == checksum).then_some(Block { span, whole })
        })
    }

    /// Checks the blocks, and drops those that have nothing of the span.
    fn trimmed(self) -> io::Result<Part> {
        let (mut start, mut end, mut sound) = (0, 0, 0);
        for block in self.blocks() {
            sound += block.whole.len();
            if block.span.through <= self.span.after {
                start = sound;
            }
            if block.span.after < self.span.through {
                end = sound;
            }
        }
        if sound < self.blocks.len() {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a block is damaged"));
        }
        Ok(Part { span: self.span, blocks: self.blocks.slice(start.min(end)..end) })
    }
}

impl Block<'_> {
    pub fn records(&self) -> io::Result<Vec<u8>> {
        lz4_flex::block::decompress_size_prepended(&self.whole[HEADER_BYTES..])
            .map_err(io::Error::other)
    }
}

fn encode_block(span: Span, records: &[u8]) -> Vec<u8> {
    let compressed = lz4_flex::block::compress_prepend_size(records);
    let mut block = vec![0; 4];
    block.put_u32_le(compressed.len() as u32);
    block.put_u64_le(span.after);
    block.put_u64_le(span.through);
    block.extend(compressed);
    let checksum = crc32fast::hash(&block[4..]);
    block[..4].copy_from_slice(&checksum.to_le_bytes());
    block
}

/// A segment that is open for reading. It stays readable while the series goes on.
pub struct Opened {
    pub span: Span,
    bytes: u64,
    file: io::Result<Box<dyn File>>,
}

impl Opened {
    pub fn read(self) -> io::Result<Part> {
        let mut blocks = vec![0; self.bytes as usize];
        self.file?.read_at(0, &mut blocks)?;
        Part { span: self.span, blocks: blocks.into() }.trimmed()
    }
}

struct Segment {
    /// The file's present name, which may claim less than it holds.
    name: String,
    span: Span,
    bytes: u64,
    synced_bytes: u64,
}

impl Segment {
    fn parse(series: &str, name: String) -> Option<Segment> {
        let numbers = name.strip_prefix(series)?.strip_prefix('-')?.split('-');
        let numbers: Option<Vec<_>> = numbers.map(|it| u64::from_str_radix(it, 16).ok()).collect();
        let [after, through, bytes] = numbers?[..] else { return None };
        Some(Segment { name, span: Span { after, through }, bytes, synced_bytes: bytes })
    }
}

fn name_of(series: &str, span: Span, bytes: u64) -> String {
    format!("{series}-{:016x}-{:016x}-{bytes:x}", span.after, span.through)
}

pub struct Segments {
    disk: Arc<dyn Disk>,
    series: String,
    /// By the beginnings of their spans.
    segments: Vec<Segment>,
    /// The file of the last segment, while it is being written.
    writing: Option<Box<dyn File>>,
    limit: u64,
    /// The size of the segment that last gave way. One large block makes it far more than the usual.
    pushed_out_bytes: u64,
}

impl Segments {
    /// Finds the series' files, and gives up their claims beyond the time `through`.
    pub fn open(disk: Arc<dyn Disk>, series: &str, through: u64) -> io::Result<Segments> {
        let mut found = Segments::list(disk, series)?;
        found.segments.iter_mut().for_each(|it| it.span.through = it.span.through.min(through));
        for void in found.segments.extract_if(.., |it| it.span.is_empty()) {
            found.disk.remove(&void.name)?;
        }
        found.sync()?;
        Ok(found)
    }

    /// Finds all that the files hold, synced or not, and changes nothing.
    pub fn inspect(disk: Arc<dyn Disk>, series: &str) -> io::Result<Segments> {
        let mut found = Segments::list(disk, series)?;
        for segment in &mut found.segments {
            if found.disk.open(&segment.name)?.size()? > segment.bytes {
                let blocks = found.disk.read(&segment.name)?.slice(segment.bytes as usize..);
                for block in (Part { span: segment.span, blocks }).blocks() {
                    segment.span.through = block.span.through;
                    segment.bytes += block.whole.len() as u64;
                }
            }
        }
        Ok(found)
    }

    fn list(disk: Arc<dyn Disk>, series: &str) -> io::Result<Segments> {
        let names = disk.list()?.into_iter();
        let mut segments = Vec::from_iter(names.filter_map(|name| Segment::parse(series, name)));
        segments.sort_by_key(|it| it.span.after);
        Ok(Segments {
            disk,
            series: series.into(),
            segments,
            writing: None,
            limit: u64::MAX,
            pushed_out_bytes: 0,
        })
    }

    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|it| it.bytes).sum()
    }

    /// Whether the segment before its oldest would push none out.
    pub fn has_room(&self) -> bool {
        let needed = self.pushed_out_bytes.max(2 * self.segment_bytes());
        self.bytes().saturating_add(needed) < self.limit
    }

    /// Drops the oldest segments, now and from now on, as far as the series would exceed this size.
    pub fn set_limit(&mut self, limit: u64) -> io::Result<()> {
        self.limit = limit;
        self.make_room(0)
    }

    /// Adds all the records of a span, which is later than any other. After an error the span is a gap.
    pub fn append(&mut self, span: Span, records: &[u8]) -> io::Result<()> {
        let block = if records.is_empty() { Vec::new() } else { encode_block(span, records) };
        if block.len() as u64 > self.limit {
            return Err(io::Error::other("the records exceed the room that the history has"));
        }
        self.make_room(block.len() as u64)?;
        let goes_on =
            |it: &Segment| it.span.through == span.after && it.bytes < self.segment_bytes();
        let goes_on = self.segments.last().is_some_and(goes_on);
        let Some(mut file) = self.writing.take().filter(|_| goes_on) else {
            self.writing = Some(self.create(self.segments.len(), span, &block)?);
            return Ok(());
        };
        let last = self.segments.last_mut().expect("it is being written");
        file.write_at(last.bytes, &block)?;
        let before = last.bytes;
        last.bytes += block.len() as u64;
        last.span.through = span.through;
        if before / WRITE_BACK_BYTES != last.bytes / WRITE_BACK_BYTES {
            file.write_back();
        }
        self.writing = Some(file);
        Ok(())
    }

    /// Stores what a peer has of a gap.
    pub fn fill(&mut self, part: Part) -> io::Result<()> {
        let Part { span, blocks } = part.trimmed()?;
        if span.is_empty() || self.open_last_of(span).is_some() {
            return Err(io::Error::other("a peer has sent something other than a gap's records"));
        }
        let at = self.segments.partition_point(|it| it.span.after <= span.after);
        if at == self.segments.len() {
            self.writing = None;
        }
        self.create(at, span, &blocks)?.write_back();
        self.make_room(0)
    }

    /// Makes all that it holds durable.
    pub fn sync(&mut self) -> io::Result<()> {
        let mut has_renamed = false;
        for segment in &mut self.segments {
            if segment.synced_bytes < segment.bytes {
                self.disk.open(&segment.name)?.sync()?;
                segment.synced_bytes = segment.bytes;
            }
            let name = name_of(&self.series, segment.span, segment.bytes);
            if name != segment.name {
                self.disk.rename(&segment.name, &name)?;
                segment.name = name;
                has_renamed = true;
            }
        }
        if has_renamed { self.disk.sync_folder() } else { Ok(()) }
    }

    /// The segment that has the latest part of a span, if any has some of it.
    pub fn open_last_of(&self, wanted: Span) -> Option<Opened> {
        let parts = self.segments.iter().map(|it| (it.span.intersection(wanted), it));
        let (span, segment) = parts.filter(|it| !it.0.is_empty()).max_by_key(|it| it.0.through)?;
        Some(Opened { span, bytes: segment.bytes, file: self.disk.open(&segment.name) })
    }

    /// Turns the segment that has this time into a gap, because it is damaged.
    pub fn discard(&mut self, time: u64) -> io::Result<()> {
        let at = self.segments.iter().position(|it| it.span.contains(time));
        at.map_or(Ok(()), |at| self.remove(at))
    }

    /// The spans up to this time that no segment has, newest first.
    pub fn gaps(&self, through: u64) -> Vec<Span> {
        let (mut gaps, mut covered) = (Vec::new(), 0);
        for Segment { span, .. } in self.segments.iter().filter(|it| !it.span.is_empty()) {
            gaps.push(Span { after: covered, through: span.after.min(through) });
            covered = covered.max(span.through);
        }
        gaps.push(Span { after: covered, through });
        gaps.into_iter().rev().filter(|gap| !gap.is_empty()).collect()
    }

    /// The latest time that it has.
    pub fn end(&self) -> Option<u64> {
        self.segments.iter().map(|it| it.span.through).max()
    }

    /// For an inspected series, which gets no block while it has no records, and so may seem to end early.
    pub fn assume_whole_through(&mut self, through: u64) {
        self.segments.last_mut().into_iter().for_each(|it| it.span.through = through);
    }

    fn segment_bytes(&self) -> u64 {
        (self.limit / SEGMENTS_MIN).clamp(1, SEGMENT_BYTES_MAX)
    }

    fn create(&mut self, at: usize, span: Span, blocks: &[u8]) -> io::Result<Box<dyn File>> {
        let name = name_of(&self.series, Span { through: span.after, ..span }, 0);
        let mut file = self.disk.create(&name)?;
        if let Err(error) = file.write_at(0, blocks) {
            return self.disk.remove(&name).and(Err(error));
        }
        self.segments
            .insert(at, Segment { name, span, bytes: blocks.len() as u64, synced_bytes: 0 });
        Ok(file)
    }

    fn make_room(&mut self, needed: u64) -> io::Result<()> {
        let mut bytes = self.bytes() + needed;
        while bytes > self.limit && !self.segments.is_empty() {
            self.pushed_out_bytes = self.segments[0].bytes;
            bytes -= self.pushed_out_bytes;
            self.remove(0)?;
        }
        Ok(())
    }

    fn remove(&mut self, at: usize) -> io::Result<()> {
        let segment = self.segments.remove(at);
        if at == self.segments.len() {
            self.writing = None;
        }
        match self.disk.remove(&segment.name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }
}
