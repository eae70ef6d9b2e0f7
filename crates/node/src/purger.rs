//! Gives freed memory back to the system at once, when clients are at their limit.
//!
//! The allocator keeps freed pages for 20 s, so that the next checkpoint can use them again. But the
//! buffers of unfinished commands grow by doubling, and so leave pages behind that fit nothing.

use std::io;
use std::ptr::null_mut;
use std::sync::mpsc::{self, SyncSender};
use std::thread;

pub struct Purger {
    requests: SyncSender<()>,
    evictions: u64,
}

impl Purger {
    /// A purge takes as long as there are pages to give back, so it has a thread that serves nobody.
    pub fn start() -> io::Result<Purger> {
        let (requests, received) = mpsc::sync_channel(1);
        let run = move || received.into_iter().for_each(|()| purge());
        thread::Builder::new().name("purge".into()).spawn(run)?;
        Ok(Purger { requests, evictions: 0 })
    }

    /// Takes the number of connections that have ever been closed for the memory that they held.
    pub fn note_evictions(&mut self, evictions: u64) {
        if std::mem::replace(&mut self.evictions, evictions) != evictions {
            // If the channel is full, a purge has yet to begin.
            let _ = self.requests.try_send(());
        }
    }
}

#[allow(unsafe_code, reason = "no safe wrapper offers this call")]
fn purge() {
    // To jemalloc, the arena 4096 is all arenas.
    let name = c"arena.4096.purge";
    // SAFETY: the name ends with a zero, and this control neither reads nor writes a value.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}
