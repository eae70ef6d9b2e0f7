//! What a slot does with a request's part, with its verdict, and with a forget.

use super::Rule::*;
use super::world::{Checked, Decision, HASH, Intent, Life, Pledge, QUEUE, World, ensure};
use super::{Kind, Model};

impl Model {
    fn pledge(&self, world: &mut World, r: usize, slot: usize) {
        let is_late = slot == QUEUE && world.progress[r].has_lapsed;
        world.shards.slots[slot].pledges[r] = Some(Pledge { time: world.tick(), is_late });
        world.progress[r].pledged |= 1 << slot;
    }

    fn takes_intents(&self, world: &World, slot: usize) -> bool {
        let slot = world.shards.slots[slot];
        !(world.is_full || slot.awaits_flush || slot.has_line && self.keeps(LinesBarIntents))
    }

    fn add_intent(&self, world: &mut World, r: usize, slot: usize, intent: Intent) -> Checked {
        world.shards.slots[slot].intents[r] = Some(intent);
        self.pledge(world, r, slot);
        ensure(!world.shards.slots[slot].has_line, "a command that waits can be passed for ever")
    }

    pub(super) fn prepare(&self, world: &mut World, r: usize, slot: usize) -> Checked {
        if world.progress[r].applied & 1 << slot != 0 {
            return Ok(());
        }
        world.progress[r].applied |= 1 << slot;
        let is_free = !world.shards.slots[slot].has_intents();
        if self.request(r).kind == Kind::Pipeline {
            let is_saved = is_free && !world.is_full;
            if is_saved {
                world.write(slot, r)?;
            }
            world.progress[r].is_saved = is_saved && world.progress[r].decision == Decision::Unsent;
            if is_saved || !self.keeps(PledgeFollowsItsSaves) {
                self.pledge(world, r, slot);
            }
            return Ok(());
        }
        let may_end = slot == HASH && world.shards.life == Life::Ending;
        if self.takes_intents(world, slot)
            && (is_free || !self.keeps(OneIntentForEachKey))
            && !(may_end && self.keeps(NoIntentOnAnEndingLife))
        {
            let value = world.shards.data.hashes[slot].and(r);
            self.add_intent(world, r, slot, Intent::Store(value))?;
        }
        Ok(())
    }

    fn has_every_pledge(&self, world: &World, r: usize) -> bool {
        self.request(r).hashes.iter().all(|slot| world.progress[r].pledged & 1 << slot != 0)
    }

    /// The queue's slot knows only that a pledge which counts is recent, so it goes by a recent flush.
    fn is_voided_by_flush(&self, world: &World) -> bool {
        let queue = world.shards.slots[QUEUE];
        let mut pledges = world.shards.slots.iter().flat_map(|it| it.pledges).flatten();
        (queue.awaits_flush || pledges.any(|it| Some(it.time) <= queue.flushed))
            && self.keeps(FlushVoidsDecisions)
    }

