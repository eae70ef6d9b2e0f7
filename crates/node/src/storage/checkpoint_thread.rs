//! The thread that loads and writes checkpoints, and fetches peers' states, as the policy asks.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use host::storage::{AfterFetch, Fetch, Origin, Sizes};
use replica::checkpoint::{Capture, Checkpointer};
use tracing::{debug, error, info, warn};

use super::restart::{self, Condemned};
use super::{Host, Pacer, Stream, Turn};
use crate::replay::yielding;
use crate::transfer::{self, Progress, Sources};

/// A checkpoint that takes less time is logged only at debug level, since there can be several each
/// second.
const WORTH_A_LINE: Duration = Duration::from_secs(1);

pub(super) enum Job {
    Load,
    Recall(u64),
    Fetch(Box<Fetch>),
    Save(Box<Capture>, Sizes, Option<Arc<archive::Backlog>>),
}

#[derive(Default)]
struct Signals {
    hurry: AtomicBool,
    /// The fraction of the checkpoint that has been written, as the bits of an `f64`.
    progress: AtomicU64,
}

/// The loop's handle on the thread.
pub(super) struct CheckpointThread {
    jobs: mpsc::Sender<Job>,
    signals: Arc<Signals>,
}

impl CheckpointThread {
    pub fn spawn(checkpointer: Checkpointer, host: &Host) -> io::Result<CheckpointThread> {
        let (jobs, queue) = mpsc::channel();
        let signals = Arc::<Signals>::default();
        let worker =
            Worker { host: host.clone(), checkpointer, signals: signals.clone(), catch_up: None };
        host.spawn_background("checkpoint", move || worker.run(queue))?;
        Ok(CheckpointThread { jobs, signals })
    }

    pub fn start(&self, job: Job) {
        // If the thread is gone, its error is already on the way to the loop.
        let _ = self.jobs.send(job);
    }

    pub fn hurry(&self, hurry: bool) {
        self.signals.hurry.store(hurry, Ordering::Relaxed);
    }

    pub fn progress(&self) -> f64 {
        f64::from_bits(self.signals.progress.load(Ordering::Relaxed))
    }
}

/// The fetches that lead up to one installed state.
struct CatchUp {
    began: Instant,
    from: String,
    bytes: u64,
    /// While this is open, the peer keeps the envelopes that follow its state.
    link: Option<Box<dyn Stream>>,
}

struct Worker {
    host: Host,
    checkpointer: Checkpointer,
    signals: Arc<Signals>,
    catch_up: Option<CatchUp>,
}

impl Worker {
    /// Ends when the node stops, or the disk has failed.
    fn run(mut self, jobs: mpsc::Receiver<Job>) {
        let outcome = jobs.into_iter().try_for_each(|job| match job {
            Job::Load => self.load(),
            Job::Recall(number) => self.recall(number),
            Job::Fetch(fetch) => self.fetch(*fetch),
            Job::Save(capture, sizes, unarchived) => {
                self.checkpointer.resize(sizes.log_bytes);
                if let Some(Err(error)) = unarchived.map(|it| it.sync()) {
                    warn!(
                        "cannot spool the log, so a restart may leave a gap in the archive: {error}"
                    );
                }
                self.save(*capture)
            }
        });
        match outcome.map_err(anyhow::Error::downcast) {
            Err(Ok(failure)) => self.host.remote.fail(failure),
            Err(Err(other)) if other.is::<Condemned>() => self.host.remote.stop(other),
            _ => {}
        }
    }

    fn load(&self) -> Result<()> {
        let began = Instant::now();
        let checkpointer = &self.checkpointer;
        let keyspace = match yielding(|| restart::load_keys(checkpointer)) {
            Err(damage @ store::Error::Damaged { .. }) => {
                self.checkpointer.condemn(&damage)?;
                return Err(Condemned(damage).into());
            }
            loaded => loaded?,
        };
        self.checkpointer.remove_unused()?;
        info!(keys = keyspace.key_count(), took = ?began.elapsed(), "loaded the checkpoint");
        self.report(|turn| turn.storage.policy.handle_loaded(turn.replica, keyspace))
    }

    fn recall(&self, number: u64) -> Result<()> {
        let read = self.checkpointer.read_volume(number);
        let records = read
            .inspect_err(|why| error!("cannot serve old writes to a peer: {why}"))
            .unwrap_or_default();
        self.host
            .remote
            .call(move |it| it.storage.policy.handle_recalled(it.now, it.replica, number, records))
    }

