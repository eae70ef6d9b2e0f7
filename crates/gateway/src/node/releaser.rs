//! Ends requests across shards once their verdicts are known: it has the holders release their keys, and then the
//! deciding shard forget. No client waits for that. It also puts a replica's questions to a deciding shard.
//!
//! It may give anything up, since the replicas have all that is overdue sent again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use cluster::{ShardId, slot_of};
use wire::holds::{AttemptId, Fate, Forget, Step, Verdict, from_reply};
use wire::{ERRAND_LIFE, ErrandResult, Read, Request, Time, fingerprint};

use crate::config::Rule;
use crate::event::ReplicaId;
use crate::shards::{Handle, ShardResult, Shards, Ticket, Write};

/// A release has values of about this size at most, unless one is larger.
const RELEASE_BYTES: usize = 128 << 10;

/// A smaller release does not wait for room in its shard's window, so no write that follows it can pass it.
const SMALL_BYTES: usize = 16 << 10;

/// Beyond this many, the replicas' errands are dropped.
const TASKS_MAX: usize = 1 << 16;

/// A verdict that is being taken to its holders.
struct Ending {
    /// Its keys are those that are still to be sent.
    verdict: Verdict,
    unanswered: usize,
    /// It has all that the deciding shard keeps, which may thus be forgotten afterwards.
    is_whole: bool,
    /// The times of the first and the last release.
    released: Option<(Time, Time)>,
    deadline: Duration,
}

enum Task {
    Release(AttemptId, Vec<Fate>),
    Forget(u16),
    Peek(ReplicaId, u64),
    Inquire(AttemptId),
}

struct Sent {
    task: Task,
    op: Bytes,
    shard: ShardId,
    handle: Handle,
    deadline: Duration,
}

#[derive(Default)]
pub struct Releaser {
    endings: BTreeMap<AttemptId, Ending>,
    /// The endings that have keys to send.
    unsent: BTreeSet<AttemptId>,
    inquiries: BTreeSet<AttemptId>,
    /// By anchor, the next op with its floor. Only one is on its way at a time, so that each serves many requests.
    forgets: BTreeMap<u16, (Forget, Time)>,
    forgetting: BTreeSet<u16>,
    sent: BTreeMap<u64, Sent>,
    last_number: u64,
}

impl Releaser {
    pub fn is_idle(&self) -> bool {
        self.endings.is_empty()
    }

    /// Takes the step in a replica's errand with this id.
    pub fn accept(
        &mut self,
        now: Duration,
        from: ReplicaId,
        id: u64,
        step: Step,
        shards: &mut Shards,
    ) {
        if self.sent.len() + self.endings.len() >= TASKS_MAX {
            return;
        }
        let (task, time) = match &step {
            Step::Release(verdict) => return self.begin(now, verdict.clone(), true),
            Step::Peek(peek) => (Task::Peek(from, id), peek.time),
            Step::Inquire(it)
                if !self.endings.contains_key(&it.id) && self.inquiries.insert(it.id) =>
            {
                (Task::Inquire(it.id), it.as_of)
            }
            _ => return,
        };
        let (shard, op) = (shards.map().owner(step.anchor() as u16), step.into_op());
        // It asks about a time that the holder has fixed, so it needs neither clocks nor a quorum.
        let read = Read {
            op: op.clone(),
            floor: time,
            as_of: Some(time),
            is_repeat: true,
            ..Read::default()
        };
        self.last_number += 1;
        let handle = shards.read(now, shard, Ticket::Releaser(self.last_number), read, false);
        let deadline = now + ERRAND_LIFE;
        self.sent.insert(self.last_number, Sent { task, op, shard, handle, deadline });
    }

    /// Takes the pipelines' verdicts, and sends all that can go.
    #[inline]
    pub fn advance(&mut self, now: Duration, shards: &mut Shards) {
        if shards.verdicts.is_empty() && self.unsent.is_empty() && self.forgets.is_empty() {
            return;
        }
        for verdict in std::mem::take(&mut shards.verdicts) {
            let has_values = verdict.keys.iter().any(|it| it.value.is_some());
            self.begin(now, verdict, has_values);
        }
        for id in std::mem::take(&mut self.unsent) {
            self.release(now, id, shards);
        }
        let is_due = |anchor: &u16, (_, floor): &mut (Forget, Time)| {
            !self.forgetting.contains(anchor) && open_owner(now, *anchor, *floor, shards).is_some()
        };
        for (anchor, (forget, floor)) in Vec::from_iter(self.forgets.extract_if(.., is_due)) {
            self.forgetting.insert(anchor);
            let (shard, step) = (shards.map().owner(anchor), Step::Forget(forget));
            self.write(now, shard, (Task::Forget(anchor), step), floor, shards);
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
        self.endings.retain(|_, it| now < it.deadline || it.unanswered > 0);
        self.forgets.retain(|&anchor, _| !shards.get(shards.map().owner(anchor)).is_out(now));
    }

    pub fn op_to_resend(&self, number: u64) -> Option<Bytes> {
        self.sent.get(&number).map(|sent| sent.op.clone())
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
            Task::Forget(anchor) => _ = self.forgetting.remove(&anchor),
            Task::Peek(from, id) => {
                let reply = answer.map(|it| it.reply);
                shards.send(from, Request::ErrandResult(ErrandResult { id, reply }));
            }
            Task::Inquire(id) => {
                self.inquiries.remove(&id);
                let verdict = answer.and_then(|it| from_reply(&it.reply));
                verdict.into_iter().for_each(|verdict| self.begin(now, verdict, false));
            }
            Task::Release(id, keys) => {
                let ending = self.endings.get_mut(&id).expect("it outlasts its releases");
                ending.unanswered -= 1;
                if let Some(time) =
                    answer.as_ref().filter(|it| it.reply.starts_with(b"+")).map(|it| it.time)
                {
                    let (first, last) = ending.released.unwrap_or((time, time));
                    ending.released = Some((first.min(time), last.max(time)));
                    return self.conclude(id);
                } else if answer.is_some_and(|it| it.reply.starts_with(b"-")) {
                    ending.deadline = now;
                }
                ending.verdict.keys.extend(keys);
                self.unsent.insert(id);
            }
        }
    }

