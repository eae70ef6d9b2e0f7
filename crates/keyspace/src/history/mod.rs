//! The records of a shard's history: every item that leaves a list, set or sorted set.
//!
//! Commands tell a [`Recorder`] what they remove. It charges no meter and changes no reply, so the history is
//! no part of the replicated state. It follows from the log alone, though, so all replicas make the same records.

mod format;
mod recorder;

use cluster::Database;
use timestamp::Time;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use format::records;
pub use recorder::{Batch, Mark, Recorder};

use crate::listing::Contents;
use crate::value::{Entry, Type};
use crate::{Keyspace, Kind, Origin};

/// Each series has files and a bound of its own, so that no flood of records pushes out those of another.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Series {
    /// What lone commands remove, and what expires.
    #[default]
    Commands,
    /// What scripts and transactions remove, except from sorted sets.
    Scripts,
    /// What they remove from sorted sets, as schedulers do, and which items have been settled.
    Schedules,
}

impl Series {
    pub const ALL: [Series; 3] = [Series::Commands, Series::Scripts, Series::Schedules];

    pub fn name(self) -> &'static str {
        ["commands", "scripts", "schedules"][self as usize]
    }
}

/// The kind of request that a command was part of.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Request {
    #[default]
    Command,
    Script,
    Transaction,
}

impl Request {
    const ALL: [Request; 3] = [Request::Command, Request::Script, Request::Transaction];

    pub fn name(self) -> &'static str {
        ["command", "script", "transaction"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Record<'a> {
    /// The stamp of its envelope.
    pub time: Time,
    /// Its place among that envelope's records, in all series together.
    pub index: u32,
    pub unix_ms: u64,
    /// The node that the client was connected to. Empty for an expiry.
    pub node: &'a [u8],
    pub request: Request,
    /// The name of the command, or [`EXPIRED`].
    pub command: &'a [u8],
    pub database: Database,
    pub key: &'a [u8],
    /// The key into which the same command has put the item.
    pub moved_to: Option<&'a [u8]>,
    pub event: Event<'a>,
}

/// What stands for the command when a key has expired.
pub const EXPIRED: &str = "expired";
/// What stands for `WB.TAKE` when it hands out a delayed job for the first time, and when it moves one to the dead list.
/// The key of such a record is a stream, so nothing can be put back there.
pub const TOOK_DELAYED: &str = "wb.take (delayed)";
pub const BURIED: &str = "wb.take (dead)";

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Event<'a> {
    Removed(Origin, &'a [u8]),
    /// So many more items were removed, which are too many to list.
    Unlisted(u64),
    /// Every key of the database was removed.
    #[default]
    Flushed,
    /// An earlier record's item has been put back or dismissed. The number is its [`Record::id`], or, if the
    /// ledger has put it back, its [`removal_hash`]. It then stands for one of the records that share that.
    Settled(u64),
    /// A stream was removed, whose entries are not listed. This shares its index with the next record.
    StreamGone,
}

impl Record<'_> {
    /// Names the record throughout the cluster.
    pub fn id(&self) -> u64 {
        let item = if let Event::Removed(_, item) = self.event { item } else { &[] };
        removal_hash(self.database, self.key, item, self.time).wrapping_add(1 + self.index as u64)
    }
}

/// Covers all that a record shares with an entry of the ledger.
pub fn removal_hash(database: Database, key: &[u8], item: &[u8], time: Time) -> u64 {
    let seed = time.nanos().rotate_left(4) ^ u64::from(database.number());
    xxh3_64_with_seed(item, xxh3_64_with_seed(key, seed))
}

/// The two numbers by which an [`Event::Settled`] can name the record with this id and index.
pub fn settlement_names(id: u64, index: u32) -> [u64; 2] {
    [id, id.wrapping_sub(1 + u64::from(index))]
}

/// A key whose items are looked through, to see which jobs still wait.
pub struct Holder<'a>(&'a Entry);

impl<'a> Holder<'a> {
    pub fn key(&self) -> &'a [u8] {
        self.0.label().key
    }

    pub fn kind(&self) -> Kind {
        self.0.kind()
    }

    pub fn changed(&self) -> Time {
        Time::from_nanos(self.0.label().stamp)
    }

    pub fn items(&self) -> impl Iterator<Item = crate::Name<'a>> + use<'a> {
        self.0.value().items_from(0).map(|(_, item)| item)
    }

    /// Whatever could be a job or its id, in a key of any type: its name and its strings. The fields of a stream's entry
    /// or of a small hash also come joined, since a job may be spread over them.
    pub fn for_each_text(&self, mut visit: impl FnMut(&[u8])) {
        const SMALL_HASH: usize = 128;
        visit(self.key());
        self.items().for_each(|item| visit(&item));
        let mut visit_fields = |strings: &[&[u8]]| {
            strings.iter().for_each(|it| visit(it));
            visit(&strings.join(&b' '));
        };
        match self.0.value().export() {
            Contents::String(value) => visit(value),
            Contents::Hash((..=SMALL_HASH, fields), ..) => {
                visit_fields(&Vec::from_iter(fields.flat_map(|it| [it.0, it.1])));
            }
            Contents::Hash((_, fields), ..) => fields.for_each(|it| visit_fields(&[it.0, it.1])),
            Contents::Stream((_, entries), ..) => {
                entries.for_each(|entry| visit_fields(&Vec::from_iter(entry.strings())));
            }
            _ => {}
        }
    }

    /// Whether it is a stream that no longer has all its entries.
    pub fn has_dropped_entries(&self) -> bool {
        matches!(self.0.value().export(), Contents::Stream((count, _), marks, ..) if marks.added > count as u64)
    }
}

impl Keyspace {
    /// A slot's keys. Those that have expired count until they are freed, since only then are their items recorded.
    pub fn holders(&self, slot: u16) -> impl Iterator<Item = Holder<'_>> {
        self.slot(slot).entries.iter().map(|(_, entry)| Holder(entry))
    }
}
