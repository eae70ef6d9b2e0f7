//! Explores every schedule of requests that commit in all their slots at once.
//!
//! Each slot logs its *part* of a request, and keeps a *pledge* with that part's time. What the part would change is an
//! *intent* until the verdict has come. The request has committed at the time of the queue's pledge if all its other
//! pledges are earlier, and none has lapsed.
//!
//! An op with the parts of several slots is one of the schedules in which those follow each other.
//!
//! Events come in the order of their order times. Any op may be lost or late, a verdict may be repeated, and a gateway or
//! a shard may stop at any point, since nothing has to happen. No step of a slot reads another slot, or the truth.
//!
//! ```text
//! world    the state, and the one serial order that it is held against
//! parts    what a slot does with a part, a verdict and a forget
//! asking   how a gateway or a reader works a verdict out
//! others   the other commands, expiry, flushes, moves and restores
//! ```

mod asking;
mod others;
mod parts;
mod world;

use std::collections::HashSet;

use world::{Checked, HASH, Life, OTHER_HASH, QUEUE, World, ensure};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    CommitNeedsEveryPledge,
    PledgesCountOnlyBelowTheDecision,
    PledgesLapse,
    SilenceCountsOnlyAfterTheLapse,
    PledgeFollowsItsSaves,
    OneIntentForEachKey,
    OneIntentForEachToken,
    IntentsStopCommands,
    TakesPassOverIntents,
    ReadsAskAboutIntents,
    EarlyPushNeedsAWorker,
    WorkerAwaitsTheVerdict,
    FirmPartNeedsEveryPledge,
    ForgetAfterAllHaveSettled,
    OldQuestionsAreRefused,
    NoIntentOnAnEndingLife,
    NothingRefusesAVerdict,
    LinesBarIntents,
    FlushAwaitsVerdicts,
    FlushVoidsDecisions,
    IntentsMove,
    PledgesMove,
    RestoresVoidVerdicts,
    BundlesAreDecidedFirmly,
    ReadsSettleOnlyCommits,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// A transaction that finishes the job with this token.
    Booking(u8),
    /// A transaction that pushes a job.
    Enqueue,
    /// The saves and pushes of many jobs. The queue's pledge alone gives its verdict, and a read that finds that settles its own slot.
    Bundle,
    /// A plain write, and a push behind it that must not run without it.
    Pipeline,
}

#[derive(Clone, Copy)]
struct Request {
    kind: Kind,
    /// The slots whose hashes it writes.
    hashes: &'static [usize],
}

impl Request {
    fn slots(self) -> impl Iterator<Item = usize> {
        self.hashes.iter().copied().chain([QUEUE])
    }
}

/// The first number is that of a request, and the second that of a slot.
#[derive(Clone, Copy, PartialEq)]
enum Event {
    Prepare(usize, usize),
    DecideEarly(usize),
    DecideFirmly(usize),
    GiveUp(usize),
    Lapse(usize),
    Settle(usize, usize),
    Forget(usize, usize),
    BeginAsking(usize),
    Ask,
    /// All questions about a request, with nothing between them.
    AskAtOnce(usize),
    BeginReading(usize),
    AskForRead,
    /// Any other use of the slot's key: a write, `RENAME`, `WB.ONCE`, a script, a watch's `EXEC` or a hold.
    Use(usize),
    FinishAlone,
    TakeDue,
    Push,
    Pop,
    Expire,
    FillUp,
    Flush,
    Move(usize),
    BackUp,
    Restore,
}

struct Scene {
    name: &'static str,
    requests: &'static [Request],
    /// What may happen beside the requests' own events.
    others: &'static [Event],
    life: Life,
}

const BOOK: Request = Request { kind: Kind::Booking(1), hashes: &[HASH] };
const BOOK_AGAIN: Request = Request { kind: Kind::Booking(2), ..BOOK };
const BOOK_ELSEWHERE: Request = Request { hashes: &[OTHER_HASH], ..BOOK };
const BOOK_WIDELY: Request = Request { hashes: &[HASH, OTHER_HASH], ..BOOK };
const ENQUEUE: Request = Request { kind: Kind::Enqueue, ..BOOK };
const BUNDLE: Request = Request { kind: Kind::Bundle, ..BOOK_WIDELY };
const PIPELINE: Request = Request { kind: Kind::Pipeline, ..BOOK };

