//! How long things took. This is only reported, since a busy machine can slow anything. `lateness` judges the 1.5 s.

use serde::Serialize;

use crate::history::{History, Op, Outcome};
use crate::record::{MILLISECOND, Micros, SECOND, Window};

/// A write that cannot commit is to be answered within this.
pub const ANSWER_LIMIT: Micros = 1500 * MILLISECOND;
/// No pop elsewhere is to take longer when one node or region fails.
pub const POP_TARGET: Micros = 600 * MILLISECOND;
/// A rejoin's effects may show for this long after its node is back.
const AFTERMATH: Micros = SECOND;

#[derive(Debug, Serialize)]
pub struct Timings {
    pub faults: Vec<FaultTiming>,
    /// Outside all faults.
    pub calm: Pops,
    /// Writes under `WB.HOLD` that got `TRYAGAIN` or `UNKNOWN` all the same, and all such writes.
    pub held_failures: usize,
    pub held: usize,
}

#[derive(Debug, Serialize)]
pub struct FaultTiming {
    pub fault: String,
    pub at_seconds: f64,
    pub remark: String,
    /// The rest is measured only for a fault that overlaps no other.
    pub is_alone: bool,
    /// The pops at nodes that it did not strike, while it lasted.
    pub elsewhere: Pops,
    /// The pops at those nodes from its end until just after its own nodes were back.
    pub rejoin: Pops,
    /// The pops in both periods, on the shards that it did not strike.
    pub other_shards: Pops,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Pops {
    pub count: usize,
    pub failed: usize,
    pub slowest_micros: Micros,
}

impl Pops {
    fn of<'a>(pops: impl Iterator<Item = &'a Op>) -> Pops {
        pops.fold(Pops::default(), |sum, pop| Pops {
            count: sum.count + 1,
            failed: sum.failed + usize::from(!pop.is_done()),
            slowest_micros: sum.slowest_micros.max(pop.answered - pop.sent),
        })
    }
}

/// A plain pop with nothing ahead of it on its connection, whose client waited for the reply.
pub fn is_timed_pop(op: &Op) -> bool {
    let hung_up = op.got_no_reply && op.answered - op.sent < 10 * MILLISECOND;
    op.verb == "LPOP" && op.is_alone && !op.is_once && !hung_up
}

pub fn measure(history: &History) -> Timings {
    let pops: Vec<&Op> = history.ops.iter().filter(|op| is_timed_pop(op)).collect();
    let touches =
        |op: &Op, fault: &Window| op.answered > fault.began && op.sent < fault.ended + AFTERMATH;
    let is_calm = |op: &&Op| !history.faults.iter().any(|fault| touches(op, fault));
    let mut faults: Vec<_> = history.faults.iter().map(|f| time_fault(history, &pops, f)).collect();
    faults.sort_by(|a, b| a.at_seconds.total_cmp(&b.at_seconds));
    let held = history.ops.iter().filter(|op| op.writes() && op.mode.holds());
    let has_failed =
        |op: &&Op| !op.got_no_reply && matches!(op.outcome, Outcome::Refused | Outcome::Unknown);
    Timings {
        held_failures: held.clone().filter(has_failed).count(),
        held: held.count(),
        faults,
        calm: Pops::of(pops.iter().copied().filter(is_calm)),
    }
}

fn time_fault(history: &History, pops: &[&Op], fault: &Window) -> FaultTiming {
    let end = fault.ended + AFTERMATH;
    let overlaps = |other: &&Window| other.began < end && fault.began < other.ended + AFTERMATH;
    let is_alone = history.faults.iter().filter(overlaps).count() == 1;
    let elsewhere = pops.iter().copied().filter(|op| {
        is_alone
            && op.answered > fault.began
            && op.sent < end
            && !fault.nodes.contains(history.node(op))
    });
    let is_other_shard = |op: &&Op| fault.shard.is_some_and(|shard| !history.may_be_in(op, shard));
    FaultTiming {
        fault: format!("{} {}", fault.kind, fault.target),
        at_seconds: history.seconds(fault.began),
        remark: fault.remark.clone(),
        is_alone,
        rejoin: Pops::of(elsewhere.clone().filter(|op| op.sent >= fault.until)),
        other_shards: Pops::of(elsewhere.clone().filter(is_other_shard)),
        elsewhere: Pops::of(elsewhere.filter(|op| op.sent < fault.until)),
    }
}
