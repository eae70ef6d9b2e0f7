//! Takes the holds for a connection's [requests across shards](super::crossing), and keeps those in its order.
//!
//! Such a request may have to begin again, which is harmless only while nothing behind it has taken effect. So it
//! is followed only by writes to its deciding shard, and by requests that the same shard decides, since that shard
//! voids all behind a void one. Only a [convoy](super::convoy) goes on to other shards, behind a guest whose holds are sure to stand.

use std::time::Duration;

use bytes::Bytes;
use level::{Level, Lifetimes};
use resp::Reply;
use wire::holds::{Attempt, Seniority, Verdict, from_reply};
use wire::{Time, UploadId};

use super::Pipeline;
use super::command::{Command, Stage};
use super::crossing::{Crossing, Progress};
use super::deadlines::Deferral;
use super::dispatch::Wait;
use super::failure::Failure;
use super::rivals::Rivals;
use crate::shards::{Order, Purpose, Shard, ShardResult, Shards, View, Write};
use crate::timing::FAR_RTT;

/// Holds are taken for no more commands than this ahead of the next to be sent, nor for more bytes of requests.
const AHEAD_COMMANDS: u64 = 2048;
const AHEAD_BYTES: usize = 256 << 10;

/// The uploads for so many attempts earn time. The first may only give notice, and the second only have lives timed.
const TIMED_UPLOADS: u16 = 4;

const LIFETIMES: Lifetimes = Level::OF_THIS_BUILD.lifetimes();

const TOO_LARGE: &str = "CROSSSLOT a request across slots may use 8 MiB of existing values; give the \
    keys a common {tag}, or split the request";

/// Each number is that of a command.
#[derive(Default)]
pub struct Crossings {
    /// One past the last request across shards that was pushed, and that was sent.
    end: u64,
    sent_end: u64,
    /// One past the last command of another kind that was sent.
    others_end: u64,
    /// One past the last that has asked any shard for holds.
    held_end: u64,
    /// All below this one have taken their holds.
    next: u64,
    /// The size of those among them that have not been sent.
    ahead_bytes: usize,
    anchor: u16,
    /// The last that has had to begin again. None behind it takes holds until it has been sent.
    troubled: Option<u64>,
    /// The time of the latest hold.
    floor: Time,
    /// No attempt begins before this, since its keys would not have had notice.
    resume_at: Duration,
    pub rivals: Rivals,
    /// No command below this one will be turned away from a held key.
    pub cleared: u64,
    /// The shards have been told of the families of all commands below this one.
    pub told: u64,
    /// It has been turned away from a hold that it may share, which has this anchor.
    pub sharer: Option<(u64, u16)>,
    /// Until then a flush can rely on its bars.
    pub barred_until: Duration,
    /// The slot map's epoch when it last asked for them.
    pub barred_in: u32,
}

fn rtt_in(shard: &Shard) -> Duration {
    Duration::from_millis(shard.writer_status().map_or(0, |it| it.peers_rtt_ms.into()))
}

/// How long a hold that is asked for now must have had notice. No gateway knows the other regions' commits, so this has room for a slower one.
pub(super) fn notice_in(shard: &Shard) -> Duration {
    let rtt = rtt_in(shard);
    let commit = shard.window().recent_commit().clamp(rtt, rtt + LIFETIMES.chore_interval());
    LIFETIMES.claim().min(commit * 5 / 4 + LIFETIMES.chore_interval() / 4)
}

impl Crossings {
    pub fn note_pushed(&mut self, number: u64) {
        self.end = self.end.max(number + 1);
    }

    /// Whether no request across shards is queued behind this one.
    pub fn is_last(&self, number: u64) -> bool {
        self.end == number + 1
    }

    /// Whether none from `head` on has been sent or has holds.
    pub fn are_idle(&self, head: u64) -> bool {
        self.sent_end <= head && self.ahead_bytes == 0
    }

    fn anchor_for(&self, now: Duration, crossing: &Crossing, shards: &Shards) -> u16 {
        let of_cache = self.rivals.anchor_of_cache(now).filter(|_| crossing.is_of_cache);
        crossing.anchor(
            of_cache.or_else(|| self.rivals.anchor_at(now, crossing.slots(), shards.map())),
            shards,
        )
    }

    /// An op of the next command's setup has been answered. If that was a bar, half of its life is left for the flush's commit.
    pub fn note_setup(&mut self, now: Duration) {
        self.barred_until = now + LIFETIMES.claim() / 2;
    }

