//! `ACL`, which only shows the users. They are set in the cluster file.

use bytes::Bytes;
use cluster::{Role, User};
use resp::Reply;

use super::call::{Call, Handled};
use super::login::authorize;
use crate::words::{help, is, misused};

const VERBS: &[&str] = &["WHOAMI", "USERS", "LIST", "GETUSER name"];
const CHANGES: [&str; 4] = ["setuser", "deluser", "load", "save"];

pub fn acl(call: &mut Call, args: &[Bytes]) -> Handled {
    let config = &call.server.config;
    // As in Redis, a server without passwords has one user.
    let everyone = [User::new("default", Role::Admin)];
    let users = if config.requires_login { &config.users[..] } else { &everyone };
    let me = call.profile.user_name();
    let admin_only = || authorize(call.profile, &args[0], Some(Role::Admin));
    let reply = match &args[1..] {
        [verb] if is(verb, "whoami") => Reply::bulk(me),
        [verb] if is(verb, "help") => help("ACL", VERBS),
        [verb] if is(verb, "users") || is(verb, "list") => {
            admin_only()?;
            let show = |user: &User| if is(verb, "list") { line(user) } else { user.name.clone() };
            Reply::Array(users.iter().map(|user| Reply::bulk(show(user))).collect())
        }
        [verb, name] if is(verb, "getuser") => {
            if name != me {
                admin_only()?;
            }
            users.iter().find(|user| user.name == *name).map_or(Reply::Nil, fields)
        }
        [verb, ..] if CHANGES.iter().any(|change| is(verb, change)) => {
            return Err(Reply::error(
                "ERR users are set in the cluster file; change it and reload",
            ));
        }
        _ => return Err(misused(args, VERBS)),
    };
    Ok(reply.into())
}

/// A user in Redis's notation, but for the databases, which it lacks.
struct Rules {
    commands: String,
    keys: String,
    channels: String,
    databases: String,
}

fn rules(user: &User) -> Rules {
    let marked = |mark: &str, patterns: &Option<Vec<String>>| match patterns {
        Some(patterns) => Vec::from_iter(patterns.iter().map(|it| format!("{mark}{it}"))).join(" "),
        None => format!("{mark}*"),
    };
    let commands = match user.role {
        Role::Admin => "+@all",
        Role::ReadWrite => "+@all -@admin",
        Role::ReadOnly => "+@all -@admin -@write",
    };
    let databases = user.databases.as_ref().map(|it| it.iter().map(u8::to_string));
    Rules {
        commands: commands.into(),
        keys: marked("~", &user.keys),
        channels: marked("&", &user.channels),
        databases: databases.map_or("*".into(), |numbers| Vec::from_iter(numbers).join(",")),
    }
}

fn line(user: &User) -> String {
    let Rules { commands, keys, channels, databases } = rules(user);
    let words = ["user", &user.name, "on", &keys, &channels, &format!("db={databases}"), &commands];
    Vec::from_iter(words.into_iter().filter(|word| !word.is_empty())).join(" ")
}

/// No hash is shown.
fn fields(user: &User) -> Reply {
    let Rules { commands, keys, channels, databases } = rules(user);
    let fields = [
        ("flags", Reply::Set(vec![Reply::bulk("on")])),
        ("passwords", Reply::Array(Vec::new())),
        ("commands", Reply::bulk(commands)),
        ("keys", Reply::bulk(keys)),
        ("channels", Reply::bulk(channels)),
        ("databases", Reply::bulk(databases)),
        ("selectors", Reply::Array(Vec::new())),
    ];
    Reply::Map(fields.map(|(name, value)| (Reply::bulk(name), value)).into())
}
