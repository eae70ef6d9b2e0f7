//! One replica's history: every item that has left a list, set or sorted set of its shard, as far back as a
//! number of bytes reaches.
//!
//! ```text
//!   commands ─► keyspace::history::Recorder ─► History::collect ─► History::write ─► store::history::Segments
//!                        the event loop                      another thread
//! ```
//!
//! - **The log is its write-ahead log.** It is synced only before a checkpoint lets part of the log go. A start
//!   forgets what lies beyond the checkpoint, and makes those records again as it replays the log.
//! - **It never holds the shard up.** Records for which the disk is too slow or too full are dropped. That leaves a
//!   gap, as taking a peer's checkpoint does, and [`History::fill_from`] copies what is missing from the peers.
//! - **It outlives its shard.** Before a shard is removed, another [adopts](History::adopt) its records, and searches them
//!   with its own from then on.
//!
//! `search` answers a [`Query`] about one shard, and a [`Watch`] joins all shards' answers to find lost jobs.

mod files;
mod identity;
mod lost;
mod outages;
mod query;
mod search;
mod settlements;
mod sightings;
mod takers;
mod takes;
#[cfg(test)]
mod tests;
mod undone;

use std::cmp::Reverse;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use keyspace::history::{Batch, Series};
use order::Time;
use replica::Replica;
use store::Disk;
pub use store::history::{Part, Span};

use self::files::{Files, Source};
pub use self::lost::{Ask, DEFAULT_GRACE, Losses, Verdicts, Watch};
use self::outages::Outages;
pub use self::query::{Find, Found, LedgerKey, Legacy, Query, Question, Removal, Want};
pub use self::search::View;
pub use self::settlements::Settlements;
pub use self::sightings::{Sighted, sightings};
use self::undone::Undone;
use crate::storage::Restarted;

/// So many bytes of records may wait for the disk.
const WAITING_BYTES_MAX: usize = 64 << 20;
/// A block ends with the batch that makes it this large.
const BLOCK_BYTES: usize = 256 << 10;
/// On a disk too small for all that the log and the checkpoints may take, the history gets one in so many free bytes.
const SHARE_OF_SMALL_DISK: u64 = 32;

#[derive(Clone, Copy)]
pub struct Config {
    pub size: u64,
    pub log_size: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Status {
    pub bytes: u64,
    /// Each series has every record that is later than its time here. Zero means all since the shard began.
    pub whole_after: [Time; 3],
    /// How many bytes of records the disk has been too slow or too full for.
    pub dropped_bytes: u64,
    /// How many removed shards' records it keeps.
    pub legacies: usize,
}

/// What the event loop shares with the other threads. Nobody holds its lock while waiting for the disk.
#[derive(Default)]
struct Inbox {
    batches: Vec<Batch>,
    bytes: usize,
    applied: Time,
    /// The replica has applied every envelope since this time itself. Before, it began with a checkpoint, or took a peer's.
    unbroken_since: Time,
    /// The peers have been asked for all gaps up to this time.
    copied_through: Time,
    /// The time at which the replica first caught up after its start.
    first_current: Option<Time>,
    data_bytes: u64,
    /// See [`History::leave_to_neighbours`].
    neighbours_bytes: u64,
    status: Status,
    outages: Outages,
}

pub struct History {
    disk: Arc<dyn Disk>,
    /// Absent if the folder is only inspected, and must not change.
    config: Option<Mutex<Config>>,
    inbox: Mutex<Inbox>,
    files: Mutex<Files>,
    undone: Mutex<Undone>,
}

impl History {
    /// [`History::collect`] must follow before the replica applies anything.
    pub fn open(disk: Arc<dyn Disk>, config: Config, found: &Restarted) -> io::Result<History> {
        // A log-only replica keeps no history, and so lacks none.
        let state = found.state.as_ref().filter(|_| !found.order.is_log_only());
        let through = state.map_or(Time::ZERO, |(_, tables)| tables.stamp);
        History::open_at(disk, config, through)
    }

    fn open_at(disk: Arc<dyn Disk>, config: Config, through: Time) -> io::Result<History> {
        let files = Mutex::new(Files::open(&disk, through)?);
        let inbox =
            Mutex::new(Inbox { applied: through, unbroken_since: through, ..Inbox::default() });
        let undone = Undone::read(&disk)?.into();
        let history = History { disk, config: Some(config.into()), inbox, files, undone };
        history.write()?;
        Ok(history)
    }

    pub fn set_size(&self, size: u64) {
        self.config.iter().for_each(|it| it.lock().expect("no holder panics").size = size);
    }

    /// Says how much of the disk's free room the node's other replicas may need.
    pub fn leave_to_neighbours(&self, bytes: u64) {
        self.inbox().neighbours_bytes = bytes;
    }

