//! Packs the records of the envelopes as they are applied.

use std::ops::Range;

use bytes::Bytes;
use cluster::Database;
use level::Level;
use timestamp::Time;

use super::{EXPIRED, Event, Record, Request, Series, format};
use crate::Origin;
use crate::value::{Entry, Kind, Type};

/// Dropping a key or a range takes no time, however many items it has, but listing them does. So one envelope
/// lists only this much of such items, each of which counts for its length and [`ITEM_COST`].
const BULK_BYTES: usize = 16 << 20;
const ITEM_COST: usize = 32;

/// All the records of the envelopes whose stamps are above `after`, up to and including `through`.
#[derive(Default)]
pub struct Batch {
    pub after: Time,
    pub through: Time,
    /// The packed records of each [`Series`].
    pub series: [Vec<u8>; 3],
}

impl Batch {
    pub fn bytes(&self) -> usize {
        self.series.iter().map(Vec::len).sum()
    }
}

/// It records nothing until [`Recorder::take`] has been called, so a state whose history nobody keeps needs no care.
#[derive(Default)]
pub struct Recorder(Option<Box<Recording>>);

/// How much had been recorded when a request began.
#[derive(Clone, Copy, Default)]
pub struct Mark {
    lengths: [usize; 3],
    is_dated: [bool; 3],
    index: u32,
}

#[derive(Default)]
struct Recording {
    /// The batches that ended when the replica skipped part of the log.
    closed: Vec<Batch>,
    open: Batch,
    unix_ms: u64,
    /// Which series have the frame of the present envelope.
    is_dated: [bool; 3],
    next_index: u32,
    /// The last record is an [`Event::Settled`].
    ends_with_note: bool,
    bulk_bytes_left: usize,
    session: Option<u64>,
    node: Bytes,
    request: Request,
    database: Database,
    command: &'static str,
    target: Option<Bytes>,
    /// The series and command of the last record, if the next may share its context. Its key is `last_key`.
    last: Option<(Series, &'static str)>,
    last_key: Vec<u8>,
    /// The address and length at which the running command or range has `last_key`. A long key is not compared for each item.
    last_key_place: Option<(usize, usize)>,
    /// How many items have left each of a few keys, and which of those is `last_key`.
    tallies: Vec<(Database, Bytes, u64)>,
    last_tally: Option<usize>,
}

impl Recorder {
    /// What has been recorded since the last call. Call it between envelopes.
    pub fn take(&mut self) -> Vec<Batch> {
        let recording = self.0.get_or_insert_default();
        recording.close_batch(recording.open.through);
        std::mem::take(&mut recording.closed)
    }

    /// Takes the records of a recorder that came before this one's. Call it between envelopes.
    pub fn prepend(&mut self, earlier: &mut Recorder) {
        if earlier.0.is_some() {
            self.0.get_or_insert_default().closed.splice(..0, earlier.take());
        }
    }

    /// Returns how many items have left each key since the last call, and counts for these keys from now on.
    pub fn take_tallies(
        &mut self,
        keys: impl Iterator<Item = (Database, Bytes)>,
    ) -> Vec<(Database, Bytes, u64)> {
        let Some(it) = &mut self.0 else { return Vec::new() };
        it.last = None;
        std::mem::replace(&mut it.tallies, keys.map(|(database, key)| (database, key, 0)).collect())
    }

    /// `previous` is the stamp of the envelope before this one in the log.
    pub fn begin_envelope(&mut self, previous: Time, stamp: Time, date: Time) {
        let Some(it) = &mut self.0 else { return };
        if it.open.through != previous {
            it.close_batch(previous);
        }
        it.open.through = stamp;
        it.unix_ms = date.nanos() / 1_000_000;
        it.is_dated = [false; 3];
        it.next_index = 0;
        it.bulk_bytes_left = BULK_BYTES;
        it.last = None;
    }

    /// `node` gives the name of the session's node.
    #[inline]
    pub fn begin_op(
        &mut self,
        request: Request,
        database: Database,
        session: u64,
        node: impl FnOnce() -> Bytes,
    ) {
        let Some(it) = &mut self.0 else { return };
        if (it.request, it.database, it.session) != (request, database, Some(session)) {
            (it.request, it.database, it.session) = (request, database, Some(session));
            it.node = node();
            it.last = None;
        }
    }

