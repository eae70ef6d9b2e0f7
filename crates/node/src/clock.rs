//! The time that a node gives its state machines.

use std::time::{Duration, Instant, SystemTime};

use order::Now;

#[derive(Clone, Copy)]
pub struct Clock {
    started: Instant,
}

impl Clock {
    pub fn start() -> Clock {
        Clock { started: Instant::now() }
    }

    pub fn mono(self) -> Duration {
        self.started.elapsed()
    }

    pub fn now(self) -> Now {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { mono: self.mono(), wall: wall.as_nanos() as u64 }
    }
}
