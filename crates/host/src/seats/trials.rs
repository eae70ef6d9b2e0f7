//! What a spare knows of its disk. It copies shards only to memory, so only trial writes show whether it could hold a seat.

use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(2);
/// A holder can open its log in this much.
const LOG_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub struct Trials {
    /// When the trial began that is under way.
    running: Option<Duration>,
    last: Option<Trial>,
}

struct Trial {
    began: Duration,
    /// Absent if it failed.
    free_bytes: Option<u64>,
}

impl Trials {
    /// Returns whether one begins now. A spare that is `ready_since` some time needs one from after that.
    pub fn begin_if_due(&mut self, now: Duration, ready_since: Option<Duration>) -> bool {
        let is_old = |it: &Trial| now >= it.began + INTERVAL || Some(it.began) < ready_since;
        let is_due = self.running.is_none() && self.last.as_ref().is_none_or(is_old);
        if is_due {
            self.running = Some(now);
        }
        is_due
    }

    pub fn end(&mut self, free_bytes: Option<u64>) {
        if let Some(began) = self.running.take() {
            self.last = Some(Trial { began, free_bytes });
        }
    }

    pub fn has_ended_one_since(&self, since: Duration) -> bool {
        self.last.as_ref().is_some_and(|it| it.began >= since)
    }

    /// False if the last trial failed or found no room for this much data, or if one has outlasted `patience`.
    pub fn may_take(&self, now: Duration, data_bytes: u64, patience: Duration) -> bool {
        self.running.is_none_or(|began| now <= began + patience)
            && self.last.as_ref().is_none_or(|it| it.free_bytes >= Some(data_bytes + LOG_BYTES))
    }
}
