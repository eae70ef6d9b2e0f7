//! Decides whether a reply that has been delivered was in time.
//!
//! It is judged only once a witness has told the time since it arrived, so that its age does not rest on one machine's
//! clocks. If the witness was frozen too, a replica shows that before the confirmation can be applied: a shard rejects a
//! batch whose deadline was worked out before a gap. The confirmations in it are then taken back.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

use super::popped::Popped;
use crate::shards::{Shards, WitnessQuestion};

/// A confirmation can be taken back until a reply that came this much later is confirmed.
const RETRACTABLE_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Confirmations {
    /// Delivered replies, each with the first question that leaves after it arrived. A node that hears no witness
    /// commits nothing, which bounds these.
    unwitnessed: VecDeque<(WitnessQuestion, Popped)>,
    /// Recent replies that were judged to be in time, and when.
    confirmed: VecDeque<(Duration, Popped)>,
}

impl Confirmations {
    /// Takes a reply that its client's host has acknowledged.
    #[inline]
    pub fn note(&mut self, popped: Popped, shards: &mut Shards) {
        if popped.is_late(Duration::ZERO) {
            return shards.get_mut(popped.shard).deliveries().doubt(popped.receipt, false);
        }
        self.unwitnessed.push_back((shards.witnesses().next_question(), popped));
    }

    /// Whether [`Confirmations::advance`] has a reply to judge or a question to ask. One that is wanted may have to wait for its time.
    pub fn has_work(&self, shards: &Shards) -> bool {
        let witnesses = shards.witnesses();
        self.unwitnessed.front().is_some_and(|it| !witnesses.is_wanted(it.0) || witnesses.is_off())
    }

    /// Settles the replies that a witness has answered for. A stopping node cannot wait for ever.
    pub fn advance(&mut self, now: Duration, is_leaving: bool, shards: &mut Shards) {
        while let Some(&(question, popped)) = self.unwitnessed.front() {
            let witnesses = shards.witnesses_mut();
            let told = witnesses.time_told(question);
            if told.is_none() && !(is_leaving && witnesses.is_out()) {
                return witnesses.want(question);
            }
            self.unwitnessed.pop_front();
            if told.is_none_or(|told| is_late(popped, told, shards)) {
                shards.get_mut(popped.shard).deliveries().doubt(popped.receipt, false);
                continue;
            }
            shards.get_mut(popped.shard).deliveries().confirm(popped.receipt);
            let is_old = |it: &mut (_, Popped)| it.1.reached + RETRACTABLE_FOR < popped.reached;
            while self.confirmed.pop_front_if(is_old).is_some() {}
            self.confirmed.push_back((now, popped));
        }
    }

    /// Takes back the confirmations that a gap has shown to be wrong.
    pub fn review(&mut self, shards: &mut Shards) {
        self.confirmed.retain(|&(at, popped)| {
            let is_late = is_late(popped, Time::ZERO, shards);
            if is_late {
                shards.get_mut(popped.shard).deliveries().retract(popped.receipt, at);
            }
            !is_late
        });
    }
}

#[inline]
fn is_late(popped: Popped, told: Time, shards: &Shards) -> bool {
    popped.is_late(shards.ages().lost(popped.shard, (popped.sent, popped.reached), told))
}

#[cfg(test)]
mod tests {
    use cluster::{Lane, NodeId, ShardId};

    use super::*;
    use crate::{Candidate, Config, Distance, ReplicaId};

    #[test]
    fn a_reply_whose_question_has_yet_to_leave_keeps_no_thread_awake() {
        let mut config = Config::new(NodeId(0), "a".into(), vec![vec![Lane(0)]; 3]);
        config.witnessing.candidates.extend((1..3).map(|it| Candidate {
            replica: ReplicaId { shard: ShardId(it), lane: Lane(0) },
            node: Some(NodeId(it)),
            distance: Distance::Near,
            stated_rtt: Duration::ZERO,
        }));
        let (shards, mut confirmations) = (&mut Shards::new(&config, 1), Confirmations::default());
        let (now, receipt) = (Duration::ZERO, Default::default());
        let popped = Popped {
            shard: ShardId(0),
            receipt,
            sent: now,
            late_after: Duration::MAX,
            reached: now,
        };
        confirmations.note(popped, shards);
        assert!(confirmations.has_work(shards));
        confirmations.advance(now, false, shards);
        assert!(!confirmations.has_work(shards));
    }
}
