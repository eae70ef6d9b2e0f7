//! Tells a client that its held writes are in doubt, before it would time out and send them again.
//!
//! The writes keep their hold, and are applied once when their shard is back. A worker that puts a job back has no other
//! copy of it, so withdrawing them would lose the job. Later commands wait behind them.
//!
//! A pipeline that also reads, takes or runs a script needs its true replies, so all of it waits for them.

use std::collections::BTreeMap;
use std::time::Duration;

use resp::{Args, Reply};

use super::Pipeline;
use super::command::{Command, Stage};
use super::failure::Failure;
use crate::shards::Shards;

/// A write that has been applied, and whose client has had an early reply in place of its shard's.
pub struct Unseen {
    pub number: u64,
    pub slots: Vec<Option<u16>>,
}

impl Pipeline {
    /// The early replies to all commands, if a [hurried](Pipeline::hurry_push) one has run out of time.
    #[inline]
    pub fn forewarn(&mut self, now: Duration, has_taken: bool) -> Vec<Reply> {
        let (head, tail) = (self.queue.head(), self.queue.tail());
        let is_due = |it: &Command| {
            it.is_hurried() && it.awaits_outcome() && self.deadline(it).is_some_and(|at| at <= now)
        };
        if !self.queue.get(head).is_some_and(is_due) || !self.holds_writes() {
            return Vec::new();
        }
        let hold = self.patience();
        if self.queue.at(head).plan().has_only(|_, args| is_for_celery(args)) {
            self.queue.update(head, |it| it.resume_hold(hold));
            return Vec::new();
        }
        if now >= self.queue.at(head).began() + hold {
            return Vec::new();
        }
        let replies = Option::<Vec<_>>::from_iter(self.queue.range(head..tail).map(early_reply));
        let replies = replies.filter(|_| !has_taken);
        if replies.is_some() {
            self.forewarned_end = tail;
        }
        for number in head..tail {
            self.queue.update(number, |it| it.resume_hold(hold));
            self.note_if_unseen(number);
        }
        replies.unwrap_or_default()
    }

    /// Call this whenever a command may have been applied, or has had its early reply.
    #[inline]
    pub(super) fn note_if_unseen(&mut self, number: u64) {
        if self.is_forewarned(number)
            && let command = self.queue.at(number)
            && let Stage::Applied(_) = command.stage()
        {
            let slots = command.plan().written_slots().collect();
            self.unseen.push(Unseen { number, slots });
        }
    }

    #[inline]
    pub fn pop_unseen(&mut self) -> Option<Unseen> {
        self.unseen.pop()
    }

    /// The slots that its commands may yet change, each with the number of the last of those.
    pub fn pending_slots(&self) -> BTreeMap<Option<u16>, u64> {
        let numbered = (self.queue.head()..).zip(self.queue.range(0..u64::MAX));
        let pending = numbered.filter(|(_, it)| !it.is_answered());
        pending
            .flat_map(|(number, it)| it.plan().written_slots().map(move |slot| (slot, number)))
            .collect()
    }

    /// The next command to be sent, if it is a write whose shards would take it.
    pub fn ready_write(&self, shards: &Shards) -> Option<&Command> {
        self.queue.get(self.queue.cursor()).filter(|it| {
            let is_open = |shard| shards.get(shard).is_open();
            it.is_unsent() && it.plan().is_write() && it.plan().owners(shards).all(is_open)
        })
    }

    /// The commands that have had an early reply, and have taken effect or may yet.
    pub fn forewarned(&self) -> impl Iterator<Item = &Command> {
        self.queue
            .range(0..self.forewarned_end)
            .filter(|it| !it.is_answered() || it.may_have_effect())
    }

    /// Whether some command has had no reply, not even an early one.
    #[inline]
    pub fn owes_reply(&self) -> bool {
        self.queue.head().max(self.forewarned_end) < self.queue.tail()
    }

    /// Whether this command has had an early reply.
    #[inline]
    pub fn is_forewarned(&self, number: u64) -> bool {
        number < self.forewarned_end
    }

    /// Stops holding the commands of a connection that is ending, but for those with an early reply.
    pub fn drop_awaited(&mut self, now: Duration) {
        if self.holds_writes() {
            self.end_hold_from(now, self.forewarned_end, false);
        }
    }
}

fn early_reply(command: &Command) -> Option<Reply> {
    let plan = command.plan();
    Some(match command.stage() {
        Stage::Replied(reply) => reply.clone(),
        Stage::Failed { failure } => failure.reply(),
        _ if let Some(Ok(Some((error, _)))) = command.shards_error().map(Reply::decode) => error,
        _ if plan.is_write() && !plan.is_barrier() && !plan.may_take() => Failure::Unknown.reply(),
        _ => return None,
    })
}

/// Celery names itself redis-py, but has no timeout. After an error it drops the task, or sends it anew under another tag.
fn is_for_celery(args: &Args) -> bool {
    const TAG: &[u8] = b"\"delivery_tag\":";
    let message = args.last().filter(|it| it.starts_with(b"{\"body\":"));
    message.is_some_and(|it| it.windows(TAG.len()).rev().any(|it| it == TAG))
}
