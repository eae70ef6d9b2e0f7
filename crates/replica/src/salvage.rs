//! The last resort: making a state out of one disk, when the shard's majority is gone for good.

use order::{Envelope, Time};

use crate::{Replica, Snapshot};

/// What a survivor held.
pub struct Salvaged {
    pub snapshot: Snapshot,
    /// For each lane, the time of the last envelope that the survivor has.
    pub last_heard: Vec<Time>,
}

impl Replica {
    /// Applies every envelope held, whether or not it is known to have committed. Any of them may
    /// have been acknowledged, and no one is left to ask.
    pub fn salvage(mut self, replicas: usize) -> Salvaged {
        let mut last_heard = vec![self.order.applied_time(); replicas];
        let mut held: Vec<&Envelope> = self.order.unapplied(0, Time::MAX).collect();
        held.sort_by_key(|envelope| (envelope.time, envelope.lane));
        for envelope in held {
            self.state.apply(envelope.time, envelope.ops.clone());
            self.state.take_notified();
            last_heard[envelope.lane] = envelope.time;
        }
        Salvaged { snapshot: self.snapshot(), last_heard }
    }
}