    #[inline]
    pub fn begin_command(&mut self, name: &'static str) {
        self.0.iter_mut().for_each(|it| (it.command, it.last_key_place) = (name, None));
    }

    /// Says into which key the items go that are removed from now on.
    pub(crate) fn set_target(&mut self, target: Option<&Bytes>) {
        let Some(it) = &mut self.0 else { return };
        it.target = target.cloned();
        it.last = None;
    }

    #[inline]
    pub fn note(&mut self, key: &[u8], origin: Origin, item: &[u8]) {
        self.0.iter_mut().for_each(|it| it.add(key, Event::Removed(origin, item)));
    }

    /// Records what a `WB.TAKE` would have, had its job not been in doubt then.
    pub fn note_lease(&mut self, list: &[u8], stream: &Bytes, item: &[u8]) {
        self.begin_command("wb.take");
        self.set_target(Some(stream));
        self.note(list, Origin::List, item);
        self.set_target(None);
    }

    /// Records what a `WB.TAKE` does with jobs of its stream, under a name of its own.
    pub(crate) fn note_leaving_leases<'a>(
        &mut self,
        stream: &[u8],
        name: &'static str,
        target: &Bytes,
        items: impl Iterator<Item = &'a Bytes>,
    ) {
        let Some(command) = self.0.as_ref().map(|it| it.command) else { return };
        self.begin_command(name);
        self.set_target(Some(target));
        items.for_each(|item| self.note(stream, Origin::List, item));
        self.set_target(None);
        self.begin_command(command);
    }

    /// Call this before the items of these ranks are removed.
    pub(crate) fn note_range(&mut self, entry: &Entry, ranks: Range<usize>, level: Level) {
        // The order of records gives them their ids, which must be the same on a replica of release 0.2.0.
        let is_tail =
            entry.list().is_ok_and(|it| Origin::of_ranks(&ranks, it.len()) == Origin::ListTail)
                && level >= Level::THIRD;
        self.0.iter_mut().for_each(|it| it.add_range(entry, ranks.clone(), is_tail));
    }

    /// Call this when a command removes or overwrites a whole key, of any type.
    #[inline]
    pub(crate) fn note_key(&mut self, entry: &Entry) {
        self.0.iter_mut().for_each(|it| it.add_if_stream(it.database, entry));
        if let count @ 1.. = entry.value().item_count() {
            self.0.iter_mut().for_each(|it| it.add_range(entry, 0..count, false));
        }
    }

    /// Call this when a key is freed that has expired.
    #[inline]
    pub(crate) fn note_expired(&mut self, database: Database, entry: &Entry) {
        self.0.iter_mut().for_each(|it| it.add_if_stream(database, entry));
        let (Some(it), count @ 1..) = (&mut self.0, entry.value().item_count()) else { return };
        // No client has done this, though a write to the key may be what frees it.
        let op = (std::mem::take(&mut it.node), it.request, it.command);
        (it.request, it.command) = (Request::Command, EXPIRED);
        it.in_database(database, |it| it.add_range(entry, 0..count, false));
        (it.node, it.request, it.command) = op;
    }

    pub(crate) fn note_flush(&mut self, database: Database) {
        let Some(it) = &mut self.0 else { return };
        it.in_database(database, |it| it.add(b"", Event::Flushed));
    }

    /// See [`Event::Settled`].
    pub fn note_settled(&mut self, key: &[u8], name: u64) {
        let Some(it) = &mut self.0 else { return };
        it.last_key_place = None;
        it.add(key, Event::Settled(name));
    }

    /// Notes that the record with this id has been settled, in place of any note that the ledger has made since `mark`.
    pub fn note_settled_record(&mut self, mark: Mark, key: &[u8], id: u64) {
        let Some(it) = &self.0 else { return };
        if it.next_index == mark.index + 1 && it.ends_with_note {
            self.roll_back(mark);
            // Release 0.2.0 keeps both notes, and all replicas must give the later records the same ids.
            self.0.iter_mut().for_each(|it| it.next_index += 1);
        }
        self.note_settled(key, id);
    }

