//! How many reads of one connection may be out at once, and how those that went stale are repeated.
//!
//! Reads that run side by side come back as of different times, and must look as if they ran in
//! turn. Asking again for "this time or later" does not settle that: keys that are written all the
//! time would come back newer each round, and make each other stale for ever. So the repeats all
//! *aim* at one time, a little ahead of what the shards have applied, and each replica answers as
//! it passes that time.

use std::ops::Range;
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
    /// The last aim, and the end of the entries that were repeated with it.
    aim: Time,
    aimed_below: u64,
}

impl ReadWindow {
    pub const NEW: ReadWindow = ReadWindow { size: FIRST, lead: LEAD_MIN, aim: 0, aimed_below: 0 };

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

    /// Chooses the time at which to repeat the `answered` entries, the first of which does not hold
    /// at `needed`. `latest` is the newest time known. Also says how many of them to repeat.
    pub fn aim(&mut self, answered: Range<u64>, needed: Time, latest: Time) -> (Time, Range<u64>) {
        let was_passed = answered.start < self.aimed_below && needed > self.aim;
        if was_passed && self.lead == LEAD_MAX {
            // Repeats are in vain for now, so there had better be few.
            self.size = self.size.min(FIRST.max(self.size / 2));
        }
        let lead = if was_passed { self.lead * 2 } else { self.lead * 3 / 4 };
        self.lead = lead.clamp(LEAD_MIN, LEAD_MAX);
        self.aim = latest.saturating_add(span(self.lead));
        self.aimed_below = answered.end.min(answered.start + self.size as u64);
        (self.aim, answered.start..self.aimed_below)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lead_grows_only_when_a_replica_had_passed_the_aim() {
        let mut window = ReadWindow::NEW;
        let mut lead = |answered, needed| window.aim(answered, needed, 0).0;
        let first = lead(0..8, 0);
        assert_eq!(lead(4..8, first), first, "a replica gave the aim up");
        assert_eq!(lead(8..12, first + 1), first, "these were never aimed");
        assert_eq!(lead(9..12, first + 1), first * 2);
        assert!(lead(12..16, 0) < first * 2);
    }
}
