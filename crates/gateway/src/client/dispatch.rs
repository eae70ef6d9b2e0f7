//! Sends a connection's commands as early as their order allows.
//!
//! - Reads with no write in flight go out together, outside the log. [`super::emit`] repeats any
//!   that an earlier one has made stale.
//! - Writes to one shard go out together, and its session keeps them in order.
//! - A write to another shard waits for the stamp of the one before it, and takes that as its floor.
//! - Many such writes go out together instead, as a run with one time: see [`crate::round`].
//! - A read between writes goes through the log with them. One after the last write waits for it.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use wire::Time;

use super::Client;
use super::entry::{CLAIM, Entry, Failure, Path, State};
use crate::context::Context;
use crate::local::Consistency;
use crate::shard::{Owner, ReadRequest, Shard, Write};

/// How far ahead a connection looks for the shards of a run.
const RUN_ENTRIES: usize = 4096;

/// A connection with more changes of shard ahead of it asks for a round. A stamp costs it a trip
/// for each change. A round costs it one in all, but holds up every shard that it touches.
const STEPS_MAX: usize = 4;

/// How far ahead it counts them.
const STEP_ENTRIES: usize = 64;

/// The entries that have been sent and not yet answered to the client. They are all reads outside
/// the log, or all in the log.
#[derive(Default)]
pub struct InFlight {
    pub reads: usize,
    pub logged: usize,
    /// Logged entries whose outcome has not come.
    pub awaited: usize,
    /// Where the last entry went, unless to several shards.
    last_shard: Option<usize>,
    /// The batch that it went in.
    last_seq: u64,
    /// Entries in `last_shard` have times that only their replica knows.
    is_untimed: bool,
    /// At or above the times of all the other entries.
    pub latest_time: Time,
    /// An entry below this number has a later one in another shard. It cannot be sent again, since
    /// a new time would put it behind that one.
    pinned_below: u64,
    /// Several copies of some entry are out, and no replica's answer bounds the times of all.
    is_resent: bool,
    /// An entry may turn out unapplied. Those behind it must not be sent, nor sent again.
    pub is_broken: bool,
    wants_round: bool,
}

impl InFlight {
    /// Starts afresh, once no logged entry is left.
    pub fn reset(&mut self) {
        *self = InFlight { reads: self.reads, wants_round: self.wants_round, ..Self::default() };
    }

    fn must_wait_for_time(&self, entry: &Entry) -> bool {
        match &entry.parts[..] {
            [part] => self.is_untimed && self.last_shard != Some(part.shard),
            _ => true,
        }
    }

    pub fn stays_in_shard(&self, entry: &Entry) -> bool {
        matches!(&entry.parts[..], [part] if self.last_shard == Some(part.shard))
    }

    /// The shards that must be in a round for the entry to join its run.
    fn shards_for(&self, entry: &Entry) -> impl Iterator<Item = usize> {
        let untimed = self.last_shard.filter(|_| self.is_untimed);
        untimed.into_iter().chain(entry.parts.iter().map(|part| part.shard))
    }
}

impl Client {
    /// `run` is the time of the run that is being sent, if this is called for one.
    pub fn dispatch(&mut self, run: Option<Time>, context: &mut Context) {
        if run.is_none() {
            self.send_claims(context);
        }
        while let Some(entry) = self.entry(self.cursor) {
            let has_moved = if entry.state != State::Unsent {
                true
            } else if !entry.is_write() && self.in_flight.logged == 0 {
                self.try_read(context)
            } else {
                self.try_log(run, context)
            };
            if !has_moved {
                return;
            }
            self.cursor += 1;
        }
    }

    /// The shards that this connection needs in the round that is starting.
    pub fn join_round(
        &mut self,
        can_join: impl Fn(usize, &Shard) -> bool,
        context: &mut Context,
    ) -> BTreeSet<usize> {
        self.in_flight.wants_round = false;
        let entries = (self.cursor..self.writes_end).map_while(|number| self.entry(number));
        let mut shards = BTreeSet::new();
        let can_join = |shard| can_join(shard, &context.shards[shard]);
        for entry in entries
            .take(self.turn.look_ahead(RUN_ENTRIES))
            .filter(|entry| entry.state == State::Unsent)
        {
            let needed = || self.in_flight.shards_for(entry);
            if entry.claim().is_some() || !needed().all(can_join) {
                break;
            }
            if self.awaits_healing(entry, context) {
                break;
            }
            shards.extend(needed());
        }
        if shards.is_empty() {
            // Something has changed since it asked, and it must find out what to wait for now.
            self.wake(context);
        }
        shards
    }

