//! How much work a queue holds, for the operator. No reply depends on this.

use cluster::Database;
use timestamp::Time;

use crate::access::Reader;
use crate::commands::streams::leases::{LATER, LEASES};
use crate::value::{ConsumerGroup, Stream};
use crate::{Keyspace, Meter, StreamId};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Backlog {
    pub waiting: usize,
    /// Those that a worker has, and has not finished.
    pub taken: usize,
    pub delayed: usize,
    /// For how many milliseconds the oldest job has waited, if that is known.
    pub oldest_millis: Option<u64>,
}

impl Keyspace {
    /// Zero unless the key holds a list.
    pub fn list_length(&self, database: Database, key: &[u8], time: Time) -> usize {
        let meter = Meter::default();
        let entry = Reader::new(self, database, time.nanos(), 0, &meter).get(key).ok().flatten();
        entry.and_then(|it| it.list().ok()).map_or(0, |it| it.len())
    }

    /// The backlogs of a stream's first so many groups. That of its leases has no name.
    pub fn backlogs(
        &self,
        (database, key): (Database, &[u8]),
        time: Time,
        most: usize,
    ) -> Vec<(Option<Vec<u8>>, Backlog)> {
        let (meter, now) = (Meter::default(), self.date_at(time));
        let entry = Reader::new(self, database, time.nanos(), 0, &meter).get(key).ok().flatten();
        let Some(stream) = entry.and_then(|it| it.stream().ok()) else { return Vec::new() };
        let each = stream.groups().take(most).map(|(name, group)| match name {
            LEASES => (None, of_leases(group, now)),
            _ => (Some(name.into()), of_group(stream, group, now, &meter)),
        });
        each.collect()
    }
}

/// A job waits from when its lease or its delay is over.
fn of_leases(group: &ConsumerGroup, now: u64) -> Backlog {
    let delayed = group.consumer(LATER).map_or(0, |it| it.pending_count());
    let oldest_millis = group.line().next().and_then(|(due, _)| now.checked_sub(due));
    Backlog { waiting: 0, taken: group.pending_count() - delayed, delayed, oldest_millis }
}

/// An entry is as old as its id says, until it is acknowledged.
fn of_group(stream: &Stream, group: &ConsumerGroup, now: u64, meter: &Meter) -> Backlog {
    let next = group.cursor.last_id.next().unwrap_or(StreamId::MAX);
    let unread = || stream.ascending(next, StreamId::MAX, meter).next().map(|it| it.id());
    let oldest = group.pending_span().map(|[first, _]| first).or_else(unread);
    Backlog {
        waiting: stream.len() - stream.rank(next),
        taken: group.pending_count(),
        delayed: 0,
        // An id that its producer has chosen may be no date.
        oldest_millis: oldest
            .and_then(|it| now.checked_sub(it.millis()))
            .filter(|&it| it < now / 2),
    }
}
