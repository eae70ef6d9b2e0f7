//! SIGTERM and SIGINT leave, and a second one exits at once. SIGHUP reloads the cluster file.

use std::sync::{Arc, mpsc};
use std::{io, process, thread};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::Wake;
use crate::reload::Reloader;
use crate::sequel::{Leaver, Then};
use crate::serve::Command;

/// Catches SIGHUP and keeps it for [`watch`], so that one during recovery does not kill the
/// process.
pub fn defer_reloads() -> io::Result<Signals> {
    Signals::new([SIGHUP])
}

pub fn watch(
    mut signals: Signals,
    mut reloader: Reloader,
    wake: Wake,
) -> io::Result<(mpsc::Receiver<Command>, Leaver)> {
    signals.add_signal(SIGTERM)?;
    signals.add_signal(SIGINT)?;
    let (sender, commands) = mpsc::channel();
    let send = move |command| {
        drop(sender.send(command));
        wake();
    };
    let send_leave = send.clone();
    let leaver = Leaver::new(Arc::new(move || send_leave(Command::Leave)));
    let own = leaver.clone();
    thread::Builder::new().name("signals".into()).spawn(move || {
        let mut is_leaving = false;
        for signal in signals.forever() {
            match signal {
                SIGHUP => reloader.reload(&send),
                _ if is_leaving => process::exit(128 + signal),
                _ => own.leave(Then::Exit),
            }
            is_leaving |= signal != SIGHUP;
        }
    })?;
    Ok((commands, leaver))
}
