//! Small lists, sets and sorted sets, which lie inside their entries.
//!
//! A collection is packed when it is stored, from level 2 on. Each change makes the entry anew. One that outgrows its
//! form becomes large, and stays so. Commands see both through the views here. See journal/packed-collections.md.

mod cell;
mod list;
mod set;
mod sorted_set;

use std::ops::Range;

use level::fixed::packing::{INTEGERS_MAX, ITEMS_MAX, LIST_BYTES_MAX, MEMBER_BYTES_MAX};

use super::{Builder, Decoded, Entry, Items, Kind, Label, Type, Value};
use crate::chunks::edits::MISFIT;
use crate::chunks::{ChunkError, Pieces, no_pieces, put_string, take_string};
use crate::listing::Contents;
use crate::taken::Origin;
use cell::{Cell, Cells, Coded};
pub use list::{ListMut, ListView};
pub use set::SetView;
pub use sorted_set::{SortedSetMut, SortedSetView};

/// A form's tag in a chunk is this and its number.
const TAGS: u8 = 32;

/// The numbers are an entry's flags too.
#[derive(Clone, Copy, PartialEq)]
pub enum Packing {
    List = 4,
    /// Cells, with each new member last.
    Set = 6,
    /// A set of integers, in ascending order and all of one width.
    Integers = 8,
    /// The cells of each member and its score, in the order of ranks.
    SortedSet = 10,
}

impl Packing {
    #[inline]
    pub fn numbered(number: u8) -> Option<Packing> {
        [Packing::List, Packing::Set, Packing::Integers, Packing::SortedSet]
            .into_iter()
            .find(|&it| it as u8 == number)
    }

    #[inline]
    pub fn kind(self) -> Kind {
        match self {
            Packing::List => Kind::List,
            Packing::Set | Packing::Integers => Kind::Set,
            Packing::SortedSet => Kind::SortedSet,
        }
    }

    fn holds(self, len: usize, bytes: usize) -> bool {
        match self {
            Packing::List => len <= ITEMS_MAX && bytes <= LIST_BYTES_MAX,
            Packing::Set | Packing::SortedSet => len <= ITEMS_MAX && bytes <= MEMBER_BYTES_MAX,
            Packing::Integers => len <= INTEGERS_MAX,
        }
    }
}

/// In an entry it is two bytes of `len`, and then `items`.
#[derive(Clone, Copy)]
pub struct Packed<'a> {
    form: Packing,
    len: u16,
    items: &'a [u8],
}

impl<'a> Packed<'a> {
    #[inline]
    pub fn new(form: Packing, bytes: &'a [u8]) -> Option<Self> {
        let (len, items) = bytes.split_first_chunk()?;
        Some(Packed { form, len: u16::from_le_bytes(*len), items })
    }

    #[inline]
    pub fn kind(self) -> Kind {
        self.form.kind()
    }

    #[inline]
    fn len(self) -> usize {
        self.len.into()
    }

    #[inline]
    fn cells(self) -> Cells<'a> {
        Cells(self.items)
    }

    /// Whether it can be read. Checksums see to it that it says what was written.
    fn is_whole(self) -> bool {
        let (len, bytes) = (self.len(), self.items.len());
        let mut cells = self.cells();
        let has_its_items = match self.form {
            Packing::List | Packing::Set => cells.by_ref().count() == len && cells.0.is_empty(),
            Packing::Integers => (1..=8).any(|width| len * width == bytes),
            Packing::SortedSet => {
                (0..len).all(|_| cells.nth(1).and_then(Cell::score).is_some()) && cells.0.is_empty()
            }
        };
        has_its_items && self.form.holds(len, bytes)
    }
}

impl Entry {
    /// The same entry packed, if it is a collection in the large form that is small enough.
    #[inline]
    pub fn to_packed(&self) -> Option<Entry> {
        let value = self.body()?.value();
        let (form, items) = match value {
            Value::List(list) => list::pack(list),
            Value::Set(set) => set::pack(set),
            Value::SortedSet(set) => sorted_set::pack(set),
            _ => None,
        }?;
        let len = (value.item_count() as u16).to_le_bytes();
        Some(Entry::packed(self.label(), form as u8, &[&len, &items]))
    }

