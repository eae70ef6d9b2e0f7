//! SIGTERM and SIGINT stop a node, and SIGHUP reloads the cluster file.
//!
//! A node that serves clients leaves politely at the first signal to stop, and exits at once at the second. At any
//! other time it has nobody to finish with, so it exits at once: while it starts, recovers, waits as a spare or runs
//! its program anew. That cannot be left to the default action, which the kernel skips for a container's first process.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::{io, mem, process, ptr, thread};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::{flag, iterator};

use crate::reload::Reloads;
use crate::sequel::{Leaver, Then};

const STOPS: [libc::c_int; 2] = [SIGTERM, SIGINT];
const ALL: [libc::c_int; 3] = [SIGTERM, SIGINT, SIGHUP];

/// The signals that nobody has acted on yet.
pub struct Signals {
    queue: iterator::Signals,
    stops: Stops,
}

/// What the handler of SIGTERM and SIGINT does, and has seen.
#[derive(Clone)]
pub(crate) struct Stops {
    exits_at_once: Arc<AtomicBool>,
    has_come: Arc<AtomicBool>,
}

impl Signals {
    /// Call this before the process has other threads, which inherit the signals that this one blocks.
    pub(crate) fn catch() -> io::Result<(Signals, Stops)> {
        let stops = Stops { exits_at_once: Arc::new(true.into()), has_come: Arc::default() };
        for signal in STOPS {
            flag::register(signal, stops.has_come.clone())?;
            flag::register_conditional_shutdown(signal, 0, stops.exits_at_once.clone())?;
        }
        let queue = iterator::Signals::new(ALL)?;
        mask(libc::SIG_UNBLOCK);
        // One may have come between its two registrations.
        stops.exit_at_once();
        Ok((Signals { queue, stops: stops.clone() }, stops))
    }

    /// Whether a SIGHUP has come since the last call.
    pub(crate) fn take_reload(&mut self) -> bool {
        self.queue.pending().any(|signal| signal == SIGHUP)
    }

    /// From now on the node leaves politely. A SIGHUP that came during its recovery is acted on now.
    pub(crate) fn watch(self, reloads: Reloads, leaver: Leaver) -> io::Result<()> {
        let Signals { mut queue, stops } = self;
        thread::Builder::new().name("signals".into()).spawn(move || {
            let mut is_leaving = false;
            for signal in queue.forever() {
                match signal {
                    SIGHUP => reloads.reread(),
                    _ if is_leaving => process::exit(128 + signal),
                    _ => leaver.leave(Then::Exit),
                }
                is_leaving |= signal != SIGHUP;
            }
        })?;
        stops.exits_at_once.store(false, SeqCst);
        Ok(())
    }
}

impl Stops {
    /// Exits if the process has been told to stop, and otherwise as soon as it is.
    pub fn exit_at_once(&self) {
        self.exits_at_once.store(true, SeqCst);
        if self.has_come.load(SeqCst) {
            process::exit(0);
        }
    }
}

/// Keeps signals pending through this thread's `exec`, until the next program has called [`Signals::catch`].
pub(crate) fn defer_to_next_program() {
    mask(libc::SIG_BLOCK);
}

#[allow(unsafe_code, reason = "no safe wrapper offers this call")]
fn mask(how: libc::c_int) {
    // SAFETY: the set is initialised before it is used, and outlives the calls. They fail only for invalid numbers.
    unsafe {
        let mut set = mem::zeroed();
        libc::sigemptyset(&mut set);
        for signal in ALL {
            libc::sigaddset(&mut set, signal);
        }
        libc::pthread_sigmask(how, &set, ptr::null_mut());
    }
}
