//! What the cluster address tells its clients: when it may say `MOVED`, and what it advertises.
//!
//! That a redirected command is never applied is the [`model`](super::model)'s to find.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{SLOTS, slot_of};

use super::contract::{has_lapsed, is_pipelined};
use super::model::Model;
use crate::system::history::{Answer, Ask, Call, CallId};
use crate::system::{History, Plan, Verdict, directory, promise};

/// A node that has cluster clients learns this soon that a home is down or takes no writes.
const NOTICE_WITHIN: Duration = Duration::from_secs(3);

/// A redirect causes refusals for half a second, and a node knows only roughly when a command came.
const REDIRECT_LASTS: Duration = Duration::from_millis(750);

/// A refused write cuts its pipeline for a second.
const CUT_LASTS: Duration = Duration::from_millis(1250);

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
            check_target(history, model, plan, id, key)?;
            redirected.insert((call.connection, plan.group_of(key)), id);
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

/// Whether a redirect on the call's connection explains its refusal, with no fault. Either the call
/// closely followed the redirect, or it is in the cut behind a write that did.
pub fn may_be_refused(history: &History, plan: &Plan, id: CallId) -> bool {
    let call = &history.calls[id];
    let earlier = || history.calls[..id].iter().rev().filter(|it| it.connection == call.connection);
    if is_behind_redirect(call) {
        let shards = shards_of(call, plan);
        let is_in_shard = |key| plan.moves_slots || shards.contains(&plan.shard_of(key));
        let redirect =
            earlier().find(|it| it.is_redirected() && it.ask.first_key().is_some_and(is_in_shard));
        return redirect.is_some_and(|it| call.sent.saturating_sub(it.answered()) < REDIRECT_LASTS);
    }
    let slot = |call: &Call| call.ask.key().map(|key| slot_of(key.as_bytes()));
    let cause = earlier().find(|it| is_behind_redirect(it) && slot(it) == slot(call));
    let Some(since) = cause.filter(|_| slot(call).is_some()).map(Call::answered) else {
        return false;
    };
    // A cut cannot end while input waits behind a blocking pop.
    let pops = earlier().filter(|it| it.ask.timeout().is_some());
    let blocked = pops.map(|it| it.answered().min(call.sent).saturating_sub(it.sent.max(since)));
    call.sent.saturating_sub(since) < CUT_LASTS + blocked.sum()
}

fn is_behind_redirect(call: &Call) -> bool {
    matches!(&call.answer, Some((_, Answer::Error(text))) if text.contains("that got MOVED"))
}

/// The shards of the keys that it names. The id of a `WB.ONCE` is no key.
fn shards_of(call: &Call, plan: &Plan) -> BTreeSet<usize> {
    let text = match &call.ask {
        Ask::Once(_, command) => command.clone(),
        ask => ask.commands().join(" "),
    };
    text.split(' ').filter(|word| word.starts_with('{')).map(|key| plan.group_of(key)).collect()
}

/// A redirect names the key's home, and comes from another node. So there can be no second one.
fn check_target(history: &History, model: &Model, plan: &Plan, id: CallId, key: &str) -> Verdict {
    let (call, described) = (&history.calls[id], || history.describe(id));
    let connection = history.connections[call.connection];
    let must_stay = matches!(call.ask, Ask::Once(..) | Ask::Transaction { guard: Some(_), .. });
    promise!("redirects", connection.is_cluster && !must_stay, "it must stay: {}", described());
    if plan.moves_slots {
        let (slot, region) = (slot_of(key.as_bytes()), plan.region(connection.node));
        let mut owners = (0..plan.shards).filter(|&shard| model.ownership.has_owned(shard, slot));
        let is_home =
            owners.any(|it| directory::redirect_of(call) == Some((slot, plan.host(it, region))));
        promise!("redirects", is_home, "it was never its home: {}", described());
        return Ok(());
    }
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
