//! Decides whether a reply that has been delivered was in time.
//!
//! Its age is counted twice, by [the bounds on the cluster's clock](crate::delivery::freezes) and by
//! [the other clocks](crate::delivery::suspensions), and it is late if either count says so. It is judged only once a witness
//! has told the time since it arrived, so that its age does not rest on one machine's clocks.

use std::collections::VecDeque;
use std::time::Duration;

use crate::config::Rule;
use crate::delivery::freezes::Freezes;
use crate::delivery::popped::Popped;
use crate::delivery::suspensions::Suspensions;
use crate::shards::{Shards, WitnessQuestion};

#[derive(Default)]
pub struct Confirmations {
    pub freezes: Freezes,
    pub suspensions: Suspensions,
    /// Delivered replies, each with the first question that leaves after it arrived. A node that hears no witness
    /// commits nothing, which bounds these.
    unwitnessed: VecDeque<(WitnessQuestion, Popped)>,
    /// The first question after the last skip, and that skip's length. The answer tells a jump from a pause.
    skip: Option<(WitnessQuestion, Duration)>,
}

impl Confirmations {
    pub fn note_skip(&mut self, now: Duration, length: Duration, shards: &mut Shards) {
        self.suspensions.note_skip(now, length);
        self.skip = Some((shards.witnesses_mut().ask(), length));
    }

    /// Takes a reply that its client's host has acknowledged.
    #[inline]
    pub fn note(&mut self, popped: Popped, shards: &mut Shards) {
        if popped.is_late(Duration::ZERO) {
            return shards.get_mut(popped.shard).deliveries().doubt(popped.receipt, false);
        }
        self.unwitnessed.push_back((shards.witnesses().next_question(), popped));
    }

    /// Whether [`Confirmations::advance`] has a reply to judge or a question to ask.
    pub fn has_work(&self, shards: &Shards) -> bool {
        let next = shards.witnesses().next_question();
        self.unwitnessed.front().is_some_and(|it| it.0 == next || shards.witnesses().is_off())
    }

    /// Settles the replies that a witness has answered for. A stopping node cannot wait for ever.
    pub fn advance(&mut self, now: Duration, is_leaving: bool, shards: &mut Shards) {
        let (earliest, latest) = shards.witnesses().own_bounds();
        self.suspensions.note_bounds(now, earliest, latest);
        self.freezes.note_bounds(now, earliest, latest);
        if let Some((question, length)) = self.skip
            && let Some(told) = shards.witnesses().time_told(question)
        {
            if self.freezes.gain(now, told) < length / 2 && Rule::PausesMustFit.is_kept() {
                self.suspensions.note_jump();
            }
            self.skip = None;
        }
        while let Some(&(question, _)) = self.unwitnessed.front() {
            let witnesses = shards.witnesses_mut();
            let told = witnesses.time_told(question);
            if told.is_none() && !(is_leaving && witnesses.is_out()) {
                return witnesses.want(question);
            }
            let (_, popped) = self.unwitnessed.pop_front().expect("it was there");
            let is_in_time = told.is_some_and(|told| {
                let lost = self.freezes.lost(popped.sent, now, told);
                !popped.is_late(lost) || !Rule::BoundsShowFreezes.is_kept()
            });
            let deliveries = shards.get_mut(popped.shard).deliveries();
            match is_in_time && self.suspensions.confirm(now, popped) {
                true => deliveries.confirm(popped.receipt),
                false => deliveries.doubt(popped.receipt, false),
            }
        }
    }
}
