//! `CONFIG SET notify-keyspace-events`, the one setting that a command can change. It holds for the whole cluster.

use bytes::Bytes;
use keyspace::{EventClasses, Merge};
use resp::{Args, Reply};
use wire::Op;

use super::call::{Call, Handled};
use crate::pipeline::plan::{Change, Finish, Plan, Work};
use crate::words::is;

pub const SETTING: &str = "notify-keyspace-events";

/// Whether a `CONFIG` only reads the setting, or gives the value that it has. Any user may do that, since libraries
/// do it as they start.
pub fn is_harmless(call: &Call, args: &[Bytes]) -> bool {
    match &args[1..] {
        [verb, name] => is(verb, "get") && is(name, SETTING),
        [verb, name, value] => {
            is(verb, "set")
                && is(name, SETTING)
                && call
                    .shards
                    .owners()
                    .event_classes()
                    .is_some_and(|it| EventClasses::parse(value) == Ok(it))
        }
        _ => false,
    }
}

/// Parts the arguments of a `CONFIG SET` into this setting's value and the other pairs.
pub fn split(pairs: &[Bytes]) -> Option<(&Bytes, Args)> {
    let at = 2 * pairs.as_chunks().0.iter().position(|[name, _]| is(name, SETTING))?;
    Some((&pairs[at + 1], pairs[..at].iter().chain(&pairs[at + 2..]).cloned().collect()))
}

/// Sends the value to every shard that is in reach. The others get it from those.
pub fn set(call: &Call, value: &[u8]) -> Handled {
    let EventClasses(classes) = EventClasses::parse(value).map_err(|reason| {
        Reply::error(format!(
            "ERR CONFIG SET failed (possibly related to argument '{SETTING}') - {reason}"
        ))
    })?;
    if call.profile.transaction.is_open() {
        return Err(Reply::error(format!("ERR '{SETTING}' cannot be changed inside MULTI")));
    }
    let is_out = |&shard: &cluster::ShardId| call.shards.get(shard).is_out(call.now);
    let map = call.shards.map();
    let has_some = !map.shards().all(|shard| is_out(&shard));
    let work = Work::Everywhere {
        op: Op::Notify(classes).encode(call.profile.protocol),
        merge: Merge::Ok,
        within: None,
        skipped: map.shards().filter(|shard| has_some && is_out(shard)).collect(),
        has_run: false,
        version: 0,
    };
    let plan = Plan { work, change: Some(Change::default()), ..Plan::default() };
    Ok(plan.finishing(Finish::Configure).into())
}
