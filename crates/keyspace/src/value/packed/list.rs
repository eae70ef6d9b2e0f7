//! A list of either form.

use std::ops::Range;

use bytes::Bytes;
use either::Either::{Left, Right};
use level::Prices;
use resp::Reply;

use super::cell::{Cell, Coded};
use super::{Packed, Packing, pack_each};
use crate::collections::{End, List, scan_cost};
use crate::meter::Meter;
use crate::value::{Entry, Name};

pub(super) fn pack(list: &List) -> Option<(Packing, Coded)> {
    pack_items(list.len(), list.unmetered())
}

fn pack_items<'a>(len: usize, items: impl Iterator<Item = &'a [u8]>) -> Option<(Packing, Coded)> {
    pack_each(Packing::List, len, items.map(|item| (item, ())), |(), _| {})
}

pub(super) fn unpack(packed: Packed) -> List {
    let mut list = List::default();
    packed.cells().for_each(|cell| list.push(End::Right, &cell.name()));
    list
}

impl Packed<'_> {
    /// Where the item of this index begins.
    fn offset(self, index: usize) -> usize {
        if index == self.len() {
            return self.items.len();
        }
        self.cells().take(index).map(|cell| cell.0.len()).sum()
    }
}

impl Entry {
    #[inline]
    pub fn list(&self) -> Result<ListView<'_>, Reply> {
        match self.packed_collection() {
            Some(packed) if packed.form == Packing::List => Ok(ListView::Small(packed)),
            _ => self.large_list().map(ListView::Large),
        }
    }

    #[inline(always)]
    pub fn list_mut(&mut self) -> Result<ListMut<'_>, Reply> {
        match self.list()? {
            ListView::Small(_) => Ok(ListMut::Small(self)),
            ListView::Large(_) => self.large_list_mut().map(ListMut::Large),
        }
    }
}

/// Its methods are those of [`List`].
#[derive(Clone, Copy)]
pub enum ListView<'a> {
    Small(Packed<'a>),
    Large(&'a List),
}

impl<'a> ListView<'a> {
    pub const EMPTY: Self = Self::Small(Packed { form: Packing::List, len: 0, items: &[] });

    #[inline]
    pub fn len(self) -> usize {
        match self {
            Self::Small(packed) => packed.len(),
            Self::Large(list) => list.len(),
        }
    }

    pub fn size(self) -> usize {
        match self {
            Self::Small(packed) => packed.items.len(),
            Self::Large(list) => list.size(),
        }
    }

    #[inline]
    pub fn unmetered(self) -> impl Iterator<Item = Name<'a>> {
        match self {
            Self::Small(packed) => Left(packed.cells().map(Cell::name)),
            Self::Large(list) => Right(list.unmetered().map(Name::Plain)),
        }
    }

    #[inline]
    pub fn items_from(self, index: usize, meter: &Meter) -> impl Iterator<Item = Name<'a>> {
        match self {
            Self::Small(packed) => {
                meter.charge(self.seek_cost(index, meter.prices()));
                let items = packed.cells().skip(index).map(Cell::name);
                Left(items.take_while(|item| meter.charge_copy(item.len())))
            }
            Self::Large(list) => Right(list.items_from(index, meter).map(Name::Plain)),
        }
    }

    #[inline]
    pub fn scan(self, end: End, meter: &Meter) -> impl Iterator<Item = Name<'a>> {
        match self {
            Self::Small(packed) => {
                // An integer has to be written out.
                meter.charge(scan_cost(3 * packed.len(), packed.items.len(), meter.prices()));
                let cells = match end {
                    End::Left => Left(packed.cells()),
                    End::Right => Right(Vec::from_iter(packed.cells()).into_iter().rev()),
                };
                Left(Iterator::map(cells, Cell::name))
            }
            Self::Large(list) => Right(list.scan(end, meter).map(Name::Plain)),
        }
    }

    pub fn seek_cost(self, index: usize, prices: Prices) -> usize {
        match self {
            Self::Small(packed) => index.min(packed.len()) * prices.next_item(),
            Self::Large(list) => list.seek_cost(index, prices),
        }
    }

    /// Any edit of a packed entry pays for making it anew.
    pub fn rewrite_cost(self, prices: Prices) -> usize {
        if let Self::Large(list) = self { list.rewrite_cost(prices) } else { 0 }
    }
}