    fn begin(&mut self, now: Duration, verdict: Verdict, is_whole: bool) {
        if !verdict.keys.is_empty() && !self.endings.contains_key(&verdict.id) {
            let (id, deadline) = (verdict.id, now + ERRAND_LIFE);
            self.endings
                .insert(id, Ending { verdict, unanswered: 0, is_whole, released: None, deadline });
            self.unsent.insert(id);
        }
    }

    fn release(&mut self, now: Duration, id: AttemptId, shards: &mut Shards) {
        let Some(ending) = self.endings.get_mut(&id).filter(|it| now < it.deadline) else { return };
        let (&Verdict { anchor, as_of, .. }, mut left) = (&ending.verdict, Vec::new());
        let mut parts = BTreeMap::<ShardId, Vec<(Vec<Fate>, usize)>>::new();
        for fate in std::mem::take(&mut ending.verdict.keys) {
            let Some(shard) = open_owner(now, slot_of(&fate.key), as_of, shards) else {
                left.push(fate);
                continue;
            };
            let (parts, bytes) = (
                parts.entry(shard).or_default(),
                fate.value.as_ref().map_or(0, |it| it.packed.len()),
            );
            match parts.last_mut().filter(|(_, size)| size + bytes <= RELEASE_BYTES) {
                Some((keys, size)) => (_, *size) = (keys.push(fate), *size + bytes),
                None => parts.push((vec![fate], bytes)),
            }
        }
        let mut count = 0;
        for (shard, parts) in parts {
            for (keys, bytes) in parts {
                if bytes > SMALL_BYTES && !shards.get(shard).is_ready() {
                    left.extend(keys);
                    continue;
                }
                let step = Step::Release(Verdict { id, anchor, as_of, keys: keys.clone() });
                self.write(now, shard, (Task::Release(id, keys), step), as_of, shards);
                count += 1;
            }
        }
        self.unsent.extend((!left.is_empty()).then_some(id));
        let ending = self.endings.get_mut(&id).expect("it was just found");
        (ending.verdict.keys, ending.unanswered) = (left, ending.unanswered + count);
    }

    /// Has the decision forgotten, if all its keys have been released.
    fn conclude(&mut self, id: AttemptId) {
        let Ending { ref verdict, unanswered, is_whole, released, .. } = self.endings[&id];
        let (anchor, is_done) = (verdict.anchor, unanswered == 0 && verdict.keys.is_empty());
        if let Some((first, last)) = released.filter(|_| is_whole)
            && (is_done || !Rule::ForgetAfterAllReleases.is_kept())
        {
            let new = (Forget { anchor, as_of: first, ids: Vec::new() }, last);
            let (forget, floor) = self.forgets.entry(anchor as u16).or_insert(new);
            forget.ids.push(id);
            (forget.as_of, *floor) = (forget.as_of.min(first), last.max(*floor));
        }
        if is_done {
            self.endings.remove(&id);
        }
    }

    fn write(
        &mut self,
        now: Duration,
        shard: ShardId,
        (task, step): (Task, Step),
        floor: Time,
        shards: &mut Shards,
    ) {
        let fates = if let Task::Release(_, keys) = &task { &keys[..] } else { &[] };
        let (keys, op) =
            (&Vec::from_iter(fates.iter().map(|it| fingerprint(&it.key))), step.into_op());
        self.last_number += 1;
        let write =
            Write { keys, floor, ..Write::keyless(Ticket::Releaser(self.last_number), &op) };
        let (handle, deadline) = (Handle::Op(shards.write(now, shard, write)), now + ERRAND_LIFE);
        self.sent.insert(self.last_number, Sent { task, op, shard, handle, deadline });
    }
}

/// The slot's shard, if that would take a write now.
fn open_owner(now: Duration, slot: u16, floor: Time, shards: &mut Shards) -> Option<ShardId> {
    let shard = shards.map().owner(slot);
    if !shards.get(shard).is_open() {
        shards.get_mut(shard).note_demand(now);
    }
    (shards.get(shard).is_free() && !shards.would_bounce(now, slot, Some(floor))).then_some(shard)
}
