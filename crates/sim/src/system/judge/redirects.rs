//! What the cluster address tells its clients: when it may say `MOVED`, and what it advertises.
//!
//! That a redirected command is never applied is the [`model`](super::model)'s to find.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{SLOTS, slot_of};

use super::contract::{CUT_LASTS_MAX, has_lapsed, is_pipelined, was_stopped_waiting};
use super::model::Model;
use super::ownership::believed_owners;
use crate::system::history::{Answer, Ask, Call, CallId};
use crate::system::workload::large;
use crate::system::{History, Plan, Verdict, directory, promise};

/// A node that has cluster clients learns this soon that a home is down or takes no writes.
const NOTICE_WITHIN: Duration = Duration::from_secs(3);

/// With no fault, every gateway learns this soon that a slot has been taken.
const LEARNS_WITHIN: Duration = Duration::from_millis(500);

/// A redirect causes refusals for half a second, and a node knows only roughly when a command came.
const REDIRECT_LASTS: Duration = Duration::from_millis(750);

/// A node leaves a socket unread once this much of its input is waiting.
const BACKLOG_BYTES: usize = 64 << 10;

/// A write that is refused behind a redirect cuts its pipeline until its client has been idle for this long, at most.
const CUT_LASTS: Duration = Duration::from_millis(1250);

