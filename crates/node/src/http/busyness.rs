//! How busy the two serving threads are, by the kernel's count.
//!
//! A thread counts as busy while it runs and while it waits for a core. So it comes near 1 when it is full,
//! whether it has a core to itself or not.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use monitor::report::Busy;

#[derive(Default)]
pub struct Busyness {
    gateway: Option<PathBuf>,
    /// The time of the last reading, and for how long each thread had then been busy.
    last: Option<(Duration, [Duration; 2])>,
}

impl Busyness {
    /// The shares of the time since the last call. They are zero where the kernel does not tell.
    pub fn measure(&mut self, now: Duration) -> Busy {
        self.gateway = self.gateway.take().or_else(find_gateway);
        // The replicas have the main thread.
        let threads = [self.gateway.clone(), Some("/proc/self".into())];
        let totals = threads.map(|thread| thread.and_then(time_busy).unwrap_or_default());
        let Some((then, before)) = self.last.replace((now, totals)).filter(|it| it.0 < now) else {
            return Busy::default();
        };
        let share = |it: usize| totals[it].saturating_sub(before[it]).div_duration_f64(now - then);
        Busy { gateway: share(0).min(1.0), replicas: share(1).min(1.0) }
    }
}

fn find_gateway() -> Option<PathBuf> {
    let mut threads = fs::read_dir("/proc/self/task").ok()?.flatten().map(|entry| entry.path());
    threads.find(|it| fs::read_to_string(it.join("comm")).is_ok_and(|it| it.trim() == "gateway"))
}

fn time_busy(thread: PathBuf) -> Option<Duration> {
    let text = fs::read_to_string(thread.join("schedstat")).ok()?;
    let nanos = text.split_whitespace().take(2).map(|number| number.parse::<u64>().ok());
    nanos.sum::<Option<u64>>().map(Duration::from_nanos)
}
