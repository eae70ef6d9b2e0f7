//! The items that were put back from the history while the ledger did not list them.
//!
//! Such an item may yet come to the ledger, as when its hung worker is killed afterwards. To requeue it then
//! would put it back a second time.

use cluster::Database;
use imbl::OrdSet;
use keyspace::history::{removal_hash, settlement_names};
use prost::Message;
use timestamp::Time;
use wire::RecordName;

use super::ledger::Unclaimed;

/// Beyond this, those that were removed first are forgotten.
const PUT_BACKS_MAX: usize = 16_384;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct PutBack {
    #[prost(message, required, tag = "1")]
    removed_at: Time,
    /// Its [`removal_hash`]. Equal items that were removed together differ only in `index`.
    #[prost(fixed64, tag = "2")]
    hash: u64,
    #[prost(uint32, tag = "3")]
    index: u32,
}

#[derive(Clone, Default)]
pub struct PutBacks(OrdSet<PutBack>);

impl PutBacks {
    pub fn note(&mut self, RecordName { id, time, index }: RecordName) {
        let [_, hash] = settlement_names(id, index);
        self.0.insert(PutBack { removed_at: time, hash, index });
        if self.0.len() > PUT_BACKS_MAX {
            self.0.remove_min();
        }
    }

    /// Whether the entry's item has been put back. Each put-back answers for one entry.
    pub fn take(&mut self, entry: &Unclaimed) -> bool {
        if self.0.is_empty() {
            return false;
        }
        let ((database, key), removed_at) = (Database::of_qualified(&entry.key), entry.popped_at);
        let hash = removal_hash(database, key, &entry.item, removed_at);
        let [first, last] = [0, u32::MAX].map(|index| PutBack { removed_at, hash, index });
        let found = self.0.range(first..=last).next().copied();
        found.and_then(|it| self.0.remove(&it)).is_some()
    }

    pub fn save(&self) -> Vec<PutBack> {
        self.0.iter().copied().collect()
    }

    pub fn load(saved: Vec<PutBack>) -> PutBacks {
        PutBacks(saved.into())
    }
}
