//! `INFO`, `CONFIG` and `TIME`: what clients and monitoring tools ask about a server.

use std::fmt::Write;

use bytes::Bytes;
use keyspace::glob_matches;
use resp::Reply;

use super::call::{Call, Handled};
use super::login::authorize;
use super::notifications;
use crate::node::slowlog;
use crate::words::{help, is, misused};

/// The newest Redis all of whose data types we have. Clients choose their commands by it.
pub const REDIS_VERSION: &str = "7.4.0";

const SECTIONS: [&str; 12] = [
    "Server",
    "Clients",
    "Memory",
    "Persistence",
    "Stats",
    "Replication",
    "CPU",
    "Commandstats",
    "Errorstats",
    "Latencystats",
    "Cluster",
    "Keyspace",
];

/// As in Redis, these long ones come only if they are named, or with `ALL`.
const LONG_SECTIONS: [&str; 2] = ["Commandstats", "Latencystats"];

pub fn info(call: &mut Call, args: &[Bytes]) -> Handled {
    let is_asked = |name| args[1..].iter().any(|word| is(word, name));
    let wants_all = ["all", "everything"].into_iter().any(is_asked);
    let wants_default = args.len() == 1 || is_asked("default");
    let is_wanted = |name: &&'static str| {
        wants_all || wants_default && !LONG_SECTIONS.contains(name) || is_asked(name)
    };
    let extra =
        call.server.node_info.iter().map(|(name, _)| *name).filter(|it| !SECTIONS.contains(it));
    let mut text = String::new();
    for section in SECTIONS.into_iter().chain(extra).filter(is_wanted) {
        let gap = if text.is_empty() { "" } else { "\r\n" };
        _ = write!(text, "{gap}# {section}\r\n");
        let given = call.server.node_info.iter().filter(|(name, _)| *name == section);
        let given: Vec<_> = given.flat_map(|(_, fields)| fields).collect();
        for (name, value) in own_fields(section, call) {
            if given.iter().all(|(other, _)| other != name) {
                _ = write!(text, "{name}:{value}\r\n");
            }
        }
        // Another user's script can make a code of any name or value.
        let shows_codes = section == "Errorstats" && call.profile.permissions.is_none();
        for (code, count) in call.server.errors.by_code().filter(|_| shows_codes) {
            _ = write!(text, "errorstat_{code}:count={count}\r\n");
        }
        match section {
            "Commandstats" => call.server.calls.write_commandstats(&mut text),
            "Latencystats" => call.server.calls.write_latencystats(&mut text),
            _ => {}
        }
        given.iter().for_each(|(name, value)| _ = write!(text, "{name}:{value}\r\n"));
    }
    Ok(Reply::Verbatim(text.into()).into())
}

/// Every node calls itself a master that is not loading. To a client that is the truth: it may send
/// any command here, and must not wait or look for a primary.
fn own_fields(section: &str, call: &Call) -> Vec<(&'static str, String)> {
    let stats = &call.server.stats;
    let [tracking_clients, tracked_keys, tracked_prefixes] = call.server.tracking.counts();
    let fields: &[(_, &dyn ToString)] = match section {
        "Server" => &[
            ("redis_version", &REDIS_VERSION),
            ("redis_mode", &call.profile.entrance.mode()),
            ("waybill_version", &env!("CARGO_PKG_VERSION")),
            ("waybill_node", &call.server.config.name),
        ],
        "Clients" => &[
            ("connected_clients", &stats.clients),
            ("blocked_clients", &stats.usage.blocked_clients),
            ("gateways", &(1 + call.readers.count())),
            ("lent_clients", &call.readers.lent()),
            ("tracking_clients", &tracking_clients),
            ("pubsub_clients", &call.pubsub.subscribers()),
            ("pubsub_backlog_bytes", &call.pubsub.backlog_bytes()),
            ("queued_command_bytes", &stats.usage.queued_bytes),
            ("held_write_bytes", &stats.usage.held_bytes),
            ("unread_reply_bytes", &stats.usage.output_bytes),
        ],
        "Memory" => &[
            // Queue libraries ask this to learn whether their jobs are safe, as they are beside cache keys.
            ("maxmemory_policy", &"noeviction"),
            ("evicts_cache_keys", &u8::from(!call.server.config.cache_keys.is_empty())),
            ("number_of_cached_scripts", &call.shards.scripts().count()),
        ],
        "Persistence" => &[("loading", &0), ("aof_enabled", &1)],
        "Stats" => &[
            ("total_connections_received", &stats.connections),
            ("total_commands_processed", &stats.commands),
            ("total_error_replies", &call.server.errors.total()),
            ("keyspace_hits", &0),
            ("keyspace_misses", &0),
            ("expired_keys", &0),
            ("evicted_keys", &0),
            ("tracking_total_keys", &tracked_keys),
            ("tracking_total_prefixes", &tracked_prefixes),
            ("refused_commands", &stats.refused),
            ("unknown_outcomes", &stats.unknown),
            ("hang_ups_on_held_writes", &stats.held_hang_ups.count()),
            ("failed_kept_pushes", &stats.failed_kept_pushes.count()),
            ("redirected_commands", &0),
            ("forwarded_cluster_commands", &stats.forwarded),
            ("client_loans", &stats.loans),
            ("batch_resends", &stats.resends),
        ],
        "Replication" => &[("role", &"master"), ("connected_slaves", &0)],
        "Cluster" => &[
            ("cluster_enabled", &u8::from(call.profile.entrance.is_cluster())),
            ("waybill_shards", &call.shards.map().shard_count()),
        ],
        _ => &[],
    };
    fields.iter().map(|(name, value)| (*name, value.to_string())).collect()
}

