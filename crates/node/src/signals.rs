//! SIGTERM and SIGINT leave, and a second one exits at once. SIGHUP reloads the cluster file.

use std::{io, process, thread};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::reload::Reloads;
use crate::sequel::{Leaver, Then};

/// Catches SIGHUP and keeps it for [`watch`], so that one during recovery does not kill the
/// process.
pub fn defer_reloads() -> io::Result<Signals> {
    Signals::new([SIGHUP])
}

pub fn watch(mut signals: Signals, reloads: Reloads, leaver: Leaver) -> io::Result<()> {
    signals.add_signal(SIGTERM)?;
    signals.add_signal(SIGINT)?;
    thread::Builder::new().name("signals".into()).spawn(move || {
        let mut is_leaving = false;
        for signal in signals.forever() {
            match signal {
                SIGHUP => reloads.reread(),
                _ if is_leaving => process::exit(128 + signal),
                _ => leaver.leave(Then::Exit),
            }
            is_leaving |= signal != SIGHUP;
        }
    })?;
    Ok(())
}
