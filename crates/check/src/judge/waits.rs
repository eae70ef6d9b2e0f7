//! Commands that must not give up early: blocking pops, and writes under `WB.HOLD`.

use rustc_hash::FxHashMap;

use super::timing::ANSWER_LIMIT;
use super::{Judge, Promise, ROUNDING};
use crate::Kind;
use crate::history::{Op, Outcome};
use crate::record::{HOLD, MILLISECOND, Micros, Mode, Window};

/// A write that could not be sent until this long before the end of its hold is refused.
const LAST_COMMIT: Micros = 400 * MILLISECOND;

/// The faults under which a node may refuse a held write: it is stopping.
const ENDS_HOLDS: [Kind; 3] = [Kind::Stop, Kind::StopRegion, Kind::Replace];

impl Judge<'_> {
    /// Whether a fault may have made its node's timers fire early.
    pub(super) fn has_jumped_during(&self, op: &Op) -> bool {
        let jumps = |fault: &Window| {
            fault.nodes.contains(self.history.node(op))
                && [Kind::ClockMonotonic, Kind::ClockNudge].iter().any(|it| it.name() == fault.kind)
        };
        self.overlaps(op.sent, op.answered, jumps)
    }

    pub(super) fn blocking_pops(&mut self) {
        let history = self.history;
        for (id, op) in history.ops.iter().enumerate() {
            let is_nil = op.is_done() && op.value == 0 && !op.is_once;
            let is_early = op.answered + ROUNDING < op.sent + Micros::from(op.timeout_micros);
            if is_nil && is_early && !self.has_jumped_during(op) {
                let describe = || format!("{} did not wait for its timeout", history.describe(id));
                self.verdicts.breach(Promise::Linearizable, describe);
            }
        }
    }

    /// A fault may cut a held pipeline short only if it spans shards and is not strict.
    pub(super) fn holds(&mut self) {
        let history = self.history;
        if !history.knows_faults || history.ops.iter().all(|op| !op.mode.holds()) {
            return;
        }
        // By connection and slot: when a write last failed for a reason of its own.
        let mut causes: FxHashMap<_, Micros> = FxHashMap::default();
        let place = |op: &Op| (op.connection(), history.keys[op.key].slot);
        let (mut next, mut waited) = (0, 0);
        for ops in history.ops.chunk_by(|a, b| a.shares_pipeline_with(b)) {
            let (first, id) = (&ops[0], next);
            next += ops.len();
            let has_failed = |op: &Op| op.writes() && !op.is_done();
            let own = ops.iter().filter(|op| has_failed(op) && !op.is_behind_failure);
            causes.extend(own.map(|op| (place(op), op.answered)));
            // Such a refusal keeps a pipeline from having a hole.
            let is_consequence = |op: &Op| {
                let is_recent = |cause: &Micros| op.sent <= *cause;
                op.mode == Mode::Held
                    && op.is_behind_failure
                    && causes.get(&place(op)).is_some_and(is_recent)
            };
            let failure = ops.iter().position(|op| has_failed(op) && !is_consequence(op));
            let must_wait = match first.mode {
                Mode::Held => ops.iter().all(|op| history.shard(op) == history.shard(first)),
                mode => mode == Mode::Strict,
            };
            match failure.filter(|_| must_wait) {
                Some(at) if self.gave_up_early(&ops[at]) => {
                    self.verdicts.breach(Promise::Hold, || {
                        format!("{} failed before its hold was over", history.describe(id + at))
                    })
                }
                None if must_wait && first.writes() && first.timeout_micros == 0 => {
                    waited +=
                        usize::from(first.is_done() && first.answered - first.sent > ANSWER_LIMIT);
                }
                _ => {}
            }
        }
        self.verdicts.saw(Promise::Hold, waited, "pipelines that waited over 1.5 s", 0);
    }

    fn gave_up_early(&self, op: &Op) -> bool {
        let is_excuse = |fault: &Window| {
            fault.nodes.contains(self.history.node(op))
                && ENDS_HOLDS.iter().any(|kind| kind.name() == fault.kind)
        };
        let spared = if op.outcome == Outcome::Refused { LAST_COMMIT } else { 0 };
        !op.got_no_reply
            && op.outcome != Outcome::Full
            && op.answered - op.sent + spared < HOLD
            && !self.overlaps(op.sent, op.answered, is_excuse)
    }
}
