//! SIGTERM and SIGINT leave, and a second one exits at once. SIGHUP reloads the cluster file.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::{io, process, thread};

use anyhow::{Result, ensure};
use cluster::Security;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tracing::{error, warn};

use crate::Wake;
use crate::net::hello::Identity;
use crate::serve::Command;
use crate::settings::load;

/// Catches SIGHUP and keeps it for [`watch`], so that one during recovery does not kill the
/// process.
pub fn defer_reloads() -> io::Result<Signals> {
    Signals::new([SIGHUP])
}

pub fn watch(
    mut signals: Signals,
    path: PathBuf,
    running: Arc<Identity>,
    wake: Wake,
) -> io::Result<mpsc::Receiver<Command>> {
    signals.add_signal(SIGTERM)?;
    signals.add_signal(SIGINT)?;
    let (sender, commands) = mpsc::channel();
    thread::Builder::new().name("signals".into()).spawn(move || {
        let mut is_leaving = false;
        for signal in signals.forever() {
            let command = match signal {
                SIGHUP => reload(&path, &running),
                _ if is_leaving => process::exit(128 + signal),
                _ => Ok(Command::Leave),
            };
            is_leaving |= signal != SIGHUP;
            match command {
                Ok(command) => drop(sender.send(command)),
                Err(error) => error!("the cluster file was not reloaded: {error:#}"),
            }
            wake();
        }
    })?;
    Ok(commands)
}

fn reload(path: &Path, running: &Identity) -> Result<Command> {
    let before = &running.config.nodes[running.me];
    let (identity, client_tls) = load(path, &before.name)?;
    let (old, new) = (&running.config, &identity.config);
    ensure!(running.has_same_placement(&identity), "its nodes or shards differ from those in use");
    ensure!(new.nodes[identity.me] == *before, "this node's own table changed; restart it instead");
    // Only `certify` reads the client names.
    let security =
        Security { client_names: old.security.client_names.clone(), ..new.security.clone() };
    ensure!(
        security == old.security && new.users.is_empty() == old.users.is_empty(),
        "turning TLS or passwords on or off takes a restart"
    );
    if (&new.limits, &new.tuning, &new.storage) != (&old.limits, &old.tuning, &old.storage) {
        warn!("changed limits, tuning and storage settings take effect at the next start");
    }
    Ok(Command::Reload(Box::new(identity), client_tls))
}
