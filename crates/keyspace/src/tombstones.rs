//! What a slot remembers of the keys that it has lost, so that a `WATCH` of an absent key can tell
//! whether that very key has come and gone.

use crate::collections::{Named, Tree};

/// What has become of a key since it was watched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    Untouched,
    /// It is absent, as it was, and the tombstone that it may have left has been forgotten.
    Unknown,
    Changed,
}

/// The stamp of a key's last write, which is its deletion unless it expired.
#[derive(Clone, Copy)]
struct Tombstone(u64);

impl Named for Tombstone {
    fn name(&self) -> &[u8] {
        b""
    }
}

/// A key is known by its position alone, so that every tombstone has the same small size.
#[derive(Clone, Default)]
pub(crate) struct Tombstones {
    by_position: Tree<Tombstone>,
    /// An absent key with no tombstone has not been written since this stamp. All tombstones are later.
    pub forgotten: u64,
}

impl Tombstones {
    pub fn len(&self) -> usize {
        self.by_position.len()
    }

    /// Each position, with its stamp.
    pub fn iter(&self) -> impl Iterator<Item = (u64, u64)> + Send {
        self.by_position.iter().map(|(position, it)| (position, it.0))
    }

    pub fn get(&self, position: u64) -> Option<u64> {
        self.by_position.get(position, b"").map(|it| it.0)
    }

    pub fn add(&mut self, position: u64, stamp: u64) {
        if stamp > self.forgotten {
            self.by_position.insert(position, b"", Tombstone(stamp));
        }
    }

    /// Puts back what [`Tombstones::get`] once answered.
    pub fn restore(&mut self, position: u64, stamp: Option<u64>) {
        match stamp {
            Some(stamp) => self.add(position, stamp),
            None if self.get(position).is_some() => _ = self.by_position.remove(position, b""),
            None => {}
        }
    }

    /// Whether an absent key has been written after `stamp`.
    pub fn change_since(&self, position: u64, stamp: u64) -> Change {
        match self.get(position) {
            Some(written) if written > stamp => Change::Changed,
            None if self.forgotten > stamp => Change::Unknown,
            _ => Change::Untouched,
        }
    }

    pub fn forget_through(&mut self, stamp: u64) {
        for (position, written) in std::mem::take(&mut self.by_position).iter() {
            if written.0 > stamp {
                self.add(position, written.0);
            } else {
                self.forgotten = self.forgotten.max(written.0);
            }
        }
    }

    /// What [`Tombstones::merge`] needs to turn `earlier` into these.
    pub fn added_since(&self, earlier: &Tombstones) -> Tombstones {
        let mut added = Tombstones { by_position: Tree::default(), ..*self };
        self.by_position.compare(&earlier.by_position, |position, new, old| {
            if let Some(new) = new.filter(|new| old.is_none_or(|old| old.0 != new.0)) {
                added.add(position, new.0);
            }
        });
        added
    }

    pub fn merge(&mut self, added: &Tombstones) {
        if added.forgotten > self.forgotten {
            self.forget_through(added.forgotten);
        }
        self.forgotten = added.forgotten;
        added.iter().for_each(|(position, stamp)| self.add(position, stamp));
    }
}
