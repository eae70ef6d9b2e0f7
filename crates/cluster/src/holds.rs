//! How long clients' commands wait out an outage, if the clients do not say so themselves.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Deserialize;

use crate::Config;
use crate::validate::Mistake;

/// A held write must be answered while its shard still remembers the session.
pub const MAX_HOLD: Duration = Duration::from_secs(30 * 60);

/// The cluster file's `[clients]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    /// The hold of every user who has none of their own, and of a cluster without users.
    #[serde(with = "humantime_serde")]
    pub hold: Duration,
    /// A pop's reply is late after this long, unless its client's library is known to wait for less.
    #[serde(with = "humantime_serde")]
    pub late_after: Duration,
    /// The same for the libraries whose names begin with each key, whatever is known of them.
    pub library_late_after: BTreeMap<String, humantime_serde::Serde<Duration>>,
    /// A popped item whose reply was never sent goes back by itself. Otherwise it stays in the ledger.
    pub return_undelivered: bool,
    /// Patterns for the lists that ignore an item which was pushed on them in the last five minutes.
    /// It is empty by default, since some lists hold equal items on purpose. Name the queues of unique job ids whose
    /// clients send pushes again. See journal/safe-re-sends.md.
    pub unique_pushes: Vec<String>,
}

impl Default for Clients {
    fn default() -> Clients {
        Clients {
            hold: Duration::ZERO,
            late_after: crate::LATE_AFTER,
            library_late_after: BTreeMap::new(),
            return_undelivered: true,
            unique_pushes: Vec::new(),
        }
    }
}

/// Each user's hold. The default gives nobody one.
#[derive(Clone, Debug, Default)]
pub struct Holds {
    usual: Duration,
    by_user: BTreeMap<Vec<u8>, Duration>,
}

impl Holds {
    pub fn for_everyone(hold: Duration) -> Holds {
        Holds { usual: hold, by_user: BTreeMap::new() }
    }

    pub fn longest(&self) -> Duration {
        self.by_user.values().copied().fold(self.usual, Duration::max)
    }

    pub fn of(&self, user: &[u8]) -> Duration {
        self.by_user.get(user).copied().unwrap_or(self.usual)
    }
}

impl Config {
    pub fn holds(&self) -> Holds {
        let own = self.users.iter().filter_map(|user| Some((user.name.clone().into(), user.hold?)));
        Holds { usual: self.clients.hold, by_user: own.collect() }
    }
}

pub(crate) fn check(config: &Config) -> Result<(), Mistake> {
    let message = "a hold lasts at most 30 minutes";
    if config.clients.hold > MAX_HOLD {
        return Err(Mistake::new(&["clients", "hold"], message));
    }
    match config.users.iter().position(|user| user.hold > Some(MAX_HOLD)) {
        Some(index) => Err(Mistake::new(&["user", &index.to_string(), "hold"], message)),
        None => Ok(()),
    }
}
