//! Who a client is, and what it has chosen for its connection.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Database, Permissions, Role, ShardId};
use resp::Protocol;

use super::transaction::Transaction;
use crate::event::{ClientId, Entrance};

/// The result of checking a password.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Accepted(Role),
    Denied,
    /// It was not checked.
    Busy,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Login {
    Stranger { since: Duration },
    Known(Role),
}

/// Checking a password is slow, so the gateway's caller does it. The command that brought the password
/// is deferred, with all behind it, and runs a second time once the verdict is in.
#[derive(Clone, Copy, PartialEq)]
pub enum PasswordCheck {
    None,
    Pending,
    Done(Verdict),
}

/// How far its `WB.HISTORY` has come.
#[derive(Default)]
pub enum SearchState {
    #[default]
    None,
    Pending,
    Done(Box<resp::Reply>),
}

/// Plain data, which the commands that concern a connection read and change.
pub struct Profile {
    pub id: ClientId,
    pub peer: SocketAddr,
    pub entrance: Entrance,
    pub opened: Duration,
    pub login: Login,
    pub password_check: PasswordCheck,
    pub search: SearchState,
    pub user: Bytes,
    /// The user whom its TLS certificate names, and to whom `RESET` returns it.
    pub certified_user: Option<Box<str>>,
    /// Absent if the user may touch everything.
    pub permissions: Option<Box<Permissions>>,
    pub protocol: Protocol,
    pub database: Database,
    pub name: Bytes,
    pub library: String,
    pub library_version: String,
    /// It has sent a command whose name has no capitals.
    pub writes_lower_case: bool,
    /// The shards whose keys it has sent here, though their homes, which have been away, are elsewhere.
    pub bypassed_homes: BTreeSet<ShardId>,
    /// `READONLY` sets this.
    pub allows_stale_reads: bool,
    /// `WB.HOLD` sets this. Until then the user's hold applies.
    pub hold: Option<Duration>,
    /// `WB.WRITES` sets this. Until then the user's `strict_writes` applies.
    pub is_strict: Option<bool>,
    /// `CLIENT REPLY OFF` sets this.
    pub is_muted: bool,
    pub transaction: Transaction,
}

impl Profile {
    pub fn new(
        now: Duration,
        id: ClientId,
        peer: SocketAddr,
        entrance: Entrance,
        requires_login: bool,
    ) -> Profile {
        let stranger = Login::Stranger { since: now };
        Profile {
            id,
            peer,
            entrance,
            opened: now,
            login: if requires_login { stranger } else { Login::Known(Role::Admin) },
            password_check: PasswordCheck::None,
            search: SearchState::None,
            user: Bytes::new(),
            certified_user: None,
            permissions: None,
            protocol: Protocol::default(),
            database: Database::ZERO,
            name: Bytes::new(),
            library: String::new(),
            library_version: String::new(),
            writes_lower_case: false,
            bypassed_homes: BTreeSet::new(),
            allows_stale_reads: false,
            hold: None,
            is_strict: None,
            is_muted: false,
            transaction: Transaction::default(),
        }
    }

    pub fn is_go_redis(&self) -> bool {
        self.library.starts_with("go-redis")
    }

    /// go-redis may give no name, but it spells its commands in lower case, which few others do.
    pub fn may_be_go_redis(&self) -> bool {
        self.is_go_redis() || self.library.is_empty() && self.writes_lower_case
    }

    /// Whether its library may time a write out by default, and send it again. These three never do.
    pub fn may_repeat_writes(&self) -> bool {
        let is_named = |name: &str| {
            self.library.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name))
        };
        self.may_be_go_redis()
            || !self.library.is_empty()
                && !["ioredis", "node-redis", "lettuce"].into_iter().any(is_named)
    }

    pub fn user_name(&self) -> &[u8] {
        if self.user.is_empty() { b"default" } else { &self.user }
    }

    /// Absent until the client has logged in.
    pub fn role(&self) -> Option<Role> {
        if let Login::Known(role) = self.login { Some(role) } else { None }
    }
}
