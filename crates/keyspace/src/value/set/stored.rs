//! How a set is measured, saved and sent.

use xxhash_rust::xxh3::xxh3_64_with_seed as mix;

use super::Set;
use crate::chunks::edits::{self, Edit, MISFIT, PUT, REMOVE};
use crate::chunks::{ChunkError, Pieces, counted, put_string, take_string};
use crate::listing::Contents;
use crate::taken::Origin;
use crate::value::{Builder, Decoded, Entry, Items, Label, Name, Type};

const TAG: u8 = 5;

impl<'a> Type<'a> for &'a Set {
    #[inline]
    fn weight(self) -> usize {
        self.weight
    }

    #[inline]
    fn allocations(self) -> usize {
        self.len()
    }

    #[inline]
    fn is_hollow(self) -> bool {
        self.len() == 0
    }

    fn digest(self) -> u64 {
        self.unmetered().fold(5, |digest, name| mix(name, digest))
    }

    fn export(self) -> Contents<'a> {
        Contents::Set((self.len(), Box::new(self.unmetered().map(Name::Plain))))
    }

    #[inline]
    fn item_count(self) -> usize {
        self.len()
    }

    fn items_from(self, rank: usize) -> Items<'a> {
        Box::new(self.unmetered().skip(rank).map(|name| (Origin::Set, Name::Plain(name))))
    }

    fn tag(self) -> u8 {
        TAG
    }

    fn encode(self, out: &mut Vec<u8>) -> Pieces<'a> {
        counted(self.len(), self.unmetered(), put_string, out)
    }

    fn decode(tag: u8, _: Label, _: &mut &[u8]) -> Result<Option<Decoded>, ChunkError> {
        Ok((tag == TAG).then(Set::default).and_then(Decoded::begun))
    }

    fn encode_edits(self, earlier: Self, out: &mut Vec<u8>) -> Pieces<'a> {
        let mut all = Vec::new();
        self.compare(earlier, |name, is_there| {
            all.push(if is_there { Edit::Member(name) } else { Edit::Remove(name) });
        });
        edits::put(all, out)
    }

    fn decode_edits(self, _: &mut &[u8]) -> Result<Box<dyn Builder>, ChunkError> {
        Ok(Box::new(Edited(self.clone())))
    }
}

impl Builder for Set {
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        take_string(input).map(|name| _ = self.insert(name.into()))
    }

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        Ok(Entry::of_set(label, *self))
    }
}

struct Edited(Set);

impl Builder for Edited {
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        match edits::take(input)? {
            (name, PUT) => _ = self.0.insert(name.into()),
            (name, REMOVE) => _ = self.0.remove(name),
            _ => return Err(MISFIT),
        }
        Ok(())
    }

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        Ok(Entry::of_set(label, self.0))
    }
}
