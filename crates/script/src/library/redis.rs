//! The library `redis`.

use bytes::Bytes;
use resp::{Protocol, Reply};

use super::Library;
use super::Member::{Constant, Ours};
use crate::number::ALL_DIGITS;
use crate::vm::{Error, Lua, Value};
use crate::{Sha, convert};

pub const LIBRARY: Library = &[
    ("LOG_DEBUG", Constant(Value::Number(0.0))),
    ("LOG_VERBOSE", Constant(Value::Number(1.0))),
    ("LOG_NOTICE", Constant(Value::Number(2.0))),
    ("LOG_WARNING", Constant(Value::Number(3.0))),
    ("REDIS_VERSION", Constant(Value::String(b"7.0.15"))),
    ("REDIS_VERSION_NUM", Constant(Value::Number(0x07_00_0f as f64))),
    ("REPL_NONE", Constant(Value::Number(0.0))),
    ("REPL_AOF", Constant(Value::Number(1.0))),
    ("REPL_REPLICA", Constant(Value::Number(2.0))),
    ("REPL_SLAVE", Constant(Value::Number(2.0))),
    ("REPL_ALL", Constant(Value::Number(3.0))),
    ("acl_check_cmd", Ours(acl_check_cmd)),
    ("breakpoint", Ours(|lua| lua.answer(Value::Boolean(false)))),
    ("call", Ours(|lua| if run_command(lua)? { Ok(1) } else { Err(Error::Thrown) })),
    ("debug", Ours(|_| Ok(0))),
    ("error_reply", Ours(error_reply)),
    ("log", Ours(log)),
    ("pcall", Ours(|lua| run_command(lua).map(|_| 1))),
    ("replicate_commands", Ours(|lua| lua.answer(Value::Boolean(true)))),
    ("set_repl", Ours(set_repl)),
    ("setresp", Ours(setresp)),
    ("sha1hex", Ours(sha1hex)),
    ("status_reply", Ours(status_reply)),
];

const WRONG_ARGUMENTS: &str = "ERR wrong number or type of arguments";

/// Pushes a command's reply. Returns false if that is an error.
fn run_command(lua: &Lua) -> Result<bool, Error> {
    let reply = match command(lua)? {
        Ok(args) => lua.with_host(|host| host.call(&args))?,
        Err(complaint) => {
            let error = Reply::Error(complaint.into());
            if lua.level().reaches(level::Level::FOURTH)
                && let Value::String(name) = lua.get(1)
            {
                lua.with_host(|host| host.note_bad_call(name, &error))?;
            }
            error
        }
    };
    lua.truncate(0);
    convert::push_reply(lua, &reply)?;
    Ok(!reply.is_error())
}

/// The function's arguments as a command, or what is wrong with them.
fn command(lua: &Lua) -> Result<Result<Vec<Bytes>, &'static str>, Error> {
    if lua.settings().registered.borrow().is_some() {
        return Err(
            "attempted to access nonexistent global variable 'call' while loading a library".into(),
        );
    } else if lua.top() == 0 {
        return Ok(Err("ERR Please specify at least one argument for this redis lib call"));
    }
    let mut args = Vec::with_capacity(lua.top() as usize);
    for at in 1..=lua.top() {
        lua.charge(2 * lua.prices().value())?;
        let mut arg = Vec::new();
        match lua.get(at) {
            Value::String(text) => {
                arg.reserve_exact(text.len());
                lua.append(text, &mut arg)?;
            }
            Value::Number(number) => lua.append_number(number, ALL_DIGITS, &mut arg)?,
            _ => return Ok(Err("ERR Lua redis lib command arguments must be strings or integers")),
        }
        args.push(arg.into());
    }
    Ok(Ok(args))
}

/// Raises an error as a command would.
pub(super) fn raise(lua: &Lua, message: &str) -> Result<usize, Error> {
    lua.push_wrapped("err", Value::String(message.as_bytes()))?;
    Err(Error::Thrown)
}

fn acl_check_cmd(lua: &Lua) -> Result<usize, Error> {
    let args = match command(lua)? {
        Ok(args) => args,
        Err(complaint) => return raise(lua, complaint),
    };
    match lua.with_host(|host| host.permits(&args))? {
        Some(is_permitted) => lua.answer(Value::Boolean(is_permitted)),
        None => raise(lua, "ERR Invalid command passed to redis.acl_check_cmd()"),
    }
}

/// The first word of an error is its code, so a lone word gets one.
fn error_reply(lua: &Lua) -> Result<usize, Error> {
    let mut message = Vec::new();
    if let (1, Value::String(text)) = (lua.top(), lua.get(1)) {
        let text = text.strip_prefix(b"-").unwrap_or(text);
        if !text.contains(&b' ') {
            message.extend(b"ERR ");
        }
        lua.append(text, &mut message)?;
        message.truncate(message.iter().rposition(|byte| !b"\r\n".contains(byte)).unwrap_or(0) + 1);
    } else {
        message.extend(WRONG_ARGUMENTS.bytes());
    }
    lua.push_wrapped("err", Value::String(&message)).map(|()| 1)
}

fn status_reply(lua: &Lua) -> Result<usize, Error> {
    match (lua.top(), lua.get(1)) {
        (1, text @ Value::String(_)) => lua.push_wrapped("ok", text)?,
        _ => lua.push_wrapped("err", Value::String(WRONG_ARGUMENTS.as_bytes()))?,
    }
    Ok(1)
}

/// The message goes nowhere. Every replica would write it, and again at each restart.
fn log(lua: &Lua) -> Result<usize, Error> {
    match lua.integer(1) {
        _ if lua.top() < 2 => raise(lua, "ERR redis.log() requires two arguments or more."),
        Ok(0..=3) => Ok(0),
        Ok(_) => raise(lua, "ERR Invalid debug level."),
        Err(_) => raise(lua, "ERR First argument must be a number (log level)."),
    }
}

/// Every write is saved and replicated, whatever the script asks for.
fn set_repl(lua: &Lua) -> Result<usize, Error> {
    match lua.integer(1).unwrap_or(0) {
        _ if lua.top() != 1 => raise(lua, "ERR redis.set_repl() requires one argument."),
        0..=3 => Ok(0),
        _ => raise(
            lua,
            "ERR Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.",
        ),
    }
}

fn setresp(lua: &Lua) -> Result<usize, Error> {
    lua.settings().protocol.set(match lua.integer(1) {
        _ if lua.top() != 1 => return raise(lua, "ERR redis.setresp() requires one argument."),
        Ok(2) => Protocol::Resp2,
        Ok(3) => Protocol::Resp3,
        _ => return raise(lua, "ERR RESP version must be 2 or 3."),
    });
    Ok(0)
}

fn sha1hex(lua: &Lua) -> Result<usize, Error> {
    if lua.top() != 1 {
        return raise(lua, "ERR wrong number of arguments");
    }
    let text = lua.string(1).unwrap_or_default();
    lua.charge(2 * lua.prices().digits() + lua.prices().scan(text.len()))?;
    lua.answer(Value::String(Sha::of(text).to_string().as_bytes()))
}
