//! The segments that a replica has not heard to be archived.
//!
//! They begin in memory. [`Backlog::sync`] moves them to the *spool*, which is files beside the replica's log. That
//! happens when they are overdue or take too much memory, and before a checkpoint replaces the log that they could be
//! made from again. Only a running replica can do that, since one disk does not tell which envelopes have committed.
//! Each file is the object that the store is to get. It goes to whichever store the cluster has by then, since another
//! address may lead to the same objects.
//!
//! The log of a shard that was formed or restored builds on its *origin*, the state in which it began. No checkpoint
//! can make that again, so it is spooled too. So is the [legacy](crate::legacy) of a restore that was undone.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ::store::{Disk, SPOOL_PREFIX as PREFIX};
use bytes::Bytes;
use cluster::ShardId;
use order::Time;
use prost::Message;
use replica::tape::{Segment, Still};

use crate::job::Work;
use crate::legacy::Bequest;
use crate::name::{Name, Object};
use crate::progress::Progress;
use crate::snapshot::{self, OBJECT_BYTES};
use crate::{Error, Result, Span, log, seal};

/// Behind this many pieces, a segment joins the last one. So a long outage makes few files.
const SEPARATE_PIECES: usize = 32;

/// A segment with fewer bytes of entries takes in the next one, in memory and in the spool.
const SMALL_BYTES: usize = OBJECT_BYTES / 8;

const UNFINISHED: &str = "spool-new";

/// Frees the disk of a replica that has no archive any more.
pub fn discard_spool(disk: &dyn Disk) -> std::io::Result<()> {
    let files = disk.list()?;
    let mut spooled = files.iter().filter(|it| it.starts_with(PREFIX));
    spooled.try_for_each(|file| disk.remove(file))
}

/// The files with a replica's spooled log up to a time, and with its legacy. They are whole objects, which any replica of
/// the shard can upload.
pub fn spooled_log(disk: &dyn Disk, until: Time) -> std::io::Result<Vec<String>> {
    let is_log = |file: &String| {
        name_of(file).is_some_and(|it| it.object.snapshot().is_none() && it.object.time() <= until)
            || Bequest::in_file(file).is_some()
    };
    Ok(disk.list()?.into_iter().filter(is_log).collect())
}

pub struct Backlog {
    disk: Arc<dyn Disk>,
    shard: ShardId,
    /// Nobody holds this while they wait for the disk.
    state: Mutex<State>,
    /// Held during a sync.
    syncing: Mutex<()>,
}

#[derive(Default)]
struct State {
    pieces: BTreeMap<Span, Piece>,
    origin: Option<Origin>,
    /// What the last file has, while that is small. It is written again with the segments that follow.
    small_file: Option<Arc<Segment>>,
    /// With the size of each.
    legacy: BTreeMap<Bequest, u64>,
    memory_bytes: usize,
    spooled_bytes: u64,
    needless_files: Vec<String>,
    /// What the data and the log leave of the disk, once that is known. The spool grows to half of it.
    room: Option<u64>,
}

struct Piece {
    /// From when it has waited for its turn.
    since: Option<Duration>,
    place: Place,
}

#[derive(Clone)]
enum Place {
    Memory(Arc<Segment>),
    Spool { bytes: u64 },
}

enum Origin {
    /// With the attempt by which its files are to be named.
    Memory(Box<Still>, u32),
    /// The manifest is last.
    Spool { names: Vec<Name>, bytes: u64 },
}

impl Origin {
    fn time(&self) -> Time {
        match self {
            Origin::Memory(still, _) => still.time,
            Origin::Spool { names, .. } => names[0].object.time(),
        }
    }

    /// It would keep old keys in memory.
    fn is_heavy(&self) -> bool {
        matches!(self, Origin::Memory(still, _) if has_keys(still))
    }
}

pub(crate) fn has_keys(still: &Still) -> bool {
    still.snapshot.keyspace.key_count() > 0
}

/// What becomes one object.
pub(crate) enum Batch {
    Segments(Vec<Arc<Segment>>),
    Spooled(Span),
}

