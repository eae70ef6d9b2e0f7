//! Who a client is, and what it has chosen for its connection.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Database, Permissions, Role, ShardId};
use keyspace::{Guard, Meter};
use resp::Protocol;
use smallvec::SmallVec;

use super::tracker::Tracker;
use super::transaction::Transaction;
use crate::config::Config;
use crate::event::{ClientId, Entrance};
use crate::node::calls::Row;

/// Each node shows ids from a range of its own. So an id that a balancer takes to another node names nobody there.
const IDS_PER_NODE: i64 = 1_000_000_000_000;
/// Each start begins in another part of that range, so an id from before it names nobody either.
const IDS_PER_START: i64 = 1_000_000_000;
const STARTS: i64 = 768;

fn first_number(config: &Config) -> i64 {
    let start = 256 * i64::from(config.generation) + i64::from(config.start.saturating_sub(1));
    config.node.0 as i64 * IDS_PER_NODE + start % STARTS * IDS_PER_START
}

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
    /// What its node adds to the ids that it shows.
    pub first_number: i64,
    pub peer: SocketAddr,
    pub entrance: Entrance,
    pub opened: Duration,
    /// It was opened soon after a restart, or after its host had lost a connection.
    pub may_be_reconnection: bool,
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
    /// When it last told either of those.
    pub named_at: Duration,
    /// It has sent a command whose name has no capitals.
    pub writes_lower_case: bool,
    /// The shards whose keys it has sent here, though their homes, which have been away, are elsewhere.
    pub bypassed_homes: BTreeSet<ShardId>,
    /// `READONLY` and `READWRITE` set this. Until then the user's `stale_reads` applies.
    pub allows_stale_reads: Option<bool>,
    /// `WB.HOLD` sets this. Until then the user's hold applies.
    pub hold: Option<Duration>,
    /// `WB.WRITES` sets this. Until then the user's `strict_writes` applies.
    pub is_strict: Option<bool>,
    /// `CLIENT REPLY OFF` sets this.
    pub is_muted: bool,
    pub transaction: Transaction,
    /// Present under `CLIENT TRACKING`.
    pub tracking: Option<Box<Tracker>>,
    pub is_monitor: bool,
    /// How many commands it has sent, and the last one's name and subcommand.
    pub commands: u64,
    pub last_command: (&'static str, SmallVec<[u8; 16]>),
    /// The row in the catalog of the last one that was interpreted.
    pub last_row: Option<Row>,
}

impl Profile {
    pub fn new(
        now: Duration,
        id: ClientId,
        peer: SocketAddr,
        entrance: Entrance,
        config: &Config,
    ) -> Profile {
        let stranger = Login::Stranger { since: now };
        Profile {
            id,
            first_number: first_number(config),
            peer,
            entrance,
            opened: now,
            may_be_reconnection: false,
            login: if config.requires_login { stranger } else { Login::Known(Role::Admin) },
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
            named_at: now,
            writes_lower_case: false,
            bypassed_homes: BTreeSet::new(),
            allows_stale_reads: None,
            hold: None,
            is_strict: None,
            is_muted: false,
            transaction: Transaction::default(),
            tracking: None,
            is_monitor: false,
            commands: 0,
            last_command: ("NULL", SmallVec::new()),
            last_row: None,
        }
    }

    /// Its id as clients see it.
    pub fn number(&self) -> i64 {
        self.number_of(self.id)
    }

    /// The same for any connection of its node.
    pub fn number_of(&self, id: ClientId) -> i64 {
        self.first_number + id as i64
    }

    /// The inverse of [`Profile::number_of`].
    pub fn neighbour(&self, number: i64) -> Option<ClientId> {
        number.checked_sub(self.first_number)?.try_into().ok()
    }

    #[inline]
    pub fn note_command(&mut self, name: &'static str, subcommand: Option<&Bytes>) {
        let (last_name, verb) = &mut self.last_command;
        (self.commands, *last_name) = (self.commands + 1, name);
        verb.clear();
        let is_word = |it: &&Bytes| it.len() <= 16 && it.iter().all(u8::is_ascii_graphic);
        subcommand.filter(is_word).inspect(|it| verb.extend(it.iter().map(u8::to_ascii_lowercase)));
    }

    pub fn is_go_redis(&self) -> bool {
        self.library.starts_with("go-redis")
    }

    /// go-redis may give no name, but it spells its commands in lower case, which few others do.
    pub fn may_be_go_redis(&self) -> bool {
        self.is_go_redis() || self.library.is_empty() && self.writes_lower_case
    }

    /// redis-py repeats only the refused command, and gives each try its own timeout. If it raised the error instead,
    /// it would drop the jobs that other nodes have given the same pipeline.
    pub fn retries_safely(&self) -> bool {
        self.is_named("redis-py")
    }

    pub fn is_glide(&self) -> bool {
        self.is_named("glide")
    }

    pub fn is_lettuce(&self) -> bool {
        self.is_named("lettuce")
    }

    fn is_named(&self, name: &str) -> bool {
        self.library.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name))
    }

    /// Redisson 3 gives no name.
    pub fn may_be_redisson(&self) -> bool {
        self.library.is_empty() || self.library.to_ascii_lowercase().starts_with("redisson")
    }

    /// Whether its library may time a write out by default, and send it again. These three never do.
    pub fn may_repeat_writes(&self) -> bool {
        self.may_be_go_redis()
            || !self.library.is_empty()
                && !["ioredis", "node-redis", "lettuce"].into_iter().any(|it| self.is_named(it))
    }

    /// Whether its user may learn of this key.
    pub fn may_access(&self, database: Database, key: &[u8]) -> bool {
        let allows = |it| Guard::new(it, &Meter::default()).may_access(database, key);
        self.permissions.as_deref().is_none_or(allows)
    }

    pub fn user_name(&self) -> &[u8] {
        if self.user.is_empty() { b"default" } else { &self.user }
    }

    /// Absent until the client has logged in.
    pub fn role(&self) -> Option<Role> {
        if let Login::Known(role) = self.login { Some(role) } else { None }
    }
}