    /// The op to put in a new copy of its batch, or `None` for a blank.
    pub fn op_to_resend(&mut self, now: Duration, owner: Owner) -> Option<Bytes> {
        let entry = self.entry(owner.entry).filter(|_| self.awaits(owner))?;
        if owner.part == CLAIM {
            return entry.claim().map(|claim| claim.op.clone());
        }
        let op = entry.parts[owner.part as usize].op.clone();
        let is_late = self.is_too_late_to_send(entry, now) || entry.may_outlive_its_id(now);
        let in_flight = &mut self.in_flight;
        in_flight.is_broken |= is_late || owner.entry < in_flight.pinned_below;
        (in_flight.is_resent, in_flight.is_untimed) = (true, true);
        (!in_flight.is_broken).then_some(op)
    }

    pub(super) fn send_read(&mut self, number: u64, part: usize, context: &mut Context) {
        let floor = self.read_floor(context);
        let owner = Owner { client: self.id, entry: number, part: part as u32 };
        let (consistency, opened) = (self.settings.consistency, self.opened);
        let has_company = self.queue.len() > 1 || self.at(number).parts.len() > 1;
        let has_company = has_company && context.shards.len() > 1;
        let entry = self.at(number);
        let since = match consistency {
            Consistency::Causal => Some(opened),
            Consistency::Linearizable => Some(entry.began),
            Consistency::ReadOnly => None,
        };
        (entry.state, entry.pending) = (State::Reading, entry.pending + 1);
        let (aim, part) = (entry.aim, &mut entry.parts[part]);
        part.reply = None;
        let request = ReadRequest { owner, op: part.op.clone(), floor, since, aim, has_company };
        if let Some(completion) = context.shards[part.shard].recall(context.now, &request) {
            context.stats.shared_reads += 1;
            return context.recalled.push((part.shard, completion));
        }
        context.shards[part.shard].read(context.now, request, &mut context.outputs);
        context.touch(part.shard);
    }

    fn try_read(&mut self, context: &mut Context) -> bool {
        if !self.read_window.has_room(self.head, self.in_flight.reads) {
            return false;
        }
        self.in_flight.reads += 1;
        let aim = self.read_window.first_aim(context.now, context.pools.highest);
        let entry = self.at(self.cursor);
        (entry.path, entry.aim) = (Path::Read, aim);
        for part in 0..entry.parts.len() {
            self.send_read(self.cursor, part, context);
        }
        true
    }

    /// True if the entry at the cursor was sent or refused.
    fn try_log(&mut self, run: Option<Time>, context: &mut Context) -> bool {
        let in_flight = &self.in_flight;
        if in_flight.reads > 0 || in_flight.is_broken || self.cursor >= self.writes_end {
            return false;
        }
        if self.refuse_if_hopeless(context) {
            return true;
        }
        if !self.has_turn(context) {
            return false;
        }
        let entry = self.entry(self.cursor).expect("the caller found it");
        if entry.claim().is_some() || self.must_await_commit(entry) {
            return false;
        }
        let can_send =
            if run.is_some() { self.fits_run(entry, context) } else { self.fits_batch(context) };
        if !can_send {
            return false;
        }
        self.turn.spend();
        self.last_logged = context.now;
        self.send_logged(run, context);
        true
    }

    /// Whether the entry can be part of the run that is being sent.
    fn fits_run(&self, entry: &Entry, context: &Context) -> bool {
        !self.in_flight.is_resent
            && self.in_flight.shards_for(entry).all(|shard| context.shards[shard].is_in_run())
    }

    /// Whether the entry at the cursor can go in its shard's next batch, with no run. If not, asks
    /// for what it lacks: a shard that is ready, or a round.
    fn fits_batch(&mut self, context: &mut Context) -> bool {
        let entry = self.entry(self.cursor).expect("the caller found it");
        if self.in_flight.must_wait_for_time(entry) {
            if self.in_flight.is_resent {
                return false;
            }
            if entry.parts.len() == 1 {
                self.follow_stamp(context);
            }
        }
        let entry = self.entry(self.cursor).expect("the caller found it");
        let must_wait = self.in_flight.must_wait_for_time(entry);
        let busy = self.in_flight.shards_for(entry).find(|&it| !context.shards[it].is_ready());
        if let Some(shard) = busy {
            context.shards[shard].demand(context.now, Some((self.id, self.last_logged)));
            context.touch(shard);
            return false;
        }
        if must_wait && !self.in_flight.wants_round && self.is_worth_a_round() {
            self.in_flight.wants_round = true;
            context.want_round.push(self.id);
        }
        !must_wait
    }

    /// Learns how late the writes in flight are ordered, or else asks, to be woken by the answer.
    /// It does so beside any round, so that the connection moves even if rounds keep failing.
    fn follow_stamp(&mut self, context: &mut Context) {
        let in_flight = &mut self.in_flight;
        let index = in_flight.last_shard.expect("untimed entries are in one shard");
        let shard = &mut context.shards[index];
        if let Some(stamp) = shard.follow(in_flight.last_seq) {
            (in_flight.latest_time, in_flight.is_untimed) =
                (in_flight.latest_time.max(stamp), false);
        } else {
            shard.want_stamp(in_flight.last_seq);
            shard.demand(context.now, Some((self.id, self.last_logged)));
            context.touch(index);
        }
    }

