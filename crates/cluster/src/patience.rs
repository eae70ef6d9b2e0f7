//! How long each client library waits for a reply. A later one may be discarded, so its items are in doubt.

use std::time::Duration;

use crate::Config;
use crate::holds::{Clients, MAX_HOLD};
use crate::validate::Mistake;

/// Jedis waits for this long, and every stock client that is not in `LIBRARIES` waits for longer.
pub const LATE_AFTER: Duration = Duration::from_secs(2);

/// The libraries that give up sooner, by the start of the name that they send with `CLIENT SETINFO`.
/// Each has its [`Patience`] in milliseconds, which leaves some of its timeout to the network and to itself.
const LIBRARIES: [(&str, Option<u64>, u64); 3] = [
    // It waits for 250 ms, and for 500 ms past a blocking command's timeout.
    ("glide", Some(220), 450),
    // Its asynchronous connections wait for 500 ms.
    ("redis-rs", Some(450), 450),
    // With `blockingTimeout`, it answers nil itself 100 ms past a blocking command's timeout.
    ("ioredis", None, 50),
];

/// Whether a library shares one connection among its callers, and so may send a request while a reply lies unread.
pub fn sends_without_reading(library: &str) -> bool {
    const SHARING: [&str; 9] = [
        "ioredis",
        "iovalkey",
        "node-redis",
        "lettuce",
        "glide",
        "redis-rs",
        "rueidis",
        "valkey-go",
        "se.redis",
    ];
    let library = library.to_ascii_lowercase();
    SHARING.iter().any(|name| library.starts_with(name))
}

/// How long a client is sure to wait for a reply.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Patience {
    /// From when it sent the command.
    pub reply: Duration,
    /// From the end of a blocking command's own timeout.
    pub past_timeout: Duration,
}

impl Clients {
    /// The patience of a client that has given this name for its library, which may be empty.
    pub fn patience_of(&self, library: &str) -> Patience {
        let is_named =
            |name: &str| library.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name));
        let known = LIBRARIES.iter().find(|(name, ..)| is_named(name));
        let set = self.library_late_after.iter().filter(|(name, _)| is_named(name));
        let usual = known.and_then(|it| it.1).map_or(Duration::MAX, Duration::from_millis);
        let reply = match set.max_by_key(|(name, _)| name.len()) {
            Some((_, &late_after)) => *late_after,
            None => usual.min(self.late_after),
        };
        Patience { reply, past_timeout: known.map_or(reply, |it| Duration::from_millis(it.2)) }
    }
}

pub(crate) fn check(Config { clients, .. }: &Config) -> Result<(), Mistake> {
    let message =
        "give the time for which clients wait for a reply: above 0, and at most 30 minutes";
    let is_wrong = |time: Duration| time.is_zero() || time > MAX_HOLD;
    if is_wrong(clients.late_after) {
        return Err(Mistake::new(&["clients", "late_after"], message));
    }
    for (name, &time) in &clients.library_late_after {
        let path = ["clients", "library_late_after", name];
        if name.is_empty() {
            return Err(Mistake::new(&path, "name a library, as CLIENT LIST shows it in lib-name"));
        } else if is_wrong(*time) {
            return Err(Mistake::new(&path, message));
        }
    }
    Ok(())
}
