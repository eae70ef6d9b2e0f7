//! `CLIENT`: a connection's name and details, and those of the others on this node.

use std::fmt::Write;
use std::time::Duration;

use bytes::Bytes;
use cluster::Role;
use keyspace::TopicKind;
use resp::{Args, Protocol, Reply};

use super::call::{Action, Call, Handled};
use super::login::authorize;
use super::tracking;
use crate::event::ClientId;
use crate::front::connection::{Profile, TrackingMode};
use crate::node::pubsub::Subscriber;
use crate::words::{SYNTAX, help, integer, is, misused, quote};

const VERBS: &[&str] = &[
    "ID",
    "GETNAME",
    "SETNAME name",
    "SETINFO <LIB-NAME | LIB-VER> value",
    "REPLY <ON | OFF | SKIP>",
    "NO-EVICT <ON | OFF>",
    "NO-TOUCH <ON | OFF>",
    "INFO",
    "LIST [TYPE type | ID id [id ...]]",
    "KILL <address | [ID id] [ADDR address] [USER user] [TYPE type] [SKIPME YES | NO]>",
    "UNBLOCK id [TIMEOUT | ERROR]",
    "TRACKING <ON | OFF> [REDIRECT id] [BCAST] [PREFIX prefix ...] [OPTIN] [OPTOUT] [NOLOOP]",
    "CACHING <YES | NO>",
    "GETREDIR",
    "TRACKINGINFO",
];

/// Each connection keeps its name for as long as it is open, and no other limit counts that memory.
const MAX_NAME_BYTES: usize = 1024;

/// A connection as `CLIENT LIST` sees it.
pub struct Summary<'a> {
    pub profile: &'a Profile,
    pub last_input: Duration,
    pub input_bytes: usize,
    pub output_bytes: usize,
    /// All that it has sent, and been sent.
    pub traffic: [u64; 2],
    pub unanswered: usize,
    pub is_blocked: bool,
    pub subscriber: Option<&'a Subscriber>,
    /// What its next command waits for.
    pub wait: &'static str,
}

/// What an administrator has asked to be done to a connection.
#[derive(Clone, Copy)]
pub enum Intervention {
    /// Close it once its commands in flight are answered, since a reply may hold a job.
    Kill,
    Unblock {
        with_error: bool,
    },
}

type Surveyed = Result<(Reply, Vec<(ClientId, Intervention)>), Reply>;

pub fn client(call: &mut Call, args: &[Bytes]) -> Handled {
    let profile = &mut *call.profile;
    let reply = match &args[1..] {
        [verb] if is(verb, "id") => Reply::Integer(profile.number()),
        [verb] if is(verb, "getname") && profile.name.is_empty() => Reply::Nil,
        [verb] if is(verb, "getname") => Reply::bulk(&profile.name),
        [verb, name] if is(verb, "setname") => {
            check_name(name)?;
            profile.name = Bytes::copy_from_slice(name);
            Reply::OK
        }
        [verb, attribute, value] if is(verb, "setinfo") => {
            profile.named_at = call.now;
            set_info(profile, attribute, value)?
        }
        [verb, mode] if is(verb, "reply") => {
            match () {
                () if is(mode, "on") => return Ok(Action::ResumeReplies),
                () if is(mode, "off") => profile.is_muted = true,
                () if is(mode, "skip") => return Ok(Action::SkipReply),
                () => return Err(SYNTAX),
            }
            Reply::OK
        }
        // Hints for Redis's own eviction.
        [verb, mode] if is(verb, "no-evict") || is(verb, "no-touch") => {
            (is(mode, "on") || is(mode, "off")).then_some(Reply::OK).ok_or(SYNTAX)?
        }
        [verb] if is(verb, "info") => return Ok(Action::Survey(Args::from(args))),
        [verb, _, ..] if is(verb, "tracking") => return tracking::tracking(call, args),
        [verb, choice] if is(verb, "caching") => tracking::caching(profile, choice)?,
        [verb] if is(verb, "getredir") => Reply::Integer(tracking::redirection(profile)),
        [verb] if is(verb, "trackinginfo") => tracking::info(call),
        [verb] if is(verb, "help") => help("CLIENT", VERBS),
        [verb, ..] if ["list", "kill", "unblock"].iter().any(|name| is(verb, name)) => {
            authorize(profile, &args[0], Some(Role::Admin))?;
            return Ok(Action::Survey(Args::from(args)));
        }
        _ => return Err(misused(args, VERBS)),
    };
    Ok(reply.into())
}

