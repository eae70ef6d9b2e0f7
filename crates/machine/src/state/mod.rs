//! The replicated state of a shard, and how an envelope changes it.
//!
//! Nothing here may depend on which replica runs it, on a clock, or on a hash map's order.
//!
//! Commands name plain keys, in the database of their op. The tables hold [`qualified`] ones.

mod blocking;
mod budget;
mod calendar;
mod execute;
mod ledger;
mod levels;
pub mod moves;
mod once;
mod outcomes;
mod placement;
mod pubsub;
mod receipts;
mod regroup;
mod repeats;
mod rollback;
mod scripts;
mod session;
mod tables;
#[cfg(test)]
mod tests;
mod trail;
mod transaction;
mod uploads;
mod waiters;

use std::collections::btree_map::Entry;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Database, ShardId, SlotSet};
use keyspace::{Effects, Keyspace};
use prost::Message;
use resp::{Protocol, Reply};
use timestamp::Time;
use wire::{
    Batch, Fragment, Op, OpDecoder, OpId, Outcome, Response, SESSION_LIFE, WAITER_LEASE, split_ops,
};

use blocking::Parking;
use budget::Budget;
pub use calendar::CalendarStep;
pub use execute::Footprint;
pub use ledger::{Ledger, Unclaimed, UnclaimedList};
pub use levels::Announcement;
use moves::Builders;
pub use once::OnceExport;
use once::OnceTable;
use outcomes::OutcomesBuilder;
pub use scripts::{Oversight, Witness};
use session::{Admission, Session};
pub use tables::Tables;
use trail::Trail;
pub use trail::{Step, StepKind};

use crate::payload::Payload;
use crate::{Rule, Rules};

/// How often, in order time, the chores check leases, receipts and silent sessions.
pub const CHORE_INTERVAL: Duration = Duration::from_millis(100);

/// The most expired keys that one envelope frees.
const SWEEP_BUDGET: usize = 512;

/// The key as the tables hold it. It is a copy, so that it keeps no envelope in memory.
fn qualified(database: Database, key: &[u8]) -> Bytes {
    database.qualify(key).into_owned().into()
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub keys: usize,
    pub by_database: [keyspace::KeyCounts; cluster::DATABASES],
    pub used_bytes: usize,
    pub sessions: usize,
    /// Outcomes that their gateways have not acknowledged.
    pub uncollected: usize,
    /// The pops whose delivery may yet be confirmed. Those of one `Outcomes` count as one, and each
    /// overdue item counts singly.
    pub unconfirmed: usize,
    pub waiters: usize,
    pub unclaimed: usize,
    pub once_ids: usize,
    /// The part of `used_bytes` that `WB.ONCE` ids and their replies take.
    pub once_bytes: usize,
    pub ops_applied: u64,
}

pub struct State {
    pub keyspace: Keyspace,
    pub tables: Tables,
    pub shard: ShardId,
    /// Scratch space, empty between ops.
    effects: Effects,
    outcomes: OutcomesBuilder,
    /// The ledger and the `WB.ONCE` records as they were, if the request in progress has changed
    /// them and may yet be rolled back.
    tables_before: Option<(Ledger, OnceTable)>,
    /// The limits and the work of the envelope that is being applied.
    budget: Budget,
    oversight: Oversight,
    /// The script that the current envelope has run last.
    last_script: Option<script::Sha>,
    /// The sessions that have new outcomes. Neither this nor the fields below are replicated.
    notified: Vec<u64>,
    /// What the last envelope published.
    publications: Vec<wire::Publication>,
    pub ops_applied: u64,
    pub trail: Trail,
    pub rules: Rules,
    builders: Builders,
}

impl State {
    /// `founding` is what the shard owns if no envelope has been applied yet.
    pub fn new(founding: impl Into<SlotSet>, mut keyspace: Keyspace, mut tables: Tables) -> State {
        tables.levels.assert_supported();
        if tables.stamp == Time::ZERO {
            tables.moves.owned = founding.into();
        }
        keyspace.set_owned(tables.moves.owned.clone(), tables.moves.owned_since);
        tables.calendar.show_to(&mut keyspace);
        State {
            effects: Effects { audience: tables.audience.clone(), ..Effects::default() },
            keyspace,
            tables,
            shard: ShardId(0),
            outcomes: OutcomesBuilder::default(),
            tables_before: None,
            budget: Budget::new(&Payload::default()),
            oversight: Oversight::default(),
            last_script: None,
            notified: Vec::new(),
            publications: Vec::new(),
            ops_applied: 0,
            trail: Trail::default(),
            rules: Rules::default(),
            builders: Builders::default(),
        }
    }

