//! Threads that help a busy gateway. They send its readers' replies while it goes on, and join in its local reads.
//!
//! They own nothing, and nothing waits for one that has not begun. The gateway's thread runs the reads that it offers too,
//! and sends replies itself whenever it has nothing else to do. See journal/serving-reads.md.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, RwLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crossbeam_queue::ArrayQueue;
use gateway::Hands;

use super::BusyTime;
use crate::net::{Outlet, Senders};

/// They join a gateway whose turns would otherwise take this much of the time. Each read then costs more CPU.
const BUSY_SHARE: f64 = 0.75;
/// One is woken for each so many replies that wait. Waking it costs about as much as sending one.
const REPLIES_EACH: usize = 5;
/// While so many wait, the gateway sends its next ones itself.
const REPLIES_MAX: usize = 256;
/// With more, the parts of a turn that are not shared would be most of it.
const THREADS_MAX: usize = 4;

type Task<'a> = &'a (dyn Fn() + Sync);

pub struct Readers {
    team: Arc<Team>,
    busy: BusyTime,
    /// The time of the last review, and the busy time of the gateway and the readers by then.
    reviewed: (Duration, Duration),
}

struct Team {
    offer: Arc<Offer>,
    threads: Vec<Thread>,
    are_needed: AtomicBool,
}

struct Offer {
    /// A reader holds the lock for as long as it runs the task.
    task: RwLock<Option<Task<'static>>>,
    number: AtomicU64,
    outlets: ArrayQueue<Arc<Outlet>>,
    /// The nanoseconds for which the readers have worked.
    worked: AtomicU64,
}

impl Readers {
    /// Starts one for each whole core beyond the first. They last as long as the process.
    pub fn start(cores: f64, busy: BusyTime) -> io::Result<Readers> {
        let (task, number, worked) = Default::default();
        let offer = Arc::new(Offer { task, number, outlets: ArrayQueue::new(REPLIES_MAX), worked });
        let count = thread::available_parallelism()?.get().min(cores as usize).min(THREADS_MAX);
        let spawn = |_| {
            let offer = offer.clone();
            let reader =
                thread::Builder::new().name("reader".into()).spawn(move || offer.help())?;
            Ok(reader.thread().clone())
        };
        let threads = (1..count).map(spawn).collect::<io::Result<_>>()?;
        let team = Arc::new(Team { offer, threads, are_needed: false.into() });
        Ok(Readers { team, busy, reviewed: Default::default() })
    }

    pub fn hands(&self) -> Arc<dyn Hands> {
        self.team.clone()
    }

    pub fn senders(&self) -> Arc<dyn Senders> {
        self.team.clone()
    }

    pub fn have_unsent(&self) -> bool {
        !self.team.offer.outlets.is_empty()
    }

    /// Call this at the end of each turn. It sends the replies that are too few to wake a reader, and some of any
    /// others if the gateway `is_idle`.
    pub fn stand_in(&self, is_idle: bool) {
        let waiting = self.team.offer.outlets.len();
        let count = if waiting < REPLIES_EACH { waiting } else { 2 * usize::from(is_idle) };
        (0..count).for_each(|_| self.team.offer.send_next());
    }

    /// Call this at each tick.
    pub fn review(&mut self, now: Duration) {
        let busy = self.busy.total() + Duration::from_nanos(self.team.offer.worked.load(Relaxed));
        let (then, busy_then) = std::mem::replace(&mut self.reviewed, (now, busy));
        let share = (busy - busy_then).div_duration_f64(now - then);
        self.team.are_needed.store(share > BUSY_SHARE, Relaxed);
    }
}

impl Senders for Team {
    fn take_more(&self) -> bool {
        self.count() > 1 && !self.offer.outlets.is_full()
    }

    fn take(&self, outlet: Arc<Outlet>) {
        assert!(self.offer.outlets.push(outlet).is_ok(), "only the gateway adds any");
        let wanted = self.offer.outlets.len() / REPLIES_EACH;
        self.threads.iter().take(wanted).for_each(Thread::unpark);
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

    /// The socket's owner meets any error again.
    fn send_next(&self) {
        self.outlets.pop().map(|outlet| outlet.send());
    }

    fn help(&self) {
        let mut seen = 0;
        loop {
            let (number, began) = (self.number.load(SeqCst), Instant::now());
            if std::mem::replace(&mut seen, number) != number {
                self.task.try_read().iter().flat_map(|it| **it).for_each(|task| task());
            } else if !self.outlets.is_empty() {
                self.send_next();
            } else {
                thread::park();
                continue;
            }
            self.worked.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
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
