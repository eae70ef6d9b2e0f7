//! When to write a checkpoint.
//!
//! A short log makes a quick restart, but each checkpoint may rewrite all the data. So we wait
//! until the log is eight times what the last checkpoint wrote, which keeps small shards' logs
//! short and large shards' checkpoints rare. Half the configured log size forces one regardless:
//! the other half is room for what arrives while it is being written.

use std::time::Duration;

const LEAST_LOG_BYTES: u64 = 16 << 20;
const LEAST_GAP: Duration = Duration::from_secs(5);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);

pub(super) struct Schedule {
    log_size: u64,
    last_written_bytes: u64,
    last_attempt: Duration,
    failed: bool,
    next_fetch: Duration,
}

impl Schedule {
    pub fn new(log_size: u64, checkpoint_bytes: u64) -> Schedule {
        Schedule {
            log_size,
            last_written_bytes: checkpoint_bytes,
            last_attempt: Duration::ZERO,
            failed: false,
            next_fetch: Duration::ZERO,
        }
    }

    pub fn is_due(&self, now: Duration, log_bytes: u64) -> bool {
        let rested = now >= self.last_attempt + LEAST_GAP;
        let worthwhile = log_bytes >= LEAST_LOG_BYTES.max(8 * self.last_written_bytes);
        let forced = log_bytes >= self.log_size / 2;
        (rested && (worthwhile || forced)) || (forced && !self.failed)
    }

    /// Whether the checkpoint under way must stop pacing itself, to keep the log within its size.
    pub fn is_urgent(&self, log_bytes: u64) -> bool {
        log_bytes >= self.log_size / 8 * 5
    }

    /// `written_bytes` is `None` if the checkpoint found no room.
    pub fn note_checkpoint(&mut self, now: Duration, written_bytes: Option<u64>) {
        self.last_attempt = now;
        self.failed = written_bytes.is_none();
        self.last_written_bytes = written_bytes.unwrap_or(self.last_written_bytes);
    }

    pub fn may_fetch(&self, now: Duration) -> bool {
        now >= self.next_fetch
    }

    pub fn note_failed_fetch(&mut self, now: Duration) {
        self.next_fetch = now + PAUSE_AFTER_FAILURE;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_checkpoint_waits_until_it_is_worth_its_cost_or_the_log_is_half_full() {
        let mut schedule = Schedule::new(1024 * MIB, 0);
        assert!(!schedule.is_due(LEAST_GAP, 15 * MIB));
        assert!(schedule.is_due(LEAST_GAP, 16 * MIB));
        schedule.note_checkpoint(LEAST_GAP, Some(5000 * MIB));
        assert!(!schedule.is_due(9 * LEAST_GAP, 511 * MIB));
        assert!(schedule.is_due(LEAST_GAP, 512 * MIB));
    }

    #[test]
    fn a_full_disk_is_not_hammered() {
        let mut schedule = Schedule::new(1024 * MIB, 0);
        schedule.note_checkpoint(LEAST_GAP, None);
        assert!(!schedule.is_due(LEAST_GAP, 2000 * MIB));
        assert!(schedule.is_due(2 * LEAST_GAP, 2000 * MIB));
    }
}
