//! Finds the verdicts of [requests that commit in all their slots at once](crate::pipeline), has their intents settled,
//! and then has their pledges dropped.
//!
//! It works for its own pipelines, for the takes that have been promised a job, and for replicas. It may give anything
//! up, since the replicas have all that is overdue judged again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use cluster::{ShardId, slot_of};
use level::Level;
use resp::Protocol;
use wire::holds::{AttemptId, Step, from_reply, to_reply};
use wire::intents::{
    Ask, Case, Discard, Judge, Judged, Pact, PartId, Pledge, Pledged, Promise, Ruling, Settle,
};
use wire::{
    ERRAND_LIFE, ErrandResult, OpId, Read, Request, Time, fingerprint, fingerprint_of_slot,
};

use super::releaser::open_owner;
use crate::event::ReplicaId;
use crate::shards::{Answer, Completion, Ending, Handle, ShardResult, Shards, Ticket, Write};

/// A pledge counts for this long. It is also kept for as long after its settling, for the reads that may still ask.
const LIFE: Duration = Level::OF_THIS_BUILD.lifetimes().hold();

/// Pledges are dropped in bunches of this span.
const DISCARD_EVERY: Duration = Duration::from_millis(200);

/// A commit that ends only leases waits so long for the worker's next request, and so do discards. In a large fleet a
/// gateway seldom has two jobs at once, so each would otherwise cost the queue's replica a batch and two packets.
const LINGER: Duration = Duration::from_millis(30);

/// An op takes no more requests once it names this many slots.
const SLOTS_MAX: usize = 512;

/// Beyond this many, the replicas' errands are dropped.
const TASKS_MAX: usize = 1 << 16;

/// A take that has its job if the request commits.
pub struct Promised {
    pub shard: ShardId,
    pub ticket: Ticket,
    pub op: OpId,
    /// That of the decision.
    pub time: Time,
    pub promise: Promise,
}

/// Who wants the verdicts of an inquiry.
enum Asker {
    Read {
        from: ReplicaId,
        id: u64,
        is_stale: bool,
    },
    Overdue,
    /// One for each case.
    Takes(Vec<Promised>),
}

struct Inquiry {
    asker: Asker,
    cases: Vec<Case>,
    time: Time,
    found: BTreeMap<(AttemptId, u16), Time>,
    unanswered: usize,
    /// No pledge up to this time is missing. It is below `time` only for a stale read.
    known_through: Time,
    has_failed: bool,
}

/// A verdict that is being taken to its slots.
struct Settling {
    ending: Ending,
    unsent: Vec<u16>,
    unanswered: usize,
    /// The times of the first and the last op that has settled it.
    settled: Option<(Time, Time)>,
    /// A replica has asked for it, and will go on asking until its pledges are gone.
    is_overdue: bool,
    deadline: Duration,
}

/// A request whose pledges are no longer needed.
struct Settled {
    pact: Pact,
    times: (Time, Time),
    due: Duration,
}

enum Task {
    Ask(u64, Vec<PartId>),
    Settle(Vec<PartId>),
    /// Nothing depends on its result.
    Other,
}

struct Sent {
    task: Task,
    op: Bytes,
    shard: ShardId,
    handle: Handle,
    deadline: Duration,
}

#[derive(Default)]
pub struct Arbiter {
    promised: Vec<Promised>,
    inquiries: BTreeMap<u64, Inquiry>,
    /// The overdue requests that are being asked about.
    overdue: BTreeSet<AttemptId>,
    settlings: BTreeMap<AttemptId, Settling>,
    /// The settlings that have slots to send to.
    unsent: BTreeSet<AttemptId>,
    settled: VecDeque<Settled>,
    sent: BTreeMap<u64, Sent>,
    last_number: u64,
    answers: Vec<(Promised, Answer)>,
}

/// The shards that must be asked about this case. Cases that differ in those go apart, so that a dead one holds up no others.
fn shards_of(case: &Case, shards: &Shards) -> BTreeSet<ShardId> {
    unknown_slots(case).map(|it| shards.map().owner(it)).collect()
}

fn unknown_slots(case: &Case) -> impl Iterator<Item = u16> {
    case.pact.deciding_slots().filter(|&it| case.pledged(it).is_none())
}

