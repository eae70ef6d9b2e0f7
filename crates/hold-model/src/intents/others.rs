//! What goes on beside the requests: other commands, expiry, flushes, moves and restores.

use super::Model;
use super::Rule::*;
use super::world::{
    Checked, Decision, HASH, Intent, Life, Ops, PLAIN, Progress, QUEUE, Slot, World, ensure,
};

impl World {
    pub(super) fn is_finishing(&self) -> bool {
        self.shards.slots[QUEUE].intents.contains(&Some(Intent::Finish))
    }

    fn look_at(&self, slot: usize) -> Checked {
        let is_true = self.shards.data.of_key_in(slot) == self.truth.data.of_key_in(slot);
        ensure(is_true, "a command saw a wrong value")
    }

    pub(super) fn write(&mut self, slot: usize, op: usize) -> Checked {
        self.look_at(slot)?;
        for data in [&mut self.shards.data, &mut self.truth.data] {
            data.hashes[slot] = data.hashes[slot].and(op);
        }
        Ok(())
    }

    pub(super) fn back_up(&mut self) {
        self.backup = self.backup.or((!self.has_restored).then_some((self.shards, self.truth)));
    }
}

impl Model {
    pub(super) fn use_key(&self, world: &mut World, slot: usize) -> Checked {
        if world.has_used[slot] {
            return Ok(());
        }
        let must_wait = world.shards.slots[slot].has_intents() && self.keeps(IntentsStopCommands);
        (world.shards.slots[slot].has_line, world.has_used[slot]) = (must_wait, !must_wait);
        match slot {
            _ if must_wait => Ok(()),
            QUEUE => world.look_at(slot),
            _ => world.write(slot, PLAIN),
        }
    }

    /// A `WB.DONE` in one slot waits only for an intent on its own token.
    pub(super) fn finish_alone(&self, world: &mut World) -> Checked {
        if world.is_finishing() && self.keeps(IntentsStopCommands) {
            return Ok(());
        }
        let is_true = world.shards.data.token.take() == world.truth.data.token.take();
        ensure(is_true, "a job was finished twice")
    }

    pub(super) fn take_due(&self, world: &mut World) -> Checked {
        let is_passed_over = world.is_finishing() && self.keeps(TakesPassOverIntents);
        if world.shards.data.token == Some(1) && !is_passed_over {
            ensure(world.truth.data.token == Some(1), "a booked job was taken again")?;
            (world.shards.data.token, world.truth.data.token) = (Some(2), Some(2));
        }
        Ok(())
    }

    /// A value that waits as an intent has the life of the stored one, so it ends with that.
    pub(super) fn expire(&self, world: &mut World) {
        let is_open = |(r, _)| {
            let Progress { pledged, has_lapsed, .. } = world.progress[r];
            pledged & 1 << HASH != 0 && !has_lapsed
        };
        match world.shards.life {
            Life::Long if !self.requests().any(is_open) => world.shards.life = Life::Ending,
            Life::Ending => {
                world.shards.life = Life::None;
                world.shards.data.flush(HASH);
                world.truth.data.flush(HASH);
                let intents = world.shards.slots[HASH].intents.iter_mut().flatten();
                intents.for_each(|it| *it = Intent::Store(Ops::default()));
            }
            _ => {}
        }
    }

    /// `FLUSHALL` reaches all slots at one time, and comes again for those that have put it off.
    pub(super) fn flush(&self, world: &mut World) {
        let time = world.now;
        for (number, slot) in world.shards.slots.iter_mut().enumerate() {
            if slot.flushed.is_some() {
                continue;
            }
            slot.awaits_flush = slot.has_intents() && self.keeps(FlushAwaitsVerdicts);
            if !slot.awaits_flush {
                slot.flushed = Some(time);
                world.shards.data.flush(number);
                world.truth.data.flush(number);
                world.truth.traces.iter_mut().for_each(|it| *it &= !(1 << number));
            }
        }
    }

    /// A slot is the unit of a part, so a move need only take all of it along.
    pub(super) fn move_slot(&self, world: &mut World, slot: usize) {
        let Slot { intents, pledges, .. } = &mut world.shards.slots[slot];
        if !self.keeps(IntentsMove) {
            *intents = [None; 2];
        }
        if !self.keeps(PledgesMove) {
            *pledges = [None; 2];
        }
    }

    /// All slots go back to one time. That takes longer than a part or a pledge lasts, but gateways keep running.
    pub(super) fn restore(&self, world: &mut World) {
        let Some(backup) = world.backup.take() else { return };
        (world.shards, world.truth) = backup;
        world.has_restored = true;
        let is_void = self.keeps(RestoresVoidVerdicts);
        world.asker.take_if(|_| is_void);
        for progress in &mut world.progress {
            let kept = if is_void { Progress::default() } else { *progress };
            let (applied, pledged, decision) = (u8::MAX, u8::MAX, Decision::Over);
            *progress = Progress { applied, pledged, decision, has_lapsed: true, ..kept };
        }
    }
}
