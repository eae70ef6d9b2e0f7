//! Handshakes and other commands about the connection itself.

use bytes::Bytes;
use resp::{Protocol, Reply};

use super::call::{Action, Call, Handled};
use super::clients::check_name;
use super::info::REDIS_VERSION;
use super::login::{log_in, log_in_by_certificate};
use crate::front::connection::Profile;
use crate::words::{is, quote, wrong_arity};

const HELLO_NEEDS_LOGIN: &str = "NOAUTH HELLO must be called with the client already \
    authenticated, otherwise the HELLO AUTH <user> <pass> option can be used to authenticate the \
    client and select the RESP protocol version at the same time";

const SELECT_IN_CLUSTER: &str = "ERR SELECT is not allowed in cluster mode";
const SELECT_IN_MULTI: &str = "ERR a transaction stays in one database; send SELECT before MULTI";

pub fn ping(call: &mut Call, args: &[Bytes]) -> Handled {
    match args {
        [_] | [_, _] if super::subscriptions::is_confined(call) => {
            let message = args.get(1).map_or(Reply::bulk(""), Reply::bulk);
            Ok(Reply::Array(vec![Reply::bulk("pong"), message]).into())
        }
        [_] => Ok(Reply::simple("PONG").into()),
        [_, message] => Ok(Reply::bulk(message).into()),
        _ => Err(wrong_arity("ping")),
    }
}

pub fn echo(_: &mut Call, args: &[Bytes]) -> Handled {
    Ok(Reply::bulk(&args[1]).into())
}

/// Commands are planned as they are parsed, so this need not wait for those before it.
pub fn select(call: &mut Call, args: &[Bytes]) -> Handled {
    let profile = &mut *call.profile;
    let chosen = keyspace::parse_database(&args[1]).and_then(|database| {
        super::permissions::check(profile, |guard, _| guard.check_database(database))?;
        let is_allowed = !database.is_undivided() || !profile.entrance.is_cluster();
        is_allowed.then_some(database).ok_or(Reply::error(SELECT_IN_CLUSTER))
    });
    if !profile.transaction.is_open() {
        profile.database = chosen?;
        return Ok(Reply::OK.into());
    }
    // The commands behind it are meant for another database, even if this user may not have that.
    if keyspace::parse_database(&args[1]).is_ok_and(|database| database != profile.database) {
        return Err(profile.transaction.spoil(Reply::error(SELECT_IN_MULTI)));
    }
    let kept = chosen.err().unwrap_or(Reply::OK);
    Ok(profile.transaction.queue_reply(kept, call.server.config.limits.max_request_bytes).into())
}

pub fn reset(call: &mut Call, _: &[Bytes]) -> Handled {
    let Profile { id, peer, entrance, opened, commands, .. } = *call.profile;
    let fresh = Profile::new(call.now, id, peer, entrance, &call.server.config);
    let old = std::mem::replace(call.profile, Profile { opened, commands, ..fresh });
    if old.role().is_none() {
        // A stranger gets no more time to log in.
        call.profile.login = old.login;
    }
    // As in Redis, the library stays. It decides which replies are late.
    (call.profile.library, call.profile.library_version) = (old.library, old.library_version);
    if let Some(name) = old.certified_user {
        log_in_by_certificate(call.profile, &call.server.config, &name);
    }
    call.pubsub.remove(id);
    call.server.tracking.remove(id);
    call.server.monitors.remove(id);
    Ok(Action::BeginPipeline(Reply::simple("RESET")))
}

pub fn quit(_: &mut Call, _: &[Bytes]) -> Handled {
    Ok(Action::Quit)
}

pub fn hello(call: &mut Call, args: &[Bytes]) -> Handled {
    let protocol = match args.get(1).map(|version| resp::parse_integer(version)) {
        None => call.profile.protocol,
        Some(Some(2)) => Protocol::Resp2,
        Some(Some(3)) => Protocol::Resp3,
        Some(Some(_)) => return Err(Reply::error("NOPROTO unsupported protocol version")),
        Some(None) => {
            return Err(Reply::error("ERR Protocol version is not an integer or out of range"));
        }
    };
    let mut options = args.get(2..).unwrap_or_default();
    let mut credentials = None;
    let mut name = None;
    loop {
        match options {
            [] => break,
            [option, user, password, rest @ ..] if is(option, "auth") => {
                credentials = Some((user, password));
                options = rest;
            }
            [option, value, rest @ ..] if is(option, "setname") => {
                check_name(value)?;
                name = Some(value);
                options = rest;
            }
            [option, ..] => {
                let text = format!("ERR Syntax error in HELLO option '{}'", quote(option));
                return Err(Reply::error(text));
            }
        }
    }
    if let Some((user, password)) = credentials
        && let Some(action) = log_in(call, user, password, args)?
    {
        return Ok(action);
    }
    call.profile.role().ok_or(Reply::error(HELLO_NEEDS_LOGIN))?;
    if let Some(name) = name {
        call.profile.name = Bytes::copy_from_slice(name);
    }
    call.profile.protocol = protocol;
    let fields = [
        ("server", Reply::bulk("redis")),
        ("version", Reply::bulk(REDIS_VERSION)),
        ("proto", Reply::Integer(if protocol == Protocol::Resp3 { 3 } else { 2 })),
        ("id", Reply::Integer(call.profile.number())),
        ("mode", Reply::bulk(call.profile.entrance.mode())),
        ("role", Reply::bulk("master")),
        ("modules", Reply::Array(Vec::new())),
    ];
    Ok(Reply::Map(fields.map(|(name, value)| (Reply::bulk(name), value)).into()).into())
}
