//! When to write a checkpoint.
//!
//! A short log makes a quick restart, but each checkpoint may rewrite all the data. So we wait
//! until the log is eight times what the last checkpoint wrote, which keeps small shards' logs
//! short and large shards' checkpoints rare. Half the log's limit forces one regardless:
//! the other half is room for what arrives while it is being written. The envelopes that it and the last one
//! restate come out of that room. If they would take most of it, a quarter of the limit forces one.
//!
//! A short log can still take long to replay, since a restart runs its scripts and its many short ops again.
//! So a checkpoint is also due once that would take longer than writing one, or too long by any measure.
//!
//! A checkpoint must restate every envelope that is not yet applied, so none is taken while much of
//! the log is still being replayed: it would copy that log, on disk and in memory, and free
//! nothing.

use std::time::Duration;

use super::Config;

const UNAPPLIED_BYTES_MAX: u64 = 64 << 20;
/// The work that is worth a checkpoint: this much, and more for each byte that the last one wrote. The most
/// leaves half of a restart of 20 s to loading 5 GB. For each 5 GB of a larger checkpoint it allows as much again.
const REPLAY_WORK_MIN: Duration = Duration::from_secs(2);
const REPLAY_NANOS_PER_BYTE: u64 = 20;
const REPLAY_WORK_MAX: Duration = Duration::from_secs(8);
const REPLAY_WORK_MAX_BYTES: u64 = 5 << 30;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);

/// What a checkpoint taken now would free, and the unapplied envelopes that it would have to copy.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub log_bytes: u64,
    /// What applying that log has cost.
    pub work: Duration,
    /// Data that is in the last checkpoint, and has since been deleted.
    pub shrinkage: u64,
    pub unapplied_bytes: u64,
    /// The unapplied envelopes that the last checkpoint has copied.
    pub restated_bytes: u64,
    /// Nothing more can be logged, and so perhaps nothing more applied, until there is a
    /// checkpoint.
    pub is_log_full: bool,
    /// A log-only replica has volumes that it no longer needs.
    pub has_covered_volumes: bool,
}

pub(super) struct Schedule {
    config: Config,
    last_written_bytes: u64,
    last_attempt: Duration,
    failed: bool,
    next_fetch: Duration,
}

impl Schedule {
    pub fn new(config: Config, checkpoint_bytes: u64) -> Schedule {
        Schedule {
            config,
            last_written_bytes: checkpoint_bytes,
            last_attempt: Duration::ZERO,
            failed: false,
            next_fetch: Duration::ZERO,
        }
    }

    pub fn set_log_limit(&mut self, limit: u64) {
        self.config.log_limit = limit;
    }

    pub fn is_due(&self, now: Duration, usage: Usage) -> bool {
        let Usage {
            log_bytes, work, shrinkage, unapplied_bytes, restated_bytes, is_log_full, ..
        } = usage;
        if unapplied_bytes > UNAPPLIED_BYTES_MAX.max(log_bytes / 32) && !is_log_full {
            return false;
        }
        let rested = now >= self.last_attempt + self.config.least_gap;
        let writing = Duration::from_nanos(REPLAY_NANOS_PER_BYTE * self.last_written_bytes);
        let times = (self.last_written_bytes as f64 / REPLAY_WORK_MAX_BYTES as f64).max(1.0);
        let worthwhile = log_bytes >= self.config.least_log_bytes.max(8 * self.last_written_bytes)
            || work >= REPLAY_WORK_MAX.mul_f64(times).min(REPLAY_WORK_MIN + writing)
            || usage.has_covered_volumes;
        let limit = self.config.log_limit;
        let is_crowded = restated_bytes + unapplied_bytes > limit / 4;
        let forced =
            log_bytes + shrinkage >= if is_crowded { limit.div_ceil(4) } else { limit / 2 };
        // The shard takes no new data after a failure, so only another attempt can show that there is room.
        (rested && (worthwhile || forced || self.failed)) || (forced && !self.failed)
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
    const LEAST_GAP: Duration = Duration::from_secs(5);

    fn config() -> Config {
        Config { log_limit: 1024 * MIB, ..Config::new(0) }
    }

    fn log(mebibytes: u64) -> Usage {
        Usage { log_bytes: mebibytes * MIB, ..Usage::default() }
    }

    #[test]
    fn a_log_is_replayed_before_it_is_checkpointed_unless_it_is_full() {
        let schedule = Schedule::new(config(), 0);
        let replaying = Usage { unapplied_bytes: 1000 * MIB, ..log(4000) };
        assert!(!schedule.is_due(LEAST_GAP, replaying));
        assert!(schedule.is_due(LEAST_GAP, Usage { is_log_full: true, ..replaying }));
        assert!(schedule.is_due(LEAST_GAP, Usage { unapplied_bytes: 100 * MIB, ..replaying }));
    }

    #[test]
    fn deleted_data_gives_its_room_back_without_more_writes() {
        let schedule = Schedule::new(config(), 5000 * MIB);
        assert!(schedule.is_due(LEAST_GAP, Usage { shrinkage: 5000 * MIB, ..log(0) }));
    }

    #[test]
    fn a_checkpoint_waits_until_it_is_worth_its_cost_or_the_log_is_half_full() {
        let mut schedule = Schedule::new(config(), 0);
        assert!(!schedule.is_due(LEAST_GAP, log(15)));
        assert!(schedule.is_due(LEAST_GAP, log(16)));
        schedule.note_checkpoint(LEAST_GAP, Some(5000 * MIB));
        assert!(!schedule.is_due(9 * LEAST_GAP, log(511)));
        assert!(schedule.is_due(LEAST_GAP, log(512)));
    }

    #[test]
    fn a_short_log_of_costly_scripts_is_checkpointed_once_that_is_cheaper_than_its_replay() {
        let is_due = |mebibytes, seconds| {
            let usage = Usage { work: Duration::from_secs(seconds), ..log(1) };
            Schedule::new(config(), mebibytes * MIB).is_due(LEAST_GAP, usage)
        };
        assert_eq!([is_due(70, 1), is_due(70, 4)], [false, true]);
        assert_eq!([is_due(5000, 7), is_due(5000, 8)], [false, true]);
        assert_eq!([is_due(25_600, 39), is_due(25_600, 40)], [false, true]);
    }

    #[test]
    fn a_checkpoint_begins_sooner_if_restated_envelopes_take_most_of_its_room() {
        let schedule = Schedule::new(config(), 5000 * MIB);
        let is_due = |logged, restated| {
            let (unapplied_bytes, restated_bytes) = (60 * MIB, restated * MIB);
            schedule.is_due(LEAST_GAP, Usage { unapplied_bytes, restated_bytes, ..log(logged) })
        };
        assert_eq!([is_due(511, 196), is_due(255, 197), is_due(256, 197)], [false, false, true]);
    }

    #[test]
    fn a_full_disk_is_not_hammered() {
        let mut schedule = Schedule::new(config(), 0);
        schedule.note_checkpoint(LEAST_GAP, None);
        assert!(!schedule.is_due(LEAST_GAP, log(2000)));
        assert!(schedule.is_due(2 * LEAST_GAP, log(2000)));
    }
}
