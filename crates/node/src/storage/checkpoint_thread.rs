//! The thread that owns the checkpoint: it saves the replica's own state, or a peer's.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use cluster::Lane;
use replica::Snapshot;
use replica::checkpoint::{Capture, Checkpointer};
use tracing::{debug, error, info, warn};

use super::{Host, Pacer, data_bytes};
use crate::transfer::Fetcher;

/// A checkpoint that takes less time is logged only at debug level, since there can be several each
/// second.
const WORTH_A_LINE: Duration = Duration::from_secs(1);

pub(super) enum Job {
    Checkpoint,
    CatchUp { lane: Lane },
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
    busy: bool,
    signals: Arc<Signals>,
}

impl CheckpointThread {
    pub fn spawn(checkpointer: Checkpointer, host: &Host) -> io::Result<CheckpointThread> {
        let (jobs, queue) = mpsc::channel();
        let signals = Arc::<Signals>::default();
        let fetcher = Fetcher::new(host.clone());
        let worker = Worker { host: host.clone(), checkpointer, fetcher, signals: signals.clone() };
        host.spawn_background("checkpoint", move || worker.run(queue))?;
        Ok(CheckpointThread { jobs, busy: false, signals })
    }

    pub fn is_busy(&self) -> bool {
        self.busy
    }

    pub fn start(&mut self, job: Job) {
        self.busy = true;
        self.hurry(matches!(job, Job::CatchUp { .. }));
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

struct Worker {
    host: Host,
    checkpointer: Checkpointer,
    fetcher: Fetcher,
    signals: Arc<Signals>,
}

impl Worker {
    fn run(mut self, jobs: mpsc::Receiver<Job>) {
        for job in jobs {
            let outcome = match job {
                Job::Checkpoint => self.checkpoint(),
                Job::CatchUp { lane } => self.catch_up(lane),
            };
            match outcome.map_err(anyhow::Error::downcast::<store::Error>) {
                Ok(()) => {}
                Err(Ok(full)) if full.is_disk_full() => {
                    error!("no room for a checkpoint, so the log keeps growing: {full}");
                    self.host.remote.post(|turn| {
                        turn.storage.status.is_full = true;
                        turn.storage.schedule.note_checkpoint(turn.now.mono, None);
                        turn.storage.schedule.note_failed_fetch(turn.now.mono);
                    });
                }
                Err(Ok(failure)) => return self.host.remote.fail(failure),
                Err(Err(problem)) => {
                    warn!("will try again: {problem:#}");
                    self.host
                        .remote
                        .post(|turn| turn.storage.schedule.note_failed_fetch(turn.now.mono));
                }
            }
            self.host.remote.post(|turn| {
                turn.storage.checkpoint_thread.busy = false;
                turn.storage.budget.abandon_checkpoint();
                turn.storage.status.transfer = None;
            });
        }
    }

    fn checkpoint(&mut self) -> anyhow::Result<()> {
        if self.host.remote.call(|turn| turn.replica.order().is_caught_up())? {
            self.fetcher.forget_partial();
        }
        let (capture, _) = self.capture(None)?;
        self.save(capture)
    }

    /// Copies a peer's state, makes it this replica's checkpoint, and only then puts it to use.
    fn catch_up(&mut self, lane: Lane) -> anyhow::Result<()> {
        let began = Instant::now();
        let fetched = self.fetcher.fetch(lane)?;
        let (capture, is_ahead) = self.capture(Some(fetched.snapshot.clone()))?;
        if !is_ahead {
            info!("dropped the copied state: the log got here first");
            return Ok(());
        }
        self.save(capture)?;
        // The replaced state comes back here, so that the loop does not spend seconds freeing it.
        let snapshot = fetched.snapshot.clone();
        let _replaced = self.host.remote.call(move |turn| {
            turn.storage.status.transfers += 1;
            turn.replica.install(turn.now, snapshot)
        })?;
        let (from, bytes) = (&fetched.progress.from, fetched.progress.bytes);
        info!(from, bytes, took = ?began.elapsed(), "installed a peer's state");
        Ok(())
    }

    /// Captures the replica's own snapshot, or `fetched` in its place. Also says whether the
    /// snapshot is ahead of the replica: an older one lacks envelopes that the order has dropped.
    fn capture(&self, fetched: Option<Snapshot>) -> anyhow::Result<(Capture, bool)> {
        let (snapshot, is_ahead, restated, position) = self.host.remote.call(|turn| {
            let snapshot = fetched.unwrap_or_else(|| turn.replica.snapshot());
            let order = turn.replica.order();
            let is_ahead = order.is_behind(&snapshot.cut);
            let restated = order.restate(&snapshot.cut);
            (snapshot, is_ahead, restated, turn.storage.log.position())
        })?;
        let log_position = position.recv().context("the log has stopped")?;
        Ok((Capture { snapshot, restated, log_position }, is_ahead))
    }

    fn save(&mut self, capture: Capture) -> anyhow::Result<()> {
        let began = Instant::now();
        let log_freed = capture.log_position - self.checkpointer.log_position();
        let data = data_bytes(&capture.snapshot.keyspace, &capture.snapshot.tables);
        self.signals.progress.store(0, Ordering::Relaxed);
        let restated = capture.restated.iter().map(|record| record.len() as u64).sum();
        self.host
            .remote
            .post(move |turn| turn.storage.budget.begin_checkpoint(data, restated, log_freed));
        let mut pacer = Pacer::new(self.host.settings.checkpoint_rate);
        let written = self.checkpointer.save(capture, |chunk| {
            self.signals.progress.store(chunk.progress.to_bits(), Ordering::Relaxed);
            if !self.signals.hurry.load(Ordering::Relaxed) {
                pacer.spend(chunk.bytes);
            }
        })?;
        let bytes = self.checkpointer.bytes();
        match began.elapsed() {
            took if took >= WORTH_A_LINE => info!(written, bytes, ?took, "wrote a checkpoint"),
            took => debug!(written, bytes, ?took, "wrote a checkpoint"),
        }
        self.host.remote.post(move |turn| {
            let status = &mut turn.storage.status;
            status.log_bytes -= log_freed;
            status.checkpoint_bytes = bytes;
            status.checkpoints += 1;
            status.is_full = false;
            turn.storage.budget.finish_checkpoint();
            turn.storage.schedule.note_checkpoint(turn.now.mono, Some(written));
        });
        Ok(())
    }
}
