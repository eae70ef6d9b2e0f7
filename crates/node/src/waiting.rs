//! Decides how a serving thread waits for work: it sleeps, spins, or lets the work gather.
//!
//! A read of another node's key wakes three threads, where a local one wakes one. On a virtual
//! machine each wake-up costs tens of microseconds, and now and then milliseconds, because the host
//! has given the idle core to someone else. So while such reads come thickly, a thread avoids being
//! woken for each. If nobody else wants its core, it keeps looking. If the machine is full, it takes
//! them a few at a time, which leaves the cores to those who are queueing for them.

use std::fs;
use std::time::Duration;

const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// After finding the machine busy. The thread's own spinning may be what made it so.
const BACK_OFF: Duration = Duration::from_secs(1);

/// Below this many turns a second with a forwarded read, most looks would find nothing.
const HOPS_MIN: f64 = 2000.0;
/// A full machine makes turns fewer by itself. So does gathering, which must not end itself by that.
const HOPS_MIN_TO_GATHER: f64 = 300.0;
const HOPS_MIN_GATHERED: f64 = 100.0;
const IDLE_CORES_TO_SPIN: f64 = 0.75;
const IDLE_CORES_TO_GATHER: f64 = 1.5;
/// The share of its time that the thread may wait for a core. The idle cores that a container sees
/// need not be its own.
const QUEUED_MAX: f64 = 0.1;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Manner {
    #[default]
    Sleep,
    Spin,
    Gather,
    /// Gathering did not end the queueing.
    GatherLonger,
}

#[derive(Default)]
pub struct Waiting {
    manner: Manner,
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

impl Waiting {
    /// This turn has handled a read that came from another node, or the answer to one.
    pub fn count_hop(&mut self) {
        self.hops = self.hops.saturating_add(1);
    }

    pub fn manner(&mut self, now: Duration, usage: impl FnOnce() -> Option<Usage>) -> Manner {
        if now >= self.next_review {
            self.review(now, usage);
        }
        self.manner
    }

    fn review(&mut self, now: Duration, usage: impl FnOnce() -> Option<Usage>) {
        use Manner::*;
        let seconds = (now - self.reviewed).as_secs_f64();
        let is_gathering = matches!(self.manner, Gather | GatherLonger);
        let least = if is_gathering { HOPS_MIN_GATHERED } else { HOPS_MIN_TO_GATHER };
        let hops = f64::from(std::mem::take(&mut self.hops)) / seconds;
        let usage = (hops > least).then(usage).flatten();
        let choice = usage.zip(self.usage).map(|(new, old)| {
            choose((new.idle - old.idle) / seconds, (new.queued - old.queued) / seconds)
        });
        self.manner = match (self.manner, choice) {
            // What a spinning thread measures is partly its own doing.
            (_, None) | (Spin, Some(Gather)) => Sleep,
            (Gather | GatherLonger, Some(Gather)) => GatherLonger,
            (GatherLonger, _) => Gather,
            (_, Some(Spin)) if hops <= HOPS_MIN => Sleep,
            (_, Some(choice)) => choice,
        };
        (self.usage, self.reviewed) = (usage, now);
        let is_busy = self.manner == Gather || choice.is_some_and(|choice| choice != Spin);
        self.next_review = now + if is_busy { BACK_OFF } else { REVIEW_EVERY };
    }
}

fn choose(idle_cores: f64, queued: f64) -> Manner {
    match queued > QUEUED_MAX {
        false if idle_cores >= IDLE_CORES_TO_SPIN => Manner::Spin,
        true if idle_cores < IDLE_CORES_TO_GATHER => Manner::Gather,
        _ => Manner::Sleep,
    }
}

#[cfg(test)]
mod tests {
    use super::Manner::{Gather, GatherLonger, Sleep, Spin};
    use super::*;

    /// Each second has its hops, the machine's idle cores, and the thread's share of time queued.
    /// Returns the manner at the end of each.
    fn manners(seconds: &[(u32, f64, f64)]) -> Vec<Manner> {
        let mut waiting = Waiting::default();
        let (mut now, mut usage) = (Duration::ZERO, Usage { idle: 0.0, queued: 0.0 });
        let second = |&(hops, idle, queued): &(u32, f64, f64)| {
            for _ in 0..100 {
                now += Duration::from_millis(10);
                usage.idle += idle / 100.0;
                usage.queued += queued / 100.0;
                (0..hops / 100).for_each(|_| waiting.count_hop());
                waiting.manner(now, || Some(usage));
            }
            waiting.manner
        };
        seconds.iter().map(second).collect()
    }

    #[test]
    fn it_spins_only_while_forwarded_reads_come_thickly() {
        let seen = manners(&[(0, 8.0, 0.0), (5000, 8.0, 0.0), (1000, 8.0, 0.0)]);
        assert_eq!(seen, [Sleep, Spin, Sleep]);
    }

    #[test]
    fn it_leaves_a_busy_machine_alone_and_comes_back() {
        let roomy = (5000, 8.0, 0.0);
        for busy in [(5000, 0.2, 0.0), (5000, 8.0, 0.5)] {
            let seen = manners(&[roomy, busy, busy, roomy, roomy]);
            assert_eq!([seen[0], seen[1], seen[2], seen[4]], [Spin, Sleep, Sleep, Spin]);
        }
    }

    #[test]
    fn it_gathers_on_a_full_machine_until_the_reads_thin_out() {
        let full = |hops| (hops, 0.5, 0.3);
        let seen =
            manners(&[full(200), full(200), full(1000), full(1000), full(200), full(0), full(0)]);
        assert_eq!([seen[1], seen[2], seen[4], seen[6]], [Sleep, Gather, GatherLonger, Sleep]);
    }

    #[test]
    fn it_stops_gathering_by_steps() {
        let (full, roomy) = ((1000, 0.5, 0.3), (1000, 1.0, 0.0));
        let mut seen = manners(&[full, full, full, roomy, roomy, roomy]);
        seen.dedup();
        assert_eq!(seen, [Gather, GatherLonger, Gather, Sleep]);
    }
}
