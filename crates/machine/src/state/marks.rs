//! The removals that have been settled, and so must never come to the ledger again.
//!
//! One removal can be reported several times: its receipt lapses, its gateway doubts or recalls it, and a giver passes
//! it on. Each report has the removal's [name](wire::Receipt::named). The ledger lists none whose name it has, either
//! in an entry or in a *mark*, which is left when the entry is settled. Both go with their slot, in moves and backups.

use cluster::{Database, SlotSet, slot_of_qualified};
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use keyspace::history::{removal_hash, settlement_names};
use prost::Message;
use timestamp::Time;
use wire::{Receipt, RecordName};

use super::ledger::Unclaimed;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
struct Removal {
    #[prost(message, required, tag = "1")]
    time: Time,
    /// Its name, or its [`removal_hash`] if there is an `index`.
    #[prost(fixed64, tag = "2")]
    name: u64,
    /// Present for an item that was put back from the history, which knows no names. Equal items that were removed
    /// together differ only in this.
    #[prost(uint32, optional, tag = "3")]
    index: Option<u32>,
}

impl Removal {
    fn named(time: Time, name: u64) -> Removal {
        Removal { time, name, index: None }
    }
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Mark {
    #[prost(message, required, tag = "5")]
    removal: Removal,
    /// It moves with this slot. That need not be its key's, so nothing is looked up by it.
    #[prost(uint32, tag = "4")]
    slot: u32,
}

impl Mark {
    pub fn of_entry(entry: &Unclaimed) -> Mark {
        let slot = slot_of_qualified(&entry.key).into();
        Mark { removal: Removal::named(entry.popped_at, entry.name), slot }
    }

    /// For all items of the `WB.ONCE` pop that was answered at this time, once a repeat has been given them.
    pub fn of_repeated_pop(once: &[u8], time: Time, slot: u16) -> Mark {
        Mark { removal: Removal::named(time, Receipt::name_of_pop(once)), slot: slot.into() }
    }

    /// Such an item may yet come to the ledger, as when its hung worker is killed afterwards.
    pub fn of_put_back(RecordName { id, time, index }: RecordName, slot: u16) -> Mark {
        let [_, name] = settlement_names(id, index);
        Mark { removal: Removal { time, name, index: Some(index) }, slot: slot.into() }
    }

    pub fn slot(&self) -> u16 {
        self.slot as u16
    }
}

#[derive(Clone, Default)]
pub struct Marks {
    slots: OrdMap<Removal, u32>,
}

impl Marks {
    pub fn insert(&mut self, mark: Mark) {
        self.slots.insert(mark.removal, mark.slot);
    }

    /// Forgets the earliest removals beyond this many. Two at a time outrun those that are inserted.
    pub fn forget_beyond(&mut self, count: usize) {
        for _ in count..self.slots.len().min(count + 2) {
            let &(earliest, _) = self.slots.get_min().expect("there are too many");
            self.slots.remove(&earliest);
        }
    }

    pub fn has(&self, entry: &Unclaimed) -> bool {
        let has = |name| self.slots.contains_key(&Removal::named(entry.popped_at, name));
        has(entry.name) || !entry.once.is_empty() && has(Receipt::name_of_pop(&entry.once))
    }

    /// Whether the entry's item has been put back from the history. Each put-back answers for one entry, and
    /// then has its name.
    pub fn take_put_back(&mut self, entry: &Unclaimed) -> bool {
        let Some(found) = self.put_back_of(entry) else { return false };
        self.slots.remove(&found);
        if entry.name != 0 {
            self.insert(Mark::of_entry(entry));
        }
        true
    }

    /// Whether its item has been put back or settled, whether or not it was listed first.
    pub fn is_settled(&self, entry: &Unclaimed) -> bool {
        self.has(entry) || self.put_back_of(entry).is_some()
    }

    fn put_back_of(&self, entry: &Unclaimed) -> Option<Removal> {
        if self.slots.is_empty() {
            return None;
        }
        let (time, (database, key)) = (entry.removal_time(), Database::of_qualified(&entry.key));
        let name = removal_hash(database, key, &entry.item, time);
        let [first, last] = [0, u32::MAX].map(|index| Removal { time, name, index: Some(index) });
        self.slots.range(first..=last).next().map(|(&found, _)| found)
    }

    /// Those of these slots that an earlier clone lacks.
    pub fn added_since<'a>(
        &'a self,
        earlier: &'a Marks,
        slots: &'a SlotSet,
    ) -> impl Iterator<Item = Mark> {
        earlier.slots.diff(&self.slots).filter_map(|change| match change {
            DiffItem::Add(&removal, &slot) if slots.contains(slot as u16) => {
                Some(Mark { removal, slot })
            }
            _ => None,
        })
    }

    /// Takes over what `other` knows of these slots.
    pub fn absorb(&mut self, other: &Marks, slots: &SlotSet) {
        other.added_since(&Marks::default(), slots).for_each(|mark| self.insert(mark));
    }

    pub fn save(&self) -> Vec<Mark> {
        self.slots.iter().map(|(&removal, &slot)| Mark { removal, slot }).collect()
    }

    pub fn load(saved: Vec<Mark>) -> Marks {
        Marks { slots: saved.into_iter().map(|it| (it.removal, it.slot)).collect() }
    }
}
