//! What is asked of one shard's history, and what it answers. A subcommand sends these in `WB.HISTORY`, and
//! nodes pass them on over transfer links.

use std::cmp::Reverse;
use std::collections::HashSet;

use bytes::Bytes;
use cluster::{Config, Database, JobRoute, Permissions, ShardId, SlotSet};
use keyspace::history::{BURIED, TOOK_DELAYED};
use keyspace::{Guard, Meter, Origin};
use order::{Calendar, Time};
use prost::{Message, Oneof};
use wire::LoneTakes;

use super::Span;

/// A gap, as a replica asks a peer for it.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Want {
    #[prost(uint32, tag = "1")]
    pub series: u32,
    #[prost(message, required, tag = "2")]
    pub span: Span,
    /// The gap is in the legacy of the shard with this number.
    #[prost(uint32, optional, tag = "3")]
    pub legacy: Option<u32>,
}

/// The records of a shard that has been closed, which another keeps.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Legacy {
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// When it gave its last slot away.
    #[prost(message, required, tag = "2")]
    pub end: Time,
}

#[derive(Clone, PartialEq, Message)]
pub struct Query {
    #[prost(oneof = "Question", tags = "1, 2, 3, 9, 10, 11, 12")]
    pub question: Option<Question>,
    /// The numbers of the databases to search. Empty for all.
    #[prost(bytes = "vec", tag = "4")]
    pub databases: Vec<u8>,
    /// Only records that are later than `after`, no later than `through`, and younger than `within_ms`.
    #[prost(message, required, tag = "5")]
    pub after: Time,
    #[prost(message, optional, tag = "6")]
    pub through: Option<Time>,
    #[prost(uint64, optional, tag = "7")]
    pub within_ms: Option<u64>,
    /// What the asking user may see. The node that the user has logged in to sets this.
    #[prost(message, optional, tag = "8")]
    pub permissions: Option<Permissions>,
}

#[derive(Clone, PartialEq, Oneof)]
pub enum Question {
    #[prost(message, tag = "1")]
    Find(Find),
    /// Which jobs have been taken from the route's `from` keys?
    #[prost(message, tag = "2")]
    Takes(JobRoute),
    #[prost(message, tag = "3")]
    Trace(Trace),
    /// Which keys, in the route or not, have had items with these identities or likenesses?
    #[prost(message, tag = "9")]
    Sightings(Trace),
    /// Has each replica copy the history of the closed shard with this number, and that one's legacies.
    #[prost(uint32, tag = "10")]
    Inherit(u32),
    /// Which keys have entries in the ledger? The answer is a page that begins no earlier than this qualified key.
    /// Unlike `WB.UNCLAIMED`, it passes over those that its user may not see.
    #[prost(bytes, tag = "11")]
    LedgerKeys(Vec<u8>),
    #[prost(message, tag = "12")]
    LoneTakes(Box<TakesAt>),
}

/// Asks one of the shard's hosts, or a node that is only a gateway, for its [`LoneTakes`] in some slots, which may be any shard's.
#[derive(Clone, PartialEq, Message)]
pub struct TakesAt {
    #[prost(uint32, tag = "1")]
    pub node: u32,
    #[prost(message, required, tag = "2")]
    pub slots: SlotSet,
}

/// Asks for the removals that meet every condition that is not empty.
#[derive(Clone, PartialEq, Message)]
pub struct Find {
    /// Patterns, one of which the key must fit.
    #[prost(bytes = "vec", repeated, tag = "1")]
    pub keys: Vec<Vec<u8>>,
    #[prost(bytes = "vec", tag = "2")]
    pub text: Vec<u8>,
    #[prost(fixed64, repeated, tag = "3")]
    pub ids: Vec<u64>,
    /// The search may end once it has this many.
    #[prost(uint64, tag = "4")]
    pub limit: u64,
    /// Beside those with `ids`, it asks for the equal items that left in the same commits.
    #[prost(bool, tag = "5")]
    pub with_equals: bool,
}

