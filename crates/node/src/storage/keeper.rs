//! The thread that owns the checkpoint: it saves the replica's own state, or a peer's.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use replica::Snapshot;
use replica::checkpoint::{Capture, Checkpointer};
use tracing::{debug, error, info, warn};

use super::{Host, Pacer};
use crate::transfer::Fetcher;

/// Quicker checkpoints can come several a second, and would drown the log.
const WORTH_A_LINE: Duration = Duration::from_secs(1);

pub(super) enum Job {
    Checkpoint,
    CatchUp { lane: usize },
}

/// The loop's handle on the thread.
pub(super) struct Keeper {
    jobs: mpsc::Sender<Job>,
    busy: bool,
    hurry: Arc<AtomicBool>,
}

impl Keeper {
    pub fn spawn(checkpointer: Checkpointer, host: &Host) -> io::Result<Keeper> {
        let (jobs, queue) = mpsc::channel();
        let hurry = Arc::new(AtomicBool::new(false));
        let fetcher = Fetcher::new(host.clone());
        let worker = Worker { host: host.clone(), checkpointer, fetcher, hurry: hurry.clone() };
        host.spawn_background("keeper", move || worker.run(queue))?;
        Ok(Keeper { jobs, busy: false, hurry })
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
        self.hurry.store(hurry, Ordering::Relaxed);
    }
}

struct Worker {
    host: Host,
    checkpointer: Checkpointer,
    fetcher: Fetcher,
    hurry: Arc<AtomicBool>,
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
                        turn.storage.status.disk_full = true;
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
                turn.storage.keeper.busy = false;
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
    fn catch_up(&mut self, lane: usize) -> anyhow::Result<()> {
        let began = Instant::now();
        let fetched = self.fetcher.fetch(lane)?;
        let (capture, is_ahead) = self.capture(Some(fetched.snapshot.clone()))?;
        if !is_ahead {
            info!("dropped the copied state: the log got here first");
            return Ok(());
        }
        if fetched.is_whole {
            self.checkpointer.distrust_saved();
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
            (snapshot, is_ahead, order.restate(), turn.storage.log.position())
        })?;
        let log_position = position.recv().context("the log has stopped")?;
        Ok((Capture { snapshot, restated, log_position }, is_ahead))
    }

    fn save(&mut self, capture: Capture) -> anyhow::Result<()> {
        let began = Instant::now();
        let log_freed = capture.log_position - self.checkpointer.log_position();
        let mut pacer = Pacer::new(self.host.settings.checkpoint_rate);
        let written = self.checkpointer.save(capture, |bytes| {
            if !self.hurry.load(Ordering::Relaxed) {
                pacer.spend(bytes);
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
            status.disk_full = false;
            turn.storage.schedule.note_checkpoint(turn.now.mono, Some(written));
        });
        Ok(())
    }
}
