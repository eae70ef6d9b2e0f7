//! The work of the one replica that has a move's lease: the copy, *give*, and the late entries.
//!
//! When in doubt it asks the taker afresh how far the move has got, exactly as a new driver would.
//! Two drivers at once only waste each other's time.

use std::time::Duration;

use machine::late::late_entries;
use order::Time;

use super::View;
use super::errands::{Errands, Pending};
use super::stream::Stream;
use crate::state::moves::{Action, Drive, Phase, Stage, Standing};

/// How often a driver that hears from the taker renews its lease.
const REPORT_EVERY: Duration = Duration::from_millis(400);

/// How long before *give* the gateways are warned. It must exceed their head starts, or their writes
/// would already be on their way.
const WARN_AHEAD: Duration = Duration::from_millis(600);

/// Slots are given only at multiples of this in order time. So moves that run side by side pause
/// their slots together, and no command has to wait for two pauses in a row.
pub const GIVE_EVERY: Duration = Duration::from_secs(2);

/// *Give* stops the slots until the taker answers, so it is sent only if the taker just has.
const TAKER_HEARD_WITHIN: Duration = Duration::from_millis(500);

pub struct Driver {
    lane: u32,
    attempt: Attempt,
    /// The taker's last answer, and when it came.
    standing: Standing,
    last_heard: Duration,
    last_report: Duration,
    /// The errands that are on their way, apart from parcels.
    question: Pending,
    own_step: Pending,
    report: Pending,
}

/// How far this driver has got with an attempt at the copy.
enum Attempt {
    None,
    /// Its last question was an `Open`.
    Asked,
    /// The taker has answered so.
    Opened(Standing),
    Running(Box<Stream>),
}

impl Driver {
    pub fn new(lane: u32) -> Driver {
        Driver {
            lane,
            attempt: Attempt::None,
            standing: Standing::default(),
            last_heard: Duration::ZERO,
            last_report: Duration::ZERO,
            question: Pending::default(),
            own_step: Pending::default(),
            report: Pending::default(),
        }
    }

    pub fn handle_result(&mut self, now: Duration, errand: u64, standing: Option<Standing>) {
        self.own_step.finish(now, errand);
        self.report.finish(now, errand);
        if let Some(standing) = standing {
            (self.standing, self.last_heard) = (standing, now);
        }
        let is_question = self.question.finish(now, errand);
        match &mut self.attempt {
            Attempt::Asked if is_question => {
                let opened = standing.filter(|it| it.stage() == Stage::Staging);
                self.attempt = opened.map_or(Attempt::None, Attempt::Opened);
            }
            Attempt::Running(stream) if standing.is_none_or(|it| stream.may_go_on(errand, &it)) => {
                stream.handle_result(now, errand, standing);
            }
            Attempt::Running(_) => self.attempt = Attempt::None,
            _ => {}
        }
    }

    /// Returns whether it may have more to send at once.
    pub fn advance(&mut self, view: &View, errands: &mut Errands) -> bool {
        let departure = view.departure;
        self.renew_lease(view, errands);
        match (departure.phase(), self.standing.stage()) {
            (Phase::Copying, stage @ (Stage::Refused | Stage::Full | Stage::Taken))
            | (Phase::Draining, stage @ (Stage::Finished | Stage::Refused)) => {
                self.own_step.send(view, errands, || Action::End(stage as i32));
            }
            (Phase::Draining, _) => {
                let late =
                    || Action::Late(late_entries(view.state, departure, &self.standing).into());
                self.question.send(view, errands, late);
            }
            (_, Stage::Taken | Stage::Finished | Stage::Refused | Stage::Full) => {}
            _ if departure.is_cancelling => self.attempt = Attempt::None,
            _ => {
                self.approach_give(view, errands);
                return self.copy(view, errands);
            }
        }
        false
    }

    fn stream(&self) -> Option<&Stream> {
        if let Attempt::Running(stream) = &self.attempt { Some(stream) } else { None }
    }

    /// A driver that hears nothing from the taker lets its lease lapse, and its brake with it.
    fn renew_lease(&mut self, view: &View, errands: &mut Errands) {
        // Nobody is slowed for a move that could not end yet.
        let brake = self.stream().and_then(Stream::brake).filter(|_| view.is_announced);
        let is_due = view.now >= self.last_report + REPORT_EVERY || brake != view.departure.brake();
        if self.last_heard > self.last_report && is_due && view.may_drive() {
            let (lane, copied_below) = (self.lane, self.standing.progress.below);
            let report = Action::Drive(Drive { lane, copied_below, brake: brake.cloned() });
            if self.report.send(view, errands, || report) {
                self.last_report = view.now;
            }
        }
    }

    fn approach_give(&mut self, view: &View, errands: &mut Errands) {
        let View { now, clock, applied, departure, .. } = *view;
        let is_in_touch = view.is_announced && now < self.last_heard + TAKER_HEARD_WITHIN;
        let stream = self.stream().filter(|_| is_in_touch && departure.phase() == Phase::Copying);
        let Some(allowance) = stream.and_then(|it| it.allowance(now, clock.since(applied))) else {
            return;
        };
        let next = (clock + WARN_AHEAD).nanos().next_multiple_of(GIVE_EVERY.as_nanos() as u64);
        let next = Time::from_nanos(next);
        let warning = match departure.give_at {
            // A warning makes gateways do more work, so it is not given needlessly early.
            None if next <= clock + 2 * WARN_AHEAD => Some(Action::Warn(next)),
            Some(give_at) if clock >= give_at => None,
            _ => return,
        };
        let give = || {
            let places = view.state.places_in(&departure.slots);
            Action::Give(
                (allowance + super::convergence::time_for_places(places)).as_millis() as u32
            )
        };
        self.own_step.send(view, errands, || warning.unwrap_or_else(give));
    }

    /// Returns whether it may have more to send at once.
    fn copy(&mut self, view: &View, errands: &mut Errands) -> bool {
        let View { clock, state, departure, .. } = *view;
        match &mut self.attempt {
            Attempt::Running(stream) => {
                // A pass that is under way at *give* would delay the last one.
                let is_giving = departure.give_at.is_some_and(|it| {
                    (it..=it + view.state.lifetimes().give_window()).contains(&clock)
                });
                stream.send_parcel(view, errands, !is_giving)
            }
            // A copy that began now would come too late. The slots return to the giver first.
            _ if departure.phase() == Phase::Given => false,
            // The copy would go back in time for some keys, and not for others.
            Attempt::Opened(standing) if state.tables.stamp < standing.progress.newest => false,
            Attempt::Opened(standing) => {
                let stream = Stream::new(departure, standing);
                self.attempt = Attempt::Running(Box::new(stream));
                true
            }
            Attempt::None | Attempt::Asked => {
                if self.question.send(view, errands, || Action::Open(departure.slots.clone())) {
                    self.attempt = Attempt::Asked;
                }
                false
            }
        }
    }
}
