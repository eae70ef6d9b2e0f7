//! The machine's two clocks.

use std::time::{Duration, SystemTime};

use host::MachineTime;
use rustix::time::{ClockId, clock_gettime};

/// Time daemons change the rate of Linux's usual monotonic clock, chrony by up to 8%, when they
/// correct the wall clock. The proof of the cluster's clock needs one that runs evenly.
#[cfg(target_os = "linux")]
const MONOTONIC: ClockId = ClockId::MonotonicRaw;
#[cfg(not(target_os = "linux"))]
const MONOTONIC: ClockId = ClockId::Monotonic;

#[derive(Clone, Copy)]
pub struct Clock {
    started: Duration,
}

impl Clock {
    pub fn start() -> Clock {
        Clock { started: monotonic() }
    }

    pub fn mono(self) -> Duration {
        monotonic() - self.started
    }

    pub fn now(self) -> MachineTime {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        MachineTime { mono: self.mono(), wall: order::Time::ZERO + wall, slept: slept() }
    }
}

fn monotonic() -> Duration {
    read(MONOTONIC)
}

/// These two clocks differ only by suspensions. In this order, a delay between the readings cannot look like one.
#[cfg(target_os = "linux")]
fn slept() -> Duration {
    read(ClockId::Boottime).saturating_sub(read(ClockId::Monotonic))
}

#[cfg(not(target_os = "linux"))]
fn slept() -> Duration {
    Duration::ZERO
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("it is not negative")
}
