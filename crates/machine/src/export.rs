//! Turns the moving slots into shipments, in passes over snapshots of them.
//!
//! The first pass of an attempt sends each slot whole, but only names the keys that an earlier
//! attempt has already brought. Each later pass sends what has changed since the one before. That goes
//! for the ledger and the unsettled items too, so the pass that begins after *give* is like any other,
//! except that it ends with *take*.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Peekable;

use bytes::Bytes;
use cluster::{SlotSet, slot_of_qualified};
use keyspace::{Slot, SlotChunks};
use script::Sha;
use timestamp::Time;

use crate::Rule;
use crate::state::SavedLibraries;
use crate::state::moves::{
    Departure, EntryChange, MovedScript, Phase, Progress, Shipment, SlotChunk, Take,
};
use crate::state::{Ledger, OnceExport, State, Unclaimed};

/// The most that one parcel carries.
pub const PARCEL_BYTES: usize = 128 << 10;

/// A shipment is closed at about this size or work, so that neither making nor applying it takes
/// long. Only a large key, item or reply makes it much larger than a parcel.
const SHIPMENT_BYTES: usize = PARCEL_BYTES / 8 * 7;
const SHIPMENT_SLOTS: usize = 2048;
const SHIPMENT_RECORDS: usize = 8192;

/// Compiling even the shortest script counts as this many bytes of a shipment.
const SCRIPT_OVERHEAD: usize = 1024;

pub struct Exporter {
    slots: SlotSet,
    /// What the taker has once it has applied the shipments so far.
    progress: Progress,
    /// The slots as the last pass found them. Empty before the first has ended.
    base: Vec<Slot>,
    records: OnceExport,
    traces: OnceExport,
    /// The scripts of earlier passes, each with whether it was pinned.
    sent_scripts: BTreeSet<(Sha, bool)>,
    /// The ledger as the last pass found it.
    ledger: Ledger,
    /// The pops whose items the taker holds as unsettled, by `WB.ONCE` id and time.
    unsettled: BTreeSet<(Bytes, Time)>,
    sent_libraries: Option<SavedLibraries>,
    pass: Option<Pass>,
    /// The bytes that each slot has added to the shipments.
    tally: BTreeMap<u16, usize>,
}

struct Pass {
    /// The giver's stamp when the snapshot was taken.
    time: Time,
    /// Each slot's number and contents, and how many of them have been begun.
    snapshot: Vec<(u16, Slot)>,
    begun: usize,
    current: Option<(SlotChunk, Peekable<SlotChunks>)>,
    scripts: Vec<MovedScript>,
    libraries: Option<SavedLibraries>,
    entries: std::vec::IntoIter<EntryChange>,
    take: Option<Take>,
}

/// If a patch has more removed keys than fit a shipment, makes a patch of only some of those, to be sent ahead of it.
fn split_off_removals(ending: &mut SlotChunk) -> Option<SlotChunk> {
    let mut bytes = 0;
    let first = ending.removed.iter().rposition(|key| {
        bytes += size_of::<Bytes>() + key.len();
        bytes > SHIPMENT_BYTES
    })?;
    let chunk = Slot::default().into_chunks(ending.slot as u16, Time::ZERO, None).next();
    let (chunk, removed) =
        (chunk.expect("every slot has one").into(), ending.removed.split_off(first));
    Some(SlotChunk { chunk, removed, ..*ending })
}

