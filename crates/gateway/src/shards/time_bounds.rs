//! What a replica has said about the times of this gateway's batches, ahead of their commit.
//!
//! A connection's write must be ordered above its previous one. If that went to another shard, the
//! gateway asks there for a *time bound*: a time at or above the previous write's. The bound becomes
//! the next write's floor. Unlike a round, this holds nobody up, and involves one replica.

use wire::{Request, Time, TimeBound};

/// Each number is a batch's seq, and stands for all the batches below it.
#[derive(Default)]
pub struct TimeBounds {
    wanted: u64,
    asked: u64,
    known: TimeBound,
}

impl TimeBounds {
    /// A time at or above that of the batch's first copy. Later copies may have any.
    pub fn of(&self, seq: u64) -> Option<Time> {
        (seq < self.known.below).then_some(self.known.time)
    }

    pub fn want(&mut self, seq: u64) {
        self.wanted = self.wanted.max(seq + 1);
    }

    /// The batches below `next_seq` must have been sent, since the link's order is what counts.
    pub fn question(&mut self, next_seq: u64) -> Option<Request> {
        (self.asked < self.wanted).then(|| {
            self.asked = next_seq;
            Request::TimeBound(next_seq)
        })
    }

    pub fn note(&mut self, bound: TimeBound) {
        if self.known.below < bound.below && bound.below <= self.asked {
            self.known = bound;
        }
    }

    /// A replica that loses its link or its term answers nothing that it was asked before.
    pub fn ask_again(&mut self) {
        self.asked = self.known.below;
    }
}
