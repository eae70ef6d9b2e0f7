//! A slot as its differences from a **base**: an earlier state of it that is on disk, and no longer in memory.
//!
//! The base has an **index**, which tells which of its keys the slot still has unchanged. The **overlay** lists the
//! positions of the others, and then holds the keys that the base lacks, as a slot of their own.
//!
//! ```text
//! index   = time:8 (position:8 check:4)*
//! overlay = count:8 position:8* slot
//! ```

use timestamp::Time;
use xxhash_rust::xxh3::xxh3_64;

use super::{CHUNK_BYTES, ChunkError, SlotBuilder, encode_entries, put_numbers, take_number};
use crate::collections::Named;
use crate::keyspace::Keyspace;
use crate::slot::Slot;
use crate::value::Entry;

const ROW_BYTES: usize = 12;

/// The only key at its position, if it has the same stamp, is the same. The rest guards against a change that left no stamp.
fn row_of(position: u64, entry: &Entry) -> [u8; ROW_BYTES] {
    let label = entry.label();
    let facts =
        [label.stamp, label.expiry.unwrap_or(0), entry.weight() as u64, entry.is_lock().into()];
    let check = xxh3_64(facts.map(u64::to_le_bytes).as_flattened()) as u32;
    let mut row = [0; ROW_BYTES];
    row[..8].copy_from_slice(&position.to_le_bytes());
    row[8..].copy_from_slice(&check.to_le_bytes());
    row
}

fn position_in(row: &[u8; ROW_BYTES]) -> u64 {
    u64::from_le_bytes(*row.first_chunk().expect("a row begins with it"))
}

pub struct Overlay<'a> {
    number: u16,
    slot: &'a Slot,
    gone: Vec<u64>,
    written: Vec<(u64, &'a Entry)>,
    bytes: usize,
}

impl Keyspace {
    /// The index of a slot, in a state that has every change before `time`. Absent if its keys cannot be told apart by
    /// their positions, or if it has only one.
    pub fn slot_index(&self, slot: u16, time: Time) -> Option<Vec<u8>> {
        let entries = Some(&self.slot(slot).entries).filter(|it| it.len() > 1)?;
        let (mut index, mut last) = (Vec::with_capacity(8 + ROW_BYTES * entries.len()), None);
        put_numbers(&[time.nanos()], &mut index);
        for (position, entry) in entries.iter().reading_ahead() {
            if last.replace(position) == Some(position) {
                return None;
            }
            index.extend(row_of(position, entry));
        }
        Some(index)
    }

    /// The `index` must be of an earlier state in this lineage. Absent if the overlay would exceed `most_bytes`.
    pub fn slot_overlay(
        &self,
        number: u16,
        mut index: &[u8],
        most_bytes: usize,
    ) -> Option<Overlay<'_>> {
        let slot = self.slot(number);
        let since = take_number(&mut index).ok().filter(|&it| slot.imported < it)?;
        let mut rows = index.as_chunks().0.iter().peekable();
        let (mut gone, mut written, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (position, entry) in slot.entries.iter().reading_ahead() {
            while let Some(row) = rows.next_if(|it| position_in(it) < position) {
                gone.push(position_in(row));
            }
            let is_old = entry.label().stamp < since;
            if rows.next_if(|it| is_old && **it == row_of(position, entry)).is_none() {
                written.push((position, entry));
                bytes = Some(bytes + entry.weight()).filter(|&it| it <= most_bytes)?;
            }
        }
        gone.extend(rows.map(position_in));
        bytes += size_of_val(&gone[..]);
        (bytes <= most_bytes).then_some(Overlay { number, slot, gone, written, bytes })
    }
}

impl<'a> Overlay<'a> {
    /// Its size, with keys counted by their memory.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// For an [`OverlayBuilder`].
    pub fn chunks(&self) -> impl Iterator<Item = Vec<u8>> {
        let count = (self.gone.len() as u64).to_le_bytes().to_vec();
        let gone = self.gone.chunks(CHUNK_BYTES / 8);
        let gone = gone.map(|it| it.iter().flat_map(|position| position.to_le_bytes()).collect());
        let written = (self.written.len(), self.written.iter().copied());
        let written = encode_entries(self.number, self.slot, written, 0, None);
        [count].into_iter().chain(gone).chain(written)
    }
}

/// Rebuilds a slot from its base and the chunks of an [`Overlay`], given in order.
pub struct OverlayBuilder {
    base: Slot,
    /// How many positions are still to come, once that is known.
    missing: Option<u64>,
    written: SlotBuilder,
}

impl OverlayBuilder {
    pub fn new(base: Slot, slot: u16) -> Self {
        OverlayBuilder { base, missing: None, written: SlotBuilder::without_base(slot) }
    }

    /// After an error the builder is of no further use.
    pub fn add(&mut self, mut chunk: &[u8]) -> Result<(), ChunkError> {
        let mut missing = self.missing.map_or_else(|| take_number(&mut chunk), Ok)?;
        while missing > 0 && !chunk.is_empty() {
            let (position, entries) = (take_number(&mut chunk)?, &self.base.entries);
            let found = entries.nth(entries.rank(position)).filter(|it| it.0 == position);
            let entry = found.ok_or(ChunkError::MissingFromBase)?.1.clone();
            self.base.take_out(position, entry.name());
            missing -= 1;
        }
        self.missing = Some(missing);
        if chunk.is_empty() { Ok(()) } else { self.written.add(chunk) }
    }

    pub fn finish(self) -> Result<Slot, ChunkError> {
        Ok(self.written.finish()?.on_top_of(self.base))
    }
}
