//! Hashes. A small one is packed into its entry, in the order its fields were added, as in Redis.
//! One that outgrows that, or in which a field gets an expiry, becomes a tree, and stays one.

mod field;
mod lives;
mod stored;

use super::{Blob, SHARED_BYTES_MIN, end_of};
use crate::collections::{Named, Tree, framing, position_of};
use crate::meter::{Excess, Meter};
use field::Field;
use level::fixed::format::{PACKED_BYTES_MAX, PACKED_FIELDS_MAX};
use lives::{EXPIRY_MAX, Lives};
use smallvec::SmallVec;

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
                let field = table.fields.get(position_of(name), name);
                let expiry = field.and_then(Field::expiry);
                (
                    field
                        .filter(|_| expiry.is_none_or(|it| age < end_of(it)))
                        .map(|it| it.parts().1),
                    expiry,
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
    meter.charge_as(Excess::Reply, prices.next_entry() + prices.copy(name.len()))
        && meter.charge_copy(value.copied_bytes())
}

#[inline]
fn packed_fields(mut bytes: &[u8]) -> impl Iterator<Item = (&[u8], Blob<'_>)> {
    std::iter::from_fn(move || {
        Some((framing::take(&mut bytes)?, Blob::Packed(framing::take(&mut bytes)?)))
    })
}

/// A hash that is too large to pack.
#[derive(Clone, Default)]
pub struct Table {
    fields: Tree<Field>,
    weight: usize,
    lives: Option<Box<Lives>>,
}

impl Table {
    fn alive(&self, age: u64) -> impl Iterator<Item = &Field> {
        self.fields.iter().reading_ahead().map(|it| it.1).filter(move |it| it.is_alive(age))
    }

    /// The fields at `position` and above, with their positions. One that has ended by this age has only that.
    pub fn scan(
        &self,
        position: u64,
        age: u64,
        meter: &Meter,
    ) -> impl Iterator<Item = (u64, Option<(&[u8], Blob<'_>)>)> {
        let fields = self.fields.iter_from(self.fields.rank(position)).reading_ahead();
        let fields = fields.take_while(|(_, field)| charge_field(field.parts(), meter));
        fields.map(move |(at, field)| (at, field.is_alive(age).then(|| field.parts())))
    }

    /// Calls `visit` with the name of each field in which the two differ, and that field in this one.
    fn compare<'a>(
        &'a self,
        earlier: &'a Table,
        mut visit: impl FnMut(&'a [u8], Option<&'a Field>),
    ) {
        self.fields.compare(&earlier.fields, |_, new, old| {
            let is_same = |(new, old): (&Field, &Field)| {
                let [a, b] = [new, old].map(|it| it.parts().1.as_slice());
                new.expiry() == old.expiry() && (std::ptr::eq(a, b) || a == b)
            };
            if !new.zip(old).is_some_and(is_same) {
                visit(new.or(old).expect("one has it").name(), new);
            }
        });
    }

    /// Returns whether the field is new at this age.
    #[inline]
    pub fn set(&mut self, name: &[u8], value: &[u8], expiry: Option<u64>, age: u64) -> bool {
        let field = Field::new(name, value, expiry.map(|it| it.min(EXPIRY_MAX)));
        self.put(position_of(name), name, field).is_none_or(|old| !old.is_alive(age))
    }

    /// Returns whether no such field was stored.
    pub fn insert(&mut self, name: &[u8], value: &[u8]) -> bool {
        self.set(name, value, None, 0)
    }

    fn put(&mut self, position: u64, name: &[u8], field: Field) -> Option<Field> {
        let expiry = field.expiry();
        self.weight += field.weight();
        self.add_life(position, &field);
        let old = self.fields.insert(position, name, field)?;
        self.weight -= old.weight();
        // With the same expiry, the new field has taken the old one's place among the lives too.
        if old.expiry() != expiry {
            self.remove_life(position, &old);
        }
        Some(old)
    }

    /// Returns whether such a field was stored.
    pub fn remove(&mut self, name: &[u8]) -> bool {
        let position = position_of(name);
        let Some(old) = self.fields.remove(position, name) else { return false };
        self.weight -= old.weight();
        self.remove_life(position, &old);
        true
    }
}

impl<'a> FromIterator<(&'a [u8], &'a [u8])> for Table {
    fn from_iter<I: IntoIterator<Item = (&'a [u8], &'a [u8])>>(fields: I) -> Table {
        let mut table = Table::default();
        for (name, value) in fields {
            table.insert(name, value);
        }
        table
    }
}
