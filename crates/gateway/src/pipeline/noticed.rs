//! Tells from its shards' notices whether a command may meet a hold.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Database, ShardId};
use keyspace::{Command, Group};
use wire::Op;

use super::plan::Plan;
use crate::shards::{NoticedKeys, Shards};

/// `has` says whether a shard's notices cover a key.
#[inline]
pub(super) fn meets_notice(
    now: Duration,
    plan: &Plan,
    shards: &Shards,
    has: impl Fn(&NoticedKeys, &[u8]) -> bool,
) -> bool {
    let meets = |(part, shard): (usize, ShardId)| {
        let noticed = shards.get(shard).noticed_keys();
        !noticed.is_empty(now)
            && plan.work.op(part).is_some_and(|op| needs_any(plan, op, |key| has(noticed, key)))
    };
    match plan.work.only_shard(shards.map()) {
        Some(shard) => meets((0, shard)),
        None => plan.work.shards(shards.map()).enumerate().any(meets),
    }
}

#[inline]
pub(super) fn may_meet_hold(now: Duration, plan: &Plan, shards: &Shards) -> bool {
    meets_notice(now, plan, shards, |noticed, key| noticed.covers(key) || noticed.names(now, key))
}

/// Whether it may have to wait for the verdicts on a stream's jobs.
#[inline]
pub(super) fn may_meet_job_in_doubt(now: Duration, plan: &Plan, shards: &Shards) -> bool {
    meets_notice(now, plan, shards, |noticed, key| noticed.doubts_jobs_of(now, key))
        && !plan.has_only(|spec, _| spec.keeps_leases())
}

/// Whether it is a read of all keys that may meet a hold. In the log it would have the shard end all its holds first.
pub(super) fn would_bar_holds(now: Duration, plan: &Plan, shards: &Shards) -> bool {
    meets_notice(now, plan, shards, |_, _| false)
}

/// Whether the op needs a key for which `is_noticed` holds, or all of its shard's.
pub(super) fn needs_any(
    plan: &Plan,
    op: &Bytes,
    mut is_noticed: impl FnMut(&[u8]) -> bool,
) -> bool {
    let is_divided = Op::database_of(op) == Database::ZERO;
    if let Some([only]) = plan.change.as_ref().map(|it| &it.keys[..])
        && let Some(key) = Op::likely_key(op).filter(|it| wire::fingerprint(it) == *only)
    {
        return is_divided && is_noticed(key);
    }
    let Ok((decoded, _)) = Op::decode(op.clone()) else { return false };
    let mut is_noticed = |key: &Bytes| is_divided && is_noticed(key);
    let watches = if let Op::Transaction { watches, .. } = &decoded { &watches[..] } else { &[] };
    watches.iter().any(|it| is_noticed(&it.key))
        || decoded.commands().iter().any(|args| match keyspace::lookup(&args[0]) {
            Some(it) if it.scope.is_keyed() => it.keys(args).into_iter().any(&mut is_noticed),
            Some(it) if matches!(it.group, Group::Scripting | Group::PubSub) => false,
            Some(it) => is_divided || it.spans_databases,
            None => false,
        })
}

/// As [`may_meet_hold`], but a collection counts only if it has a notice of its own. It is hardly ever held, and no pop may wait in vain.
#[cold]
pub(super) fn must_be_awaited(now: Duration, plan: &Plan, shards: &Shards) -> bool {
    let (Some(shard), Some(op)) = (plan.work.only_shard(shards.map()), plan.decode()) else {
        return true;
    };
    let is_of_collections = |it: &&Command| !it.travels() && it.group != Group::Scripting;
    let collections = Vec::from_iter(op.commands().iter().flat_map(|args| {
        keyspace::lookup(&args[0])
            .filter(is_of_collections)
            .map(|it| it.keys(args))
            .unwrap_or_default()
    }));
    let collections = BTreeSet::from_iter(collections.into_iter().map(|it| &it[..]));
    let noticed = shards.get(shard).noticed_keys();
    meets_notice(now, plan, shards, |_, key| {
        noticed.names(now, key) || noticed.covers(key) && !collections.contains(key)
    })
}
