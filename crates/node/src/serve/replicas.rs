//! The hosted replicas, behind a lock so that the gateway side can read without waking anyone.
//!
//! The lock is the replica side's. The gateway side takes it for one read at a time, never while
//! the replica side wants it, and never sleeps for it: if it is not to be had in a moment, the read
//! goes by the usual path, as a note. So neither a beat nor a client waits for the other's backlog.

use std::hint;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use order::Now;
use wire::{Found, Question};

use crate::hosted::Hosted;

/// A turn of the replica side is shorter than this even with cold caches. Giving up sooner feeds on
/// itself: the reads that go as notes make that side's next turn long.
const SPIN: Duration = Duration::from_micros(150);

pub struct Replicas {
    shards: Vec<usize>,
    is_wanted: AtomicBool,
    held: Mutex<Held>,
}

pub struct Held {
    pub hosted: Vec<Hosted>,
    /// Of the replica side's last turn. A read happens as of then, so that only that side moves the
    /// replicas' time, and only after it has looked at its sockets.
    pub now: Now,
}

impl Replicas {
    pub fn new(hosted: Vec<Hosted>, now: Now) -> Replicas {
        let shards = hosted.iter().map(|hosted| hosted.shard).collect();
        let held = Mutex::new(Held { hosted, now });
        Replicas { shards, is_wanted: AtomicBool::new(false), held }
    }

    /// For the replica side. Waits for one read at most.
    pub fn hold(&self) -> MutexGuard<'_, Held> {
        self.held.try_lock().unwrap_or_else(|_| {
            self.is_wanted.store(true, Relaxed);
            let held = self.held.lock().expect("no holder panics");
            self.is_wanted.store(false, Relaxed);
            held
        })
    }

    /// For the gateway side. `None` if the read must go as a note.
    pub fn glance(
        &self,
        shard: usize,
        question: Question,
        patience: &mut Patience,
    ) -> Option<Found> {
        let position = self.shards.iter().position(|&hosted| hosted == shard)?;
        let mut began = None;
        loop {
            if !self.is_wanted.load(Relaxed)
                && let Ok(mut held) = self.held.try_lock()
            {
                let now = held.now;
                return held.hosted[position].replica.read_at_once(now, question);
            }
            if patience.is_spent || began.get_or_insert_with(Instant::now).elapsed() > SPIN {
                patience.is_spent = true;
                return None;
            }
            hint::spin_loop();
        }
    }
}

/// For a series of glances. Once one has spun in vain, the other side is at something long.
#[derive(Default)]
pub struct Patience {
    is_spent: bool,
}

impl Held {
    pub fn shard(&mut self, shard: usize) -> &mut Hosted {
        let hosted = self.hosted.iter_mut().find(|hosted| hosted.shard == shard);
        hosted.expect("links lead only to hosted shards")
    }
}
