//! Logs the scripts that hold up a replica, with what an operator needs to get past them.

use std::time::{Duration, Instant};

use cluster::ShardId;
use order::Time;
use replica::{Stopwatch, Watchdog};
use rustix::time::{ClockId, clock_gettime};
use script::Sha;
use tracing::warn;

/// Reading a thread's processor time takes a system call, so it begins only after this long.
const UNTIMED: Duration = Duration::from_millis(100);
/// Ten times what the meter means to allow. It is processor time, so that a script is not blamed
/// for a paused or crowded machine.
const OVERDUE: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct ScriptWatchdog(pub ShardId);

impl Watchdog for ScriptWatchdog {
    fn watch(&self, script: Sha, order_time: Option<Time>) -> Stopwatch {
        let (shard, began) = (self.0, Instant::now());
        let mut call = Call { shard, script, order_time, began, phase: Phase::Untimed };
        Box::new(move || call.is_overdue())
    }
}

struct Call {
    shard: ShardId,
    script: Sha,
    order_time: Option<Time>,
    began: Instant,
    phase: Phase,
}

enum Phase {
    Untimed,
    Timed { since: Duration },
    Overdue,
}

impl Call {
    fn is_overdue(&mut self) -> bool {
        match self.phase {
            Phase::Untimed if self.began.elapsed() >= UNTIMED => {
                self.phase = Phase::Timed { since: processor_time() };
            }
            Phase::Timed { since } if processor_time() >= since + OVERDUE => {
                self.phase = Phase::Overdue;
                self.report();
            }
            _ => {}
        }
        matches!(self.phase, Phase::Overdue)
    }

    fn report(&self) {
        let Call { shard, script, .. } = self;
        match self.order_time {
            Some(at) => warn!(
                event = "script_slow",
                %shard, %script, %at, "a script is holding up its shard; see docs/scripting.md"
            ),
            None => {
                warn!(event = "script_cut_short", %shard, %script, "stopped a slow read-only script")
            }
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        if let (Phase::Overdue, Some(at)) = (&self.phase, self.order_time) {
            let (shard, script) = (self.shard, self.script);
            let after_ms = self.began.elapsed().as_millis() as u64;
            warn!(event = "script_ended", %shard, %script, %at, after_ms, "the slow script has ended");
        }
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}