/// Its methods are those of [`List`].
pub enum ListMut<'a> {
    /// It was packed at first, and may have outgrown that since.
    Small(&'a mut Entry),
    Large(&'a mut List),
}

impl ListMut<'_> {
    #[inline(always)]
    pub fn view(&self) -> ListView<'_> {
        match self {
            Self::Small(entry) => entry.list().expect("it stays a list"),
            Self::Large(list) => ListView::Large(list),
        }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.view().len()
    }

    /// The list, or else the entry in which it is packed.
    #[inline(always)]
    fn large(&mut self) -> Result<&mut List, &mut Entry> {
        match self {
            Self::Large(list) => Ok(list),
            Self::Small(entry) => match entry.packed_size() {
                Some(_) => Err(entry),
                None => Ok(entry.large_list_mut().expect("it stays a list")),
            },
        }
    }

    /// Puts `items` in place of those at `old`, if the list is packed and stays so. Otherwise it returns the list.
    #[inline(always)]
    fn replace<'i>(
        &mut self,
        old: impl FnOnce(usize) -> Range<usize>,
        items: impl ExactSizeIterator<Item = &'i [u8]>,
    ) -> Option<&mut List> {
        if let Err(entry) = self.large() {
            replace_or_outgrow(entry, old(entry.small().len()), items);
        }
        self.large().ok()
    }

    #[inline(always)]
    pub fn push(&mut self, end: End, item: &[u8]) {
        self.extend(end, &[item]);
    }

    #[inline(always)]
    pub fn extend(&mut self, end: End, items: &[impl AsRef<[u8]>]) {
        let items = items.iter().map(AsRef::as_ref);
        let large = match end {
            End::Left => self.replace(|_| 0..0, items.clone().rev()),
            End::Right => self.replace(|len| len..len, items.clone()),
        };
        if let Some(list) = large {
            items.for_each(|item| list.push(end, item));
        }
    }

    pub fn set(&mut self, index: usize, item: &[u8]) {
        if let Some(list) = self.replace(|_| index..index + 1, [item].into_iter()) {
            list.set(index, item);
        }
    }

    pub fn insert(&mut self, index: usize, item: &[u8]) {
        if let Some(list) = self.replace(|_| index..index, [item].into_iter()) {
            list.insert(index, item);
        }
    }

    #[inline(always)]
    pub fn pop(&mut self, end: End) -> Option<Bytes> {
        match self.large() {
            Ok(list) => list.pop(end),
            Err(entry) => pop_packed(entry, end, Bytes::copy_from_slice),
        }
    }

    #[inline(always)]
    pub fn pop_with<R>(&mut self, end: End, take: impl FnOnce(&[u8]) -> R) -> Option<R> {
        match self.large() {
            Ok(list) => list.pop_with(end, take),
            Err(entry) => pop_packed(entry, end, take),
        }
    }

    /// Drops all items but these.
    pub fn keep(&mut self, kept: Range<usize>) {
        match self.large() {
            Ok(list) => {
                list.trim(End::Right, list.len() - kept.end);
                list.trim(End::Left, kept.start);
            }
            Err(entry) if kept.len() == entry.small().len() => {}
            Err(entry) => retain(entry, |index, _| kept.contains(&index)),
        }
    }

    /// Removes the first `copies` of `item` as seen from `end`. There must be so many.
    pub fn remove(&mut self, item: &[u8], end: End, copies: usize) {
        match self.large() {
            Ok(list) => _ = list.remove(item, end, copies),
            Err(entry) => {
                let is_copy = |cell: Cell| *cell.name() == *item;
                let all = entry.small().cells().filter(|&cell| is_copy(cell)).count();
                let gone = if end == End::Left { 0..copies } else { all - copies..all };
                let mut fates = (0..all).map(|copy| !gone.contains(&copy));
                retain(entry, |_, cell| !is_copy(cell) || fates.next() == Some(true));
            }
        }
    }
}

#[inline(never)]
fn replace_or_outgrow<'i>(
    entry: &mut Entry,
    old: Range<usize>,
    items: impl ExactSizeIterator<Item = &'i [u8]>,
) {
    let packed = entry.small();
    let len = packed.len() - old.len() + items.len();
    let old = packed.offset(old.start)..packed.offset(old.end);
    if !pack_items(len, items).is_some_and(|(_, new)| entry.splice(old, &new, len)) {
        entry.outgrow();
    }
}

#[inline(never)]
fn pop_packed<R>(entry: &mut Entry, end: End, take: impl FnOnce(&[u8]) -> R) -> Option<R> {
    let packed = entry.small();
    let cell = if end == End::Left { packed.cells().next() } else { packed.cells().last() }?;
    let start = if end == End::Left { 0 } else { packed.items.len() - cell.0.len() };
    let (taken, old, len) = (take(&cell.name()), start..start + cell.0.len(), packed.len() - 1);
    entry.splice(old, &[], len);
    Some(taken)
}

fn retain(entry: &mut Entry, mut stays: impl FnMut(usize, Cell) -> bool) {
    let (packed, mut kept) = (entry.small(), Coded::new());
    let cells = packed.cells().enumerate().filter(|&(index, cell)| stays(index, cell));
    let len = cells.inspect(|(_, cell)| kept.extend_from_slice(cell.0)).count();
    let all = 0..packed.items.len();
    entry.splice(all, &kept, len);
}
