//! Keeps a connection's commands in order, and free of errors, while their slots change hands.

use std::time::Duration;

use super::Pipeline;
use super::command::Command;
use super::dispatch::Wait;
use super::failure::Failure;
use super::plan::Work;
use crate::config::Rule;
use crate::shards::{ShardResult, Shards};

impl Pipeline {
    /// Succeeds unless a move keeps the command from being sent now, to the log if `is_logged`.
    #[inline]
    pub(super) fn await_move(
        &self,
        now: Duration,
        command: &Command,
        is_logged: bool,
        shards: &Shards,
    ) -> Result<(), Wait> {
        if brake_on(command, shards).is_some_and(|rate| !self.throttle.allows(now, rate)) {
            return Err(Wait::Move);
        }
        if shards.owners().is_steady() && shards.map().epoch() == self.write_epoch {
            return Ok(());
        }
        let (map, work) = (shards.map(), &command.plan().work);
        let heeds = is_logged && Rule::WarningsHoldWrites.is_kept();
        let floor = heeds.then(|| self.write_floor(shards));
        let mut slots = work.pieces().iter().map(|piece| piece.slot);
        let is_everywhere = matches!(work, Work::Everywhere { .. });
        if slots.any(|slot| shards.would_bounce(now, slot, floor))
            || is_everywhere && shards.would_bounce_anywhere(now, floor)
        {
            return Err(Wait::Move);
        }
        // An earlier write to the slot may be on its way to the old owner. If that turns it away,
        // this one must not have taken effect in the new.
        let has_moved = is_everywhere && map.epoch() > self.write_epoch
            || work.pieces().iter().any(|piece| map.moved_in(piece.slot) > self.write_epoch);
        if has_moved && !self.writes.is_idle() && Rule::MovedSlotsAwaitOutcomes.is_kept() {
            return Err(Wait::Results);
        }
        Ok(())
    }

    /// Scatters the next command, unless its keys are probably still where they were. One that goes through the log
    /// could not be sent again if it proved wrong.
    #[inline]
    pub(super) fn review_groups(&mut self, is_logged: bool, shards: &Shards) {
        let number = self.queue.cursor();
        if let Some(split) = self.queue.at(number).plan().work.grouped()
            && (is_logged
                || !shards.owners().is_steady()
                || split.grouped_in() != Some(shards.map().epoch()))
        {
            self.queue.update(number, Command::scatter);
        }
    }

    /// Counts the next command, which is being sent to the log, against the brake on its slot.
    #[inline]
    pub(super) fn pay_brake(&mut self, now: Duration, shards: &Shards) {
        let command = self.queue.at(self.queue.cursor());
        if let Some(rate) = brake_on(command, shards) {
            self.throttle.spend(now, rate, command.plan().bytes());
        }
    }

    /// Checks one shard's answer to a command for several shards, whose parts must cover each slot once.
    pub(super) fn review_coverage(
        command: &Command,
        result: ShardResult,
        shards: &Shards,
    ) -> Result<ShardResult, Failure> {
        if command.plan().work.grouped().is_some()
            && matches!(&result, ShardResult::Answered(answer) if answer.reply.starts_with(b"-"))
        {
            // Some of its keys may have moved.
            return Ok(ShardResult::Void { time: wire::Time::ZERO });
        }
        let Work::Everywhere { has_run, version, ref skipped, .. } = command.plan().work else {
            return Ok(result);
        };
        let owners = shards.owners();
        let has_changed = version != owners.version() || owners.has_unowned();
        let mut late = shards.ids().filter(|shard| !skipped.contains(shard));
        match result {
            // It ran at one time in some shards, and later in others. Slots may have passed from
            // one kind to the other in between. Those that moved among the first kind were covered.
            ShardResult::Answered(ref answer)
                if has_run && late.any(|it| owners.has_changed(it, version, answer.time)) =>
            {
                Err(Failure::Unknown)
            }
            // The slots may have gone to a shard that was not asked.
            ShardResult::Answered(_) if has_changed && !command.plan().is_write() => {
                Ok(ShardResult::Void { time: wire::Time::ZERO })
            }
            result => Ok(result),
        }
    }
}

/// Whether it needs a slot that has no known owner, and is not in a hand-over either.
pub(super) fn lacks_owner(command: &Command, shards: &Shards) -> bool {
    let owners = shards.owners();
    match &command.plan().work {
        Work::Everywhere { .. } => shards.ids().any(|shard| owners.has_orphans(shard)),
        work => work.pieces().iter().any(|piece| {
            let shard = shards.map().owner(piece.slot);
            owners.has_orphans(shard) && owners.would_bounce(shard, Some(piece.slot), None)
        }),
    }
}

#[inline]
fn brake_on(command: &Command, shards: &Shards) -> Option<u64> {
    if !shards.has_brakes() || !command.plan().is_write() {
        return None;
    }
    command.plan().work.pieces().iter().find_map(|piece| shards.brake_on(piece.slot))
}
