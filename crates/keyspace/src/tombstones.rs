//! What a slot remembers of the keys that it has lost, so that a `WATCH` of an absent key can tell
//! whether that very key has come and gone, and a returning item when its key was to end.

use crate::collections::{Named, Tree};
use timestamp::Time;

/// What has become of a key since it was watched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    Untouched,
    /// It is absent, as it was, and the tombstone that it may have left has been forgotten.
    Unknown,
    Changed,
}

/// When a key that is gone would have ended, had it kept an item.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LastEnd {
    /// It had no TTL, or was deleted.
    Never,
    At(Time),
    Forgotten,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Tombstone {
    /// That of the key's last write, which is its deletion unless it expired.
    pub stamp: u64,
    /// From level 3, the order time of the end of a list, set or sorted set that has expired or lost its last item.
    pub end: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
struct Moment(u64);

impl Named for Moment {
    fn name(&self) -> &[u8] {
        b""
    }
}

/// A key is known by its position alone, so that every tombstone has the same small size.
#[derive(Clone, Default)]
pub(crate) struct Tombstones {
    stamps: Tree<Moment>,
    /// These are apart because few tombstones have one.
    ends: Tree<Moment>,
    /// An absent key with no tombstone has not been written since this stamp. All tombstones are later.
    pub forgotten: u64,
}

impl Tombstones {
    pub fn len(&self) -> usize {
        self.stamps.len()
    }

    /// Each position, with its stamp.
    pub fn iter(&self) -> impl Iterator<Item = (u64, u64)> + Send {
        self.stamps.iter().map(|(position, it)| (position, it.0))
    }

    /// Each position that has an end, with that.
    pub fn ends(&self) -> impl Iterator<Item = (u64, u64)> + Send {
        self.ends.iter().map(|(position, it)| (position, it.0))
    }

    pub fn end_count(&self) -> usize {
        self.ends.len()
    }

    pub fn get(&self, position: u64) -> Option<Tombstone> {
        let stamp = self.stamps.get(position, b"")?.0;
        Some(Tombstone { stamp, end: self.ends.get(position, b"").map(|it| it.0) })
    }

    pub fn add(&mut self, position: u64, stamp: u64) {
        if stamp > self.forgotten {
            self.stamps.insert(position, b"", Moment(stamp));
            remove(&mut self.ends, position);
        }
    }

    /// Does nothing unless the position has a tombstone.
    pub fn set_end(&mut self, position: u64, end: u64) {
        if self.stamps.get(position, b"").is_some() {
            self.ends.insert(position, b"", Moment(end));
        }
    }

    /// Keeps the end of a tombstone that has just been forgotten. Its stamp is the earliest that one can have.
    pub fn carry_over(&mut self, position: u64, end: u64) {
        self.restore(position, Some(Tombstone { stamp: self.forgotten + 1, end: Some(end) }));
    }

    fn is_carried_over(&self, tombstone: Tombstone) -> bool {
        tombstone.end.is_some() && tombstone.stamp == self.forgotten + 1
    }

    /// Puts back what [`Tombstones::get`] once answered.
    pub fn restore(&mut self, position: u64, tombstone: Option<Tombstone>) {
        let Some(Tombstone { stamp, end }) = tombstone else {
            remove(&mut self.stamps, position);
            return remove(&mut self.ends, position);
        };
        self.add(position, stamp);
        end.inspect(|&end| self.set_end(position, end));
    }

    /// Whether an absent key has been written after `stamp`.
    pub fn change_since(&self, position: u64, stamp: u64) -> Change {
        match self.get(position) {
            Some(it) if it.stamp > stamp && self.is_carried_over(it) => Change::Unknown,
            Some(it) if it.stamp > stamp => Change::Changed,
            None if self.forgotten > stamp => Change::Unknown,
            _ => Change::Untouched,
        }
    }

    pub fn forget_through(&mut self, stamp: u64) {
        let all =
            std::mem::replace(self, Tombstones { forgotten: self.forgotten, ..Self::default() });
        for (position, written) in all.iter() {
            if written > stamp {
                self.add(position, written);
            } else {
                self.forgotten = self.forgotten.max(written);
            }
        }
        all.ends().for_each(|(position, end)| self.set_end(position, end));
    }

    /// What [`Tombstones::merge`] needs to turn `earlier` into these.
    pub fn added_since(&self, earlier: &Tombstones) -> Tombstones {
        let mut added = Tombstones { forgotten: self.forgotten, ..Self::default() };
        for (ours, theirs) in [(&self.stamps, &earlier.stamps), (&self.ends, &earlier.ends)] {
            ours.compare(theirs, |position, new, old| {
                if new != old {
                    added.restore(position, self.get(position));
                }
            });
        }
        added
    }

    pub fn merge(&mut self, added: &Tombstones) {
        if added.forgotten > self.forgotten {
            self.forget_through(added.forgotten);
        }
        self.forgotten = added.forgotten;
        added.iter().for_each(|(position, _)| self.restore(position, added.get(position)));
    }
}

/// Looks first, since a removal copies the nodes that a snapshot shares.
#[inline]
fn remove(tree: &mut Tree<Moment>, position: u64) {
    if tree.get(position, b"").is_some() {
        tree.remove(position, b"");
    }
}
