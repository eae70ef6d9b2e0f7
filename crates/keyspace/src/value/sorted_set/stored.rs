//! How a sorted set is measured, saved and sent.

use xxhash_rust::xxh3::xxh3_64_with_seed as mix;

use level::fixed::size;

use super::SortedSet;
use crate::chunks::edits::{self, Edit, MISFIT, PUT, REMOVE};
use crate::chunks::{
    ChunkError, Pieces, counted, put_numbers, put_string, take_number, take_string,
};
use crate::listing::Contents;
use crate::taken::Origin;
use crate::value::{Builder, Decoded, Entry, Items, Label, Name, Score, Type};

const TAG: u8 = 6;

fn members(set: &SortedSet, rank: usize) -> impl Iterator<Item = (&[u8], Score)> {
    set.unmetered_range(rank..set.len()).map(|(name, score)| (&name[..], score))
}

fn take_score(input: &mut &[u8]) -> Result<Score, ChunkError> {
    let number = f64::from_bits(take_number(input)?);
    Score::new(number).ok_or(ChunkError::Damaged("a score is not a number"))
}

impl<'a> Type<'a> for &'a SortedSet {
    #[inline]
    fn weight(self) -> usize {
        size::SORTED_SET + self.weight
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
        members(self, 0).fold(6, |digest, (name, score)| mix(name, digest ^ score.position()))
    }

    fn export(self) -> Contents<'a> {
        let members = members(self, 0).map(|(name, score)| (Name::Plain(name), score.get()));
        Contents::SortedSet((self.len(), Box::new(members)))
    }

    #[inline]
    fn item_count(self) -> usize {
        self.len()
    }

    fn items_from(self, rank: usize) -> Items<'a> {
        Box::new(
            members(self, rank).map(|(name, score)| (Origin::SortedSet(score), Name::Plain(name))),
        )
    }

    fn tag(self) -> u8 {
        TAG
    }

    fn encode(self, out: &mut Vec<u8>) -> Pieces<'a> {
        let put = |(name, score): (&[u8], Score), out: &mut Vec<u8>| {
            put_string(name, out);
            put_numbers(&[score.get().to_bits()], out);
        };
        counted(self.len(), members(self, 0), put, out)
    }

    fn decode(tag: u8, _: Label, _: &mut &[u8]) -> Result<Option<Decoded>, ChunkError> {
        Ok((tag == TAG).then(SortedSet::default).and_then(Decoded::begun))
    }

    fn encode_edits(self, earlier: Self, out: &mut Vec<u8>) -> Pieces<'a> {
        let mut all = Vec::new();
        self.compare(earlier, |name, score| {
            all.push(
                score.map_or(Edit::Remove(name), |it| Edit::Numbered(name, it.get().to_bits())),
            );
        });
        edits::put(all, out)
    }

    fn decode_edits(self, _: &mut &[u8]) -> Result<Box<dyn Builder>, ChunkError> {
        Ok(Box::new(Edited(self.clone())))
    }
}

impl Builder for SortedSet {
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        self.insert(take_string(input)?.into(), take_score(input)?);
        Ok(())
    }

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        Ok(Entry::of_sorted_set(label, *self))
    }
}

struct Edited(SortedSet);

impl Builder for Edited {
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        match edits::take(input)? {
            (name, PUT) => self.0.insert(name.into(), take_score(input)?),
            (name, REMOVE) => _ = self.0.remove(name),
            _ => return Err(MISFIT),
        }
        Ok(())
    }

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        Ok(Entry::of_sorted_set(label, self.0))
    }
}