impl Exporter {
    /// `progress` is the taker's. The state that is exported must be no older than that.
    pub fn new(slots: SlotSet, progress: Progress) -> Exporter {
        let since = if progress.below == Progress::ALL { progress.through } else { Time::ZERO };
        let records = OnceExport::since(since);
        Exporter {
            slots,
            progress,
            base: Vec::new(),
            records,
            traces: OnceExport::since(since),
            sent_scripts: BTreeSet::new(),
            ledger: Ledger::default(),
            unsettled: BTreeSet::new(),
            sent_libraries: None,
            pass: None,
            tally: BTreeMap::new(),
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
        let Departure { given_at, last_ledger_id, .. } = *departure;
        let take = (departure.phase() == Phase::Given).then(|| {
            let kept_places =
                state.tables.kept_places.lines_to_send(&departure.slots, state.level());
            let resumed = state.tables.resumed;
            let holds = state.tables.holds.part(&departure.slots);
            let (unread_pops, popped_keys) = match state.level().reaches(level::Level::FOURTH) {
                true => (state.ledger().marks.save_unread(), state.keys_of_late_entries(departure)),
                false => Default::default(),
            };
            Take {
                given_at,
                last_ledger_id,
                kept_places,
                resumed,
                holds,
                unread_pops,
                popped_keys,
                returned_items: state.tables.returned_items.part(&departure.slots),
                undone_pops: state.tables.undone_pops.part(&departure.slots),
            }
        });
        let snapshot = self.slots.iter().map(|slot| (slot, state.keyspace.clone_slot(slot)));
        let snapshot = Vec::from_iter(snapshot);
        let skips = take.is_some() && !Rule::LastPassAfterGive.is_kept();
        let begun = if skips { snapshot.len() } else { 0 };
        let time = state.tables.stamp;
        self.records.extend(&state.tables);
        self.traces.extend_traces(&state.tables);
        self.progress.newest = time;
        let scripts = state.tables.scripts.iter();
        let scripts =
            scripts.filter(|(script, pin)| self.sent_scripts.insert((script.sha(), *pin)));
        let scripts = scripts
            .map(|(it, is_pinned)| MovedScript { source: it.source().clone(), is_pinned })
            .collect();
        let sent = std::mem::replace(&mut self.sent_libraries, state.tables.libraries.save());
        let libraries = self.sent_libraries.clone().filter(|_| self.sent_libraries != sent);
        let mut entries = self.ledger_changes(state.ledger());
        if Rule::UnsettledItemsMove.is_kept() {
            entries.extend(self.unsettled_changes(state.unsettled_items(&self.slots)));
        }
        let entries = entries.into_iter();
        self.pass =
            Some(Pass { time, snapshot, begun, current: None, scripts, libraries, entries, take });
    }

    /// The next shipment of the pass, which may end with it. `state` is the giver's now, and may be later than the pass's.
    pub fn next_shipment(&mut self, state: &State) -> Shipment {
        let mut pass = self.pass.take().expect("a pass has begun");
        let (mut shipment, mut room) = (Shipment::default(), SHIPMENT_BYTES);
        shipment.libraries = pass.libraries.take();
        room =
            room.saturating_sub(shipment.libraries.as_ref().map_or(0, prost::Message::encoded_len));
        let is_over = self.add_slots(&mut pass, &mut shipment, &mut room)
            && add_scripts(&mut pass.scripts, &mut shipment, &mut room)
            && self.add_records(&mut shipment, &mut room)
            && self.add_entries(&mut pass, &mut shipment, &mut room);
        if is_over {
            (self.progress.through, self.progress.below) = (pass.time, Progress::ALL);
            // Its ages would count the outage that those lives were spared. The slots come back, and are given again.
            let has_put_off = state.tables.moves.departure().is_some_and(|it| it.has_put_off);
            shipment.take = pass.take.filter(|_| !has_put_off);
            self.base = pass.snapshot.into_iter().map(|(_, slot)| slot).collect();
        } else {
            self.pass = Some(pass);
        }
        Shipment { progress: self.progress, ages: Some(state.tables.giver_ages()), ..shipment }
    }

    /// The bytes that each slot has added to the shipments since the last call.
    pub fn take_tally(&mut self) -> BTreeMap<u16, usize> {
        std::mem::take(&mut self.tally)
    }

    fn spend(&mut self, slot: u16, bytes: usize, room: &mut usize) {
        *self.tally.entry(slot).or_default() += bytes;
        *room = room.saturating_sub(bytes);
    }

    fn ledger_changes(&mut self, ledger: &Ledger) -> Vec<EntryChange> {
        let earlier = std::mem::replace(&mut self.ledger, ledger.clone());
        let changes = ledger.changes_since(&earlier);
        let moving = changes.filter(|(it, _)| self.slots.contains(slot_of_qualified(&it.key)));
        let change = |(entry, is_there): (&Unclaimed, bool)| match is_there {
            true => EntryChange::Listed(entry.clone()),
            false => EntryChange::Unlisted(entry.without_item()),
        };
        let marks = ledger.marks.added_since(&earlier.marks, &self.slots);
        moving.map(change).chain(marks.map(EntryChange::Marked)).collect()
    }

    /// All items of one pop are settled together.
    fn unsettled_changes(&mut self, items: Vec<Unclaimed>) -> Vec<EntryChange> {
        let pop = |item: &Unclaimed| (item.once.clone(), item.popped_at);
        let earlier = std::mem::replace(&mut self.unsettled, items.iter().map(pop).collect());
        let settled = earlier.difference(&self.unsettled).cloned().map(|(once, popped_at)| {
            EntryChange::Settled(Unclaimed { once, popped_at, ..Unclaimed::default() })
        });
        let new = items.into_iter().filter(|item| !earlier.contains(&pop(item)));
        settled.chain(new.map(EntryChange::Unsettled)).collect()
    }

    /// Returns whether the pass has no more entries to send.
    fn add_entries(&mut self, pass: &mut Pass, shipment: &mut Shipment, room: &mut usize) -> bool {
        while *room > 0 {
            let Some(change) = pass.entries.next() else { return true };
            let bytes = change.encoded_len();
            match &change {
                EntryChange::Listed(it)
                | EntryChange::Unlisted(it)
                | EntryChange::Unsettled(it) => {
                    self.spend(slot_of_qualified(&it.key), bytes, room);
                }
                EntryChange::Marked(mark) => self.spend(mark.slot(), bytes, room),
                EntryChange::Settled(_) => *room = room.saturating_sub(bytes),
            }
            shipment.entries.push(change.into());
        }
        false
    }

    /// Returns whether the pass has no more slots to send.
    fn add_slots(&mut self, pass: &mut Pass, shipment: &mut Shipment, room: &mut usize) -> bool {
        while *room > 0 && shipment.chunks.len() < SHIPMENT_SLOTS {
            let Some((ending, chunks)) = &mut pass.current else {
                let Some((number, slot)) = pass.snapshot.get(pass.begun) else { return true };
                pass.current = self.changes(*number, slot, self.base.get(pass.begun));
                pass.begun += 1;
                continue;
            };
            if let Some(removals) = split_off_removals(ending) {
                self.spend(removals.slot as u16, prost::Message::encoded_len(&removals), room);
                shipment.chunks.push(removals);
                continue;
            }
            // A large chunk does not hold up the slots before it.
            if chunks.peek().is_some_and(|it| it.len() > *room) && !shipment.chunks.is_empty() {
                break;
            }
            let (slot, chunk) = (ending.slot, Bytes::from(chunks.next().expect("it was peeked")));
            let removed: usize = ending.removed.iter().map(Bytes::len).sum();
            self.spend(slot as u16, chunk.len() + removed, room);
            if chunks.peek().is_some() {
                shipment.chunks.push(SlotChunk { slot, chunk, ..SlotChunk::default() });
                continue;
            }
            shipment.chunks.push(SlotChunk { chunk, ..std::mem::take(ending) });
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
    fn add_records(&mut self, shipment: &mut Shipment, room: &mut usize) -> bool {
        for _ in 0..SHIPMENT_RECORDS {
            if *room == 0 {
                break;
            }
            let (record, shipped) = if let Some(record) = self.records.next(&self.slots) {
                (record, &mut shipment.records)
            } else if let Some(trace) = self.traces.next(&self.slots) {
                (trace.filter(|it| OnceExport::is_of_id(it)), &mut shipment.traces)
            } else {
                return true;
            };
            if let Some(record) = record.filter(|_| Rule::OnceRecordsMove.is_kept()) {
                self.spend(OnceExport::key_slot(&record), record.len(), room);
                shipped.push(record);
            }
        }
        false
    }
}

/// Returns whether no script is left to send.
fn add_scripts(scripts: &mut Vec<MovedScript>, shipment: &mut Shipment, room: &mut usize) -> bool {
    while let Some(script) = scripts.pop_if(|_| *room > 0) {
        *room = room.saturating_sub(script.source.len() + SCRIPT_OVERHEAD);
        shipment.scripts.push(script);
    }
    scripts.is_empty()
}
