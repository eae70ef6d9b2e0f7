//! What a blocking write waits for.
//!
//! Nothing waits here. A command that can block answers nil when it has nothing, and its row says what it then needs
//! of which keys. The shard parks it, and runs it again once [`Keyspace::readiness`] says that one need is met.

use std::sync::Arc;

use bytes::Bytes;
use cluster::Database;
use smallvec::SmallVec;
use timestamp::{Calendar, Time};

use crate::access::{Place, Present};
use crate::commands::streams::leases::LEASES;
use crate::keyspace::Keyspace;
use crate::value::{Kind, Stream};

/// Any one of these ends a command's wait. The keys that it needs an item of come first, as in its arguments.
pub type Needs<'a> = SmallVec<[(&'a Bytes, Need); 2]>;

/// The waiters of a key stand in this order. Those in one *line* have the same need, except for its idle time. So if
/// the first of a line is not ready, none of it is, and a change to a key costs the same however many wait.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// That the key is a list or a sorted set, which is never empty.
    Item(Kind),
    /// That the stream has an entry which this group has not been given, or no longer has the group.
    NewEntry(Arc<Bytes>),
    /// That one of the group's pending entries has been idle for so many milliseconds.
    IdleEntry(Arc<Bytes>, u64),
    /// That the stream has a job whose lease or delay is over.
    DueJob,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Readiness {
    /// Running the command would get it a reply, or bring it nearer to one.
    Now,
    /// It will be ready at this date, in Unix milliseconds, unless the key changes first.
    At(u64),
    /// Only a change to the key can make it ready.
    NotYet,
}

impl Need {
    pub const LAST: Need = Need::DueJob;

    /// The need of the last waiter that can stand in this one's line.
    pub fn end_of_line(self) -> Need {
        match self {
            Need::IdleEntry(group, _) => Need::IdleEntry(group, u64::MAX),
            other => other,
        }
    }

    /// The consumer group that it concerns, unless it is a need for an item.
    pub fn group(&self) -> Option<Bytes> {
        match self {
            Need::Item(_) => None,
            Need::NewEntry(group) | Need::IdleEntry(group, _) => Some(Bytes::clone(group)),
            Need::DueJob => Some(Bytes::from_static(LEASES)),
        }
    }

    /// The first need of each line that concerns this group. Those of its consumers are left out if there are none.
    pub fn lines_of(group: Bytes, has_consumers: bool) -> impl Iterator<Item = Need> {
        let due = (group == LEASES).then_some(Need::DueJob);
        let lines = |group: Arc<Bytes>| [Need::NewEntry(group.clone()), Need::IdleEntry(group, 0)];
        has_consumers.then(|| lines(group.into())).into_iter().flatten().chain(due)
    }

    /// Whether time alone can meet it.
    pub fn is_timed(&self) -> bool {
        matches!(self, Need::IdleEntry(..) | Need::DueJob)
    }

    /// The kind, if this is a need for an item.
    #[inline]
    pub fn item(&self) -> Option<Kind> {
        if let Need::Item(kind) = self { Some(*kind) } else { None }
    }
}

impl Keyspace {
    /// The date that a command sees at this order time, in Unix milliseconds.
    pub fn date_at(&self, time: Time) -> u64 {
        Present::new(self, time.nanos()).unix_millis()
    }

    /// An order time before which no command sees this date, unless the calendar steps.
    pub fn time_of_date(&self, date: u64) -> Time {
        let millis = self.calendar().order_millis(date.min(i64::MAX as u64) as i64);
        Time::from_nanos((millis.max(0) as u64).saturating_mul(1_000_000))
    }

    /// The date less the age, whenever the age is not standing still.
    pub fn dating(&self) -> Calendar {
        Calendar::from_millis(self.calendar().millis().saturating_add(self.ageing().dated()))
    }

    /// When a stream's clock shows `due`, as seen at `time`.
    fn when_shown(&self, stream: &Stream, due: u64, time: Time) -> Readiness {
        let present = Present::new(self, time.nanos());
        if due <= stream.now(present) {
            return Readiness::Now;
        }
        let date =
            if stream.tie().is_some() { stream.skew(|| self.dating()).date(due) } else { due };
        Readiness::At(date.max(present.unix_millis() + 1))
    }

    /// Whether a qualified key meets a need at `time`.
    pub fn readiness(&self, qualified: &[u8], need: &Need, time: Time) -> Readiness {
        let (database, key) = Database::of_qualified(qualified);
        let Some(Place { slot, position, .. }) = Place::if_owned(self, database, key) else {
            return Readiness::NotYet;
        };
        let age = self.ageing().measured_at(time.nanos());
        let entry = self.slot(slot).entries.get(position, key);
        let entry = entry.filter(|entry| entry.is_alive(age));
        let group = |name: &[u8]| {
            let stream = entry?.stream().ok()?;
            Some((stream, stream.group(name)?))
        };
        let now_if = |is_met| if is_met { Readiness::Now } else { Readiness::NotYet };
        let first_pending = |name: &[u8]| {
            group(name).and_then(|(stream, group)| Some((stream, group.line().next()?.0)))
        };
        let once_idle = |name: &[u8], idle: u64| match first_pending(name) {
            Some((stream, since)) => self.when_shown(stream, since.saturating_add(idle), time),
            None => Readiness::NotYet,
        };
        match need {
            Need::Item(kind) => now_if(entry.is_some_and(|it| it.kind() == *kind)),
            Need::NewEntry(name) => {
                now_if(group(name).is_none_or(|(it, group)| it.has_news(group)))
            }
            // An entry whose date lies ahead counts as idle for no time.
            Need::IdleEntry(name, 0) => now_if(first_pending(name).is_some()),
            Need::IdleEntry(name, idle) => once_idle(name, *idle),
            Need::DueJob => once_idle(LEASES, 0),
        }
    }
}