/// Groups a request's slots by their shards.
fn parts_of(
    id: AttemptId,
    slots: impl Iterator<Item = (ShardId, u16)>,
) -> impl Iterator<Item = (ShardId, PartId)> {
    let mut slots = Vec::from_iter(slots);
    slots.sort_unstable();
    let part = |it: &[(ShardId, u16)]| (it[0].0, PartId::new(id, it.iter().map(|it| it.1)));
    Vec::from_iter(slots.chunk_by(|a, b| a.0 == b.0).map(part)).into_iter()
}

/// Takes as many from the end as go in one op.
fn fill_op<T>(all: &mut Vec<T>, part_of: impl Fn(&T) -> &PartId) -> Vec<T> {
    let mut slots = 0;
    let has_room = |it: &&T| {
        let before = slots;
        slots += part_of(it).slots.len();
        before < SLOTS_MAX
    };
    let count = all.iter().rev().take_while(has_room).count();
    all.split_off(all.len() - count)
}

/// A read that finds an intent must know that it was not settled by the read's time. So the op names all that a verdict
/// changes: its keys if they are known, and otherwise its slots.
fn fingerprints_of(ending: &Ending, part: &PartId) -> Vec<u32> {
    let is_unnamed = |&slot: &u16| ending.keys.is_empty() || slot == ending.pact.anchor();
    let keys = ending.keys.iter().filter(|it| part.has(slot_of(it))).map(|it| fingerprint(it));
    part.slots().filter(is_unnamed).map(fingerprint_of_slot).chain(keys).collect()
}

/// Whether the verdict releases no key in these slots, and sends no take back to its line.
fn ends_only_leases(ending: &Ending, part: &PartId) -> bool {
    let anchor = ending.pact.anchor();
    ending.committed.is_some()
        && part.slots().eq([anchor])
        && ending.keys.iter().filter(|it| slot_of(it) == anchor).count() <= 1
}

impl Arbiter {
    pub fn is_idle(&self) -> bool {
        self.settlings.is_empty()
    }

    pub fn accept_promise(&mut self, promised: Promised) {
        self.promised.push(promised);
    }

    /// Takes a replica's errand with this id.
    pub fn accept(
        &mut self,
        now: Duration,
        from: ReplicaId,
        id: u64,
        judge: Judge,
        shards: &mut Shards,
    ) {
        let Judge { cases, time, stale_floor, settles } = judge;
        if self.sent.len() + self.settlings.len() >= TASKS_MAX {
            return;
        } else if !settles {
            let asker = Asker::Read { from, id, is_stale: stale_floor.is_some() };
            return self.inquire(now, asker, cases, (time, stale_floor), shards);
        }
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for case in cases {
            if !self.settlings.contains_key(&case.pact.id) && self.overdue.insert(case.pact.id) {
                groups.entry(shards_of(&case, shards)).or_default().push(case);
            }
        }
        for cases in groups.into_values() {
            self.inquire(now, Asker::Overdue, cases, (time, None), shards);
        }
    }

    /// Takes the pipelines' verdicts, and sends all that can go.
    #[inline]
    pub fn advance(&mut self, now: Duration, shards: &mut Shards) {
        if !self.promised.is_empty() {
            self.ask_about_promises(now, shards);
        }
        for ending in std::mem::take(&mut shards.endings) {
            self.begin_settling(now, ending, false);
        }
        if !self.unsent.is_empty() {
            self.send_rulings(now, shards);
        }
        if self.settled.front().is_some_and(|it| now >= it.due + DISCARD_EVERY) {
            self.discard(now, shards);
        }
    }

    /// Gives up what has taken too long.
    pub fn tick(&mut self, now: Duration, shards: &mut Shards) {
        while let Some((&number, sent)) = self.sent.first_key_value()
            && now >= sent.deadline
        {
            shards.get_mut(sent.shard).abandon(sent.handle);
            self.take_result(now, number, ShardResult::Unanswerable, shards);
        }
    }

    pub fn op_to_resend(&self, number: u64) -> Option<Bytes> {
        self.sent.get(&number).map(|sent| sent.op.clone())
    }

