//! Finds the shard's busiest queues in a sample of its ops, and follows them. None of this is replicated.
//!
//! A list does not know when its items came. But if so many had come by some time, and fewer have left since, then
//! one of those is still there. That gives the age of the oldest to within a second, if they leave in the order they came.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use cluster::Database;
use keyspace::{Backlog, Group, KeySpec, Kind};
use timestamp::Time;
use wire::Op;

use super::State;
use super::queue_search::QueueSearch;

/// So many queues are followed, and as many more until the next survey.
const FOLLOWED: usize = 16;
/// After these, ever fewer of a second's ops are looked at: about 250 of a million.
const FIRST_SAMPLES: u32 = 16;
/// How many of an op's commands and keys, and of a stream's groups, are looked at.
const PARTS_MAX: usize = 8;
/// Beyond this, every second arrival of the older half is forgotten.
const ARRIVALS_MAX: usize = 512;

/// A list, with its leases if it has any, or one group of a stream, or leases whose list is not known.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct QueueStatus {
    pub database: Database,
    pub key: Bytes,
    pub group: Option<Vec<u8>>,
    pub is_leased: bool,
    pub backlog: Backlog,
    pub dead: Option<usize>,
    /// The items that have left the list in the last second.
    pub per_second: u64,
}

#[derive(Clone, Default)]
pub struct Queues {
    followed: BTreeMap<(Database, Bytes), Followed>,
    /// The ops since the last survey, and the count at which the next is looked at.
    ops: u32,
    next_sample: u32,
    surveyed: Time,
    /// With the time since which the shard has owned the slots that it covers.
    search: Option<(Time, QueueSearch)>,
}

impl Queues {
    pub fn search_again(&mut self) {
        self.search = None;
    }
}

#[derive(Clone, Default)]
struct Followed {
    /// The `taken` and `dead` keys of the last `WB.TAKE`.
    lease_keys: Vec<Bytes>,
    /// About how many ops have named it lately.
    heat: u64,
    removed: u64,
    per_second: u64,
    /// Each with a time by which so many items had come, oldest first.
    arrivals: VecDeque<(Time, u64)>,
}

impl Followed {
    fn note_length(&mut self, length: usize, time: Time) {
        let (removed, arrivals) = (self.removed, &mut self.arrivals);
        while arrivals.pop_front_if(|it| it.1 <= removed || length == 0).is_some() {}
        let came = removed + length as u64;
        if came > arrivals.back().map_or(removed, |it| it.1) {
            arrivals.push_back((time, came));
        }
        if arrivals.len() > ARRIVALS_MAX {
            let mut places = 0..;
            arrivals
                .retain(|_| places.next().is_some_and(|it| it % 2 == 0 || it > ARRIVALS_MAX / 2));
        }
    }
}

impl QueueStatus {
    /// How much it deserves to be shown.
    pub fn weight(&self) -> u64 {
        let Backlog { waiting, taken, delayed, .. } = self.backlog;
        (waiting + taken + delayed + self.dead.unwrap_or(0)) as u64 + self.per_second
    }
}

impl State {
    /// The queues that are followed, the busiest first. `now` is an order time.
    pub fn queues(&self, now: Time) -> Vec<QueueStatus> {
        let owned = self.queues.followed.iter().filter(|(it, _)| self.owns(it.0, &it.1));
        let (now, followed) = (now.max(self.tables.stamp), &self.queues.followed);
        let mut all = Vec::from_iter(owned.flat_map(|it| self.status_of(it, followed, now)));
        all.sort_by_key(|it| std::cmp::Reverse(it.weight()));
        all
    }

    /// Takes a step in the search for queues among the keys that came with a checkpoint or a move. Call it in every turn.
    pub fn search_for_queues(&mut self) {
        let (Queues { followed, search, .. }, since) =
            (&mut self.queues, self.tables.moves.owned_since);
        search.take_if(|it| it.0 != since);
        let (_, search) = search.get_or_insert_with(|| (since, QueueSearch::new(&self.keyspace)));
        for name in search.step(&self.keyspace, FOLLOWED) {
            followed.entry(name).or_default();
        }
    }

    #[inline]
    pub(super) fn sample_queues(&mut self, database: Database, op: &Op) {
        self.queues.ops += 1;
        if self.queues.ops > self.queues.next_sample {
            self.note_queues(database, op);
        }
    }

