//! `CLIENT`: a connection's name and details, and those of the others on this node.

use std::fmt::Write;

use bytes::Bytes;
use resp::{Args, Protocol, Reply};
use rustc_hash::FxHashMap;

use super::{Action, Handled, SYNTAX, help, integer, is, misused, quote};
use crate::ClientId;
use crate::client::Client;
use crate::context::Context;

const VERBS: &[&str] = &[
    "ID",
    "GETNAME",
    "SETNAME name",
    "SETINFO <LIB-NAME | LIB-VER> value",
    "INFO",
    "LIST [TYPE type | ID id [id ...]]",
    "KILL <address | [ID id] [ADDR address] [USER user] [TYPE type] [SKIPME YES | NO]>",
    "UNBLOCK id [TIMEOUT]",
];

pub fn client(client: &mut Client, args: &[Bytes], context: &mut Context) -> Handled {
    let reply = match &args[1..] {
        [verb] if is(verb, "id") => Reply::Integer(client.id as i64),
        [verb] if is(verb, "getname") && client.settings.name.is_empty() => Reply::Nil,
        [verb] if is(verb, "getname") => Reply::bulk(&client.settings.name),
        [verb, name] if is(verb, "setname") => {
            check_name(name)?;
            client.set_name(name, context);
            Reply::OK
        }
        [verb, attribute, value] if is(verb, "setinfo") => set_info(client, attribute, value)?,
        [verb] if is(verb, "info") => Reply::Verbatim(describe(client, context).into()),
        [verb] if is(verb, "help") => help("CLIENT", VERBS),
        [verb, ..] if ["list", "kill", "unblock"].iter().any(|name| is(verb, name)) => {
            return Ok(Action::Survey(Args::from(args)));
        }
        _ => return Err(misused(args, VERBS)),
    };
    Ok(reply.into())
}

/// Names appear in `CLIENT LIST`, where a space or a line break would forge a field.
pub fn check_name(name: &[u8]) -> Result<(), Reply> {
    const BAD: &str = "ERR Client names cannot contain spaces, newlines or special characters.";
    name.iter().all(u8::is_ascii_graphic).then_some(()).ok_or(Reply::error(BAD))
}

fn set_info(client: &mut Client, attribute: &[u8], value: &[u8]) -> Result<Reply, Reply> {
    let field = match () {
        () if is(attribute, "lib-name") => &mut client.settings.library,
        () if is(attribute, "lib-ver") => &mut client.settings.library_version,
        () => return Err(Reply::error(format!("ERR Unrecognized option '{}'", quote(attribute)))),
    };
    check_name(value)?;
    *field = quote(value).into_owned();
    Ok(Reply::OK)
}

/// Runs a `CLIENT` command that needs the `others`, which only the gateway as a whole can lend.
pub fn survey(
    me: &mut Client,
    args: &[Bytes],
    others: &mut FxHashMap<ClientId, Box<Client>>,
    context: &mut Context,
) -> Result<Reply, Reply> {
    let my_id = me.id;
    let mut all: Vec<&mut Client> = others.values_mut().map(Box::as_mut).chain([me]).collect();
    all.retain(|client| !client.output.is_discarded());
    all.sort_unstable_by_key(|client| client.id);
    match &args[1..] {
        [verb, filter @ ..] if is(verb, "list") => list(all, filter, context),
        [verb, filters @ ..] if is(verb, "kill") && !filters.is_empty() => {
            kill(all, my_id, filters, context)
        }
        [verb, id, how @ ..] if is(verb, "unblock") => {
            if !matches!(how, [] | [_]) || how.iter().any(|how| !is(how, "timeout")) {
                return Err(Reply::error("ERR CLIENT UNBLOCK can only end a wait as a TIMEOUT"));
            }
            let id = integer(id)?;
            let target = all.into_iter().find(|client| client.id as i64 == id);
            Ok(Reply::Integer(target.is_some_and(|client| client.unblock(context)).into()))
        }
        _ => Err(misused(args, VERBS)),
    }
}