    /// The takes whose jobs have committed, unless their last outcomes have come first.
    pub fn take_answers(&mut self, shards: &Shards) -> Vec<(ShardId, Completion)> {
        let answers =
            self.answers.drain(..).filter(|(it, _)| shards.get(it.shard).is_parked(it.op));
        let complete = |(Promised { shard, ticket, .. }, answer)| {
            (shard, Completion::new(ticket, ShardResult::Answered(answer)))
        };
        answers.map(complete).collect()
    }

    pub fn take_result(
        &mut self,
        now: Duration,
        number: u64,
        result: ShardResult,
        shards: &mut Shards,
    ) {
        let Some(Sent { task, .. }) = self.sent.remove(&number) else { return };
        let answer = if let ShardResult::Answered(answer) = result { Some(answer) } else { None };
        match task {
            Task::Ask(number, parts) => {
                let inquiry = self.inquiries.get_mut(&number).expect("it outlasts its questions");
                inquiry.take_answer(parts, answer);
                if inquiry.unanswered == 0 {
                    self.conclude(now, number, shards);
                }
            }
            Task::Settle(parts) => {
                let time = answer.filter(|it| it.reply.starts_with(b"+")).map(|it| it.time);
                parts.into_iter().for_each(|part| self.note_settled(now, part, time));
            }
            Task::Other => {}
        }
    }

    fn ask_about_promises(&mut self, now: Duration, shards: &mut Shards) {
        let mut groups = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for promised in std::mem::take(&mut self.promised) {
            let pact = promised.promise.pact.clone();
            let pledges = vec![Pledge { slot: pact.slots[0], time: promised.time }];
            let case = Case { pact, pledges };
            let (cases, takes) = groups.entry(shards_of(&case, shards)).or_default();
            cases.push(case);
            takes.push(promised);
        }
        for (cases, takes) in groups.into_values() {
            let time = takes.iter().map(|it| it.time).max().unwrap_or_default();
            self.inquire(now, Asker::Takes(takes), cases, (time, None), shards);
        }
    }

    fn inquire(
        &mut self,
        now: Duration,
        asker: Asker,
        cases: Vec<Case>,
        (time, stale_floor): (Time, Option<Time>),
        shards: &mut Shards,
    ) {
        let (found, mut questions) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for case in &cases {
            let slots = unknown_slots(case).map(|it| (shards.map().owner(it), it));
            for (shard, part) in parts_of(case.pact.id, slots) {
                questions.entry(shard).or_default().push(part);
            }
        }
        let (number, unanswered) = (self.next_number(), questions.len());
        let inquiry = Inquiry {
            asker,
            cases,
            time,
            found,
            unanswered,
            known_through: time,
            has_failed: false,
        };
        self.inquiries.insert(number, inquiry);
        for (shard, parts) in questions {
            let op = Step::Ask(Ask { parts: parts.clone() }).into_op();
            // It asks about a time that its asker has fixed, so it needs neither clocks nor a quorum.
            let (floor, as_of) = (time, Some(time));
            let read = Read {
                op: op.clone(),
                floor,
                as_of,
                is_repeat: true,
                stale_floor,
                ..Read::default()
            };
            let own = self.next_number();
            let handle = shards.read(now, shard, Ticket::Arbiter(own), read, false);
            let (task, deadline) = (Task::Ask(number, parts), now + ERRAND_LIFE);
            self.sent.insert(own, Sent { task, op, shard, handle, deadline });
        }
        if unanswered == 0 {
            self.conclude(now, number, shards);
        }
    }