    /// Opens a folder to search it, whether or not a node is using it.
    pub fn inspect(disk: Arc<dyn Disk>) -> io::Result<History> {
        let files = Mutex::new(Files::inspect(&disk)?);
        let undone = Undone::read(&disk)?.into();
        Ok(History { disk, config: None, inbox: Mutex::default(), files, undone })
    }

    /// Call it on a folder that was set aside, before it is put back. The time since its last record becomes a gap.
    pub fn note_undo(disk: Arc<dyn Disk>) -> io::Result<()> {
        // A folder may have no record yet. A gap from zero would pass for a time that is only too old.
        let after = Files::inspect(&disk).map_or(Time::ZERO, |mut it| it.own().through);
        Undone::begin(&disk, after.max(Time::ZERO.next()))
    }

    /// Takes the replica's new records, without touching the disk. Call it in each turn, before the replica's
    /// state goes to a checkpoint or a search. Returns true if they are the first that wait for [`History::write`].
    pub fn collect(&self, replica: &mut Replica) -> bool {
        if replica.order().is_log_only() {
            return false;
        }
        let (batches, applied) = replica.take_history();
        let (order, mut inbox) = (replica.order(), self.inbox());
        inbox.outages.observe(replica);
        if inbox.first_current.is_none() && order.is_caught_up() && order.hears_majority() {
            inbox.first_current = Some(order.applied_time());
        }
        drop(inbox);
        self.accept(batches, applied, replica.used_bytes() as u64)
    }

    fn accept(&self, batches: Vec<Batch>, applied: Time, data_bytes: u64) -> bool {
        let inbox = &mut *self.inbox();
        let was_idle = inbox.bytes == 0;
        let ends = [inbox.applied].into_iter().chain(batches.iter().map(|it| it.through));
        let starts = batches.iter().map(|it| it.after).chain([applied]);
        let leaps = ends.zip(starts).filter(|(end, start)| end < start);
        inbox.unbroken_since = leaps.map(|it| it.1).fold(inbox.unbroken_since, Time::max);
        (inbox.applied, inbox.data_bytes) = (applied, data_bytes);
        for batch in batches {
            match inbox.batches.last_mut() {
                Some(last) if batch.bytes() == 0 && last.through == batch.after => {
                    last.through = batch.through;
                }
                _ if inbox.bytes >= WAITING_BYTES_MAX => {
                    inbox.status.dropped_bytes += batch.bytes() as u64;
                }
                _ => {
                    inbox.bytes += batch.bytes();
                    inbox.batches.push(batch);
                }
            }
        }
        was_idle && inbox.bytes > 0
    }

    /// As of the last write. This does not touch the disk either.
    pub fn status(&self) -> Status {
        self.inbox().status
    }

    /// Writes the records that wait. Those that an error hits are dropped, and the history can go on.
    pub fn write(&self) -> io::Result<()> {
        let files = &mut *self.files();
        let (batches, needed_bytes, first_current) = {
            let inbox = &mut *self.inbox();
            (inbox.bytes, files.own().through) = (0, files.own().through.max(inbox.applied));
            let needed_bytes = inbox.data_bytes + inbox.neighbours_bytes;
            (std::mem::take(&mut inbox.batches), needed_bytes, inbox.first_current)
        };
        let (mut outcome, mut dropped_bytes) = (self.limit(files, needed_bytes), 0);
        if let Some(time) = first_current {
            outcome = outcome.and(self.undone().end(&self.disk, time));
        }
        for (index, segments) in files.own().series.iter_mut().enumerate() {
            for (span, records) in blocks(&batches, index) {
                if let Err(error) = segments.append(span, &records) {
                    dropped_bytes += records.len() as u64;
                    outcome = Err(error);
                }
            }
        }
        let undone = self.last_undone(Span { after: 0, through: files.own().through.nanos() });
        let whole_after = Series::ALL.map(|series| {
            let gaps = files
                .iter()
                .flat_map(|(_, it)| it.series[series as usize].gaps(it.through.nanos()));
            Time::from_nanos(gaps.chain(undone).map(|gap| gap.through).max().unwrap_or(0))
        });
        let (bytes, legacies) = (files.bytes(), files.legacies().count());
        let status = &mut self.inbox().status;
        dropped_bytes += status.dropped_bytes;
        *status = Status { bytes, whole_after, dropped_bytes, legacies };
        outcome
    }

    /// Makes every collected record durable. Call it before a checkpoint is saved. That may go ahead after
    /// an error, which costs no more than a gap.
    pub fn sync(&self) -> io::Result<()> {
        let written = self.write();
        self.files().sync().and(written)
    }

    /// Begins to keep a closed shard's records. They are one gap, until [`History::fill_from`] has copied them.
    pub fn adopt(&self, legacy: Legacy) -> io::Result<()> {
        self.files().adopt(&self.disk, legacy)?;
        self.write()
    }

