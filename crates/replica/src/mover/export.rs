//! Turns the moving slots into parcels, in passes over snapshots of them.
//!
//! The first pass of an attempt sends each slot whole, but only names the keys that an earlier
//! attempt has already brought. Each later pass sends what has changed since the one before. The
//! pass that begins after *give* is the last, and ends with *take*.

use std::collections::{BTreeSet, VecDeque};
use std::iter::Peekable;

use bytes::Bytes;
use cluster::SlotSet;
use keyspace::{Slot, SlotChunks};
use order::Time;
use script::Sha;

use crate::state::moves::{Departure, MovedScript, Parcel, Phase, Progress, SlotChunk};
use crate::state::{OnceExport, State, Unclaimed};
use crate::{Rule, Rules};

/// A parcel is closed at about this size or work, so that neither making nor applying it takes long.
const PARCEL_BYTES: usize = 128 << 10;
const PARCEL_SLOTS: usize = 2048;
const PARCEL_RECORDS: usize = 8192;

/// Compiling even the shortest script counts as this many bytes of a parcel.
const SCRIPT_OVERHEAD: usize = 1024;

pub struct Exporter {
    slots: SlotSet,
    /// What the taker has once it has applied the parcels so far.
    progress: Progress,
    /// The slots as the last pass found them. Empty before the first has ended.
    base: Vec<Slot>,
    records: OnceExport,
    /// The scripts of earlier passes, each with whether it was pinned.
    sent_scripts: BTreeSet<(Sha, bool)>,
    pass: Option<Pass>,
    rules: Rules,
}

struct Pass {
    /// The giver's stamp when the snapshot was taken.
    time: Time,
    /// Each slot's number and contents, and how many of them have been begun.
    snapshot: Vec<(u16, Slot)>,
    begun: usize,
    current: Option<(SlotChunk, Peekable<SlotChunks>)>,
    scripts: Vec<MovedScript>,
    last: Option<LastPass>,
}

/// What only the last pass sends.
struct LastPass {
    unclaimed: VecDeque<Unclaimed>,
    unsettled: VecDeque<Unclaimed>,
    last_ledger_id: u64,
}

impl Exporter {
    /// `progress` is the taker's. The state that is exported must be no older than that.
    pub fn new(slots: SlotSet, progress: Progress, rules: Rules) -> Exporter {
        let since = if progress.below == Progress::ALL { progress.through } else { Time::ZERO };
        let records = OnceExport::since(since);
        Exporter {
            slots,
            progress,
            base: Vec::new(),
            records,
            sent_scripts: BTreeSet::new(),
            pass: None,
            rules,
        }
    }

    pub fn is_in_pass(&self) -> bool {
        self.pass.is_some()
    }

    /// Whether a pass has ended, so that the next will bring only what has changed since.
    pub fn has_base(&self) -> bool {
        !self.base.is_empty()
    }

    pub fn begin_pass(&mut self, state: &State, departure: &Departure) {
        let last = (departure.phase() == Phase::Given).then(|| {
            let entries = state.ledger_entries(&self.slots);
            let last_ledger_id = departure.last_ledger_id;
            let unclaimed = entries.filter(|it| it.id <= last_ledger_id).cloned().collect();
            let follow = self.rules.keeps(Rule::UnsettledItemsMove);
            let unsettled = if follow { state.unsettled_items(departure) } else { Vec::new() };
            LastPass { unclaimed, unsettled: unsettled.into(), last_ledger_id }
        });
        let snapshot = self.slots.iter().map(|slot| (slot, state.keyspace.clone_slot(slot)));
        let snapshot = Vec::from_iter(snapshot);
        let skips = last.is_some() && !self.rules.keeps(Rule::LastPassAfterGive);
        let begun = if skips { snapshot.len() } else { 0 };
        let time = state.tables.stamp;
        self.records.extend(&state.tables);
        self.progress.newest = time;
        let scripts = state.tables.scripts.iter();
        let scripts =
            scripts.filter(|(script, pin)| self.sent_scripts.insert((script.sha(), *pin)));
        let scripts = scripts
            .map(|(it, is_pinned)| MovedScript { source: it.source().clone(), is_pinned })
            .collect();
        self.pass = Some(Pass { time, snapshot, begun, current: None, scripts, last });
    }

    /// A parcel that adds nothing.
    pub fn empty_parcel(&self) -> Parcel {
        Parcel { progress: self.progress, ..Parcel::default() }
    }

