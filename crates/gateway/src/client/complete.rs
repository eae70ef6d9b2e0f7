//! Takes in what the shards say about a connection's commands.

use std::time::Duration;

use keyspace::limits::REPLY_BYTES_MAX;
use resp::Reply;

use super::Client;
use super::entry::{CLAIM, Entry, Failure, Path, State};
use crate::context::Context;
use crate::latency::Kind;
use crate::shard::{Completed, Completion, Owner};

impl Client {
    /// False once the client has had some other answer.
    pub fn awaits(&self, owner: Owner) -> bool {
        self.entry(owner.entry).is_some_and(|entry| match entry.state {
            State::Unsent => owner.part == CLAIM,
            State::Reading | State::Logged | State::Parked => owner.part != CLAIM,
            State::Void | State::Done => false,
        })
    }

    pub fn complete(&mut self, Completion { owner, result }: Completion, context: &mut Context) {
        self.wake(context);
        let number = owner.entry;
        if owner.part == CLAIM {
            return self.complete_claim(number, result);
        }
        // At once, since nothing may pass one shard's part of a `FLUSHALL` while others are awaited.
        self.in_flight.is_broken |= matches!(result, Completed::Void { .. });
        let entry = self.at(number);
        if let (State::Parked, &Completed::Void { age }) = (entry.state, &result) {
            entry.note_lapse(context.now, age);
        }
        let part = &mut entry.parts[owner.part as usize];
        match result {
            Completed::Read { reply, stamp, valid_until } => {
                (part.reply, part.stamp, part.valid_until) = (Some(reply), stamp, valid_until);
            }
            // A blocked `WB.ONCE` that another copy has replaced.
            Completed::Applied { reply, .. } if reply.starts_with(b"-UNKNOWN") => {
                return self.fail(number, Failure::Unknown, context);
            }
            Completed::Applied { reply, time, receipt } => {
                (part.reply, part.stamp, part.receipt) = (Some(reply), time, receipt);
            }
            Completed::Void { .. } => part.reply = None,
            Completed::Parked { time, .. } => {
                entry.blocking().into_iter().for_each(|it| _ = it.parked_at.get_or_insert(time));
                (entry.state, entry.kind) = (State::Parked, Kind::ParkedPop);
                return;
            }
            Completed::Unanswerable => return self.fail(number, Failure::Unreadable, context),
            Completed::Forgotten { lapses_at } => {
                self.unseen_floor = self.unseen_floor.max(lapses_at);
                return self.fail(number, Failure::Unknown, context);
            }
        }
        let arrived = part.reply.as_ref().map_or(0, |reply| reply.len());
        self.read_window.observe(arrived);
        if self.is_too_much(number, arrived, context) {
            self.at(number).parts.iter_mut().for_each(|part| part.reply = None);
            self.fail(number, Failure::TooLarge, context);
            return self.abandon_reads(context);
        }
        let entry = self.at(number);
        entry.pending -= 1;
        if entry.pending == 0 {
            self.conclude(number, context.now);
        }
    }

    /// Every part of the entry has its result.
    fn conclude(&mut self, number: u64, now: Duration) {
        let entry = self.at(number);
        if entry.state == State::Parked && entry.blocking().is_some_and(|it| !it.has_timed_out) {
            // If its lease lapsed, it goes back to its place in line with all its time.
            entry.began = now;
        }
        let is_whole = entry.parts.iter().all(|part| part.reply.is_some());
        let is_dismissed = entry.blocking().is_some_and(|blocking| blocking.is_dismissed);
        entry.state = if is_whole || is_dismissed { State::Done } else { State::Void };
        if entry.path == Path::Log {
            self.in_flight.awaited -= 1;
        }
    }