/// Asks when these jobs have left any key of the route, and how often they are in one now.
#[derive(Clone, PartialEq, Message)]
pub struct Trace {
    #[prost(message, required, tag = "1")]
    pub(super) route: JobRoute,
    #[prost(fixed64, repeated, tag = "2")]
    pub(super) jobs: Vec<u64>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Found {
    /// The answer holds as of this order time.
    #[prost(message, required, tag = "1")]
    pub now: Time,
    #[prost(message, required, tag = "2")]
    pub calendar: Calendar,
    /// The replica is out of touch with its shard, so `now` may be long ago.
    #[prost(bool, tag = "3")]
    pub is_behind: bool,
    #[prost(message, required, tag = "4")]
    pub owned: SlotSet,
    /// When the shard last gained or lost a slot.
    #[prost(message, required, tag = "5")]
    pub owned_since: Time,
    /// The spans of which it cannot tell. One that begins at zero is older than all that a series has.
    #[prost(message, repeated, tag = "6")]
    pub gaps: Vec<Span>,
    /// Present if the search had found enough before it came to the records up to this time.
    #[prost(message, optional, tag = "7")]
    pub rest_through: Option<Time>,
    #[prost(message, repeated, tag = "8")]
    pub removals: Vec<Removal>,
    #[prost(message, repeated, tag = "9")]
    pub(super) departures: Vec<Trail>,
    /// The time of each is the last change of the key that has the job.
    #[prost(message, repeated, tag = "10")]
    pub(super) waiting: Vec<Trail>,
    /// See [`keyspace::history::Event::Settled`].
    #[prost(fixed64, repeated, tag = "11")]
    pub(super) settled: Vec<u64>,
    /// `settled` lacks nothing that is later than this.
    #[prost(message, required, tag = "12")]
    pub settled_after: Time,
    /// The replica is waiting to copy some of its gaps, so a peer may know better.
    #[prost(bool, tag = "13")]
    pub awaits_peers: bool,
    /// The ids of the takes that an alarm on this node has found lost, each with the time of its last look.
    #[prost(message, repeated, tag = "14")]
    pub(super) known_lost: Vec<Trail>,
    #[prost(message, repeated, tag = "15")]
    pub(super) sightings: Vec<Sighting>,
    /// The legacies that were searched too. Another shard may keep the same, so a record can be in two answers.
    #[prost(message, repeated, tag = "16")]
    pub legacies: Vec<Legacy>,
    /// The numbers of all shards that it knows to be closed.
    #[prost(uint32, repeated, tag = "17")]
    pub closed: Vec<u32>,
    /// The streams that are gone, or have changed and have dropped entries, of which there is no record. In the answer to a
    /// [`Question::Trace`], all streams of the route that have changed.
    #[prost(bytes = "bytes", repeated, tag = "18")]
    pub(super) trimmed_streams: Vec<Bytes>,
    /// `settled` again, in the form that release 0.2.0 lacks.
    #[prost(message, repeated, tag = "19")]
    pub(super) notes: Vec<Note>,
    #[prost(message, repeated, tag = "20")]
    pub ledger_keys: Vec<LedgerKey>,
    /// When it has missed a peer. Only the answers to [`Trace`] and [`TakesAt`] have these.
    #[prost(message, repeated, tag = "21")]
    pub(super) outages: Vec<Span>,
    #[prost(message, repeated, tag = "22")]
    pub lone_takes: Vec<LoneTakes>,
    /// Its shard knows [`wire::Once::id_to_settle_as_of`].
    #[prost(bool, tag = "23")]
    pub dates_put_backs: bool,
}

/// A [`keyspace::history::Event::Settled`], and the id of its own record.
#[derive(Clone, Copy, PartialEq, Message)]
pub(super) struct Note {
    #[prost(fixed64, tag = "1")]
    pub name: u64,
    #[prost(fixed64, tag = "2")]
    pub id: u64,
}

/// A [qualified](Database::qualify) key, and how many entries the ledger has for it.
#[derive(Clone, PartialEq, Message)]
pub struct LedgerKey {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(uint64, tag = "2")]
    pub entries: u64,
}

impl Query {
    /// Its answer has no records, and tells only of the shard.
    pub fn for_nothing() -> Query {
        let question = Some(Question::Find(Find::default()));
        Query { question, after: Time::MAX, ..Query::default() }
    }

