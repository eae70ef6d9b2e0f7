//! Answers a query from one replica's files and a snapshot of its keys. It holds no lock while it reads.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Database, JobRoute, SlotSet};
use keyspace::history::{Event, Record, Request, Series, records, settlement_names};
use keyspace::{Keyspace, Kind, Origin, glob_matches, is_literal};
use memchr::memmem::Finder;
use order::Time;
use replica::Snapshot;
use rustc_hash::{FxHashMap, FxHashSet};
use wire::{ShardState, fingerprint};

use super::files::Source;
use super::identity::Identity;
use super::query::{
    Find, Found, LedgerKey, Note, Query, Question, Removal, Sighting, Trace, Trail,
};
use super::sightings::{job_in_any_database, likenesses};
use super::takes::can_take;
use super::{History, Span};

/// A search of one series ends with the block in which it has found this much.
const REMOVAL_BYTES_MAX: usize = 4 << 20;
const TAKES_MAX: usize = 250_000;

/// A shard reports so many sightings of one job, or of one likeness, which a whole hot queue may share.
const SIGHTINGS_EACH: u8 = 16;

/// The replica's state when it was asked.
pub struct View {
    pub snapshot: Snapshot,
    /// The state has every write up to this time.
    pub now: Time,
    pub is_behind: bool,
}

/// What one kind of question makes of the records.
trait Collector {
    /// False only if no record of this block can be of interest.
    fn may_want(&self, _block: &[u8]) -> bool {
        true
    }

    fn add_gone_stream(&self, _key: &[u8], _found: &mut Found) {}

    /// Returns how much of what one series may yield this record has used up, as a fraction.
    fn add(&self, record: &Record, found: &mut Found) -> f64;
}

impl History {
    /// Without a view, it answers from the files alone.
    pub fn search(&self, query: &Query, view: Option<&View>) -> Result<Found, String> {
        // What cannot be written shows as a gap.
        let _ = self.write();
        let legacies = self.files().legacies().collect();
        let mut found = Found { now: self.files().own().through, legacies, ..Found::default() };
        let mut through = found.now;
        if let Some(&View { snapshot: Snapshot { ref tables, .. }, now, is_behind }) = view {
            (through, found.now, found.is_behind) = (tables.stamp, now, is_behind);
            found.calendar = tables.calendar();
            found.dates_put_backs = tables.levels.in_force().reaches(replica::Level::FOURTH);
            found.owned = tables.moves.owned().clone();
            found.owned_since = tables.moves.owned_since();
            let closed = tables.moves.owners().map().shards_in(ShardState::Closed);
            found.closed = closed.map(|shard| shard.0 as u32).collect();
        }
        let oldest = query.within_ms.map_or(Time::ZERO, |it| found.now - Duration::from_millis(it));
        let through = query.through.map_or(through, |it| it.min(through));
        let span = Span { after: query.after.max(oldest).nanos(), through: through.nanos() };
        // No envelope need have come since an undo, so its gap may lie beyond the last.
        let asked = Span { through: query.through.unwrap_or(found.now).nanos(), ..span };
        if let Some(gap) = self.last_undone(asked) {
            found.gaps.push(gap);
            found.settled_after = Time::from_nanos(gap.through);
        }
        match query.question.as_ref().ok_or("this release does not know that question")? {
            Question::Find(find) => {
                let keys = Keys { query, patterns: find.keys.iter().map(Vec::as_slice).collect() };
                self.scan(span, &keys, &Removals::new(find), &mut found);
                let visible = Keys { query, patterns: Vec::new() };
                let targets = found.removals.iter_mut().filter_map(|it| it.moved_to.as_mut());
                targets.filter(|key| !visible.has(key)).for_each(|key| *key = "?".into());
            }
            Question::Takes(route) => {
                let keys = Keys::of_route(query, &route.from, &[]);
                self.scan(span, &keys, &Takes(Identity::of(route)?), &mut found);
            }
            Question::Trace(Trace { route: route @ JobRoute { from, into, .. }, jobs }) => {
                let keys = Keys::of_route(query, from, into);
                let jobs = jobs.iter().copied().collect();
                let traces = Traces { identity: Identity::of(route)?, jobs };
                self.scan(span, &keys, &traces, &mut found);
                found.outages = self.inbox().outages.spans.clone();
                view.inspect(|view| traces.add_waiting(&view.snapshot, &keys, &mut found));
            }
            Question::Sightings(Trace { route, jobs }) => {
                let keys = Keys { query, patterns: Vec::new() };
                let left = RefCell::new(jobs.iter().map(|&job| (job, SIGHTINGS_EACH)).collect());
                let sightings = Sightings { identity: Identity::of(route)?, left };
                self.scan(span, &keys, &sightings, &mut found);
                view.inspect(|it| sightings.add_waiting(&it.snapshot.keyspace, &keys, &mut found));
            }
            Question::LedgerKeys(first) => {
                let keys = Keys { query, patterns: Vec::new() };
                view.inspect(|it| found.ledger_keys = ledger_keys(&it.snapshot, first, &keys));
            }
            Question::LoneTakes(_) => found.outages = self.inbox().outages.spans.clone(),
            Question::Inherit(_) => {}
        }
        found.awaits_peers = !found.gaps.is_empty() && !self.wants().is_empty();
        Ok(found)
    }