    #[cold]
    fn note_queues(&mut self, database: Database, op: &Op) {
        let State { queues: Queues { followed, ops, next_sample, .. }, keyspace, tables, .. } =
            self;
        *next_sample = *ops + *ops / FIRST_SAMPLES;
        let copy = |key: &&Bytes| Bytes::copy_from_slice(key);
        for args in op.commands().iter().take(PARTS_MAX) {
            let Some(command) = keyspace::lookup(&args[0]) else { continue };
            let keys = command.keys(args);
            // A take's keys are its lists, then their streams, and then any list of dead jobs.
            let is_take = matches!(command.key_spec, KeySpec::Leases { .. });
            let pairs = if is_take { keys.len() / 2 } else { 0 };
            let is_queue = |&(index, key): &(usize, &&Bytes)| match command.group {
                _ if is_take => index < pairs,
                Group::Scripting => matches!(
                    keyspace.kind_of(&database.qualify(key), tables.stamp),
                    Some(Kind::List | Kind::Stream)
                ),
                group => matches!(group, Group::List | Group::Stream) && *key == keys[0],
            };
            for (index, key) in keys.iter().enumerate().take(PARTS_MAX).filter(is_queue) {
                let name = (database, copy(key));
                if followed.len() < 2 * FOLLOWED || followed.contains_key(&name) {
                    let queue = followed.entry(name).or_default();
                    queue.heat += 1 + u64::from(*ops / FIRST_SAMPLES);
                    if is_take {
                        let others = [&keys[pairs + index]].into_iter().chain(keys.get(2 * pairs));
                        queue.lease_keys = others.map(copy).collect();
                    }
                }
            }
        }
    }

    /// Call it before each envelope. Once a second it counts what has come and gone, and drops the least busy queues.
    pub(super) fn survey_queues(&mut self, time: Time) {
        let (elapsed, stamp) = (time.since(self.queues.surveyed), self.tables.stamp);
        if elapsed.as_secs() == 0 {
            return;
        }
        let Queues { followed, search, .. } = std::mem::take(&mut self.queues);
        let weight = |(name, queue): (&(Database, Bytes), &Followed)| {
            let each = self.status_of((name, queue), &followed, stamp).into_iter();
            each.map(|it| it.weight() + queue.heat).max()
        };
        let weights = Vec::from_iter(followed.iter().map(weight));
        let mut all = Vec::from_iter(weights.into_iter().zip(followed).filter(|it| it.0.is_some()));
        all.sort_by_key(|it| std::cmp::Reverse(it.0));
        let mut followed = BTreeMap::from_iter(all.into_iter().take(FOLLOWED).map(|it| it.1));
        for (database, key, count) in self.history.take_tallies(followed.keys().cloned()) {
            if let Some(queue) = followed.get_mut(&(database, key)) {
                queue.removed += count;
                queue.per_second = (count as f64 / elapsed.as_secs_f64()).round() as u64;
            }
        }
        for ((database, key), queue) in &mut followed {
            queue.note_length(self.keyspace.list_length(*database, key, stamp), stamp);
            queue.heat /= 2;
        }
        self.queues = Queues { followed, search, surveyed: time, ..Queues::default() };
    }

    /// A stream's leases are shown with their list. If none of `all` is known to be that, they are shown by themselves.
    fn status_of(
        &self,
        (&(database, ref key), queue): (&(Database, Bytes), &Followed),
        all: &BTreeMap<(Database, Bytes), Followed>,
        now: Time,
    ) -> Vec<QueueStatus> {
        let blank = QueueStatus { database, key: key.clone(), ..QueueStatus::default() };
        let groups = |key| self.keyspace.backlogs((database, key), now, PARTS_MAX).into_iter();
        if self.keyspace.kind_of(&database.qualify(key), now).is_some_and(|it| it != Kind::List) {
            let has_list = all
                .iter()
                .any(|(name, it)| name.0 == database && it.lease_keys.first() == Some(key));
            let has_jobs = |it: &Backlog| it.taken + it.delayed > 0;
            let shown = groups(key).filter(|it| it.0.is_some() || !has_list && has_jobs(&it.1));
            let status = |(group, backlog): (Option<_>, _)| QueueStatus {
                is_leased: group.is_none(),
                group,
                backlog,
                ..blank.clone()
            };
            return shown.map(status).collect();
        }
        let length = |key: &Bytes| self.keyspace.list_length(database, key, now);
        let leases = queue.lease_keys.first().and_then(|it| groups(it).find(|it| it.0.is_none()));
        let mut backlog = Backlog { waiting: length(key), ..leases.unwrap_or_default().1 };
        let oldest = queue.arrivals.front().map_or(self.tables.stamp, |it| it.0);
        let age = (backlog.waiting > 0).then(|| now.since(oldest).as_millis() as u64);
        backlog.oldest_millis = backlog.oldest_millis.max(age);
        let is_current = |age: Duration| age.as_secs() < 2;
        let per_second =
            if is_current(now.since(self.queues.surveyed)) { queue.per_second } else { 0 };
        let (is_leased, dead) = (!queue.lease_keys.is_empty(), queue.lease_keys.get(1).map(length));
        vec![QueueStatus { is_leased, backlog, dead, per_second, ..blank }]
    }
}
