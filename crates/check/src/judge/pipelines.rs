//! A fault cuts a pipeline short and leaves no hole: in one slot, or anywhere if it is strict.
//!
//! Nothing applies behind a first reply that invites a client to send the whole pipeline again.
//! The order within a pipeline is judged with the versions, the queues and the graph.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Judge, Promise};
use crate::history::{OpId, Outcome};
use crate::record::Mode;

impl Judge<'_> {
    pub(super) fn pipelines(&mut self) {
        let history = self.history;
        let (mut first, mut pipelines, mut across, mut cut_short) = (0, 0, 0, 0);
        for ops in history.ops.chunk_by(|a, b| a.shares_pipeline_with(b)) {
            let is_strict = ops[0].mode == Mode::Strict;
            // Refusals end at a pause in the input, unless the pipeline is strict.
            let may_have_holes = ops[0].is_dripped && !is_strict;
            let mut failed: FxHashMap<Option<u16>, OpId> = FxHashMap::default();
            let mut applied_in = FxHashSet::default();
            for (op, id) in ops.iter().zip(first..).filter(|(op, _)| op.writes()) {
                let slot = history.keys[op.key].slot;
                let scope = (!is_strict).then_some(slot);
                let invitation = (ops[0].invites_resend && !is_strict).then_some(&first);
                let hole = failed.get(&scope).or(invitation.filter(|_| id > first));
                match (self.took_effect(op), hole.filter(|_| !may_have_holes)) {
                    // As in Redis, a write that is refused for memory does not stop a later pop.
                    (Some(false), None) if op.outcome != Outcome::Full => {
                        failed.insert(scope, id);
                    }
                    (Some(true), None) => _ = applied_in.insert(slot),
                    (Some(true), Some(&hole)) => self.verdicts.breach(Promise::Pipelines, || {
                        let [later, hole] = [id, hole].map(|op| history.describe(op));
                        format!("{later} was applied, but not the earlier {hole}")
                    }),
                    _ => {}
                }
            }
            first += ops.len();
            pipelines += usize::from(ops.len() > 1 && !applied_in.is_empty());
            across += usize::from(applied_in.len() > 1);
            cut_short += usize::from(!applied_in.is_empty() && !failed.is_empty());
        }
        self.verdicts.saw(Promise::Pipelines, pipelines, "pipelines", 30);
        self.verdicts.saw(Promise::Pipelines, across, "across slots", 10);
        self.verdicts.saw(Promise::Pipelines, cut_short, "applied in part", 0);
    }
}
