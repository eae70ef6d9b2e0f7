//! Says in the log when something on every write's path was slow, so that a spike in latency can be
//! put down to the disk or to the processor.

use std::time::{Duration, Instant};

use tracing::info;

const SLOW: Duration = Duration::from_millis(50);
const QUIET_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Slowness {
    last_line: Option<Instant>,
}

impl Slowness {
    pub fn note(&mut self, what: &str, took: Duration) {
        if took >= SLOW && self.last_line.is_none_or(|last| last.elapsed() >= QUIET_FOR) {
            self.last_line = Some(Instant::now());
            info!(ms = took.as_millis() as u64, "a {what} was slow");
        }
    }
}