impl Backlog {
    /// Finds what an earlier run has spooled.
    pub(crate) fn open(disk: Arc<dyn Disk>, shard: ShardId) -> Backlog {
        let (mut state, mut of_snapshots) = (State::default(), BTreeMap::new());
        // A disk that cannot list its files stops the replica at its next checkpoint.
        for file in disk.list().unwrap_or_default().into_iter().filter(|it| it.starts_with(PREFIX))
        {
            let bytes = disk.open(&file).and_then(|it| it.size()).unwrap_or_default();
            match name_of(&file) {
                Some(Name { object: Object::Log { context, after, through }, .. }) => {
                    let piece = Piece { since: None, place: Place::Spool { bytes } };
                    state.insert(Span { from: after, to: through, context }, piece);
                }
                Some(name) => _ = of_snapshots.insert(name, bytes),
                None if let Some(bequest) = Bequest::in_file(&file) => {
                    state.spooled_bytes += bytes;
                    state.legacy.insert(bequest, bytes);
                }
                None => state.needless_files.push(file),
            }
        }
        // A manifest is written last, and sorts first.
        if let Some(&last @ Name { object: Object::Manifest { id, parts, .. }, .. }) =
            of_snapshots.keys().next()
        {
            let own = of_snapshots.keys().filter(|it| it.object.snapshot() == Some(id));
            let names = Vec::from_iter(own.skip(1).copied().chain([last]));
            if names.len() == parts as usize + 1 {
                let bytes = names.iter().filter_map(|it| of_snapshots.remove(it)).sum();
                state.set_origin(Some(Origin::Spool { names, bytes }));
            }
        }
        state.needless_files.extend(of_snapshots.keys().map(file_of));
        Backlog { disk, shard, syncing: Mutex::default(), state: state.into() }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.state().memory_bytes
    }

    /// Where its oldest segment begins.
    pub(crate) fn beginning(&self) -> Option<Time> {
        self.state().pieces.keys().next().map(|it| it.from)
    }

    /// Gives up the latest files while it takes over three quarters of the room, and returns whether it has. The
    /// earlier ones are of use without those.
    pub(crate) fn set_room(&self, bytes: u64) -> bool {
        let mut state = self.state();
        let (before, most) = (state.spooled_bytes, bytes / 4 * 3);
        state.room = Some(bytes);
        while state.spooled_bytes > most {
            let mut spooled =
                state.pieces.iter().filter(|it| matches!(it.1.place, Place::Spool { .. }));
            match spooled.next_back().map(|it| *it.0) {
                Some(last) => self.discard(&mut state, &last),
                None if state.origin.is_some() => state.set_origin(None),
                None => Vec::from_iter(state.legacy.keys().copied())
                    .iter()
                    .for_each(|it| state.drop_bequest(it)),
            }
        }
        state.spooled_bytes < before
    }

    /// Whether a crash would lose any of it.
    pub(crate) fn is_volatile(&self) -> bool {
        let state = self.state();
        state.memory_bytes > 0 || matches!(state.origin, Some(Origin::Memory(..)))
    }

    pub(crate) fn next_bequest(&self) -> Option<Bequest> {
        self.state().legacy.keys().next().copied()
    }

    /// Gives the object to `upload`, and then forgets it. One that is damaged is given up.
    pub(crate) fn hand_on(
        &self,
        bequest: Bequest,
        upload: impl FnOnce(Bytes) -> Result<u64>,
    ) -> Result<u64> {
        let result = self.read_file(bequest.file(), bequest.name).and_then(upload);
        if matches!(result, Ok(_) | Err(Error::Unreadable { .. })) {
            self.state().drop_bequest(&bequest);
        }
        result
    }

    /// Whether a sync has more to do than to spool the log.
    pub(crate) fn is_untidy(&self) -> bool {
        let state = self.state();
        !state.needless_files.is_empty() || state.origin.as_ref().is_some_and(Origin::is_heavy)
    }

