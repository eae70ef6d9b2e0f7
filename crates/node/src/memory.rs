//! Gives memory back to the system, from a thread that serves nobody.
//!
//! The allocator keeps freed pages for 20 s, so that the next checkpoint can use them again. They go back at once when clients
//! are at their limit, since the buffers of unfinished commands grow by doubling, and so leave pages behind that fit nothing.
//!
//! A page is free only once all that was in it is. When many scattered keys have been deleted, the others are therefore
//! [moved together](keyspace::Compaction).

use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};
use std::{io, thread};

use cluster::ShardId;
use keyspace::Compaction;
use tikv_jemalloc_ctl::{epoch, stats};
use tracing::info;

use crate::Wake;
use crate::serve::SharedReplicas;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// After a step the thread rests so many times as long as that took.
const REST_FACTOR: u32 = 3;
/// A pass waits this long before it looks again whether a snapshot has gone.
const SNAPSHOT_WAIT: Duration = Duration::from_millis(200);
/// The holes must have grown by this much, and by this part of what is in use, to be worth a pass.
const WASTE_MIN: usize = 24 << 20;
const WASTE_PART: usize = 5;

pub struct Purger {
    requests: SyncSender<()>,
    evictions: u64,
}

impl Purger {
    /// `wake` is the replicas'.
    pub fn start(replicas: Arc<SharedReplicas>, wake: Wake) -> io::Result<Purger> {
        let (sender, requests) = mpsc::sync_channel(1);
        let keeper = Keeper { replicas, wake, requests };
        thread::Builder::new().name("memory".into()).spawn(move || keeper.run())?;
        Ok(Purger { requests: sender, evictions: 0 })
    }

    /// Takes the number of connections that have ever been closed for the memory that they held.
    pub fn note_evictions(&mut self, evictions: u64) {
        if std::mem::replace(&mut self.evictions, evictions) != evictions {
            // If the channel is full, a purge has yet to begin.
            let _ = self.requests.try_send(());
        }
    }
}

/// The allocator's bytes that are in use, and the holes between them.
#[derive(Clone, Copy, Default)]
struct Heap {
    used: usize,
    waste: usize,
}

impl Heap {
    fn measure() -> Heap {
        let read = || {
            epoch::advance()?;
            let used = stats::allocated::read()?;
            stats::active::read().map(|active| Heap { used, waste: active.saturating_sub(used) })
        };
        read().unwrap_or_default()
    }

    /// The waste that a pass has left. Keys that were deleted behind it have made holes that the next can close.
    fn left_since(self, before: Heap) -> usize {
        self.waste.saturating_sub(before.used.saturating_sub(self.used))
    }

    /// `left` is the waste that the last pass could do nothing about.
    fn is_worth_a_pass(self, left: usize) -> bool {
        self.waste > left + WASTE_MIN.max(self.used / WASTE_PART)
    }
}

struct Keeper {
    replicas: Arc<SharedReplicas>,
    wake: Wake,
    requests: Receiver<()>,
}

impl Keeper {
    /// Returns once the [`Purger`] has gone.
    fn run(self) -> Option<()> {
        bypass_cache();
        let mut left = 0;
        loop {
            self.rest(LOOK_EVERY)?;
            let heap = Heap::measure();
            left = heap.waste.min(left);
            if heap.is_worth_a_pass(left) {
                let (began, shards) = (Instant::now(), self.shards());
                shards.into_iter().try_for_each(|shard| self.compact(shard, heap.waste))?;
                purge();
                let after = Heap::measure();
                left = after.left_since(heap);
                let (freed_mib, took) =
                    (heap.waste.saturating_sub(after.waste) >> 20, began.elapsed());
                info!(freed_mib, ?took, "compacted memory");
            }
        }
    }

    fn shards(&self) -> Vec<ShardId> {
        self.replicas.lock().hosted().iter().map(|it| it.shard).collect()
    }

    /// Copies no key that is larger than the waste, since both copies exist for a moment.
    fn compact(&self, shard: ShardId, waste: usize) -> Option<()> {
        let mut pass = Compaction::default();
        while !pass.is_done() {
            let began = Instant::now();
            let rest = match self.with(shard, |it| it.offer_keys(&mut pass, waste)) {
                None => break,
                Some(false) => SNAPSHOT_WAIT,
                Some(true) => {
                    pass.copy();
                    let old = self.with(shard, |it| it.take_keys_back(&mut pass));
                    (self.wake)();
                    drop(old);
                    began.elapsed() * REST_FACTOR
                }
            };
            self.rest(rest)?;
        }
        Some(())
    }

    /// Absent if the shard has been removed.
    fn with<R>(&self, shard: ShardId, act: impl FnOnce(&mut replica::Replica) -> R) -> Option<R> {
        let mut side = self.replicas.lock();
        side.hosted_mut().iter_mut().find(|it| it.shard == shard).map(|it| act(&mut it.replica))
    }

    fn rest(&self, time: Duration) -> Option<()> {
        let until = Instant::now() + time;
        loop {
            match self.requests.recv_timeout(until.saturating_duration_since(Instant::now())) {
                Ok(()) => purge(),
                Err(RecvTimeoutError::Timeout) => return Some(()),
                Err(RecvTimeoutError::Disconnected) => return None,
            }
        }
    }
}

/// With the allocator's cache for this thread, each copy would fill the hole that the last one has left.
#[allow(unsafe_code, reason = "no safe wrapper offers this call")]
fn bypass_cache() {
    // SAFETY: it concerns only this thread, which is not inside the allocator and has no hooks there.
    _ = unsafe { tikv_jemalloc_ctl::thread::tcache_enabled::write(false) };
}

#[allow(unsafe_code, reason = "no safe wrapper offers this call")]
fn purge() {
    // To jemalloc, the arena 4096 is all arenas.
    let name = c"arena.4096.purge";
    // SAFETY: the name ends with a zero, and this control neither reads nor writes a value.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_is_not_repeated_for_holes_that_it_cannot_close() {
        let heap = |used: usize, waste: usize| Heap { used: used << 20, waste: waste << 20 };
        assert!(heap(40, 240).is_worth_a_pass(0) && !heap(40, 240).is_worth_a_pass(230 << 20));
        assert!(heap(40, 130).is_worth_a_pass(heap(40, 130).left_since(heap(170, 100))));
        assert!(!heap(5, 20).is_worth_a_pass(0) && !heap(10_000, 1500).is_worth_a_pass(0));
    }
}