    /// Once one series has yielded enough, the answer ends at that time in all of them.
    fn scan(&self, mut span: Span, keys: &Keys, collector: &impl Collector, found: &mut Found) {
        let legacies = found.legacies.clone().into_iter().map(|it| (Some(it.shard), it.end));
        for (source, end) in [(None, Time::MAX)].into_iter().chain(legacies) {
            for series in Series::ALL {
                let part = Span { through: span.through.min(end.nanos()), ..span };
                if let Some(rest) = self.scan_series((source, series), part, keys, collector, found)
                {
                    span.after = rest;
                    found.rest_through = Some(Time::from_nanos(rest));
                }
            }
        }
        found.removals.retain(|it| span.contains(it.time.nanos()));
        found.departures.retain(|it| span.contains(it.time.nanos()));
        found.gaps.retain(|gap| gap.through > span.after);
    }

    /// Goes from the newest block to the oldest. Returns the time up to which it has not looked, if it ends early.
    fn scan_series(
        &self,
        (source, series): (Source, Series),
        mut span: Span,
        keys: &Keys,
        collector: &impl Collector,
        found: &mut Found,
    ) -> Option<u64> {
        let note_gap = |gap: Span, found: &mut Found| {
            found.gaps.extend(Some(gap).filter(|gap| !gap.is_empty()));
            if series == Series::Schedules && !gap.is_empty() {
                found.settled_after = found.settled_after.max(Time::from_nanos(gap.through));
            }
        };
        // The time that skipping saves would tell a confined user whether anyone's record has a text.
        let reads_all = series == Series::Schedules || keys.query.permissions.is_some();
        let mut used = 0.0;
        while !span.is_empty() {
            let part = self.read_last_of((source, series), span).unwrap_or_default();
            note_gap(Span { after: part.span.through, ..span }, found);
            for block in Vec::from_iter(part.blocks()).iter().rev() {
                let within = block.span.intersection(part.span);
                if used >= 1.0 {
                    return Some(within.through);
                }
                match block.records() {
                    Ok(block) if reads_all || collector.may_want(&block) => {
                        used += scan_block(&block, within, keys, collector, found);
                    }
                    Ok(_) => {}
                    Err(_) => note_gap(within, found),
                }
            }
            span.through = part.span.after;
        }
        None
    }
}

fn ledger_keys(Snapshot { tables, .. }: &Snapshot, first: &[u8], keys: &Keys) -> Vec<LedgerKey> {
    let owned = tables.ledger_keys(Bytes::copy_from_slice(first));
    let visible = owned.filter(|(key, _)| {
        let (database, plain) = Database::of_qualified(key);
        keys.query.has_database(database) && keys.has(plain)
    });
    let mut bytes = 0;
    let fitting = visible.take_while(|(key, _)| {
        let fits = bytes < REMOVAL_BYTES_MAX;
        bytes += size_of::<LedgerKey>() + key.len();
        fits
    });
    fitting.map(|(key, entries)| LedgerKey { key: key.clone(), entries: entries as u64 }).collect()
}

fn scan_block(
    block: &[u8],
    span: Span,
    keys: &Keys,
    collector: &impl Collector,
    found: &mut Found,
) -> f64 {
    let (mut last_key, mut is_wanted, mut used) = (None, false, 0.0);
    for record in records(block).filter(|it| span.contains(it.time.nanos())) {
        if last_key != Some((record.database, record.key)) {
            last_key = Some((record.database, record.key));
            is_wanted = keys.query.has_database(record.database) && keys.has(record.key);
        }
        match record.event {
            Event::Settled(name) if is_wanted => {
                found.settled.push(name);
                found.notes.push(Note { name, id: record.id() });
            }
            Event::StreamGone if is_wanted => collector.add_gone_stream(record.key, found),
            Event::Flushed if keys.query.has_database(record.database) => {
                used += collector.add(&record, found);
            }
            _ if is_wanted => used += collector.add(&record, found),
            _ => {}
        }
    }
    used
}