    /// No other replica may use the same `attempt`.
    pub(crate) fn keep_origin(&self, still: Box<Still>, attempt: u32) {
        let mut state = self.state();
        // A replay of the log makes it again.
        if state.origin.as_ref().is_none_or(|it| it.time() != still.time) {
            state.set_origin(Some(Origin::Memory(still, attempt)));
        }
    }

    pub(crate) fn upload_of_origin(&self) -> Option<Work> {
        Some(match self.state().origin.as_ref()? {
            Origin::Memory(still, _) => Work::Snapshot(still.clone()),
            Origin::Spool { names, .. } => Work::SpooledSnapshot(names.clone()),
        })
    }

    pub(crate) fn drop_origin_if(&self, test: impl FnOnce(Time) -> bool) {
        let mut state = self.state();
        if state.origin.as_ref().is_some_and(|it| test(it.time())) {
            state.set_origin(None);
        }
    }

    pub(crate) fn push(&self, now: Duration, mut segment: Segment) {
        let mut state = self.state();
        // A replay of the log makes again what the spool has, and cuts it elsewhere.
        if state.has_spooled(&Span::of(&segment)) {
            return;
        }
        let last = state.pieces.last_key_value().filter(|(span, piece)| {
            let has_room = matches!(&piece.place, Place::Memory(it)
                if Arc::strong_count(it) == 1 && it.entries.len() < SMALL_BYTES);
            has_room && state.pieces.len() > SEPARATE_PIECES && follows(span, &segment)
        });
        if let Some(span) = last.map(|it| *it.0)
            && let Some(Piece { place: Place::Memory(last), .. }) = state.remove(&span)
        {
            segment = joined(Arc::unwrap_or_clone(last), &segment);
        }
        let span = Span::of(&segment);
        if !state.pieces.contains_key(&span) {
            segment.entries.shrink_to_fit();
            state.insert(span, Piece { since: Some(now), place: Place::Memory(segment.into()) });
        }
    }

    pub(crate) fn drop_archived(&self, known: &Progress) {
        let mut state = self.state();
        let archived = state.pieces.keys().filter(|it| known.has(it.from, it.to));
        Vec::from_iter(archived.copied()).iter().for_each(|it| self.discard(&mut state, it));
    }

    /// Gives up what the spool has had no room for.
    pub(crate) fn drop_memory(&self) {
        let mut state = self.state();
        state.pieces.retain(|_, it| matches!(it.place, Place::Spool { .. }));
        state.memory_bytes = 0;
    }

    /// The oldest segments, once they have waited for `turn`.
    pub(crate) fn next_batch(&self, now: Duration, turn: Duration) -> Option<Batch> {
        let mut state = self.state();
        let oldest = *state.pieces.keys().next()?;
        let (&first, piece) =
            state.pieces.iter_mut().take_while(|it| begins(&oldest, it.0)).last()?;
        if now < *piece.since.get_or_insert(now) + turn {
            return None;
        }
        let segments = state.run_from(first);
        Some(if segments.is_empty() { Batch::Spooled(first) } else { Batch::Segments(segments) })
    }

    /// The object in a file of the spool. One that is damaged is given up, and other replicas have its segments.
    pub(crate) fn read(&self, name: Name) -> Result<Bytes> {
        self.read_file(file_of(&name), name).inspect_err(|_| match name.object {
            Object::Log { context, after, through } => {
                self.discard(&mut self.state(), &Span { from: after, to: through, context });
            }
            object => self.drop_origin_if(|it| it == object.time()),
        })
    }

    fn read_file(&self, file: String, name: Name) -> Result<Bytes> {
        let object =
            self.disk.read(&file).map_err(|it| it.to_string()).and_then(|it| {
                seal::is_sound(&name, &it).then_some(it).ok_or("it is damaged".into())
            });
        object.map_err(|why| Error::Unreadable { name: file, why })
    }

