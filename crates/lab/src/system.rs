//! The few things that the lab needs from the operating system beyond the standard library.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// Raises this process's limit on open files as far as it may, and returns the limit.
pub fn raise_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // Some systems report no maximum, and then refuse anything above a hidden one.
    for wanted in [maximum.unwrap_or(1 << 20), 10_240] {
        if setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum }).is_ok() {
            break;
        }
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// A request to stop early and clean up. The default one is never raised.
#[derive(Clone, Debug, Default)]
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    /// From now on Ctrl-C, SIGTERM and SIGHUP raise the interrupt instead of ending the process.
    pub fn on_signals() -> io::Result<Interrupt> {
        let interrupt = Interrupt::default();
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, interrupt.0.clone())?;
        }
        Ok(interrupt)
    }

    pub fn is_raised(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub fn check(&self) -> anyhow::Result<()> {
        anyhow::ensure!(!self.is_raised(), "interrupted");
        Ok(())
    }

    pub fn sleep_until(&self, time: Instant) -> anyhow::Result<()> {
        while Instant::now() < time {
            self.check()?;
            std::thread::sleep((time - Instant::now()).min(Duration::from_millis(50)));
        }
        Ok(())
    }
}

/// [`Poll::poll`] with a timeout that is not rounded up to whole milliseconds.
pub(crate) fn poll_precisely(
    poll: &mut Poll,
    events: &mut Events,
    timeout: Duration,
) -> io::Result<()> {
    events.clear();
    if !timeout.is_zero() {
        let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
        let mut queue = [PollFd::new(poll.registry(), PollFlags::IN)];
        match rustix::event::poll(&mut queue, Some(&timeout)) {
            Ok(0) | Err(rustix::io::Errno::INTR) => return Ok(()),
            outcome => outcome?,
        };
    }
    match poll.poll(events, Some(Duration::ZERO)) {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
        outcome => outcome,
    }
}