    #[inline]
    pub fn mark(&self) -> Mark {
        self.0.as_ref().map_or_else(Mark::default, |it| Mark {
            lengths: it.open.series.each_ref().map(Vec::len),
            is_dated: it.is_dated,
            index: it.next_index,
        })
    }

    /// Forgets the records of a request that has changed nothing after all.
    pub fn roll_back(&mut self, mark: Mark) {
        let Some(it) = &mut self.0 else { return };
        it.open.series.iter_mut().zip(mark.lengths).for_each(|(it, length)| it.truncate(length));
        (it.is_dated, it.next_index) = (mark.is_dated, mark.index);
        it.last = None;
    }
}

impl Recording {
    fn close_batch(&mut self, next_after: Time) {
        let next = Batch { after: next_after, through: next_after, ..Batch::default() };
        let batch = std::mem::replace(&mut self.open, next);
        self.closed.extend(Some(batch).filter(|it| it.after < it.through));
    }

    fn in_database(&mut self, database: Database, add: impl FnOnce(&mut Self)) {
        let of_op = std::mem::replace(&mut self.database, database);
        self.last = None;
        add(self);
        self.database = of_op;
        self.last = None;
    }

    #[inline]
    fn add_if_stream(&mut self, database: Database, entry: &Entry) {
        if entry.kind() == Kind::Stream {
            self.in_database(database, |it| it.add(entry.label().key, Event::StreamGone));
            // Release 0.2.0 makes no such record, and all replicas must give the later ones the same ids.
            (self.next_index, self.last_key_place) = (self.next_index - 1, None);
        }
    }

    fn add_range(&mut self, entry: &Entry, ranks: Range<usize>, is_tail: bool) {
        if ranks.is_empty() {
            return;
        }
        let key = entry.label().key;
        // Unlike an argument, an entry may be freed while its command runs, and another may get its address.
        self.last_key_place = None;
        let (mut room, mut unlisted) = (self.bulk_bytes_left, ranks.len());
        let items = entry.value().items_from(ranks.start).take(ranks.len()).map_while(|it| {
            room = room.checked_sub(it.1.len() + ITEM_COST)?;
            unlisted -= 1;
            Some(it)
        });
        if is_tail {
            for (_, item) in Vec::from_iter(items).iter().rev() {
                self.add(key, Event::Removed(Origin::ListTail, item));
            }
        } else {
            items.for_each(|(origin, item)| self.add(key, Event::Removed(origin, &item)));
        }
        if unlisted > 0 {
            self.add(key, Event::Unlisted(unlisted as u64));
        }
        self.bulk_bytes_left = room;
        self.last_key_place = None;
    }

    #[inline]
    fn add(&mut self, key: &[u8], event: Event) {
        let series = match (self.request, event) {
            (_, Event::Settled(_)) => Series::Schedules,
            (Request::Command, _) => Series::Commands,
            (_, Event::Removed(Origin::SortedSet(_), _)) => Series::Schedules,
            _ => Series::Scripts,
        };
        let place = (key.as_ptr().addr(), key.len());
        let is_same_key = self.last_key_place.replace(place) == Some(place) || self.last_key == key;
        if self.last != Some((series, self.command)) || !is_same_key {
            self.add_context(series, key);
        }
        format::put_event(event, &mut self.open.series[series as usize]);
        self.next_index += 1;
        self.ends_with_note = matches!(event, Event::Settled(_));
        match (self.last_tally, event) {
            (Some(at), Event::Removed(..)) => self.tallies[at].2 += 1,
            (Some(at), Event::Unlisted(count)) => self.tallies[at].2 += count,
            _ => {}
        }
    }

    fn add_context(&mut self, series: Series, key: &[u8]) {
        let out = &mut self.open.series[series as usize];
        if !std::mem::replace(&mut self.is_dated[series as usize], true) {
            format::put_envelope(self.open.through, self.unix_ms, out);
        }
        let context = Record {
            index: self.next_index,
            node: &self.node,
            request: self.request,
            command: self.command.as_bytes(),
            database: self.database,
            key,
            moved_to: self.target.as_deref(),
            ..Record::default()
        };
        format::put_context(&context, out);
        self.last = Some((series, self.command));
        key.clone_into(&mut self.last_key);
        self.last_tally = self.tallies.iter().position(|it| it.1 == key && it.0 == self.database);
    }
}
