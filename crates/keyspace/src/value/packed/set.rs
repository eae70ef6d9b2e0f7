//! A set of either form.

use std::cmp::Ordering;
use std::ops::Range;

use either::Either::{Left, Right};
use resp::{Reply, parse_integer};

use super::cell::{Cell, Coded, code, signed, width_of};
use super::{INTEGERS_MAX, MEMBER_BYTES_MAX, Packed, Packing, pack_each};
use crate::collections::{position_of, scan_cost};
use crate::meter::Meter;
use crate::value::set::lookup_cost;
use crate::value::{Entry, Kind, Name, Set};

pub(super) fn pack(set: &Set) -> Option<(Packing, Coded)> {
    if set.len() > INTEGERS_MAX {
        return None;
    }
    let Some(mut integers) = Option::<Vec<_>>::from_iter(set.unmetered().map(parse_integer)) else {
        return pack_each(Packing::Set, set.len(), set.unmetered().map(|it| (it, ())), |(), _| {});
    };
    integers.sort_unstable();
    let width = width_of(*integers.first()?).max(width_of(*integers.last()?));
    let bytes = integers.iter().flat_map(|it| it.to_le_bytes().into_iter().take(width));
    Some((Packing::Integers, bytes.collect()))
}

impl<'a> Packed<'a> {
    /// That of each of its [`Packing::Integers`].
    #[inline]
    fn width(self) -> usize {
        self.items.len().checked_div(self.len()).unwrap_or(1)
    }

    /// The items of a list or a set.
    #[inline]
    pub(super) fn names(self) -> impl Iterator<Item = Name<'a>> {
        match self.form {
            Packing::Integers => {
                Left(self.items.chunks(self.width()).map(signed).map(Name::of_integer))
            }
            _ => Right(self.cells().map(Cell::name)),
        }
    }

    /// Where a member of a set lies, or else where it would go.
    fn find(self, name: &[u8]) -> Result<Range<usize>, usize> {
        let end = self.items.len();
        if self.form != Packing::Integers {
            let coded = code(Some(name).filter(|it| it.len() <= MEMBER_BYTES_MAX).ok_or(end)?);
            let (mut cells, coded) = (self.cells(), &coded[..]);
            cells.find(|cell| cell.is(coded)).ok_or(end)?;
            return Ok(end - cells.0.len() - coded.len()..end - cells.0.len());
        }
        let (wanted, width) = (parse_integer(name).ok_or(end)?, self.width());
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            let span = middle * width..(middle + 1) * width;
            match signed(&self.items[span.clone()]).cmp(&wanted) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return Ok(span),
                Ordering::Greater => high = middle,
            }
        }
        Err(low * width)
    }
}

impl Entry {
    #[inline]
    pub fn set(&self) -> Result<SetView<'_>, Reply> {
        match self.packed_collection() {
            Some(packed) if packed.kind() == Kind::Set => Ok(SetView::Small(packed)),
            _ => self.large_set().map(SetView::Large),
        }
    }

    #[inline]
    pub fn set_mut(&mut self) -> Result<SetMut<'_>, Reply> {
        self.set()?;
        Ok(SetMut(self))
    }
}

/// Its methods are those of [`Set`].
#[derive(Clone, Copy)]
pub enum SetView<'a> {
    Small(Packed<'a>),
    Large(&'a Set),
}

impl<'a> SetView<'a> {
    pub const EMPTY: Self = Self::Small(Packed { form: Packing::Set, len: 0, items: &[] });

    pub fn len(self) -> usize {
        match self {
            Self::Small(packed) => packed.len(),
            Self::Large(set) => set.len(),
        }
    }

    pub fn contains(self, name: &[u8], meter: &Meter) -> bool {
        match self {
            Self::Small(packed) => {
                let passed = if packed.form == Packing::Set { packed.len() } else { 0 };
                meter.charge(
                    lookup_cost(name, meter.prices()) + scan_cost(passed, 0, meter.prices()),
                ) && packed.find(name).is_ok()
            }
            Self::Large(set) => set.contains(name, meter),
        }
    }

    #[inline]
    pub fn members(self, meter: &Meter) -> impl Iterator<Item = Name<'a>> {
        self.scan(0, meter).map(|(_, name)| name)
    }

    /// Every member, with its hash.
    pub fn hashed(self, meter: &Meter) -> impl Iterator<Item = (u64, Name<'a>)> {
        self.scan(0, meter).map(|(at, name)| (if at == 0 { position_of(&name) } else { at }, name))
    }

    /// A packed set has no cursors. It gives every member, each at position zero.
    #[inline]
    pub fn scan(self, position: u64, meter: &Meter) -> impl Iterator<Item = (u64, Name<'a>)> {
        match self {
            Self::Small(packed) => {
                let names = packed.names().map(|name| (0, name));
                Left(names.take_while(|_| meter.charge(meter.prices().next_entry())))
            }
            Self::Large(set) => {
                Right(set.scan(position, meter).map(|(at, it)| (at, Name::Shared(it))))
            }
        }
    }

    pub fn nth(self, rank: usize) -> Option<Name<'a>> {
        match self {
            Self::Small(it) if it.form == Packing::Set => it.cells().nth(rank).map(Cell::name),
            Self::Small(it) => {
                it.items.chunks(it.width()).nth(rank).map(signed).map(Name::of_integer)
            }
            Self::Large(set) => set.nth(rank).map(Name::Shared),
        }
    }
}

/// Its methods are those of [`Set`].
pub struct SetMut<'a>(&'a mut Entry);

impl SetMut<'_> {
    fn large(&mut self) -> &mut Set {
        self.0.large_set_mut().expect("it stays a set")
    }

    pub fn insert(&mut self, name: &[u8]) -> bool {
        let Some(packed) = self.0.packed_collection() else {
            return self.large().insert(name.into());
        };
        let Err(at) = packed.find(name) else { return false };
        let (form, len, width) = (packed.form, packed.len() + 1, packed.width());
        let coded = match form {
            Packing::Integers => parse_integer(name)
                .filter(|&it| width_of(it) <= width)
                .map(|it| Coded::from_slice(&it.to_le_bytes()[..width])),
            _ => form.holds(len, name.len()).then(|| code(name)),
        };
        if !coded.is_some_and(|coded| self.0.splice(at..at, &coded, len)) {
            self.widen(name);
        }
        true
    }

    /// Adds a member that does not fit the present form. Integers may fit a greater width, or cells.
    fn widen(&mut self, name: &[u8]) {
        let packed = self.0.small();
        let len = packed.len() + 1;
        if let Some(new) = parse_integer(name)
            && packed.form == Packing::Integers
            && len <= INTEGERS_MAX
        {
            // It is wider than all others, so it is the lowest or the highest.
            let mut all = Vec::from_iter(packed.items.chunks(packed.width()).map(signed));
            all.insert(if new < 0 { 0 } else { len - 1 }, new);
            let bytes = all.iter().flat_map(|it| it.to_le_bytes().into_iter().take(width_of(new)));
            let old = 0..packed.items.len();
            self.0.splice(old, &Vec::from_iter(bytes), len);
            return;
        }
        let may_fit_cells = packed.form == Packing::Integers;
        self.0.outgrow();
        self.large().insert(name.into());
        if may_fit_cells && let Some(packed) = self.0.to_packed() {
            *self.0 = packed;
        }
    }

    pub fn remove(&mut self, name: &[u8]) -> bool {
        let Some(packed) = self.0.packed_collection() else { return self.large().remove(name) };
        let (found, len) = (packed.find(name), packed.len());
        found.is_ok_and(|span| self.0.splice(span, &[], len - 1))
    }
}
