//! Error replies that more than one command gives, worded as Redis words them.

use resp::Reply;
use std::borrow::Cow;

pub const fn error(text: &'static str) -> Reply {
    Reply::Error(Cow::Borrowed(text))
}

pub const WRONG_TYPE: Reply =
    error("WRONGTYPE Operation against a key holding the wrong kind of value");
pub const SYNTAX: Reply = error("ERR syntax error");
pub const ZERO_BYTE: Reply =
    error("ERR an option or a number has a zero byte in it, so the request changed nothing");
pub const NOT_INTEGER: Reply = error("ERR value is not an integer or out of range");
pub const NOT_FLOAT: Reply = error("ERR value is not a valid float");
pub const NOT_FINITE: Reply = error("ERR increment would produce NaN or Infinity");
pub const OVERFLOW: Reply = error("ERR increment or decrement would overflow");
pub const NEWER_VALUE: Reply =
    error("ERR a newer value has its place, so the item was not put back");
pub const NO_SUCH_KEY: Reply = error("ERR no such key");
pub const REPLY_TOO_LARGE: Reply = error("ERR reply is too large, ask for less at a time");
pub const TOO_COSTLY: Reply = error(
    "ERR the command would hold up its shard for too long, so it did nothing; do less at a time \
     (SCAN in place of KEYS, for example)",
);
pub const SCRIPT_TOO_COSTLY: Reply =
    error("ERR the script took too many steps or too much memory, so it changed nothing");
/// From level 2 on, those three have this code, since some clients hide errors that begin with `ERR`.
pub const TOO_COSTLY_CODE: &str = "TOOCOSTLY";
/// A gateway says this, whatever the level of the shards that it has asked.
pub const MERGED_REPLY_TOO_LARGE: Reply =
    error("TOOCOSTLY reply is too large, ask for less at a time");
pub const NO_ROOM: Reply = error("OOM command not allowed when it would exceed 'maxmemory'");
pub const LEDGER_FULL: Reply = error(
    "OOM the shard's unclaimed ledger is full, so nothing was taken; list it with WB.UNCLAIMED, \
     and make room with WB.REQUEUE or WB.DROP",
);
pub const TOO_MANY_ARGUMENTS: Reply = error(
    "ERR request is too large: a command may have 131072 arguments, of which 25000 may be keys \
     (1024 for a pop), with 8 MiB in all its keys",
);
pub const TOO_MANY_EVEN_IF_LONG: Reply = error(
    "ERR request is too large: a command may have 1048576 arguments, of which 250000 may be keys \
     (1024 for a pop), with 8 MiB in all its keys",
);
pub const CHANNEL_TOO_LONG: Reply = error("ERR a channel or pattern has at most 4096 bytes");
pub const OTHER_DATABASE: Reply = error(
    "ERR keys cannot be copied, moved or swapped between databases, which may be on different shards",
);
pub const OTHER_SHARD: Reply =
    error("CROSSSLOT Keys in request don't hash to the same slot; give them a common {tag}");

pub fn is_too_costly(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(text) if text.starts_with(TOO_COSTLY_CODE))
}

pub fn arity(command: &str) -> Reply {
    Reply::error(format!("ERR wrong number of arguments for '{command}' command"))
}

pub const QUOTE_BYTES: usize = 128;

/// The start of a client's argument, fit to quote in an error.
pub fn quote(arg: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&arg[..arg.len().min(QUOTE_BYTES)])
}