    /// A request is decided by the time of an overdue errand or of a promise, so one that has not committed never will.
    /// A pledge that has been dropped makes it look so too, but then no intent is left for that verdict to end.
    fn conclude(&mut self, now: Duration, number: u64, shards: &mut Shards) {
        let Inquiry { asker, cases, time: as_of, found, known_through, has_failed, .. } =
            self.inquiries.remove(&number).expect("it has been asked");
        let verdict = |case: &Case| {
            let pledge_of = |slot| case.pledged(slot).or(found.get(&(case.pact.id, slot)).copied());
            case.pact.commit_time(LIFE, pledge_of)
        };
        let is_overdue = matches!(asker, Asker::Overdue);
        let takes = match asker {
            Asker::Read { from, id, .. } => {
                for case in cases.iter().filter(|it| it.pact.is_firm && !has_failed) {
                    verdict(case)
                        .into_iter()
                        .for_each(|it| self.settle_ahead(now, case, it, shards));
                }
                let times = cases.iter().map(|it| verdict(it).unwrap_or_default()).collect();
                let mut reply = Vec::new();
                to_reply(&Judged { times, as_of: known_through })
                    .encode(Protocol::Resp2, &mut reply);
                let reply = (!has_failed).then(|| reply.into());
                return shards.send(from, Request::ErrandResult(ErrandResult { id, reply }));
            }
            Asker::Overdue => {
                cases.iter().for_each(|it| _ = self.overdue.remove(&it.pact.id));
                Vec::new()
            }
            Asker::Takes(takes) => takes,
        };
        let mut takes = takes.into_iter();
        for case in cases.into_iter().filter(|_| !has_failed) {
            let (committed, pact) = (verdict(&case), case.pact);
            if let Some(take) = takes.next().filter(|_| committed.is_some()) {
                let (Promise { reply, leases, .. }, time) = (take.promise.clone(), take.time);
                let (receipt, removed, leases) = (None, None, Some(Box::new(leases)));
                self.answers.push((
                    take,
                    Answer { reply, time, valid_until: time, receipt, removed, leases },
                ));
            }
            let as_of = as_of.max(committed.unwrap_or_default());
            self.begin_settling(
                now,
                Ending { pact, committed, as_of, keys: Vec::new() },
                is_overdue,
            );
        }
    }

    /// A worker can get a job before its producer's gateway has the verdict. So its read of the job's hash settles that
    /// slot, or its booking would find the key held.
    fn settle_ahead(&mut self, now: Duration, case: &Case, time: Time, shards: &mut Shards) {
        for slot in case.pledges.iter().map(Pledge::slot) {
            let Some(shard) = open_owner(now, slot, time, shards) else { continue };
            let part = PartId::new(case.pact.id, [slot]);
            let rulings = vec![Ruling { part, committed: Some(time), as_of: time }];
            let (step, keys) = (Step::Settle(Settle { rulings }), [fingerprint_of_slot(slot)]);
            self.write((now, true), shard, (Task::Other, step), (&keys, time), shards);
        }
    }

    fn begin_settling(&mut self, now: Duration, ending: Ending, is_overdue: bool) {
        let (id, unsent) = (ending.pact.id, ending.pact.slots_with_intents());
        let deadline = now + ERRAND_LIFE;
        self.settlings.entry(id).or_insert_with(|| {
            self.unsent.insert(id);
            Settling { ending, unsent, unanswered: 0, settled: None, is_overdue, deadline }
        });
    }

    fn send_rulings(&mut self, now: Duration, shards: &mut Shards) {
        let (mut by_shard, mut awaited) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for id in std::mem::take(&mut self.unsent) {
            let Some(settling) = self.settlings.get_mut(&id) else { continue };
            if now >= settling.deadline {
                if settling.unanswered == 0 {
                    self.settlings.remove(&id);
                }
                continue;
            }
            let Ending { committed, as_of, .. } = settling.ending;
            let mut open = Vec::new();
            settling.unsent.retain(|&slot| {
                open_owner(now, slot, as_of, shards).inspect(|&it| open.push((it, slot))).is_none()
            });
            for (shard, part) in parts_of(id, open.into_iter()) {
                let keys = fingerprints_of(&settling.ending, &part);
                if settling.is_overdue || !ends_only_leases(&settling.ending, &part) {
                    awaited.insert(shard);
                }
                by_shard.entry(shard).or_default().push((Ruling { part, committed, as_of }, keys));
                settling.unanswered += 1;
            }
            self.unsent.extend((!settling.unsent.is_empty()).then_some(id));
        }
        for (shard, mut all) in by_shard {
            while !all.is_empty() {
                let (rulings, keys): (Vec<_>, Vec<_>) =
                    fill_op(&mut all, |it| &it.0.part).into_iter().unzip();
                let parts = Vec::from_iter(rulings.iter().map(|it| it.part.clone()));
                let floor = rulings.iter().map(|it| it.as_of).max().unwrap_or_default();
                let step = Step::Settle(Settle { rulings });
                self.write(
                    (now, awaited.contains(&shard)),
                    shard,
                    (Task::Settle(parts), step),
                    (&keys.concat(), floor),
                    shards,
                );
            }
        }
    }

