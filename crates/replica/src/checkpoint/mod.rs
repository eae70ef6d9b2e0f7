//! A [`Snapshot`] as a checkpoint on disk: one part for each slot, and one for the tables. From level 4 a slot may have
//! two more, by which overlays spare writing its unchanged keys again.
//!
//! The checkpoint's head is the cut, followed by the records from [`order::Core::restate`]. Those
//! records and the log from the checkpoint's position on are all that [`order::Order::recover`]
//! needs.

mod overlays;

use std::sync::Arc;

use bytes::Bytes;
use cluster::ALL_SLOTS;
use keyspace::{Keyspace, Level, Lineage, Overlay, OverlayBuilder, Slot, SlotBuilder};
use order::{Cut, Shelving, Time};
use store::{Checkpoints, Disk, Draft, Error, Log, Options, PartId, Position, Result};

use self::overlays::{Parts, Plan, Planner};
use crate::{Snapshot, Tables};

const TABLES_PART: PartId = PartId::MAX;
pub(crate) const TABLES_CHUNK_BYTES: usize = 1 << 20;
/// A smaller slot is written as quickly as its index is read.
const INDEXED_FROM_BYTES: usize = 4 << 10;

/// One replica's disk after recovery. [`Checkpointer::load`] reads the state that goes with `cut`.
pub struct Recovered {
    pub log: Log,
    pub checkpointer: Checkpointer,
    pub cut: Option<Cut>,
    pub records: Vec<Bytes>,
    pub torn_tail: bool,
}

/// All that a checkpoint holds, taken at one moment.
pub struct Capture {
    /// The replica's own snapshot, or that of a peer which is further ahead.
    pub snapshot: Snapshot,
    /// The records that replace the old log, from [`order::Core::restate`].
    pub restated: Vec<Bytes>,
    /// The log's end, once every write that the order had handed out by then is durable.
    pub log_position: Position,
    /// What a log-only replica keeps of that log, from [`order::Core::shelving`].
    pub shelving: Option<Shelving>,
}

/// A chunk that [`Checkpointer::save`] has just written.
pub struct Written {
    pub bytes: usize,
    /// Roughly how much of the checkpoint is done, from 0 to 1.
    pub progress: f64,
}

/// What a checkpoint has taken.
#[derive(Clone, Copy, Debug)]
pub struct Saved {
    pub written_bytes: u64,
    /// What it read of the last one, to find the keys that have changed.
    pub read_bytes: u64,
    /// The disk that replaced keys hold on to, beyond the data's size.
    pub surplus_bytes: u64,
}

pub struct Checkpointer {
    checkpoints: Checkpoints,
    /// The checkpoint on disk has every change up to this time.
    saved_time: Time,
    /// Identifies the keyspace that the checkpoint was taken from. Only the changed slots of that
    /// keyspace need writing, but any other, such as a peer's, is written whole.
    lineage: Lineage,
    planner: Planner,
}

/// Opens a replica's disk, which may be empty.
pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Recovered> {
    let store::Opened { log, checkpoints, head, records, torn_tail } = store::open(disk, options)?;
    let mut head = head.into_iter();
    let cut = head.next().map(Cut::decode).transpose().map_err(unintelligible)?;
    let saved_time = cut.as_ref().map_or(Time::ZERO, Cut::time);
    let (lineage, planner) = Default::default();
    let checkpointer = Checkpointer { checkpoints, saved_time, lineage, planner };
    Ok(Recovered { log, checkpointer, cut, records: head.chain(records).collect(), torn_tail })
}

impl Checkpointer {
    /// Reads and verifies the whole checkpoint. A node spreads the same steps over threads.
    pub fn load(&self) -> Result<(Keyspace, Tables)> {
        Ok((self.load_keys()?, self.load_tables()?))
    }

    pub fn load_keys(&self) -> Result<Keyspace> {
        let mut keyspace = self.empty_keyspace();
        for slot in self.saved_slots() {
            keyspace.set_slot(slot, self.load_slot(&keyspace, slot)?);
        }
        Ok(keyspace)
    }