    /// The next parcel of the pass, which may end with it.
    pub fn next_parcel(&mut self) -> Parcel {
        let mut pass = self.pass.take().expect("a pass has begun");
        let (mut parcel, mut room) = (Parcel::default(), PARCEL_BYTES);
        let is_over = self.add_slots(&mut pass, &mut parcel, &mut room)
            && add_scripts(&mut pass.scripts, &mut parcel, &mut room)
            && self.add_records(&mut parcel, &mut room)
            && pass.last.as_mut().is_none_or(|last| {
                take_entries(&mut last.unclaimed, &mut parcel.unclaimed, &mut room)
                    && take_entries(&mut last.unsettled, &mut parcel.unsettled, &mut room)
            });
        if is_over {
            (self.progress.through, self.progress.below) = (pass.time, Progress::ALL);
            parcel.take = pass.last.map(|last| last.last_ledger_id);
            self.base = pass.snapshot.into_iter().map(|(_, slot)| slot).collect();
        } else {
            self.pass = Some(pass);
        }
        Parcel { progress: self.progress, ..parcel }
    }

    /// Returns whether the pass has no more slots to send.
    fn add_slots(&mut self, pass: &mut Pass, parcel: &mut Parcel, room: &mut usize) -> bool {
        while *room > 0 && parcel.chunks.len() < PARCEL_SLOTS {
            let Some((ending, chunks)) = &mut pass.current else {
                let Some((number, slot)) = pass.snapshot.get(pass.begun) else { return true };
                pass.current = self.changes(*number, slot, self.base.get(pass.begun));
                pass.begun += 1;
                continue;
            };
            let (slot, chunk) = (ending.slot, Bytes::from(chunks.next().expect("it was peeked")));
            let removed: usize = ending.removed.iter().map(Bytes::len).sum();
            *room = room.saturating_sub(chunk.len() + removed);
            if chunks.peek().is_some() {
                parcel.chunks.push(SlotChunk { slot, chunk, ..SlotChunk::default() });
                continue;
            }
            parcel.chunks.push(SlotChunk { chunk, ..std::mem::take(ending) });
            pass.current = None;
            if self.progress.below == 0 {
                self.progress.through = pass.time;
            }
            self.progress.below = self.progress.below.max(slot + 1);
        }
        false
    }

    /// What the taker lacks of a slot, if anything: the last chunk's other fields, and the chunks.
    fn changes(
        &self,
        number: u16,
        slot: &Slot,
        base: Option<&Slot>,
    ) -> Option<(SlotChunk, Peekable<SlotChunks>)> {
        let Progress { through, below, .. } = self.progress;
        let since = if u32::from(number) < below { through } else { Time::ZERO };
        if slot.changed() <= since {
            return None;
        }
        let whole = SlotChunk { slot: number.into(), is_last: true, ..SlotChunk::default() };
        let (ending, chunks) = match base.and_then(|base| slot.patch_from(base)) {
            Some(patch) => (
                SlotChunk { is_patch: true, removed: patch.removed, ..whole },
                patch.written.into_chunks(number, Time::ZERO, base.cloned()),
            ),
            None => (whole, slot.clone().into_chunks(number, since, base.cloned())),
        };
        Some((ending, chunks.peekable()))
    }

    /// Returns whether the pass has no more records to send.
    fn add_records(&mut self, parcel: &mut Parcel, room: &mut usize) -> bool {
        for _ in 0..PARCEL_RECORDS {
            if *room == 0 {
                break;
            }
            let Some(record) = self.records.next(&self.slots) else { return true };
            *room = room.saturating_sub(record.as_ref().map_or(0, Bytes::len));
            parcel.records.extend(record.filter(|_| self.rules.keeps(Rule::OnceRecordsMove)));
        }
        false
    }
}

/// Returns whether no script is left to send.
fn add_scripts(scripts: &mut Vec<MovedScript>, parcel: &mut Parcel, room: &mut usize) -> bool {
    while let Some(script) = scripts.pop_if(|_| *room > 0) {
        *room = room.saturating_sub(script.source.len() + SCRIPT_OVERHEAD);
        parcel.scripts.push(script);
    }
    scripts.is_empty()
}

/// Moves as many entries as there is room for. Returns whether that was all of them.
pub fn take_entries(
    from: &mut VecDeque<Unclaimed>,
    to: &mut Vec<Unclaimed>,
    room: &mut usize,
) -> bool {
    while let Some(entry) = from.pop_front_if(|_| *room > 0) {
        *room = room.saturating_sub(entry.bytes());
        to.push(entry);
    }
    from.is_empty()
}