    /// Runs all of the request in the serial order but for its push, or none of it. Returns whether it has.
    fn commit_truly(&self, world: &mut World, r: usize) -> Result<bool, &'static str> {
        let (request, progress) = (self.request(r), world.progress[r]);
        let may_commit = match request.kind {
            Kind::Pipeline => progress.is_saved,
            Kind::Enqueue | Kind::Bundle => self.has_every_pledge(world, r),
            Kind::Booking(token) => {
                self.has_every_pledge(world, r) && world.truth.data.token == Some(token)
            }
        };
        if !may_commit || progress.has_lapsed && self.keeps(PledgesLapse) {
            return Ok(false);
        }
        world.truth.has_committed[r] = true;
        if let Kind::Booking(_) = request.kind {
            world.truth.data.token = None;
        }
        for &slot in request.hashes.iter().filter(|_| request.kind != Kind::Pipeline) {
            let value = world.truth.data.hashes[slot].and(r);
            let is_prepared = world.shards.slots[slot].intents[r] == Some(Intent::Store(value));
            ensure(is_prepared, "a request's reply or value is not that of its time")?;
            world.truth.data.hashes[slot] = value;
            world.truth.traces[r] |= 1 << slot | 1 << QUEUE;
        }
        Ok(true)
    }

    /// The queue's part leaves before the other parts have committed, and so is an intent too.
    pub(super) fn decide_early(&self, world: &mut World, r: usize) -> Checked {
        if world.progress[r].decision != Decision::Unsent {
            return Ok(());
        }
        let kind = self.request(r).kind;
        let is_possible = match kind {
            Kind::Booking(token) => {
                world.shards.data.token == Some(token)
                    && !(world.is_finishing() && self.keeps(OneIntentForEachToken))
            }
            Kind::Bundle if self.keeps(BundlesAreDecidedFirmly) => false,
            _ => world.shards.has_worker || !self.keeps(EarlyPushNeedsAWorker),
        };
        if !is_possible || !self.takes_intents(world, QUEUE) || self.is_voided_by_flush(world) {
            world.progress[r].decision = Decision::Refused;
            return Ok(());
        }
        world.progress[r].decision = Decision::Over;
        let has_committed = self.commit_truly(world, r)?;
        if let Kind::Booking(_) = kind {
            return self.add_intent(world, r, QUEUE, Intent::Finish);
        } else if !std::mem::take(&mut world.shards.has_worker) {
            world.shards.data.list = world.shards.data.list.and(r);
            if has_committed {
                world.truth.data.list = world.truth.data.list.and(r);
            }
            self.pledge(world, r, QUEUE);
            return Ok(());
        }
        world.shards.data.leased = Some(r as u8);
        world.truth.data.leased = has_committed.then_some(r as u8);
        ensure(has_committed || self.keeps(WorkerAwaitsTheVerdict), "a job has no hash")?;
        self.add_intent(world, r, QUEUE, Intent::Lease)
    }

    /// The queue's part comes again once the others have committed, and then runs as any write does.
    pub(super) fn decide_firmly(&self, world: &mut World, r: usize) -> Checked {
        let kind = self.request(r).kind;
        let is_sent = world.progress[r].decision == Decision::Refused
            && kind != Kind::Pipeline
            && (self.has_every_pledge(world, r) || !self.keeps(FirmPartNeedsEveryPledge));
        if !is_sent {
            return Ok(());
        }
        world.progress[r].decision = Decision::Over;
        let is_possible = match kind {
            Kind::Booking(token) => world.shards.data.token == Some(token) && !world.is_finishing(),
            _ => true,
        };
        let has_lapsed = world.progress[r].has_lapsed && self.keeps(PledgesLapse);
        if !is_possible || has_lapsed || world.is_full || self.is_voided_by_flush(world) {
            return Ok(());
        }
        let has_committed = self.commit_truly(world, r)?;
        self.pledge(world, r, QUEUE);
        if let Kind::Booking(_) = kind {
            world.shards.data.token = None;
            return Ok(());
        } else if has_committed {
            world.truth.data.list = world.truth.data.list.and(r);
        }
        world.shards.data.list = world.shards.data.list.and(r);
        world.wake_worker()
    }

    /// The request's own gateway needs no question if it knows of a part that will never have a pledge.
    pub(super) fn give_up(&self, world: &mut World, r: usize) {
        let progress = &mut world.progress[r];
        if progress.pledged & 1 << QUEUE == 0 {
            progress.decision = Decision::Over;
            progress.verdict = Some(false);
        } else if progress.applied & !progress.pledged != 0 {
            progress.verdict = Some(false);
        }
    }

    pub(super) fn settle(&self, world: &mut World, r: usize, slot: usize) -> Checked {
        let Some(has_committed) = world.progress[r].verdict else { return Ok(()) };
        if world.is_full && !self.keeps(NothingRefusesAVerdict) {
            return Ok(());
        }
        if world.progress[r].settled & 1 << slot == 0 {
            world.progress[r].settled |= 1 << slot;
            // Only a reader can tell one such time from another.
            world.progress[r].settled_at = world.reader.map_or(0, |it| it.time + 1);
        }
        self.end_intent(world, (r, slot), has_committed)
    }

    pub(super) fn end_intent(
        &self,
        world: &mut World,
        (r, slot): (usize, usize),
        has_committed: bool,
    ) -> Checked {
        let Some(intent) = world.shards.slots[slot].intents[r].take() else { return Ok(()) };
        ensure(has_committed == world.truth.has_committed[r], "a verdict is wrong")?;
        intent.settle(&mut world.shards.data, slot, has_committed);
        world.shards.has_worker |= intent == Intent::Lease && !has_committed;
        world.wake_worker()
    }

    pub(super) fn forget(&self, world: &mut World, r: usize, slot: usize) {
        let progress = world.progress[r];
        let is_settled = |slot: usize| progress.settled & 1 << slot != 0;
        let is_sent = match self.keeps(ForgetAfterAllHaveSettled) {
            true => self.request(r).slots().all(is_settled),
            false => is_settled(slot),
        };
        // A part may be logged after its request was given up. Its pledge then goes with its intent.
        let slot = &mut world.shards.slots[slot];
        if is_sent && slot.intents[r].is_none() && slot.pledges[r].take().is_some() {
            slot.forgotten = slot.forgotten.max(progress.settled_at);
        }
    }
}
