//! Decides which clients to serve: the one wait list and the one timer table of a gateway.

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::ShardId;
use rustc_hash::FxHashMap;

use crate::event::ClientId;
use crate::pipeline::{Rank, Wait};

/// Where one client is on the scheduler's lists.
#[derive(Default)]
struct Entry {
    is_ready: bool,
    timer: Option<Duration>,
    /// The shard that it waits for, and its rank among those that do.
    waiting: Option<(ShardId, Option<Rank>)>,
}

#[derive(Default)]
pub struct Scheduler {
    entries: FxHashMap<ClientId, Entry>,
    ready: Vec<ClientId>,
    timers: BTreeSet<(Duration, ClientId)>,
    waiting: BTreeSet<(ShardId, Option<Rank>, ClientId)>,
    /// How many of those wait for each shard.
    counts: FxHashMap<ShardId, usize>,
    want_round: BTreeSet<ClientId>,
    in_round: Vec<ClientId>,
    /// The clients that wait for a slot to change hands.
    await_move: BTreeSet<ClientId>,
}

impl Scheduler {
    pub fn add(&mut self, id: ClientId) {
        self.entries.insert(id, Entry::default());
        self.wake(id);
    }

    pub fn remove(&mut self, id: ClientId) {
        self.await_move.remove(&id);
        let Some(Entry { timer, waiting, .. }) = self.entries.remove(&id) else { return };
        if let Some(due) = timer {
            self.timers.remove(&(due, id));
        }
        if let Some(place) = waiting {
            self.leave_line(place, id);
        }
    }

    /// Has the client served in the next turn.
    pub fn wake(&mut self, id: ClientId) {
        if self.entries.get_mut(&id).is_some_and(|it| !std::mem::replace(&mut it.is_ready, true)) {
            self.ready.push(id);
        }
    }

    /// Notes what a client that has just been served waits for. With no `rank` it needs no turn, and is served
    /// whenever its shard has news.
    pub fn sleep(&mut self, id: ClientId, wait: Wait, rank: Option<Rank>, timeout: Duration) {
        let entry = self.entries.get_mut(&id).expect("it has just been served");
        entry.is_ready = false;
        let waiting = match wait {
            Wait::Shard(shard) | Wait::TimeBound { shard, .. } => Some((shard, rank)),
            _ => None,
        };
        let waited = std::mem::replace(&mut entry.waiting, waiting);
        if matches!(wait, Wait::Round | Wait::TimeBound { wants_round: true, .. }) {
            self.want_round.insert(id);
        }
        if wait == Wait::Move {
            self.await_move.insert(id);
        } else if !self.await_move.is_empty() {
            self.await_move.remove(&id);
        }
        // An earlier timer is left to fire. That is cheaper than moving it for every command.
        let due = match wait {
            Wait::Until(time) | Wait::Upload(time) | Wait::Entries(time) => time.min(timeout),
            _ => timeout,
        };
        if due < entry.timer.unwrap_or(Duration::MAX) {
            if let Some(later) = entry.timer.replace(due) {
                self.timers.remove(&(later, id));
            }
            self.timers.insert((due, id));
        }
        if waiting != waited {
            waited.into_iter().for_each(|place| self.leave_line(place, id));
            if let Some((shard, rank)) = waiting {
                self.waiting.insert((shard, rank, id));
                *self.counts.entry(shard).or_default() += 1;
            }
        }
    }

    /// The client is not served now, though it was ready.
    pub fn pass_over(&mut self, id: ClientId) {
        self.entries.get_mut(&id).into_iter().for_each(|entry| entry.is_ready = false);
    }

    pub fn fire_timers(&mut self, now: Duration) {
        while let Some(&(_, id)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.pop_first();
            self.entries.get_mut(&id).expect("a timer has its client").timer = None;
            self.wake(id);
        }
    }

    pub fn count_waiters(&self, shard: ShardId) -> usize {
        self.counts.get(&shard).copied().unwrap_or(0)
    }

    fn leave_line(&mut self, (shard, rank): (ShardId, Option<Rank>), id: ClientId) {
        self.waiting.remove(&(shard, rank, id));
        *self.counts.entry(shard).or_default() -= 1;
    }

    pub fn is_waiting_for(&self, shard: ShardId) -> bool {
        self.waiters_of(shard).next().is_some()
    }

    /// Wakes the clients that wait for any shard, since they may need another now.
    pub fn wake_all_waiters(&mut self) {
        self.waiting.clone().into_iter().for_each(|(_, _, id)| self.wake(id));
    }

    pub fn is_waiting_for_move(&self) -> bool {
        !self.await_move.is_empty()
    }

    pub fn wake_for_move(&mut self) {
        self.await_move.clone().into_iter().for_each(|id| self.wake(id));
    }

    /// The clients to serve now. One may be listed twice, so ask [`Scheduler::is_ready`] for each.
    pub fn take_ready(&mut self) -> Vec<ClientId> {
        std::mem::take(&mut self.ready)
    }

    pub fn is_ready(&self, id: ClientId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.is_ready)
    }

    /// Makes the clients that want a round, and that `joins` accepts, the members of a new one.
    /// That is also told how many want one.
    pub fn start_round(&mut self, mut joins: impl FnMut(ClientId, usize) -> bool) {
        let count = self.want_round.len();
        for id in std::mem::take(&mut self.want_round) {
            // Otherwise something has changed since it asked, and it must find out what.
            if joins(id, count) { self.in_round.push(id) } else { self.wake(id) }
        }
    }

    pub fn end_round(&mut self) -> Vec<ClientId> {
        std::mem::take(&mut self.in_round)
    }

    pub fn next_wake(&self) -> Duration {
        if !self.ready.is_empty() {
            return Duration::ZERO;
        }
        self.timers.first().map_or(Duration::MAX, |&(due, _)| due)
    }

    pub fn check_invariants(&self) {
        let entries = || self.entries.iter();
        assert_eq!(self.timers, entries().filter_map(|(&id, it)| Some((it.timer?, id))).collect());
        let waiting = entries().filter_map(|(&id, it)| it.waiting.map(|it| (it.0, it.1, id)));
        assert_eq!(self.waiting, waiting.collect());
        assert!(entries().all(|(id, entry)| !entry.is_ready || self.ready.contains(id)));
    }

    /// The clients that wait for a shard, line by line, in the order in which to serve them.
    pub fn waiters_of(&self, shard: ShardId) -> impl Iterator<Item = (Option<Rank>, ClientId)> {
        let from = self.waiting.range((shard, None, 0)..);
        from.take_while(move |waiter| waiter.0 == shard).map(|waiter| (waiter.1, waiter.2))
    }
}
