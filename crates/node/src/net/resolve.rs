//! Name look-ups off the loop. The last answer is kept, so an outage of DNS breaks no re-dial.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use cluster::Address;

const REFRESH_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Resolver {
    names: HashMap<Address, Arc<Mutex<Entry>>>,
}

#[derive(Default)]
struct Entry {
    address: Option<SocketAddr>,
    finished: Option<Instant>,
}

impl Resolver {
    /// Returns the last known address without waiting. It starts a look-up if that is missing or
    /// old.
    pub fn get(&mut self, name: &Address) -> Option<SocketAddr> {
        if let Some(address) = name.literal() {
            return Some(address);
        }
        let shared = self.names.entry(name.clone()).or_default();
        let entry = shared.lock().expect("no holder panics");
        let is_running = Arc::strong_count(shared) > 1;
        if !is_running && entry.finished.is_none_or(|at| at.elapsed() > REFRESH_AFTER) {
            let (name, shared) = (name.clone(), shared.clone());
            // If the thread cannot be started, the next call tries again.
            let _ = thread::Builder::new().name("resolve".into()).spawn(move || {
                let address = name.resolve().ok();
                let mut entry = shared.lock().expect("no holder panics");
                entry.address = address.or(entry.address);
                entry.finished = Some(Instant::now());
            });
        }
        entry.address
    }
}
