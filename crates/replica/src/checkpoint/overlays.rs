//! Decides which changed slots a checkpoint writes whole, and which only as an [`Overlay`] on what it wrote before.
//!
//! A slot has at most one overlay, with all that has changed since its base. So each is larger than the last, and the
//! base holds ever more dead keys. Both are bounded here.

use std::collections::{BTreeMap, BTreeSet};

use keyspace::{Keyspace, Overlay};
use store::{Checkpoints, Error, PartId, Result};

/// Writing slots anew only to shorten their overlays can wait, so one checkpoint does it for this part of the data.
const RENEWED_DIVISOR: usize = 8;

/// A slot's parts in the store. Its base is there unless it is empty.
#[derive(Clone, Copy)]
pub(super) struct Parts {
    pub base: PartId,
    pub index: PartId,
    pub overlay: PartId,
}

impl Parts {
    pub fn of(slot: u16) -> Parts {
        let base = PartId::from(slot);
        Parts { base, index: 1 << 16 | base, overlay: 2 << 16 | base }
    }

    /// Those of the slot to which `part` belongs, if it is a slot's.
    pub fn beside(part: PartId) -> impl Iterator<Item = PartId> {
        Parts::of(part as u16).all().into_iter().filter(move |_| part >> 16 <= 2)
    }

    pub fn all(self) -> [PartId; 3] {
        [self.base, self.index, self.overlay]
    }
}

/// What the next checkpoint writes.
#[derive(Default)]
pub(super) struct Plan<'a> {
    pub whole: BTreeSet<u16>,
    pub overlays: BTreeMap<u16, Overlay<'a>>,
}

#[derive(Default)]
pub(super) struct Planner {
    /// The size of all the overlays that have been written on each slot's base, since this process began.
    spent: BTreeMap<u16, usize>,
}

impl Planner {
    /// `note_read` gets the size of each index that is compared.
    pub fn plan<'a>(
        &self,
        (saved, keyspace): (&Checkpoints, &'a Keyspace),
        changed: impl Iterator<Item = u16>,
        mut note_read: impl FnMut(usize),
    ) -> Result<Plan<'a>> {
        let (mut plan, mut renewed) = (Plan::default(), 0);
        for slot in changed {
            let bytes = keyspace.slot_bytes(slot);
            // Once its overlays have cost as much as a new base would, it has paid for one.
            let is_renewed = self.spent.get(&slot).is_some_and(|&it| it > bytes)
                && renewed <= keyspace.used_bytes() / RENEWED_DIVISOR;
            renewed += if is_renewed { bytes } else { 0 };
            let index = if is_renewed { None } else { read_index(saved, slot)? };
            let index = index.inspect(|it| note_read(it.len()));
            match index.and_then(|it| keyspace.slot_overlay(slot, &it, bytes / 2)) {
                Some(overlay) => _ = plan.overlays.insert(slot, overlay),
                None => _ = plan.whole.insert(slot),
            }
        }
        plan.limit_surplus(saved, keyspace);
        Ok(plan)
    }

    pub fn note_whole(&mut self, slot: u16) {
        self.spent.remove(&slot);
    }

    pub fn note_overlay(&mut self, slot: u16, overlay: &Overlay) {
        *self.spent.entry(slot).or_default() += overlay.bytes();
    }
}

impl Plan<'_> {
    /// Writes the slots with the most dead keys whole, until the rest fit the store's allowance.
    fn limit_surplus(&mut self, saved: &Checkpoints, keyspace: &Keyspace) {
        let standing = overlaid(saved).filter(|it| !self.whole.contains(it));
        let slots = BTreeSet::from_iter(standing.chain(self.overlays.keys().copied()));
        let planned = |slot| self.overlays.get(&slot).map(Overlay::bytes);
        let surplus = |slot| (slot, surplus(saved, keyspace, slot, planned(slot)));
        let mut slots = Vec::from_iter(slots.into_iter().map(surplus));
        slots.sort_by_key(|&(slot, bytes)| bytes * 1024 / (keyspace.slot_bytes(slot) as u64 + 1));
        let mut allowance = saved.options().surplus_bytes;
        for (slot, bytes) in slots {
            if let Some(left) = allowance.checked_sub(bytes) {
                allowance = left;
            } else {
                self.overlays.remove(&slot);
                self.whole.insert(slot);
            }
        }
    }
}

pub(super) fn overlaid(saved: &Checkpoints) -> impl Iterator<Item = u16> {
    saved.parts_in(Parts::of(0).overlay..=Parts::of(u16::MAX).overlay).map(|it| it as u16)
}

/// How much more of the disk a slot takes than its data, with the overlay that it has or else one of the `planned` size.
pub(super) fn surplus(
    saved: &Checkpoints,
    keyspace: &Keyspace,
    slot: u16,
    planned: Option<usize>,
) -> u64 {
    let [base, index, overlay] = Parts::of(slot).all().map(|it| saved.part_bytes(it).unwrap_or(0));
    let overlay = planned.map_or(overlay, |it| it as u64);
    (base + index + overlay).saturating_sub(keyspace.slot_bytes(slot) as u64)
}

/// A damaged one counts as absent, so its slot is written anew.
fn read_index(saved: &Checkpoints, slot: u16) -> Result<Option<Vec<u8>>> {
    match saved.read_whole(Parts::of(slot).index) {
        Err(Error::Damaged { .. }) => Ok(None),
        read => read.map(|index| Some(index).filter(|it| !it.is_empty())),
    }
}
