//! A gateway's reads of its own node's replicas, which it runs itself.
//!
//! While it shares a thread with them, a read that has to wait goes by the link, which costs no more. A gateway that has
//! its own thread keeps such a read, so that no number of reads can hold up the replicas' thread.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cluster::ShardId;
use replica::{Attempt, Awaited, Closed, Still, Window};
use wire::{GatewayId, Outlay, Read, Request, Response, StillReplica, Time, Visit, Visited};

use crate::{Link, ToGateway, ToReplica};

/// A read that has waited this long goes to the replica, which knows whether to give it up.
const PATIENCE: Duration = Duration::from_millis(150);
/// So do those that come while so many wait.
const WAITING_MAX: usize = 1 << 16;
/// And those beyond this much work in a turn, in estimated nanoseconds. The replica shares its time fairly.
const TURN_WORK: u64 = 8 << 20;
/// So many reads have their keys loaded together.
const BATCH: usize = 32;

/// Calls [`crate::ReplicaSide::prepare_visit`], or returns `None` if that side is busy.
pub type PrepareVisit<'a> = &'a mut dyn FnMut(ShardId, Time, Duration) -> Option<Arc<Window>>;

struct Waiting {
    link: Link,
    read: Read,
    /// A reading of the clock that was taken after it had arrived.
    arrived: Duration,
}

/// One hosted shard.
#[derive(Default)]
struct Shard {
    window: Option<Arc<Window>>,
    /// The reads that can be attempted, and those that wait for a write or for the horizon.
    ready: VecDeque<Waiting>,
    for_write: BTreeMap<(Time, u64), Waiting>,
    for_horizon: BTreeMap<(Time, u64), Waiting>,
    added: u64,
    /// What the clients wait for that have been told to come back.
    visitors_await: Option<Awaited>,
    /// The highest floor for which the replica is to hurry its horizon.
    hurried: Option<Time>,
    /// Whether this turn has had the replica prepare, and has waited for it in vain.
    has_prepared: bool,
    has_waited: bool,
}

pub struct LocalReads {
    gateway: GatewayId,
    pub has_own_thread: bool,
    shards: BTreeMap<ShardId, Shard>,
    next_review: Duration,
    /// What must be sent to the replicas, and what has been answered in their place.
    pub requests: VecDeque<(Link, ToReplica)>,
    pub answers: Vec<(Link, ToGateway)>,
}

impl LocalReads {
    pub fn new(gateway: GatewayId) -> LocalReads {
        let (shards, next_review, requests, answers) = Default::default();
        let has_own_thread = gateway != GatewayId::FIRST;
        LocalReads { gateway, has_own_thread, shards, next_review, requests, answers }
    }

    /// The gateway has closed its links to any shard that is no longer hosted.
    pub fn set_shards(&mut self, hosted: impl Iterator<Item = ShardId>) {
        let mut known = std::mem::take(&mut self.shards);
        self.shards = hosted.map(|it| (it, known.remove(&it).unwrap_or_default())).collect();
    }

    /// Call it before a turn's visits. Returns whether any client that was told to come back should now.
    pub fn begin_turn(&mut self) -> bool {
        let mut has_news = false;
        for shard in self.shards.values_mut() {
            (shard.has_prepared, shard.has_waited) = (false, false);
            let is_over = |awaited: &mut Awaited| {
                let entered = shard
                    .window
                    .as_ref()
                    .map(|it| it.enter(false, |it, _| it.has_reached(*awaited)));
                !matches!(entered, Some(Ok(false) | Err(Closed::Shut)))
            };
            has_news |= shard.visitors_await.take_if(is_over).is_some();
        }
        has_news
    }