/// Names appear in `CLIENT LIST`, where a space or a line break would forge a field.
pub fn check_name(name: &[u8]) -> Result<(), Reply> {
    const BAD: &str = "ERR Client names cannot contain spaces, newlines or special characters.";
    if name.len() > MAX_NAME_BYTES {
        return Err(Reply::error(format!("ERR a client name has at most {MAX_NAME_BYTES} bytes")));
    }
    name.iter().all(u8::is_ascii_graphic).then_some(()).ok_or(Reply::error(BAD))
}

fn set_info(profile: &mut Profile, attribute: &[u8], value: &[u8]) -> Result<Reply, Reply> {
    let field = match () {
        () if is(attribute, "lib-name") => &mut profile.library,
        () if is(attribute, "lib-ver") => &mut profile.library_version,
        () => return Err(Reply::error(format!("ERR Unrecognized option '{}'", quote(attribute)))),
    };
    check_name(value)?;
    *field = quote(value).into_owned();
    Ok(Reply::OK)
}

/// Runs a command for which [`client`] returned [`Action::Survey`]. `all` sums up every connection.
pub fn survey<'a>(
    now: Duration,
    args: &[Bytes],
    me: Summary<'a>,
    all: impl Iterator<Item = Summary<'a>>,
) -> Surveyed {
    if is(&args[1], "info") {
        return Ok((Reply::Verbatim(describe(now, &me).into()), Vec::new()));
    }
    let mut all: Vec<_> = all.collect();
    all.sort_unstable_by_key(|client| client.profile.id);
    match &args[1..] {
        [verb, filter @ ..] if is(verb, "list") => Ok((list(now, all, filter)?, Vec::new())),
        [verb, filters @ ..] if is(verb, "kill") && !filters.is_empty() => {
            kill(all, me.profile.id, filters)
        }
        [verb, id, reason @ ..] if is(verb, "unblock") && reason.len() <= 1 => {
            unblock(&all, id, reason.first())
        }
        _ => Err(misused(args, VERBS)),
    }
}

fn unblock(all: &[Summary], id: &[u8], reason: Option<&Bytes>) -> Surveyed {
    let with_error = match reason {
        Some(word) if is(word, "error") => true,
        Some(word) if !is(word, "timeout") => {
            return Err(Reply::error("ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR"));
        }
        _ => false,
    };
    let id = integer(id)?;
    let targets = all.iter().filter(|client| client.profile.number() == id && client.is_blocked);
    let interventions: Vec<_> =
        targets.map(|it| (it.profile.id, Intervention::Unblock { with_error })).collect();
    Ok((Reply::Integer(interventions.len() as i64), interventions))
}

fn list(now: Duration, mut all: Vec<Summary>, filter: &[Bytes]) -> Result<Reply, Reply> {
    match filter {
        [] => {}
        [word, kind] if is(word, "type") => keep_type(&mut all, kind)?,
        [word, ids @ ..] if is(word, "id") && !ids.is_empty() => {
            let ids = ids.iter().map(|id| resp::parse_integer(id));
            let ids: Option<std::collections::BTreeSet<_>> = ids.collect();
            let ids = ids.ok_or(Reply::error("ERR Invalid client ID"))?;
            all.retain(|client| ids.contains(&client.profile.number()));
        }
        _ => return Err(SYNTAX),
    }
    let lines: String = all.iter().map(|client| describe(now, client)).collect();
    Ok(Reply::Verbatim(lines.into()))
}

