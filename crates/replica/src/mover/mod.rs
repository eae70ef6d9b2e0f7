//! Drives the move in which this replica's shard is the giver. Nothing here is replicated.
//!
//! One replica at a time is the *driver*, under a lease in the replicated state. It looks at that
//! state and at the taker's last answer, and sends the next step as an *errand*, which a gateway
//! writes to the giver's or the taker's log. When in doubt it asks the taker afresh how far the
//! move has got, exactly as a new driver would. Two drivers at once only waste each other's time.

mod export;
mod stream;

use std::collections::VecDeque;
use std::time::Duration;

use order::Time;
use prost::Message;
use resp::{Protocol, Reply};
use wire::{ERRAND_LIFE, Errand, ErrandResult, Op};

use crate::state::State;
use crate::state::moves::{
    Action, Departure, Drive, GIVE_WINDOW, Late, Phase, Stage, Standing, Step,
};
use crate::{Rule, Rules};
#[cfg(test)]
pub(crate) use export::Exporter;
use stream::Stream;

/// How often a driver looks whether time has made a step due.
const TICK: Duration = Duration::from_millis(10);

/// How often a driver that is getting somewhere renews its lease.
const REPORT_EVERY: Duration = Duration::from_millis(150);

/// The least time between two questions to the taker, or two errands that failed.
const ASK_GAP: Duration = Duration::from_millis(50);

/// How long before *give* the gateways are warned. It must exceed their head starts, or their writes
/// would already be on their way.
const NOTICE: Duration = Duration::from_millis(600);

/// Slots are given only at multiples of this in order time. So moves that run side by side pause
/// their slots together, and no command has to wait for two pauses in a row.
const GIVE_EVERY: Duration = Duration::from_secs(2);

/// *Give* stops the slots until the taker answers, so it is sent only if the taker just has.
const TAKER_HEARD_WITHIN: Duration = Duration::from_millis(500);

const LATE_BYTES: usize = 1 << 20;

/// What the driver is told at each turn.
pub struct View<'a> {
    pub now: Duration,
    /// The order time that a write would get now, and the time up to which `state` is applied.
    pub clock: Time,
    pub applied: Time,
    pub state: &'a State,
    pub departure: &'a Departure,
    /// The taker and most shards have logged that the move has begun.
    pub is_announced: bool,
}

/// Lives for as long as one move lasts, and one gateway runs its errands.
pub struct Mover {
    id: Time,
    lane: usize,
    rules: Rules,
    errands: VecDeque<Errand>,
    next_errand: u64,
    /// The step that is on its way to the giver's own log, and the one to the taker's. The parcels
    /// of a stream are neither.
    own_step: Pending,
    question: Pending,
    stream: Option<Stream>,
    /// The taker's last answer, unless something has failed since.
    standing: Option<Standing>,
    /// The standing answers an `Open`, so a stream may begin.
    is_opened: bool,
    last_heard: Duration,
    last_report: Duration,
    next_wake: Duration,
}

/// At most one errand of some kind.
#[derive(Default)]
struct Pending {
    errand: Option<u64>,
    /// When the next may be sent.
    free_at: Duration,
}

impl Mover {
    pub fn new(view: &View, lane: usize, rules: Rules) -> Mover {
        Mover {
            id: view.departure.id,
            lane,
            rules,
            errands: VecDeque::new(),
            // No result of an earlier mover's errand can then pass for one of this one's.
            next_errand: view.clock.nanos(),
            own_step: Pending::default(),
            question: Pending::default(),
            stream: None,
            standing: None,
            is_opened: false,
            last_heard: Duration::ZERO,
            last_report: Duration::ZERO,
            next_wake: view.now,
        }
    }

    pub fn id(&self) -> Time {
        self.id
    }

    pub fn next_wake(&self) -> Duration {
        self.next_wake
    }

    pub fn poll_errand(&mut self) -> Option<Errand> {
        self.errands.pop_front()
    }

    pub fn handle_result(&mut self, now: Duration, result: ErrandResult) {
        let ErrandResult { id, reply } = result;
        if self.own_step.errand.take_if(|own| *own == id).is_some() {
            self.own_step.free_at = if reply.is_some() { now } else { now + ASK_GAP };
            return;
        }
        let is_question = self.question.errand.take_if(|own| *own == id).is_some();
        let stream = self.stream.as_mut().filter(|stream| stream.awaits(id));
        if !is_question && stream.is_none() {
            return;
        }
        let standing = reply.and_then(|reply| match Reply::decode(&reply) {
            Ok(Some((Reply::Bulk(bytes), _))) => Standing::decode(bytes).ok(),
            _ => None,
        });
        if !stream.is_some_and(|stream| stream.take_result(now, id, standing)) {
            self.stream = None;
        }
        if is_question {
            self.question.free_at = now + ASK_GAP;
        }
        if standing.is_some() {
            self.last_heard = now;
        }
        self.is_opened &= is_question;
        self.standing = standing.or(self.standing.filter(|_| !is_question));
    }

    pub fn advance(&mut self, view: &View) {
        let View { now, departure, .. } = *view;
        self.next_wake = now + TICK;
        if departure.is_driven_by(self.lane) {
            self.talk_to_taker(view);
            self.step_giver(view);
            if self.last_heard > self.last_report && now >= self.last_report + REPORT_EVERY {
                self.last_report = now;
                self.send(departure.giver, self.report(), Time::ZERO, departure);
            }
        } else {
            (self.stream, self.standing, self.question.errand) = (None, None, None);
            if departure.needs_driver(view.applied) {
                self.send_own(view, self.report());
            }
        }
    }

    fn report(&self) -> Action {
        let copied_below = self.standing.map_or(0, |standing| standing.progress.below);
        Action::Drive(Drive { lane: self.lane as u32, copied_below })
    }

