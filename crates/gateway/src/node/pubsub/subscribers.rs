//! All subscribers of this node, and the bounds on what their inboxes may take.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::census::Version;
use super::inbox::{Allowance, Pause};
use super::notice::{Content, Counted, Delivery, Effect, Message, Notice, Part, Pool};
use super::subscriber::{Remnant, Subscriber, SubscriberId};
use crate::event::ClientId;

/// One subscriber's backlog may be this part of the memory that all of them have.
const BACKLOG_SHARE: usize = 8;

/// The work of matching patterns in one turn, in estimated nanoseconds. A subscriber may use a
/// quarter of what the others have left, and always a little. Those that need more queue up, and
/// share as much again.
const TURN_WORK: usize = 500_000;
const LEAST_WORK: usize = 1000;
const LEAST_ALLOTMENT: usize = 20_000;

/// The work that a subscriber may spend on its patterns.
#[derive(Clone, Copy)]
enum Work {
    /// It had this much left in that turn, and gets more in a later one.
    Left {
        turn: u64,
        work: usize,
    },
    /// It has run out, and has none until it comes to the front of the queue.
    Queued,
    Allotted(usize),
}

struct Entry {
    subscriber: Subscriber,
    work: Work,
}

#[derive(Default)]
pub struct Subscribers {
    entries: FxHashMap<ClientId, Entry>,
    lives: u64,
    pool: Pool,
    pool_bytes_max: usize,
    turn: u64,
    turn_work: usize,
    /// Those that wait for more work.
    queue: VecDeque<SubscriberId>,
    /// Those whose next notice waits for the census, by the version that it needs.
    uncounted: BTreeSet<(Version, ClientId)>,
    /// Those that have notices to take.
    woken: Vec<ClientId>,
    /// Those for which more came while their backlogs were full.
    overflowed: BTreeSet<SubscriberId>,
}

