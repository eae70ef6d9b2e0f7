//! A connection that threads may share is served again within a second of a heal.
//!
//! Such a connection is never idle, so whatever it is refused for must end by itself. It is neither strict nor held,
//! and sends nothing that blocks.

use std::collections::HashMap;
use std::time::Duration;

use super::contract::{end_of_rehearsal, end_of_slowing};
use super::crossings::{may_meet_hold, turn_of};
use super::excuses::Excuses;
use crate::system::history::{Answer, Ask, Call};
use crate::system::troubles::{AFTERMATH, Trouble};
use crate::system::{History, Plan, Verdict, promise};

const SERVED_WITHIN: Duration = Duration::from_secs(1);

/// After a failover a commit is slower, and a call may stand behind one that is sent again.
const ANSWER_WITHIN: Duration = Duration::from_millis(1500);

/// A node that starts, or whose clock was wrong, must first find the time and hear from every shard.
fn aftermath(trouble: Trouble) -> Duration {
    use Trouble::*;
    match trouble {
        Path(..) | Links(_) | Lag(_) | Slow(_) | Outbox(_) => SERVED_WITHIN,
        Away(_) | Clock(_) | Everywhere => AFTERMATH,
    }
}

pub fn check(history: &History, plan: &Plan, excuses: &Excuses) -> Verdict {
    let anywhere = history.troubles.felt_anywhere(aftermath);
    let may_queue =
        plan.paces_writes() || !plan.bandwidths.is_empty() || plan.max_queued_bytes < usize::MAX;
    let mut by_node = HashMap::new();
    let mut is_shared = Vec::from_iter(history.connections.iter().map(|it| it.hold.is_zero()));
    // By connection, when its last write that may have taken turns was answered. The commands behind that wait too.
    let mut turns_end = vec![Duration::ZERO; history.connections.len()];
    // And when its last refusal for its user's share was, or one behind that.
    let mut share_fences_end = turns_end.clone();
    for (id, call) in history.calls.iter().enumerate() {
        let taken_up = call.sent.max(turns_end[call.connection]);
        let last_turn = || turn_of(history, plan, excuses, call, taken_up.min(call.answered()));
        let may_take_turns = !call.ask.writes().is_empty() && may_meet_hold(&call.ask);
        if may_take_turns && call.answer.is_some() && taken_up < last_turn() {
            turns_end[call.connection] = call.answered();
        }
        is_shared[call.connection] &= may_share(&call.ask);
        if !is_shared[call.connection] || call.answer.is_none() || !history.had_faults_by(call.sent)
        {
            continue;
        }
        let (node, span) = (history.node_of(call), call.sent..call.answered());
        let here = by_node.entry(node).or_insert_with(|| history.troubles.felt_at(node, aftermath));
        let is_served = match &call.answer {
            Some((_, Answer::Error(text))) if is_failure(call) => {
                // Any failover may cut a pipeline that spans shards.
                let is_cut = ["have already taken effect", "an earlier write"]
                    .iter()
                    .any(|it| text.contains(it));
                let is_over_share = text.contains("work_share");
                let is_behind_share = call.sent < share_fences_end[call.connection];
                if is_over_share || is_cut && is_behind_share {
                    share_fences_end[call.connection] = span.end;
                }
                here.touch(span.clone())
                    || is_cut && anywhere.touch(span)
                    || plan.max_queued_bytes < usize::MAX && (is_cut || text.contains("overloaded"))
                    || plan.has_tight_share() && (is_over_share || is_cut && is_behind_share)
            }
            _ => {
                let began = || {
                    let turn = turn_of(history, plan, excuses, call, taken_up.min(span.end));
                    let put_off =
                        end_of_rehearsal(history, call).max(end_of_slowing(history, call));
                    turn.max(put_off).min(span.end)
                };
                may_queue || here.longest_calm(began()..span.end) <= ANSWER_WITHIN
            }
        };
        promise!("service after a heal", is_served, "{}", history.describe(id));
    }
    Ok(())
}

fn may_share(ask: &Ask) -> bool {
    let is_an_operators = matches!(ask, Ask::Setting(command) if command.starts_with("WB.MOVE"));
    ask.timeout().is_none() && !ask.begins_strict_pipeline() && !is_an_operators
}

fn is_failure(call: &Call) -> bool {
    matches!(call.error_code(), Some("TRYAGAIN" | "UNKNOWN"))
}
