//! Records when the machine kept a node from running, so that the judge can tell that from a node that was late.
//!
//! The evidence is the kernel's own account of the node's two main threads. Time in which they computed or chose to
//! sleep is the node's own. It was held up while one of them waited for a core or a disk or was stopped, while the
//! hypervisor had taken a core, and whenever the account could not be read.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use lab::local::Cluster;

use crate::clients::Load;
use crate::record::{Entry, Holdup, MILLISECOND, Micros};

const INTERVAL: Micros = 20 * MILLISECOND;
/// Shorter holdups are recorded together.
const RECORDED_FROM: Micros = 10 * MILLISECOND;
/// The unit of `/proc/stat`.
const TICK: Micros = 10 * MILLISECOND;

/// What the kernel says of one thread.
#[derive(Clone, Copy)]
struct Reading {
    /// `R` if it runs or waits for a core, and `S` if it sleeps. See `proc_pid_stat(5)`.
    state: char,
    /// In nanoseconds, for how long it has run.
    ran: u64,
    /// For how long it has waited for a core. A wait is added only when it ends.
    queued: Micros,
}

/// Turns the readings of one thread into the time that it has lost.
#[derive(Default)]
struct Account {
    last: Option<Reading>,
    /// How much of a wait for a core that has not ended has been counted already.
    advance: Micros,
}

impl Account {
    fn lost_since(&mut self, elapsed: Micros, reading: Option<Reading>) -> Micros {
        let reading = reading.filter(|it| matches!(it.state, 'R' | 'S'));
        let advance = std::mem::take(&mut self.advance);
        match (std::mem::replace(&mut self.last, reading), reading) {
            (Some(last), Some(it)) if it.state == 'R' && it.ran == last.ran => {
                (self.last, self.advance) = (Some(last), advance + elapsed);
                elapsed
            }
            (Some(last), Some(it)) => it.queued.saturating_sub(last.queued + advance),
            _ => elapsed,
        }
    }
}

struct Thread {
    stat: File,
    schedstat: File,
}

impl Thread {
    /// The replicas run on a node's first thread. The gateway's appears once the node has started.
    fn find_both(pid: u32) -> Option<[Thread; 2]> {
        let tasks = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
        let gateway = tasks
            .map(|task| task.path())
            .find(|task| fs::read(task.join("comm")).is_ok_and(|name| name == b"gateway\n"))?;
        let [first, second] = [gateway.with_file_name(pid.to_string()), gateway].map(|task| {
            let open = |name| File::open(task.join(name)).ok();
            Some(Thread { stat: open("stat")?, schedstat: open("schedstat")? })
        });
        Some([first?, second?])
    }

    fn read(&self) -> Option<Reading> {
        let state = read_start(&self.stat)?.rsplit_once(") ")?.1.chars().next()?;
        let text = read_start(&self.schedstat)?;
        let mut nanos = text.split(' ').map(|field| field.parse::<u64>().ok());
        // A kernel that keeps no account says 0.
        let ran = nanos.next()?.filter(|&ran| ran > 0)?;
        Some(Reading { state, ran, queued: nanos.next()?? / 1000 })
    }
}

fn read_start(file: &File) -> Option<String> {
    let mut bytes = [0; 256];
    let count = file.read_at(&mut bytes, 0).ok()?;
    Some(String::from_utf8_lossy(&bytes[..count]).into())
}

/// For how long the hypervisor has kept this machine's cores from running, all together.
fn stolen() -> Option<Micros> {
    let text = read_start(&File::open("/proc/stat").ok()?)?;
    Some(text.split_whitespace().nth(8)?.parse::<Micros>().ok()? * TICK)
}

#[derive(Default)]
struct Watched {
    threads: Option<[Thread; 2]>,
    accounts: [Account; 2],
    /// The earliest start and the length of what has not been recorded yet.
    pending: Option<(Micros, Micros)>,
}

