//! The hosts from which Lettuce's cluster client subscribes to notifications, or may be about to do so again.
//!
//! One list of nodes that lacks a home ends its subscription there for good, and it may ask for that list before its
//! subscriber has reconnected.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use crate::config::Config;

/// Lettuce pauses for up to 30 s between attempts to reconnect, and gives each 10 s.
const LONGEST_RECONNECTION: Duration = Duration::from_secs(40);

pub struct NotifiedLettuces {
    /// How much longer each host counts without a subscriber.
    hosts: BTreeMap<IpAddr, Duration>,
    /// The same for all hosts, since a node that has restarted does not know whose subscribers it had.
    all: Duration,
}

impl NotifiedLettuces {
    pub fn new(config: &Config) -> NotifiedLettuces {
        let all = if config.start == 1 { Duration::ZERO } else { LONGEST_RECONNECTION };
        NotifiedLettuces { hosts: BTreeMap::new(), all }
    }

    /// The node has run for at least `served` since the last review. Nobody can reconnect while it is frozen.
    pub fn review(&mut self, served: Duration, subscribed: impl Iterator<Item = IpAddr>) {
        for left in self.hosts.values_mut().chain([&mut self.all]) {
            *left = left.saturating_sub(served);
        }
        self.hosts.retain(|_, left| !left.is_zero());
        self.hosts.extend(subscribed.map(|host| (host, LONGEST_RECONNECTION)));
    }

    pub fn contains(&self, host: &IpAddr) -> bool {
        !self.all.is_zero() || self.hosts.contains_key(host)
    }
}