fn list(mut all: Vec<&mut Client>, filter: &[Bytes], context: &Context) -> Result<Reply, Reply> {
    match filter {
        [] => {}
        [word, kind] if is(word, "type") => {
            all.truncate(if is_normal(kind)? { usize::MAX } else { 0 })
        }
        [word, ids @ ..] if is(word, "id") && !ids.is_empty() => {
            let ids = ids.iter().map(|id| resp::parse_integer(id));
            let ids: Option<std::collections::BTreeSet<_>> = ids.collect();
            let ids = ids.ok_or(Reply::error("ERR Invalid client ID"))?;
            all.retain(|client| ids.contains(&(client.id as i64)));
        }
        _ => return Err(SYNTAX),
    }
    let lines: String = all.into_iter().map(|client| describe(client, context)).collect();
    Ok(Reply::Verbatim(lines.into()))
}

fn kill(
    mut all: Vec<&mut Client>,
    my_id: ClientId,
    filters: &[Bytes],
    context: &mut Context,
) -> Result<Reply, Reply> {
    let is_at = |client: &Client, address: &Bytes| client.peer.to_string() == *address;
    if let [address] = filters {
        let victim = all.into_iter().find(|client| is_at(client, address));
        victim.ok_or(Reply::error("ERR No such client"))?.dismiss(context);
        return Ok(Reply::OK);
    }
    let mut spares_me = true;
    for filter in filters.chunks(2) {
        match filter {
            [word, id] if is(word, "id") => {
                let id = resp::parse_integer(id).filter(|id| *id > 0);
                let id = id.ok_or(Reply::error("ERR client-id should be greater than 0"))?;
                all.retain(|client| client.id as i64 == id);
            }
            [word, address] if is(word, "addr") => all.retain(|client| is_at(client, address)),
            [word, user] if is(word, "user") => all.retain(|client| user_of(client) == user),
            [word, kind] if is(word, "type") => {
                all.truncate(if is_normal(kind)? { usize::MAX } else { 0 })
            }
            [word, choice] if is(word, "skipme") && (is(choice, "yes") || is(choice, "no")) => {
                spares_me = is(choice, "yes");
            }
            _ => return Err(SYNTAX),
        }
    }
    all.retain(|client| !spares_me || client.id != my_id);
    // Dismissed rather than cut off: a reply that is on its way may hold a job.
    all.iter_mut().for_each(|client| client.dismiss(context));
    Ok(Reply::Integer(all.len() as i64))
}

/// Every client here is of Redis's type `normal`.
fn is_normal(kind: &[u8]) -> Result<bool, Reply> {
    if !["normal", "master", "replica", "slave", "pubsub"].iter().any(|name| is(kind, name)) {
        return Err(Reply::error(format!("ERR Unknown client type '{}'", quote(kind))));
    }
    Ok(is(kind, "normal"))
}

fn user_of(client: &Client) -> &[u8] {
    if client.settings.user.is_empty() { b"default" } else { &client.settings.user }
}

/// One line of `CLIENT LIST`, with those of Redis's fields that mean something here.
fn describe(client: &mut Client, context: &Context) -> String {
    let queued = client.transaction.queued();
    let flags = if client.is_blocked() { "b" } else { queued.map_or("N", |_| "x") };
    let (input_bytes, unanswered) = client.backlog();
    let settings = &client.settings;
    let fields: [(_, &dyn std::fmt::Display); _] = [
        ("id", &client.id),
        ("addr", &client.peer),
        ("name", &String::from_utf8_lossy(&settings.name)),
        ("age", &context.now.saturating_sub(client.opened).as_secs()),
        ("idle", &context.now.saturating_sub(client.last_input).as_secs()),
        ("flags", &flags),
        ("db", &0),
        ("sub", &0),
        ("psub", &0),
        ("multi", &queued.map_or(-1, |count| count as i64)),
        ("qbuf", &input_bytes),
        ("oll", &unanswered),
        ("omem", &client.output.unwritten().len()),
        ("user", &quote(user_of(client))),
        ("resp", &if settings.protocol == Protocol::Resp3 { 3 } else { 2 }),
        ("lib-name", &settings.library),
        ("lib-ver", &settings.library_version),
    ];
    let mut line = String::new();
    fields.iter().for_each(|(name, value)| _ = write!(line, "{name}={value} "));
    line.pop();
    line + "\n"
}
