//! Which question to the witnesses covers a connection's commands.

use crate::config::Rule;
use crate::pipeline::plan::Planned;
use crate::shards::{Shards, WitnessQuestion};

use super::Input;

#[derive(Default)]
pub struct Vouching {
    /// The input up to this position came before `question` left.
    covered: u64,
    question: WitnessQuestion,
}

impl Vouching {
    /// The question that must be answered before the command that has just been parsed is sent.
    #[inline]
    pub fn question_for(
        &mut self,
        planned: &Planned,
        allows_stale_reads: bool,
        input: &Input,
        shards: &Shards,
    ) -> WitnessQuestion {
        let rests_on_clock = match planned {
            // Within one shard, the horizon keeps a write above all that has been seen. But over short links, the peers
            // would not notice that a brief freeze had put the start of a life in the past.
            Planned::Other(plan) if plan.is_write() && !plan.is_tried() => {
                let may_begin_early = !shards.witnesses().are_distant() && plan.may_begin_life();
                (shards.ids().nth(1).is_some() || may_begin_early)
                    && Rule::WritesNeedWitnesses.is_kept()
            }
            _ => !allows_stale_reads && Rule::ReadsNeedWitnesses.is_kept(),
        };
        if !rests_on_clock || shards.witnesses().is_off() {
            return WitnessQuestion::default();
        }
        if input.received() - input.len() as u64 > self.covered {
            (self.covered, self.question) = (input.received(), shards.witnesses().next_question());
        }
        self.question
    }
}
