//! Guesses which new connections take the place of lost ones. GLIDE sends on those the requests that it has kept meanwhile.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

/// The clients that one fault has cut off are back within this long of the first one.
const RECONNECT_WITHIN: Duration = Duration::from_secs(30);

const HOSTS_MAX: usize = 4096;

/// Each time is that of the first connection since the fault.
#[derive(Default)]
pub struct Reconnections {
    after_start: Option<Duration>,
    /// The hosts that have had a connection of GLIDE's break.
    after_break: BTreeMap<IpAddr, Option<Duration>>,
}

impl Reconnections {
    pub fn note_break(&mut self, host: IpAddr) {
        if self.after_break.len() == HOSTS_MAX {
            self.after_break.pop_first();
        }
        self.after_break.insert(host, None);
    }

    /// Returns whether it may be a reconnection.
    pub fn note_connection(&mut self, now: Duration, host: IpAddr, has_restarted: bool) -> bool {
        let is_soon = |first: &mut Option<_>| now <= *first.get_or_insert(now) + RECONNECT_WITHIN;
        let follows_break = self.after_break.get_mut(&host).is_some_and(is_soon);
        if !follows_break {
            self.after_break.remove(&host);
        }
        is_soon(&mut self.after_start) && has_restarted || follows_break
    }
}