    fn stage(&self) -> Stage {
        self.standing.map_or(Stage::Unknown, |standing| standing.stage())
    }

    fn step_giver(&mut self, view: &View) {
        let View { now, clock, departure, .. } = *view;
        let is_ready = self.stream.as_ref().is_some_and(Stream::has_caught_up)
            && view.is_announced
            && now < self.last_heard + TAKER_HEARD_WITHIN;
        let action = match (departure.phase(), self.stage()) {
            (Phase::Copying | Phase::Given, stage @ (Stage::Refused | Stage::Full))
            | (Phase::Draining, stage @ (Stage::Finished | Stage::Refused)) => {
                Action::End(stage as i32)
            }
            (Phase::Given, Stage::Taken | Stage::Finished) => Action::Release(()),
            (Phase::Given, _) if !self.rules.keeps(Rule::ReleaseAfterTake) => Action::Release(()),
            (Phase::Copying, _) if is_ready && departure.give_at.is_none() => {
                let give_at =
                    (clock + NOTICE).nanos().next_multiple_of(GIVE_EVERY.as_nanos() as u64);
                let give_at = Time::from_nanos(give_at);
                // A warning makes gateways do more work, so it is not given needlessly early.
                if give_at > clock + 2 * NOTICE {
                    return;
                }
                Action::Warn(give_at)
            }
            (Phase::Copying, _) if is_ready && Some(clock) >= departure.give_at => Action::Give(()),
            _ => return,
        };
        self.send_own(view, action);
    }

    fn talk_to_taker(&mut self, view: &View) {
        let View { now, state, departure, .. } = *view;
        match (departure.phase(), self.stage()) {
            (Phase::Draining, Stage::Finished | Stage::Refused) => {}
            (Phase::Draining, _) => self.ask(view, |mover| Action::Late(mover.late_entries(view))),
            (_, Stage::Taken | Stage::Finished | Stage::Refused | Stage::Full) => {}
            _ if departure.is_cancelling => {
                self.stream = None;
                self.ask(view, |_| Action::Refuse(()));
            }
            _ if self.stream.is_some() => self.send_parcel(view),
            (_, Stage::Staging) if self.is_opened && self.question.errand.is_none() => {
                let standing = self.standing.expect("it has a stage");
                // Otherwise the copy would go back in time for some keys, and not for others.
                if state.tables.stamp >= standing.progress.newest {
                    self.stream = Some(Stream::new(departure, &standing, self.rules));
                    (self.is_opened, self.next_wake) = (false, now);
                }
            }
            _ => self.ask(view, |_| Action::Open(departure.slots.clone())),
        }
    }

    fn send_parcel(&mut self, view: &View) {
        let View { now, clock, state, departure, .. } = *view;
        // A pass that is under way at *give* would delay the last one.
        let is_giving =
            departure.give_at.is_some_and(|it| (it..=it + GIVE_WINDOW).contains(&clock));
        let stream = self.stream.as_mut().expect("the caller has looked");
        let parcel = stream.poll(now, self.next_errand, state, departure, !is_giving);
        if let Some(parcel) = parcel {
            // The keys keep their stamps, and *take* must follow *give*, whatever the clocks do.
            let floor = parcel.progress.newest;
            self.send(departure.taker, Action::Parcel(parcel), floor, departure);
            self.next_wake = now;
        }
    }

    fn late_entries(&self, view: &View) -> Late {
        let View { state, departure, .. } = *view;
        let known = self.standing.map_or(0, |standing| standing.ledger_through);
        let after = known.max(departure.last_ledger_id);
        let mut waiting =
            Vec::from_iter(state.ledger_entries(&departure.slots).filter(|it| it.id > after));
        waiting.sort_by_key(|entry| entry.id);
        let (mut entries, mut room) = (Vec::new(), LATE_BYTES);
        let is_all = export::take_entries(
            &mut waiting.into_iter().cloned().collect(),
            &mut entries,
            &mut room,
        );
        let through = entries.last().filter(|_| !is_all).map_or(state.last_ledger_id(), |it| it.id);
        let may_grow =
            state.has_receipts_from(departure.given_at) && self.rules.keeps(Rule::GiverDrains);
        Late { after, through, entries, is_last: is_all && !may_grow }
    }

    fn ask(&mut self, view: &View, question: impl FnOnce(&Mover) -> Action) {
        if view.now >= self.question.free_at {
            let action = question(self);
            (self.is_opened, self.standing) = match action {
                Action::Open(_) => (true, None),
                _ => (false, self.standing),
            };
            let errand = self.send(view.departure.taker, action, Time::ZERO, view.departure);
            self.question = Pending { errand: Some(errand), free_at: view.now + ERRAND_LIFE };
        }
    }

    fn send_own(&mut self, view: &View, action: Action) {
        if view.now >= self.own_step.free_at {
            let give_at = view.departure.give_at.filter(|_| matches!(action, Action::Give(())));
            let floor = give_at.unwrap_or_default();
            let errand = self.send(view.departure.giver, action, floor, view.departure);
            self.own_step = Pending { errand: Some(errand), free_at: view.now + ERRAND_LIFE };
        }
    }

    fn send(&mut self, shard: u32, action: Action, floor: Time, departure: &Departure) -> u64 {
        let stops_reads =
            matches!(action, Action::Give(())) && self.rules.keeps(Rule::GiveStopsReads);
        let step = Step { id: self.id, giver: departure.giver, action: Some(action) };
        let op = Op::MoveStep(step.encode_to_vec().into()).encode(Protocol::Resp2);
        let id = self.next_errand;
        self.next_errand += 1;
        self.errands.push_back(Errand { id, shard, op, floor, stops_reads });
        id
    }
}
