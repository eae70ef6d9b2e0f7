//! Lowers the priority of a restart, on a machine that has more nodes than cores.
//!
//! The scheduler gives a thread that replays a log as much CPU as one that serves clients, so sixty
//! restarts at once would starve the running nodes. A thread can lower its priority but never raise
//! it again. So such a node reads its disk and replays its log on temporary threads of low
//! priority. It takes clients only afterwards, since until then it would serve them badly, through
//! other regions.

use std::thread;
use std::time::Duration;

use anyhow::Result;

use crate::clock::Clock;
use crate::serve::{SharedReplicas, Shift};
use crate::settings;

/// A shorter log is replayed so quickly that it needs no special care.
const LONG_LOG_BYTES: usize = 8 << 20;
/// A replica that applies nothing for this long is waiting for its peers, which may never come.
const STALLED_AFTER: Duration = Duration::from_secs(3);
/// The longest time at low priority, so that a machine which stays busy cannot keep the node out
/// for ever.
const YIELD_FOR: Duration = Duration::from_secs(30);

fn is_crowded() -> bool {
    settings::cores() < 1.0
}

/// Runs `work`. On a crowded machine it gets the lowest priority, and so only the CPU that the
/// running nodes leave.
pub fn yielding<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    if !is_crowded() {
        return work();
    }
    let lowered = || {
        lower_priority(19);
        work()
    };
    thread::scope(|scope| scope.spawn(lowered).join().expect("a panic stops the node"))
}

/// Lowers the priority of this thread, and of those that it starts. Only Linux keeps a priority for
/// each thread.
pub fn lower_priority(steps: i32) {
    if cfg!(target_os = "linux") {
        // Failing costs only latency.
        let _ = rustix::process::nice(steps);
    }
}

/// On a crowded machine, runs the replicas' shift until they have replayed any long logs.
pub fn replay_long_logs(clock: Clock, shift: Shift, replicas: &SharedReplicas) -> Result<()> {
    let progress = || {
        let side = replicas.lock();
        let orders = side.hosted().iter().map(|hosted| hosted.replica.order());
        let long = orders.filter(|order| order.unapplied_bytes() > LONG_LOG_BYTES);
        long.map(|order| order.applied_time().nanos()).reduce(u64::wrapping_add)
    };
    let Some(mut last) = progress().filter(|_| is_crowded()) else { return Ok(()) };
    let began = clock.mono();
    let mut moved = began;
    yielding(|| {
        shift.run_until(|now| {
            let Some(reached) = progress() else { return true };
            if reached != last {
                last = reached;
                moved = now;
            }
            now >= moved + STALLED_AFTER || now >= began + YIELD_FOR
        })
    })
}
