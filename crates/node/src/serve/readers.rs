//! Threads that join in a busy gateway's turns: in its readers' system calls, and in their local reads.
//!
//! They own nothing. The gateway's thread offers a task, runs it too, and waits only for those that have begun it.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, RwLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use gateway::Hands;

use super::BusyTime;
use super::shared::SPIN_MAX;

/// They join a gateway that has its own thread, and spends this much of that in its turns. Each read then costs more CPU.
const BUSY_SHARE: f64 = 0.9;
/// With more, the parts of a turn that are not shared would be most of it.
const THREADS_MAX: usize = 4;

type Task<'a> = &'a (dyn Fn() + Sync);

pub struct Readers {
    team: Arc<Team>,
    pub is_gateway_apart: bool,
    busy: BusyTime,
    /// The time of the last review, and the gateway's busy time by then.
    reviewed: (Duration, Duration),
}

struct Team {
    offer: Arc<Offer>,
    threads: Vec<Thread>,
    are_needed: AtomicBool,
}

#[derive(Default)]
struct Offer {
    /// A reader holds the lock for as long as it runs the task.
    task: RwLock<Option<Task<'static>>>,
    number: AtomicU64,
}

impl Readers {
    /// Starts one for each whole core beyond the first. They last as long as the process.
    pub fn start(cores: f64, busy: BusyTime) -> io::Result<Readers> {
        let offer = Arc::<Offer>::default();
        let count = thread::available_parallelism()?.get().min(cores as usize).min(THREADS_MAX);
        let spawn = |_| {
            let offer = offer.clone();
            let reader =
                thread::Builder::new().name("reader".into()).spawn(move || offer.help())?;
            Ok(reader.thread().clone())
        };
        let threads = (1..count).map(spawn).collect::<io::Result<_>>()?;
        let team = Arc::new(Team { offer, threads, are_needed: false.into() });
        Ok(Readers { team, is_gateway_apart: false, busy, reviewed: Default::default() })
    }

    pub fn hands(&self) -> Arc<dyn Hands> {
        self.team.clone()
    }

    /// Call this at each tick.
    pub fn review(&mut self, now: Duration) {
        let (then, busy_then) = std::mem::replace(&mut self.reviewed, (now, self.busy.total()));
        let share = (self.reviewed.1 - busy_then).div_duration_f64(now - then);
        self.team.are_needed.store(self.is_gateway_apart && share > BUSY_SHARE, Relaxed);
    }
}

impl Hands for Team {
    fn count(&self) -> usize {
        1 + if self.are_needed.load(Relaxed) { self.threads.len() } else { 0 }
    }

    fn run(&self, task: Task) {
        struct Withdrawal<'a>(&'a Offer);
        impl Drop for Withdrawal<'_> {
            fn drop(&mut self) {
                self.0.set(None);
            }
        }
        let _withdrawal = Withdrawal(&self.offer);
        // SAFETY: A reader uses the task only under the lock, and `_withdrawal` takes it out of the lock before this
        // function returns or unwinds.
        #[allow(unsafe_code, reason = "scoped pools wait for threads that have not yet woken")]
        self.offer.set(Some(unsafe { std::mem::transmute::<Task<'_>, Task<'static>>(task) }));
        self.offer.number.fetch_add(1, SeqCst);
        self.threads.iter().for_each(Thread::unpark);
        task();
    }
}

impl Offer {
    /// A reader's last piece ends sooner than this thread could sleep and wake.
    fn set(&self, task: Option<Task<'static>>) {
        while self.task.try_write().map(|mut it| *it = task).is_err() {
            thread::yield_now();
        }
    }

    fn help(&self) {
        let (mut seen, mut idle_since) = (0, Instant::now());
        loop {
            let number = self.number.load(SeqCst);
            if std::mem::replace(&mut seen, number) != number {
                self.task.try_read().iter().flat_map(|it| **it).for_each(|task| task());
                idle_since = Instant::now();
            } else if idle_since.elapsed() < SPIN_MAX / 2 {
                thread::yield_now();
            } else {
                thread::park();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_item_is_done_once_before_the_call_returns() {
        let readers = Readers::start(4.0, BusyTime::default()).unwrap();
        readers.team.are_needed.store(true, Relaxed);
        let (hands, mut counts) = (readers.hands(), [0; 50]);
        for round in 1..=2000 {
            hands.share(&mut counts, 3, |piece| piece.iter_mut().for_each(|it| *it += 1));
            assert_eq!(counts, [round; 50]);
        }
    }
}
