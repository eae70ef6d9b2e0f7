//! The units in which slots move, and what each costs its shard.

use std::ops::Range;

use cluster::{Database, SLOTS};

use crate::Shard;

/// Every unit counts as this much larger than it is, so that a nearly empty cluster is divided by
/// its slots and not by its first few keys.
const EMPTY_UNIT_BYTES: f64 = 4096.0;
/// Load counts as fully as size once the mean shard has this many commands a second. An idle
/// cluster is not rearranged around its one client.
pub const BUSY: f64 = 1000.0;

#[derive(Clone)]
pub struct Unit {
    pub slots: Range<u16>,
    /// A position in the list of shards.
    pub owner: usize,
    pub bytes: u64,
    pub load: f64,
    pub cost: f64,
}

impl Unit {
    pub fn is_database(&self) -> bool {
        usize::from(self.slots.start) >= SLOTS
    }

    pub fn name(&self) -> String {
        match self.is_database() {
            true => format!("database {}", Database::of_slot(self.slots.start)),
            false => format!("slot {}", self.slots.start),
        }
    }
}

/// Each shard's units, in the order of their slots. `staying` shards will share them.
pub fn divide(shards: &[Shard], staying: usize) -> Vec<Vec<Unit>> {
    let mut units = Vec::from_iter(shards.iter().enumerate().map(units_of));
    let size = |unit: &Unit| unit.bytes as f64 + EMPTY_UNIT_BYTES;
    let total_size: f64 = units.iter().flatten().map(size).sum();
    let total_load: f64 = units.iter().flatten().map(|unit| unit.load).sum();
    for unit in units.iter_mut().flatten() {
        unit.cost = size(unit) / total_size + unit.load / total_load.max(BUSY * staying as f64);
    }
    units
}

fn units_of((owner, shard): (usize, &Shard)) -> Vec<Unit> {
    let unit = |first: u16| {
        let database = Database::of_slot(first);
        let slots = if database.is_undivided() { database.slots() } else { first..first + 1 };
        (slots.start == first).then(|| Unit {
            owner,
            bytes: shard.slot_bytes.range(slots.clone()).map(|(_, bytes)| bytes).sum(),
            load: shard.slot_loads.range(slots.clone()).map(|(_, load)| load).sum(),
            cost: 0.0,
            slots,
        })
    };
    let mut units = Vec::from_iter(shard.slots.iter().filter_map(unit));
    let unplaced = (shard.load - units.iter().map(|unit| unit.load).sum::<f64>()).max(0.0);
    let each = unplaced / units.len() as f64;
    units.iter_mut().for_each(|unit| unit.load += each);
    units
}