pub fn check(history: &History, model: &Model, plan: &Plan) -> Verdict {
    let mut strict_connections = BTreeSet::new();
    // The last redirected call and the failed writes, by connection and slot.
    let mut redirected: BTreeMap<(usize, u16), CallId> = BTreeMap::new();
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
            redirected.insert((call.connection, slot), id);
            let failures = is_write.then(|| failed.remove(&(call.connection, slot))).flatten();
            for earlier in failures.unwrap_or_default() {
                let is_fine = !is_pipelined(&history.calls[earlier], call)
                    || has_lapsed(history, model, earlier, call);
                let (first, second) = (|| history.describe(earlier), || history.describe(id));
                promise!("redirects behind failures", is_fine, "{} and then {}", first(), second());
            }
        } else if call.success().is_some() || model.is_sole(id) && model.effect_of(id).is_some() {
            for (_, &earlier) in
                redirected.range((call.connection, 0)..=(call.connection, u16::MAX))
            {
                let is_fine = !is_pipelined(&history.calls[earlier], call)
                    || kinship(history, model, &history.calls[earlier], call) < Kinship::Sure;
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

/// A polite stop is promised to fail no write, so once there has been one, a busy connection gets no more time than
/// an idle one. Bug 13 can break this. It is judged last, and so hides no other violation.
pub fn check_polite_stops(history: &History, model: &Model) -> Verdict {
    for (id, call) in history.calls.iter().enumerate().filter(|_| !history.has_faults) {
        let is_left_over = call.error_code() == Some("TRYAGAIN")
            && history.leaves.iter().any(|&(_, at)| at <= call.sent)
            && may_be_refused(history, model, id)
            && !may_be_refused_within(CUT_LASTS, history, model, id)
            && !was_stopped_waiting(history, id);
        promise!("short refusals in a polite stop", !is_left_over, "{}", history.describe(id));
    }
    Ok(())
}

/// Whether a redirect on the call's connection explains its refusal, with no fault. Either the call
/// closely followed the redirect, or it is in the cut behind a write that did.
pub fn may_be_refused(history: &History, model: &Model, id: CallId) -> bool {
    may_be_refused_within(CUT_LASTS_MAX, history, model, id)
}

/// The same, if no cut lasts for longer than `most`.
fn may_be_refused_within(most: Duration, history: &History, model: &Model, id: CallId) -> bool {
    let call = &history.calls[id];
    let earlier = || history.calls[..id].iter().rev().filter(|it| it.connection == call.connection);
    if is_behind_redirect(call) {
        let redirect = earlier()
            .find(|it| it.is_redirected() && kinship(history, model, it, call) > Kinship::None);
        let Some(redirect) = redirect else { return false };
        // That time stands still while the socket is left unread, as it may be behind a large value.
        let between = earlier().take_while(|&it| !std::ptr::eq(it, redirect));
        let large = Vec::from_iter(between.filter(|it| large::bytes_in(&it.ask) >= BACKLOG_BYTES));
        let follows = |call: &Call, since| call.sent.saturating_sub(since) < REDIRECT_LASTS;
        let since = large.iter().rfold(redirect.answered(), |since, it| {
            if follows(it, since) { since.max(it.answered()) } else { since }
        });
        return follows(call, since);
    }
    let slot = |call: &Call| call.ask.key().map(|key| slot_of(key.as_bytes()));
    // Once the cluster has shrunk to one shard, a script may touch every slot.
    let connection = history.connections[call.connection];
    let is_unconfined = |it: &Call| {
        model.is_script(&it.ask)
            && history
                .maps
                .had_one_owner((connection.node, connection.boot), it.sent..=it.answered())
    };
    // So a cut meets such a script, and its refusal then spreads the cut to all slots.
    let mut has_spread = is_unconfined(call);
    let cause = earlier().find(|it| {
        has_spread |= it.error_code() == Some("TRYAGAIN") && is_unconfined(it);
        is_behind_redirect(it) && (slot(it) == slot(call) || slot(it).is_some() && has_spread)
    });
    let Some(since) = cause.filter(|_| slot(call).is_some()).map(Call::answered) else {
        return false;
    };
    // A cut cannot end while input waits behind a blocking pop.
    let pops = earlier().filter(|it| it.ask.timeout().is_some());
    let blocked = pops.map(|it| it.answered().min(call.sent).saturating_sub(it.sent.max(since)));
    let later = earlier().take_while(|it| it.answered() >= since).collect::<Vec<_>>();
    let extend = |until: Duration, it: &&Call| {
        if it.sent < until + CUT_LASTS { until.max(it.answered()) } else { until }
    };
    let busy_until = later.iter().filter(|it| it.answer.is_some()).rfold(since, extend);
    call.sent < busy_until + CUT_LASTS
        && call.sent.saturating_sub(since) < most + blocked.sum::<Duration>()
}

fn is_behind_redirect(call: &Call) -> bool {
    matches!(&call.answer, Some((_, Answer::Error(text))) if text.contains("that got MOVED"))
}

/// Whether two calls were for one slot or one shard. That can be unsure while one of them moves.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Kinship {
    None,
    Unsure,
    Sure,
}

/// Compares the key of a redirected call with those of a later one. The id of a `WB.ONCE` is no key.
fn kinship(history: &History, model: &Model, redirected: &Call, later: &Call) -> Kinship {
    let text = match &later.ask {
        Ask::Once(_, command) => command.clone(),
        ask => ask.commands().join(" "),
    };
    let Some(first) = redirected.ask.first_key() else { return Kinship::None };
    let owners = |key| believed_owners(history, model, redirected, key, later.answered());
    let compare = |key| match (owners(first), owners(key)) {
        _ if model.slot_of(first) == model.slot_of(key) => Kinship::Sure,
        (ours, theirs) if ours.is_disjoint(&theirs) => Kinship::None,
        (ours, theirs) if ours.len() == 1 && ours == theirs => Kinship::Sure,
        _ => Kinship::Unsure,
    };
    let keys = text.split(' ').filter(|word| word.starts_with('{'));
    keys.map(compare).max().unwrap_or(Kinship::None)
}

/// A redirect names the key's home, and comes from another node. So there can be no second one, unless
/// the slot has moved.
fn check_target(history: &History, model: &Model, plan: &Plan, id: CallId, key: &str) -> Verdict {
    let (call, described) = (&history.calls[id], || history.describe(id));
    let connection = history.connections[call.connection];
    let mut ahead = history.calls[..id].iter().filter(|it| it.connection == call.connection);
    let must_stay = match call.ask {
        Ask::Once(..) => {
            !ahead.any(|it| it.is_redirected() && kinship(history, model, it, call) > Kinship::None)
        }
        Ask::Transaction { guard: Some(_), .. } => true,
        _ => false,
    };
    promise!("redirects", connection.is_cluster && !must_stay, "it must stay: {}", described());
    let (slot, region) = (slot_of(key.as_bytes()), plan.region(connection.node));
    let owners = believed_owners(history, model, call, key, call.answered());
    let is_named = |&shard: &usize| {
        // Any node of a region is the home of a shard that has no replica there.
        let home = plan.host_in(shard, region).unwrap_or(connection.node);
        // The reply names the home as of when it leaves, and the slot may have come here by then.
        (home != connection.node || owners.len() > 1)
            && model.ownership.has_owned(shard, slot)
            && directory::redirect_of(call) == Some((slot, home))
    };
    // One node may host several of the slot's owners, and then any of them can have been meant.
    let mut shards = Vec::from_iter(owners.iter().copied().filter(is_named));
    promise!("redirects", !shards.is_empty(), "not its home: {}", described());

    let (learned, until) = (call.sent.saturating_sub(LEARNS_WITHIN), call.answered());
    shards.retain(|&it| history.has_faults || !history.maps.had_lost(it, slot, learned, until));
    promise!("redirects", !shards.is_empty(), "no longer its home: {}", described());

    let since = call.sent.saturating_sub(NOTICE_WITHIN);
    let was_watching = connection.opened <= since
        && !history.pauses.iter().any(|it| it.0 == connection.node && it.1 < until && since < it.2);
    let was_out = |&shard: &usize| {
        let closures =
            plan.host_in(shard, region).and_then(|it| history.closures.get(&(shard, it)));
        let mut closures = closures.into_iter().flatten();
        closures.any(|&(from, to)| from <= since && until <= to)
    };
    let is_wrong = was_watching && shards.iter().all(was_out);
    promise!("redirects", !is_wrong, "its home has long been out: {}", described());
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
