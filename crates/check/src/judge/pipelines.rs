//! A fault cuts a pipeline short and leaves no hole: in one slot, or anywhere if it is strict.
//!
//! Nothing applies behind a first reply that invites a client to send the whole pipeline again.
//! The order within a pipeline is judged with the versions, the queues and the graph.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Judge, Promise};
use crate::history::{Kind, Op, OpId, Outcome};
use crate::record::{Micros, Mode, SECOND};

/// Refusals end at a pause, so many microseconds after the error that began them.
const REFUSALS_END: Range<Micros> = 10 * SECOND..23 * SECOND;

/// What a node can have seen of one connection.
#[derive(Default)]
struct Connection {
    /// It has sent several writes at once.
    has_pipelined: bool,
    /// For each of its failed writes, from when it was sent until it was answered.
    failures: Vec<Range<Micros>>,
}

impl Connection {
    /// Whether no node could tell this write, which was sent by itself, from a client's next request.
    fn may_begin_anew(&self, op: &Op) -> bool {
        let may_have_ended = |failure: &Range<Micros>| {
            failure.start + REFUSALS_END.start <= op.answered
                && op.sent < failure.end + REFUSALS_END.end
        };
        !self.has_pipelined || self.failures.iter().any(may_have_ended)
    }
}

impl Judge<'_> {
    pub(super) fn pipelines(&mut self) {
        let history = self.history;
        let (mut first, mut pipelines, mut across, mut cut_short) = (0, 0, 0, 0);
        let mut connections: FxHashMap<(u32, Micros), Connection> = FxHashMap::default();
        for ops in history.ops.chunk_by(|a, b| a.shares_pipeline_with(b)) {
            let is_strict = ops[0].mode == Mode::Strict;
            let connection = connections.entry((ops[0].client, ops[0].opened)).or_default();
            let mut failed: FxHashMap<Option<u16>, OpId> = FxHashMap::default();
            let mut found_full: FxHashMap<Option<u16>, OpId> = FxHashMap::default();
            let mut applied_in = FxHashSet::default();
            for (op, id) in ops.iter().zip(first..).filter(|(op, _)| op.writes()) {
                let slot = history.keys[op.key].slot;
                let scope = (!is_strict).then_some(slot);
                // A node answers for the writes that have arrived, and a dripped one may not have.
                let is_invited = ops[0].invites_resend && !is_strict && !op.is_dripped;
                let invitation = is_invited.then_some(&first);
                // As in Redis, a write that is refused for memory does not stop a later pop.
                let needs_room = is_strict || matches!(op.kind, Kind::Raise | Kind::Push);
                let hole = (failed.get(&scope))
                    .or(found_full.get(&scope).filter(|_| needs_room))
                    .or(invitation.filter(|_| id > first));
                let is_excused = || op.is_dripped && !is_strict && connection.may_begin_anew(op);
                match (self.took_effect(op), hole.filter(|_| !is_excused())) {
                    (Some(false), None) if op.outcome == Outcome::Full => {
                        _ = found_full.insert(scope, id)
                    }
                    (Some(false), _) if op.outcome != Outcome::Full => {
                        _ = failed.entry(scope).or_insert(id)
                    }
                    (Some(true), None) => _ = applied_in.insert(slot),
                    (Some(true), Some(&hole)) => self.verdicts.breach(Promise::Pipelines, || {
                        let [later, hole] = [id, hole].map(|op| history.describe(op));
                        format!("{later} was applied, but not the earlier {hole}")
                    }),
                    _ => {}
                }
                if op.outcome != Outcome::Done {
                    connection.failures.push(op.sent..op.answered);
                }
            }
            let writes = ops.iter().filter(|op| op.writes()).count();
            connection.has_pipelined |= writes > 1 && !ops[0].is_dripped;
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
