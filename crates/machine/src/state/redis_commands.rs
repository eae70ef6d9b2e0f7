//! What Redis 7.0 makes of the commands that a shard lacks, or must treat apart.
//!
//! A script that calls a command which Redis would have run is rolled back. One that Redis would have
//! refused too gets an ordinary error. These lists tell the two apart, and so are part of what a log
//! means: a row must stay when a later level adds its command.

use bytes::Bytes;

/// A name, with its subcommand if it has one, and an arity as in [`keyspace::Command::arity`].
type Row = (&'static str, i32);

#[rustfmt::skip]
const RUN_IN_SCRIPTS: &[Row] = &[
    ("acl help", 2), ("asking", 1), ("client help", 2), ("cluster", -2), ("command", -1),
    ("config help", 2), ("dump", 2), ("function help", 2), ("geoadd", -5), ("geodist", -4),
    ("geohash", -2), ("geopos", -2), ("georadius", -6), ("georadius_ro", -6),
    ("georadiusbymember", -5), ("georadiusbymember_ro", -5), ("geosearch", -7),
    ("geosearchstore", -8), ("info", -1), ("lastsave", 1), ("latency help", 2), ("lolwut", -1),
    ("memory doctor", 2), ("memory help", 2), ("memory malloc-stats", 2), ("memory purge", 2),
    ("memory stats", 2), ("memory usage", -3), ("migrate", -6), ("module help", 2), ("move", 3),
    ("object encoding", 3), ("object freq", 3), ("object help", 2), ("object idletime", 3),
    ("object refcount", 3), ("pfadd", -2), ("pfcount", -2), ("pfdebug", 3), ("pfmerge", -2),
    ("pfselftest", 1), ("pubsub channels", -2), ("pubsub help", 2), ("pubsub numpat", 2),
    ("pubsub numsub", -2), ("pubsub shardchannels", -2), ("pubsub shardnumsub", -2),
    ("readonly", 1), ("readwrite", 1), ("restore", -4), ("restore-asking", -4), ("script help", 2),
    ("slowlog get", -2), ("slowlog help", 2), ("slowlog len", 2), ("slowlog reset", 2),
    ("swapdb", 3), ("xack", -4), ("xautoclaim", -6), ("xclaim", -6), ("xgroup create", -5),
    ("xgroup createconsumer", 5), ("xgroup delconsumer", 5), ("xgroup destroy", 4),
    ("xgroup help", 2), ("xgroup setid", -5), ("xinfo consumers", 4), ("xinfo groups", 3),
    ("xinfo help", 2), ("xinfo stream", -3), ("xpending", -3), ("xreadgroup", -7),
];

#[rustfmt::skip]
const FORBIDDEN_IN_SCRIPTS: &[Row] = &[
    ("acl", -2), ("auth", -2), ("bgrewriteaof", 1), ("bgsave", -1), ("blmove", 6), ("blpop", -3),
    ("brpop", -3), ("brpoplpush", 4), ("bzpopmax", -3), ("bzpopmin", -3), ("client", -2),
    ("cluster reset", -2), ("config", -2), ("debug", -2), ("discard", 1),
    ("eval", -3), ("eval_ro", -3), ("evalsha", -3),
    ("evalsha_ro", -3), ("exec", 1), ("failover", -1), ("fcall", -3), ("fcall_ro", -3),
    ("function", -2), ("hello", -1), ("latency", -2), ("module", -2), ("monitor", 1), ("multi", 1),
    ("psubscribe", -2), ("psync", -3), ("punsubscribe", -1), ("quit", -1), ("replconf", -1),
    ("replicaof", 3), ("reset", 1), ("role", 1), ("save", 1), ("script debug", 3),
    ("script exists", -3), ("script flush", -2), ("script kill", 2), ("script load", 3),
    ("shutdown", -1), ("slaveof", 3), ("ssubscribe", -2), ("subscribe", -2), ("sunsubscribe", -1),
    ("sync", 1), ("unsubscribe", -1), ("unwatch", 1), ("wait", 3), ("watch", -2),
];

/// The subcommands of the commands that have one row above for all of them.
#[rustfmt::skip]
const SUBCOMMANDS: &[(&str, &str)] = &[
    ("acl", "cat deluser dryrun genpass getuser help list load log save setuser users \
        whoami"),
    ("client", "caching getname getredir help id info kill list no-evict pause reply setname \
        tracking trackinginfo unblock unpause"),
    ("cluster", "addslots addslotsrange bumpepoch count-failure-reports countkeysinslot \
        delslots delslotsrange failover flushslots forget getkeysinslot help info \
        keyslot links meet myid nodes replicas replicate reset saveconfig \
        set-config-epoch setslot shards slaves slots"),
    ("config", "get help resetstat rewrite set"),
    ("function", "delete dump flush help kill list load restore stats"),
    ("latency", "doctor graph help histogram history latest reset"),
    ("module", "help list load loadex unload"),
];

/// What Redis does with a call, before it looks at any key.
#[derive(Clone, Copy, PartialEq)]
pub enum InRedis {
    /// It runs the command of this name, also in a script.
    Runs(&'static str),
    ForbiddenInScripts,
    WrongArity,
    /// Also the answer for a shard's ordinary commands, which have no rows here.
    Unknown,
}

impl InRedis {
    pub fn of(args: &[Bytes]) -> InRedis {
        let is_mistyped = |(name, verbs): &(&str, &str)| {
            let is_known =
                |arg: &Bytes| verbs.split(' ').any(|it| arg.eq_ignore_ascii_case(it.as_bytes()));
            is_named(args, name) && !args.get(1).is_none_or(is_known)
        };
        if SUBCOMMANDS.iter().any(is_mistyped) {
            return InRedis::Unknown;
        }
        let find = |rows: &[Row]| rows.iter().copied().find(|(name, _)| is_named(args, name));
        let forbidden = find(FORBIDDEN_IN_SCRIPTS);
        // A subcommand's row overrules that of its whole command.
        let runs =
            find(RUN_IN_SCRIPTS).filter(|row| forbidden.is_none_or(|it| it.0.len() < row.0.len()));
        match (runs, forbidden) {
            (Some((name, arity)), _) if keyspace::fits_arity(arity, args) => InRedis::Runs(name),
            (None, Some((_, arity))) if keyspace::fits_arity(arity, args) => {
                InRedis::ForbiddenInScripts
            }
            (None, None) => InRedis::Unknown,
            _ => InRedis::WrongArity,
        }
    }
}

/// A command that is given without its subcommand has the name of each, and the arity of none.
fn is_named(args: &[Bytes], name: &str) -> bool {
    name.as_bytes().first() == args[0].first().map(u8::to_ascii_lowercase).as_ref()
        && name.split(' ').zip(args).all(|(word, arg)| arg.eq_ignore_ascii_case(word.as_bytes()))
}
