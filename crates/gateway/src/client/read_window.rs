//! How many reads of one connection may be out at once, and how those that went stale are repeated.
//!
//! Reads that run side by side come back as of different times, and must look as if they ran in
//! turn. Asking again for "this time or later" does not settle that: keys that are written all the
//! time would come back newer each round, and make each other stale for ever. So the repeats all
//! *aim* at one time, a little ahead of what the shards have applied, and each replica answers as
//! it passes that time.

use std::time::Duration;

use wire::{Time, span};

const FIRST: usize = 16;
const READS: usize = 256;
const BYTES: usize = 8 << 20;

/// An aim must lie beyond where the replicas will be when they hear of it, and costs that wait.
const LEAD_MIN: Duration = Duration::from_millis(2);
const LEAD_MAX: Duration = Duration::from_millis(256);

pub struct ReadWindow {
    size: usize,
    lead: Duration,
    /// Entries below this number have been repeated with an aim.
    aimed_below: u64,
}

impl ReadWindow {
    pub const NEW: ReadWindow = ReadWindow { size: FIRST, lead: LEAD_MIN, aimed_below: 0 };

    pub fn size(&self) -> usize {
        self.size
    }

    /// A read has been answered to the client.
    pub fn widen(&mut self) {
        self.size = (self.size + 1).min(READS);
    }

    /// So that a pipeline of large values cannot flood a link that all share.
    pub fn observe(&mut self, reply_bytes: usize) {
        if self.size * reply_bytes > BYTES {
            self.size = (BYTES / reply_bytes).max(1);
        }
    }

    /// The entry `head` is stale, and `latest` is the newest time known. Returns the time to aim
    /// at, and the end of the entries to repeat, which is at most `sent_below`.
    pub fn aim(&mut self, head: u64, sent_below: u64, latest: Time) -> (Time, u64) {
        if head < self.aimed_below {
            // Some replica had already passed the last aim.
            self.lead = (self.lead * 2).min(LEAD_MAX);
            self.size = self.size.min(FIRST.max(self.size / 2));
        } else {
            self.lead = (self.lead * 7 / 8).max(LEAD_MIN);
        }
        self.aimed_below = sent_below.min(head + self.size as u64);
        (latest.saturating_add(span(self.lead)), self.aimed_below)
    }
}
