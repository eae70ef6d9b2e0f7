//! The 16 databases, and the slots that each has.
//!
//! Database 0 has Redis Cluster's hash slots, which are divided among the shards. Each of the others
//! has 1,024 slots after those, and one shard owns them all. They exist so that a checkpoint or a
//! transfer can leave out the parts of a database that have not changed.

use std::borrow::Cow;
use std::fmt;
use std::ops::Range;

use crate::{SLOTS, slot_of};

pub const DATABASES: usize = 16;

pub(crate) const SLOTS_EACH: u16 = 1024;

/// Begins a qualified key that names its database. UTF-8 never has this byte.
const QUALIFIER: u8 = 0xFF;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Database(u8);

impl Database {
    pub const ZERO: Database = Database(0);

    #[inline]
    pub fn new(number: impl TryInto<u8>) -> Option<Database> {
        number.try_into().ok().filter(|&number| usize::from(number) < DATABASES).map(Database)
    }

    pub fn all() -> impl Iterator<Item = Database> + Clone {
        (0..DATABASES as u8).map(Database)
    }

    /// The database that has this slot, which must be one of some database's.
    #[inline]
    pub fn of_slot(slot: u16) -> Database {
        match slot.checked_sub(SLOTS as u16) {
            None => Database::ZERO,
            Some(rest) => Database(1 + (rest / SLOTS_EACH) as u8),
        }
    }

    #[inline]
    pub fn number(self) -> u8 {
        self.0
    }

    /// Whether one shard has all of it, in a cluster of any size.
    #[inline]
    pub fn is_undivided(self) -> bool {
        self != Database::ZERO
    }

    #[inline]
    pub fn slots(self) -> Range<u16> {
        let end = SLOTS as u16 + u16::from(self.0) * SLOTS_EACH;
        if self.is_undivided() { end - SLOTS_EACH..end } else { 0..end }
    }

    /// The slot in which the key is stored.
    #[inline]
    pub fn slot_of(self, key: &[u8]) -> u16 {
        let slot = slot_of(key);
        if self.is_undivided() { self.slots().start + slot % SLOTS_EACH } else { slot }
    }

    /// The key and its database as one string, for tables that hold the keys of all databases. An
    /// ordinary key of database 0 stands for itself, so the commonest case costs nothing.
    #[inline]
    pub fn qualify(self, key: &[u8]) -> Cow<'_, [u8]> {
        if self == Database::ZERO && key.first() != Some(&QUALIFIER) {
            return Cow::Borrowed(key);
        }
        Cow::Owned([&[QUALIFIER, self.0], key].concat())
    }

    /// Undoes [`Database::qualify`].
    #[inline]
    pub fn of_qualified(qualified: &[u8]) -> (Database, &[u8]) {
        match qualified {
            [QUALIFIER, number, key @ ..] => (Database(number % DATABASES as u8), key),
            key => (Database::ZERO, key),
        }
    }
}

/// The slot of a key that [`Database::qualify`] has made.
pub fn slot_of_qualified(qualified: &[u8]) -> u16 {
    let (database, key) = Database::of_qualified(qualified);
    database.slot_of(key)
}

impl fmt::Display for Database {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn databases_tile_the_slots() {
        let mut next = 0;
        for database in Database::all() {
            assert_eq!(database.slots().start, next);
            assert!(database.slots().all(|slot| Database::of_slot(slot) == database));
            assert!(database.slots().contains(&database.slot_of(b"foo")));
            next = database.slots().end;
        }
        assert_eq!(next, 31_744);
    }

    #[test]
    fn no_key_can_pass_for_one_of_another_database() {
        for database in Database::all() {
            for key in [&b""[..], b"jobs", b"\xFF", b"\xFF\x00jobs", b"\xFF\x03jobs"] {
                assert_eq!(Database::of_qualified(&database.qualify(key)), (database, key));
            }
        }
    }
}
