//! The fields of a hash that expire, in the order of their ends.
//!
//! A field that has ended stays stored until it is swept. So whatever looks at a hash does so [at an age](super::Hash::at).

use bytes::Bytes;

use super::Table;
use super::run::{Field, Run};
use crate::collections::{Named, Tree, position_of};
use crate::meter::Meter;
use crate::value::end_of;

/// Many fields can end in one millisecond. So many bits of their hashes tell them apart, with no look at their names.
const HASH_BITS: u32 = 17;
/// Twice the last date that a command may give.
pub(super) const EXPIRY_MAX: u64 = u64::MAX >> HASH_BITS;

/// It is never empty.
#[derive(Clone)]
pub(super) struct Lives {
    endings: Tree<Ending>,
    /// The lowest and the highest expiry.
    first: u64,
    last: u64,
}

#[derive(Clone)]
struct Ending(Run);

impl Named for Ending {
    const IS_BUNCHED: bool = true;

    fn name(&self) -> &[u8] {
        self.0.name()
    }

    fn bound(&self) -> Bytes {
        self.0.bound()
    }

    fn warm(&self) {
        self.0.warm();
    }
}

fn place_of(expiry: u64, position: u64) -> u64 {
    expiry << HASH_BITS | position >> (u64::BITS - HASH_BITS)
}

impl Lives {
    fn expiry_at(&self, rank: usize) -> Option<u64> {
        self.endings.nth(rank).map(|(place, _)| place >> HASH_BITS)
    }

    fn ended(&self, age: u64) -> usize {
        if age < end_of(self.first) { 0 } else { self.endings.rank(place_of(age / 1_000_000, 0)) }
    }
}

impl Table {
    /// Lists a field that is being added at this position.
    pub(super) fn add_life(&mut self, position: u64, field: &Run) {
        let Some(expiry) = field.first().expiry else { return };
        let new = || Box::new(Lives { endings: Tree::default(), first: expiry, last: expiry });
        let lives = self.lives.get_or_insert_with(new);
        lives.endings.insert(place_of(expiry, position), field.name(), Ending(field.clone()));
        (lives.first, lives.last) = (lives.first.min(expiry), lives.last.max(expiry));
    }

    pub(super) fn remove_life(&mut self, position: u64, name: &[u8], expiry: u64) {
        let Some(lives) = &mut self.lives else { return };
        lives.endings.remove(place_of(expiry, position), name).expect("every expiry is listed");
        let Some(last_rank) = lives.endings.len().checked_sub(1) else { return self.lives = None };
        if expiry == lives.first {
            lives.first = lives.expiry_at(0).expect("some are left");
        }
        if expiry == lives.last {
            lives.last = lives.expiry_at(last_rank).expect("some are left");
        }
    }

    /// How many fields have expiries, with those that have ended.
    pub fn expiring_count(&self) -> usize {
        self.lives.as_ref().map_or(0, |it| it.endings.len())
    }

    pub fn ended_count(&self, age: u64) -> usize {
        self.lives.as_ref().map_or(0, |it| it.ended(age))
    }

    /// The age at which its first field is gone.
    #[inline]
    pub fn first_end(&self) -> Option<u64> {
        self.lives.as_ref().map(|it| end_of(it.first))
    }

    /// The age at which all its fields are gone.
    #[inline]
    pub fn last_end(&self) -> Option<u64> {
        self.lives
            .as_ref()
            .filter(|it| it.endings.len() == self.fields.len())
            .map(|it| end_of(it.last))
    }

    /// The last end of a field up to this age, and the first one beyond it.
    pub fn ends_around(&self, age: u64) -> [Option<u64>; 2] {
        let Some(lives) = &self.lives else { return [None; 2] };
        let ended = lives.ended(age);
        [ended.checked_sub(1), Some(ended)].map(|rank| lives.expiry_at(rank?).map(end_of))
    }

    /// The names and expiries of the fields that have ended by this age, earliest first.
    pub fn ended(&self, age: u64) -> impl Iterator<Item = (&[u8], u64)> {
        let all = self.lives.iter().flat_map(|it| it.endings.iter());
        all.map(|(place, it)| (it.name(), place >> HASH_BITS))
            .take_while(move |it| end_of(it.1) <= age)
    }

    /// The expiry of a field, though it may have ended.
    pub fn expiry_of(&self, name: &[u8]) -> Option<u64> {
        self.lives.as_ref().and_then(|_| self.get(name)?.expiry)
    }

    /// Frees the first field that has ended by this age, and returns the length of its name.
    pub fn free_ended(&mut self, age: u64) -> Option<usize> {
        let lives = self.lives.as_ref().filter(|it| end_of(it.first) <= age)?;
        let Ending(field) = lives.endings.nth(0)?.1.clone();
        self.remove(field.name());
        Some(field.name().len())
    }

    /// Makes the life of every field so much longer.
    pub fn put_off_all(&mut self, millis: u64) {
        let Some(lives) = self.lives.clone().filter(|_| millis > 0) else { return };
        for (place, field) in lives.endings.iter() {
            self.set_expiry(field.name(), Some((place >> HASH_BITS).saturating_add(millis)));
        }
    }

    /// Numbers the fields that are alive at this age from zero, and returns a way to find each.
    pub(super) fn numbered<'a>(
        &'a self,
        age: u64,
        meter: &Meter,
    ) -> impl Fn(usize) -> Option<Field<'a>> + use<'a> {
        let ended = self.ended_count(age);
        let of_all = self.lives.as_ref().filter(|_| self.last_end().is_some());
        let passed = self.ended(age).take_while(|(name, _)| {
            of_all.is_none()
                && meter.charge(meter.prices().lookup() + meter.prices().compare(name.len()))
        });
        let mut alive_before =
            Vec::from_iter(passed.map(|(name, _)| self.fields.rank_of(position_of(name), name)));
        alive_before.sort_unstable();
        alive_before.iter_mut().enumerate().for_each(|(index, rank)| *rank -= index);
        move |number| match of_all {
            Some(lives) => Some(lives.endings.nth(ended + number)?.1.0.first()),
            None => {
                self.starting_at(number + alive_before.partition_point(|&it| it <= number)).next()
            }
        }
    }
}