    pub fn with_oversight(self, oversight: Oversight) -> State {
        State { oversight, ..self }
    }

    pub fn replace(&mut self, mut keyspace: Keyspace, tables: Tables) -> (Keyspace, Tables) {
        use std::mem::replace;
        tables.levels.assert_supported();
        self.builders.clear();
        self.effects.audience = tables.audience.clone();
        keyspace.set_owned(tables.moves.owned.clone(), tables.moves.owned_since);
        tables.calendar.show_to(&mut keyspace);
        (replace(&mut self.keyspace, keyspace), replace(&mut self.tables, tables))
    }

    /// Applies the next envelope. Returns what its batches' gateways should hear besides outcomes.
    pub fn apply(&mut self, time: Time, payload: Bytes) -> Vec<(u64, Response)> {
        self.last_script = None;
        self.effects.counting_debt = self.tables.counting_debt.after(time.since(self.tables.stamp));
        // Two lanes can share a time, and `WATCH` must still tell their writes apart.
        self.tables.stamp = time.max(self.tables.stamp.next());
        // Skipping what cannot be read would let replicas of different versions drift apart.
        let payload = Payload::decode(payload).expect("a committed envelope holds batches");
        if let Some(announcement) = payload.announcement {
            self.tables.levels.hear(announcement);
            self.tables.levels.assert_supported();
        }
        if let Some(step) = payload.calendar_step {
            self.tables.calendar = self.tables.calendar.after(step, self.tables.stamp);
            self.tables.calendar.show_to(&mut self.keyspace);
        }
        self.budget = Budget::new(&payload);
        self.effects.unshared_string = None;
        self.publications.clear();
        self.effects.grown_streams.clear();
        self.do_chores();
        payload.owners.inspect(|heard| self.learn_owners(heard));
        let responses = payload.batches.into_iter().filter_map(|batch| {
            let session = batch.session;
            self.apply_batch(batch).map(|response| (session, response))
        });
        let responses = responses.collect();
        self.tables.counting_debt = self.effects.counting_debt;
        responses
    }

    /// The work that the last envelope took beyond what its size accounts for, in estimated
    /// nanoseconds.
    pub fn last_work(&self) -> usize {
        self.budget.work()
    }

    /// The hashes of the keys of the streams that the last envelope added to.
    pub fn grown_streams(&self) -> &[u64] {
        &self.effects.grown_streams
    }

    /// Whether some blocked pops have items waiting for them. Until they are woken, any envelope
    /// may change their keys, though none of its ops names them.
    pub fn has_wake_backlog(&self) -> bool {
        !self.tables.wake_backlog.is_empty()
    }

    /// Panics if the state contradicts itself. Call it between envelopes. It takes time in
    /// proportion to the waiters, the ledger and the outboxes, but not to the keys.
    pub fn check_invariants(&self) {
        assert!(self.effects.taken.iter().len() == 0 && self.effects.ready.is_empty());
        assert!(self.effects.blocked_on.is_empty() && self.effects.published.is_empty());
        assert!(self.effects.undo.is_none() && self.tables_before.is_none());
        assert!(self.effects.removals.is_none());
        self.tables.check_invariants();
        assert_eq!(self.keyspace.owned(), self.tables.moves.owned());
        for waiter in self.tables.waiters.iter() {
            for key in &waiter.keys {
                let has_item = waiter.is_served_by(self.keyspace.kind_of(key, self.tables.stamp));
                assert!(!has_item || self.tables.wake_backlog.contains(key), "a pop waits in vain");
            }
        }
    }

    pub fn take_notified(&mut self) -> Vec<u64> {
        self.notified.sort_unstable();
        self.notified.dedup();
        std::mem::take(&mut self.notified)
    }