    #[inline]
    pub fn note_sent(&mut self, number: u64, command: &Command, is_in_convoy: bool) {
        if is_in_convoy {
            // Its guests may have several deciding shards, so no later request overlaps with them.
            self.others_end = number + 1;
        }
        match &command.plan().crossing {
            None => self.others_end = number + 1,
            Some(crossing) => {
                self.sent_end = number + 1;
                self.ahead_bytes = self.ahead_bytes.saturating_sub(crossing.bytes());
            }
        }
    }

    #[inline]
    pub fn floor(&self) -> Time {
        self.floor
    }
}

impl Pipeline {
    /// Begins the next attempt, if it can. Returns whether it has.
    #[inline]
    pub(super) fn send_holds(&mut self, now: Duration, shards: &mut View) -> bool {
        let cursor = self.queue.cursor();
        if cursor >= self.crossings.end {
            return false;
        } else if self.crossing(cursor).is_some_and(|it| it.is_outdated(shards.map())) {
            self.hold_again_from(cursor, shards);
        }
        let next = self.next_to_hold(now, shards).filter(|&it| {
            !self.awaits_upload(it, shards)
                && self.await_holders(now, it, shards).is_ok()
                && !self.awaits_bundle(now, it, shards)
        });
        if let Some(number) = next.filter(|&it| !self.send_parts(now, it, shards)) {
            self.begin_attempt(now, number, shards);
        }
        next.is_some() && self.parallel.crowded_shard.is_none()
    }

    /// Whether a booking waits for requests that lie in one shard, to go as parts after them. Holds would take as long,
    /// and cost the queue's shard much more.
    fn awaits_bundle(&self, now: Duration, number: u64, shards: &Shards) -> bool {
        let head = self.queue.head();
        self.crossings.held_end <= head
            && !self.crossings.are_idle(head)
            && self.could_book_as_parts(now, number, shards)
    }

    /// Whether a request whose anchor has just been chosen must be uploaded before it takes holds.
    fn awaits_upload(&self, number: u64, shards: &Shards) -> bool {
        let decider = shards.map().owner(self.crossings.anchor);
        self.crossing(number).is_some_and(|it| it.awaits_upload_to(decider, shards))
    }

    /// Succeeds unless the next command is a large request across shards that its deciding shard does not have yet.
    #[inline]
    pub(super) fn upload_before_holds(
        &mut self,
        now: Duration,
        shards: &mut View,
    ) -> Result<(), Wait> {
        let number = self.queue.cursor();
        if self.crossing(number).is_some_and(|it| it.attempt().is_none())
            && self.next_to_hold(now, shards) == Some(number)
            && self.awaits_upload(number, shards)
        {
            let decider = shards.map().owner(self.crossings.anchor);
            let request = self.update_crossing(number, |it| it.request.clone());
            self.queue.update(number, |command| command.set_op(request, true));
            let name = self.await_whole_upload(now, decider, shards)?;
            let earns_time = self.update_crossing(number, |it| {
                it.uploaded = Some((decider, name));
                it.awaits_turn |= it.attempts < TIMED_UPLOADS;
                it.awaits_turn
            });
            if earns_time {
                self.extension.note_deferral(now, Deferral::Turn);
            }
            self.send_holds(now, shards);
        }
        Ok(())
    }

    /// Succeeds unless the next command must wait for its holds, or for commands that it cannot overlap with.
    #[inline]
    pub(super) fn await_holds(&self, now: Duration, shards: &Shards) -> Result<(), Wait> {
        let (head, number) = (self.queue.head(), self.queue.cursor());
        let plan = self.queue.at(number).plan();
        let follows_in_shard = || {
            plan.is_write()
                && self
                    .writes
                    .last_shard()
                    .is_some_and(|it| plan.work.only_shard(shards.map()) == Some(it))
        };
        match &plan.crossing {
            _ if self.convoys.is_due() => Err(Wait::Results),
            None if self.crossings.sent_end <= head || follows_in_shard() => Ok(()),
            None if self.convoys.has(number) => Ok(()),
            Some(crossing) if crossing.is_ready() => Ok(()),
            Some(crossing) if crossing.attempt().is_none() => {
                self.await_holders(now, number, shards).and(Err(Wait::Results))
            }
            _ => Err(Wait::Results),
        }
    }