    fn fetch(&mut self, mut fetch: Fetch) -> Result<()> {
        let mut catch_up = self.catch_up.take().unwrap_or_else(|| {
            let (from, resumed) = (self.host.names[fetch.lane()].clone(), fetch.is_resumed());
            info!(from, resumed, "too far behind for the log: copying a peer's state");
            CatchUp { began: Instant::now(), from, bytes: 0, link: None }
        });
        let fetched = transfer::fetch(&self.sources(), &mut fetch, &mut catch_up.bytes);
        catch_up.from.clone_from(&self.host.names[fetch.lane()]);
        let (state, link) =
            fetched.inspect_err(|why| warn!("will try again: {why:#}")).ok().unzip();
        let next = self
            .report(move |it| it.storage.policy.handle_fetched(it.now, it.replica, fetch, state))?;
        match next {
            AfterFetch::Save => self.catch_up = Some(CatchUp { link, ..catch_up }),
            AfterFetch::Repeat => {
                let (from, bytes) = (&catch_up.from, catch_up.bytes);
                info!(from, bytes, "the log moved on during the copy: copying what has changed");
                self.catch_up = Some(catch_up);
            }
            AfterFetch::Overtaken => info!("dropped the copied state: the log got here first"),
            AfterFetch::Retry => {}
        }
        Ok(())
    }

    fn sources(&self) -> Sources {
        let Host { shard, lane, names, dial, remote, .. } = self.host.clone();
        let tell = move |progress| {
            remote.post(|Turn { storage, .. }| match progress {
                Progress::Reached(transfer) => storage.status.transfer = Some(transfer),
                Progress::Mismatch => storage.status.digest_mismatches += 1,
            })
        };
        Sources { shard, lane, names, dial, tell: Arc::new(tell) }
    }

    fn save(&mut self, capture: Capture) -> Result<()> {
        let (began, catch_up) = (Instant::now(), self.catch_up.take());
        if let Err(error) = self.host.history.sync() {
            warn!("cannot sync the history, so it may get a gap: {error}");
        }
        let mut pacer = Pacer::new(self.host.settings().checkpoint_rate);
        let saved = self.checkpointer.save(capture, |chunk| {
            self.signals.progress.store(chunk.progress.to_bits(), Ordering::Relaxed);
            if !self.signals.hurry.load(Ordering::Relaxed) {
                pacer.spend(chunk.bytes);
            }
        });
        let saved = match saved {
            Err(full) if full.is_disk_full() => {
                error!("no room for a checkpoint, so this replica has none for more data: {full}");
                return self.report(|turn| turn.storage.policy.handle_disk_full(turn.now));
            }
            saved => saved?,
        };
        let (written, bytes) = (saved.written_bytes, self.checkpointer.bytes());
        match began.elapsed() {
            took if took >= WORTH_A_LINE => info!(written, bytes, ?took, "wrote a checkpoint"),
            took => debug!(written, bytes, ?took, "wrote a checkpoint"),
        }
        self.report(move |Turn { now, replica, storage }| {
            let origin = storage.policy.handle_saved(now, replica, saved);
            storage.status.checkpoint_bytes = bytes;
            storage.status.checkpoints += 1;
            storage.status.transfers += u64::from(origin == Origin::Peer);
        })?;
        if let Some(CatchUp { began, from, bytes, link }) = catch_up {
            drop(link);
            info!(from, bytes, took = ?began.elapsed(), "installed a peer's state");
        }
        Ok(())
    }

    /// Tells the policy how a job has ended. What it no longer needs comes back here, so that the
    /// loop does not spend seconds freeing it.
    fn report<T: Send + 'static>(
        &self,
        tell: impl FnOnce(Turn) -> T + Send + 'static,
    ) -> Result<T> {
        let signals = self.signals.clone();
        let (answer, _leftovers) =
            self.host.remote.call(move |Turn { now, replica, storage }| {
                signals.progress.store(0, Ordering::Relaxed);
                let answer = tell(Turn { now, replica, storage });
                storage.status.transfer.take_if(|_| storage.policy.is_idle());
                (answer, storage.policy.take_leftovers())
            })?;
        Ok(answer)
    }
}
