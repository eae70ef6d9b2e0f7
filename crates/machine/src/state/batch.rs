//! Runs the ops of one batch, in order, until one of them cannot run.
//!
//! A session's writes take effect in the order of sending or not at all. So once a run has stopped,
//! the rest of its ops are void, and the session is stalled until its gateway sends them again.

use bytes::Bytes;
use keyspace::Effects;
use resp::{Protocol, Reply};
use wire::{Batch, Fragment, Op, OpDecoder, OpId, Outcome, split_ops};

use super::blocking::Parking;
use super::execute::{Decoded, Elsewhere, grows};
use super::outcomes::OutcomesBuilder;
use super::{State, StepKind};
use crate::Rule;

/// Why an op is void, and all those behind it.
enum Stop {
    /// The session's gateway must first collect some replies.
    OutboxFull,
    /// The envelope has done all the work that it may.
    BudgetSpent,
    /// The op stands for an upload that the shard does not have whole.
    UploadMissing,
    /// The op may add data, and the shard is over its memory limit.
    ShardFull,
    /// The op's slot belongs to another shard. It may come back, and a later write to it must not
    /// pass this one then.
    Bounced,
}

struct BatchRun<'a> {
    state: &'a mut State,
    effects: &'a mut Effects,
    batch: &'a Batch,
    outcomes: OutcomesBuilder,
    /// Whether the session's outbox was full when outcomes were last posted to it.
    is_outbox_full: bool,
}

impl State {
    pub(super) fn run_ops(&mut self, batch: &Batch, effects: &mut Effects) {
        let mut outcomes = std::mem::take(&mut self.spare_outcomes);
        outcomes.first = OpId { seq: batch.seq, index: 0 };
        let is_outbox_full = self.is_outbox_full(batch.session);
        let mut run = BatchRun { state: self, effects, batch, outcomes, is_outbox_full };
        let verdict = run.run_all();
        run.post();
        self.spare_outcomes = run.outcomes;
        if verdict.is_err() {
            self.session(batch.session).stall();
        }
    }
}

impl BatchRun<'_> {
    /// Gives each op exactly one outcome.
    fn run_all(&mut self) -> Result<(), Stop> {
        let ops = self.batch.whole_ops();
        let mut decoder = OpDecoder::new(&ops);
        let mut verdict = Ok(());
        for op in split_ops(&ops) {
            self.state.ops_applied += 1;
            verdict = verdict.and_then(|()| self.run_next(op, decoder.decode(op)));
            if verdict.is_err() {
                self.outcomes.push_silent(Outcome::Void);
            }
            if self.outcomes.is_large(self.state.limits()) {
                self.post();
            }
        }
        verdict
    }

    /// Adds the op's outcome, unless it fails.
    #[inline(always)]
    fn run_next(&mut self, op: &[u8], decoded: &Decoded) -> Result<(), Stop> {
        // A move has few steps in flight, with short replies, and must not starve behind long ones.
        if self.is_outbox_full && !matches!(decoded, Ok((Op::MoveStep(_), _))) {
            return Err(Stop::OutboxFull);
        } else if self.state.budget.is_spent() {
            return Err(Stop::BudgetSpent);
        }
        let (mut op, mut decoded) = (op, decoded);
        let uploaded: (Decoded, Bytes);
        if let Ok((Op::Uploaded(id), _)) = decoded {
            let whole = self.state.tables.uploads.take(self.batch.session, *id);
            let whole = whole.ok_or(Stop::UploadMissing)?;
            uploaded = (Op::decode(whole.clone()), whole);
            (decoded, op) = (&uploaded.0, &uploaded.1);
        }
        if self.state.is_full() && grows(self.state.level(), decoded) {
            return Err(Stop::ShardFull);
        }
        match decoded {
            // The gateway has blanked it out.
            _ if op.is_empty() => self.outcomes.push_silent(Outcome::Void),
            Ok((Op::Fragment(fragment), _)) => self.keep_fragment(fragment),
            _ => self.run(op, decoded)?,
        }
        Ok(())
    }

    #[inline(always)]
    fn run(&mut self, op: &[u8], decoded: &Decoded) -> Result<(), Stop> {
        // A `WB.ONCE`, a move, or a push that wakes waiters, may give an earlier op of this batch a
        // second outcome or take its items over. That op's first outcome must be in the outbox by
        // then.
        if self.outcomes.must_post_early && Op::may_end_waits(op) {
            self.post();
        }
        let BatchRun { state, effects, batch, outcomes, .. } = self;
        let (id, start) = (outcomes.next_op(), outcomes.replies.len());
        let parking = Parking::new(batch);
        if let Err(Elsewhere) =
            state.run_op(batch.session, op, decoded, &parking, effects, outcomes)
        {
            if Rule::BounceStallsSession.is_kept() {
                return Err(Stop::Bounced);
            }
            outcomes.push_silent(Outcome::Void);
            return Ok(());
        }
        if !effects.published.is_empty() {
            state.keep_published(batch, id.index, effects);
        }
        state.trail.record(state.tables.stamp, op, || {
            match state.tables.waiters.get(batch.session, id) {
                Some(waiter) => StepKind::Parked(waiter.since),
                None => StepKind::Ran(outcomes.replies[start..].to_vec().into()),
            }
        });
        if !self.effects.ready.is_empty() {
            if self.outcomes.must_post_early {
                self.post();
            }
            self.state.serve_waiters(self.effects);
        }
        Ok(())
    }

    fn keep_fragment(&mut self, fragment: &Fragment) {
        let (is_full, limits) = (self.state.is_full(), self.state.limits());
        let tables = &mut self.state.tables;
        let held = tables.uploads.add(self.batch.session, fragment, tables.stamp, is_full, limits);
        let mark = self.outcomes.mark();
        if (held as u64).checked_sub(fragment.offset) != Some(fragment.bytes.len() as u64) {
            Reply::Integer(held as i64).encode(Protocol::Resp2, &mut self.outcomes.replies);
        }
        self.outcomes.push_reply(mark);
    }

    fn post(&mut self) {
        self.state.post(self.batch.session, &mut self.outcomes);
        self.is_outbox_full = self.state.is_outbox_full(self.batch.session);
    }
}