impl Subscribers {
    pub fn new(pool_bytes_max: usize) -> Subscribers {
        Subscribers { pool_bytes_max, ..Subscribers::default() }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Some wait for a later turn to go on matching their patterns.
    pub fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn backlog_bytes(&self) -> usize {
        self.pool.bytes()
    }

    #[inline]
    pub fn get(&self, client: ClientId) -> Option<&Subscriber> {
        self.entries.get(&client).map(|entry| &entry.subscriber)
    }

    pub fn get_or_add(&mut self, client: ClientId) -> &mut Subscriber {
        let entry = self.entries.entry(client).or_insert_with(|| {
            self.lives += 1;
            let subscriber = Subscriber::new(SubscriberId { client, life: self.lives });
            Entry { subscriber, work: Work::Left { turn: 0, work: 0 } }
        });
        &mut entry.subscriber
    }

    pub fn clients(&self) -> Vec<ClientId> {
        let mut clients = Vec::from_iter(self.entries.keys().copied());
        clients.sort_unstable();
        clients
    }

    pub fn remove(
        &mut self,
        client: ClientId,
    ) -> Option<(SubscriberId, impl Iterator<Item = Remnant> + Send + use<>)> {
        let Entry { subscriber, .. } = self.entries.remove(&client)?;
        Some((subscriber.id(), subscriber.dissolve(&mut self.pool)))
    }

    /// Adds a reply. If it has to wait for its place among the messages, returns who waits, and the
    /// caller must later call [`Subscribers::release`].
    pub fn answer(
        &mut self,
        client: ClientId,
        content: Content,
        effect: Option<Effect>,
        counted: Counted,
    ) -> Option<SubscriberId> {
        let answer = self.pool.answer(content, effect, counted);
        let backlog_max = self.pool_bytes_max / BACKLOG_SHARE;
        let subscriber = self.get_or_add(client);
        let (id, is_full) = (subscriber.id(), subscriber.backlog_bytes() > backlog_max);
        let must_wait = answer.effect.is_some() || subscriber.pending_changes() > 0;
        if must_wait {
            subscriber.hold(answer);
        } else {
            subscriber.inbox.push(Notice::Answer(Box::new(answer)));
        }
        self.overflowed.extend(is_full.then_some(id));
        must_wait.then_some(id)
    }

    /// See [`Subscriber::release`]. It does nothing if the subscriber has gone.
    pub fn release(&mut self, id: SubscriberId, time: wire::Time, apply: impl FnMut(&Effect)) {
        if find(&mut self.entries, id).is_some_and(|subscriber| subscriber.release(time, apply)) {
            self.woken.push(id.client);
        }
    }

    /// Makes a bundle of the messages, and puts each subscriber's part of it in its inbox.
    pub fn deal(&mut self, messages: &[Message], parts: Vec<(SubscriberId, Part)>) {
        let bundle = self.pool.bundle(messages);
        for (id, part) in parts {
            let Some(subscriber) = find(&mut self.entries, id) else { continue };
            if subscriber.backlog_bytes() > self.pool_bytes_max / BACKLOG_SHARE {
                self.overflowed.insert(id);
            }
            if subscriber.inbox.push(Notice::Messages(self.pool.share(&bundle), part)) {
                self.woken.push(id.client);
            }
        }
        self.pool.free_bundle(bundle);
    }

    /// Takes the subscribers that must go because their own backlogs are too long.
    pub fn take_overflowed(&mut self) -> Vec<ClientId> {
        let ids = std::mem::take(&mut self.overflowed).into_iter();
        ids.filter(|&id| find(&mut self.entries, id).is_some()).map(|id| id.client).collect()
    }

    /// If all backlogs together take too much, lists who has any, the one furthest behind first.
    /// They must go until [`Subscribers::has_room_again`].
    pub fn laggards(&self) -> Vec<ClientId> {
        if self.pool.bytes() <= self.pool_bytes_max {
            return Vec::new();
        }
        let entries = self.entries.iter();
        let mut laggards =
            Vec::from_iter(entries.filter_map(|(&id, it)| Some((it.subscriber.oldest()?, id))));
        laggards.sort_unstable();
        laggards.into_iter().map(|(_, client)| client).collect()
    }

    /// There is a margin, so that the next message does not need another search.
    pub fn has_room_again(&self) -> bool {
        self.pool.bytes() <= self.pool_bytes_max - self.pool_bytes_max / 16
    }

    /// `counted` is the version of the census that all shards have.
    pub fn begin_turn(&mut self, counted: Version) {
        (self.turn, self.turn_work) = (self.turn + 1, TURN_WORK);
        let admitted = self.queue.len().min(TURN_WORK / LEAST_ALLOTMENT);
        for id in self.queue.drain(..admitted) {
            if let Some(entry) =
                self.entries.get_mut(&id.client).filter(|it| it.subscriber.id() == id)
            {
                entry.work = Work::Allotted(TURN_WORK / admitted);
                self.woken.push(id.client);
            }
        }
        while let Some(&(_, client)) = self.uncounted.first().filter(|it| it.0 <= counted) {
            self.uncounted.pop_first();
            self.woken.push(client);
        }
        if self.entries.is_empty() {
            self.uncounted.clear();
        }
    }

    /// See [`super::PubSub::take_notices`].
    pub fn take_batch(
        &mut self,
        now: Duration,
        client: ClientId,
        counted: Version,
        mut write: impl FnMut(Delivery),
    ) -> Duration {
        let Some(Entry { subscriber, work }) = self.entries.get_mut(&client) else {
            return Duration::MAX;
        };
        let allowed = match *work {
            Work::Left { turn, work } if turn == self.turn => work,
            Work::Left { .. } => (self.turn_work / 4).max(LEAST_WORK),
            Work::Queued => 0,
            Work::Allotted(work) => work,
        };
        let mut allowance = Allowance { now, counted, work: allowed };
        let pause = subscriber.inbox.take_batch(&mut allowance, &mut self.pool, &mut write);
        self.turn_work = self.turn_work.saturating_sub(allowed - allowance.work);
        *work = match (*work, &pause) {
            (Work::Queued, _) => Work::Queued,
            (_, Pause::OutOfWork) => {
                self.queue.push_back(subscriber.id());
                Work::Queued
            }
            _ => Work::Left { turn: self.turn, work: allowance.work },
        };
        if subscriber.is_done() {
            self.entries.remove(&client);
        }
        match pause {
            Pause::Empty | Pause::BatchIsFull | Pause::OutOfWork => Duration::MAX,
            Pause::Uncounted(Counted { version, or_at }) => {
                self.uncounted.insert((version, client));
                or_at
            }
        }
    }

    pub fn take_woken(&mut self) -> impl Iterator<Item = ClientId> {
        self.woken.drain(..)
    }
}

fn find(entries: &mut FxHashMap<ClientId, Entry>, id: SubscriberId) -> Option<&mut Subscriber> {
    entries.get_mut(&id.client).map(|entry| &mut entry.subscriber).filter(|it| it.id() == id)
}
