//! Ends a poll at a precise time.
//!
//! Reads of a hot key wait for commit waits to end, so a late wake-up adds to their latency. On
//! Linux a poll's timeout is rounded up to whole milliseconds, so the poll watches a timerfd
//! instead. Other systems' timeouts are precise already.

use std::io;
use std::time::Duration;

use mio::{Registry, Token};

#[cfg(target_os = "linux")]
pub struct Alarm {
    timer: std::os::fd::OwnedFd,
    set_for: Duration,
    /// Until this time the timer is certain not to have fired. It is earlier than `set_for`,
    /// because the timer runs on a clock that NTP may speed up.
    pending_until: Duration,
}

#[cfg(target_os = "linux")]
impl Alarm {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Alarm> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let fd = std::os::fd::AsRawFd::as_raw_fd(&timer);
        // The poll is edge-triggered, so it reports each expiry once and nobody needs to read the
        // timer.
        registry.register(&mut mio::unix::SourceFd(&fd), token, mio::Interest::READABLE)?;
        Ok(Alarm { timer, set_for: Duration::ZERO, pending_until: Duration::ZERO })
    }

    /// Makes the next poll end by `due`, which must be after `now`. Returns the timeout for that
    /// poll.
    pub fn set(&mut self, now: Duration, due: Duration) -> Option<Duration> {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, timerfd_settime};
        if std::mem::replace(&mut self.set_for, due) != due || now >= self.pending_until {
            self.pending_until = due - (due - now) / 8;
            let it_value = (due - now).try_into().expect("a loop sleeps for one tick at most");
            let once = Itimerspec { it_value, it_interval: Default::default() };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("it is valid");
        }
        None
    }
}

#[cfg(not(target_os = "linux"))]
pub struct Alarm;

#[cfg(not(target_os = "linux"))]
impl Alarm {
    pub fn new(_: &Registry, _: Token) -> io::Result<Alarm> {
        Ok(Alarm)
    }

    pub fn set(&mut self, now: Duration, due: Duration) -> Option<Duration> {
        Some(due - now)
    }
}
