//! The commands that run and manage scripts, which both a gateway and a replica must read.

use bytes::Bytes;
use prost::Message;
use resp::Reply;

use crate::{FunctionCommand, Time};

/// What a gateway allows one call of a script. Only the gateway knows the user, and every replica
/// must decide alike, so it appends this to the command as a last argument.
#[derive(Clone, PartialEq, Message)]
pub struct Grant {
    /// The script may touch only the hash slot of its declared keys, and nothing if it has none.
    #[prost(bool, tag = "1")]
    pub is_confined: bool,
    /// It may change keys that a command does not name, as `FLUSHDB` does.
    #[prost(bool, tag = "2")]
    pub is_admin: bool,
    /// The shard was at its memory limit.
    #[prost(bool, tag = "3")]
    pub is_full: bool,
    /// Absent if the user may touch everything.
    #[prost(message, optional, tag = "4")]
    pub permissions: Option<cluster::Permissions>,
    /// For a change of libraries: the latest that the time can have been when it came. All shards order it by that.
    #[prost(message, optional, tag = "15")]
    pub issued: Option<Time>,
    /// That change has come from a cluster client, which sends it through every master.
    #[prost(bool, tag = "16")]
    pub is_sent_to_all: bool,
}

impl Grant {
    pub fn to_argument(&self) -> Bytes {
        self.encode_to_vec().into()
    }

    /// Parts a logged command into its grant and what the client sent.
    pub fn split_off(args: &[Bytes]) -> Option<(Grant, &[Bytes])> {
        let (last, sent) = args.split_last()?;
        Some((Grant::decode(&last[..]).ok()?, sent))
    }
}

/// The writes of a run share one time in all its shards. So its gateway gives their scripts rising times, in the order sent.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct ScriptTime {
    /// The index of the op in its batch.
    #[prost(uint32, tag = "1")]
    pub index: u32,
    /// The least that its first script may see.
    #[prost(message, required, tag = "2")]
    pub time: Time,
    /// How many it calls.
    #[prost(uint32, tag = "3")]
    pub calls: u32,
}

impl ScriptTime {
    pub fn end(&self) -> Time {
        time_after_scripts(self.time, self.calls)
    }
}

/// The time that is left for the next script, once so many have each taken a microsecond from `first` on.
pub fn time_after_scripts(first: Time, calls: u32) -> Time {
    first + std::time::Duration::from_micros(calls.into())
}

/// What a replica tells its gateways about its shard's scripts.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct ScriptsStatus {
    #[prost(uint64, tag = "1")]
    pub count: u64,
    /// Counts the times that the shard has forgotten scripts.
    #[prost(uint64, tag = "2")]
    pub removals: u64,
}

#[derive(Clone, Copy)]
pub enum Code<'a> {
    Source(&'a Bytes),
    /// The text's SHA-1, as the client wrote it.
    Sha(&'a Bytes),
    /// The name of a library's function.
    Function(&'a Bytes),
}

/// `EVAL`, `EVALSHA`, `FCALL`, or a read-only form of them.
#[derive(Clone, Copy)]
pub struct Eval<'a> {
    pub code: Code<'a>,
    pub is_read_only: bool,
    pub keys: &'a [Bytes],
    pub arguments: &'a [Bytes],
}

#[derive(Clone, Copy)]
pub enum ScriptCommand<'a> {
    Eval(Eval<'a>),
    Load(&'a Bytes),
    Exists(&'a [Bytes]),
    Flush,
    Kill,
    Help,
    Function(FunctionCommand<'a>),
}

impl<'a> ScriptCommand<'a> {
    /// Whether a command of this name may run a script. This and the next two need no lookup in the table.
    #[inline]
    pub fn is_eval(name: &[u8]) -> bool {
        name.get(..4).is_some_and(|start| is(start, "eval") || is(start, "fcal"))
    }

    #[inline]
    pub fn may_write(name: &[u8]) -> bool {
        is(name, "evalsha") || is(name, "eval") || is(name, "fcall")
    }

    pub fn names_digest(name: &[u8]) -> bool {
        name.get(..7).is_some_and(|start| is(start, "evalsha"))
    }

    /// Reads a command of the group `scripting`, without its grant. The error is its reply.
    pub fn parse(args: &'a [Bytes]) -> Result<ScriptCommand<'a>, Reply> {
        match args {
            [name, verb, rest @ ..] if is(name, "script") => parse_verb(verb, rest),
            [name, verb, rest @ ..] if is(name, "function") => {
                FunctionCommand::parse(verb, rest).map(ScriptCommand::Function)
            }
            [name, code, count, rest @ ..] => {
                let is_function = is(name, "fcall") || is(name, "fcall_ro");
                let count = resp::parse_integer(count).ok_or(Reply::error(match is_function {
                    true => "ERR Bad number of keys provided",
                    false => "ERR value is not an integer or out of range",
                }))?;
                let count = usize::try_from(count)
                    .or(Err(Reply::error("ERR Number of keys can't be negative")))?;
                let (keys, arguments) = rest.split_at_checked(count).ok_or(Reply::error(
                    "ERR Number of keys can't be greater than number of args",
                ))?;
                let has_source = is(name, "eval") || is(name, "eval_ro");
                let code = match (is_function, has_source) {
                    (true, _) => Code::Function(code),
                    (_, true) => Code::Source(code),
                    _ => Code::Sha(code),
                };
                let is_read_only = name.contains(&b'_');
                Ok(ScriptCommand::Eval(Eval { code, is_read_only, keys, arguments }))
            }
            _ => Err(Reply::error("ERR wrong number of arguments for a script")),
        }
    }
}

fn parse_verb<'a>(verb: &[u8], args: &'a [Bytes]) -> Result<ScriptCommand<'a>, Reply> {
    let verb = String::from_utf8_lossy(&verb[..verb.len().min(128)]);
    match (verb.to_ascii_lowercase().as_str(), args) {
        ("load", [source]) => Ok(ScriptCommand::Load(source)),
        ("exists", [_, ..]) => Ok(ScriptCommand::Exists(args)),
        ("flush", []) => Ok(ScriptCommand::Flush),
        ("flush", [mode]) if is(mode, "sync") || is(mode, "async") => Ok(ScriptCommand::Flush),
        ("flush", _) => Err(Reply::error("ERR SCRIPT FLUSH only support SYNC|ASYNC option")),
        ("kill", []) => Ok(ScriptCommand::Kill),
        ("help", []) => Ok(ScriptCommand::Help),
        (verb @ ("load" | "exists" | "kill" | "help"), _) => {
            Err(Reply::error(format!("ERR wrong number of arguments for 'script|{verb}' command")))
        }
        _ => Err(Reply::error(format!("ERR unknown subcommand '{verb}'. Try SCRIPT HELP."))),
    }
}

pub(crate) fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}
