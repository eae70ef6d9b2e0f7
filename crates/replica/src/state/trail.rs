//! A record of the ops that a replica ran, for a checker to hold against what clients saw.

use bytes::Bytes;
use order::Time;

/// One thing that an envelope did, on a client's behalf. Waking a waiter follows from a push, and
/// is not listed.
#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// Of the envelope.
    pub stamp: Time,
    /// An encoded [`wire::Op`].
    pub op: Bytes,
    pub kind: StepKind,
}

#[derive(Clone, Debug, PartialEq)]
pub enum StepKind {
    /// With its reply, which is empty if it parked.
    Ran(Bytes),
    TimedOut,
    /// It was parked, and its client or its gateway has gone.
    Withdrawn,
}

impl super::State {
    pub(super) fn note(&mut self, op: &[u8], kind: impl FnOnce() -> StepKind) {
        if let Some(trail) = &mut self.trail {
            trail.push(Step {
                stamp: self.tables.stamp,
                op: Bytes::copy_from_slice(op),
                kind: kind(),
            });
        }
    }
}