    pub fn visit(
        &mut self,
        now: Duration,
        (id, visit): (ShardId, Visit),
        prepare: PrepareVisit,
    ) -> Option<Visited> {
        let (shard, Visit { floor, arrived, visitor }) = (self.shards.get_mut(&id)?, visit);
        // One preparation serves the whole turn, so that many threads seldom take the replicas' lock.
        let prepared_for = if self.has_own_thread { now } else { arrived };
        let mut may_prepare = !(self.has_own_thread && shard.has_prepared);
        let awaited = loop {
            let entered = shard.enter(self.has_own_thread && !may_prepare, |still, outlay| {
                let horizon = still.floor(floor, arrived)?;
                let awaited = Awaited { horizon, ..Awaited::NOTHING };
                let is_early = !still.has_reached(awaited);
                if !(is_early && may_prepare) {
                    *outlay = visitor(still);
                }
                Some(match still.is_wanted() {
                    _ if is_early => awaited,
                    true => Awaited::OPENING,
                    false => still.awaited_write(),
                })
            });
            match entered {
                Ok(Some(Awaited::NOTHING)) => return Some(Visited::Done),
                Ok(Some(it)) if it == Awaited::OPENING || it.write < Time::MAX => break it,
                _ if std::mem::take(&mut may_prepare) => {
                    shard.prepare(id, (floor, prepared_for), prepare)
                }
                Ok(Some(awaited)) => break awaited,
                Err(Closed::Shut) => break Awaited::OPENING,
                Ok(None) | Err(Closed::Withdrawn) => return None,
            }
        };
        if !self.has_own_thread {
            return Some(Visited::Done);
        }
        shard.note_awaited(awaited);
        shard.visitors_await = Some(shard.visitors_await.map_or(awaited, |it| it.or(awaited)));
        Some(if awaited.write < Time::MAX { Visited::ComeBackForWrites } else { Visited::ComeBack })
    }

    /// Takes a read that the gateway would send on this link. `now` is the time of the turn that made it.
    pub fn take(&mut self, now: Duration, shard: ShardId, link: Link, read: Read) {
        match self.shards.get_mut(&shard).filter(|it| it.len() < WAITING_MAX) {
            Some(shard) => shard.ready.push_back(Waiting { link, read, arrived: now }),
            None => self.requests.push_back((link, ToReplica::Request(Request::Read(read)))),
        }
    }

    /// Attempts the reads that have a chance. `prepare` is absent if the replicas' proofs cannot be used in this turn.
    pub fn attempt(&mut self, now: Duration, mut prepare: Option<PrepareVisit>) {
        let is_review_due = now >= self.next_review;
        if is_review_due {
            self.next_review = now + PATIENCE / 4;
        }
        for (&id, shard) in self.shards.iter_mut().filter(|(_, shard)| shard.len() > 0) {
            let mut passed_on = Vec::new();
            if let Some(prepare) = prepare.as_mut().filter(|_| shard.window.is_none()) {
                shard.prepare(id, (Time::ZERO, now), prepare);
            }
            let window = shard.window.clone().filter(|_| prepare.is_some());
            let entered = window.ok_or(Closed::Withdrawn).and_then(|window| {
                window.enter(!shard.has_waited, |still, outlay| {
                    shard.attempt(still, outlay, &mut self.answers, &mut passed_on)
                })
            });
            shard.has_waited |= entered.is_err();
            let is_withdrawn = entered == Err(Closed::Withdrawn);
            if is_withdrawn || is_review_due {
                shard.give_up(|it| is_withdrawn || now >= it.arrived + PATIENCE, &mut passed_on);
            }
            let request = |it: Waiting| (it.link, ToReplica::Request(Request::Read(it.read)));
            self.requests.extend(passed_on.into_iter().map(request));
        }
    }

    /// Has the replicas wake the gateway for what it awaits. Returns false if it can go on already.
    pub fn wait(&mut self) -> bool {
        let mut must_wait = true;
        for shard in self.shards.values_mut() {
            let (Some(window), awaited) = (&shard.window, shard.awaited()) else { continue };
            if shard.hurried.take().is_some_and(|floor| window.hurry(floor)) {
                self.requests.push_back((Link::OWN, ToReplica::Nudge));
            }
            must_wait &= awaited == Awaited::NOTHING || window.wait(self.gateway, awaited);
        }
        must_wait
    }

