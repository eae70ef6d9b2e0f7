//! The gateway's end of its session with one shard: batches that are not yet answered, and the
//! housekeeping that rides along with them.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use wire::{
    Batch, OpId, OpsWriter, Outcome, Outcomes, Place, ReceiptId, Request, SESSION_LIFE, Submit,
    Time, span,
};

use super::deliveries::Deliveries;
use super::grants::Grants;
use super::link::Link;
use super::waiters::Waiters;
use super::window::Window;
use super::{Completed, Completion, Owner};
use crate::context::Outputs;

/// How long a copy of a batch stays valid. No op is sent later than this before its client would
/// be told `UNKNOWN`, so it cannot take effect after that client's next command.
pub const COPY_LIFE: Duration = Duration::from_millis(900);

const BATCH_BYTES: usize = 256 << 10;

/// An op counts for this much more than its length: it is work.
const OP_BYTES: usize = 128;

const SETTLE_EVERY: Duration = Duration::from_millis(250);
/// A settlement that may have been lost is repeated this often.
const REPEAT_EVERY: Duration = Duration::from_millis(500);
/// Outcomes are acknowledged with the next batch, or alone after this long or this many bytes.
const ACKNOWLEDGE_AFTER: Duration = Duration::from_secs(10);
const ACKNOWLEDGE_BYTES: usize = 1 << 20;

pub struct Write<'a> {
    pub owner: Owner,
    pub op: &'a [u8],
    pub slots: &'a [u32],
    pub floor: Time,
    /// When it first parked, if it has.
    pub parked_at: Option<Time>,
}

#[derive(Default)]
struct OpenBatch {
    seq: u64,
    owners: Vec<Owner>,
    /// How many of its ops have had their first outcome.
    answered: usize,
    slots: Vec<u32>,
    places: Vec<Place>,
    floor: Time,
    bytes: usize,
    born: Time,
    /// Of the first copy.
    sent: Duration,
    attempt: u64,
}

pub struct Session {
    pub id: u64,
    node: Bytes,
    /// The batch being gathered, and its ops.
    next: OpenBatch,
    next_ops: OpsWriter,
    /// Set while the batches being gathered belong to a run.
    pub run_time: Option<Time>,
    /// Sent and not fully answered, with consecutive seqs.
    open: VecDeque<OpenBatch>,
    pub window: Window,
    deadlines: Grants,
    pub waiters: Waiters,
    pub deliveries: Deliveries,
    attempt: u64,
    serial: u64,
    attempt_began_at_serial: u64,
    pub received: u64,
    /// Of outcomes that the shard has not been told it may forget.
    unacknowledged_bytes: usize,
    last_sent: Duration,
    last_settlement: Duration,
}

impl Session {
    pub fn new(id: u64, node: &str) -> Session {
        Session {
            id,
            node: Bytes::copy_from_slice(node.as_bytes()),
            next: OpenBatch { seq: 1, ..OpenBatch::default() },
            next_ops: OpsWriter::default(),
            run_time: None,
            open: VecDeque::new(),
            window: Window::default(),
            deadlines: Grants::new(COPY_LIFE),
            waiters: Waiters::new(),
            deliveries: Deliveries::default(),
            attempt: 0,
            serial: 0,
            attempt_began_at_serial: 0,
            received: 0,
            unacknowledged_bytes: 0,
            last_sent: Duration::ZERO,
            last_settlement: Duration::ZERO,
        }
    }

    pub fn next_seq(&self) -> u64 {
        self.next.seq
    }

    /// The oldest batch that is still wanted.
    pub fn base(&self) -> u64 {
        self.open.front().unwrap_or(&self.next).seq
    }

    pub fn has_room(&self) -> bool {
        self.window.has_room(self.next.bytes)
    }

    pub fn is_batch_full(&self) -> bool {
        self.next.bytes >= BATCH_BYTES
    }

    pub fn awaits_outcomes(&self) -> bool {
        !self.open.is_empty() || !self.waiters.is_empty() || self.deliveries.is_unconfirmed()
    }

    pub fn is_settled(&self) -> bool {
        !self.awaits_outcomes() && self.deliveries.is_settled()
    }