    /// The first order time at which an empty envelope would change something.
    pub fn next_chore(&self) -> Time {
        let sessions = self.tables.sessions.iter().map(|(&id, session)| {
            let life = if self.tables.waiters.has_any(id) { WAITER_LEASE } else { SESSION_LIFE };
            session.next_overdue().min(session.last_heard + life)
        });
        let has_backlog =
            self.has_wake_backlog() || self.tables.sessions.values().any(Session::is_settling);
        let backlog = has_backlog.then_some(self.tables.next_chores);
        let others = [self.keyspace.next_expiry(), self.tables.once.next_expiry(), backlog];
        let lapse = self.tables.audience.next_lapse().map(|(time, _)| time);
        let lapse = lapse.into_iter().chain(self.tables.moves.next_chore());
        let lapse = lapse.chain(self.tables.uploads.next_expiry());
        sessions.chain(others.into_iter().flatten()).chain(lapse).min().unwrap_or(Time::MAX)
    }

    #[inline]
    pub fn used_bytes(&self) -> usize {
        self.keyspace.used_bytes() + self.tables.bytes()
    }

    pub fn scripts_status(&self) -> wire::ScriptsStatus {
        self.tables.scripts.status()
    }

    pub fn unclaimed_lists(&self) -> impl ExactSizeIterator<Item = UnclaimedList> {
        self.tables.ledger.lists()
    }

    pub fn stats(&self) -> Stats {
        Stats {
            keys: self.keyspace.key_count(),
            by_database: self.keyspace.counts(),
            used_bytes: self.used_bytes(),
            sessions: self.tables.sessions.len(),
            uncollected: self.tables.sessions.values().map(|it| it.outbox.len()).sum(),
            unconfirmed: self.tables.sessions.values().map(Session::unconfirmed).sum(),
            waiters: self.tables.waiters.len(),
            unclaimed: self.tables.ledger.len(),
            once_ids: self.tables.once.len(),
            once_bytes: self.tables.once.bytes(),
            ops_applied: self.ops_applied,
        }
    }

    fn apply_batch(&mut self, batch: Batch) -> Option<Response> {
        let time = self.tables.stamp;
        let rejected = Some(Response::Rejected(batch.serial));
        if time > batch.deadline {
            return rejected;
        }
        if let Entry::Vacant(unknown) = self.tables.sessions.entry(batch.session) {
            if time.since(batch.born) >= SESSION_LIFE {
                return rejected;
            }
            unknown.insert(Session::new(&batch));
        }
        if self.rules.keeps(Rule::SessionsRestart) && self.tables.restart_if_rolled_back(&batch) {
            self.notified.push(batch.session);
        }
        let session = self.tables.sessions.get_mut(&batch.session).expect("it was just made");
        let admission = session.admit(&batch, time);
        let mut response = None;
        if let Some(settlement) = &batch.settlement {
            session.settle(settlement, &mut self.tables.ledger, &mut self.budget);
            let is_awaited = batch.ops.is_empty() || !settlement.doubts.is_empty();
            response = is_awaited.then_some(Response::Settled(batch.serial));
        }
        // The cancels come first, so that no push of this batch wakes a pop that its client has left.
        for &cancel in &batch.cancels {
            self.cancel_waiter(batch.session, cancel);
        }
        match admission {
            Admission::Next => self.run_ops(&batch),
            Admission::Nothing => {}
            Admission::OutOfOrder => response = rejected,
        }
        // The renewal comes after the cancels, so that it extends no pop that was cancelled.
        if let Some(until) = batch.renewal {
            self.session(batch.session).renew(batch.received, until);
        }
        response
    }

