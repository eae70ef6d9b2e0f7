//! Ends a hand-over in time, whatever becomes of the driver and of its last pass.
//!
//! Nobody owns the slots between *give* and *take*. So once *take* is due, every replica of the giver
//! asks the taker to decline the slots. The taker's log decides: the answer says either that it has
//! taken them, or that it never will after this *give*. Only then do they return to the giver. The
//! time says when to ask, and proves nothing.

use std::time::Duration;

use super::View;
use super::errands::{Errands, Pending};
use crate::Rule;
use crate::state::moves::{Action, Decline, Phase, Stage, Standing};

#[derive(Default)]
pub struct Watch {
    /// The taker's last answer to any errand of this replica.
    standing: Standing,
    question: Pending,
    own_step: Pending,
}

impl Watch {
    pub fn handle_result(&mut self, now: Duration, errand: u64, standing: Option<Standing>) {
        self.question.finish(now, errand);
        self.own_step.finish(now, errand);
        self.standing = standing.unwrap_or(self.standing);
    }

    pub fn advance(&mut self, view: &View, errands: &mut Errands) {
        let departure = view.departure;
        if departure.phase() != Phase::Given {
            return;
        }
        let (given_at, is_due) = (departure.given_at, Some(view.clock) >= departure.take_by);
        // A taker that has been given other disks may speak of a *give* that it declined on the last
        // ones. Its copy lacks what was written since, and it will take no other.
        let is_outdated = self.standing.took_before(given_at)
            && departure.take_by.is_some()
            && Rule::TakeNamesItsGive.is_kept();
        let action = match self.standing.stage() {
            Stage::Taken if is_outdated => Action::TakeBack(given_at),
            Stage::Taken | Stage::Finished => Action::Release(()),
            stage @ (Stage::Refused | Stage::Full) => Action::End(stage as i32),
            _ if !Rule::ReleaseAfterTake.is_kept() => Action::Release(()),
            _ if departure.take_by.is_none() => Action::Refuse(()),
            _ if self.standing.declined >= given_at => Action::TakeBack(given_at),
            _ if !is_due || !Rule::LateTakeIsDeclined.is_kept() => return,
            _ if !Rule::DeclineBeforeTakeBack.is_kept() => Action::TakeBack(given_at),
            _ => Action::Decline(Decline { given_at, slots: departure.slots.clone() }),
        };
        let pending = if action.is_for_taker() { &mut self.question } else { &mut self.own_step };
        pending.send(view, errands, || action);
    }
}