    pub fn next_wake(&self) -> Duration {
        if self.shards.values().any(|it| it.len() > 0) { self.next_review } else { Duration::MAX }
    }
}

impl Shard {
    fn len(&self) -> usize {
        self.ready.len() + self.for_write.len() + self.for_horizon.len()
    }

    fn awaited(&self) -> Awaited {
        let lowest =
            |all: &BTreeMap<(Time, u64), _>| all.keys().next().map_or(Time::MAX, |it| it.0);
        let horizon = if self.ready.is_empty() { lowest(&self.for_horizon) } else { Time::ZERO };
        let by_reads = Awaited { write: lowest(&self.for_write), horizon };
        self.visitors_await.map_or(by_reads, |it| it.or(by_reads))
    }

    fn note_awaited(&mut self, Awaited { horizon, .. }: Awaited) {
        if Time::ZERO < horizon && horizon < Time::MAX {
            self.hurried = self.hurried.max(Some(horizon));
        }
    }

    fn prepare(&mut self, id: ShardId, (floor, arrived): (Time, Duration), prepare: PrepareVisit) {
        self.has_prepared = true;
        self.window = prepare(id, floor, arrived).or(self.window.take());
    }

    /// After one wait in vain the turn waits no more, because the replica is then applying much.
    fn enter<R>(
        &mut self,
        is_patient: bool,
        visitor: impl FnOnce(&Still, &mut Outlay) -> R,
    ) -> Result<R, Closed> {
        let is_patient = is_patient && !self.has_waited;
        let entered = self.window.as_ref().ok_or(Closed::Withdrawn)?.enter(is_patient, visitor);
        self.has_waited |= is_patient && entered.is_err();
        entered
    }

    fn attempt(
        &mut self,
        still: &Still,
        outlay: &mut Outlay,
        answers: &mut Vec<(Link, ToGateway)>,
        passed_on: &mut Vec<Waiting>,
    ) {
        let by_write = |write| Awaited { write, ..Awaited::NOTHING };
        let by_horizon = |horizon| Awaited { horizon, ..Awaited::NOTHING };
        let lists: [(_, &dyn Fn(Time) -> Awaited); 2] =
            [(&mut self.for_write, &by_write), (&mut self.for_horizon, &by_horizon)];
        for (list, awaited) in lists {
            while let Some(first) =
                list.first_entry().filter(|it| still.has_reached(awaited(it.key().0)))
            {
                self.ready.push_back(first.remove());
            }
        }
        let mut warm = 0;
        while !still.is_wanted() {
            if warm == 0 && self.ready.len() > 1 {
                still.warm_reads(self.ready.iter().take(BATCH).map(|it| &it.read));
                warm = BATCH;
            }
            warm = warm.saturating_sub(1);
            let Some(waiting) = self.ready.pop_front() else { return };
            let attempt = match outlay.work < TURN_WORK {
                true => still.attempt(&waiting.read, waiting.arrived, outlay),
                false => Attempt::PassedOn,
            };
            match attempt {
                Attempt::Answered(answer) => {
                    answers.push((waiting.link, ToGateway::Response(Response::Answer(answer))));
                }
                Attempt::PassedOn => passed_on.push(waiting),
                Attempt::Waits(awaited) => {
                    self.added += 1;
                    self.note_awaited(awaited);
                    match awaited.write < Time::MAX {
                        true => self.for_write.insert((awaited.write, self.added), waiting),
                        false => self.for_horizon.insert((awaited.horizon, self.added), waiting),
                    };
                }
            }
        }
    }

    fn give_up(&mut self, is_late: impl Fn(&Waiting) -> bool, passed_on: &mut Vec<Waiting>) {
        for list in [&mut self.for_write, &mut self.for_horizon] {
            passed_on.extend(list.extract_if(.., |_, it| is_late(it)).map(|(_, it)| it));
        }
        let (late, others): (VecDeque<_>, _) = self.ready.drain(..).partition(is_late);
        self.ready = others;
        passed_on.extend(late);
    }
}
