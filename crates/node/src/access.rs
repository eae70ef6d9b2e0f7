//! Tells the gateway who has access, straight from the news.
//!
//! The rest of an applied file can be refused, or wait for a disk that hangs. Its users and bans must hold even so.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use cluster::{Config, User};
use tracing::{info, warn};

use crate::news::Desk;
use crate::sequel::{Leaver, Then};
use crate::serve::Command;

/// How long a node with an empty disk keeps its client ports shut while it asks for the file in force.
pub const ASKS_WITHIN: Duration = Duration::from_secs(3);
const ASKING_INTERVAL: Duration = Duration::from_millis(100);

pub struct Access {
    pub revision: u32,
    users: Vec<User>,
    banned: Vec<String>,
}

impl Access {
    fn of(Config { revision, users, security, .. }: Config) -> Access {
        Access { revision, users, banned: security.banned }
    }

    /// The settings of an earlier file, with these users and bans. Passwords are never turned off this way.
    pub fn lay_over(&self, earlier: &Config) -> Config {
        let mut config = earlier.clone();
        if !self.users.is_empty() {
            config.users.clone_from(&self.users);
        }
        config.security.banned.clone_from(&self.banned);
        config
    }
}

pub fn follow_news(desk: &Arc<Desk>, send: impl Fn(Command) + Send + 'static) {
    let watched = desk.clone();
    desk.watch(move || send(Command::Access(Access::of(watched.config()))));
}

/// For a node whose disk is empty, or has lost its news. Its host's file may name users that `waybill apply` has since
/// removed, so it takes logins only once it has had enough nodes' news. Its own counts if it `is_restored` with the whole cluster.
///
/// A node that began with no users has a `restarter`, for if there are some. Nothing that strangers have sent outlives that.
pub fn await_file(
    desk: Arc<Desk>,
    is_restored: bool,
    restarter: Option<Leaver>,
    send: impl Fn(Command) + Send + 'static,
) -> io::Result<thread::JoinHandle<()>> {
    thread::Builder::new().name("access".into()).spawn(move || {
        let why = if desk.is_unsure() { "has lost its news" } else { "is new" };
        info!(
            "the data folder {why}, so logins wait until other nodes have told who the users are"
        );
        let has_heard = |name: &str| desk.has_heard(name) || (is_restored && name == desk.name());
        while let Some(names) = to_ask(&desk.config(), desk.name(), has_heard) {
            names.into_iter().for_each(|name| desk.begin_call(name, None));
            thread::sleep(ASKING_INTERVAL);
        }
        send(Command::Access(Access::of(desk.config())));
        desk.end_doubt().unwrap_or_else(|why| warn!("{why:#}"));
        if let Some(leaver) = restarter.filter(|_| !desk.config().users.is_empty()) {
            info!("restarting, since the applied cluster file has users");
            return leaver.leave(Then::Restart);
        }
        send(Command::TakeLogins);
        info!("taking logins");
    })
}

/// The peers to ask, unless half the replicas of some shard have been heard. Those include one of any majority.
fn to_ask(config: &Config, me: &str, has_heard: impl Fn(&str) -> bool) -> Option<Vec<String>> {
    let holders = |shard| config.hosts(shard).iter().map(|&seat| config.holder_name(seat));
    let is_heard =
        |shard| 2 * holders(shard).filter(|it| has_heard(it)).count() >= holders(shard).len();
    let mut shards = Vec::from_iter(config.shard_ids());
    if shards.iter().copied().any(is_heard) {
        return None;
    }
    // The others are called in turn anyway.
    shards.sort_by_key(|&shard| holders(shard).all(|it| it != me));
    let unheard = |shard| {
        Vec::from_iter(holders(shard).filter(|&it| it != me && !has_heard(it)).map(String::from))
    };
    shards.into_iter().map(unheard).find(|names| !names.is_empty())
}