const SCENES: [Scene; 17] = {
    use Event::*;
    const fn scene(
        name: &'static str,
        requests: &'static [Request],
        others: &'static [Event],
    ) -> Scene {
        Scene { name, requests, others, life: Life::None }
    }
    const READS: &[Event] = &[BeginReading(HASH), BeginReading(QUEUE), AskForRead, Use(HASH)];
    [
        scene("a booking among other commands", &[BOOK], &[Use(HASH), Use(QUEUE), FinishAlone]),
        scene("a booking and reads", &[BOOK], READS),
        scene("an enqueue and reads", &[ENQUEUE], READS),
        scene("an enqueue among other commands", &[ENQUEUE], &[Push, Pop, Use(QUEUE), FillUp]),
        scene("a pipeline among other commands", &[PIPELINE], &[Push, Pop, FillUp]),
        scene("an enqueue and moves", &[ENQUEUE], &[Move(HASH), Move(QUEUE)]),
        scene("a booking and a restore", &[BOOK], &[BackUp, Restore]),
        Scene { life: Life::Ending, ..scene("a life that is ending", &[BOOK], &[Expire]) },
        Scene { life: Life::Long, ..scene("a long life", &[BOOK], &[Expire, Use(HASH)]) },
        scene("a slow worker and the next", &[BOOK, BOOK_AGAIN], &[TakeDue]),
        scene("two bookings of one token", &[BOOK, BOOK_ELSEWHERE], &[Use(QUEUE)]),
        scene("an enqueue, a booking and a flush", &[ENQUEUE, BOOK_ELSEWHERE], &[Flush]),
        scene("two enqueues", &[ENQUEUE, ENQUEUE], &[Use(HASH)]),
        scene("a pipeline and a booking", &[PIPELINE, BOOK], &[Pop]),
        scene("a bundle and a read", &[BUNDLE], &[BeginReading(HASH), AskForRead]),
        scene("a bundle, a move and a flush", &[BUNDLE], &[Move(HASH), Flush]),
        scene("a booking in three slots", &[BOOK_WIDELY], &[]),
    ]
};

struct Model {
    scene: &'static Scene,
    without: Option<Rule>,
}

impl Model {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn requests(&self) -> impl Iterator<Item = (usize, Request)> {
        self.scene.requests.iter().copied().enumerate()
    }

    fn request(&self, r: usize) -> Request {
        self.scene.requests[r]
    }

    fn events(&self) -> Vec<Event> {
        use Event::*;
        let mut events = [&[Ask], self.scene.others].concat();
        for (r, request) in self.requests() {
            events.extend([DecideEarly(r), DecideFirmly(r), GiveUp(r), Lapse(r)]);
            events.extend(request.hashes.iter().map(|&slot| Prepare(r, slot)));
            events.extend(request.slots().map(|slot| Settle(r, slot)));
            // Slow questions and forgets concern only their own request, so the scenes with one cover them.
            if self.scene.requests.len() == 1 {
                events.extend(request.slots().map(|slot| Forget(r, slot)).chain([BeginAsking(r)]));
            } else {
                events.push(AskAtOnce(r));
            }
        }
        events
    }

    /// An event that cannot happen changes nothing.
    fn step(&self, world: &mut World, event: Event) -> Checked {
        match event {
            Event::Prepare(r, slot) => self.prepare(world, r, slot),
            Event::DecideEarly(r) => self.decide_early(world, r),
            Event::DecideFirmly(r) => self.decide_firmly(world, r),
            Event::Settle(r, slot) => self.settle(world, r, slot),
            Event::AskForRead => self.ask_for_read(world),
            Event::Use(slot) => self.use_key(world, slot),
            Event::FinishAlone => self.finish_alone(world),
            Event::TakeDue => self.take_due(world),
            Event::Push => world.push_alone(),
            Event::Pop => world.pop(),
            _ => {
                self.step_unchecked(world, event);
                Ok(())
            }
        }
    }

