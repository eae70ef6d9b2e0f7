//! Describes commands, for `COMMAND` and for the reference page.

use bytes::Bytes;
use keyspace::{Access, Group, KeySpec, Scope, glob_matches};
use resp::Reply;

use crate::words::{SYNTAX, help, is, misused};

const VERBS: &[&str] = &[
    "COUNT",
    "INFO [name ...]",
    "DOCS [name ...]",
    "LIST [FILTERBY <PATTERN pattern | ACLCAT category | MODULE name>]",
    "GETKEYS command [argument ...]",
];

/// Far more than there are commands, and few enough to keep the reply small.
const MAX_NAMES: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub struct Description {
    pub name: &'static str,
    pub arity: i32,
    /// The command's group as Redis names it, or `waybill` for a command of our own.
    pub group: &'static str,
    pub syntax: &'static str,
    pub summary: &'static str,
    /// `None` if it touches no keys itself.
    pub access: Option<Access>,
    pub grows: bool,
    pub blocking: bool,
    pub key_spec: KeySpec,
    pub scope: Scope,
}

impl Description {
    pub(super) const fn new(group: &'static str, name: &'static str, arity: i32) -> Description {
        Description {
            name,
            arity,
            group,
            syntax: "",
            summary: "",
            access: None,
            grows: false,
            blocking: false,
            key_spec: KeySpec::None,
            scope: Scope::Keys,
        }
    }

    pub(super) const fn doc(self, syntax: &'static str, summary: &'static str) -> Description {
        Description { syntax, summary, ..self }
    }
}

const fn ledger(name: &'static str, arity: i32, access: Access) -> Description {
    let key_spec = KeySpec::Range { first: 1, last: 1, step: 1 };
    Description { access: Some(access), key_spec, ..Description::new("waybill", name, arity) }
}

/// These run on the shards, as [`wire::LedgerCommand`]s.
#[rustfmt::skip]
const LEDGER: [Description; 3] = [
    ledger("wb.unclaimed", -1, Access::Read)
        .doc("[key [count [after-id [WITHORDER]]]]", "Lists pops that may not have arrived: id, item, Unix ms, node, state, \
             and for a member its type and any score. \
             `WITHORDER` puts a string first by which they sort as they were popped. \
             With no key, lists the keys that have any but `unseen` ones, with their counts."),
    ledger("wb.requeue", -3, Access::Write)
        .doc("key id [LEFT | RIGHT | BACK]", "Puts an unclaimed item back in its list, set or sorted set. \
             `BACK` is the end from which it was popped, and `LEFT` is the default."),
    ledger("wb.drop", 3, Access::Write)
        .doc("key id", "Forgets an unclaimed item."),
];

/// The commands that run on shards.
pub fn data_commands() -> impl Iterator<Item = Description> {
    let data = keyspace::commands().iter().map(|command| Description {
        name: command.name,
        arity: command.arity,
        group: match command.group {
            Group::String => "string",
            Group::Bitmap => "bitmap",
            Group::Stream => "stream",
            Group::List => "list",
            Group::Hash => "hash",
            Group::Set => "set",
            Group::SortedSet => "sorted-set",
            Group::Geo => "geo",
            Group::HyperLogLog => "hyperloglog",
            Group::Key => "generic",
            Group::PubSub => "pubsub",
            Group::Scripting => "scripting",
        },
        syntax: command.syntax,
        summary: command.summary,
        access: (command.group != Group::PubSub).then_some(command.access),
        grows: command.grows,
        blocking: command.blocking,
        key_spec: match command.is_routed_by_channel {
            true => KeySpec::Range { first: 1, last: 1, step: 1 },
            false => command.key_spec,
        },
        scope: command.scope,
    });
    data.chain(LEDGER)
}

/// Runs `COMMAND` on the descriptions of all commands.
pub fn command(all: &[Description], args: &[Bytes]) -> Result<Reply, Reply> {
    let catalog = || all.iter().copied();
    let find = |name: &[u8]| catalog().find(|command| is(name, command.name));
    let named = |names: &[Bytes]| match names.len() {
        0 => Ok(catalog().map(Some).collect::<Vec<_>>()),
        1..=MAX_NAMES => Ok(names.iter().map(|name| find(name)).collect()),
        _ => Err(Reply::error("ERR too many command names")),
    };
    let reply = match &args[1..] {
        [] => Reply::Array(catalog().map(info).collect()),
        [verb] if is(verb, "count") => Reply::Integer(catalog().count() as i64),
        [verb, names @ ..] if is(verb, "info") => {
            Reply::Array(named(names)?.into_iter().map(|it| it.map_or(Reply::Nil, info)).collect())
        }
        [verb, names @ ..] if is(verb, "docs") => {
            Reply::Map(named(names)?.into_iter().flatten().map(docs).collect())
        }
        [verb, filter @ ..] if is(verb, "list") => list(all.to_vec(), filter)?,
        [verb, command @ ..] if is(verb, "getkeys") && command.len() > 1 => {
            keys_of(find(&command[0]), command)?
        }
        [verb] if is(verb, "help") => help("COMMAND", VERBS),
        _ => return Err(misused(args, VERBS)),
    };
    Ok(reply)
}

