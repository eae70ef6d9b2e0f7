//! The bytes of a log segment. All numbers are little-endian.
//!
//! ```text
//! segment = sealed(start u64, salt u64), frame...
//! frame   = salt u64, body length u64, body checksum u32, header checksum u32, body
//! body    = (length u32, record)...
//! ```
//!
//! The header's checksum also covers the frame's position, so a frame is sound only in its place.

use bytes::{Buf, Bytes};

use super::Position;
use crate::{Error, Result, sealed};

const MAGIC: &[u8; 4] = b"WBLG";
pub(super) const SEGMENT_HEADER_BYTES: usize = sealed::OVERHEAD + 16;
pub(super) const FRAME_HEADER_BYTES: usize = 24;

#[derive(Clone, Copy)]
pub(super) struct Segment {
    pub start: Position,
    pub salt: u64,
}

pub(super) struct FrameHeader {
    pub body_bytes: u64,
    pub body_checksum: u32,
}

impl Segment {
    pub fn header(self) -> Vec<u8> {
        sealed::seal(MAGIC, &[self.start.to_le_bytes(), self.salt.to_le_bytes()].concat())
    }

    pub fn decode(name: &str, start: Position, file: &Bytes) -> Result<Segment> {
        let header = file.slice(..file.len().min(SEGMENT_HEADER_BYTES));
        let mut body = sealed::unseal(MAGIC, name, header)?;
        match (body.try_get_u64_le(), body.try_get_u64_le()) {
            (Ok(found), Ok(salt)) if found == start => Ok(Segment { start, salt }),
            _ => Err(Error::damaged(name, "its header belongs to another segment")),
        }
    }

    pub fn offset_of(self, position: Position) -> u64 {
        SEGMENT_HEADER_BYTES as u64 + (position - self.start)
    }

    pub fn encode_frame(self, position: Position, records: &[Bytes], frame: &mut Vec<u8>) {
        frame.clear();
        frame.resize(FRAME_HEADER_BYTES, 0);
        for record in records {
            let length = u32::try_from(record.len()).expect("a record is under 4 GiB");
            frame.extend(length.to_le_bytes());
            frame.extend_from_slice(record);
        }
        let (header, body) = frame.split_at_mut(FRAME_HEADER_BYTES);
        header[..8].copy_from_slice(&self.salt.to_le_bytes());
        header[8..16].copy_from_slice(&(body.len() as u64).to_le_bytes());
        header[16..20].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        let checksum = header_checksum(position, &header[..20]);
        header[20..].copy_from_slice(&checksum.to_le_bytes());
    }

    /// The header of the frame at `position`, if a sound one is there.
    pub fn frame_header(self, file: &[u8], position: Position) -> Option<FrameHeader> {
        let header = file.get(self.offset_of(position) as usize..)?.get(..FRAME_HEADER_BYTES)?;
        let mut fields = header;
        if fields.get_u64_le() != self.salt {
            return None;
        }
        let found =
            FrameHeader { body_bytes: fields.get_u64_le(), body_checksum: fields.get_u32_le() };
        (fields.get_u32_le() == header_checksum(position, &header[..20])).then_some(found)
    }

    /// The body of the frame at `position`, if all of it is sound.
    pub fn frame_body(self, file: &Bytes, position: Position) -> Option<Bytes> {
        let header = self.frame_header(file, position)?;
        let start = self.offset_of(position) as usize + FRAME_HEADER_BYTES;
        let body = file[start..].get(..header.body_bytes as usize)?;
        (crc32fast::hash(body) == header.body_checksum).then(|| file.slice_ref(body))
    }
}

pub(super) fn frame_bytes(records: &[Bytes]) -> u64 {
    let body: usize = records.iter().map(|record| size_of::<u32>() + record.len()).sum();
    (FRAME_HEADER_BYTES + body) as u64
}

pub(super) fn split_records(mut body: Bytes, records: &mut Vec<Bytes>) -> Option<()> {
    while !body.is_empty() {
        let length = body.try_get_u32_le().ok()? as usize;
        records.push((length <= body.len()).then(|| body.split_to(length))?);
    }
    Some(())
}

fn header_checksum(position: Position, fields: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&position.to_le_bytes());
    hasher.update(fields);
    hasher.finalize()
}
