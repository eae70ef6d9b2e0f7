//! What the cluster address tells its clients: when it may say `MOVED`, and what it advertises.
//!
//! That a redirected command is never applied is the [`model`](super::model)'s to find.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{SLOTS, slot_of};

use super::contract::{has_lapsed, is_pipelined};
use super::model::Model;
use crate::system::history::{Ask, Call, CallId};
use crate::system::{History, Plan, Verdict, directory, promise};

/// A node that has cluster clients learns this soon that a home is down or takes no writes.
const NOTICE_WITHIN: Duration = Duration::from_secs(3);

/// A refusal can follow a redirect by half a second, and then cuts its pipeline for a second.
const REFUSALS_LAST: Duration = Duration::from_secs(2);

pub fn check(history: &History, model: &Model, plan: &Plan) -> Verdict {
    let mut strict_connections = BTreeSet::new();
    // The last redirected call by connection and shard, and the failed writes by connection and slot.
    let mut redirected: BTreeMap<(usize, usize), CallId> = BTreeMap::new();
    let mut failed: BTreeMap<(usize, u16), Vec<CallId>> = BTreeMap::new();
    for (id, call) in history.calls.iter().enumerate() {
        check_map(history, plan, id)?;
        if call.ask.begins_strict_pipeline() {
            strict_connections.insert(call.connection);
        }
        let Some(key) = call.ask.first_key() else { continue };
        let (slot, is_write) = (slot_of(key.as_bytes()), !call.ask.writes().is_empty());
        if call.is_redirected() {
            let is_strict = strict_connections.contains(&call.connection);
            promise!("redirects", !is_strict, "it is strict: {}", history.describe(id));
            check_target(history, plan, id, key)?;
            redirected.insert((call.connection, plan.shard_of(key)), id);
            let failures = is_write.then(|| failed.remove(&(call.connection, slot))).flatten();
            for earlier in failures.unwrap_or_default() {
                let is_fine = !is_pipelined(&history.calls[earlier], call)
                    || has_lapsed(history, earlier, call);
                let (first, second) = (|| history.describe(earlier), || history.describe(id));
                promise!("redirects behind failures", is_fine, "{} and then {}", first(), second());
            }
        } else if call.success().is_some() || model.is_sole(id) && model.effect_of(id).is_some() {
            for shard in shards_of(call, plan) {
                let Some(&earlier) = redirected.get(&(call.connection, shard)) else { continue };
                let is_fine = !is_pipelined(&history.calls[earlier], call);
                let (first, second) = (|| history.describe(earlier), || history.describe(id));
                promise!("redirects in order", is_fine, "{} is passed by {}", first(), second());
            }
        }
        if is_write && matches!(call.error_code(), Some("TRYAGAIN" | "UNKNOWN")) {
            failed.entry((call.connection, slot)).or_default().push(id);
        }
    }
    Ok(())
}

/// Whether a recent redirect on the call's connection explains its refusal, with no fault.
pub fn may_be_refused(history: &History, plan: &Plan, id: CallId) -> bool {
    let call = &history.calls[id];
    let is_recent = |earlier: &&Call| {
        earlier.connection == call.connection
            && earlier.is_redirected()
            && earlier.answer.as_ref().is_some_and(|(at, _)| call.sent < *at + REFUSALS_LAST)
    };
    let recent = history.calls[..id].iter().rev().filter(is_recent);
    let shards = shards_of(call, plan);
    recent.filter_map(|it| it.ask.first_key()).any(|key| shards.contains(&plan.shard_of(key)))
}

/// The shards of the keys that it names. The id of a `WB.ONCE` is no key.
fn shards_of(call: &Call, plan: &Plan) -> BTreeSet<usize> {
    let text = match &call.ask {
        Ask::Once(_, command) => command.clone(),
        ask => ask.commands().join(" "),
    };
    text.split(' ').filter(|word| word.starts_with('{')).map(|key| plan.shard_of(key)).collect()
}

/// A redirect names the key's home, and comes from another node. So there can be no second one.
fn check_target(history: &History, plan: &Plan, id: CallId, key: &str) -> Verdict {
    let (call, described) = (&history.calls[id], || history.describe(id));
    let connection = history.connections[call.connection];
    let must_stay = matches!(call.ask, Ask::Once(..) | Ask::Transaction { guard: Some(_), .. });
    promise!("redirects", connection.is_cluster && !must_stay, "it must stay: {}", described());
    let shard = plan.shard_of(key);
    let home = plan.host(shard, plan.region(connection.node));
    let is_home = directory::redirect_of(call) == Some((slot_of(key.as_bytes()), home));
    promise!("redirects", is_home && home != connection.node, "not its home: {}", described());

    let (since, until) = (call.sent.saturating_sub(NOTICE_WITHIN), call.answered());
    let was_watching = connection.opened <= since
        && !history.pauses.iter().any(|it| it.0 == connection.node && it.1 < until && since < it.2);
    let mut closures = history.closures.get(&(shard, home)).into_iter().flatten();
    let was_out = closures.any(|&(from, to)| from <= since && until <= to);
    promise!(
        "redirects",
        !(was_watching && was_out),
        "its home has long been out: {}",
        described()
    );
    Ok(())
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
