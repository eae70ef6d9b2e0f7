//! A client that stops waiting for its held commands, and may send them again. See [`crate::node::retries`].

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use resp::Args;

use super::Client;
use crate::node::Node;
use crate::node::retries::{Fate, Likeness, Retries};
use crate::pipeline::plan::Plan;
use crate::pipeline::{Command, Failure, Wait};

/// How often a write looks whether another connection's, which it waits for, has an outcome.
const FATE_CHECK: Duration = Duration::from_millis(100);

/// A connection's commands that wait for another's, or are waited for. Each is named by its number.
#[derive(Default)]
pub(super) struct Twins {
    copies: VecDeque<(u64, Likeness)>,
    orphans: VecDeque<u64>,
}

impl Client {
    /// Writes the [early replies](crate::pipeline::Pipeline::forewarn) that are due, and settles the writes that have had one.
    #[inline]
    pub(super) fn forewarn(&mut self, now: Duration, node: &mut Node) {
        if self.pipeline.holds_reads() {
            self.write_replies(now, node);
            let replies = self.pipeline.forewarn(now, self.exchange.must_run_whole());
            if !replies.is_empty() {
                node.unordered.insert(now, self.conduct.peer(), self.pipeline.pending_slots());
                // The client may yet give up the rest of a long pipeline. A reset shows nothing: Jedis always closes with one.
                for write in self.pipeline.forewarned().filter_map(likeness_in_doubt) {
                    self.exchange.note_write(now, Likeness { is_push: false, ..write });
                }
            }
            for reply in replies {
                node.server.stats.unknown += u64::from(reply == Failure::Unknown.reply());
                self.output.push_reply(&reply, self.profile.protocol);
            }
        }
        while let Some(write) = self.pipeline.pop_unseen() {
            node.unordered.note_applied(self.conduct.peer(), write.number, &write.slots);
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
        if command.plan().takes() {
            self.exchange.note_take(now);
        }
        let is_over =
            self.pipeline.is_empty() && self.input.is_empty() && !self.exchange.was_held();
        if !is_over
            && command.may_have_effect()
            && let Some(write) = Likeness::of(command)
        {
            self.exchange.note_write(now, write);
        }
    }

    #[inline]
    pub(super) fn is_owed_reply(&self) -> bool {
        self.pipeline.owes_reply() || !self.input.is_empty() || !self.output.is_empty()
    }

    /// The client has closed its side, though some of its input may be unread. What it has waited for is never sent.
    pub fn note_hang_up(&mut self, now: Duration, retries: &mut Retries) {
        if self.pipeline.takes_beside_a_write(self.exchange.write_count()) {
            self.exchange.note_take(now);
        }
        // The next copy of each waits in its place.
        let waiting = self.twins.copies.iter_mut().filter(|it| it.1.orphan.is_some());
        let waiting = waiting.map(|(_, it)| Likeness { orphan: it.orphan.take(), ..*it });
        retries.note_abandoned(now, self.conduct.peer().host, waiting.collect());
        if (self.pipeline.is_held(now) || self.exchange.was_held()) && self.is_owed_reply() {
            let mut writes = self.exchange.take(|_| true);
            let in_doubt =
                self.pipeline.held_in_doubt().filter(|_| !self.exchange.must_run_whole());
            for (number, command) in unrepeatable(in_doubt.collect()) {
                let Some(write) = Likeness::of(command) else { continue };
                let orphan = command.awaits_outcome().then_some((self.profile.id, number));
                self.twins.orphans.extend(orphan.and(Some(number)));
                writes.push(Likeness { orphan, ..write });
            }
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

    /// Dates a retry by its first try. Returns its failure if the write is a copy of one that may have run.
    pub(super) fn review_retry(
        &mut self,
        now: Duration,
        plan: &mut Plan,
        node: &mut Node,
    ) -> Option<Failure> {
        node.retries.sweep(now);
        if let Some((first, change)) = node.retries.first_try(plan).zip(plan.change.as_mut()) {
            let age = node.shards.time_since((first, wire::Time::ZERO), now, wire::Time::ZERO);
            change.retried_for = age.as_secs_f64().ceil() as u16;
        }
        let first = node.retries.take_resend(now, self.conduct.peer().host, plan)?;
        if first.orphan.is_some() {
            let number = self.pipeline.progress().0 + self.pipeline.len() as u64;
            self.twins.copies.push_back((number, first));
            return None;
        }
        // The rest of its pipeline may be held again, and a third copy follow.
        self.exchange.note_write(now, first);
        Some(first.refusal)
    }

    /// Keeps the writes that the client has given up waiting for their outcomes, while copies need those.
    #[inline]
    pub(super) fn keep_orphans(&mut self, now: Duration, node: &Node) {
        for &number in self.twins.orphans.iter().filter(|_| !node.follow_ups.is_stopping()) {
            if node.retries.is_awaited(now, (self.profile.id, number)) {
                self.pipeline.await_outcome(now, number);
            }
        }
    }

    /// Succeeds unless the next command to be sent must follow a write of another connection that has had an early reply.
    #[inline]
    pub(super) fn await_forewarned(&self, now: Duration, node: &Node) -> Result<(), Wait> {
        if !node.unordered.is_empty()
            && (self.pipeline.holds_reads()
                || self.pipeline.is_forewarned(self.pipeline.progress().1))
            && let Some(write) = self.pipeline.ready_write(&node.shards)
            && (write.plan().written_slots())
                .any(|slot| node.unordered.precedes(self.conduct.peer().host, slot, write.began()))
        {
            return Err(Wait::Until(now + FATE_CHECK));
        }
        Ok(())
    }

    /// Succeeds unless the next command to be sent is a copy whose first write has no outcome yet.
    #[inline]
    pub(super) fn await_fate(&mut self, now: Duration, node: &mut Node) -> Result<(), Wait> {
        let next = self.twins.copies.front().filter(|it| it.0 == self.pipeline.progress().1);
        let Some(&(_, first)) = next else { return Ok(()) };
        match first.orphan.map_or(Fate::MayHaveRun(first.refusal), |it| node.retries.fate_of(it)) {
            Fate::Pending => return Err(Wait::Until(now + FATE_CHECK)),
            Fate::MayHaveRun(failure) => {
                node.shards.show(|view| self.pipeline.refuse_copy(now, failure, view))
            }
            Fate::Void => {}
        }
        node.retries.forget_fate(first);
        self.twins.copies.pop_front();
        Ok(())
    }

    /// Call this for each command that leaves the pipeline. Returns whether it is a copy that has waited in vain.
    #[inline]
    pub(super) fn part_twins(&mut self, number: u64, command: &Command, node: &mut Node) -> bool {
        if self.pipeline.is_forewarned(number) && !self.pipeline.is_forewarned(number + 1) {
            node.unordered.remove(self.conduct.peer());
        }
        if self.twins.orphans.pop_front_if(|it| *it == number).is_some() {
            node.retries.note_fate((self.profile.id, number), Fate::of(command));
        }
        let copy = self.twins.copies.pop_front_if(|it| it.0 == number);
        copy.inspect(|it| node.retries.forget_fate(it.1)).is_some()
    }
}

/// Leaves out of a pipeline's writes in doubt the stores whose copies may simply run.
fn unrepeatable(writes: Vec<(u64, &Command)>) -> VecDeque<(u64, &Command)> {
    let (mut kept, mut later_keys) = (VecDeque::new(), BTreeSet::new());
    for (number, command) in writes.into_iter().rev() {
        let plan = command.plan();
        let keys = plan.change.iter().flat_map(|it| &it.keys);
        let would_undo = keys.clone().any(|it| later_keys.contains(it));
        if !plan.has_only(only_stores) || would_undo {
            later_keys.extend(keys.copied());
            kept.push_front((number, command));
        }
    }
    kept
}

fn likeness_in_doubt(write: &Command) -> Option<Likeness> {
    Likeness::of(write).filter(|_| !write.plan().has_only(only_stores))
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