    /// Finds the next request whose turn it is to take holds, and chooses its anchor.
    fn next_to_hold(&mut self, now: Duration, shards: &Shards) -> Option<u64> {
        if self.parallel.is_active() {
            return None;
        }
        let (head, cursor, state) = (self.queue.head(), self.queue.cursor(), &mut self.crossings);
        if state.next <= cursor {
            (state.next, state.ahead_bytes) = (cursor, 0);
        }
        while self.queue.get(state.next).map(|it| {
            it.is_answered() || it.plan().crossing.is_none() && self.convoys.has(state.next)
        })? {
            state.next += 1;
        }
        let (number, map) = (state.next, shards.map());
        self.crossing(number)?;
        self.note_moves(now, number, shards);
        let state = &mut self.crossings;
        let crossing = self.queue.at(number).plan().crossing.as_ref()?;
        let is_guest = self.convoys.has(number);
        let overlaps = !is_guest && (state.sent_end > head || state.ahead_bytes > 0);
        let is_far = number >= cursor + AHEAD_COMMANDS || state.ahead_bytes >= AHEAD_BYTES;
        if !is_guest && (state.others_end > head || self.convoys.has(cursor))
            || is_far
            || state.troubled.is_some_and(|it| (cursor..number).contains(&it))
            || overlaps && !crossing.may_be_decided_at(state.anchor, map)
        {
            return None;
        }
        let anchor = if overlaps { state.anchor } else { state.anchor_for(now, crossing, shards) };
        state.anchor = anchor;
        self.queue.update(number, |command| command.route_to(anchor));
        self.cut_of(number).is_none().then_some(number)
    }

    /// Gives it time for another attempt if a hand-over has used that up. The time counts only from the connection's
    /// next turn, so call this as soon as an attempt fails.
    fn note_moves(&mut self, now: Duration, number: u64, shards: &Shards) {
        if self.update_crossing(number, |it| it.note_epoch(shards.map().epoch())) {
            self.note_step(now, number, shards);
        }
    }

    /// With large values or far regions its steps may never fit in the time of one write, so each counts as a turn.
    fn note_step(&mut self, now: Duration, number: u64, shards: &Shards) {
        let decider = shards.get(shards.map().owner(self.crossings.anchor));
        let is_slow =
            rtt_in(decider) > FAR_RTT || self.crossing(number).is_some_and(Crossing::is_heavy);
        self.extension.note_deferral(now, if is_slow { Deferral::Turn } else { Deferral::Step });
    }

    /// Succeeds if all the request's shards take writes. So nothing is held for a deciding shard that is known to be down.
    fn await_holders(&self, now: Duration, number: u64, shards: &Shards) -> Result<(), Wait> {
        let plan = self.queue.at(number).plan();
        let slots = plan.crossing.iter().flat_map(|it| it.slots());
        for slot in plan.work.pieces().iter().map(|it| it.slot).chain(slots) {
            let shard = shards.map().owner(slot);
            if shards.would_bounce(now, slot, Some(Time::ZERO)) || shards.brake_on(slot) == Some(0)
            {
                return Err(Wait::Move);
            } else if !self.may_enter(number, shard, shards) {
                return Err(Wait::Shard(shard));
            }
        }
        if now < self.crossings.resume_at {
            return Err(Wait::Until(self.crossings.resume_at));
        }
        if self.is_late(now, self.queue.at(number)) { Err(Wait::Results) } else { Ok(()) }
    }

    fn begin_attempt(&mut self, now: Duration, number: u64, shards: &mut View) {
        let (id, anchor) = (shards.next_attempt(), self.crossings.anchor);
        let decider = shards.get(shards.map().owner(anchor));
        let (born, notice_ms) = (decider.next_time(now), notice_in(decider).as_millis() as u32);
        let crossing = self.crossing(number).expect("it spans slots");
        // Others may have gathered at its keys while it waited for their notice.
        let has_rivals = self.crossings.rivals.are_expected(now) || crossing.attempts > 0;
        let next_anchor = self.crossings.anchor_for(now, crossing, shards).into();
        let is_borrowed = crossing.is_stranger_to(anchor, shards.map());
        let progress = self.update_crossing(number, |crossing| {
            let seniority = *crossing.seniority.get_or_insert(Seniority { born, first: id });
            let is_plain = crossing.is_plain;
            crossing.asked_at = now;
            crossing.begin(
                Attempt {
                    id,
                    seniority,
                    anchor: anchor.into(),
                    next_anchor,
                    notice_ms,
                    is_plain,
                    is_borrowed,
                },
                has_rivals,
                shards,
            )
        });
        let crossing = self.crossing(number).expect("it was just begun");
        let (payer, is_pop) = (self.policy.payer, self.goes_as_pop(number));
        for (part, hold) in (0..).zip(crossing.holds()) {
            let ticket = self.ticket(number, Purpose::Hold { attempt: crossing.attempts, part });
            let keys = &hold.fingerprints();
            shards.write(
                now,
                hold.shard,
                Write { keys, payer, is_pop, ..Write::keyless(ticket, &hold.op) },
            );
        }
        let held_end = if crossing.holds().is_empty() { 0 } else { number + 1 };
        self.crossings.ahead_bytes += crossing.bytes();
        self.crossings.held_end = self.crossings.held_end.max(held_end);
        self.crossings.next = number + 1;
        self.go_on(now, number, progress, shards);
    }

