//! A client that stops waiting for its held commands, and may send them again. See [`crate::node::retries`].

use std::time::Duration;

use resp::Args;

use super::Client;
use crate::node::Node;
use crate::node::retries::{Likeness, Retries};
use crate::pipeline::plan::Plan;
use crate::pipeline::{Command, Failure};

impl Client {
    /// Writes the [early replies](crate::pipeline::Pipeline::forewarn) that are due.
    #[inline]
    pub(super) fn forewarn(&mut self, now: Duration, node: &mut Node) {
        if self.pipeline.holds_reads() {
            self.write_replies(now, node);
            for reply in self.pipeline.forewarn(now) {
                node.server.stats.unknown += u64::from(reply == Failure::Unknown.reply());
                self.output.push_reply(&reply, self.profile.protocol);
            }
        }
    }

    /// Call this for each command that leaves the pipeline under the cluster file's hold.
    pub(super) fn note_answered(&mut self, now: Duration, command: &Command) {
        // The libraries that never time out repeat only what is unanswered.
        if !self.profile.may_repeat_writes() && !self.profile.library.is_empty() {
            return;
        }
        if command.was_held(now) {
            self.exchange.note_late_reply(now);
        }
        let is_over =
            self.pipeline.is_empty() && self.input.is_empty() && !self.exchange.was_held();
        if !is_over
            && command.may_have_effect()
            && let Some(write) = Likeness::of(command.plan())
        {
            self.exchange.note_write(now, write);
        }
    }

    /// The client has closed its side, though some of its input may be unread. What it has waited for is never sent.
    pub fn note_hang_up(&mut self, now: Duration, retries: &mut Retries) {
        let is_owed_replies = !self.pipeline.is_empty() || !self.output.is_empty();
        if self.pipeline.is_held(now) || self.exchange.was_held() && is_owed_replies {
            let mut writes = self.exchange.take(|_| true);
            let in_doubt = self.pipeline.held_in_doubt().filter(|it| !it.has_only(only_stores));
            writes.extend(in_doubt.filter_map(Likeness::of));
            retries.note_abandoned(now, self.conduct.peer().host, writes);
            self.profile.hold = Some(Duration::ZERO);
            self.pipeline.drop_awaited(now);
            self.input.hold_back();
        } else if self.exchange.may_be_unread(now) && self.profile.may_repeat_writes() {
            // A proxy hides the reset that would show this. But a program that has its reply seldom pushes the same again.
            let pushes = self.exchange.take(|it| it.is_push);
            retries.note_abandoned(now, self.conduct.peer().host, pushes);
        }
    }

    /// A client that closes its socket with a reply unread resets the connection.
    pub(super) fn note_reset(&mut self, now: Duration, retries: &mut Retries) {
        self.note_hang_up(now, retries);
        if self.exchange.may_be_unread(now) {
            retries.note_abandoned(now, self.conduct.peer().host, self.exchange.take(|_| true));
        }
    }

    /// Dates a retry by its first try. Returns whether the write is a second copy of one that was given up.
    pub(super) fn review_retry(&mut self, now: Duration, plan: &mut Plan, node: &mut Node) -> bool {
        node.retries.sweep(now);
        if let Some((first, change)) = node.retries.first_try(plan).zip(plan.change.as_mut()) {
            let age = node.shards.time_since((first, wire::Time::ZERO), now, wire::Time::ZERO);
            change.retried_for = age.as_secs_f64().ceil() as u16;
        }
        let copy = node.retries.take_resend(now, self.conduct.peer().host, plan);
        // The rest of its pipeline may be held again, and a third copy follow.
        copy.inspect(|&it| self.exchange.note_write(now, it)).is_some()
    }
}

/// Whether a second copy would store what the first did. It must then run, since the first may not have.
fn only_stores(spec: &keyspace::Command, args: &Args) -> bool {
    let has_option = |name: &str| args.iter().any(|it| it.eq_ignore_ascii_case(name.as_bytes()));
    match spec.name {
        "set" => !has_option("nx") && !has_option("get"),
        "zadd" => !has_option("incr"),
        "setex" | "psetex" | "mset" | "hset" | "hmset" | "sadd" | "expire" | "pexpire" => true,
        _ => false,
    }
}
