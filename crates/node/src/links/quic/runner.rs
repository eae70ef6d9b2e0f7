//! Which thread does the work on packets.
//!
//! At a shard's peak that work takes a good part of a core, and the replica thread has none to
//! spare. So it has a thread of its own, which also keeps acknowledging while the replicas are busy.
//! A node that is short of cores would only pay for the wake-ups, and does it on the replica thread.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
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
    /// When the worker's last whole turn began, in microseconds.
    last_turn: AtomicU64,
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
        let shared = Arc::new(Shared { clock, worker, last_turn: AtomicU64::new(0) });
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
        let last_turn = Duration::from_micros(self.shared.last_turn.load(Relaxed));
        let last_read = std::mem::replace(&mut self.last_read, polled);
        if self.wake.is_some() && polled > last_turn.min(last_read) + PAUSE {
            self.catch_up();
        } else {
            self.write();
        }
    }

    /// Returns once the worker has had a turn that began after this call.
    pub fn catch_up(&mut self) {
        self.commands.flush();
        let due = self.shared.turn(true);
        match &self.wake {
            // Its timers may have changed.
            Some(wake) => wake(),
            None => self.due = due,
        }
    }

    pub fn write(&mut self) {
        self.commands.flush();
        if self.wake.is_none() {
            self.due = self.shared.turn(false);
        }
    }

    pub fn take_outputs(&self, outputs: &mut Vec<Output>) {
        self.unread_bytes.store(0, Relaxed);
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

    fn turn(&self, is_readable: bool) -> Duration {
        let mut worker = self.lock();
        if is_readable {
            worker.handle_ready();
        }
        let now = self.clock.mono();
        let due = worker.turn(now);
        self.last_turn.store(now.as_micros() as u64, Relaxed);
        due
    }

    fn run(&self, mut poller: Poller) {
        let mut due = Duration::ZERO;
        loop {
            let mut is_readable = false;
            let polled =
                poller.wait(due, false, |_, source, _| is_readable |= source == Source::Udp);
            due = self.turn(is_readable).min(polled + SLEEP_MAX);
        }
    }
}