    pub(super) fn take_hold_result(
        &mut self,
        now: Duration,
        (number, attempt, part): (u64, u16, u16),
        result: ShardResult,
        shards: &mut View,
    ) {
        if self.hold_to_resend(number, attempt, part).is_none() {
            return;
        }
        self.note_turn(now, &result, shards);
        self.note_anchor(now, number, &result, shards);
        let is_in_line = matches!(result, ShardResult::Deferred { .. });
        let is_in_doubt = matches!(result, ShardResult::Unknown { .. });
        let reply = if let ShardResult::Answered(it) = result { it.reply } else { Bytes::new() };
        // A shard that is evicting does not say that it is full, and will soon have room.
        let holder =
            self.crossing(number).expect("it spans slots").holds()[usize::from(part)].shard;
        if wire::is_oom(&reply)
            && shards.get(holder).is_full_for(cluster::Database::ZERO)
            && !self.queue.at(number).plan().may_pass_full_holder(shards)
        {
            self.fail(now, number, Failure::Full, shards);
        } else if let Some(loan) = from_reply(&reply) {
            self.convoys.note_loan(&loan);
            let progress = self.update_crossing(number, |it| it.take_loan(part.into(), loan));
            // Its own turn shows that the line has moved, and the wait must not use up its time for another attempt.
            if self
                .update_crossing(number, |it| it.is_ready() && std::mem::take(&mut it.awaits_turn))
            {
                self.note_step(now, number, shards);
            }
            if matches!(progress, Progress::Misplaced) {
                self.extension.note_deferral(now, Deferral::Turn);
            }
            self.go_on(now, number, progress, shards);
        } else {
            let asked_at = self.update_crossing(number, |it| {
                if !is_in_doubt {
                    it.note_refused(part.into());
                }
                it.asked_at
            });
            self.note_moves(now, number, shards);
            let troubled = self.crossings.troubled;
            self.hold_again_from(number, shards);
            if let Ok(Some((Reply::Integer(lacking), _))) = Reply::decode(&reply) {
                let pause = Duration::from_millis(lacking.unsigned_abs()).min(LIFETIMES.claim());
                self.crossings.resume_at = asked_at + pause;
                self.crossings.troubled = troubled;
                self.end_notices_of_families(shards);
                if self.crossing(number).is_some_and(|it| it.awaits_turn) {
                    self.note_step(now, number, shards);
                }
            } else {
                self.update_crossing(number, |it| it.awaits_turn |= is_in_line);
                self.crossings.rivals.note(now);
            }
        }
    }

    /// Remembers the anchor of the hold that has turned the request away, if the shard has named it.
    fn note_anchor(&mut self, now: Duration, number: u64, result: &ShardResult, shards: &Shards) {
        let &ShardResult::Deferred { anchor, .. } = result else { return };
        let crossing = self.queue.at(number).plan().crossing.as_ref().expect("it spans slots");
        if crossing.is_of_cache {
            self.crossings.rivals.note_in_cache(now);
        }
        let Some(anchor) = anchor else { return };
        match crossing.is_plain {
            true => self.update_crossing(number, |it| it.invited_to = Some(anchor)),
            false => self.crossings.rivals.note_anchor(now, crossing.slots(), anchor, shards.map()),
        }
    }

    /// Whether the command has failed for its rivals, and not for a shard that takes no writes.
    pub(super) fn was_turned_away(command: &Command, shards: &Shards) -> bool {
        let is_open = |slot| shards.get(shards.map().owner(slot)).is_open();
        command
            .plan()
            .crossing
            .as_ref()
            .is_some_and(|it| it.attempts > 2 && it.slots().all(is_open))
    }

    /// Absent unless that attempt still goes on.
    pub(super) fn hold_to_resend(&self, number: u64, attempt: u16, part: u16) -> Option<&Bytes> {
        let crossing = self.crossing(number).filter(|it| it.attempts == attempt)?;
        crossing.holds().get(usize::from(part)).map(|it| &it.op)
    }