    /// For a caller that knows it to be a packed collection.
    #[inline]
    fn small(&self) -> Packed<'_> {
        self.packed_collection().expect("the caller has looked")
    }

    /// Puts `new` in place of these bytes of a packed collection's items, of which there are then `len`. If that does
    /// not fit the form, it changes nothing and returns false.
    fn splice(&mut self, old: Range<usize>, new: &[u8], len: usize) -> bool {
        let Packed { form, items, .. } = self.small();
        let fits = form.holds(len, items.len() - old.len() + new.len());
        if fits {
            let parts = [&(len as u16).to_le_bytes(), &items[..old.start], new, &items[old.end..]];
            *self = Entry::packed(self.label(), form as u8, &parts);
        }
        fits
    }

    /// Gives a packed collection the large form.
    #[cold]
    fn outgrow(&mut self) {
        *self = self.small().to_large(self.label());
    }
}

impl Packed<'_> {
    fn to_large(self, label: Label) -> Entry {
        match self.kind() {
            Kind::List => Entry::of_list(label, list::unpack(self)),
            Kind::Set => Entry::of_set(label, self.names().map(|it| it.member()).collect()),
            _ => {
                let members = self.pairs().map(|it| (it.name.name().member(), it.score()));
                Entry::of_sorted_set(label, members.collect())
            }
        }
    }
}

/// The cells of these items, unless they are too many or too long for the form.
fn pack_each<'a, T>(
    form: Packing,
    len: usize,
    items: impl Iterator<Item = (&'a [u8], T)>,
    put_rest: impl Fn(T, &mut Coded),
) -> Option<(Packing, Coded)> {
    let mut out = Coded::new();
    for (name, rest) in items {
        form.holds(len, out.len() + name.len()).then(|| cell::put_string(name, &mut out))?;
        put_rest(rest, &mut out);
    }
    form.holds(len, out.len()).then_some((form, out))
}

impl<'a> Type<'a> for Packed<'a> {
    #[inline]
    fn weight(self) -> usize {
        self.items.len()
    }

    #[inline]
    fn allocations(self) -> usize {
        1
    }

    #[inline]
    fn is_hollow(self) -> bool {
        self.len == 0
    }

    fn digest(self) -> u64 {
        self.to_large(Label { key: b"", stamp: 0, expiry: None }).value().digest()
    }

    fn export(self) -> Contents<'a> {
        match self.kind() {
            Kind::List => Contents::List((self.len(), Box::new(self.names()))),
            Kind::Set => Contents::Set((self.len(), Box::new(self.names()))),
            _ => {
                let members = self.pairs().map(|it| (it.name.name(), it.score().get()));
                Contents::SortedSet((self.len(), Box::new(members)))
            }
        }
    }

    #[inline]
    fn item_count(self) -> usize {
        self.len()
    }

    fn items_from(self, rank: usize) -> Items<'a> {
        let origin = match self.kind() {
            Kind::List => Origin::List,
            Kind::Set => Origin::Set,
            _ => {
                let pairs = self.pairs().skip(rank);
                return Box::new(pairs.map(|it| (Origin::SortedSet(it.score()), it.name.name())));
            }
        };
        Box::new(self.names().skip(rank).map(move |name| (origin, name)))
    }

    fn tag(self) -> u8 {
        TAGS + self.form as u8
    }

    fn encode(self, out: &mut Vec<u8>) -> Pieces<'a> {
        out.extend_from_slice(&self.len.to_le_bytes());
        put_string(self.items, out);
        no_pieces()
    }

    fn decode(tag: u8, label: Label, input: &mut &[u8]) -> Result<Option<Decoded>, ChunkError> {
        let Some(form) = Packing::numbered(tag.wrapping_sub(TAGS)) else { return Ok(None) };
        let damaged = ChunkError::Damaged("a packed collection is malformed");
        let Packed { len, items: rest, .. } = Packed::new(form, input).ok_or(damaged.clone())?;
        *input = rest;
        let items = take_string(input)?;
        Packed { form, len, items }.is_whole().then_some(()).ok_or(damaged)?;
        Ok(Some(Decoded::Whole(Entry::packed(label, form as u8, &[&len.to_le_bytes(), items]))))
    }

    fn has_parts(self) -> bool {
        false
    }

    fn encode_edits(self, _: Self, _: &mut Vec<u8>) -> Pieces<'a> {
        unreachable!("it has no parts")
    }

    fn decode_edits(self, _: &mut &[u8]) -> Result<Box<dyn Builder>, ChunkError> {
        Err(MISFIT)
    }
}