    /// Asks for earlier and earlier pages, until it has as many removals as its [`Find`] wants.
    pub fn find_all<E>(&self, ask: impl Fn(&Query) -> Result<Found, E>) -> Result<Found, E> {
        let limit = if let Some(Question::Find(find)) = &self.question { find.limit } else { 0 };
        let mut all = ask(self)?;
        while all.rest_through.is_some() && (all.removals.len() as u64) < limit {
            all.add_earlier(ask(&Query { through: all.rest_through, ..self.clone() })?);
        }
        Ok(all)
    }

    /// Whether it asks about the database, and its user may see that.
    pub(super) fn has_database(&self, database: Database) -> bool {
        let Query { databases, permissions, .. } = self;
        (databases.is_empty() || databases.contains(&database.number()))
            && permissions.iter().all(|it| it.has_database(database))
    }

    /// A job in a key that the user may not see would pass for lost, so no key of a route may be hidden.
    pub fn check(&self) -> Result<(), String> {
        let Some(permissions) = &self.permissions else { return Ok(()) };
        let mut databases = self.databases.iter().filter_map(|&number| Database::new(number));
        if let Some(database) = databases.find(|&it| !permissions.has_database(it)) {
            return Err(format!("NOPERM this user may not access database {database}"));
        }
        let (Some(Question::Takes(route)) | Some(Question::Trace(Trace { route, .. }))) =
            &self.question
        else {
            return Ok(());
        };
        route.from.iter().chain(&route.into).try_for_each(|pattern| {
            let checked =
                Guard::new(permissions, &Meter::default()).check_key_pattern(pattern.as_bytes());
            checked.map_err(|_| {
                format!("NOPERM this user may not access every key that fits {pattern}")
            })
        })
    }
}

impl Found {
    /// The answer to `TakesAt` of a node that has no replica, and has been running since this time.
    pub fn of_gateway(lone_takes: Vec<LoneTakes>, started: Time) -> Found {
        let outages = vec![Span { after: 0, through: started.nanos() }];
        Found { lone_takes, outages, ..Found::default() }
    }

    /// The slots that none of these answers' shards owns. If there are any, a shard may not have been asked.
    pub fn unowned_slots<'a>(answers: impl Iterator<Item = &'a Found>) -> SlotSet {
        answers.fold(SlotSet::all(), |rest, it| rest.difference(&it.owned))
    }

    /// Present if a shard has been removed, and none of these answers has its legacy. Slots last moved at that time,
    /// so none of its records is later.
    pub fn lack_removed_shard<'a>(
        answers: impl Iterator<Item = &'a Found> + Clone,
        config: &Config,
    ) -> Option<Time> {
        let kept = answers.clone().flat_map(|it| &it.legacies).map(|it| it.shard);
        let kept = HashSet::<u32>::from_iter(kept);
        let is_gone =
            |shard: &u32| !kept.contains(shard) && !config.has_shard(ShardId(*shard as _));
        let lacks = answers.clone().flat_map(|it| &it.closed).any(is_gone);
        answers.map(|it| it.owned_since).max().filter(|_| lacks)
    }

    /// What was removed up to this time may be too old for the history. Absent if nothing is.
    pub fn beginning(&self) -> Option<Time> {
        let leading = self.gaps.iter().filter(|gap| gap.after == 0);
        leading.map(|gap| Time::from_nanos(gap.through)).max()
    }

    /// Takes the answers of one shard's replicas until one is current and lacks nothing that its peers may have.
    /// If none is, it returns the best. Each node's alarm looks at its own times, so what any of them knows is kept.
    pub fn best_of(replicas: impl IntoIterator<Item = Found>) -> Option<Found> {
        let (mut answers, mut known_lost) = (Vec::new(), Vec::new());
        for mut found in replicas {
            known_lost.append(&mut found.known_lost);
            if !found.is_behind && !found.awaits_peers {
                return Some(Found { known_lost, ..found });
            }
            answers.push(found);
        }
        let rank = |it: &Found| {
            (it.is_behind, Reverse(it.legacies.len()), it.whole_after(), it.beginning())
        };
        Some(Found { known_lost, ..answers.into_iter().min_by_key(rank)? })
    }

    /// Adds the answer to the same question for the records up to `rest_through`.
    pub(super) fn add_earlier(&mut self, page: Found) {
        self.removals.extend(page.removals);
        self.departures.extend(page.departures);
        self.settled.extend(page.settled);
        self.notes.extend(page.notes);
        self.gaps.extend(page.gaps);
        self.settled_after = self.settled_after.max(page.settled_after);
        self.is_behind |= page.is_behind;
        self.rest_through = page.rest_through;
    }

    /// The answer lacks nothing that is later than this.
    pub fn whole_after(&self) -> Time {
        Time::from_nanos(self.gaps.iter().map(|gap| gap.through).max().unwrap_or(0))
    }
}

