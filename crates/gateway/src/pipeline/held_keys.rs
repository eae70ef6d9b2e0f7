//! Ordinary commands whose keys may be held for requests across shards.
//!
//! Such a command may be turned away, so nothing goes ahead of it in another shard. A write of strings or hashes then
//! comes again as a request across shards, and shares the hold. Any other comes again until its turn has come.

use std::time::Duration;

use wire::Time;
use wire::holds::{Step, family_of, word_of};

use super::Pipeline;
use super::command::Stage;
use super::crossing::Crossing;
use super::deadlines::Deferral;
use super::dispatch::{LOOK_AHEAD, Wait};
use super::noticed::{
    may_meet_hold, may_meet_job_in_doubt, meets_notice, must_be_awaited, needs_any,
};
use super::plan::{Plan, Setup, Work};
use crate::config::Rule;
use crate::shards::{Order, Shards, View};

impl Pipeline {
    /// Succeeds unless a command in flight may be turned away. Call it before a change of shard, once their times are known
    /// to be no later than `bound`.
    #[inline]
    pub(super) fn await_held_keys(
        &mut self,
        now: Duration,
        bound: Time,
        shards: &mut View,
    ) -> Result<(), Wait> {
        for number in self.crossings.cleared.max(self.queue.head())..self.queue.cursor() {
            let command = self.queue.at(number);
            let guest = command.plan().crossing.as_ref().filter(|_| self.convoys.has(number));
            if let Some(guest) = guest.filter(|it| !it.holds().is_empty()) {
                if command.awaits_outcome() && guest.may_begin_again(bound, shards.map()) {
                    return Err(Wait::Results);
                }
            } else if command.awaits_outcome()
                && may_meet_job_in_doubt(now, command.plan(), shards)
                && Rule::NothingPassesHeldKeys.is_kept()
            {
                return Err(Wait::Results);
            } else if command.awaits_outcome()
                && may_meet_hold(now, command.plan(), shards)
                && Rule::NothingPassesHeldKeys.is_kept()
            {
                if self.crossings.told <= number {
                    self.crossings.told = self.queue.tail().min(number + LOOK_AHEAD);
                    self.tell_of_families(number, shards);
                }
                if must_be_awaited(now, command.plan(), shards) {
                    return Err(Wait::Results);
                }
            }
            self.crossings.cleared = number + 1;
        }
        Ok(())
    }

    /// Has the shards end their notices of the whole families that this command and the next few use.
    #[cold]
    fn tell_of_families(&self, number: u64, shards: &mut View) {
        let mut families = 0;
        for plan in self.queue.range(number..number + LOOK_AHEAD).map(|it| it.plan()) {
            for piece in plan.work.pieces().iter().filter(|_| plan.crossing.is_none()) {
                needs_any(plan, &piece.op, |key| {
                    families |= family_of(word_of(key));
                    false
                });
            }
        }
        for shard in Vec::from_iter(shards.ids()) {
            let met = shards.get(shard).noticed_keys().families() & families;
            if met != 0 {
                shards.order(Order::TellOfPipeline(shard, met));
            }
        }
    }

    /// When the next command must renew its bars, if it is a flush that has them.
    #[inline]
    pub(super) fn bars_due(&self) -> Option<Duration> {
        let command = self.queue.get(self.queue.cursor())?;
        let has_bars = matches!(command.stage(), Stage::Queued)
            && matches!(command.plan(), Plan { work: Work::Everywhere { .. }, setup: Some(_), .. });
        has_bars.then_some(self.crossings.barred_until)
    }

    /// Has a flush keep its turn while it waits for a hand-over, or younger requests would hold keys again.
    #[cold]
    pub(super) fn keep_bars(&mut self, now: Duration, shards: &Shards) -> Result<(), Wait> {
        self.bars_due().map_or(Ok(()), |_| self.await_bars(now, shards))
    }

    /// Succeeds unless the next command is a flush that a hold may put off in some shards only. Slots could then
    /// move between its parts. So all its shards must first have barred holds, and be rid of those that they had.
    #[inline]
    pub(super) fn await_bars(&mut self, now: Duration, shards: &Shards) -> Result<(), Wait> {
        let number = self.queue.cursor();
        let plan = self.queue.at(number).plan();
        if !matches!(plan.work, Work::Everywhere { has_run: false, .. })
            || !plan.is_write()
            || !may_meet_hold(now, plan, shards)
            || plan.setup.is_some() && now < self.crossings.barred_until
            || !Rule::FlushesBarHoldsFirst.is_kept()
        {
            return Ok(());
        }
        // A hand-over has used up its time, and its bars have lapsed meanwhile.
        let epoch = shards.map().epoch();
        if std::mem::replace(&mut self.crossings.barred_in, epoch) != epoch && plan.setup.is_some()
        {
            self.extension.note_deferral(now, Deferral::Turn);
        }
        let born = plan.work.shards(shards.map()).map(|it| shards.get(it).next_time(now)).max();
        let bar = plan.setup.as_ref().and_then(|it| it.op(0).cloned());
        let bar = bar.unwrap_or_else(|| Step::Bar(born.unwrap_or_default()).into_op());
        let loads = plan.work.shards(shards.map()).map(|it| (it, bar.clone()));
        let setup = Setup { loads: loads.collect(), ..Setup::default() };
        self.queue.replan(number, |command| command.require_setup(setup));
        self.setups.push_front(number);
        Err(Wait::Until(now))
    }

    /// The command has been turned away from a hold that it may share. So that each of the writes just behind it need
    /// not find that out for itself, they go with it, up to the last that may meet a hold.
    pub(super) fn share_holds_from(
        &mut self,
        now: Duration,
        number: u64,
        anchor: u16,
        shards: &Shards,
    ) {
        let (mut joiners, mut count) = (Vec::new(), 0);
        for (later, command) in (number..).zip(self.queue.range(number..number + LOOK_AHEAD)) {
            let plan = command.plan();
            if plan.crossing.is_some() || command.is_answered() {
                continue;
            }
            let (Work::One(piece), true) = (&plan.work, plan.is_write()) else { break };
            let Some(crossing) = Crossing::of_plain_write(&piece.op) else { break };
            joiners.push((later, crossing));
            if later == number || meets_notice(now, plan, shards, |it, key| it.names(now, key)) {
                count = joiners.len();
            }
        }
        for (later, mut crossing) in joiners.into_iter().take(count) {
            crossing.invited_to = Some(anchor);
            self.queue.replan(later, |command| command.cross(crossing));
            self.crossings.note_pushed(later);
        }
        self.crossings.rivals.note(now);
    }
}
