//! What Redis 8.8 or Valkey 9.1 runs in a script or transaction, and Redis 7.0 does not.
//!
//! A request that was written for those servers counts on such a call, so it is rolled back if the
//! call fails here. The lists are the differences between the servers' replies to `COMMAND` and
//! `COMMAND DOCS`. Like [those for 7.0](super::redis_commands), they are part of what a log means.

use bytes::Bytes;
use keyspace::errors::error as error_of;
use keyspace::{Excess, Level, Meter};
use resp::Reply;

/// New commands and subcommands, those with a wider arity, and those that scripts may now call.
#[rustfmt::skip]
const COMMANDS: &[&str] = &[
    "arcount", "ardel", "ardelrange", "arget", "argetrange", "argrep", "arinfo", "arinsert",
    "arlastitems", "arlen", "armget", "armset", "arnext", "arop", "arring", "arscan", "arseek",
    "arset", "blmove", "blpop", "brpop", "brpoplpush", "bzpopmax", "bzpopmin",
    "cluster cancelslotmigrations", "cluster flushslot", "cluster getslotmigrations",
    "cluster migrateslots", "cluster migration", "cluster myshardid", "cluster replicate",
    "cluster slot-stats", "cluster syncslots", "clusterscan", "command getkeys",
    "command getkeysandflags", "commandlog get", "commandlog help", "commandlog len",
    "commandlog reset", "hotkeys help", "trimslots", "vadd", "vcard", "vdim", "vemb",
    "vgetattr", "vinfo", "vismember", "vlinks", "vrandmember", "vrange", "vrem", "vsetattr", "vsim",
    "wait", "waitaof", "xidmprecord",
];

/// The modules that come with Redis 8, and their counterparts for Valkey.
const MODULES: &[&str] =
    &["bf.*", "cf.*", "cms.*", "ft.*", "json.*", "tdigest.*", "topk.*", "ts.*"];

/// New options of commands that a shard has. Each is the command's name, and the option's words.
const OPTIONS: &[&str] = &["zscan noscores"];

// These have the words of Redis 7.0's errors.
const FORBIDDEN: &str =
    "ERR This Redis command is not allowed from script, so the request changed nothing";
const XREAD_BLOCK: &str = "ERR the request changed nothing, since the xread command is not allowed with BLOCK option from scripts";

/// Stops the request if this call has got `error` for being one that only newer servers run.
#[cold]
pub fn stop_if_newer(args: &[Bytes], error: &Reply, meter: &Meter) {
    // Any other code, such as `WRONGTYPE`, shows that the call was understood.
    let Reply::Error(text) = error else { return };
    if !meter.level().reaches(Level::SECOND) || !text.starts_with("ERR ") {
        return;
    }
    meter.charge(meter.prices().lookup() + args.len() * meter.prices().argument());
    // A blocking pop runs in a transaction, where its errors are ordinary ones.
    let has_run = keyspace::lookup_at(meter.level(), &args[0]).is_some()
        && !text.ends_with("not allowed from script");
    let lacking = if has_run {
        newer_form(args, text).or_else(|| newer_option(args))
    } else {
        newer_command(args)
    };
    match lacking {
        Some("xread block") => _ = meter.refuse(error_of(XREAD_BLOCK)),
        Some(_) if text.ends_with("not allowed from script") => {
            _ = meter.refuse(error_of(FORBIDDEN))
        }
        Some(name) => meter.stop(Excess::Lacking(name)),
        None => {}
    }
}

fn newer_command(args: &[Bytes]) -> Option<&'static str> {
    let is_of = |module: &&&str| {
        let prefix = module.trim_end_matches('*').as_bytes();
        args[0].get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix))
    };
    COMMANDS.iter().find(|name| begins_with(args, name)).or(MODULES.iter().find(is_of)).copied()
}

/// Calls with no new word, which only their error tells from a mistake.
fn newer_form(args: &[Bytes], error: &str) -> Option<&'static str> {
    let is_xread = begins_with(args, "xread");
    if is_xread && error.ends_with("BLOCK option from scripts") {
        Some("xread block")
    } else if let [_, _, start] = args
        && begins_with(args, "bitcount")
    {
        resp::parse_integer(start).map(|_| "bitcount with no end")
    } else {
        None
    }
}

fn newer_option(args: &[Bytes]) -> Option<&'static str> {
    OPTIONS.iter().copied().find(|row| {
        let (command, option) = row.split_once(' ').expect("each row has both");
        // The places that an option can have. The others hold keys and values.
        let mut places = 3..args.len();
        begins_with(args, command) && places.any(|place| begins_with(&args[place..], option))
    })
}

fn begins_with(args: &[Bytes], words: &str) -> bool {
    let mut args = args.iter();
    words
        .split(' ')
        .all(|word| args.next().is_some_and(|it| it.eq_ignore_ascii_case(word.as_bytes())))
}
