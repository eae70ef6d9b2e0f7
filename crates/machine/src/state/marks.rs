//! The removals that have been settled, and so must never come to the ledger again.
//!
//! One removal can be reported several times: its receipt lapses, its gateway doubts or recalls it, and a giver passes
//! it on. Each report has the removal's [name](wire::Receipt::named). The ledger lists none whose name it has, either
//! in an entry or in a *mark*, which is left when the entry is settled. Both go with their slot, in moves and backups.
//!
//! An entry's mark stays until the node of its pop has [said](Recallable) that no report can follow. It then joins a
//! *pool* of which only the latest are kept. Marks that know no node have such pools of their own.
//! A mark that is pushed out of one goes to any node that [may still report](super::unread_pops) a pop of its time.

use cluster::{Database, SlotSet, slot_of_qualified};
use imbl::ordmap::DiffItem;
use imbl::{OrdMap, OrdSet};
use keyspace::history::{removal_hash, settlement_names};
use level::Level;
use prost::Message;
use timestamp::Time;
use wire::{Recallable, Receipt, RecordName};

use super::ledger::Unclaimed;
use super::unread_pops::{PopSpan, UnreadPops};

/// The pools that are bounded by count. Below level 3, all marks are in the first.
const RELEASED: u64 = 0;
const PUT_BACK: u64 = 1;
const REPEATED: u64 = 2;

/// One word of a node releases no more marks than this, so that it takes little time.
const RELEASED_TOGETHER: usize = 8192;

/// Below level 4, a mark that is pushed out goes to no node while the shard has as many marks as would fill so many pools.
const POOLS_WORTH_MAX: usize = 8;

fn pool_of_node(name: &[u8]) -> u64 {
    1 << 32 | u64::from(wire::fingerprint(name))
}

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
    #[prost(uint64, tag = "6")]
    pool: u64,
}

impl Mark {
    pub fn of_entry(entry: &Unclaimed) -> Mark {
        let slot = slot_of_qualified(&entry.key).into();
        Mark {
            removal: Removal::named(entry.popped_at, entry.name),
            slot,
            pool: pool_of_node(&entry.node),
        }
    }

    /// For all items of the `WB.ONCE` pop that was answered at this time, once a repeat has been given them.
    pub fn of_repeated_pop(once: &[u8], time: Time, slot: u16) -> Mark {
        Mark {
            removal: Removal::named(time, Receipt::name_of_pop(once)),
            slot: slot.into(),
            pool: REPEATED,
        }
    }

    /// Such an item may yet come to the ledger, as when its hung worker is killed afterwards.
    pub fn of_put_back(RecordName { id, time, index }: RecordName, slot: u16) -> Mark {
        let [_, name] = settlement_names(id, index);
        Mark {
            removal: Removal { time, name, index: Some(index) },
            slot: slot.into(),
            pool: PUT_BACK,
        }
    }

    pub(super) fn at(self, level: Level) -> Mark {
        if level.reaches(Level::THIRD) { self } else { Mark { pool: RELEASED, ..self } }
    }

    pub fn slot(&self) -> u16 {
        self.slot as u16
    }
}

#[derive(Clone, Default)]
pub struct Marks {
    all: OrdMap<Removal, Mark>,
    pools: OrdMap<u64, OrdSet<Removal>>,
    unread: UnreadPops,
}

impl Marks {
    pub fn insert(&mut self, mark: Mark) {
        self.remove(mark.removal);
        self.all.insert(mark.removal, mark);
        self.pools.entry(mark.pool).or_default().insert(mark.removal);
    }

    fn remove(&mut self, removal: Removal) -> Option<Mark> {
        let mark = self.all.remove(&removal)?;
        self.pools.entry(mark.pool).or_default().remove(&removal);
        Some(mark)
    }

    /// Forgets each bounded pool's earliest removals beyond this many. Two at a time outrun those that are inserted.
    pub fn forget_beyond(&mut self, count: usize, level: Level) {
        for pool in [[RELEASED, PUT_BACK, REPEATED]; 2].as_flattened() {
            let full = self.pools.get(pool).filter(|it| it.len() > count);
            if let Some(&earliest) = full.and_then(OrdSet::get_min)
                && let Some(mark) = self.remove(earliest)
                && let Some(node) = self.unread.node_at(earliest.time)
                && (level.reaches(Level::FOURTH) || self.all.len() < POOLS_WORTH_MAX * count)
            {
                self.insert(Mark { pool: node, ..mark });
            }
        }
    }

