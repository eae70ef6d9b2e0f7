//! Who a connection is, and what it may do.
//!
//! Checking a password is slow, so the caller does it: the command that brought the password is
//! set aside, with all behind it, and is run a second time once the [`Verdict`] is in.

use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use cluster::Role;
use resp::{Args, Limits, Reply};

use super::{Action, Handled, is, quote};
use crate::client::Client;
use crate::context::Context;
use crate::{ClientId, Event};

/// What a stranger may send in one command, leave unread, and take to log in.
const STRANGER_LIMITS: Limits =
    Limits { max_args: 10, max_bulk_bytes: 16 << 10, max_request_bytes: 16 << 10 };
const STRANGER_OUTPUT_BYTES: usize = 64 << 10;
const LOGIN_WITHIN: Duration = Duration::from_secs(10);

const DEFAULT_USER: &[u8] = b"default";

/// A password for the caller to check. It has no `Debug`, so that it cannot end up in a log.
pub struct Attempt {
    pub client: ClientId,
    pub from: IpAddr,
    pub user: Bytes,
    pub password: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Granted(Role),
    Denied,
    /// It was not checked.
    Busy,
}

pub struct Login {
    /// `None` for a stranger.
    pub role: Option<Role>,
    pub is_checking: bool,
    pub verdict: Option<Verdict>,
    since: Duration,
}

impl Login {
    pub fn new(context: &Context) -> Login {
        let role = (!context.config.requires_login).then_some(Role::Admin);
        Login { role, is_checking: false, verdict: None, since: context.now }
    }

    pub fn limits(&self, context: &Context) -> Limits {
        if self.role.is_some() { context.config.limits } else { STRANGER_LIMITS }
    }
}

/// Ends the connection of a stranger that has overstayed, or has it looked at when it will have.
pub fn watch_stranger(client: &mut Client, context: &mut Context) {
    if client.login.role.is_some() || client.output.is_discarded() {
        return;
    }
    let deadline = client.login.since + LOGIN_WITHIN;
    if context.now < deadline && client.output.unwritten().len() <= STRANGER_OUTPUT_BYTES {
        return client.set_timer(deadline, context);
    }
    context.outputs.events.push_back(Event::Abort(client.id));
    client.stop_parsing();
    client.disconnect(context);
}

/// `is_write` is for a data command that writes.
pub fn authorize(client: &Client, args: &[Bytes], is_write: bool) -> Result<(), Reply> {
    let is_any = |word: &[u8], names: &[&str]| names.iter().any(|name| is(word, name));
    let role = match client.login.role {
        Some(Role::Admin) => return Ok(()),
        Some(role) => role,
        None if is_any(&args[0], &["auth", "hello", "quit", "reset"]) => return Ok(()),
        None => return Err(Reply::error("NOAUTH Authentication required.")),
    };
    let is_for_admins = is_any(&args[0], &["config", "flushall", "flushdb", "slowlog"])
        || is(&args[0], "client")
            && args.get(1).is_some_and(|verb| is_any(verb, &["list", "kill", "unblock"]));
    let is_for_writers = is_write || is_any(&args[0], &["wb.once", "wb.hold"]);
    if is_for_admins || is_for_writers && role < Role::ReadWrite {
        let name = quote(&args[0]).to_lowercase();
        let text = format!("NOPERM this user has no permissions to run the '{name}' command");
        return Err(Reply::error(text));
    }
    Ok(())
}

pub fn auth(client: &mut Client, args: &[Bytes], context: &mut Context) -> Handled {
    let (user, password) = match args {
        [_, _] if !context.config.requires_login => {
            return Err(Reply::error(
                "ERR AUTH <password> called without any password configured for the default \
                 user. Are you sure your configuration is correct?",
            ));
        }
        [_, password] => (DEFAULT_USER, password),
        [_, user, password] => (&user[..], password),
        _ => return Err(Reply::error("ERR syntax error")),
    };
    let is_done = log_in(client, user, password, context)?;
    Ok(if is_done { Reply::OK.into() } else { again(args) })
}

/// Sets the command aside until its password has been checked.
pub fn again(args: &[Bytes]) -> Action {
    Action::Defer(Args::from(args))
}

/// False if the verdict is still out, and the command must be run [`again`].
pub fn log_in(
    client: &mut Client,
    user: &[u8],
    password: &Bytes,
    context: &mut Context,
) -> Result<bool, Reply> {
    let verdict = match client.login.verdict.take() {
        Some(verdict) => verdict,
        // As in Redis, a server without passwords has one user, whom any password fits.
        None if !context.config.requires_login && user == DEFAULT_USER => return Ok(true),
        None if !context.config.requires_login => Verdict::Denied,
        None if user.len() + password.len() > STRANGER_LIMITS.max_request_bytes => Verdict::Denied,
        None => {
            client.login.is_checking = true;
            let (user, password) = (Bytes::copy_from_slice(user), password.clone());
            let attempt = Attempt { client: client.id, from: client.peer.ip(), user, password };
            context.outputs.attempts.push_back(attempt);
            return Ok(false);
        }
    };
    match verdict {
        Verdict::Granted(role) => {
            (client.login.role, client.settings.user) = (Some(role), Bytes::copy_from_slice(user));
            Ok(true)
        }
        Verdict::Denied => {
            Err(Reply::error("WRONGPASS invalid username-password pair or user is disabled."))
        }
        Verdict::Busy => Err(Reply::error("TRYAGAIN too many passwords are waiting to be checked")),
    }
}

/// `HELLO` without a password is no way round logging in.
pub fn require(client: &Client) -> Result<(), Reply> {
    client.login.role.map(drop).ok_or(Reply::error(
        "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO \
         AUTH <user> <pass> option can be used to authenticate the client and select the RESP \
         protocol version at the same time",
    ))
}
