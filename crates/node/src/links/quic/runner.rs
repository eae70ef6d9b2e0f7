//! Which thread does the work on packets.
//!
//! At a shard's peak that work takes a good part of a core, and the replica thread has none to
//! spare. So it has a thread of its own, which also keeps acknowledging while the replicas are busy.
//! A node that is short of cores would only pay for the wake-ups, and does it on the replica thread.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, TryLockError};
use std::time::Duration;
use std::{io, thread};

use transport::Endpoint;

use super::worker::{Command, Output, Worker};
use crate::Wake;
use crate::clock::Clock;
use crate::mailbox::{Receiver, Sender, mailbox};
use crate::net::Udp;
use crate::pace::Pace;
use crate::poller::{PAUSE, Poller, Source};

const SLEEP_MAX: Duration = Duration::from_secs(1);
const LOCK_RETRY: Duration = Duration::from_micros(100);

/// The replica thread's handle on the [`Worker`].
pub struct Runner {
    shared: Arc<Shared>,
    /// Wakes the worker's thread, if it has one.
    wake: Option<Wake>,
    commands: Sender<Command>,
    outputs: Receiver<Output>,
    unread_bytes: Arc<AtomicUsize>,
    /// When this thread must give the worker a turn.
    due: Duration,
    last_read: Duration,
}

struct Shared {
    clock: Clock,
    worker: Mutex<Worker>,
    /// The worker has had a turn for all that came before this time, in nanoseconds.
    seen_until: AtomicU64,
}

impl Runner {
    /// `replicas` is the replica thread's poller, and `wake_replicas` ends a wait in it.
    pub fn start(
        clock: Clock,
        endpoint: Endpoint,
        address: SocketAddr,
        replicas: &Poller,
        wake_replicas: Wake,
    ) -> io::Result<Runner> {
        let own = (!replicas.rests()).then(|| Poller::new(clock, Pace::Sleep)).transpose()?;
        let (poller, wake) = own.unzip();
        let registry = poller.as_ref().unwrap_or(replicas).registry();
        let socket = Udp::bind(address, registry, Source::Udp.token())?;
        let nobody: Wake = Arc::new(|| {});
        let (commands, inbox) = mailbox(wake.clone().unwrap_or(nobody.clone()));
        let (outbox, outputs) = mailbox(if wake.is_some() { wake_replicas } else { nobody });
        let unread_bytes = Arc::<AtomicUsize>::default();
        let worker = Mutex::new(Worker::new(endpoint, socket, inbox, outbox, unread_bytes.clone()));
        let shared = Arc::new(Shared { clock, worker, seen_until: AtomicU64::new(0) });
        if let Some(poller) = poller {
            let shared = shared.clone();
            thread::Builder::new().name("quic".into()).spawn(move || shared.run(poller))?;
        }
        let (due, last_read) = (Duration::MAX, Duration::ZERO);
        Ok(Runner { shared, wake, commands, outputs, unread_bytes, due, last_read })
    }

    /// The socket is on the replica thread's poller only if the worker has no thread.
    pub fn handle_ready(&mut self) {
        self.shared.lock().handle_ready();
    }

    /// The command waits for the next [`Self::read`] or [`Self::write`].
    pub fn push(&mut self, command: Command) {
        self.commands.push(command);
    }

    /// Lets the worker see what has come by `polled`. The replicas will judge silences at that time, so
    /// if either thread has been held up, this one reads the socket itself.
    pub fn read(&mut self, polled: Duration) {
        let last_read = std::mem::replace(&mut self.last_read, polled);
        if self.wake.is_some() && polled > self.shared.seen_until().min(last_read) + PAUSE {
            self.catch_up();
        } else {
            self.write();
        }
    }

    /// Returns once the worker has seen the commands and packets that came before this call.
    pub fn catch_up(&mut self) {
        self.commands.flush();
        let (shared, called) = (&self.shared, self.shared.clock.mono());
        // A thread that is flooded takes the lock again before a waiter wakes, so this never waits for it.
        let mut worker = loop {
            match shared.worker.try_lock() {
                Ok(worker) => break worker,
                Err(_) if shared.seen_until() > called => return,
                Err(TryLockError::WouldBlock) => thread::sleep(LOCK_RETRY),
                Err(TryLockError::Poisoned(_)) => panic!("the thread for QUIC has panicked"),
            }
        };
        worker.handle_ready();
        let due = shared.turn(worker, called);
        match &self.wake {
            // Its timers may have changed.
            Some(wake) => wake(),
            None => self.due = due,
        }
    }

    pub fn write(&mut self) {
        self.commands.flush();
        if self.wake.is_none() {
            self.due = self.shared.lock().turn(self.shared.clock.mono());
        }
    }

    pub fn take_outputs(&self, outputs: &mut Vec<Output>) {
        self.unread_bytes.store(0, SeqCst);
        self.outputs.take(outputs);
    }

    pub fn next_wake(&self) -> Duration {
        self.due
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Worker> {
        self.worker.lock().expect("no holder panics")
    }

    fn seen_until(&self) -> Duration {
        Duration::from_nanos(self.seen_until.load(SeqCst))
    }

    /// The worker must know of every packet that came before `polled`.
    fn turn(&self, mut worker: MutexGuard<Worker>, polled: Duration) -> Duration {
        let due = worker.turn(self.clock.mono());
        self.seen_until.fetch_max(polled.as_nanos() as u64, SeqCst);
        due
    }

    fn run(&self, mut poller: Poller) {
        let mut due = Duration::ZERO;
        loop {
            let mut is_readable = false;
            let polled = poller.wait(due, false, |_, from, _| is_readable |= from == Source::Udp);
            let mut worker = self.lock();
            if is_readable {
                worker.handle_ready();
            }
            due = self.turn(worker, polled).min(polled + SLEEP_MAX);
        }
    }
}
