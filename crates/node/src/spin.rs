//! Decides whether a serving thread looks for more work before it sleeps.
//!
//! A read of another node's key wakes three threads, where a local one wakes one. On a virtual
//! machine each wake-up costs tens of microseconds, and now and then milliseconds, because the host
//! has given the idle core to someone else. A thread that keeps looking pays neither. But looking
//! burns a core, so it is done only while such reads come thickly and nobody else wants the core.

use std::fs;
use std::time::Duration;

const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// After finding the machine busy. The thread's own spinning may be what made it so.
const BACK_OFF: Duration = Duration::from_secs(1);

/// Below this many turns a second with a forwarded read, most looks would find nothing.
const HOPS_MIN: f64 = 2000.0;
const IDLE_CORES_MIN: f64 = 0.75;
/// The share of its time that the thread may wait for a core. The idle cores that a container sees
/// need not be its own.
const QUEUED_MAX: f64 = 0.1;

#[derive(Default)]
pub struct Spin {
    longest: Duration,
    is_on: bool,
    hops: u32,
    reviewed: Duration,
    next_review: Duration,
    /// As of the last review, if that needed it.
    usage: Option<Usage>,
}

/// Running totals, in seconds.
#[derive(Clone, Copy)]
pub struct Usage {
    /// Of all the machine's cores.
    idle: f64,
    /// Of the calling thread.
    queued: f64,
}

impl Usage {
    /// `None` where the system does not tell, as anywhere but on Linux.
    pub fn now() -> Option<Usage> {
        let second_number = |path| -> Option<f64> {
            fs::read_to_string(path).ok()?.split_whitespace().nth(1)?.parse().ok()
        };
        let idle = second_number("/proc/uptime")?;
        Some(Usage { idle, queued: second_number("/proc/thread-self/schedstat")? / 1e9 })
    }
}

impl Spin {
    pub fn new(longest: Duration) -> Spin {
        Spin { longest, ..Spin::default() }
    }

    /// This turn has handled a read that came from another node, or the answer to one.
    pub fn count_hop(&mut self) {
        self.hops = self.hops.saturating_add(1);
    }

    /// How long to look, from `now`.
    pub fn length(&mut self, now: Duration, usage: impl FnOnce() -> Option<Usage>) -> Duration {
        if now >= self.next_review && !self.longest.is_zero() {
            self.review(now, usage);
        }
        if self.is_on { self.longest } else { Duration::ZERO }
    }

    fn review(&mut self, now: Duration, usage: impl FnOnce() -> Option<Usage>) {
        let seconds = (now - self.reviewed).as_secs_f64();
        let is_wanted = f64::from(std::mem::take(&mut self.hops)) > HOPS_MIN * seconds;
        let usage = is_wanted.then(usage).flatten();
        let has_room = usage.zip(self.usage).map(|(new, old)| {
            new.idle - old.idle >= IDLE_CORES_MIN * seconds
                && new.queued - old.queued <= QUEUED_MAX * seconds
        });
        (self.is_on, self.usage, self.reviewed) = (has_room == Some(true), usage, now);
        self.next_review = now + if has_room == Some(false) { BACK_OFF } else { REVIEW_EVERY };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each second has its hops, the machine's idle cores, and the thread's share of time queued.
    /// Returns whether it spins at the end of each.
    fn spins(seconds: &[(u32, f64, f64)]) -> Vec<bool> {
        let mut spin = Spin::new(Duration::from_micros(200));
        let (mut now, mut usage) = (Duration::ZERO, Usage { idle: 0.0, queued: 0.0 });
        let second = |&(hops, idle, queued): &(u32, f64, f64)| {
            for _ in 0..100 {
                now += Duration::from_millis(10);
                usage.idle += idle / 100.0;
                usage.queued += queued / 100.0;
                (0..hops / 100).for_each(|_| spin.count_hop());
                spin.length(now, || Some(usage));
            }
            spin.is_on
        };
        seconds.iter().map(second).collect()
    }

    #[test]
    fn it_spins_only_while_forwarded_reads_come_thickly() {
        assert_eq!(
            spins(&[(0, 8.0, 0.0), (5000, 8.0, 0.0), (1000, 8.0, 0.0)]),
            [false, true, false]
        );
    }

    #[test]
    fn it_leaves_a_busy_machine_alone_and_comes_back() {
        let roomy = (5000, 8.0, 0.0);
        for busy in [(5000, 0.2, 0.0), (5000, 8.0, 0.5)] {
            let seen = spins(&[roomy, busy, busy, roomy, roomy]);
            assert_eq!([seen[0], seen[1], seen[2], seen[4]], [true, false, false, true]);
        }
    }
}