    pub fn silent_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.last_sent)
    }

    /// Whether a rejection of this serial calls for a resend that has not been made yet.
    pub fn is_current(&self, serial: u64) -> bool {
        serial > self.attempt_began_at_serial
    }

    /// The order time after which nothing takes effect whose copies and lease have run out.
    pub fn lapsed_by(&mut self, now: Duration) -> Time {
        self.deadlines.lapsed_by(now).max(self.waiters.leases.lapsed_by(now))
    }

    pub fn push(&mut self, write: Write) -> OpId {
        let next = &mut self.next;
        let index = next.owners.len() as u32;
        next.owners.push(write.owner);
        next.places.extend(write.parked_at.map(|since| Place { index, since }));
        if !next.slots.ends_with(write.slots) {
            next.slots.extend_from_slice(write.slots);
        }
        next.floor = next.floor.max(write.floor);
        next.bytes += write.op.len() + OP_BYTES;
        self.next_ops.push(write.op);
        OpId { seq: next.seq, index }
    }

    pub fn disown(&mut self, result: Completed) {
        match result {
            Completed::Applied { receipt: Some(receipt), .. } => {
                self.deliveries.doubt(receipt, true)
            }
            Completed::Parked { op, .. } => self.waiters.cancel(op, false),
            _ => {}
        }
    }

    pub fn flush(&mut self, now: Duration, link: &mut Link, outputs: &mut Outputs) {
        if self.next_ops.is_empty() {
            return;
        }
        let following = OpenBatch { seq: self.next.seq + 1, ..OpenBatch::default() };
        let mut batch = std::mem::replace(&mut self.next, following);
        batch.slots.sort_unstable();
        batch.slots.dedup();
        // A later copy takes whatever time it gets, but must not fall below what came before it.
        batch.floor = batch.floor.max(self.run_time.unwrap_or(0));
        // No copy applies below the floor, and a link that died unnoticed has missed any leap.
        batch.born = link.clock(now).max(batch.floor);
        (batch.sent, batch.attempt) = (now, self.attempt);
        self.window.open(batch.bytes);
        self.open.push_back(batch);
        let ops = self.next_ops.finish();
        let submit = Submit { at: self.run_time, ..self.copy(now, self.open.len() - 1, ops, link) };
        link.send(Request::Submit(submit), outputs);
    }

    /// Sends every open batch again, with blanks for the ops that `op_for` withholds. True if
    /// there was any.
    pub fn resend(
        &mut self,
        now: Duration,
        link: &mut Link,
        mut op_for: impl FnMut(Owner) -> Option<Bytes>,
        outputs: &mut Outputs,
    ) -> bool {
        self.attempt += 1;
        self.waiters.renew_soon();
        self.attempt_began_at_serial = self.serial;
        for position in 0..self.open.len() {
            let mut ops = OpsWriter::default();
            for &owner in &self.open[position].owners {
                ops.push(&op_for(owner).unwrap_or_default());
            }
            let submit = self.copy(now, position, ops.finish(), link);
            link.send(Request::Submit(submit), outputs);
        }
        !self.open.is_empty()
    }

    /// Sends a batch with no ops, if something cannot wait for the next write.
    pub fn keep_house(
        &mut self,
        now: Duration,
        is_leaving: bool,
        link: &mut Link,
        outputs: &mut Outputs,
    ) {
        let silence = self.silent_for(now);
        let must_repeat = now >= self.last_settlement + REPEAT_EVERY;
        let must_settle = self.deliveries.is_unconfirmed() && must_repeat
            || self.deliveries.has_news() && now >= self.last_settlement + SETTLE_EVERY;
        let must_acknowledge = self.unacknowledged_bytes >= ACKNOWLEDGE_BYTES
            || self.unacknowledged_bytes > 0 && (silence >= ACKNOWLEDGE_AFTER || is_leaving);
        if !(must_settle || self.waiters.have_news(now) || must_acknowledge) {
            return;
        }
        let mut batch = self.header(now, must_settle, link);
        self.waiters.fill(now, link.clock(now), &mut batch);
        link.send(Request::Submit(Submit { batch, floor: 0, at: None }), outputs);
    }

    /// `clock` is the shard's order time.
    pub fn receive(
        &mut self,
        now: Duration,
        clock: Time,
        outcomes: &Outcomes,
        done: &mut Vec<Completion>,
    ) {
        if outcomes.is_restart && outcomes.number > self.received {
            return self.restart(now, outcomes, done);
        }
        // Repeats come from a replica that was given up on. After a gap, the next one resends.
        if outcomes.number.checked_sub(1) != Some(self.received) {
            return;
        }
        self.received = outcomes.number;
        self.waiters.note_applied(outcomes.first.seq);
        self.unacknowledged_bytes += outcomes.replies.len() + OP_BYTES;
        for (position, (op, outcome, reply)) in (0..).zip(outcomes.iter()) {
            let waiter = if outcome == Outcome::Parked { None } else { self.waiters.finish(op) };
            let owner = waiter.or_else(|| self.take_owner(now, op));
            let receipt = ReceiptId { number: outcomes.number, position };
            let time = outcomes.time;
            let result = match outcome {
                Outcome::Replied => Completed::Applied { reply, time, receipt: None },
                Outcome::Took => {
                    self.deliveries.expect(now, receipt);
                    Completed::Applied { reply, time, receipt: Some(receipt) }
                }
                Outcome::Parked => Completed::Parked { op, time },
                Outcome::Void => {
                    Completed::Void { age: Duration::from_nanos(clock.saturating_sub(time)) }
                }
            };
            if let (Outcome::Parked, Some(owner)) = (outcome, owner) {
                self.waiters.park(now, op, owner);
            }
            match owner {
                Some(owner) => done.push(Completion { owner, result }),
                None => self.disown(result),
            }
        }
    }

    /// The shard has gone back to an earlier state. Gives up on the ops that it will never answer.
    fn restart(&mut self, now: Duration, notice: &Outcomes, done: &mut Vec<Completion>) {
        self.received = notice.number;
        let mut owners = Vec::from_iter(self.waiters.give_up_all(self.next.seq));
        while let Some(oldest) = self.open.front().filter(|it| it.seq < notice.first.seq) {
            owners.extend(&oldest.owners[oldest.answered..]);
            self.give_up_oldest(now);
        }
        // Those took effect before the notice or never, so their clients need wait for no lease.
        let lapses_at = notice.time;
        let forgotten = |owner| Completion { owner, result: Completed::Forgotten { lapses_at } };
        done.extend(owners.into_iter().map(forgotten));
        // A batch that was partly answered must not be answered again from its beginning.
        if let Some(oldest) = self.open.front().filter(|it| it.answered > 0) {
            self.forget(oldest.owners[oldest.answered..].iter().copied(), done);
            self.give_up_oldest(now);
        }
    }

    /// Stops waiting for the oldest batches once all their clients have had an answer.
    pub fn drop_abandoned(&mut self, now: Duration, is_awaited: impl Fn(Owner) -> bool) {
        while let Some(oldest) = self.open.front()
            && now >= oldest.sent + COPY_LIFE
            && !oldest.owners.iter().any(|&owner| is_awaited(owner))
        {
            self.give_up_oldest(now);
        }
    }

    /// Gives up on batches from before a leap of the clocks. A shard that does not know the session
    /// refuses them, since it may have applied and forgotten them.
    pub fn forget_ancient(&mut self, now: Duration, clock: Time, done: &mut Vec<Completion>) {
        while let Some(oldest) = self.open.front()
            && clock.saturating_sub(oldest.born) >= span(SESSION_LIFE)
        {
            self.forget(oldest.owners[oldest.answered..].iter().copied(), done);
            self.give_up_oldest(now);
        }
    }

    fn give_up_oldest(&mut self, now: Duration) {
        self.waiters.give_up_batch(self.base());
        self.close_oldest(now);
    }

    pub fn forget_waiters(&mut self, done: &mut Vec<Completion>) {
        let owners = self.waiters.give_up_all(self.next.seq);
        self.forget(owners, done);
    }

    fn forget(&self, owners: impl Iterator<Item = Owner>, done: &mut Vec<Completion>) {
        let lapses_at = self.deadlines.latest().max(self.waiters.leases.latest());
        let forgotten = |owner| Completion { owner, result: Completed::Forgotten { lapses_at } };
        done.extend(owners.map(forgotten));
    }

    /// Outcomes come in order, so only the oldest batch can be the one.
    fn take_owner(&mut self, now: Duration, op: OpId) -> Option<Owner> {
        let oldest = self.open.front_mut().filter(|oldest| oldest.seq == op.seq)?;
        let owner = *oldest.owners.get(op.index as usize)?;
        oldest.answered = op.index as usize + 1;
        if oldest.answered == oldest.owners.len() {
            self.close_oldest(now);
        }
        Some(owner)
    }

    fn close_oldest(&mut self, now: Duration) {
        let oldest = self.open.pop_front().expect("the caller found it");
        self.window.close(oldest.bytes, oldest.sent, now, oldest.attempt == self.attempt);
    }

    fn copy(
        &mut self,
        now: Duration,
        position: usize,
        (ops, repeats): (Bytes, Bytes),
        link: &Link,
    ) -> Submit {
        let settle = self.deliveries.has_news() && now >= self.last_settlement + SETTLE_EVERY;
        let header = self.header(now, settle, link);
        let OpenBatch { seq, born, floor, ref slots, ref places, .. } = self.open[position];
        let (slots, places) = (slots.clone(), places.clone());
        let deadline = header.deadline.max(floor.saturating_add(span(COPY_LIFE)));
        let batch = Batch { seq, born, deadline, ops, repeats, slots, places, ..header };
        self.deadlines.add(now, deadline);
        Submit { batch, floor, at: None }
    }

    fn header(&mut self, now: Duration, settle: bool, link: &Link) -> Batch {
        self.serial += 1;
        (self.last_sent, self.unacknowledged_bytes) = (now, 0);
        let settlement = settle.then(|| {
            self.last_settlement = now;
            self.deliveries.settlement(now, self.received, self.serial)
        });
        Batch {
            session: self.id,
            node: self.node.clone(),
            base: self.base(),
            attempt: self.attempt,
            serial: self.serial,
            born: link.clock(now),
            deadline: link.clock(now).saturating_add(span(COPY_LIFE)),
            received: self.received,
            settlement,
            cancels: self.waiters.forgotten(),
            ..Batch::default()
        }
    }
}