    /// `time` is absent if the part's ruling must be sent again.
    fn note_settled(&mut self, now: Duration, part: PartId, time: Option<Time>) {
        let settling = self.settlings.get_mut(&part.attempt).expect("it outlasts its ops");
        settling.unanswered -= 1;
        match time {
            Some(time) => {
                let (first, last) = settling.settled.unwrap_or((time, time));
                settling.settled = Some((first.min(time), last.max(time)));
            }
            None => settling.unsent.extend(part.slots()),
        }
        if !settling.unsent.is_empty() {
            self.unsent.insert(part.attempt);
        } else if let (0, Some(times)) = (settling.unanswered, settling.settled) {
            let Settling { ending: Ending { pact, .. }, is_overdue, .. } =
                self.settlings.remove(&part.attempt).expect("it was just found");
            match is_overdue {
                true => self.settled.push_front(Settled { pact, times, due: Duration::ZERO }),
                false => self.settled.push_back(Settled { pact, times, due: now + LIFE }),
            }
        }
    }

    /// Each op is ordered above the settlings, so no backup has an intent without its pledges.
    fn discard(&mut self, now: Duration, shards: &mut Shards) {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        let (mut first_settled, mut last_settled) = (Time::MAX, Time::ZERO);
        while let Some(Settled { pact, times, .. }) = self.settled.pop_front_if(|it| now >= it.due)
        {
            (first_settled, last_settled) = (first_settled.min(times.0), last_settled.max(times.1));
            let open = |slot| Some((open_owner(now, slot, times.1, shards)?, slot));
            for (shard, part) in parts_of(pact.id, pact.slots().filter_map(open)) {
                by_shard.entry(shard).or_default().push(part);
            }
        }
        for (shard, mut all) in by_shard {
            while !all.is_empty() {
                let parts = fill_op(&mut all, |it| it);
                let step = Step::Discard(Discard { parts, first_settled, last_settled });
                self.write((now, false), shard, (Task::Other, step), (&[], last_settled), shards);
            }
        }
    }

    fn write(
        &mut self,
        (now, is_awaited): (Duration, bool),
        shard: ShardId,
        (task, step): (Task, Step),
        (keys, floor): (&[u32], Time),
        shards: &mut Shards,
    ) {
        let (number, op) = (self.next_number(), step.into_op());
        let write = Write { keys, floor, ..Write::keyless(Ticket::Arbiter(number), &op) };
        let id = match is_awaited {
            true => shards.write(now, shard, write),
            false => shards.write_unhurried((now, now + LINGER), shard, write),
        };
        let (handle, deadline) = (Handle::Op(id), now + ERRAND_LIFE);
        self.sent.insert(number, Sent { task, op, shard, handle, deadline });
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }
}

impl Inquiry {
    fn take_answer(&mut self, parts: Vec<PartId>, answer: Option<Answer>) {
        self.unanswered -= 1;
        let read = |it: Answer| Some((from_reply::<Pledged>(&it.reply)?, it.valid_until));
        let slots = || parts.iter().flat_map(|it| it.slots().map(|slot| (it.attempt, slot)));
        let answer = answer.and_then(read).filter(|it| it.0.times.len() == slots().count());
        let Some((Pledged { times, forgotten }, valid_until)) = answer else {
            self.has_failed = true;
            return;
        };
        if let (Asker::Read { is_stale, .. }, true) = (&self.asker, times.contains(&Time::ZERO)) {
            // A pledge may have been dropped after the read's time.
            self.has_failed |= self.time < forgotten;
            self.known_through =
                self.known_through.min(if *is_stale { valid_until } else { Time::MAX });
        }
        self.found.extend(slots().zip(times).filter(|it| it.1 > Time::ZERO));
    }
}