impl Watched {
    /// What the node has lost in the last `elapsed`, or has only now been seen to lose.
    fn lost_since(&mut self, elapsed: Micros) -> Micros {
        let readings = [0, 1].map(|it| self.threads.as_ref()?[it].read());
        self.threads.take_if(|_| readings.iter().any(Option::is_none));
        // The gateway may have to wait for a lock that the other thread holds.
        let lost = [0, 1].map(|it| self.accounts[it].lost_since(elapsed, readings[it]));
        lost[0].max(lost[1])
    }
}

/// Watches the nodes for as long as `action` runs.
pub fn while_watching<T>(cluster: &Cluster, load: &Load, action: impl FnOnce() -> T) -> T {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let (is_over, began) = (AtomicBool::new(false), load.recorder.now());
    thread::scope(|scope| {
        scope.spawn(|| watch(cluster, load, began, &is_over));
        let _stop = Stop(&is_over);
        action()
    })
}

fn watch(cluster: &Cluster, load: &Load, mut last: Micros, is_over: &AtomicBool) {
    let mut nodes = Vec::from_iter(load.nodes.iter().map(|it| (&it.name, Watched::default())));
    let (mut last_stolen, mut is_last) = (0, false);
    while !is_last {
        is_last = is_over.load(Ordering::Relaxed);
        if nodes.iter().any(|(_, it)| it.threads.is_none()) {
            let running = cluster.nodes().unwrap_or_default();
            for (name, node) in nodes.iter_mut().filter(|(_, it)| it.threads.is_none()) {
                let pid = running.iter().find(|it| it.name == **name).and_then(|it| it.pid);
                node.threads = pid.and_then(Thread::find_both);
            }
        }
        thread::sleep(Duration::from_micros(INTERVAL));
        let (now, stolen) = (load.recorder.now(), stolen().unwrap_or(last_stolen));
        let elapsed = now - last;
        let taken = stolen.saturating_sub(std::mem::replace(&mut last_stolen, stolen));
        // If this thread has overslept, the whole machine may have stood still.
        let unseen = elapsed.saturating_sub(INTERVAL + RECORDED_FROM).max(taken.min(elapsed));
        for (name, node) in &mut nodes {
            let lost = node.lost_since(elapsed).max(unseen);
            if lost > 0 {
                // A wait for a core can have begun just before the last reading.
                node.pending.get_or_insert((last.saturating_sub(INTERVAL), 0)).1 += lost;
            }
            let due = node.pending.take_if(|(_, length)| *length >= RECORDED_FROM || is_last);
            if let Some((from, length)) = due {
                let (node, until) = (name.to_string(), load.recorder.now());
                load.recorder.add(&Entry::Holdup(Holdup { node, from, until, length }));
            }
        }
        last = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the readings, 20 apart, of a thread that was asleep at first.
    fn losses<const N: usize>(readings: [(char, u64, Micros); N]) -> [Micros; N] {
        let mut account =
            Account { last: Some(Reading { state: 'S', ran: 1, queued: 0 }), advance: 0 };
        readings.map(|(state, ran, queued)| {
            account.lost_since(20, Some(Reading { state, ran, queued }))
        })
    }

    #[test]
    fn a_thread_that_sleeps_or_computes_loses_nothing() {
        assert_eq!(losses([('S', 1, 0), ('R', 2, 0), ('R', 3, 0), ('S', 4, 0)]), [0; 4]);
    }

    #[test]
    fn a_wait_for_a_core_counts_once_and_before_it_ends() {
        assert_eq!(losses([('R', 1, 0), ('R', 1, 0), ('S', 2, 45), ('S', 3, 48)]), [20, 20, 5, 3]);
    }

    #[test]
    fn a_thread_that_is_stopped_or_waits_for_a_disk_loses_the_time_around_that() {
        assert_eq!(losses([('T', 1, 0), ('D', 1, 0), ('S', 2, 0), ('S', 2, 0)]), [20, 20, 20, 0]);
    }
}