    fn is_worth_a_round(&self) -> bool {
        let entries = (self.cursor..self.writes_end).map_while(|number| self.entry(number));
        let parts = entries.take(STEP_ENTRIES).flat_map(|entry| &entry.parts);
        let mut last = self.in_flight.last_shard;
        let mut changes = parts.filter(|part| last.replace(part.shard) != Some(part.shard));
        self.entry(self.cursor).is_some_and(|entry| entry.parts.len() > 1)
            || changes.nth(STEPS_MAX).is_some()
    }

    fn refuse_if_hopeless(&mut self, context: &mut Context) -> bool {
        let entry = self.entry(self.cursor).expect("the caller found it");
        let cut = || self.cut.as_ref()?.stops(self.cursor, entry);
        if let Some(failure) = self.is_stopped(entry).then_some(Failure::Stopped).or_else(cut) {
            self.fail_behind_cut(self.cursor, failure, context);
            return true;
        }
        let is_late = entry.is_write() && self.is_too_late_to_send(entry, context.now);
        let mut failure = is_late.then(|| match self.is_out_of_time(entry, context) {
            true => Failure::OutOfTime,
            false => Failure::Unavailable,
        });
        if entry.may_outlive_its_id(context.now) {
            failure = Some(Failure::OutlivedId);
        }
        for part in &entry.parts {
            let shard = &mut context.shards[part.shard];
            if entry.grows && shard.is_full() {
                failure = Some(Failure::Full);
            } else if entry.is_write() && self.settings.hold.is_zero() && shard.is_out(context.now)
            {
                shard.demand(context.now, None);
                failure = Some(Failure::Unavailable);
            }
        }
        let Some(failure) = failure else { return false };
        self.fail(self.cursor, failure, context);
        true
    }

    fn send_logged(&mut self, run: Option<Time>, context: &mut Context) {
        let (number, floor) = (self.cursor, self.write_floor(context));
        let entry = &mut self.queue[(number - self.head) as usize];
        (entry.state, entry.path) = (State::Logged, Path::Log);
        entry.pending = 0;
        let parked_at = entry.blocking().and_then(|blocking| blocking.parked_at);
        let mut last_op = None;
        let is_write = entry.is_write();
        let parts = (0..).zip(&entry.parts);
        for (position, part) in parts.filter(|(_, part)| !is_write || part.reply.is_none()) {
            entry.pending += 1;
            let owner = Owner { client: self.id, entry: number, part: position };
            let write = Write { owner, op: &part.op, slots: &entry.slots, floor, parked_at };
            last_op =
                Some(context.shards[part.shard].write(context.now, write, &mut context.outputs));
            context.touch(part.shard);
        }
        if let Some(blocking) = entry.blocking() {
            (blocking.op, blocking.is_cancelled) = (last_op, false);
        }
        let in_flight = &mut self.in_flight;
        let shard = if let [part] = &entry.parts[..] { Some(part.shard) } else { None };
        if shard.is_none() || shard != in_flight.last_shard {
            in_flight.pinned_below = number + u64::from(shard.is_none());
        }
        in_flight.last_seq = last_op.map_or(0, |op| op.seq);
        let has_changed_shard = in_flight.last_shard.is_some() && in_flight.last_shard != shard;
        if let Some(shard) = shard.filter(|_| has_changed_shard && run.is_none()) {
            // It will probably change again, and a question that leaves now needs no packet.
            context.shards[shard].want_stamp(in_flight.last_seq);
        }
        in_flight.last_shard = shard;
        in_flight.is_untimed = run.is_none();
        in_flight.latest_time = run.unwrap_or(in_flight.latest_time);
        in_flight.logged += 1;
        in_flight.awaited += 1;
    }

    /// Claims change no key, so they need no place in the connection's order and all go at once.
    fn send_claims(&mut self, context: &mut Context) {
        while let Some(&number) = self.claims.front() {
            let entry = self.entry(number).filter(|entry| entry.state == State::Unsent);
            if let Some(claim) = entry.and_then(Entry::claim) {
                context.touch(claim.shard);
                let shard = &mut context.shards[claim.shard];
                if !shard.is_ready() {
                    return shard.demand(context.now, Some((self.id, self.last_logged)));
                }
                let owner = Owner { client: self.id, entry: number, part: CLAIM };
                let write = Write { owner, op: &claim.op, slots: &[], floor: 0, parked_at: None };
                shard.write(context.now, write, &mut context.outputs);
            }
            self.claims.pop_front();
        }
    }
}
