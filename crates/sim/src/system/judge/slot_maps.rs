//! What the cluster address advertises.

use cluster::SLOTS;

use crate::system::history::CallId;
use crate::system::{History, Plan, Verdict, directory, promise};

pub fn check(history: &History, plan: &Plan) -> Verdict {
    (0..history.calls.len()).try_for_each(|id| check_map(history, plan, id))
}

/// `CLUSTER SLOTS` names each slot once, at a node of the same region.
fn check_map(history: &History, plan: &Plan, id: CallId) -> Verdict {
    let call = &history.calls[id];
    if !directory::asks_for_ranges(call) || call.answer.is_none() {
        return Ok(());
    }
    let region = plan.region(history.node_of(call));
    let mut next = 0;
    for (slots, node) in directory::ranges_of(call).unwrap_or_default() {
        let is_sound = slots.start == next && !slots.is_empty() && plan.region(node) == region;
        promise!("slot maps", is_sound, "{slots:?} in {}", history.describe(id));
        next = slots.end;
    }
    promise!("slot maps", usize::from(next) == SLOTS, "it ends early: {}", history.describe(id));
    Ok(())
}
