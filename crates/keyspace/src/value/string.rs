//! Strings. A small one is packed into its entry.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed as mix;

use super::{Builder, Decoded, Entry, Label, Type};
use crate::chunks::edits::{self, Edit, MISFIT, PUT};
use crate::chunks::{
    CUT_SHORT, ChunkError, Pieces, no_pieces, put_numbers, put_string, take_number, take_string,
};
use crate::listing::Contents;

const TAG: u8 = 1;

/// A string is compared in pages of this size, and goes whole unless it has several.
const PAGE_BYTES: usize = 4096;

/// A stored string.
#[derive(Clone, Copy)]
pub enum Blob<'a> {
    Packed(&'a [u8]),
    Shared(&'a Bytes),
}

impl<'a> Blob<'a> {
    #[inline]
    pub fn as_slice(self) -> &'a [u8] {
        match self {
            Blob::Packed(bytes) => bytes,
            Blob::Shared(bytes) => bytes,
        }
    }

    /// The bytes that [`Blob::to_reply`] copies.
    #[inline]
    pub fn copied_bytes(self) -> usize {
        if let Blob::Packed(bytes) = self { bytes.len() } else { 0 }
    }

    #[inline]
    pub fn to_reply(self) -> resp::Reply {
        match self {
            Blob::Packed(bytes) => resp::Reply::bulk(bytes),
            Blob::Shared(bytes) => resp::Reply::Bulk(bytes.clone()),
        }
    }
}

impl<'a> Type<'a> for Blob<'a> {
    #[inline]
    fn weight(self) -> usize {
        self.as_slice().len()
    }

    #[inline]
    fn allocations(self) -> usize {
        1
    }

    #[inline]
    fn is_hollow(self) -> bool {
        false
    }

    fn digest(self) -> u64 {
        mix(self.as_slice(), 1)
    }

    fn export(self) -> Contents<'a> {
        Contents::String(self.as_slice())
    }

    fn tag(self) -> u8 {
        TAG
    }

    fn encode(self, out: &mut Vec<u8>) -> Pieces<'a> {
        put_string(self.as_slice(), out);
        no_pieces()
    }

    fn decode(tag: u8, label: Label, input: &mut &[u8]) -> Result<Option<Decoded>, ChunkError> {
        let string = (tag == TAG).then(|| take_string(input)).transpose()?;
        Ok(string.map(|it| Decoded::Whole(Entry::of_string(label, it))))
    }

    fn has_parts(self) -> bool {
        self.as_slice().len() > 2 * PAGE_BYTES
    }

    fn encode_edits(self, earlier: Self, out: &mut Vec<u8>) -> Pieces<'a> {
        let (new, mut old) = (self.as_slice(), earlier.as_slice().chunks(PAGE_BYTES));
        put_numbers(&[new.len() as u64], out);
        let pages = new.chunks(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES));
        let changed = pages.filter(|&(page, _)| old.next() != Some(page));
        edits::put(changed.map(|(page, offset)| Edit::Numbered(page, offset)).collect(), out)
    }

    fn decode_edits(self, input: &mut &[u8]) -> Result<Box<dyn Builder>, ChunkError> {
        let length = usize::try_from(take_number(input)?).or(Err(MISFIT))?;
        let kept = &self.as_slice()[..length.min(self.as_slice().len())];
        Ok(Box::new(Edited { bytes: kept.to_vec(), length }))
    }
}

struct Edited {
    bytes: Vec<u8>,
    /// The length that it must come to.
    length: usize,
}

impl Builder for Edited {
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        let (page, PUT) = edits::take(input)? else { return Err(MISFIT) };
        // Pages come in order, so one that makes the string longer leaves no gap.
        let offset = usize::try_from(take_number(input)?).ok().filter(|&it| it <= self.bytes.len());
        let start = offset.ok_or(MISFIT)?;
        self.bytes.resize(self.bytes.len().max(start + page.len()), 0);
        self.bytes[start..start + page.len()].copy_from_slice(page);
        Ok(())
    }

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        (self.bytes.len() == self.length)
            .then(|| Entry::of_string(label, &self.bytes))
            .ok_or(CUT_SHORT)
    }
}
