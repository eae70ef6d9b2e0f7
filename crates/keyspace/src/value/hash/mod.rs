//! Hashes. A small one is packed into its entry, in the order its fields were added, as in Redis.
//! One that outgrows that becomes a tree, and stays one.

mod stored;

use super::{Blob, SHARED_BYTES_MIN};
use crate::collections::{Named, Tree, framing, position_of};
use crate::meter::{Excess, Meter};
use bytes::Bytes;
use level::fixed::format::{PACKED_BYTES_MAX, PACKED_FIELDS_MAX};
use smallvec::SmallVec;
use triomphe::Arc;

/// A stored hash.
#[derive(Clone, Copy)]
pub enum Hash<'a> {
    /// Framed names and values in turn.
    Packed(&'a [u8]),
    Table(&'a Table),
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

    pub fn len(self) -> usize {
        match self {
            Hash::Packed(bytes) => packed_fields(bytes).count(),
            Hash::Table(table) => table.fields.len(),
        }
    }

    /// Finds nothing once the meter is exhausted.
    #[inline]
    pub fn get(self, name: &[u8], meter: &Meter) -> Option<Blob<'a>> {
        let found = match self {
            Hash::Packed(bytes) => {
                let scanning = bytes.len().min(4 * PACKED_FIELDS_MAX);
                let mut fields = meter.charge(scanning).then(|| packed_fields(bytes))?;
                fields.find(|field| field.0 == name)?.1
            }
            Hash::Table(table) => {
                let fields = meter.charge(meter.prices().lookup()).then_some(&table.fields)?;
                fields.get(position_of(name), name)?.parts().1
            }
        };
        meter.charge_copy(found.copied_bytes()).then_some(found)
    }

    /// The fields from the one of `rank` on, each charged as if it were copied into a reply.
    pub fn fields_from(
        self,
        rank: usize,
        meter: &Meter,
    ) -> impl Iterator<Item = (&'a [u8], Blob<'a>)> {
        let seeking = if rank == 0 { 0 } else { meter.prices().lookup() };
        let fields = meter.charge(seeking).then(|| self.unmetered_from(rank));
        fields.into_iter().flatten().take_while(|&field| charge_field(field, meter))
    }

    /// Every field, for a reply.
    pub fn fields(self, meter: &Meter) -> impl Iterator<Item = (&'a [u8], Blob<'a>)> {
        let prices = meter.prices();
        if let Hash::Table(table) = self {
            meter.expect(
                Excess::Reply,
                table.fields.len() * (prices.next_entry() + 2 * prices.copy(0)),
            );
        }
        self.fields_from(0, meter)
    }

    /// Every field. A command may use this only on a packed hash.
    pub fn unmetered(self) -> impl Iterator<Item = (&'a [u8], Blob<'a>)> {
        self.unmetered_from(0)
    }

    fn unmetered_from(self, rank: usize) -> impl Iterator<Item = (&'a [u8], Blob<'a>)> {
        let (packed, table) = match self {
            Hash::Packed(bytes) => (bytes, None),
            Hash::Table(table) => (&[][..], Some(table.fields.iter_from(rank).reading_ahead())),
        };
        packed_fields(packed).skip(rank).chain(table.into_iter().flatten().map(|(_, f)| f.parts()))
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
}

impl Table {
    /// The fields at `position` and above, with their positions.
    pub fn scan(
        &self,
        position: u64,
        meter: &Meter,
    ) -> impl Iterator<Item = (u64, (&[u8], Blob<'_>))> {
        let fields = self.fields.iter_from(self.fields.rank(position)).reading_ahead();
        let fields = fields.map(|(at, field)| (at, field.parts()));
        fields.take_while(|&(_, field)| charge_field(field, meter))
    }

    /// Calls `visit` with each field in which the two differ, and its value in this one.
    pub fn compare<'a>(
        &'a self,
        earlier: &'a Table,
        mut visit: impl FnMut(&'a [u8], Option<&'a [u8]>),
    ) {
        self.fields.compare(&earlier.fields, |_, new, old| {
            let [value, old_value] = [new, old].map(|it| it.map(|it| it.parts().1.as_slice()));
            let is_same = |(a, b): (&[u8], &[u8])| std::ptr::eq(a, b) || a == b;
            if !value.zip(old_value).is_some_and(is_same) {
                visit(new.or(old).expect("one has it").name(), value);
            }
        });
    }

    /// Returns whether the field is new.
    pub fn insert(&mut self, name: &[u8], value: &[u8]) -> bool {
        let field = Field::new(name, value);
        self.weight += field.weight();
        let replaced = self.fields.insert(position_of(name), name, field);
        replaced.inspect(|old| self.weight -= old.weight()).is_none()
    }

    pub fn remove(&mut self, name: &[u8]) -> bool {
        self.fields
            .remove(position_of(name), name)
            .inspect(|old| self.weight -= old.weight())
            .is_some()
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

#[derive(Clone)]
enum Field {
    /// The framed name, then the value.
    Packed(Arc<[u8]>),
    Shared(Arc<(Arc<[u8]>, Bytes)>),
}

impl Field {
    fn new(name: &[u8], value: &[u8]) -> Field {
        if value.len().max(name.len()) >= SHARED_BYTES_MIN {
            return Field::Shared(Arc::new((name.into(), Bytes::copy_from_slice(value))));
        }
        let mut bytes = SmallVec::<[u8; 512]>::new();
        framing::put(name, |part| bytes.extend_from_slice(part));
        bytes.extend_from_slice(value);
        Field::Packed(bytes[..].into())
    }

    #[inline]
    fn parts(&self) -> (&[u8], Blob<'_>) {
        match self {
            Field::Packed(bytes) => {
                let mut rest = &bytes[..];
                (framing::take(&mut rest).expect("we packed it"), Blob::Packed(rest))
            }
            Field::Shared(parts) => (&parts.0, Blob::Shared(&parts.1)),
        }
    }

    fn weight(&self) -> usize {
        match self {
            Field::Packed(bytes) => 44 + bytes.len(),
            Field::Shared(parts) => 112 + parts.0.len() + parts.1.len(),
        }
    }
}

impl Named for Field {
    #[inline]
    fn warm(&self) {
        std::hint::black_box(match self {
            Field::Packed(bytes) => Arc::strong_count(bytes) + usize::from(bytes[0]),
            Field::Shared(parts) => Arc::strong_count(parts),
        });
    }

    #[inline]
    fn name(&self) -> &[u8] {
        self.parts().0
    }

    fn bound(&self) -> Bytes {
        match self {
            Field::Packed(_) => Bytes::copy_from_slice(self.name()),
            Field::Shared(parts) => parts.0.bound(),
        }
    }
}
