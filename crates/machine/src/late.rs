//! Chooses what a giver that is draining sends next: the ledger's entries since *give*, in the order
//! of their ids.

use crate::Rule;
use crate::export::PARCEL_BYTES;
use crate::state::moves::{Departure, ItemPart, Late, Standing};
use crate::state::{State, Unclaimed};

pub fn late_entries(state: &State, departure: &Departure, standing: &Standing) -> Late {
    let after = standing.ledger_through.max(departure.last_ledger_id);
    let mut waiting =
        Vec::from_iter(state.ledger_entries(&departure.slots).filter(|it| it.id > after));
    waiting.sort_by_key(|entry| entry.id);
    if let Some(large) = waiting.first().filter(|first| first.item.len() > PARCEL_BYTES) {
        let part = Some(next_part(large, standing));
        return Late { after, through: after, part, ..Late::default() };
    }
    let mut bytes = 0;
    let fitting = waiting.iter().take_while(|entry| {
        let fits = bytes < PARCEL_BYTES && entry.item.len() <= PARCEL_BYTES;
        bytes += entry.bytes();
        fits
    });
    let entries = Vec::from_iter(fitting.map(|&entry| entry.clone()));
    let is_all = entries.len() == waiting.len();
    let through = entries.last().filter(|_| !is_all).map_or(state.last_ledger_id(), |it| it.id);
    let may_grow = state.has_receipts_of(departure) && Rule::GiverDrains.is_kept();
    Late { after, through, entries, is_last: is_all && !may_grow, part: None }
}

fn next_part(entry: &Unclaimed, standing: &Standing) -> ItemPart {
    let total = entry.item.len();
    let held = if standing.part_id == entry.id { standing.part_bytes as usize } else { 0 };
    let item = entry.item.slice(held.min(total)..total.min(held + PARCEL_BYTES));
    let entry = Unclaimed { item, ..entry.clone() };
    ItemPart { entry, offset: held as u64, total: total as u64 }
}
