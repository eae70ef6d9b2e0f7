//! What a slot has gained since an earlier state, for when that state is no longer at hand.

use cluster::ALL_SLOTS;
use timestamp::Time;

use crate::collections::Named;
use crate::{Keyspace, Slot};

impl Keyspace {
    /// A floor for [`Slot::written_since`], in the state at `time`. A key that is freed late counts as
    /// removed at its end, and an age is never above its order time.
    pub fn removals_floor(&self, time: Time) -> Time {
        let ends = (0..ALL_SLOTS as u16).filter_map(|slot| self.slot(slot).endings.first);
        Time::from_nanos(ends.fold(self.ageing().measured_at(time.nanos()), u64::min)).min(time)
    }
}

impl Slot {
    /// The slot without the keys that it had at `since` already. Absent if it may have lost any of the keys
    /// that it had then, or has none of them.
    pub fn written_since(&self, since: Time, removals_floor: Time) -> Option<Slot> {
        if self.removed >= removals_floor.nanos() || self.imported >= since.nanos() {
            return None;
        }
        let (entries, endings) = Default::default();
        let mut written = Slot { entries, endings, weight: 0, ..self.clone() };
        for (position, entry) in self.entries.iter() {
            if entry.label().stamp >= since.nanos() {
                written.put(position, entry.name(), entry.clone());
            }
        }
        (written.entries.len() < self.entries.len()).then_some(written)
    }

    /// The inverse of [`Slot::written_since`].
    pub fn on_top_of(self, mut earlier: Slot) -> Slot {
        for (position, entry) in self.entries.iter() {
            earlier.put(position, entry.name(), entry.clone());
        }
        Slot { entries: earlier.entries, endings: earlier.endings, weight: earlier.weight, ..self }
    }

    /// The memory of the keys that have been written, or have come from another shard, since then.
    pub fn bytes_since(&self, since: Time) -> usize {
        if self.imported >= since.nanos() {
            return self.weight;
        }
        let written = self.entries.iter().filter(|(_, it)| it.label().stamp >= since.nanos());
        written.map(|(_, entry)| entry.weight()).sum()
    }
}
