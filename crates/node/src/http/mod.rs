//! The HTTP port: reports, metrics, health and the live page. It changes nothing.
//!
//! All of it runs on a thread of its own, which shares no state machine with the event loop. To
//! learn anything it raises a flag, and the loop copies out its counters at its next tick. So a
//! flood of requests costs the loop one copy a tick, and a loop that is stuck shows as such.
//!
//! ```text
//! probe        the loops' side: copies the counters
//! reporter     completes that copy with rates and the allocator's figures
//! server       the endpoints
//! connections  which connection gives way when there are too many
//! password     the port's optional login
//! survey       asks other nodes for their reports
//! page/        the live page
//! ```

mod busyness;
mod connections;
mod password;
mod probe;
mod reporter;
mod server;
mod survey;

use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, OnceLock, RwLock};
use std::thread;

use anyhow::{Context, Result};
use cluster::Config;
use tokio::runtime::{Builder, Handle, Runtime};
use tracing::info;

use crate::clock::Clock;
use crate::net::hello::Identity;
use crate::news::Desk;
pub use password::HttpPassword;
pub(crate) use probe::{Probe, Sample};
use reporter::Reporter;
use server::Server;
pub(crate) use survey::ask_any;
pub use survey::{SURVEY_TIMEOUT, survey, survey_machines, survey_named, survey_slots};

/// The most files that this module holds open.
pub(crate) fn files_needed(config: &Config) -> usize {
    connections::CONNECTIONS_MAX + 2 * config.nodes.len() + 8
}

/// Lets any thread have the endpoints served at another address.
#[derive(Clone)]
pub(crate) struct Opener {
    runtime: Handle,
    server: Arc<OnceLock<Arc<Server>>>,
}

impl Opener {
    pub fn open(&self, address: SocketAddr) -> std::io::Result<()> {
        let (listener, _entered) = (TcpListener::bind(address)?, self.runtime.enter());
        listener.set_nonblocking(true)?;
        crate::net::far::limit_segments((&listener).into())?;
        self.runtime.spawn(self.server.wait().clone().run(listener.try_into()?));
        info!("metrics, health and the live page are at http://{address}");
        Ok(())
    }
}

/// Starts the thread. It runs even without an HTTP address, since `INFO` needs its reports.
pub(crate) fn start(
    identity: Arc<RwLock<Arc<Identity>>>,
    desk: Arc<Desk>,
    clock: Clock,
) -> Result<Probe> {
    let at_start = identity.read().expect("no holder panics").clone();
    let runtime = runtime()?;
    let opener = Opener { runtime: runtime.handle().clone(), server: Arc::default() };
    let (reporter, probe) = Reporter::new(&at_start, clock, opener.clone());
    let reporter = Arc::new(reporter);
    _ = opener.server.set(Server::new(identity, desk, reporter.clone()));
    if let Some(address) = &at_start.contact().http {
        opener.open(address.resolve()?).with_context(|| format!("cannot listen on {address}"))?;
    }
    thread::Builder::new().name("http".into()).spawn(move || {
        never_preempt();
        runtime.block_on(reporter.run());
    })?;
    Ok(probe)
}

/// Keeps this thread from preempting an event loop at the moment that the loop wakes it. It still
/// gets its fair share of the CPU, so that a busy node answers its health checks.
#[allow(unsafe_code, reason = "no safe wrapper offers this call")]
fn never_preempt() {
    // SAFETY: the parameter is plain integers, for which zero is valid, and it is only read.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
    }
}

fn runtime() -> std::io::Result<Runtime> {
    // The blocking threads only look names up.
    Builder::new_current_thread().enable_all().max_blocking_threads(16).build()
}
