//! Turns the steps of a move into errands, and remembers which are on their way.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use order::Time;
use prost::Message;
use resp::Protocol;
use wire::{ERRAND_LIFE, Errand, Op};

use super::View;
use crate::Rule;
use crate::state::moves::{Action, Step};

/// The least time from the result of an errand to the next one of its kind.
const REST: Duration = Duration::from_millis(50);

pub struct Errands {
    unsent: VecDeque<Errand>,
    ids: Range<u64>,
}

impl Errands {
    pub fn new(view: &View) -> Errands {
        // No result of an earlier mover's errand can then pass for one of this one's.
        let first = view.clock.nanos();
        Errands { unsent: VecDeque::new(), ids: first..first }
    }

    /// Sends a step to the log that it belongs in, and returns the id of its errand.
    pub fn send(&mut self, view: &View, action: Action) -> u64 {
        let departure = view.departure;
        let shard = if action.is_for_taker() { departure.taker } else { departure.giver };
        let floor = match &action {
            Action::Give(_) => departure.give_at.unwrap_or_default(),
            Action::Decline(_) => departure.take_by.unwrap_or_default(),
            // The keys keep their stamps, and *take* must follow *give*, whatever the clocks do.
            Action::Parcel(_) => view.state.tables.stamp,
            _ => Time::ZERO,
        };
        let stops_reads = matches!(action, Action::Give(_)) && Rule::GiveStopsReads.is_kept();
        let (id, giver, restarts) = (departure.id, departure.giver, view.restarts);
        let step = Step { id, giver, restarts, level: view.state.level().0, action: Some(action) };
        let op = Op::MoveStep(step.encode_to_vec().into()).encode(Protocol::Resp2);
        let id = self.ids.end;
        self.ids.end += 1;
        self.unsent.push_back(Errand { id, shard, op, floor, stops_reads, keys: Vec::new() });
        id
    }

    pub fn has_sent(&self, id: u64) -> bool {
        self.ids.contains(&id)
    }

    pub fn poll(&mut self) -> Option<Errand> {
        self.unsent.pop_front()
    }
}

/// At most one errand of some kind.
#[derive(Default)]
pub struct Pending {
    errand: Option<u64>,
    /// When the next may be sent.
    free_at: Duration,
}

impl Pending {
    /// Sends a step, unless the last is still on its way. Returns whether it did.
    pub fn send(
        &mut self,
        view: &View,
        errands: &mut Errands,
        action: impl FnOnce() -> Action,
    ) -> bool {
        let is_free = view.now >= self.free_at;
        if is_free {
            self.errand = Some(errands.send(view, action()));
            self.free_at = view.now + ERRAND_LIFE;
        }
        is_free
    }

    /// Notes that an errand has its result. Returns whether it was this one.
    pub fn finish(&mut self, now: Duration, errand: u64) -> bool {
        let is_own = self.errand.take_if(|own| *own == errand).is_some();
        if is_own {
            self.free_at = now + REST;
        }
        is_own
    }
}
