//! Lists as values. The structure itself is in `collections`, since streams are built on it too.

use xxhash_rust::xxh3::xxh3_64_with_seed as mix;

use super::{Builder, Decoded, Entry, Items, Label, Name, Type};
use crate::chunks::edits::{self, KEEP, MISFIT, PUSH};
use crate::chunks::{ChunkError, Pieces, counted, put_string, take_string};
use crate::collections::{End, List};
use crate::listing::Contents;
use crate::taken::Origin;

const TAG: u8 = 2;

impl<'a> Type<'a> for &'a List {
    #[inline]
    fn weight(self) -> usize {
        self.size()
    }

    #[inline]
    fn allocations(self) -> usize {
        self.len().min(self.size() >> 13)
    }

    #[inline]
    fn is_hollow(self) -> bool {
        self.len() == 0
    }

    fn digest(self) -> u64 {
        self.unmetered().fold(2, |digest, item| mix(item, digest))
    }

    fn export(self) -> Contents<'a> {
        Contents::List((self.len(), Box::new(self.unmetered().map(Name::Plain))))
    }

    #[inline]
    fn item_count(self) -> usize {
        self.len()
    }

    fn items_from(self, rank: usize) -> Items<'a> {
        Box::new(self.unmetered_from(rank).map(|item| (Origin::List, Name::Plain(item))))
    }

    fn tag(self) -> u8 {
        TAG
    }

    fn encode(self, out: &mut Vec<u8>) -> Pieces<'a> {
        counted(self.len(), self.unmetered(), put_string, out)
    }

    fn decode(tag: u8, _: Label, _: &mut &[u8]) -> Result<Option<Decoded>, ChunkError> {
        Ok((tag == TAG).then(List::default).and_then(Decoded::begun))
    }

    fn encode_edits(self, earlier: Self, out: &mut Vec<u8>) -> Pieces<'a> {
        edits::put_splices(self, earlier, Vec::new(), out)
    }

    fn decode_edits(self, _: &mut &[u8]) -> Result<Box<dyn Builder>, ChunkError> {
        Ok(Box::new(Spliced { list: List::default(), earlier: self.clone() }))
    }
}

impl Builder for List {
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        take_string(input).map(|item| self.push(End::Right, item))
    }

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        Ok(Entry::of_list(label, *self))
    }
}

/// A list that is made anew, from pushes and from what is left of its earlier items.
struct Spliced {
    list: List,
    earlier: List,
}

impl Builder for Spliced {
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        match edits::take(input)? {
            (item, PUSH) => self.list.push(End::Right, item),
            (_, KEEP) => {
                let len = edits::skip(&mut self.earlier, input)?;
                self.list.take_from(&mut self.earlier, len);
            }
            _ => return Err(MISFIT),
        }
        Ok(())
    }

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        Ok(Entry::of_list(label, self.list))
    }
}
