//! How a gateway or a reader works a verdict out from the pledges. Questions take no commit, and change nothing.

use super::Rule::*;
use super::world::{Asker, Checked, Pledge, QUEUE, Reader, World, ensure};
use super::{Kind, Model};

impl Model {
    /// When the request has committed, if these pledges show that it has.
    fn commit_time(&self, r: usize, pledge_of: impl Fn(usize) -> Option<Pledge>) -> Option<u8> {
        let decision = pledge_of(QUEUE).filter(|it| !it.is_late || !self.keeps(PledgesLapse))?;
        let counts = |&slot: &usize| match pledge_of(slot) {
            Some(it) => it.time < decision.time || !self.keeps(PledgesCountOnlyBelowTheDecision),
            None => !self.keeps(CommitNeedsEveryPledge),
        };
        let request = self.request(r);
        (request.kind == Kind::Bundle || request.hashes.iter().all(counts)).then_some(decision.time)
    }

    pub(super) fn begin_asking(&self, world: &mut World, r: usize) {
        if world.asker.is_none() && world.has_pledge_of(r) {
            let (time, had_lapsed) = (world.now, world.progress[r].has_lapsed);
            world.asker = Some(Asker { request: r as u8, time, had_lapsed, answers: [None; 3] });
        }
    }

    /// It may take a forgotten pledge for one that was never given. No intent is left for that verdict to end.
    pub(super) fn ask(&self, world: &mut World) {
        let Some(mut asker) = world.asker.take() else { return };
        let r = usize::from(asker.request);
        let mut unasked = self.request(r).slots().filter(|&it| asker.answers[it].is_none());
        let (slot, is_last) = (unasked.next().expect("it has not ended"), unasked.next().is_none());
        asker.answers[slot] = Some(world.shards.slots[slot].pledges[r]);
        if !is_last {
            world.asker = Some(asker);
            return;
        }
        let has_committed = self.commit_time(r, |it| asker.answers[it].flatten()).is_some();
        let is_decided = asker.answers[QUEUE].flatten().is_some_and(|it| it.time <= asker.time);
        if has_committed
            || is_decided
            || asker.had_lapsed
            || !self.keeps(SilenceCountsOnlyAfterTheLapse)
        {
            world.progress[r].verdict = Some(has_committed);
        }
    }

    pub(super) fn ask_for_read(&self, world: &mut World) -> Checked {
        let Some(mut reader) = world.reader.take() else { return Ok(()) };
        let (own, slots) = (usize::from(reader.slot), world.shards.slots);
        for (r, request) in self.requests().filter(|_| self.keeps(ReadsAskAboutIntents)) {
            let Some(intent) = reader.intents[r] else { continue };
            let may_have_forgotten =
                |it: usize| slots[it].pledges[r].is_none() && reader.time < slots[it].forgotten;
            let mut asked =
                request.slots().filter(|&it| it == QUEUE || request.kind != Kind::Bundle);
            if asked.any(may_have_forgotten) && self.keeps(OldQuestionsAreRefused) {
                return Ok(());
            }
            let time = self.commit_time(r, |it| slots[it].pledges[r]);
            intent.settle(&mut reader.snapshot, own, time.is_some_and(|it| it <= reader.time));
            if request.kind == Kind::Bundle
                && (time.is_some() || !self.keeps(ReadsSettleOnlyCommits))
            {
                self.end_intent(world, (r, own), time.is_some())?;
            }
        }
        ensure(reader.snapshot == reader.truth, "a read is wrong")
    }
}

impl World {
    pub(super) fn begin_reading(&mut self, slot: usize) {
        if !std::mem::replace(&mut self.has_read, true) {
            self.reader = Some(Reader {
                slot: slot as u8,
                time: self.now,
                snapshot: self.shards.data.of_key_in(slot),
                intents: self.shards.slots[slot].intents,
                truth: self.truth.data.of_key_in(slot),
            });
        }
    }
}