pub fn config(call: &mut Call, args: &[Bytes]) -> Handled {
    const VERBS: &[&str] = &["GET pattern [pattern ...]", "SET name value", "RESETSTAT"];
    if !call.shards.owners().is_informed() && args.iter().any(|it| is(it, notifications::SETTING)) {
        // Not `TRYAGAIN`, for the same reason as in `time`.
        return Err(Reply::error("ERR this node has not yet learnt that setting from a replica"));
    }
    if let Err(refusal) = authorize(call.profile, &args[0], Some(::cluster::Role::Admin)) {
        if !notifications::is_harmless(call, args) {
            return Err(refusal);
        } else if is(&args[1], "set") {
            return Ok(Reply::OK.into());
        }
    }
    if is(&args[1], "set")
        && let Some((classes, others)) = notifications::split(&args[2..])
        && (others.is_empty() || changes_nothing(call, &others))
    {
        return notifications::set(call, classes);
    }
    match &args[1..] {
        [verb, patterns @ ..] if is(verb, "get") && !patterns.is_empty() => {
            let found = settings(call).into_iter().filter(|(name, _)| is_named(name, patterns));
            let found = found.map(|(name, value)| (Reply::bulk(name), Reply::bulk(value)));
            Ok(Reply::Map(found.collect()).into())
        }
        [verb, pairs @ ..] if is(verb, "set") && changes_nothing(call, pairs) => {
            Ok(Reply::OK.into())
        }
        [verb, ..] if is(verb, "set") || is(verb, "rewrite") => {
            Err(Reply::error("ERR settings cannot be changed by command; edit the cluster file"))
        }
        // The other counters are also metrics, which must never fall.
        [verb] if is(verb, "resetstat") => {
            call.server.errors = Default::default();
            call.server.calls.reset();
            Ok(Reply::OK.into())
        }
        [verb] if is(verb, "help") => Ok(help("CONFIG", VERBS).into()),
        _ => Err(misused(args, VERBS)),
    }
}

/// Whether one of the patterns of a `CONFIG` matches the setting.
pub fn is_named(setting: &str, patterns: &[Bytes]) -> bool {
    let mut patterns =
        patterns.iter().take(1024).map(|it| it[..it.len().min(256)].to_ascii_lowercase());
    patterns.any(|pattern| glob_matches(&pattern, setting.as_bytes()))
}

/// Redis's settings that only tell it how to lay out values in memory, or how soon to answer `BUSY`
/// during a script. Setting one does nothing here, where there is no such layout or reply.
/// `CONFIG GET` does not list them, since they have no value.
const HINTS: &[&str] = &[
    "busy-reply-threshold",
    "hash-max-listpack-entries",
    "hash-max-listpack-value",
    "hash-max-ziplist-entries",
    "hash-max-ziplist-value",
    "list-compress-depth",
    "list-max-listpack-size",
    "list-max-ziplist-size",
    "lua-time-limit",
    "set-max-intset-entries",
    "stream-node-max-bytes",
    "stream-node-max-entries",
    "zset-max-listpack-entries",
    "zset-max-listpack-value",
    "zset-max-ziplist-entries",
    "zset-max-ziplist-value",
];

/// Whether a `CONFIG SET` gives only hints, and values that the settings already have.
fn changes_nothing(call: &Call, pairs: &[Bytes]) -> bool {
    let settings = settings(call);
    let is_idle = |[name, value]: &[Bytes; 2]| {
        HINTS.iter().any(|hint| is(name, hint))
            || settings.iter().any(|(setting, current)| is(name, setting) && is(value, current))
    };
    matches!(pairs.as_chunks(), (pairs @ [_, ..], []) if pairs.iter().all(is_idle))
}

/// Redis's settings that have a true answer here.
fn settings(call: &Call) -> Vec<(&'static str, String)> {
    let (config, classes) = (&call.server.config, call.shards.owners().event_classes());
    let fields: [(_, &dyn ToString); _] = [
        ("appendfsync", &"always"),
        ("appendonly", &"yes"),
        ("client-query-buffer-limit", &config.limits.max_request_bytes),
        ("cluster-enabled", &if call.profile.entrance.is_cluster() { "yes" } else { "no" }),
        ("databases", &::cluster::DATABASES),
        ("maxclients", &config.max_clients),
        ("maxmemory", &config.max_memory),
        ("maxmemory-policy", &"noeviction"),
        (notifications::SETTING, &classes.unwrap_or(keyspace::EventClasses(0))),
        ("proto-max-bulk-len", &config.limits.max_bulk_bytes),
        ("save", &""),
        ("slowlog-log-slower-than", &config.slow_after.as_micros()),
        ("slowlog-max-len", &slowlog::MAX_RECORDS),
        ("timeout", &0),
    ];
    let known = fields.iter().filter(|it| classes.is_some() || it.0 != notifications::SETTING);
    known.map(|(name, value)| (*name, value.to_string())).collect()
}

/// The date by the cluster's calendar, rather than by this machine's wall clock.
pub fn time(call: &mut Call, _: &[Bytes]) -> Handled {
    // Not `TRYAGAIN`, on which some clients would repeat the writes of a pipeline or transaction.
    let unknown = Reply::error("ERR this node has not yet learnt the time from a replica");
    let micros = call.shards.time_of_day(call.now).ok_or(unknown)?.nanos() / 1000;
    let parts = [micros / 1_000_000, micros % 1_000_000];
    Ok(Reply::Array(parts.map(|part| Reply::bulk(part.to_string())).into()).into())
}