    fn step_unchecked(&self, world: &mut World, event: Event) {
        match event {
            Event::GiveUp(r) => self.give_up(world, r),
            Event::Lapse(r) => world.progress[r].has_lapsed |= world.has_pledge_of(r),
            Event::Forget(r, slot) => self.forget(world, r, slot),
            Event::BeginAsking(r) => self.begin_asking(world, r),
            Event::Ask => self.ask(world),
            Event::AskAtOnce(r) => {
                self.begin_asking(world, r);
                self.request(r).slots().for_each(|_| self.ask(world));
            }
            Event::BeginReading(slot) => world.begin_reading(slot),
            Event::Expire => self.expire(world),
            Event::FillUp => world.is_full = true,
            Event::Flush => self.flush(world),
            Event::Move(slot) => self.move_slot(world, slot),
            Event::BackUp => world.back_up(),
            Event::Restore => self.restore(world),
            _ => unreachable!("it has a check"),
        }
    }

    /// All gateways die here. The replicas alone must end every doubt, with the true values, and let in whoever waits.
    /// That also shows that a backup of this moment has all that it needs.
    fn check_recovery(&self, mut world: World) -> Checked {
        use Event::*;
        for (r, request) in self.requests() {
            let settles = request.slots().map(|slot| Settle(r, slot));
            let forgets = request.slots().map(|slot| Forget(r, slot));
            let mut events = [Lapse(r), AskAtOnce(r)].into_iter().chain(settles).chain(forgets);
            world.asker = None;
            events.try_for_each(|event| self.step(&mut world, event))?;
        }
        ensure(world.shards.is_clean(), "an intent or a pledge is left for good")?;
        ensure(world.shards.data == world.truth.data, "recovery leaves half of a request")?;
        if world.shards.slots.iter().any(|it| it.awaits_flush) {
            self.flush(&mut world);
        }
        ensure(!world.is_torn_by_flush(), "a flush left half of a request")
    }

    fn explore(&self) -> Result<usize, &'static str> {
        let (events, start) = (self.events(), World::new(self.scene.life));
        let (mut seen, mut stack) = (HashSet::from([start]), vec![start]);
        while let Some(world) = stack.pop() {
            for &event in &events {
                let mut next = world;
                self.step(&mut next, event)?;
                if next != world && seen.insert(next) {
                    self.check_recovery(next)?;
                    stack.push(next);
                }
            }
        }
        let can_commit = |(r, _)| seen.iter().any(|it| it.truth.has_committed[r]);
        assert!(self.requests().all(can_commit), "{}: a request never ran", self.scene.name);
        Ok(seen.len())
    }
}

/// Returns the number of states, or the first fault with the name of its scene.
pub fn explore(without: Option<Rule>) -> Result<usize, String> {
    let count = |scene: &'static Scene| {
        Model { scene, without }.explore().map_err(|fault| format!("{}: {fault}", scene.name))
    };
    (const { &SCENES }).iter().map(count).sum()
}

#[cfg(test)]
mod tests {
    use super::Rule::*;
    use super::explore;

    #[test]
    fn no_schedule_has_a_fault() {
        println!("{} states", explore(None).unwrap());
    }

    #[test]
    fn each_rule_is_needed() {
        for rule in [
            CommitNeedsEveryPledge,
            PledgesCountOnlyBelowTheDecision,
            PledgesLapse,
            SilenceCountsOnlyAfterTheLapse,
            PledgeFollowsItsSaves,
            OneIntentForEachKey,
            OneIntentForEachToken,
            IntentsStopCommands,
            TakesPassOverIntents,
            ReadsAskAboutIntents,
            EarlyPushNeedsAWorker,
            WorkerAwaitsTheVerdict,
            FirmPartNeedsEveryPledge,
            ForgetAfterAllHaveSettled,
            OldQuestionsAreRefused,
            NoIntentOnAnEndingLife,
            NothingRefusesAVerdict,
            LinesBarIntents,
            FlushAwaitsVerdicts,
            FlushVoidsDecisions,
            IntentsMove,
            PledgesMove,
            RestoresVoidVerdicts,
            BundlesAreDecidedFirmly,
            ReadsSettleOnlyCommits,
        ] {
            println!("without {rule:?}: {}", explore(Some(rule)).expect_err(&format!("{rule:?}")));
        }
    }
}