/// A job's trace in one key.
#[derive(Clone, Copy, PartialEq, Message)]
pub(super) struct Trail {
    /// The hash of the job's identity and database.
    #[prost(fixed64, tag = "1")]
    pub job: u64,
    #[prost(message, required, tag = "2")]
    pub time: Time,
    #[prost(uint32, tag = "3")]
    pub index: u32,
    #[prost(fixed64, tag = "4")]
    pub id: u64,
    #[prost(uint32, tag = "5")]
    pub database: u32,
    /// The item lacks the id that the route names, so it stands for itself.
    #[prost(bool, tag = "6")]
    pub lacks_id: bool,
    /// If the same commit takes the job again, that may be this very item, and need not be an equal one.
    #[prost(bool, tag = "7")]
    pub may_be_back_at_once: bool,
    /// It is a take, and nothing tells its job from an equal one.
    #[prost(bool, tag = "8")]
    pub may_have_twin: bool,
    /// For such a take, the fingerprint of the name of its client's node, and the slot of its key.
    #[prost(fixed32, tag = "9")]
    pub node: u32,
    #[prost(uint32, tag = "10")]
    pub slot: u32,
}

/// The time, index and id of a record.
pub(super) type Place = (Time, u32, u64);

impl Trail {
    pub fn place(&self) -> Place {
        (self.time, self.index, self.id)
    }
}

/// An item that has left a key or is in it. In that case its time is the key's last change.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Sighting {
    #[prost(message, required, tag = "1")]
    pub trail: Trail,
    /// The identity or likeness that was asked for.
    #[prost(fixed64, tag = "2")]
    pub name: u64,
    #[prost(bytes = "bytes", tag = "3")]
    pub key: Bytes,
}

/// A [`keyspace::history::Record`] that owns its strings.
#[derive(Clone, PartialEq, Message)]
pub struct Removal {
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    #[prost(message, required, tag = "2")]
    pub time: Time,
    #[prost(uint32, tag = "3")]
    pub index: u32,
    #[prost(uint64, tag = "4")]
    pub unix_ms: u64,
    #[prost(string, tag = "5")]
    pub node: String,
    #[prost(string, tag = "6")]
    pub request: String,
    #[prost(string, tag = "7")]
    pub command: String,
    #[prost(uint32, tag = "8")]
    pub database: u32,
    #[prost(bytes = "bytes", tag = "9")]
    pub key: Bytes,
    #[prost(bytes = "bytes", optional, tag = "10")]
    pub moved_to: Option<Bytes>,
    /// Absent for a flush, and for items that were too many to list.
    #[prost(bytes = "bytes", optional, tag = "11")]
    pub item: Option<Bytes>,
    #[prost(fixed64, tag = "12")]
    pub(super) origin: u64,
    /// How many those were.
    #[prost(uint64, optional, tag = "13")]
    pub unlisted: Option<u64>,
}

impl Removal {
    /// The command that puts the item back where it was. Absent if it has no item, or was in a stream of leases.
    pub fn put_back(&self) -> Option<Vec<Bytes>> {
        if [TOOK_DELAYED, BURIED].contains(&&*self.command) {
            return None;
        }
        let (origin, item) = (Origin::from_code(self.origin), self.item.clone()?);
        Some(origin.put_back(self.key.clone(), item, self.is_from_left()))
    }

    /// In a record of release 0.2.0, only the command tells.
    pub fn is_from_left(&self) -> bool {
        Origin::from_code(self.origin) != Origin::ListTail && !self.command.contains("rpop")
    }

    /// The item, without the name of its field if it was in a hash.
    pub fn value(&self) -> Option<&[u8]> {
        self.item.as_deref().map(|item| Origin::from_code(self.origin).value(item))
    }
}
