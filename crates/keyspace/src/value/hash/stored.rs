//! How a hash is measured, saved and sent.

use timestamp::Calendar;
use xxhash_rust::xxh3::xxh3_64_with_seed as mix;

use super::{Field, Hash, Table};
use crate::chunks::edits::{self, Edit, MISFIT, PUT, PUT_EXPIRING, REMOVE};
use crate::chunks::{ChunkError, Pieces, counted, put_string, take_number, take_string};
use crate::listing::Contents;
use crate::value::{Builder, Decoded, Entry, Label, Type};

/// The two forms list their fields in different orders, so the form is part of the state.
const PACKED: u8 = 3;
const TABLE: u8 = 4;
/// A table in which some fields expire. It goes as the edits that make it out of nothing.
const EXPIRING: u8 = 24;

fn fields(hash: Hash<'_>) -> impl Iterator<Item = (&[u8], &[u8])> {
    hash.unmetered().map(|(name, value)| (name, value.as_slice()))
}

fn edit_for(field: Field<'_>) -> Edit<'_> {
    let (name, value) = field.parts();
    match field.expiry {
        Some(expiry) => Edit::ExpiringField(name, value.as_slice(), expiry),
        None => Edit::Field(name, value.as_slice()),
    }
}

impl<'a> Hash<'a> {
    /// Its fields, if any has an expiry.
    fn with_expiries(self) -> Option<impl Iterator<Item = Field<'a>>> {
        let Hash::Table(table, age) = self else { return None };
        (table.expiring_count() > table.ended_count(age)).then(|| table.alive(age))
    }

    /// For another system's format, with the dates that this calendar gives the expiries of its fields.
    pub fn dated(self, calendar: Calendar) -> Contents<'a> {
        let Some(all) = self.with_expiries() else {
            return Contents::Hash((self.len(), Box::new(fields(self))));
        };
        let dated = all.map(move |field| {
            let date = field.expiry.map(|it| calendar.unix_millis(it as i64).max(0) as u64);
            (field.name, field.value.as_slice(), date)
        });
        Contents::ExpiringHash((self.len(), Box::new(dated)))
    }
}

impl<'a> Type<'a> for Hash<'a> {
    #[inline]
    fn weight(self) -> usize {
        match self {
            Hash::Packed(bytes) => bytes.len(),
            Hash::Table(table, _) => table.weight,
        }
    }

    #[inline]
    fn allocations(self) -> usize {
        if let Hash::Table(table, _) = self { table.fields.len() } else { 1 }
    }

    #[inline]
    fn is_hollow(self) -> bool {
        match self {
            Hash::Packed(bytes) => bytes.is_empty(),
            Hash::Table(table, _) => table.fields.is_empty(),
        }
    }

    /// A sum, because equal hashes may hold their fields in different orders.
    fn digest(self) -> u64 {
        let lives = (self.with_expiries().into_iter().flatten())
            .filter_map(|it| Some(mix(it.name, it.expiry?)));
        fields(self)
            .map(|(name, value)| mix(value, mix(name, 3)))
            .chain(lives)
            .fold(0, u64::wrapping_add)
    }

    fn export(self) -> Contents<'a> {
        self.dated(Calendar::default())
    }

    fn tag(self) -> u8 {
        match self {
            Hash::Packed(_) => PACKED,
            _ if self.with_expiries().is_some() => EXPIRING,
            _ => TABLE,
        }
    }

    fn encode(self, out: &mut Vec<u8>) -> Pieces<'a> {
        if let Some(all) = self.with_expiries() {
            return counted(self.len(), all.map(edit_for), Edit::put, out);
        }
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
            EXPIRING => Decoded::begun(Edited::default()),
            _ => None,
        })
    }

    fn has_parts(self) -> bool {
        matches!(self, Hash::Table(..))
    }

    fn encode_edits(self, earlier: Self, out: &mut Vec<u8>) -> Pieces<'a> {
        let (Hash::Table(new, _), Hash::Table(old, _)) = (self, earlier) else {
            unreachable!("both have parts")
        };
        let mut all = Vec::new();
        new.compare(old, |name, field| all.push(field.map_or(Edit::Remove(name), edit_for)));
        edits::put(all, out)
    }

    fn decode_edits(self, _: &mut &[u8]) -> Result<Box<dyn Builder>, ChunkError> {
        let Hash::Table(table, _) = self else { return Err(MISFIT) };
        Ok(Box::new(Edited { table: table.clone(), shift: 0 }))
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

#[derive(Default)]
struct Edited {
    table: Table,
    shift: i64,
}

impl Builder for Edited {
    fn shift_expiries(&mut self, millis: i64) {
        self.shift = millis;
    }

    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError> {
        match edits::take(input)? {
            (name, PUT) => _ = self.table.insert(name, take_string(input)?),
            (name, PUT_EXPIRING) => {
                let (value, expiry) = (take_string(input)?, take_number(input)?);
                self.table.set(name, value, Some(expiry.saturating_add_signed(self.shift)), 0);
            }
            (name, REMOVE) => _ = self.table.remove(name),
            _ => return Err(MISFIT),
        }
        Ok(())
    }

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError> {
        Ok(Entry::of_table(label, self.table))
    }
}