fn kill(mut all: Vec<Summary>, my_id: ClientId, filters: &[Bytes]) -> Surveyed {
    let is_at = |client: &Summary, address: &Bytes| client.profile.peer.to_string() == *address;
    if let [address] = filters {
        let victim = all.iter().find(|client| is_at(client, address));
        let victim = victim.ok_or(Reply::error("ERR No such client"))?;
        return Ok((Reply::OK, vec![(victim.profile.id, Intervention::Kill)]));
    }
    let mut spares_me = true;
    for filter in filters.chunks(2) {
        match filter {
            [word, id] if is(word, "id") => {
                let id = resp::parse_integer(id).filter(|id| *id > 0);
                let id = id.ok_or(Reply::error("ERR client-id should be greater than 0"))?;
                all.retain(|client| client.profile.number() == id);
            }
            [word, address] if is(word, "addr") => all.retain(|client| is_at(client, address)),
            [word, user] if is(word, "user") => {
                all.retain(|client| client.profile.user_name() == user)
            }
            [word, kind] if is(word, "type") => keep_type(&mut all, kind)?,
            [word, choice] if is(word, "skipme") && (is(choice, "yes") || is(choice, "no")) => {
                spares_me = is(choice, "yes");
            }
            _ => return Err(SYNTAX),
        }
    }
    all.retain(|client| !spares_me || client.profile.id != my_id);
    let interventions = all.iter().map(|client| (client.profile.id, Intervention::Kill)).collect();
    Ok((Reply::Integer(all.len() as i64), interventions))
}

/// Every client here is of Redis's type `normal` or `pubsub`.
fn keep_type(all: &mut Vec<Summary>, kind: &[u8]) -> Result<(), Reply> {
    if !["normal", "master", "replica", "slave", "pubsub"].iter().any(|name| is(kind, name)) {
        return Err(Reply::error(format!("ERR Unknown client type '{}'", quote(kind))));
    }
    all.retain(|client| is(kind, if client.subscriber.is_some() { "pubsub" } else { "normal" }));
    Ok(())
}

/// One line of `CLIENT LIST`, with those of Redis's fields that mean something here.
fn describe(now: Duration, client: &Summary) -> String {
    let profile = client.profile;
    let queued = profile.transaction.len();
    let tracker = profile.tracking.as_deref();
    let flags = [
        ('O', profile.is_monitor),
        ('P', client.subscriber.is_some()),
        ('x', queued.is_some()),
        ('b', client.is_blocked),
        ('t', tracker.is_some()),
        ('R', tracker.is_some_and(|it| it.is_redirect_broken)),
        ('B', tracker.is_some_and(|it| it.mode == TrackingMode::Broadcast)),
    ];
    let flags = String::from_iter(flags.iter().filter(|(_, is_set)| *is_set).map(|(flag, _)| flag));
    let flags = if flags.is_empty() { "N" } else { &flags };
    let command = match &profile.last_command {
        (name, verb) if verb.is_empty() => name.to_string(),
        (name, verb) => format!("{name}|{}", quote(verb)),
    };
    let subscriptions = |kind| client.subscriber.map_or(0, |it| it.count(kind));
    let fields: [(_, &dyn std::fmt::Display); _] = [
        ("id", &profile.number()),
        ("addr", &profile.peer),
        ("name", &String::from_utf8_lossy(&profile.name)),
        ("age", &now.saturating_sub(profile.opened).as_secs()),
        ("idle", &now.saturating_sub(client.last_input).as_secs()),
        ("flags", &flags),
        ("db", &profile.database),
        ("sub", &subscriptions(TopicKind::Channel)),
        ("psub", &subscriptions(TopicKind::Pattern)),
        ("ssub", &subscriptions(TopicKind::ShardChannel)),
        ("multi", &queued.map_or(-1, |count| count as i64)),
        ("qbuf", &client.input_bytes),
        ("oll", &client.unanswered),
        ("omem", &client.output_bytes),
        ("cmd", &command),
        ("user", &quote(profile.user_name())),
        ("redir", &tracking::redirection(profile)),
        ("resp", &if profile.protocol == Protocol::Resp3 { 3 } else { 2 }),
        ("lib-name", &profile.library),
        ("lib-ver", &profile.library_version),
        ("tot-net-in", &client.traffic[0]),
        ("tot-net-out", &client.traffic[1]),
        ("tot-cmds", &profile.commands),
        ("wait", &client.wait),
    ];
    let mut line = String::new();
    fields.iter().for_each(|(name, value)| _ = write!(line, "{name}={value} "));
    line.pop();
    line + "\n"
}
