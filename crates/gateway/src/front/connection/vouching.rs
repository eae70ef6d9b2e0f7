//! Which question to the witnesses covers a connection's commands.

use std::time::Duration;

use smallvec::SmallVec;

use crate::config::Rule;
use crate::pipeline::plan::Planned;
use crate::shards::{Shards, WitnessQuestion};

use super::Input;

/// Beyond so many, the newest input waits for a later question than it has to.
const MARKS_MAX: usize = 4;

/// The input up to `end` had come by this time, and before the question left.
#[derive(Clone, Copy)]
pub struct Mark {
    pub end: u64,
    pub arrived: Duration,
    pub question: WitnessQuestion,
}

#[derive(Default)]
pub struct Vouching {
    /// Oldest first.
    marks: SmallVec<[Mark; MARKS_MAX]>,
}

impl Vouching {
    /// Call this before any parsing in a turn.
    #[inline]
    pub fn note_input(&mut self, now: Duration, input: &Input, shards: &Shards) {
        if self.marks.last().is_some_and(|last| last.end == input.received()) {
            return;
        }
        let (question, taken_up) = (shards.witnesses().next_question(), input.taken_up());
        self.marks.retain(|it| it.end > taken_up);
        self.marks.truncate(MARKS_MAX - 1);
        self.marks.push(Mark { end: input.received(), arrived: now, question });
    }

    pub fn marks(&self) -> &[Mark] {
        &self.marks
    }

    /// The mark of the command that ends at this position.
    #[inline]
    pub fn mark_at(&self, end: u64) -> Mark {
        *self.marks.iter().find(|it| it.end >= end).expect("all input is marked")
    }

    /// The next command ends at this position, so the marks before that cover none. If they stayed, its own could be the
    /// newest, which each further input replaces.
    #[inline]
    pub fn forget_marks_before(&mut self, end: u64) {
        self.marks.retain(|it| it.end >= end);
    }

    #[inline]
    pub fn is_needed_by_reads(allows_stale_reads: bool, shards: &Shards) -> bool {
        !allows_stale_reads && Rule::ReadsNeedWitnesses.is_kept() && !shards.witnesses().is_off()
    }

    /// The question that must be answered before the command that has just been parsed is sent.
    #[inline]
    pub fn question_for(
        &self,
        planned: &Planned,
        allows_stale_reads: bool,
        input: &Input,
        shards: &Shards,
    ) -> WitnessQuestion {
        let rests_on_clock = match planned {
            // Within one shard, the horizon keeps a write above all that has been seen.
            Planned::Other(plan) if plan.is_write() && !plan.is_tried() => {
                shards.ids().nth(1).is_some() && Rule::WritesNeedWitnesses.is_kept()
            }
            _ => Vouching::is_needed_by_reads(allows_stale_reads, shards),
        };
        if !rests_on_clock || shards.witnesses().is_off() {
            return WitnessQuestion::default();
        }
        self.mark_at(input.received() - input.len() as u64).question
    }
}