    /// Whether a read must be refused for the replies that wait here to be written. Adding them up
    /// takes a while, so it is done only when enough has `arrived` to matter.
    fn is_too_much(&mut self, number: u64, arrived: usize, context: &Context) -> bool {
        self.unweighed_bytes += arrived;
        if self.unweighed_bytes < REPLY_BYTES_MAX / 8 || self.at(number).is_write() {
            return false;
        }
        let sent = self.queue.iter().take((self.cursor - self.head) as usize);
        let is_too_much = sent.map(Entry::reply_bytes).sum::<usize>()
            > context.config.max_output_bytes
            || self.at(number).reply_bytes() > REPLY_BYTES_MAX;
        if !is_too_much {
            self.unweighed_bytes = 0;
        }
        is_too_much
    }

    /// Ends the reads of a client that has gone: nobody would see their replies.
    pub(super) fn drop_reads(&mut self, context: &mut Context) {
        for entry in self.queue.iter_mut().filter(|entry| !entry.is_write()) {
            if matches!(entry.state, State::Unsent | State::Reading) {
                (entry.state, entry.failure) = (State::Done, Some(Failure::Unreadable));
            }
        }
        self.abandon_reads(context);
    }

    /// Has the shards forget this connection's reads that have had some other answer.
    fn abandon_reads(&self, context: &mut Context) {
        if self.in_flight.reads > 0 {
            let is_awaited = |owner: Owner| owner.client != self.id || self.awaits(owner);
            context.shards.iter_mut().for_each(|shard| shard.abandon_reads(is_awaited));
        }
    }

    /// Answers an entry with an error, and cuts the pipeline short if it was a write.
    pub(super) fn fail(&mut self, number: u64, failure: Failure, context: &mut Context) {
        self.fail_behind_cut(number, failure, context);
        if self.at(number).is_write() {
            self.cut.get_or_insert_default().begin(number, context.now);
        }
    }

    pub(super) fn fail_behind_cut(&mut self, number: u64, failure: Failure, context: &mut Context) {
        let entry = &mut self.queue[(number - self.head) as usize];
        let failure = if entry.has_taken_effect() { Failure::Unknown } else { failure };
        if entry.state.awaits_outcome() {
            self.in_flight.awaited -= 1;
            self.in_flight.is_broken = true;
        }
        (entry.state, entry.failure) = (State::Done, Some(failure));
        if entry.is_write() {
            self.cut.get_or_insert_default().add(number, &entry.slots, failure);
            self.stop_if_strict(number);
        }
        match failure {
            Failure::Unknown => context.stats.unknown += 1,
            _ => context.stats.refused += 1,
        }
        self.wake(context);
    }

    /// Decides about the unapplied entry at the head, once all behind it have their outcomes.
    /// Unapplied entries behind the last write that took effect are simply sent again.
    pub(super) fn resolve_void(&mut self, context: &mut Context) {
        let last_effect = (self.head + 1..self.cursor).rev().find(|&number| {
            let entry = self.at(number);
            let may_be_applied = entry.failure.is_none_or(|failure| failure == Failure::Unknown);
            let is_done = entry.path == Path::Log && entry.state == State::Done;
            is_done && entry.is_write() && may_be_applied || entry.has_taken_effect()
        });
        if let Some(last_effect) = last_effect {
            for number in self.head..last_effect {
                if self.at(number).state == State::Void {
                    self.fail(number, Failure::Overtaken, context);
                }
            }
            return;
        }
        for number in self.head..self.cursor {
            let entry = self.at(number);
            if std::mem::replace(&mut entry.path, Path::None) == Path::Log
                && entry.failure.is_none()
            {
                entry.state = State::Unsent;
            }
        }
        self.cursor = self.head;
        self.in_flight.reset();
        self.expire(context);
    }

    fn complete_claim(&mut self, number: u64, result: Completed) {
        let Completed::Applied { reply, .. } = result else { return self.claims.push_back(number) };
        let entry = self.at(number);
        entry.extras_mut().claim = None;
        if let Ok(Some((error @ Reply::Error(_), _))) = Reply::decode(&reply) {
            entry.conclude(error);
        }
    }
}
