//! Finds out whether a script ends, without holding up its shard.
//!
//! A script that outruns its first allowance is undone and put off. The replica whose lane has carried it then
//! runs it on a snapshot, on another thread, and logs the [`Verdict`]. The gateway goes on sending the
//! script meanwhile, and the first attempt after the verdict runs in earnest or is refused.
//!
//! A verdict only sets a limit. So it does no harm that the data have changed since the snapshot.

use bytes::Bytes;
use keyspace::Context;
use prost::{Enumeration, Message};
use timestamp::Time;
use wire::{Batch, Op, split_ops};

use super::State;
use super::blocking::Parking;
use super::outcomes::OutcomesBuilder;
use super::ration::Ration;
use crate::Payload;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
pub enum Length {
    Usual = 0,
    Long = 1,
    /// It needs more than `limits.max_work`.
    Endless = 2,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Verdict {
    /// A hash of all the request's words.
    #[prost(fixed32, tag = "1")]
    pub call: u32,
    #[prost(enumeration = "Length", tag = "2")]
    length: i32,
}

/// A request that has been put off until there is a verdict on it.
pub struct Unrehearsed {
    pub call: u32,
    pub(super) session: u64,
    pub(super) op: Bytes,
}

/// A request with all that it needs to run on another thread.
pub struct Rehearsal {
    snapshot: State,
    request: Unrehearsed,
}

impl State {
    /// The requests that the last envelope has put off for want of a verdict.
    pub fn take_unrehearsed(&mut self) -> Vec<Unrehearsed> {
        std::mem::take(&mut self.unrehearsed)
    }

    /// Verdicts count from the next envelope on, so that [`State::will_run_long`] need not look for them.
    pub(super) fn take_verdicts(&mut self, verdicts: &[Verdict]) {
        self.tables.ration.end_envelope(self.tables.stamp, verdicts, self.level());
        self.unrehearsed.retain(|request| verdicts.iter().all(|it| it.call != request.call));
    }

    /// Whether the next envelope, which has this time, will probably run a script that is known to be long.
    pub fn will_run_long(&self, time: Time, payload: &Bytes) -> bool {
        let ration = &self.tables.ration;
        let is_long = |op| match Op::decode(op) {
            Ok((op, _)) => matches!(op, Op::Uploaded(_)) || ration.is_long_script(&op),
            Err(_) => false,
        };
        let has_long = |batch: &Batch| {
            let ops = batch.whole_ops();
            split_ops(&ops).any(|op| is_long(ops.slice_ref(op)))
        };
        ration.awaits_long_script()
            && Payload::decode(payload.clone()).is_ok_and(|it| {
                it.long_work.is_some_and(|work| ration.allows(time, work as usize, self.limits()))
                    && it.batches.iter().any(has_long)
            })
    }

    /// The verdicts on [`State::take_unrehearsed`], for a caller that has no other thread.
    pub fn rehearse_at_once(&mut self) -> Vec<Verdict> {
        let requests = self.take_unrehearsed().into_iter();
        requests.filter_map(|it| self.rehearsal(it)).map(|it| it.run().0).collect()
    }

    /// It runs under the limits of the last envelope. Absent if the request's gateway is gone.
    pub fn rehearsal(&self, request: Unrehearsed) -> Option<Box<Rehearsal>> {
        self.tables.sessions.get(&request.session)?;
        self.budget.renewed().long_work()?;
        let mut snapshot = State { budget: self.budget.renewed(), ..self.snapshot_for_reads() };
        snapshot.tables.ration =
            Ration::for_rehearsal(self.tables.stamp, request.call, self.level());
        Some(Box::new(Rehearsal { snapshot, request }))
    }
}

impl Rehearsal {
    /// Returns the work too, in estimated nanoseconds.
    pub fn run(self) -> (Verdict, usize) {
        let Rehearsal { mut snapshot, request: Unrehearsed { call, session, op } } = self;
        let (batch, out) = (Batch::default(), &mut OutcomesBuilder::default());
        let context = &mut Context::default();
        context.carried.audience = snapshot.tables.audience.clone();
        // If it cannot run for some other reason, the attempt in the log will show that.
        _ = snapshot.run_op(
            session,
            &op,
            &Op::decode(op.clone()),
            &Parking::new(&batch),
            context,
            out,
        );
        let length = match snapshot.costly {
            counts if counts.refused > 0 => Length::Endless,
            counts if counts.long > 0 => Length::Long,
            _ => Length::Usual,
        };
        (Verdict { call, length: length.into() }, snapshot.last_metered())
    }
}
