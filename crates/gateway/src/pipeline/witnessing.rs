//! Holds a connection's commands and replies back until a second machine has vouched for their times.

use std::ops::Range;
use std::time::Duration;

use wire::Time;

use super::Pipeline;
use super::command::Stage;
use super::dispatch::Wait;
use super::failure::Failure;
use super::plan::{Piece, Plan, Work};
use super::write_order::Need;
use crate::config::Rule;
use crate::shards::{Order, Shards, View, WitnessQuestion};
use crate::timing::PROMPT_COMMIT;

impl Pipeline {
    pub fn allows_stale_reads(&self) -> bool {
        self.policy.allows_stale_reads
    }

    /// Whether a command that has asked this may be sent, with [`Pipeline::vouched_floor`] or a higher one.
    #[inline]
    pub fn is_vouched_for(&mut self, question: WitnessQuestion, shards: &Shards) -> bool {
        self.vouched.covers(question, shards.witnesses())
    }

    #[inline]
    pub fn vouched_floor(&self) -> Time {
        self.vouched.floor
    }

    /// Its op and its question, if the only command is a plain read that has not been sent.
    #[inline]
    pub fn lone_read(&self) -> Option<(&Piece, WitnessQuestion)> {
        let command = self.queue.last().filter(|_| self.queue.len() == 1)?;
        match (command.stage(), command.plan()) {
            (
                Stage::Queued,
                Plan {
                    work: Work::One(piece),
                    change: None,
                    finish: None,
                    setup: None,
                    question,
                    ..
                },
            ) => Some((piece, *question)),
            _ => None,
        }
    }

    /// That read has been answered by this node's own replica.
    pub fn drop_lone_read(&mut self, now: Duration, shards: &mut View) {
        self.pop(now, shards);
    }

    /// A read of another node's replica needs no question if it gets no read time, since that replica then adds its
    /// own `latest` to this node's. Reads that overlap do better with times, unless the witnesses are slow. Returns
    /// the floor of the next command, if it is to go without a question.
    #[inline]
    pub(super) fn floor_without_question(&mut self, shards: &Shards) -> Option<Time> {
        let plan = self.queue.at(self.queue.cursor()).plan();
        let may_go = (self.queue.len() == 1 || shards.witnesses().are_slow())
            && !plan.is_write()
            && self.writes.is_idle();
        if !may_go || self.vouched.covers(plan.question, shards.witnesses()) {
            return None;
        }
        shards.witnesses().floor_for_replica(plan.work.only_shard(shards.map())?)
    }

    /// A read that overlaps others leaves together with its question, as of a time that the answer is unlikely to pass.
    /// Returns how far ahead of this node's `latest` that is, if the next command is to go so.
    #[inline]
    pub(super) fn lead_on_question(&mut self, shards: &mut View) -> Option<Duration> {
        let command = self.queue.at(self.queue.cursor());
        let overlaps = self.queue.len() > 1 || command.plan().work.merge().is_some();
        let question = command.plan().question;
        if !overlaps
            || self.vouched.covers(question, shards.witnesses())
            || command.plan().is_write()
            || command.read_due().is_some()
            || self.holds_reads()
        {
            return None;
        }
        let lead = shards.latest().and(shards.witnesses().likely_lead())?;
        shards.order(Order::Ask(question));
        let (number, Range { start, end }) = (self.queue.cursor(), self.early_reads.clone());
        let start = if end <= self.queue.head() { number } else { start.min(number) };
        self.early_reads = start..end.max(number + 1);
        Some(lead)
    }

    /// The floor at which this command's answer must hold, if it is a read that has left with its question.
    /// Absent until the witnesses have told that.
    #[inline]
    pub(super) fn floor_of_early_read(&self, number: u64, shards: &Shards) -> Option<Time> {
        let question = self.queue.at(number).plan().question;
        let has_asked = question != WitnessQuestion::default();
        match self.early_reads.contains(&number)
            && has_asked
            && Rule::EarlyReadsAwaitTheirFloor.is_kept()
        {
            true => shards.witnesses().floor_of(question),
            false => Some(Time::ZERO),
        }
    }

    /// Has the connection woken for that floor. Returns whether the read has failed instead.
    pub(super) fn await_floor(&mut self, now: Duration, shards: &mut View) -> bool {
        let (head, is_hopeless) = (self.queue.head(), shards.witnesses().is_out());
        if is_hopeless {
            self.fail(now, head, Failure::Unwitnessed, shards);
        } else {
            shards.order(Order::AwaitAnswer(self.client, self.queue.at(head).plan().question));
        }
        is_hopeless
    }

    /// A write that goes straight into the batch of another node's replica needs no question, since that replica
    /// stamps it above its own `latest`. Returns whether the next command can go so, and if so puts it above this node's.
    #[inline]
    pub(super) fn writes_without_question(&mut self, shards: &Shards) -> bool {
        let (number, plan) = (self.queue.cursor(), self.queue.at(self.queue.cursor()).plan());
        if !plan.is_write() || self.vouched.covers(plan.question, shards.witnesses()) {
            return false;
        }
        // Writes that wait for one answer share a batch, which a shard that is late needs more than the trip.
        let is_prompt = |&shard: &_| shards.get(shard).window().last_commit() <= PROMPT_COMMIT;
        let target = plan.work.only_shard(shards.map()).filter(is_prompt);
        let is_straight =
            number >= self.run_end && matches!(self.writes.need(target), Need::Nothing);
        let floor =
            target.filter(|_| is_straight).and_then(|it| shards.witnesses().floor_for_replica(it));
        self.own_floor = floor.unwrap_or_default();
        floor.is_some()
    }

    /// Succeeds if the next command has its witness.
    #[inline]
    pub(super) fn await_witness(&mut self, shards: &mut View) -> Result<(), Wait> {
        let plan = self.queue.at(self.queue.cursor()).plan();
        if self.vouched.covers(plan.question, shards.witnesses()) {
            return Ok(());
        }
        shards.order(Order::AwaitAnswer(self.client, plan.question));
        // A write also waits for a shard that is closed, so that its other replicas are dialled meanwhile.
        let mut targets = plan.work.shards(shards.map()).filter(|_| plan.is_write());
        Err(targets.find(|&it| !shards.get(it).is_open()).map_or(Wait::Witness, Wait::Shard))
    }

    /// Refuses the next command if it would wait for a witness in vain.
    #[inline]
    pub(super) fn lack_of_witness(&mut self, shards: &Shards) -> Option<Failure> {
        let plan = self.queue.at(self.queue.cursor()).plan();
        let is_held = if plan.is_write() { self.holds_writes() } else { self.holds_reads() };
        let is_hopeless = shards.witnesses().is_out()
            && !is_held
            && !self.vouched.covers(plan.question, shards.witnesses());
        is_hopeless
            .then(|| if plan.is_write() { Failure::Unavailable } else { Failure::Unwitnessed })
    }

    /// Whether the oldest command has an answer whose commit wait only one machine has seen end.
    #[inline]
    pub(super) fn awaits_showing(&self, now: Duration, shards: &mut View) -> bool {
        let (Stage::Read(parts) | Stage::Applied(parts)) = self.queue.at(self.queue.head()).stage()
        else {
            return false;
        };
        let unshowable =
            parts.answers().find(|(shard, it)| !shards.witnesses().may_show(*shard, it.time));
        let Some((shard, answer)) = unshowable else { return false };
        shards.order(Order::AwaitShowing(self.client, shard, answer.time, now));
        true
    }
}