    /// Makes all that it has durable, and deletes the files that are no longer needed. This waits for the disk.
    pub fn sync(&self) -> io::Result<()> {
        let _syncing = self.syncing.lock().expect("no holder panics");
        let mut state = self.state();
        let needless = std::mem::take(&mut state.needless_files);
        let end = state.pieces.keys().map(|it| it.to).max().unwrap_or_default();
        drop(state);
        // The next start finds any that stay.
        needless.iter().for_each(|file| drop(self.disk.remove(file)));
        let origin = self.spool_origin();
        while let Some(segments) = self.first_in_memory().filter(|it| it[0].after < end) {
            self.spool(&segments)?;
        }
        origin
    }

    fn spool_origin(&self) -> io::Result<()> {
        let (still, attempt) = match &self.state().origin {
            Some(Origin::Memory(still, attempt)) => (Still::clone(still), *attempt),
            _ => return Ok(()),
        };
        let (time, mut names, mut bytes) = (still.time, Vec::new(), 0);
        let put = |name, object: Bytes| {
            self.check_room(bytes + object.len() as u64)?;
            names.push(name);
            bytes += object.len() as u64;
            self.write(&file_of(&name), &object).map(|()| object.len() as u64)
        };
        let id = (self.shard, attempt);
        let written = snapshot::write(id, still, Default::default(), |_| Ok(()), put);
        let mut state = self.state();
        let is_wanted = state.origin.as_ref().is_some_and(|it| it.time() == time);
        if is_wanted && written.is_ok() {
            state.set_origin(Some(Origin::Spool { names, bytes }));
        } else {
            state.needless_files.extend(names.iter().map(file_of));
            state.origin.take_if(|it| is_wanted && it.is_heavy());
        }
        written.map(drop)
    }

    fn check_room(&self, bytes: u64) -> io::Result<()> {
        let State { spooled_bytes, room, .. } = *self.state();
        let has_room = room.is_none_or(|it| spooled_bytes + bytes <= it / 2);
        has_room.then_some(()).ok_or_else(|| io::Error::other("the spool is full"))
    }

    fn first_in_memory(&self) -> Option<Vec<Arc<Segment>>> {
        let state = self.state();
        let first = state.pieces.iter().find(|it| matches!(it.1.place, Place::Memory(_)))?;
        Some(state.run_from(*first.0))
    }

    fn spool(&self, segments: &[Arc<Segment>]) -> io::Result<()> {
        let former = self.state().small_file.clone();
        let former = former.filter(|it| follows(&Span::of(it), &segments[0]));
        let all = Vec::from_iter(former.iter().chain(segments).cloned());
        let (span, object) = log::seal(self.shard, &all);
        let bytes = object.len() as u64;
        self.check_room(bytes)?;
        self.write(&self.file(&span), &object)?;
        let is_small = all.iter().map(|it| it.entries.len()).sum::<usize>() < SMALL_BYTES;
        let join = || all[1..].iter().fold(Segment::clone(&all[0]), |it, next| joined(it, next));
        let small_file = is_small.then(|| Arc::new(join()));
        let mut state = self.state();
        let former_since = former.and_then(|it| state.pieces.get(&Span::of(&it))?.since);
        // Its last segment decides, since a writer that is on time has yet to upload that one.
        let since = segments.iter().filter_map(|it| state.remove(&Span::of(it))?.since).max();
        // A file that keeps growing must still get its turn.
        let since = former_since.or(since);
        let parts =
            state.pieces.keys().filter(|it| all.iter().any(|whole| begins(it, &Span::of(whole))));
        Vec::from_iter(parts.copied()).iter().for_each(|it| self.discard(&mut state, it));
        state.needless_files.retain(|it| *it != self.file(&span));
        state.insert(span, Piece { since, place: Place::Spool { bytes } });
        state.small_file = small_file;
        Ok(())
    }

    fn write(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let mut file = self.disk.create(UNFINISHED)?;
        file.write_at(0, contents)?;
        file.sync()?;
        self.disk.rename(UNFINISHED, name)?;
        self.disk.sync_folder()
    }