fn info(command: Description) -> Reply {
    let flags = [
        ("write", command.access == Some(Access::Write)),
        ("readonly", command.access == Some(Access::Read)),
        ("denyoom", command.grows),
        ("pubsub", command.group == "pubsub"),
        ("blocking", command.blocking),
        ("movablekeys", !matches!(command.key_spec, KeySpec::None | KeySpec::Range { .. })),
    ];
    let flags =
        flags.into_iter().filter_map(|(flag, is_set)| is_set.then_some(Reply::simple(flag)));
    let (first, last, step) = match command.key_spec {
        KeySpec::Range { first, last, step } => (first as i64, last as i64, step as i64),
        KeySpec::DestinationAndCounted | KeySpec::Sort | KeySpec::Radius(_) => (1, 1, 1),
        KeySpec::Leases { .. } => (1, 2, 1),
        KeySpec::None | KeySpec::Counted { .. } | KeySpec::CountedPairs | KeySpec::Streams(_) => {
            (0, 0, 0)
        }
    };
    let categories = categories(command).map(|name| Reply::Simple(format!("@{name}").into()));
    let mut fields = vec![Reply::bulk(command.name), Reply::Integer(command.arity.into())];
    fields.push(Reply::Set(flags.collect()));
    fields.extend([first, last, step].map(Reply::Integer));
    fields.push(Reply::Set(categories.collect()));
    // Tips, key specifications and subcommands, which only cluster proxies read.
    fields.extend(std::iter::repeat_n(Reply::Set(Vec::new()), 3));
    Reply::Array(fields)
}

fn categories(command: Description) -> impl Iterator<Item = &'static str> {
    let access = command.access.map(|it| if it == Access::Read { "read" } else { "write" });
    let group = match command.group {
        "generic" => "keyspace",
        "sorted-set" => "sortedset",
        "transactions" => "transaction",
        other => other,
    };
    [access, Some(group), command.blocking.then_some("blocking")].into_iter().flatten()
}

fn docs(command: Description) -> (Reply, Reply) {
    let text = |name, value| (Reply::bulk(name), Reply::bulk(value));
    let mut fields = vec![text("summary", command.summary), text("group", command.group)];
    // The syntax goes as one argument's name, which `redis-cli` shows as its hint.
    if !command.syntax.is_empty() {
        let argument = Reply::Map(vec![text("name", command.syntax), text("type", "string")]);
        fields.push((Reply::bulk("arguments"), Reply::Array(vec![argument])));
    }
    (Reply::bulk(command.name), Reply::Map(fields))
}

fn list(mut all: Vec<Description>, filter: &[Bytes]) -> Result<Reply, Reply> {
    match filter {
        [] => {}
        [word, by, value] if is(word, "filterby") && is(by, "pattern") => {
            let pattern = value[..value.len().min(256)].to_ascii_lowercase();
            all.retain(|command| glob_matches(&pattern, command.name.as_bytes()));
        }
        [word, by, value] if is(word, "filterby") && is(by, "aclcat") => {
            all.retain(|command| categories(*command).any(|name| is(value, name)));
        }
        [word, by, _] if is(word, "filterby") && is(by, "module") => all.clear(),
        _ => return Err(SYNTAX),
    }
    Ok(Reply::Array(all.iter().map(|command| Reply::bulk(command.name)).collect()))
}

fn keys_of(command: Option<Description>, args: &[Bytes]) -> Result<Reply, Reply> {
    let command = command.ok_or(Reply::error("ERR Invalid command specified"))?;
    if command.key_spec == KeySpec::None {
        return Err(Reply::error("ERR The command has no key arguments"));
    }
    if !keyspace::fits_arity(command.arity, args) {
        return Err(Reply::error("ERR Invalid number of arguments specified for command"));
    }
    match command.key_spec.keys(args) {
        keys if keys.is_empty() => Err(Reply::error("ERR Invalid arguments specified for command")),
        keys => Ok(Reply::Array(keys.into_iter().map(Reply::bulk).collect())),
    }
}