    fn run_ops(&mut self, batch: &Batch) {
        let session = batch.session;
        let ops = batch.whole_ops();
        let parking = Parking::new(batch);
        let mut outcomes = std::mem::take(&mut self.outcomes);
        outcomes.first = OpId { seq: batch.seq, index: 0 };
        let mut is_outbox_full = self.is_outbox_full(session);
        let mut is_stalled = false;
        let mut decoder = OpDecoder::new(&ops);
        for op in split_ops(&ops) {
            let (mut op, mut decoded) = (op, decoder.decode(op));
            self.ops_applied += 1;
            // A move has few steps in flight, with short replies, and must not starve behind long ones.
            let must_fit = !matches!(decoded, Ok((Op::MoveStep(_), _)));
            is_stalled |= is_outbox_full && must_fit || self.budget.is_spent();
            let uploaded;
            if let (Ok((Op::Uploaded(id), _)), false) = (decoded, is_stalled) {
                match self.tables.uploads.take(session, *id) {
                    Some(whole) => {
                        uploaded = (Op::decode(whole.clone()), whole);
                        (decoded, op) = (&uploaded.0, &uploaded.1);
                    }
                    // Its gateway will send it again, and no later write may pass it meanwhile.
                    None => is_stalled = true,
                }
            }
            is_stalled |=
                self.budget.is_full(self.used_bytes()) && execute::grows(self.level(), decoded);
            if op.is_empty() || is_stalled {
                outcomes.push_silent(Outcome::Void);
            } else if let Ok((Op::Fragment(fragment), _)) = decoded {
                self.keep_fragment(session, fragment, &mut outcomes);
            } else {
                // A `WB.ONCE`, a move, or a push that wakes waiters, may give an earlier op of this batch a
                // second outcome or take its items over. That op's first outcome must be in the
                // outbox by then.
                if outcomes.must_post_early && Op::may_end_waits(op) {
                    is_outbox_full = self.post(session, &mut outcomes);
                }
                let (id, start) = (outcomes.next_op(), outcomes.replies.len());
                if !self.run_op(session, op, decoded, &parking, &mut outcomes) {
                    // The slot may come back, and a later write to it must not pass this one then.
                    is_stalled = self.rules.keeps(Rule::BounceStallsSession);
                    continue;
                }
                if !self.effects.published.is_empty() {
                    self.keep_published(batch, id.index);
                }
                self.trail.record(self.tables.stamp, op, || {
                    match self.tables.waiters.get(session, id) {
                        Some(waiter) => StepKind::Parked(waiter.since),
                        None => StepKind::Ran(outcomes.replies[start..].to_vec().into()),
                    }
                });
                if !self.effects.ready.is_empty() {
                    if outcomes.must_post_early {
                        is_outbox_full = self.post(session, &mut outcomes);
                    }
                    self.serve_waiters();
                }
            }
            if outcomes.is_large() {
                is_outbox_full = self.post(session, &mut outcomes);
            }
        }
        self.post(session, &mut outcomes);
        self.outcomes = outcomes;
        if is_stalled {
            self.session(session).stall();
        }
    }

    fn keep_fragment(&mut self, session: u64, fragment: &Fragment, out: &mut OutcomesBuilder) {
        let is_full = self.budget.is_full(self.used_bytes());
        let held = self.tables.uploads.add(session, fragment, self.tables.stamp, is_full);
        let mark = out.mark();
        if (held as u64).checked_sub(fragment.offset) != Some(fragment.bytes.len() as u64) {
            Reply::Integer(held as i64).encode(Protocol::Resp2, &mut out.replies);
        }
        out.push_reply(mark);
    }

    /// Puts outcomes in a session's outbox, and returns whether that is now full.
    fn post(&mut self, id: u64, outcomes: &mut OutcomesBuilder) -> bool {
        self.notified.push(id);
        let time = self.tables.stamp;
        self.session(id).post(outcomes, time);
        self.is_outbox_full(id)
    }

    fn is_outbox_full(&self, id: u64) -> bool {
        let sessions = &self.tables.sessions;
        let total = || sessions.values().map(|session| session.outbox_bytes).sum();
        self.budget.is_outbox_full(sessions[&id].outbox_bytes, total)
    }

    fn session(&mut self, id: u64) -> &mut Session {
        self.tables.sessions.get_mut(&id).expect("a session outlives its ops and waiters")
    }

    fn do_chores(&mut self) {
        let time = self.tables.stamp;
        self.review_departure();
        self.keyspace.sweep(time, SWEEP_BUDGET);
        self.tables.once.forget_expired(time, SWEEP_BUDGET);
        if time < self.tables.next_chores {
            return;
        }
        self.tables.next_chores = time + CHORE_INTERVAL;
        self.tables.uploads.forget_expired(time);
        self.doubt_moved_receipts();
        let mut silent = Vec::new();
        self.tables.sessions.retain(|&id, session| {
            session.resume_settling(&mut self.tables.ledger, &mut self.budget);
            session.move_overdue(time, &mut self.tables.ledger, &mut self.budget);
            let silence = time.since(session.last_heard);
            if silence >= WAITER_LEASE && self.tables.waiters.has_any(id) {
                silent.push(id);
                return true;
            }
            silence < SESSION_LIFE || session.has_receipts() || session.allow_grace(time)
        });
        silent.into_iter().for_each(|session| self.dismiss_waiters(session));
        self.forget_lapsed_listener();
        self.serve_backlog();
    }
}