    /// From level 3, as is [`Marks::note_word`].
    pub fn note_pop(&mut self, node: &[u8], time: Time, level: Level) {
        self.unread.note(pool_of_node(node), time, level);
    }

    /// From level 4. A put-back has the time of the removal, and the node's copy has that of the repeat.
    pub fn note_repeat(&mut self, node: &[u8], removed_at: Time, time: Time) {
        self.unread.note_repeat(pool_of_node(node), removed_at, time);
    }

    /// From level 4. Takes over the [`Marks::save_unread`] of a giver or a backup.
    pub fn add_unread(&mut self, spans: Vec<PopSpan>) {
        spans.into_iter().for_each(|it| self.unread.insert(it, Level::FOURTH));
    }

    pub fn note_word(&mut self, node: &[u8], word: &Recallable, owned: &SlotSet, level: Level) {
        if owned.is_subset(&word.slots) {
            self.unread.narrow(pool_of_node(node), word, level);
        }
    }

    /// Marks that this node no longer needs, in the form in which to insert them again.
    /// Those of slots that have gone are among them, since the new owner has its own.
    pub fn released_by(&self, node: &[u8], word: &Recallable, owned: &SlotSet) -> Vec<Mark> {
        let of_node = self.pools.get(&pool_of_node(node)).into_iter().flatten();
        let past = of_node.take_while(|it| it.time <= word.through);
        let unnamed = past.filter(|it| word.times.binary_search(&it.time).is_err());
        let marks =
            unnamed.take(RELEASED_TOGETHER).map(|it| Mark { pool: RELEASED, ..self.all[it] });
        marks.filter(|it| word.slots.contains(it.slot()) || !owned.contains(it.slot())).collect()
    }

    pub fn has(&self, entry: &Unclaimed) -> bool {
        let has = |name| self.all.contains_key(&Removal::named(entry.popped_at, name));
        has(entry.name) || !entry.once.is_empty() && has(Receipt::name_of_pop(&entry.once))
    }

    /// Whether the entry's item has been put back from the history. Each put-back answers for one entry, and
    /// then has its name.
    pub fn take_put_back(&mut self, entry: &Unclaimed) -> bool {
        let Some(found) = self.put_back_of(entry) else { return false };
        let (put_back, mark) = (self.remove(found), Mark::of_entry(entry));
        if entry.name != 0 {
            let has_pools = put_back.is_some_and(|it| it.pool != RELEASED);
            self.insert(if has_pools { mark } else { Mark { pool: RELEASED, ..mark } });
        }
        true
    }

    /// Whether its item has been put back or settled, whether or not it was listed first.
    pub fn is_settled(&self, entry: &Unclaimed) -> bool {
        self.has(entry) || self.put_back_of(entry).is_some()
    }

    fn put_back_of(&self, entry: &Unclaimed) -> Option<Removal> {
        if self.all.is_empty() {
            return None;
        }
        let (time, (database, key)) = (entry.removal_time(), Database::of_qualified(&entry.key));
        let name = removal_hash(database, key, &entry.item, time);
        let [first, last] = [0, u32::MAX].map(|index| Removal { time, name, index: Some(index) });
        self.all.range(first..=last).next().map(|(&found, _)| found)
    }

    /// Those of these slots that an earlier clone lacks.
    pub fn added_since<'a>(
        &'a self,
        earlier: &'a Marks,
        slots: &'a SlotSet,
    ) -> impl Iterator<Item = Mark> {
        earlier.all.diff(&self.all).filter_map(|change| match change {
            DiffItem::Add(_, &mark) if slots.contains(mark.slot()) => Some(mark),
            _ => None,
        })
    }

    /// Takes over what `other` knows of these slots.
    pub fn absorb(&mut self, other: &Marks, slots: &SlotSet) {
        other.added_since(&Marks::default(), slots).for_each(|mark| self.insert(mark));
    }

    pub fn save(&self) -> Vec<Mark> {
        self.all.values().copied().collect()
    }

    pub fn save_unread(&self) -> Vec<PopSpan> {
        self.unread.save()
    }

    pub fn load(saved: Vec<Mark>, unread: Vec<PopSpan>) -> Marks {
        let mut marks = Marks { unread: UnreadPops::load(unread), ..Marks::default() };
        saved.into_iter().for_each(|it| marks.insert(it));
        marks
    }
}
