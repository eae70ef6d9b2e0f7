//! The removals that have been settled, and so must never come to the ledger again.
//!
//! One removal can be reported several times: its receipt lapses, its gateway doubts or recalls it, and a giver passes
//! it on. Each report has the removal's [name](wire::Receipt::named). The ledger lists none whose name it has, either
//! in an entry or in a *mark*, which is left when the entry is settled. Both go with their slot, in moves and backups.

use cluster::{Database, SlotSet, slot_of_qualified};
use imbl::OrdSet;
use imbl::ordset::DiffItem;
use keyspace::history::{removal_hash, settlement_names};
use prost::Message;
use timestamp::Time;
use wire::{Receipt, RecordName};

use super::ledger::Unclaimed;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct Mark {
    #[prost(message, required, tag = "1")]
    removed_at: Time,
    /// The removal's name, or its [`removal_hash`] if there is an `index`.
    #[prost(fixed64, tag = "2")]
    name: u64,
    /// Present for an item that was put back from the history, which knows no names. Equal items that were removed
    /// together differ only in this.
    #[prost(uint32, optional, tag = "3")]
    index: Option<u32>,
    #[prost(uint32, tag = "4")]
    slot: u32,
}

impl Mark {
    pub fn of_entry(entry: &Unclaimed) -> Mark {
        let slot = slot_of_qualified(&entry.key).into();
        Mark { removed_at: entry.popped_at, name: entry.name, index: None, slot }
    }

    /// For all items of the `WB.ONCE` pop that was answered at this time, once a repeat has been given them.
    pub fn of_repeated_pop(once: &[u8], removed_at: Time, slot: u16) -> Mark {
        Mark { removed_at, name: Receipt::name_of_pop(once), index: None, slot: slot.into() }
    }

    /// Such an item may yet come to the ledger, as when its hung worker is killed afterwards.
    pub fn of_put_back(RecordName { id, time, index }: RecordName, slot: u16) -> Mark {
        let [_, name] = settlement_names(id, index);
        Mark { removed_at: time, name, index: Some(index), slot: slot.into() }
    }

    pub fn slot(&self) -> u16 {
        self.slot as u16
    }
}

#[derive(Clone, Default)]
pub struct Marks {
    marks: OrdSet<Mark>,
    /// A removal up to this time may have had a mark that is gone.
    pub forgotten: Option<Time>,
}

impl Marks {
    pub fn insert(&mut self, mark: Mark) {
        self.marks.insert(mark);
    }

    /// Forgets the earliest removals beyond this many. Two at a time outrun those that are inserted.
    pub fn forget_beyond(&mut self, count: usize) {
        for _ in count..self.marks.len().min(count + 2) {
            self.forgotten = self.forgotten.max(self.marks.remove_min().map(|it| it.removed_at));
        }
    }

    pub fn has(&self, entry: &Unclaimed) -> bool {
        let own = Mark::of_entry(entry);
        self.marks.contains(&own)
            || !entry.once.is_empty()
                && self.marks.contains(&Mark::of_repeated_pop(
                    &entry.once,
                    own.removed_at,
                    own.slot(),
                ))
    }

    /// Whether the entry's item has been put back from the history. Each put-back answers for one entry, and
    /// then has its name.
    pub fn take_put_back(&mut self, entry: &Unclaimed) -> bool {
        if self.marks.is_empty() {
            return false;
        }
        let (own, (database, key)) = (Mark::of_entry(entry), Database::of_qualified(&entry.key));
        let name = removal_hash(database, key, &entry.item, entry.popped_at);
        let [first, last] = [0, u32::MAX].map(|index| Mark { name, index: Some(index), ..own });
        let Some(&found) = self.marks.range(first..=last).next() else { return false };
        self.marks.remove(&found);
        self.marks.extend((entry.name != 0).then_some(own));
        true
    }

    /// Those of these slots that an earlier clone lacks.
    pub fn added_since<'a>(
        &'a self,
        earlier: &'a Marks,
        slots: &'a SlotSet,
    ) -> impl Iterator<Item = Mark> {
        earlier.marks.diff(&self.marks).filter_map(|change| match change {
            DiffItem::Add(&mark) if slots.contains(mark.slot()) => Some(mark),
            _ => None,
        })
    }

    /// Takes over what `other` knows of these slots.
    pub fn absorb(&mut self, other: &Marks, slots: &SlotSet) {
        self.marks.extend(other.added_since(&Marks::default(), slots));
        self.forgotten = self.forgotten.max(other.forgotten);
    }

    pub fn save(&self) -> Vec<Mark> {
        self.marks.iter().copied().collect()
    }

    pub fn load(saved: Vec<Mark>, forgotten: Option<Time>) -> Marks {
        Marks { marks: saved.into(), forgotten }
    }
}
