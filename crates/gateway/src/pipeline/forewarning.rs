//! Tells a client that its held writes are in doubt, before it would time out and send them again.
//!
//! The writes keep their hold, and are applied once when their shard is back. A worker that puts a job back has no other
//! copy of it, so withdrawing them would lose the job. Later commands wait behind them.

use std::collections::BTreeSet;
use std::time::Duration;

use resp::{Args, Reply};

use super::Pipeline;
use super::command::{Command, Stage};
use super::failure::Failure;
use crate::shards::Shards;

impl Pipeline {
    /// The early replies to all commands, if a [hurried](Pipeline::hurry_push) one has run out of time.
    /// A pipeline that also reads or takes gets none, and fails instead.
    #[inline]
    pub fn forewarn(&mut self, now: Duration) -> Vec<Reply> {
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
        let replies = Option::<Vec<_>>::from_iter(self.queue.range(head..tail).map(early_reply));
        let Some(replies) = replies.filter(|_| now < self.queue.at(head).began() + hold) else {
            return Vec::new();
        };
        (head..tail).for_each(|number| self.queue.update(number, |it| it.resume_hold(hold)));
        self.forewarned_end = tail;
        replies
    }

    /// The slots that its commands may change.
    pub fn written_slots(&self) -> BTreeSet<Option<u16>> {
        self.queue.range(0..u64::MAX).flat_map(|it| it.plan().written_slots()).collect()
    }

    /// The next command to be sent, if it is a write whose shards would take it.
    pub fn ready_write(&self, shards: &Shards) -> Option<&Command> {
        self.queue.get(self.queue.cursor()).filter(|it| {
            let is_open = |shard| shards.get(shard).is_open();
            it.is_unsent() && it.plan().is_write() && it.plan().owners(shards).all(is_open)
        })
    }

    /// Whether this command has had an early reply.
    #[inline]
    pub fn is_forewarned(&self, number: u64) -> bool {
        number < self.forewarned_end
    }

    /// Stops holding the commands of a client that has left, but for those with an early reply.
    pub fn drop_awaited(&mut self, now: Duration) {
        if self.holds_writes() {
            self.end_hold_from(now, self.forewarned_end, false);
        }
    }
}

fn early_reply(command: &Command) -> Option<Reply> {
    if let Stage::Replied(reply) = command.stage() {
        return Some(reply.clone());
    }
    let plan = command.plan();
    let is_plain = plan.is_write() && !plan.runs_script() && !plan.takes() && !plan.is_barrier();
    (is_plain && plan.has_only(|spec, args| !spec.may_take(args))).then(|| Failure::Unknown.reply())
}

/// Celery names itself redis-py, but has no timeout. After an error it drops the task, or sends it anew under another tag.
fn is_for_celery(args: &Args) -> bool {
    const TAG: &[u8] = b"\"delivery_tag\":";
    let message = args.last().filter(|it| it.starts_with(b"{\"body\":"));
    message.is_some_and(|it| it.windows(TAG.len()).rev().any(|it| it == TAG))
}
