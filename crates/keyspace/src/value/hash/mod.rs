//! Hashes. A small one is packed into its entry, in the order its fields were added, as in Redis.
//! One that outgrows that, or in which a field gets an expiry, becomes a tree, and stays one.

mod lives;
mod run;
mod stored;
mod table;

use super::{Blob, SHARED_BYTES_MIN};
use crate::collections::framing;
use crate::meter::{Excess, Meter};
use level::fixed::format::{PACKED_BYTES_MAX, PACKED_FIELDS_MAX};
use run::Field;
use smallvec::SmallVec;
pub use table::Table;

/// A stored hash.
#[derive(Clone, Copy)]
pub enum Hash<'a> {
    /// Framed names and values in turn.
    Packed(&'a [u8]),
    /// It lacks the fields that have ended by this age.
    Table(&'a Table, u64),
}

impl<'a> Hash<'a> {
    pub const EMPTY: Hash<'static> = Hash::Packed(&[]);

    pub fn may_pack(fields: usize) -> bool {
        fields <= PACKED_FIELDS_MAX
    }

    pub(super) fn pack(fields: &[(&[u8], &[u8])]) -> Option<SmallVec<[u8; 512]>> {
        let mut packed = SmallVec::new();
        for (name, value) in fields {
            if !Hash::may_pack(fields.len())
                || value.len() >= SHARED_BYTES_MIN
                || packed.len() + name.len() + value.len() > PACKED_BYTES_MAX
            {
                return None;
            }
            framing::put(name, |part| packed.extend_from_slice(part));
            framing::put(value, |part| packed.extend_from_slice(part));
        }
        Some(packed)
    }

    /// As commands see it at this age.
    #[inline]
    pub fn at(self, age: u64) -> Hash<'a> {
        if let Hash::Table(table, _) = self { Hash::Table(table, age) } else { self }
    }

    pub fn len(self) -> usize {
        match self {
            Hash::Packed(bytes) => packed_fields(bytes).count(),
            Hash::Table(table, age) => table.fields.len() - table.ended_count(age),
        }
    }

    /// Finds nothing once the meter is exhausted.
    #[inline]
    pub fn get(self, name: &[u8], meter: &Meter) -> Option<Blob<'a>> {
        self.find(name, meter).0.filter(|it| meter.charge_copy(it.copied_bytes()))
    }

    /// A field's value and its expiry. One that has ended may still have the latter.
    #[inline]
    pub fn find(self, name: &[u8], meter: &Meter) -> (Option<Blob<'a>>, Option<u64>) {
        match self {
            Hash::Packed(bytes) if meter.charge(bytes.len().min(4 * PACKED_FIELDS_MAX)) => {
                (packed_fields(bytes).find(|field| field.0 == name).map(|it| it.1), None)
            }
            Hash::Table(table, age) if meter.charge(meter.prices().lookup()) => {
                let field = table.get(name);
                (
                    field.filter(|it| it.is_alive(age)).map(|it| it.value),
                    field.and_then(|it| it.expiry),
                )
            }
            _ => (None, None),
        }
    }

    /// The fields with these numbers below [`Hash::len`], each charged as if it were copied into a reply.
    pub fn pick(
        self,
        numbers: Vec<usize>,
        meter: &Meter,
    ) -> impl Iterator<Item = (&'a [u8], Blob<'a>)> {
        let numbered = if let Hash::Table(table, age) = self {
            Some(table.numbered(age, meter))
        } else {
            None
        };
        numbers.into_iter().filter_map(move |number| {
            let seeking = if number == 0 { 0 } else { meter.prices().lookup() };
            let field = match meter.charge(seeking).then_some(&numbered)? {
                Some(numbered) => numbered(number)?.parts(),
                None => self.unmetered().nth(number)?,
            };
            charge_field(field, meter).then_some(field)
        })
    }

    /// Every field, for a reply.
    pub fn fields(self, meter: &Meter) -> impl Iterator<Item = (&'a [u8], Blob<'a>)> {
        let (prices, mut passed) = (meter.prices(), 0);
        if let Hash::Table(table, age) = self {
            meter.expect(Excess::Reply, self.len() * (prices.next_entry() + 2 * prices.copy(0)));
            passed = table.ended_count(age);
        }
        let fields = meter.charge(passed * prices.next_entry()).then(|| self.unmetered());
        fields.into_iter().flatten().take_while(|&field| charge_field(field, meter))
    }

    /// Every field. A command may use this only on a packed hash.
    pub fn unmetered(self) -> impl Iterator<Item = (&'a [u8], Blob<'a>)> {
        let (packed, table) = match self {
            Hash::Packed(bytes) => (bytes, None),
            Hash::Table(table, age) => (&[][..], Some(table.alive(age))),
        };
        packed_fields(packed).chain(table.into_iter().flatten().map(Field::parts))
    }
}

fn charge_field((name, value): (&[u8], Blob), meter: &Meter) -> bool {
    let prices = meter.prices();
    meter.charge_as(Excess::Reply, prices.next_entry() + meter.copying(name.len()))
        && meter.charge_copy(value.copied_bytes())
}

#[inline]
fn packed_fields(mut bytes: &[u8]) -> impl Iterator<Item = (&[u8], Blob<'_>)> {
    std::iter::from_fn(move || {
        Some((framing::take(&mut bytes)?, Blob::Packed(framing::take(&mut bytes)?)))
    })
}
