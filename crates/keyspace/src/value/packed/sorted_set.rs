//! A sorted set of either form.

use std::ops::Range;

use either::Either::{Left, Right};
use resp::Reply;

use super::cell::{Cell, Coded, code, put_score};
use super::{MEMBER_BYTES_MAX, Packed, Packing, pack_each};
use crate::collections::{position_of, scan_cost};
use crate::meter::Meter;
use crate::value::set::lookup_cost;
use crate::value::{Entry, Name, Score, SortedSet};

pub(super) fn pack(set: &SortedSet) -> Option<(Packing, Coded)> {
    let members = set.unmetered_range(0..set.len()).map(|(name, score)| (&name[..], score));
    pack_each(Packing::SortedSet, set.len(), members, put_score)
}

/// A member and its score, and where the two lie.
pub(super) struct Pair<'a> {
    pub name: Cell<'a>,
    score: Cell<'a>,
    span: Range<usize>,
}

impl<'a> Pair<'a> {
    #[inline]
    pub fn score(&self) -> Score {
        self.score.score().expect("we packed it")
    }

    #[inline]
    fn read(self) -> (Name<'a>, Score) {
        (self.name.name(), self.score())
    }
}

impl<'a> Packed<'a> {
    #[inline]
    pub(super) fn pairs(self) -> impl Iterator<Item = Pair<'a>> {
        let (mut cells, end) = (self.cells(), self.items.len());
        std::iter::from_fn(move || {
            let (start, name, score) = (end - cells.0.len(), cells.next()?, cells.next()?);
            Some(Pair { name, score, span: start..end - cells.0.len() })
        })
    }

    /// With its rank.
    fn pair_of(self, name: &[u8]) -> Option<(usize, Pair<'a>)> {
        let coded = &code(Some(name).filter(|it| it.len() <= MEMBER_BYTES_MAX)?)[..];
        self.pairs().enumerate().find(|(_, pair)| pair.name.is(coded))
    }

    /// Charges for passing all its members in search of a name or a score.
    fn charge_search(self, name: &[u8], meter: &Meter) -> bool {
        meter.charge(lookup_cost(name, meter.prices()) + scan_cost(self.len(), 0, meter.prices()))
    }
}

impl Entry {
    #[inline]
    pub fn sorted_set(&self) -> Result<SortedSetView<'_>, Reply> {
        match self.packed_collection() {
            Some(packed) if packed.form == Packing::SortedSet => Ok(SortedSetView::Small(packed)),
            _ => self.large_sorted_set().map(SortedSetView::Large),
        }
    }

    #[inline]
    pub fn sorted_set_mut(&mut self) -> Result<SortedSetMut<'_>, Reply> {
        self.sorted_set()?;
        Ok(SortedSetMut(self))
    }
}