    /// The gaps that are worth filling, newest first within each series.
    pub fn wants(&self) -> Vec<Want> {
        let mut wants = Vec::new();
        for (legacy, records) in self.files().iter() {
            for (series, segments) in (0..).zip(&records.series) {
                let mut gaps = segments.gaps(records.through.nanos());
                // What is older than all that a full series has would only be pushed out again.
                gaps.retain(|gap| gap.after > 0 || segments.has_room());
                wants.extend(gaps.into_iter().map(|span| Want { legacy, series, span }));
            }
        }
        wants
    }

    /// Present if the replica has skipped the log up to this time, and [`History::note_copied`] has yet to be told so.
    /// Until then its peers may have records that it lacks.
    pub fn uncopied(&self) -> Option<Time> {
        let inbox = self.inbox();
        Some(inbox.unbroken_since).filter(|&it| it > inbox.copied_through)
    }

    pub fn note_copied(&self, through: Time) {
        self.inbox().copied_through = through;
    }

    /// Copies all that one peer has of the gaps. `ask` calls that peer's [`History::lend`].
    pub fn fill_from(
        &self,
        mut ask: impl FnMut(Want) -> io::Result<Option<Part>>,
    ) -> io::Result<()> {
        // Wants come by source and series, and then newest first.
        let place = |want: &Want, time| Some((want.legacy, want.series, Reverse(time)));
        let mut next = None;
        while let Some(want) =
            self.wants().into_iter().find(|it| place(it, it.span.through) >= next)
        {
            let part = ask(want)?;
            next = place(&want, part.as_ref().map_or(want.span, |part| part.span).after);
            if let Some(part) = part
                && let Some(records) = self.files().of(want.legacy)
            {
                let segments = &mut records.series[want.series as usize];
                segments.fill(part).and_then(|()| segments.sync())?;
            }
        }
        Ok(())
    }

    /// The latest part that this replica has of a peer's gap.
    pub fn lend(&self, want: Want) -> Option<Part> {
        // What cannot be written is a gap here too, and so is not lent.
        let _ = self.write();
        let (series, mut span) = (*Series::ALL.get(want.series as usize)?, want.span);
        loop {
            let mut part = self.read_last_of((want.legacy, series), span)?;
            match self.last_undone(part.span).filter(|_| want.legacy.is_none()) {
                Some(gap) if gap.through == part.span.through => span.through = gap.after,
                gap => {
                    part.span.after = gap.map_or(part.span.after, |it| it.through);
                    return Some(part);
                }
            }
        }
    }

    fn last_undone(&self, within: Span) -> Option<Span> {
        self.undone().within(within).max_by_key(|it| it.through)
    }

    /// The latest part of a span that can be read.
    fn read_last_of(&self, (source, series): (Source, Series), mut span: Span) -> Option<Part> {
        use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        loop {
            let opened = self.files().of(source)?.series[series as usize].open_last_of(span)?;
            let tried = opened.span;
            match opened.read().map_err(|error| error.kind()) {
                Ok(part) => return Some(part),
                // As a gap it is copied again, even if its file cannot be deleted.
                Err(InvalidData | NotFound | UnexpectedEof) if self.config.is_some() => {
                    let _ = self.files().of(source)?.series[series as usize].discard(tried.through);
                }
                Err(_) => {}
            }
            span.through = tried.after;
        }
    }

    /// Shrinks the history as far as it would take room that the log, the next checkpoint or another replica may need.
    fn limit(&self, files: &mut Files, needed_bytes: u64) -> io::Result<()> {
        let Some(config) = &self.config else { return Ok(()) };
        let Config { size, log_size } = *config.lock().expect("no holder panics");
        let room = self.disk.free_bytes()?.saturating_add(files.bytes());
        let spare = room.saturating_sub(log_size.saturating_add(needed_bytes));
        files.set_limit(size, spare.max(room / SHARE_OF_SMALL_DISK))
    }

    fn inbox(&self) -> MutexGuard<'_, Inbox> {
        self.inbox.lock().expect("no holder panics")
    }

    fn undone(&self) -> MutexGuard<'_, Undone> {
        self.undone.lock().expect("no holder panics")
    }

    fn files(&self) -> MutexGuard<'_, Files> {
        self.files.lock().expect("no holder panics")
    }
}

/// Joins one series of the batches that follow each other with no gap.
fn blocks(batches: &[Batch], series: usize) -> impl Iterator<Item = (Span, Vec<u8>)> {
    let mut batches = batches.iter().peekable();
    std::iter::from_fn(move || {
        let after = batches.peek()?.after;
        let (mut through, mut records) = (after, Vec::new());
        while records.len() < BLOCK_BYTES
            && let Some(batch) = batches.next_if(|it| it.after == through)
        {
            records.extend_from_slice(&batch.series[series]);
            through = batch.through;
        }
        Some((Span { after: after.nanos(), through: through.nanos() }, records))
    })
}
