//! A fault cuts a pipeline short and leaves no hole: in one slot, or anywhere if it is strict.
//!
//! The order within a pipeline is judged with the versions, the queues and the graph.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Judge, Promise};
use crate::history::{Kind, OpId};
use crate::record::{MILLISECOND, Micros, Mode};

/// An error waits this long for the rest of its pipeline. Only a strict one may take longer to arrive.
const ERROR_WAITS: Micros = 250 * MILLISECOND;

impl Judge<'_> {
    pub(super) fn pipelines(&mut self) {
        let history = self.history;
        let (mut first, mut pipelines, mut across, mut cut_short) = (0, 0, 0, 0);
        for ops in history.ops.chunk_by(|a, b| a.shares_pipeline_with(b)) {
            let is_strict = ops[0].mode == Mode::Strict;
            let mut failed: FxHashMap<Option<u16>, OpId> = FxHashMap::default();
            let mut found_full: FxHashMap<Option<u16>, OpId> = FxHashMap::default();
            let mut applied_in = FxHashSet::default();
            for (op, id) in ops.iter().zip(first..).filter(|(op, _)| op.writes()) {
                let slot = history.keys[op.key].slot;
                let scope = (!is_strict).then_some(slot);
                // As in Redis, a write that is refused for memory does not stop a later pop.
                let needs_room = is_strict || matches!(op.kind, Kind::Raise | Kind::Push);
                let hole = (failed.get(&scope)).or(found_full.get(&scope).filter(|_| needs_room));
                let may_be_late = !op.has_dripped_briefly && op.answered >= op.sent + ERROR_WAITS;
                let is_excused =
                    || op.is_dripped && !is_strict && (may_be_late || self.has_jumped_during(op));
                match (self.took_effect(op), hole.filter(|_| !is_excused())) {
                    (Some(false), None) if op.lacked_room => _ = found_full.insert(scope, id),
                    (Some(false), _) if !op.lacked_room => _ = failed.entry(scope).or_insert(id),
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