    fn go_on(&mut self, now: Duration, number: u64, progress: Progress, shards: &mut View) {
        match progress {
            Progress::Waiting => {}
            Progress::Misplaced => self.hold_again_from(number, shards),
            Progress::TooLarge => {
                self.refuse_unless_repeat(now, number, Reply::error(TOO_LARGE), shards)
            }
            Progress::Ready(op, floor) => {
                self.crossings.floor = self.crossings.floor.max(floor);
                self.forget_upload(number);
                let is_large = op.len() > self.sizes.whole_bytes_max;
                if let Some(it) =
                    self.crossing(number).and_then(Crossing::attempt).filter(|_| is_large)
                {
                    // Each attempt has other bytes, so its upload needs a name of its own.
                    let id = UploadId { client: self.client, command: !it.id.number };
                    self.resumed.insert(number, id);
                }
                self.queue.update(number, |command| command.set_op(op, is_large));
            }
        }
    }

    /// Takes the verdict off the deciding shard's reply, and has the keys released. A reply without one is an error
    /// from before the request could run.
    pub(super) fn take_verdict(
        &mut self,
        now: Duration,
        number: u64,
        result: &mut ShardResult,
        shards: &mut View,
    ) {
        if matches!(result, ShardResult::Answered(it) if it.reply.starts_with(b"-CROSSSLOT"))
            && self.queue.cursor() == number + 1
            && self.update_crossing(number, Crossing::withdraw_preference)
        {
            self.extension.note_deferral(now, Deferral::Turn);
            *result = ShardResult::Void { time: Time::ZERO };
        }
        let verdict = match result {
            ShardResult::Answered(answer) => {
                Verdict::split_off_trailer(&mut answer.reply).unwrap_or_default()
            }
            ShardResult::Void { .. } | ShardResult::Deferred { .. } => {
                self.crossings.rivals.note(now);
                self.note_anchor(now, number, result, shards);
                if self.update_crossing(number, |it| {
                    it.uploaded = None;
                    now > it.asked_at + LIFETIMES.hold() && it.note_lapse()
                }) {
                    self.extension.note_deferral(now, Deferral::Turn);
                }
                self.note_moves(now, number, shards);
                Verdict::default()
            }
            _ => return,
        };
        self.end_attempt(number, Some(verdict), shards);
        if let ShardResult::Deferred { may_share, .. } = result
            && std::mem::take(may_share)
        {
            self.update_crossing(number, Crossing::go_home);
        }
    }

    /// Releases the command's holds, unless it may yet be decided. Its holders' replicas find that out in the end.
    #[inline]
    pub(super) fn give_up_holds(&mut self, number: u64, shards: &mut View) {
        if self.crossing(number).is_some_and(|it| it.attempt().is_some()) {
            let is_undecided = !matches!(self.queue.at(number).stage(), Stage::Logged(_));
            self.end_attempt(number, is_undecided.then(Verdict::default), shards);
        }
    }

    /// Makes this unsent command begin again. So do those behind it, whose keys its rival may be waiting for.
    pub(super) fn hold_again_from(&mut self, number: u64, shards: &mut View) {
        for later in number..self.crossings.next {
            let bytes = self.crossing(later).map_or(0, Crossing::bytes);
            self.crossings.ahead_bytes = self.crossings.ahead_bytes.saturating_sub(bytes);
            self.give_up_holds(later, shards);
        }
        let state = &mut self.crossings;
        (state.next, state.troubled) = (number, Some(number));
        state.cleared = state.cleared.min(number);
        (state.sent_end, state.others_end) =
            (state.sent_end.min(number), state.others_end.min(number));
    }

    fn end_attempt(&mut self, number: u64, decided: Option<Verdict>, shards: &mut View) {
        let is_known = decided.is_some();
        let (verdict, request) = self.update_crossing(number, |it| {
            (it.end(decided.unwrap_or_default()), it.request.clone())
        });
        verdict.filter(|_| is_known).into_iter().for_each(|it| shards.order(Order::Release(it)));
        self.queue.update(number, |command| command.set_op(request, command.is_large()));
        self.forget_upload(number);
    }

    #[inline]
    fn crossing(&self, number: u64) -> Option<&Crossing> {
        self.queue.get(number)?.plan().crossing.as_deref()
    }

    fn update_crossing<R>(&mut self, number: u64, change: impl FnOnce(&mut Crossing) -> R) -> R {
        self.queue.update(number, |it| change(it.crossing_mut().expect("it spans slots")))
    }
}