    pub fn empty_keyspace(&self) -> Keyspace {
        Keyspace::in_lineage(self.lineage.clone())
    }

    pub fn saved_slots(&self) -> impl Iterator<Item = u16> {
        let slots = self.checkpoints.parts().filter_map(|part| u16::try_from(part).ok());
        slots.filter(|&slot| usize::from(slot) < ALL_SLOTS)
    }

    pub fn load_slot(&self, keyspace: &Keyspace, slot: u16) -> Result<Slot> {
        let mut builder = SlotBuilder::new(keyspace, slot);
        let Parts { base, index, overlay } = Parts::of(slot);
        self.checkpoints.read(base, |chunk| builder.add(chunk))?;
        let base = builder.finish().map_err(unintelligible)?;
        // A load verifies every part.
        self.checkpoints.read_whole(index)?;
        if self.checkpoints.part_bytes(overlay).is_none() {
            return Ok(base);
        }
        let mut builder = OverlayBuilder::new(base, slot);
        self.checkpoints.read(overlay, |chunk| builder.add(chunk))?;
        builder.finish().map_err(unintelligible)
    }

    pub fn load_tables(&self) -> Result<Tables> {
        Tables::decode(self.checkpoints.read_whole(TABLES_PART)?.into()).map_err(unintelligible)
    }

    /// Writes what has changed since the last checkpoint, commits, and deletes the log before
    /// it. Calls `pace` after each chunk.
    ///
    /// After [`Error::is_disk_full`] the previous checkpoint stands, and saving may be tried again.
    pub fn save(&mut self, mut capture: Capture, pace: impl FnMut(Written)) -> Result<Saved> {
        let Some(shelving) = capture.shelving.take() else { return self.save_state(capture, pace) };
        let (volumes, kept) = (self.checkpoints.volumes(), Vec::from_iter(shelving.kept()));
        let new = shelving.new.map_or(Ok(()), |(number, records)| volumes.write(number, records));
        let written = new.and_then(|()| self.save_state(capture, pace))?;
        volumes.retain(&kept).map(|()| written)
    }

    fn save_state(&mut self, capture: Capture, pace: impl FnMut(Written)) -> Result<Saved> {
        let time = capture.snapshot.cut.time();
        let lineage = capture.snapshot.keyspace.lineage();
        let outcome = self.write(capture, pace);
        match &outcome {
            Ok(_) => {
                self.saved_time = time;
                self.lineage = lineage;
            }
            Err(error) if error.is_disk_full() => self.checkpoints.remove_unused()?,
            Err(_) => {}
        }
        outcome
    }

    /// Clears away what a crash has left. Call it only once all the files have proved sound.
    pub fn remove_unused(&self) -> Result<()> {
        self.checkpoints.remove_unused()
    }

    /// See [`Log::resize`].
    pub fn resize(&mut self, log_bytes: u64) {
        self.checkpoints.resize(log_bytes);
    }

    /// See [`Checkpoints::condemn`].
    pub fn condemn(&self, damage: &Error) -> Result<()> {
        self.checkpoints.condemn(damage)
    }

    pub fn read_volume(&self, number: u64) -> Result<Vec<Bytes>> {
        self.checkpoints.volumes().read(number)
    }

    pub fn bytes(&self) -> u64 {
        self.checkpoints.bytes()
    }

    /// The most that [`Saved::surplus_bytes`] can have been for the checkpoint on disk.
    pub fn most_surplus_bytes(&self) -> u64 {
        let allowed = self.checkpoints.options().surplus_bytes;
        overlays::overlaid(&self.checkpoints).next().map_or(0, |_| allowed)
    }

    pub fn log_position(&self) -> Position {
        self.checkpoints.log_position()
    }

