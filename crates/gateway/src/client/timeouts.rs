//! Answers commands that take too long, and ends blocking pops.
//!
//! Stock clients send a command again after three seconds of silence, and the copy would be applied
//! too. So every write is answered sooner, with `TRYAGAIN` if it never left and else `UNKNOWN`.

use std::time::Duration;

use wire::WAITER_LEASE;

use super::Client;
use super::cut::PAUSE;
use super::entry::{Entry, Failure, State};
use crate::context::Context;
use crate::shard::COPY_LIFE;

/// Leaves room, within the promised 2.5 s, for an error to wait for the end of its pipeline.
pub const ANSWER_WITHIN: Duration = Duration::from_millis(2350);

// A parked pop's time runs from its cancel, and its lease must be over when it is answered.
const _: () = assert!(ANSWER_WITHIN.as_nanos() > WAITER_LEASE.as_nanos());

/// How often a connection with overdue commands is looked at.
const RECHECK: Duration = Duration::from_millis(25);

impl Client {
    pub fn handle_timer(&mut self, context: &mut Context) {
        self.timer = None;
        self.expire(context);
        self.wake(context);
    }

    /// How long a command may go unanswered.
    pub(super) fn patience(&self) -> Duration {
        ANSWER_WITHIN.max(self.settings.hold)
    }

    /// Whether a copy sent now could still be valid when the entry times out.
    pub(super) fn is_too_late_to_send(&self, entry: &Entry, now: Duration) -> bool {
        now + COPY_LIFE > entry.began + self.patience()
    }

    /// What was sent under the hold may have left only just now, so it gets a copy's life more. What
    /// is unsent when the node stops gets an ordinary write's time. Neither outlasts the hold.
    pub(super) fn end_hold(&mut self, context: &mut Context) {
        let extension = self.patience() - ANSWER_WITHIN;
        if std::mem::take(&mut self.settings.hold).is_zero() {
            return;
        }
        for entry in &mut self.queue {
            let earliest = match entry.state {
                State::Logged => (context.now + COPY_LIFE).saturating_sub(ANSWER_WITHIN),
                State::Unsent if context.is_leaving => context.now,
                _ => continue,
            };
            entry.began = earliest.clamp(entry.began, entry.began + extension);
        }
        self.expire(context);
    }

    /// Fails the entries whose time is up: those that were sent at its end, and the others a copy's
    /// life before that.
    pub(super) fn expire(&mut self, context: &mut Context) {
        let (now, patience) = (context.now, self.patience());
        self.cancel_if_due(context);
        // In a deep pipeline most of the queue has been sent and is not overdue, so skip it.
        let sent = self.queue.range(..(self.cursor - self.head) as usize);
        let overdue = sent.take_while(|entry| now >= entry.began + patience).count() as u64;
        for number in (self.head..self.head + overdue).chain(self.cursor..self.tail()) {
            let entry = self.at(number);
            if now + COPY_LIFE < entry.began + patience {
                return;
            }
            let is_waiting = entry.blocking().is_some_and(|blocking| !blocking.is_cancelled);
            match entry.state {
                State::Done => {}
                State::Parked if is_waiting => {}
                State::Logged | State::Parked if entry.is_write() => self.doubt(number, context),
                _ => self.refuse_overdue(number, context),
            }
        }
    }

    /// Answers `UNKNOWN`, and keeps later writes from coming before this one.
    fn doubt(&mut self, number: u64, context: &mut Context) {
        let shards = self.at(number).parts.iter().map(|part| part.shard);
        let lapsed_by = shards.map(|shard| context.shards[shard].lapsed_by(context.now)).max();
        self.unseen_floor = self.unseen_floor.max(lapsed_by.unwrap_or(0));
        self.cancel(number, false, context);
        self.fail(number, Failure::Unknown, context);
    }

    fn refuse_overdue(&mut self, number: u64, context: &mut Context) {
        let entry = self.entry(number).expect("the caller found it");
        let failure = match entry.state {
            State::Unsent if self.is_out_of_time(entry, context) => Failure::OutOfTime,
            _ if entry.is_write() => Failure::Unavailable,
            _ => Failure::Unreadable,
        };
        entry.parts.iter().for_each(|part| context.shards[part.shard].forget(self.id));
        self.fail(number, failure, context);
    }

    pub(super) fn schedule_timeouts(&mut self, context: &mut Context) {
        let (now, send_within) = (context.now, self.patience() - COPY_LIFE);
        if self.cut.as_ref().is_some_and(|cut| cut.is_open()) {
            self.set_timer(now + PAUSE / 2, context);
        }
        let Some(last) = self.queue.back_mut() else { return };
        let is_sent = last.state.awaits_outcome();
        let mut is_waiting = false;
        if let Some(blocking) = last.blocking().filter(|blocking| is_sent && !blocking.is_cancelled)
        {
            is_waiting = true;
            if let Some(until) = blocking.until {
                self.set_timer(until.max(now + Duration::from_micros(1)), context);
            }
        }
        let head = &self.queue[0];
        if !(is_waiting && head.state == State::Parked) {
            self.set_timer((head.began + send_within).max(now + RECHECK), context);
        }
    }

    /// Has the connection looked at no later than `due`.
    pub fn set_timer(&mut self, due: Duration, context: &mut Context) {
        if self.timer.is_none_or(|earlier| due < earlier) {
            if let Some(later) = self.timer.replace(due) {
                context.timers.remove(&(later, self.id));
            }
            context.timers.insert((due, self.id));
        }
    }

    /// Makes a blocking pop time out now.
    pub(super) fn hurry_blocking_pop(&mut self, now: Duration) {
        if let Some(blocking) = self.queue.back_mut().and_then(|last| last.blocking()) {
            blocking.until = Some(now);
        }
    }

    /// Its client has left. Like Redis, it gets no answer and nothing behind it runs.
    pub(super) fn abandon_blocking_pop(&mut self, context: &mut Context) {
        let Some(last) = self.queue.back_mut() else { return };
        if last.state == State::Done || last.blocking().is_none() {
            return;
        }
        let is_sent = last.state.awaits_outcome();
        (last.state, last.parts[0].reply) = (State::Done, None);
        context.shards[last.parts[0].shard].forget(self.id);
        if is_sent {
            self.in_flight.awaited -= 1;
            self.cancel(self.tail() - 1, false, context);
        }
        self.stop_parsing();
    }

    /// The nil must take its place in the order like any pop's, so the timeout is a write too.
    fn cancel_if_due(&mut self, context: &mut Context) {
        let Some(last) = self.queue.back_mut() else { return };
        let state = last.state;
        let Some(blocking) = last.blocking().filter(|it| it.is_due(context.now)) else { return };
        let is_first = !std::mem::replace(&mut blocking.has_timed_out, true);
        let wants_nil = !blocking.is_dismissed;
        // Its time was its own until now. If it is parked again after this, it gets no more.
        if is_first && state == State::Parked {
            last.began = context.now;
        }
        if state.awaits_outcome() {
            self.cancel(self.tail() - 1, wants_nil, context);
        }
    }

    fn cancel(&mut self, number: u64, timed_out: bool, context: &mut Context) {
        let entry = self.at(number);
        let shard = entry.parts[0].shard;
        if let Some(blocking) = entry.blocking()
            && let Some(op) = blocking.op
        {
            blocking.is_cancelled = true;
            context.shards[shard].cancel(op, timed_out);
            context.touch(shard);
        }
    }
}
