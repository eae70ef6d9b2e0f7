//! A session's parked pops: whose they are, which are to be cancelled, and their lease.
//!
//! A renewal covers only pops that are known to be parked, and repeats every cancel. So once a pop is
//! cancelled, no later renewal lets it be served, whichever batches are lost. One that has timed out may
//! still be served until the end that its first cancel has set.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wire::{Batch, Cancel, OpId, Time, WAITER_LEASE};

use super::ticket::Ticket;
use super::time_limits::TimeLimits;
use crate::timing::COPY_LIFE;

const RENEW_EVERY: Duration = WAITER_LEASE.checked_div(4).unwrap();

/// A pop that has just parked has only its copy's life, so its first renewal comes sooner.
const FIRST_RENEWAL: Duration = COPY_LIFE.checked_div(7).unwrap();

#[derive(Default)]
pub struct Waiters {
    parked: BTreeMap<OpId, Ticket>,
    /// The cancelled ops, each with the end of its stay if it timed out. One is kept until its last outcome comes.
    cancels: BTreeMap<OpId, Option<Duration>>,
    unsent_cancels: Vec<(OpId, Option<Duration>)>,
    /// Those of `cancels` whose clients want no reply, and that no numbered batch has carried yet.
    withdrawn: BTreeSet<OpId>,
    /// Pops whose last outcome may never come. The shard may still have them, so every batch
    /// cancels them, until one from `forgotten_from` on is known to have been applied.
    forgotten: BTreeSet<OpId>,
    forgotten_from: u64,
    next_renewal: Duration,
}

impl Waiters {
    pub fn is_empty(&self) -> bool {
        self.parked.is_empty() && self.cancels.is_empty()
    }

    pub fn is_parked(&self, op: OpId) -> bool {
        self.parked.contains_key(&op)
    }

    pub fn ticket_of(&self, op: OpId) -> Option<Ticket> {
        self.parked.get(&op).copied()
    }

    pub fn park(&mut self, now: Duration, op: OpId, ticket: Ticket) {
        let due = now + FIRST_RENEWAL;
        self.next_renewal = if self.is_empty() { due } else { due.min(self.next_renewal) };
        self.parked.insert(op, ticket);
    }

    /// The op has had its last outcome. Returns its ticket, if it was parked.
    pub fn finish(&mut self, op: OpId) -> Option<Ticket> {
        self.cancels.remove(&op);
        self.withdrawn.remove(&op);
        self.parked.remove(&op)
    }

    /// The op need not be known to be parked yet. It is withdrawn, unless it has timed out and may stay.
    pub fn cancel(&mut self, op: OpId, stays_until: Option<Duration>) {
        self.cancels.insert(op, stays_until);
        self.unsent_cancels.push((op, stays_until));
        self.withdrawn.extend(stays_until.is_none().then_some(op));
    }

    /// The cancels that the numbered batch `seq` must carry. A batch without ops may be lost or
    /// overtaken, and a later push would then wake a pop whose client has left.
    pub fn take_withdrawn_before(&mut self, seq: u64) -> Vec<Cancel> {
        let earlier = self.withdrawn.extract_if(.., |op| op.seq < seq);
        earlier.map(Cancel::withdrawal).collect()
    }

    /// The batch may never have outcomes. If they do come, what it parked is cancelled then.
    pub fn give_up_batch(&mut self, seq: u64) {
        self.cancels.retain(|op, _| op.seq != seq || self.parked.contains_key(op));
    }

    /// `next_seq` is that of the first batch that has not been sent yet.
    pub fn give_up_all(&mut self, next_seq: u64) -> impl Iterator<Item = Ticket> + use<> {
        self.forgotten.extend(self.parked.keys().chain(self.cancels.keys()));
        self.forgotten_from = next_seq;
        self.cancels.clear();
        std::mem::take(&mut self.parked).into_values()
    }

    /// What every batch must cancel.
    pub fn forgotten(&self) -> Vec<Cancel> {
        self.forgotten.iter().map(|&op| Cancel::withdrawal(op)).collect()
    }

    /// An op of this batch has had an outcome.
    pub fn note_applied(&mut self, seq: u64) {
        if seq >= self.forgotten_from {
            self.forgotten.clear();
        }
    }

    /// The last renewal may have been lost.
    pub fn renew_soon(&mut self) {
        self.next_renewal = Duration::ZERO;
    }

    /// Whether a batch must go out for their sake.
    pub fn have_news(&self, now: Duration) -> bool {
        !self.unsent_cancels.is_empty() || self.must_renew(now)
    }

    /// Adds the cancels, and a renewal if one is due. `clock` is the shard's order time.
    pub fn fill(&mut self, now: Duration, clock: Time, batch: &mut Batch, limits: &mut TimeLimits) {
        let mut cancels = std::mem::take(&mut self.unsent_cancels);
        if self.must_renew(now) {
            let all = self.cancels.iter().map(|(&op, &stays_until)| (op, stays_until));
            let until = clock + WAITER_LEASE;
            cancels = all.collect();
            batch.renewal = Some(until);
            limits.add(now, WAITER_LEASE, until);
            self.next_renewal = now + RENEW_EVERY;
        }
        for (op, stays_until) in cancels {
            batch.cancels.push(stays_until.map_or(Cancel::withdrawal(op), |end| {
                let stay = end.checked_sub(now);
                stay.inspect(|&stay| limits.add(now, stay, clock + stay));
                Cancel::timeout(op, stay.map(|stay| clock + stay))
            }));
        }
    }

    fn must_renew(&self, now: Duration) -> bool {
        !self.is_empty() && now >= self.next_renewal
    }
}
