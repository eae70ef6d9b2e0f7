//! Lets in the writes that were held through an outage, without crowding out live traffic.
//!
//! Connections book quotas, first come first served. One that waits for its quota sleeps on a timer.

use std::time::Duration;

/// Held writes enter at most this fast after a heal, so that live traffic hardly notices them.
const SPACING: Duration = Duration::from_micros(8);

const QUOTA_WRITES: u64 = 512;

/// Shared by all connections of a node.
#[derive(Default)]
pub struct Pacer {
    booked_until: Duration,
}

impl Pacer {
    /// Books a quota for some of the `waiting` writes of one connection.
    pub fn book(&mut self, now: Duration, waiting: u64) -> Quota {
        let writes = waiting.min(QUOTA_WRITES);
        let begins = self.booked_until.max(now);
        self.booked_until = begins + SPACING * writes as u32;
        Quota { begins, writes }
    }
}

/// How many held writes a connection may send, and from when.
#[derive(Default)]
pub struct Quota {
    begins: Duration,
    writes: u64,
}

impl Quota {
    pub fn begins(&self) -> Duration {
        self.begins
    }

    /// Absent once it is spent.
    pub fn remaining(&self) -> Option<u64> {
        (self.writes > 0).then_some(self.writes)
    }

    pub fn spend(&mut self) {
        self.writes = self.writes.saturating_sub(1);
    }
}