/// Its methods are those of [`SortedSet`].
#[derive(Clone, Copy)]
pub enum SortedSetView<'a> {
    Small(Packed<'a>),
    Large(&'a SortedSet),
}

impl<'a> SortedSetView<'a> {
    pub const EMPTY: Self = Self::Small(Packed { form: Packing::SortedSet, len: 0, items: &[] });

    pub fn len(self) -> usize {
        match self {
            Self::Small(packed) => packed.len(),
            Self::Large(set) => set.len(),
        }
    }

    pub fn members_weight(self) -> usize {
        match self {
            Self::Small(packed) => packed.items.len(),
            Self::Large(set) => set.members_weight(),
        }
    }

    pub fn score(self, name: &[u8], meter: &Meter) -> Option<Score> {
        match self {
            Self::Small(it) => it.charge_search(name, meter).then(|| self.unmetered_score(name))?,
            Self::Large(set) => set.score(name, meter),
        }
    }

    #[inline]
    pub fn unmetered_score(self, name: &[u8]) -> Option<Score> {
        match self {
            Self::Small(packed) => packed.pair_of(name).map(|(_, pair)| pair.score()),
            Self::Large(set) => set.unmetered_score(name),
        }
    }

    pub fn rank(self, name: &[u8], meter: &Meter) -> Option<usize> {
        match self {
            Self::Small(it) => Some(it.charge_search(name, meter).then(|| it.pair_of(name))??.0),
            Self::Large(set) => set.rank(name, meter),
        }
    }

    pub fn count_below_score(self, score: Score, or_equal: bool, meter: &Meter) -> usize {
        match self {
            Self::Small(packed) => {
                packed.charge_search(b"", meter);
                let bound = score.position() + u64::from(or_equal);
                packed.pairs().take_while(|pair| pair.score().position() < bound).count()
            }
            Self::Large(set) => set.count_below_score(score, or_equal, meter),
        }
    }

    /// Counts by name, provided that the names are in order, as they are if all scores are equal.
    /// Otherwise the count means little, but it still depends on the contents alone.
    pub fn count_below_name(self, name: &[u8], or_equal: bool, meter: &Meter) -> usize {
        let prices = meter.prices();
        let (mut low, mut high) = (0, self.len());
        while low < high && meter.charge(prices.next_entry() + prices.compare(name.len())) {
            let middle = low.midpoint(high);
            let order = self.nth(middle).expect("it is below the length").0[..].cmp(name);
            if order.is_lt() || or_equal && order.is_eq() {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    }

    pub fn nth(self, rank: usize) -> Option<(Name<'a>, Score)> {
        match self {
            Self::Small(packed) => packed.pairs().nth(rank).map(Pair::read),
            Self::Large(set) => set.nth(rank).map(|(name, score)| (Name::Shared(name), score)),
        }
    }

    /// The members of these ranks, lowest first.
    #[inline]
    pub fn range(
        self,
        ranks: Range<usize>,
        meter: &Meter,
    ) -> impl Iterator<Item = (Name<'a>, Score)> {
        let prices = meter.prices();
        meter.charge(prices.lookup());
        self.unmetered_range(ranks).take_while(move |_| meter.charge(prices.next_entry()))
    }

    #[inline]
    pub fn unmetered_range(self, ranks: Range<usize>) -> impl Iterator<Item = (Name<'a>, Score)> {
        match self {
            Self::Small(it) => Left(it.pairs().skip(ranks.start).take(ranks.len()).map(Pair::read)),
            Self::Large(set) => {
                Right(set.unmetered_range(ranks).map(|it| (Name::Shared(it.0), it.1)))
            }
        }
    }

    /// Every member, with its hash.
    pub fn hashed(self, meter: &Meter) -> impl Iterator<Item = (u64, (Name<'a>, Score))> {
        self.scan(0, meter).map(|(at, it)| (if at == 0 { position_of(&it.0) } else { at }, it))
    }

    /// A packed one has no cursors. It gives every member, each at position zero.
    pub fn scan(
        self,
        position: u64,
        meter: &Meter,
    ) -> impl Iterator<Item = (u64, (Name<'a>, Score))> {
        match self {
            Self::Small(packed) => Left(self.range(0..packed.len(), meter).map(|it| (0, it))),
            Self::Large(set) => {
                Right(set.scan(position, meter).map(|(at, it)| (at, (Name::Shared(it.0), it.1))))
            }
        }
    }
}

/// Its methods are those of [`SortedSet`].
pub struct SortedSetMut<'a>(&'a mut Entry);

impl SortedSetMut<'_> {
    fn large(&mut self) -> &mut SortedSet {
        self.0.large_sorted_set_mut().expect("it stays a sorted set")
    }

    pub fn unmetered_score(&self, name: &[u8]) -> Option<Score> {
        self.0.sorted_set().expect("it stays a sorted set").unmetered_score(name)
    }

    pub fn insert(&mut self, name: &[u8], score: Score) {
        if self.0.packed_size().is_some() {
            if name.len() <= MEMBER_BYTES_MAX && self.insert_packed(name, score) {
                return;
            }
            self.0.outgrow();
        }
        self.large().insert(name.into(), score);
    }

    /// Returns whether it fitted.
    fn insert_packed(&mut self, name: &[u8], score: Score) -> bool {
        let (packed, mut new) = (self.0.small(), code(name));
        let (mut old, mut at, coded) = (None, None, &new[..]);
        for pair in packed.pairs() {
            if pair.name.is(coded) {
                old = Some(pair.span);
            } else if at.is_none()
                && let other = pair.score()
                && (other > score || other == score && *pair.name.name() > *name)
            {
                at = Some(pair.span.start);
            }
            if old.is_some() && at.is_some() {
                break;
            }
        }
        put_score(score, &mut new);
        let (at, len) =
            (at.unwrap_or(packed.items.len()), packed.len() + usize::from(old.is_none()));
        // The members between the old place and the new move over.
        let span = match old {
            None => at..at,
            Some(old) if at <= old.start => {
                new.extend_from_slice(&packed.items[at..old.start]);
                at..old.end
            }
            Some(old) => {
                new.insert_from_slice(0, &packed.items[old.end..at]);
                old.start..at
            }
        };
        self.0.splice(span, &new, len)
    }

    pub fn remove(&mut self, name: &[u8]) -> bool {
        let Some(packed) = self.0.packed_collection() else { return self.large().remove(name) };
        let (found, len) = (packed.pair_of(name).map(|it| it.1.span), packed.len());
        found.is_some_and(|span| self.0.splice(span, &[], len - 1))
    }
}
