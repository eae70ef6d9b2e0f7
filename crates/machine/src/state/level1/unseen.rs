//! Chooses which `unseen` entry of the ledger gives way to a new one.
//!
//! Such an entry's reply was delivered, nothing is known to have failed, and nobody saw its item queued
//! again. Either a consumer has used it or a scheduler has lost it. Consumers make them without end, so
//! they share a fixed room, and those that a fault was near share another. So that one flood cannot push out what others have lost, the one to go
//! is found from the top: the [rank](wire::UnseenRank) that holds
//! most, in that the kind of request that holds most, in that the key, and of that the oldest entry.
//!
//! No later level makes such entries or drops them. Those that are left stay until a client requeues or drops them.
//!
//! All this follows from the entries, so it is neither saved nor moved.

use bytes::Bytes;
use imbl::{OrdMap, OrdSet};
use level::Level;
use level::fixed::size;
use wire::{Unseen, UnseenRank};

use crate::state::budget::Budget;
use crate::state::ledger::{Ledger, Unclaimed};
use crate::state::receipts::{Receipt, Receipts};

/// A rank, a kind of request, and a key's fingerprint. A group's has zeros below its depth.
type Path = [u32; 3];

impl Unclaimed {
    /// The entry for one of these receipts, if its gateway has not settled it in time.
    pub fn unsettled(name: u64, receipt: &Receipt, receipts: &Receipts, node: &Bytes) -> Unclaimed {
        let is_spared = receipts.spared.binary_search(&receipt.position).is_ok();
        let unseen = is_spared.then_some(Unseen { rank: UnseenRank::Spared as i32, kind: 0 });
        Unclaimed {
            unseen,
            rank: Receipts::rank_of(receipts.rank, receipt),
            ..Unclaimed::new(name, receipt, receipts.time, node)
        }
    }
}

impl Ledger {
    /// Drops one `unseen` entry if a room is overfull, and says whether it did.
    pub fn shed_unseen(&mut self, budget: &mut Budget) -> bool {
        let room =
            self.unseen.0.iter().find(|it| it.bytes() > budget.level().limits().unseen_bytes());
        let Some(room) = room.filter(|_| budget.level() == Level::FIRST) else { return false };
        let (key, id) = room.most_dispensable().expect("some take room");
        self.remove(&key, id).expect("it is in the index");
        self.unseen_dropped += 1;
        budget.charge(budget.prices().ledger_entry() + key.len());
        true
    }
}

/// The two rooms: for calm, and for entries that a fault was near.
#[derive(Clone, Default)]
pub struct Rooms([Shares; 2]);

impl Rooms {
    pub fn insert(&mut self, unseen: Unseen, entry: &Unclaimed) {
        self.0[usize::from(unseen.is_near_fault())].insert(unseen, entry);
    }

    pub fn remove(&mut self, unseen: Unseen, entry: &Unclaimed) {
        self.0[usize::from(unseen.is_near_fault())].remove(unseen, entry);
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(Shares::len).sum()
    }

    pub fn check_invariants<'a>(&self, entries: impl Iterator<Item = &'a Unclaimed>) {
        let taken: usize = self.0.iter().map(Shares::bytes).sum();
        assert_eq!(taken, entries.filter(|it| it.unseen.is_some()).map(weight).sum());
    }
}

#[derive(Clone, Default)]
struct Shares {
    /// Each entry's path, id and key. After a move or a restore, entries can share the first two.
    keys: OrdSet<(Path, u64, Bytes)>,
    /// The bytes of each group, by its depth, its parent and its name.
    held: OrdMap<(usize, Path, u32), usize>,
    /// The same, with the members of each parent in the order of their bytes.
    by_size: OrdSet<(usize, Path, usize, u32)>,
    bytes: usize,
}

impl Shares {
    fn insert(&mut self, unseen: Unseen, entry: &Unclaimed) {
        let path = path_of(unseen, entry);
        self.keys.insert((path, entry.id, entry.key.clone()));
        self.resize(path, |bytes| bytes + weight(entry));
    }

    fn remove(&mut self, unseen: Unseen, entry: &Unclaimed) {
        let path = path_of(unseen, entry);
        self.keys.remove(&(path, entry.id, entry.key.clone()));
        self.resize(path, |bytes| bytes - weight(entry));
    }

    /// The key and id of the entry to drop next.
    fn most_dispensable(&self) -> Option<(Bytes, u64)> {
        let mut path = Path::default();
        for depth in 0..path.len() {
            path[depth] = self.by_size.get_prev(&(depth, path, usize::MAX, u32::MAX))?.3;
        }
        self.keys.get_next(&(path, 0, Bytes::new())).map(|(_, id, key)| (key.clone(), *id))
    }

    fn len(&self) -> usize {
        self.keys.len()
    }

    fn bytes(&self) -> usize {
        self.bytes
    }

    fn resize(&mut self, path: Path, change: impl Fn(usize) -> usize) {
        self.bytes = change(self.bytes);
        let mut parent = Path::default();
        for (depth, name) in path.into_iter().enumerate() {
            let before = self.held.remove(&(depth, parent, name)).unwrap_or(0);
            self.by_size.remove(&(depth, parent, before, name));
            if let after @ 1.. = change(before) {
                self.held.insert((depth, parent, name), after);
                self.by_size.insert((depth, parent, after, name));
            }
            parent[depth] = name;
        }
    }
}

/// What an entry takes of the room.
fn weight(entry: &Unclaimed) -> usize {
    entry.bytes().max(size::UNSEEN_ENTRY_MIN)
}

fn path_of(Unseen { rank, kind }: Unseen, entry: &Unclaimed) -> Path {
    [rank as u32, kind, wire::fingerprint(&entry.key)]
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Entries keep their ids through a move or a restore, so those of two keys can share one.
    #[test]
    fn entries_with_one_id_are_told_apart_though_their_keys_have_one_fingerprint() {
        let mut seen = BTreeMap::new();
        let twins = (0u32..).map(|it| Bytes::from(it.to_string())).find_map(|key| {
            seen.insert(wire::fingerprint(&key), key.clone()).map(|twin| [twin, key])
        });
        let entries = twins.unwrap().map(|key| Unclaimed { id: 1, key, ..Unclaimed::default() });
        let mut shares = Shares::default();
        entries.iter().for_each(|entry| shares.insert(Unseen::default(), entry));
        shares.remove(Unseen::default(), &entries[0]);
        assert_eq!(shares.most_dispensable(), Some((entries[1].key.clone(), 1)));
    }
}
