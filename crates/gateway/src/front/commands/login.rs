//! Logging in, and what each role may do.

use bytes::Bytes;
use cluster::Role;
use resp::{Args, Limits, Reply};

use super::call::{Action, Call, Handled};
use crate::config::Config;
use crate::event::Attempt;
use crate::front::connection::{Login, PasswordCheck, Profile, Verdict};
use crate::words::{SYNTAX, quote};

/// What a client may send in one command before it has logged in.
pub const STRANGER_LIMITS: Limits =
    Limits { max_args: 10, max_bulk_bytes: 16 << 10, max_request_bytes: 16 << 10 };

const DEFAULT_USER: &[u8] = b"default";

/// A stranger learns nothing about a command, not even that it is malformed.
pub fn refuse_stranger(profile: &Profile) -> Option<Reply> {
    profile.role().is_none().then(|| Reply::error("NOAUTH Authentication required."))
}

/// `needed` is the least role that may run the command, and is absent if a stranger may.
#[inline]
pub fn authorize(profile: &Profile, name: &[u8], needed: Option<Role>) -> Result<(), Reply> {
    if profile.role() >= needed {
        return Ok(());
    }
    Err(refuse_stranger(profile).unwrap_or_else(|| {
        let name = quote(name).to_lowercase();
        Reply::error(format!("NOPERM this user has no permissions to run the '{name}' command"))
    }))
}

pub fn auth(call: &mut Call, args: &[Bytes]) -> Handled {
    let (user, password) = match args {
        [_, _] if !call.server.config.requires_login => {
            return Err(Reply::error(
                "ERR AUTH <password> called without any password configured for the default \
                 user. Are you sure your configuration is correct?",
            ));
        }
        [_, password] => (DEFAULT_USER, password),
        [_, user, password] => (&user[..], password),
        _ => return Err(SYNTAX),
    };
    Ok(log_in(call, user, password, args)?.unwrap_or(Reply::OK.into()))
}

/// Logs the client in as the user whom its certificate names, if that user may log in so.
pub fn log_in_by_certificate(profile: &mut Profile, config: &Config, name: &str) -> bool {
    let user = config.users.iter().find(|user| user.name == name && user.certificate_login);
    let Some(user) = user.filter(|_| !config.awaits_users) else { return false };
    profile.permissions = user.permissions().map(Box::new);
    profile.login = Login::Known(user.role);
    profile.user = Bytes::copy_from_slice(name.as_bytes());
    profile.certified_user = Some(name.into());
    true
}

/// Returns an action if the password has yet to be checked, and the command `args` must run again.
pub fn log_in(
    call: &mut Call,
    user: &[u8],
    password: &Bytes,
    args: &[Bytes],
) -> Result<Option<Action>, Reply> {
    let profile = &mut *call.profile;
    // What it hears would outlive a change to the user who was allowed that.
    let is_listening = profile.is_monitor || call.pubsub.subscriber(profile.id).is_some();
    if is_listening && user != profile.user_name() {
        let what = if profile.is_monitor { "monitor" } else { "subscriber" };
        return Err(Reply::error(format!("ERR a {what} cannot log in as another user")));
    }
    if call.server.config.awaits_users {
        return Err(Reply::error(
            "TRYAGAIN this node has a new or damaged data folder, and has yet to hear from the others who the users are",
        ));
    }
    let requires_login = call.server.config.requires_login;
    let verdict = match std::mem::replace(&mut profile.password_check, PasswordCheck::None) {
        PasswordCheck::Done(verdict) => verdict,
        // As in Redis, a server without passwords has one user, whom any password fits.
        _ if !requires_login && user == DEFAULT_USER => return Ok(None),
        _ if !requires_login || user.len() + password.len() > STRANGER_LIMITS.max_request_bytes => {
            call.server.stats.wrong_passwords += 1;
            Verdict::Denied
        }
        _ => {
            profile.password_check = PasswordCheck::Pending;
            let (user, password) = (Bytes::copy_from_slice(user), password.clone());
            let attempt = Attempt { client: profile.id, from: profile.peer.ip(), user, password };
            return Ok(Some(Action::CheckPassword(attempt, Args::from(args))));
        }
    };
    match verdict {
        Verdict::Accepted(role) => {
            let known = call.server.config.users.iter().find(|it| it.name.as_bytes() == user);
            profile.permissions = known.and_then(|it| it.permissions()).map(Box::new);
            profile.login = Login::Known(role);
            profile.user = Bytes::copy_from_slice(user);
            Ok(None)
        }
        Verdict::Denied => {
            Err(Reply::error("WRONGPASS invalid username-password pair or user is disabled."))
        }
        // A client that is logged in already could have writes behind this, and must not repeat them.
        Verdict::Busy if profile.role().is_some() => Err(Reply::error(format!("ERR {BUSY}"))),
        Verdict::Busy => Err(Reply::error(format!("TRYAGAIN {BUSY}"))),
    }
}

const BUSY: &str = "too many passwords are waiting to be checked";