    fn discard(&self, state: &mut State, span: &Span) {
        if let Some(Piece { place: Place::Spool { .. }, .. }) = state.remove(span) {
            state.needless_files.push(self.file(span));
        }
    }

    fn file(&self, span: &Span) -> String {
        file_of(&span.log(self.shard))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

pub(crate) fn name_of(file: &str) -> Option<Name> {
    parse_file(file).filter(|it| it.0.is_empty()).map(|it| it.1)
}

/// The name of a spooled object, behind any label that its file has.
pub(crate) fn parse_file(file: &str) -> Option<(String, Name)> {
    let path = file.strip_prefix(PREFIX)?.replace('+', "/");
    Name::parse(&path).map(|(label, name)| (label.into(), name))
}

fn file_of(name: &Name) -> String {
    labelled_file("", name)
}

pub(crate) fn labelled_file(label: &str, name: &Name) -> String {
    format!("{PREFIX}{}", name.within(label)).replace('/', "+")
}

impl State {
    fn set_origin(&mut self, origin: Option<Origin>) {
        if let Some(Origin::Spool { bytes, .. }) = &origin {
            self.spooled_bytes += bytes;
        }
        if let Some(Origin::Spool { names, bytes }) = std::mem::replace(&mut self.origin, origin) {
            self.spooled_bytes -= bytes;
            self.needless_files.extend(names.iter().map(file_of));
        }
    }

    fn drop_bequest(&mut self, bequest: &Bequest) {
        if let Some(bytes) = self.legacy.remove(bequest) {
            self.spooled_bytes -= bytes;
            self.needless_files.push(bequest.file());
        }
    }

    fn insert(&mut self, span: Span, piece: Piece) {
        self.remove(&span);
        match &piece.place {
            Place::Memory(segment) => self.memory_bytes += weight(segment),
            Place::Spool { bytes } => self.spooled_bytes += bytes,
        }
        self.pieces.insert(span, piece);
    }

    fn remove(&mut self, span: &Span) -> Option<Piece> {
        self.small_file.take_if(|it| Span::of(it) == *span);
        self.pieces.remove(span).inspect(|piece| match &piece.place {
            Place::Memory(segment) => self.memory_bytes -= weight(segment),
            Place::Spool { bytes } => self.spooled_bytes -= bytes,
        })
    }

    /// Whether files of the same context have all of this span between them.
    fn has_spooled(&self, span: &Span) -> bool {
        let files = self.pieces.iter().filter(|(it, piece)| {
            it.context == span.context && matches!(piece.place, Place::Spool { .. })
        });
        let reach = |reached: Time, it: &Span| if it.contains(reached) { it.to } else { reached };
        files.map(|it| it.0).fold(span.from, reach) >= span.to
    }

    /// The segments in memory, from this one on, that make one object.
    fn run_from(&self, first: Span) -> Vec<Arc<Segment>> {
        let (mut run, mut bytes) = (Span { to: first.from, ..first }, 0);
        let segments = self.pieces.range(first..).map_while(|(_, piece)| {
            let Place::Memory(next) = &piece.place else { return None };
            let joins = follows(&run, next) && bytes < OBJECT_BYTES;
            run.to = next.through;
            bytes += next.entries.len();
            joins.then(|| next.clone())
        });
        segments.collect()
    }
}

/// Whether one piece is the beginning of another, as the copy that a checkpoint makes of an unfinished segment is.
fn begins(part: &Span, whole: &Span) -> bool {
    (part.from, part.context.timeline) == (whole.from, whole.context.timeline)
        && part.to <= whole.to
}

fn follows(span: &Span, next: &Segment) -> bool {
    next.after == span.to && next.context == span.context
}

fn joined(mut first: Segment, next: &Segment) -> Segment {
    first.entries.extend_from_slice(&next.entries);
    Segment { through: next.through, level: next.level, ..first }
}

fn weight(segment: &Segment) -> usize {
    size_of::<Segment>() + segment.claims.encoded_len() + segment.entries.len()
}