/// The keys that a query asks about, and that its user may see.
struct Keys<'a> {
    query: &'a Query,
    /// Empty for all.
    patterns: Vec<&'a [u8]>,
}

impl<'a> Keys<'a> {
    fn of_route(query: &'a Query, from: &'a [String], into: &'a [String]) -> Self {
        Keys { query, patterns: from.iter().chain(into).map(String::as_bytes).collect() }
    }

    fn has(&self, key: &[u8]) -> bool {
        let fits = |pattern: &[u8]| glob_matches(pattern, key);
        // Permissions come first, or a slow pattern's time would tell whether a forbidden name fits it.
        self.query.permissions.iter().all(|it| it.keys.iter().any(|it| fits(it.as_bytes())))
            && (self.patterns.is_empty() || self.patterns.iter().any(|it| *it == key || fits(it)))
    }

    /// The slots in which such keys can be.
    fn slots(&self) -> SlotSet {
        let slots_in = |database: Database| {
            self.patterns.iter().map(move |pattern| match database.slot_of(pattern) {
                slot if is_literal(pattern) => slot..slot + 1,
                _ => database.slots(),
            })
        };
        Database::all().filter(|&it| self.query.has_database(it)).flat_map(slots_in).collect()
    }
}

struct Removals<'a> {
    text: Finder<'a>,
    ids: BTreeSet<u64>,
    with_equals: bool,
    limit: u64,
}

impl Removals<'_> {
    fn new(find: &Find) -> Removals<'_> {
        let ids = find.ids.iter().copied().collect();
        Removals {
            text: Finder::new(&find.text),
            ids,
            with_equals: find.with_equals,
            limit: find.limit.max(1),
        }
    }

    fn has_id(&self, record: &Record) -> bool {
        let [id, shared] = settlement_names(record.id(), record.index);
        // The ids of equal items lie just above the hash that they share.
        let is_equal = |other: &u64| other - shared <= u64::from(u32::MAX);
        self.ids.contains(&id)
            || self.with_equals && self.ids.range(shared..).next().is_some_and(is_equal)
    }
}

impl Collector for Removals<'_> {
    fn may_want(&self, block: &[u8]) -> bool {
        self.text.find(block).is_some()
    }

    fn add(&self, record: &Record, found: &mut Found) -> f64 {
        let (origin, item) = match record.event {
            Event::Removed(origin, item) => (origin.code(), Some(item)),
            _ => (0, None),
        };
        let has_text = self.text.find(item.unwrap_or_default()).is_some();
        if !has_text || !self.ids.is_empty() && !self.has_id(record) {
            return 0.0;
        }
        let removal = Removal {
            id: record.id(),
            time: record.time,
            index: record.index,
            unix_ms: record.unix_ms,
            node: String::from_utf8_lossy(record.node).into(),
            request: record.request.name().into(),
            command: String::from_utf8_lossy(record.command).into(),
            database: record.database.number().into(),
            key: Bytes::copy_from_slice(record.key),
            moved_to: record.moved_to.map(Bytes::copy_from_slice),
            item: item.map(Bytes::copy_from_slice),
            origin,
            unlisted: if let Event::Unlisted(count) = record.event { Some(count) } else { None },
        };
        let bytes = prost::Message::encoded_len(&removal);
        found.removals.push(removal);
        (bytes as f64 / REMOVAL_BYTES_MAX as f64).max(1.0 / self.limit as f64)
    }
}

/// The record's trail, if it has an item. If it stands for items that are not listed, any job may be among them,
/// so nothing can be told of those that were taken before.
fn trail_of(identity: &Identity, record: &Record, found: &mut Found) -> Option<Trail> {
    let Event::Removed(origin, item) = record.event else {
        found.gaps.push(Span { after: 0, through: record.time.nanos() });
        return None;
    };
    let trail = identity.trail(record.database, origin.value(item));
    // Only a list holds equal items, and only a script can push what it has popped before the commit ends.
    let is_list = matches!(origin, Origin::List | Origin::ListTail);
    let may_be_back_at_once = !is_list || record.request == Request::Script;
    Some(Trail { time: record.time, index: record.index, may_be_back_at_once, ..trail })
}

struct Takes(Identity);

