//! A record of the ops that a replica ran, for a checker to hold against what clients saw.

use bytes::Bytes;
use order::Time;
use wire::OpId;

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
    /// With its reply.
    Ran(Bytes),
    /// It took its place in line as one that has waited since this time.
    Parked(Time),
    TimedOut,
    /// It was parked, and its client has gone or its lease has lapsed.
    Withdrawn,
}

impl super::State {
    pub(super) fn note_run(&mut self, op: &[u8], session: u64, id: OpId, reply: &[u8]) {
        if self.trail.is_some() {
            let parked = self.tables.waiters.get(session, id).map(|it| StepKind::Parked(it.since));
            self.note(op, || parked.unwrap_or_else(|| StepKind::Ran(reply.to_vec().into())));
        }
    }

    /// A lease is found to have lapsed only when a push comes, but it lapsed before that.
    pub(super) fn note_before_push(&mut self) {
        if let Some([.., push, lapse]) = self.trail.as_deref_mut() {
            std::mem::swap(push, lapse);
        }
    }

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
