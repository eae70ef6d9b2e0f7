//! How a hash is measured, saved and sent.

use xxhash_rust::xxh3::xxh3_64_with_seed as mix;

use super::{Hash, Table};
use crate::chunks::edits::{self, Edit, MISFIT, PUT, REMOVE};
use crate::chunks::{ChunkError, Pieces, counted, put_string, take_string};
use crate::listing::Contents;
use crate::value::{Builder, Decoded, Entry, Label, Type};

/// The two forms list their fields in different orders, so the form is part of the state.
const PACKED: u8 = 3;
const TABLE: u8 = 4;

fn fields(hash: Hash<'_>) -> impl Iterator<Item = (&[u8], &[u8])> {
    hash.unmetered().map(|(name, value)| (name, value.as_slice()))
}

impl<'a> Type<'a> for Hash<'a> {
    #[inline]
    fn weight(self) -> usize {
        match self {
            Hash::Packed(bytes) => bytes.len(),
            Hash::Table(table) => table.weight,
        }
    }

    #[inline]
    fn allocations(self) -> usize {
        if let Hash::Table(table) = self { table.fields.len() } else { 1 }
    }

    #[inline]
    fn is_hollow(self) -> bool {
        match self {
            Hash::Packed(bytes) => bytes.is_empty(),
            Hash::Table(table) => table.fields.len() == 0,
        }
    }

    /// A sum, because equal hashes may hold their fields in different orders.
    fn digest(self) -> u64 {
        fields(self).map(|(name, value)| mix(value, mix(name, 3))).fold(0, u64::wrapping_add)
    }

    fn export(self) -> Contents<'a> {
        Contents::Hash((self.len(), Box::new(fields(self))))
    }

    fn tag(self) -> u8 {
        if self.has_parts() { TABLE } else { PACKED }
    }

    fn encode(self, out: &mut Vec<u8>) -> Pieces<'a> {
        let put = |(name, value), out: &mut Vec<u8>| {
            put_string(name, out);
            put_string(value, out);
        };
        counted(self.len(), fields(self), put, out)
    }

    fn decode(tag: u8, _: Label, _: &mut &[u8]) -> Result<Option<Decoded>, ChunkError> {
        Ok(match tag {
            PACKED => Decoded::begun(Fields(Vec::new())),
            TABLE => Decoded::begun(Table::default()),
            _ => None,
        })
    }

    fn has_parts(self) -> bool {
        matches!(self, Hash::Table(_))
    }

    fn encode_edits(self, earlier: Self, out: &mut Vec<u8>) -> Pieces<'a> {
        let (Hash::Table(new), Hash::Table(old)) = (self, earlier) else {
            unreachable!("both have parts")
        };
        let mut all = Vec::new();
        new.compare(old, |name, value| {
            all.push(value.map_or(Edit::Remove(name), |it| Edit::Field(name, it)));
        });
        edits::put(all, out)
    }

    fn decode_edits(self, _: &mut &[u8]) -> Result<Box<dyn Builder>, ChunkError> {
        let Hash::Table(table) = self else { return Err(MISFIT) };
        Ok(Box::new(Edited(table.clone())))
    }
}

/// The fields of a hash that is to be packed.
struct Fields(Vec<(Vec<u8>, Vec<u8>)>);

impl Builder for Fields {
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        self.0.push((take_string(input)?.into(), take_string(input)?.into()));
        Ok(())
    }

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        let fields = Vec::from_iter(self.0.iter().map(|(name, value)| (&name[..], &value[..])));
        Ok(Entry::of_fields(label, &fields))
    }
}

impl Builder for Table {
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        self.insert(take_string(input)?, take_string(input)?);
        Ok(())
    }

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        Ok(Entry::of_table(label, *self))
    }
}

struct Edited(Table);

impl Builder for Edited {
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        match edits::take(input)? {
            (name, PUT) => _ = self.0.insert(name, take_string(input)?),
            (name, REMOVE) => _ = self.0.remove(name),
            _ => return Err(MISFIT),
        }
        Ok(())
    }

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        Ok(Entry::of_table(label, self.0))
    }
}