impl Collector for Takes {
    fn add(&self, record: &Record, found: &mut Found) -> f64 {
        // An item that one command moves is never in a client's hands alone.
        if record.moved_to.is_none() && (record.event == Event::Flushed || can_take(record.command))
        {
            let may_have_twin = matches!(record.event, Event::Removed(origin, item) if self.0.may_have_twin(origin.value(item)));
            let mut take = trail_of(&self.0, record, found);
            if let Some(take) = take.as_mut().filter(|_| may_have_twin) {
                take.node = fingerprint(record.node);
                take.slot = record.database.slot_of(record.key).into();
            }
            found.departures.extend(take.map(|it| Trail { id: record.id(), may_have_twin, ..it }));
        }
        1.0 / TAKES_MAX as f64
    }
}

struct Traces {
    identity: Identity,
    jobs: FxHashSet<u64>,
}

impl Collector for Traces {
    fn add(&self, record: &Record, found: &mut Found) -> f64 {
        let trail =
            trail_of(&self.identity, record, found).filter(|it| self.jobs.contains(&it.job));
        found.departures.extend(trail.map(|it| Trail { id: record.id(), ..it }));
        0.0
    }
}

impl Traces {
    fn add_waiting(
        &self,
        Snapshot { keyspace, tables, .. }: &Snapshot,
        keys: &Keys,
        found: &mut Found,
    ) {
        let slots = keys.slots().intersection(keyspace.owned());
        // A hot queue may have pushed out this shard's records, but none of these keys since it last had any.
        // At its last cold start it may have been restored, and have forgotten that it had them.
        if let Some(started) = tables.timeline().filter(|_| slots.is_empty()) {
            let own = found.owned_since.max(started);
            let last = found.legacies.iter().map(|it| it.end).fold(own, Time::max);
            let with_keys = Span { after: 0, through: last.nanos() };
            found.gaps.iter_mut().for_each(|gap| *gap = gap.intersection(with_keys));
            found.gaps.retain(|gap| !gap.is_empty());
        }
        for slot in slots.iter() {
            for holder in keyspace.holders(slot).filter(|it| keys.has(it.key())) {
                // The history does not follow jobs into a stream.
                if holder.kind() == Kind::Stream {
                    found.gaps.push(Span { after: 0, through: holder.changed().nanos() });
                    if holder.changed() > keys.query.after {
                        found.trimmed_streams.push(Bytes::copy_from_slice(holder.key()));
                    }
                }
                let trails =
                    holder.items().map(|it| self.identity.trail(Database::of_slot(slot), &it));
                let wanted = trails.filter(|it| self.jobs.contains(&it.job));
                found.waiting.extend(wanted.map(|it| Trail { time: holder.changed(), ..it }));
            }
        }
    }
}

struct Sightings {
    identity: Identity,
    /// How many more of each identity and likeness are wanted.
    left: RefCell<FxHashMap<u64, u8>>,
}

impl Collector for Sightings {
    fn add_gone_stream(&self, key: &[u8], found: &mut Found) {
        if found.trimmed_streams.last().is_none_or(|last| last != key) {
            found.trimmed_streams.push(Bytes::copy_from_slice(key));
        }
    }

    fn add(&self, record: &Record, found: &mut Found) -> f64 {
        if let Event::Removed(origin, item) = record.event {
            let place = (record.database, record.key);
            self.note(place, origin.value(item), (record.time, record.index), found);
        }
        0.0
    }
}

impl Sightings {
    fn add_waiting(&self, keyspace: &Keyspace, keys: &Keys, found: &mut Found) {
        for slot in keyspace.owned().iter() {
            let database = Database::of_slot(slot);
            let holders = keyspace.holders(slot).filter(|it| it.changed() > keys.query.after);
            for holder in
                holders.filter(|it| keys.query.has_database(database) && keys.has(it.key()))
            {
                let (place, when) = ((database, holder.key()), (holder.changed(), u32::MAX));
                holder.for_each_text(|text| self.note(place, text, when, found));
                if holder.has_dropped_entries() {
                    found.trimmed_streams.push(Bytes::copy_from_slice(holder.key()));
                }
            }
        }
    }

    fn note(
        &self,
        (database, key): (Database, &[u8]),
        item: &[u8],
        when: (Time, u32),
        found: &mut Found,
    ) {
        let (job, mut left) = (job_in_any_database(&self.identity, item), self.left.borrow_mut());
        let (time, index, database) = (when.0, when.1, database.number().into());
        let trail = Trail { job, time, index, database, ..Trail::default() };
        for name in likenesses(item).chain([job]) {
            if let Some(left @ 1..) = left.get_mut(&name) {
                *left -= 1;
                found.sightings.push(Sighting { trail, name, key: Bytes::copy_from_slice(key) });
            }
        }
    }
}
