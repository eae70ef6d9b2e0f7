//! Handshakes and other commands about the connection itself.

use bytes::Bytes;
use resp::{Protocol, Reply};

use super::client_command::check_name;
use super::info::REDIS_VERSION;
use super::login::{self, Login};
use super::{Handled, Settings, Transaction, integer, is, quote, wrong_arity};
use crate::client::Client;
use crate::context::Context;

pub fn ping(_: &mut Client, args: &[Bytes], _: &mut Context) -> Handled {
    match args {
        [_] => Ok(Reply::simple("PONG").into()),
        [_, message] => Ok(Reply::bulk(message).into()),
        _ => Err(wrong_arity("ping")),
    }
}

pub fn echo(_: &mut Client, args: &[Bytes], _: &mut Context) -> Handled {
    Ok(Reply::bulk(&args[1]).into())
}

pub fn select(_: &mut Client, args: &[Bytes], _: &mut Context) -> Handled {
    match integer(&args[1])? {
        0 => Ok(Reply::OK.into()),
        _ => Err(Reply::error("ERR DB index is out of range")),
    }
}

pub fn reset(client: &mut Client, _: &[Bytes], context: &mut Context) -> Handled {
    client.set_name(b"", context);
    client.settings = Settings::default();
    client.transaction = Transaction::default();
    client.begin_pipeline();
    client.login = Login::new(context);
    Ok(Reply::simple("RESET").into())
}

pub fn quit(client: &mut Client, _: &[Bytes], _: &mut Context) -> Handled {
    client.stop_parsing();
    Ok(Reply::OK.into())
}

pub fn hello(client: &mut Client, args: &[Bytes], context: &mut Context) -> Handled {
    let protocol = match args.get(1).map(|version| resp::parse_integer(version)) {
        None => client.settings.protocol,
        Some(Some(2)) => Protocol::Resp2,
        Some(Some(3)) => Protocol::Resp3,
        Some(Some(_)) => return Err(Reply::error("NOPROTO unsupported protocol version")),
        Some(None) => {
            return Err(Reply::error("ERR Protocol version is not an integer or out of range"));
        }
    };
    let (mut options, mut credentials, mut name) = (args.get(2..).unwrap_or_default(), None, None);
    loop {
        match options {
            [] => break,
            [option, user, password, rest @ ..] if is(option, "auth") => {
                (credentials, options) = (Some((user, password)), rest);
            }
            [option, value, rest @ ..] if is(option, "setname") => {
                check_name(value)?;
                (name, options) = (Some(value), rest);
            }
            [option, ..] => {
                let text = format!("ERR Syntax error in HELLO option '{}'", quote(option));
                return Err(Reply::error(text));
            }
        }
    }
    if let Some((user, password)) = credentials
        && !login::log_in(client, user, password, context)?
    {
        return Ok(login::again(args));
    }
    login::require(client)?;
    if let Some(name) = name {
        client.set_name(name, context);
    }
    client.settings.protocol = protocol;
    let fields = [
        ("server", Reply::bulk("redis")),
        ("version", Reply::bulk(REDIS_VERSION)),
        ("proto", Reply::Integer(if protocol == Protocol::Resp3 { 3 } else { 2 })),
        ("id", Reply::Integer(client.id as i64)),
        ("mode", Reply::bulk("standalone")),
        ("role", Reply::bulk("master")),
        ("modules", Reply::Array(Vec::new())),
    ];
    Ok(Reply::Map(fields.map(|(name, value)| (Reply::bulk(name), value)).into()).into())
}