    fn write(&mut self, capture: Capture, mut pace: impl FnMut(Written)) -> Result<Saved> {
        let Snapshot { cut, keyspace, tables } = capture.snapshot;
        let since = if keyspace.lineage() == self.lineage { self.saved_time } else { Time::ZERO };
        let changed = (0..ALL_SLOTS as u16)
            .filter(|&slot| since == Time::ZERO || keyspace.slot_changed(slot) > since);
        let mut read_bytes = 0;
        let Plan { whole, mut overlays } = match since {
            Time::ZERO => Plan { whole: changed.collect(), ..Plan::default() },
            _ => self.planner.plan((&self.checkpoints, &keyspace), changed, |bytes| {
                read_bytes += bytes as u64;
                pace(Written { bytes, progress: 0.0 });
            })?,
        };
        let riders = whole.iter().map(|&it| Parts::of(it)).flat_map(|it| [it.index, it.overlay]);
        let replaced = Vec::from_iter(
            (riders.filter(|&it| self.checkpoints.part_bytes(it).is_some()))
                .chain(whole.iter().map(|&it| Parts::of(it).base))
                .chain(overlays.keys().map(|&it| Parts::of(it).overlay))
                .chain([TABLES_PART]),
        );
        let (mut draft, wanted) = self.checkpoints.begin_with_kin(replaced, Parts::beside)?;
        let whole = wanted.into_iter().filter_map(|part| u16::try_from(part).ok());
        let whole = Vec::from_iter(whole.filter(|&slot| keyspace.slot_changed(slot) > Time::ZERO));
        whole.iter().for_each(|slot| _ = overlays.remove(slot));
        // A release that knows no overlays would load the bases alone.
        let is_indexed = tables.levels.in_force().reaches(Level::FOURTH);
        let tables = tables.encode();
        // A slot's size on disk is not known in advance, so progress is measured by its size in
        // memory.
        let weight = |slot: u16| keyspace.slot_bytes(slot) + 1;
        let total = whole.iter().copied().map(weight).sum::<usize>()
            + overlays.values().map(Overlay::bytes).sum::<usize>()
            + tables.len();
        let mut done = 0_usize;
        let mut put =
            |draft: &mut Draft, part, chunks: &mut dyn Iterator<Item = Vec<u8>>, weight: usize| {
                let end = done + weight;
                for chunk in chunks {
                    draft.write(part, &chunk)?;
                    done = end.min(done + chunk.len());
                    pace(Written { bytes: chunk.len(), progress: done as f64 / total as f64 });
                }
                done = end;
                Result::Ok(())
            };
        for slot in whole {
            let Parts { base, index, .. } = Parts::of(slot);
            put(&mut draft, base, &mut keyspace.slot_chunks(slot, Time::ZERO), weight(slot))?;
            let is_indexed = is_indexed && keyspace.slot_bytes(slot) >= INDEXED_FROM_BYTES;
            if let Some(rows) = is_indexed.then(|| keyspace.slot_index(slot, cut.time())).flatten()
            {
                put(&mut draft, index, &mut in_chunks(&rows), 0)?;
            }
            self.planner.note_whole(slot);
        }
        if !overlays.is_empty() {
            draft.close_pack()?;
        }
        for (&slot, overlay) in &overlays {
            put(&mut draft, Parts::of(slot).overlay, &mut overlay.chunks(), overlay.bytes())?;
            self.planner.note_overlay(slot, overlay);
        }
        put(&mut draft, TABLES_PART, &mut in_chunks(&tables), tables.len())?;
        let head = [cut.encode()].into_iter().chain(capture.restated).collect();
        let written_bytes = draft.commit(head, capture.log_position)?;
        let surplus = |slot| overlays::surplus(&self.checkpoints, &keyspace, slot, None);
        let surplus_bytes = overlays::overlaid(&self.checkpoints).map(surplus).sum();
        Ok(Saved { written_bytes, read_bytes, surplus_bytes })
    }
}

fn in_chunks(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    bytes.chunks(TABLES_CHUNK_BYTES).map(<[u8]>::to_vec)
}

fn unintelligible(problem: impl ToString) -> Error {
    Error::unintelligible("the checkpoint", problem)
}
