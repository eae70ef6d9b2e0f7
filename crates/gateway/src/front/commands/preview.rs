//! What a connection must know of a command before it has it interpreted.

use bytes::Bytes;
use cluster::Database;
use keyspace::{Access, Group};
use wire::{FunctionCommand, LedgerCommand, ScriptCommand};

use super::{info, notifications};
use crate::front::connection::Profile;
use crate::pipeline::plan::{Reach, routing_slot};
use crate::shards::Shards;
use crate::words::is;

/// Whether it would be a write if it were accepted.
pub fn is_write(args: &[Bytes]) -> bool {
    match keyspace::lookup(&args[0]) {
        Some(spec) => {
            spec.access == Access::Write
                || matches!(
                    script_command(args),
                    Some(
                        ScriptCommand::Load(_)
                            | ScriptCommand::Function(FunctionCommand::Change(_))
                    )
                )
        }
        None => {
            ["exec", "wb.once", "move", "swapdb"].iter().any(|name| is(&args[0], name))
                || matches!(LedgerCommand::parse(args), Some(Ok(it)) if it.is_write())
        }
    }
}

/// What it may change, if it is a write. A word that the parser has skipped is empty, and may have been any key.
pub fn reach(args: &[Bytes], database: Database) -> Option<Reach> {
    let args = if is(&args[0], "wb.once") && args.len() > 2 { &args[2..] } else { args };
    let spec = keyspace::lookup(&args[0])
        .filter(|it| it.access == Access::Write && keyspace::fits_arity(it.arity, args))?;
    let saves = spec.saves();
    let of_key = |key: &[u8]| {
        let is_known = !key.is_empty() || database.is_undivided();
        Reach { slot: is_known.then(|| routing_slot(database, key)), saves }
    };
    match &spec.keys(args)[..] {
        // The number of its keys has been skipped.
        [] if spec.group == Group::Scripting && args[2].is_empty() => Some(of_key(b"")),
        // Its only key is itself too large, so no other command can name it.
        [key] if key.is_empty() && args[1].is_empty() => None,
        keys => keys.iter().map(|key| of_key(key)).reduce(Reach::and),
    }
}

/// Whether its meaning depends on what this node, which has just started, has yet to hear from a shard: which shards
/// are active, or which keyspace events are published.
#[inline]
pub fn is_premature(args: &[Bytes], profile: &Profile, shards: &Shards) -> bool {
    if shards.owners().is_informed() || profile.role().is_none() {
        false
    } else if is(&args[0], "config") {
        let names = args.get(2..).unwrap_or_default();
        match profile.role() {
            Some(cluster::Role::Admin) => info::is_named(notifications::SETTING, names),
            _ => names.iter().any(|name| is(name, notifications::SETTING)),
        }
    } else if shards.map().listed() == shards.map().shard_list() {
        false
    } else if profile.transaction.is_open() {
        is(&args[0], "exec")
    } else if is(&args[0], "wb.once") {
        args.len() > 2 && depends_on_shards(&args[2..])
    } else {
        depends_on_shards(args)
    }
}

/// Whether it looks at the whole node, and if so, whether it needs the connections themselves or only their counts.
pub fn needs_roll_call(args: &[Bytes], profile: &Profile) -> Option<bool> {
    let is_admin = profile.role()? == cluster::Role::Admin;
    let is_any = |word: &[u8], names: &[&str]| names.iter().any(|name| is(word, name));
    match args {
        [name, ..] if is_any(name, &["info", "slowlog"]) => Some(false),
        [name] if is(name, "monitor") && is_admin => Some(true),
        [name, verb] if is(name, "config") && is(verb, "resetstat") => Some(false),
        [name, verb, options @ ..] if is(name, "client") => {
            let redirects = is(verb, "tracking") && options.iter().any(|it| is(it, "redirect"));
            (redirects || is_admin && is_any(verb, &["list", "kill"])).then_some(true)
        }
        _ => None,
    }
}

fn depends_on_shards(args: &[Bytes]) -> bool {
    matches!(script_command(args), Some(ScriptCommand::Eval(_) | ScriptCommand::Load(_)))
        || spec_of(args).is_some_and(|it| it.access == Access::Write && it.keys(args).len() > 1)
}

fn script_command(args: &[Bytes]) -> Option<ScriptCommand<'_>> {
    spec_of(args).filter(|it| it.group == Group::Scripting)?;
    ScriptCommand::parse(args).ok()
}

fn spec_of(args: &[Bytes]) -> Option<&'static keyspace::Command> {
    let limits = level::Level::OF_THIS_BUILD.limits();
    keyspace::lookup(&args[0]).filter(|it| it.check_arity(args, limits).is_ok())
}
