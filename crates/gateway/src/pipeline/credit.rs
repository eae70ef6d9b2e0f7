//! Has pushes and polls wait for credit while their shard is overloaded. `shards/balance.rs` says when they need it.
//!
//! A turn's jobs are admitted before the first of their saves leaves, so none waits for this while it holds keys or has a pledge.
//! In a crowd a turn is for one job. That costs the replicas less than a [bundle](super::bundles) does, and cannot lapse.

use std::time::Duration;

use cluster::ShardId;

use super::dispatch::LOOK_AHEAD;
use super::plan::{Plan, WriteKind};
use super::{Command, Line, Pipeline};
use crate::shards::{Order, View};

#[derive(Default)]
pub struct Pushes {
    /// The commands below this number are in a turn that it has been given.
    admitted_end: u64,
    /// No bundle or convoy may reach beyond those.
    is_rationed: bool,
    /// One past the number of the last push, and its slot.
    end: u64,
    slot: u16,
    /// It has asked for a job since its last turn. A worker that waited among the producers would only add to the backlog.
    has_taken: bool,
}

impl Pushes {
    #[inline]
    pub fn note(&mut self, number: u64, plan: &Plan) {
        self.has_taken |= plan.takes() || plan.change.as_ref().is_some_and(|it| it.is_of_lease);
        if let Some(slot) = slot_of_push(plan) {
            (self.end, self.slot) = (number + 1, slot);
        }
    }

    /// The commands from this number on are not in the present turn.
    #[inline]
    pub fn end_of_turn(&self) -> u64 {
        if self.is_rationed { self.admitted_end } else { u64::MAX }
    }
}

#[inline]
fn slot_of_push(plan: &Plan) -> Option<u16> {
    let change = plan.change.as_ref().filter(|it| it.hands_out && it.kind == WriteKind::Plain)?;
    change.slot.or(plan.work.pieces().first().map(|it| it.slot))
}

impl Pipeline {
    /// Succeeds unless the next command must wait for credit in this shard.
    #[inline]
    pub(super) fn await_credit(&mut self, now: Duration, shards: &mut View) -> Result<(), ShardId> {
        self.lacks_credit = None;
        let next = self.queue.get(self.queue.cursor());
        let Some(poll) = next.filter(|it| it.plan().takes() && !it.is_blocked()) else {
            return self.admit_pushes(now, shards);
        };
        let shard = poll.plan().work.only_shard(shards.map());
        let shard = shard.filter(|&it| {
            !shards.get(it).admits_polls()
                && !self.needs_no_turn(now, poll)
                && !self.is_outdated(now, poll, shards)
        });
        self.lacks_credit = shard.map(|_| Line::Polls);
        shard.map_or(Ok(()), Err)
    }

    /// How many pushes the op of this command carries, with those of its bundle.
    #[inline]
    pub(super) fn pushes_in_op(&self, number: u64) -> u32 {
        let numbers = std::iter::once(&number).chain(self.parallel.riders_of(number));
        numbers.filter_map(|&it| slot_of_push(self.queue.at(it).plan())).count() as u32
    }

    /// Whether the next command has its reply already, or is about to be refused.
    fn needs_no_turn(&self, now: Duration, command: &Command) -> bool {
        !command.is_unsent()
            || self.cut_of(self.queue.cursor()).is_some()
            || self.is_late(now, command) && self.awaits_commit().is_none()
    }

    /// Succeeds unless the next command begins a job that must wait for its turn at this shard.
    #[inline]
    fn admit_pushes(&mut self, now: Duration, shards: &mut View) -> Result<(), ShardId> {
        let first = self.queue.cursor();
        if first < self.pushes.admitted_end {
            return Ok(());
        }
        self.pushes.is_rationed = false;
        let is_of_job = |it: &&Command| it.plan().saves() || it.plan().hands_out();
        let next = self.queue.get(first).filter(|_| first < self.pushes.end).filter(is_of_job);
        let has_begun = || self.parallel.is_active() || self.convoys.has(first);
        let Some(command) = next.filter(|_| !has_begun()) else { return Ok(()) };
        let shard = shards.map().owner(self.pushes.slot);
        let Some(turn) = shards.get(shard).pushes_in_turn(now) else { return Ok(()) };
        if std::mem::take(&mut self.pushes.has_taken) {
            self.pushes.admitted_end = self.queue.tail();
            return Ok(());
        }
        self.pushes.is_rationed = true;
        let is_in_shard = |it: &Command| {
            slot_of_push(it.plan()).is_some_and(|it| shards.map().owner(it) == shard)
        };
        if self.needs_no_turn(now, command)
            || !self.queue.range(first..first + LOOK_AHEAD).any(is_in_shard)
        {
            return Ok(());
        } else if !shards.get(shard).admits_pushes() {
            self.lacks_credit = Some(Line::Pushes);
            return Err(shard);
        }
        let commands = (first + 1..).zip(self.queue.range(first..u64::MAX));
        let ends = commands.filter(|it| is_in_shard(it.1)).map(|it| it.0).take(turn as usize);
        let (end, count) = ends.zip(1..).last().expect("one is near");
        shards.order(Order::NotePushes(shard, count));
        self.pushes.admitted_end = end;
        Ok(())
    }
}
