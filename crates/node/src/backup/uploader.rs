//! Runs the jobs of one replica's [`Archiver`], each on a thread of its own. The loop never waits for one.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use archive::{Archiver, Backlog, Job, Kind, Outcome, Settings, Written};
use bucket::Access;
use cluster::{Config, NodeId, ShardId};
use monitor::report;
use order::Now;
use replica::Replica;
use store::Disk;
use tracing::{info, info_span, warn};

use super::objects::Objects;
use crate::replay::lower_priority;
use crate::storage::Pacer;

/// A store that is open, and how it was reached.
type Opened = (Arc<Access>, Objects);

pub(crate) struct Uploader {
    shard: ShardId,
    /// The replica's folder, which has the spool.
    disk: Arc<dyn Disk>,
    cluster: String,
    archiver: Option<Archiver>,
    access: Option<Arc<Access>>,
    bytes_per_second: usize,
    running: Vec<JoinHandle<(Outcome, Option<Opened>)>>,
    /// A store that has failed is opened anew, which takes up changed credentials.
    idle: Option<Opened>,
    wants_snapshot: Arc<AtomicBool>,
    logged_problem: Option<String>,
    discarding: Option<JoinHandle<()>>,
}

impl Uploader {
    pub fn new(shard: ShardId, disk: Arc<dyn Disk>) -> Uploader {
        Uploader {
            shard,
            disk,
            cluster: String::new(),
            archiver: None,
            access: None,
            bytes_per_second: usize::MAX,
            running: Vec::new(),
            idle: None,
            wants_snapshot: Arc::default(),
            logged_problem: None,
            discarding: None,
        }
    }

    /// Takes up `[backup]`.
    pub fn configure(&mut self, config: &Config, me: NodeId, replica: &mut Replica) {
        if config.backup.to.is_some() {
            // A new backlog must not find files that are being deleted.
            _ = self.discarding.take().map(JoinHandle::join);
        } else if self.discarding.is_none() {
            let disk = self.disk.clone();
            self.discarding = Some(thread::spawn(move || {
                if let Err(why) = archive::discard_spool(&*disk) {
                    warn!("cannot delete the archive's spool: {why}");
                }
            }));
        }
        if !Archiver::configure(
            &mut self.archiver,
            Settings::of(config, me, self.shard),
            &self.disk,
            replica,
        ) {
            std::mem::take(&mut self.wants_snapshot).store(false, Relaxed);
            self.running.clear();
        }
        self.cluster.clone_from(&config.cluster);
        self.access = Access::of(&config.backup).map(Arc::new);
        self.bytes_per_second = config.storage.transfer_rate;
    }

    /// See [`Archiver::prepare_checkpoint`].
    pub fn prepare_checkpoint(&mut self, now: Now, replica: &mut Replica) -> Option<Arc<Backlog>> {
        Some(self.archiver.as_mut()?.prepare_checkpoint(now, replica))
    }

    /// Call it after the replica has advanced.
    pub fn advance(&mut self, now: Now, replica: &mut Replica) {
        let (Some(archiver), Some(access)) = (&mut self.archiver, &self.access) else { return };
        let shard = self.shard;
        for thread in self.running.extract_if(.., |it| it.is_finished()) {
            let (outcome, opened) = thread.join().expect("a panic ends the process");
            archiver.handle_outcome(now, replica, &outcome);
            self.idle = opened;
            let problem = archiver.status(replica).problem;
            match &problem {
                _ if problem == self.logged_problem => {}
                Some(why) => warn!(%shard, "cannot archive to {}: {why}", access.url),
                None => info!(%shard, "archiving to {} again", access.url),
            }
            self.logged_problem = problem;
        }
        let gaps = archiver.gaps();
        let jobs = Vec::from_iter(std::iter::from_fn(|| archiver.poll_job(now, replica)));
        if archiver.gaps() > gaps {
            warn!(%shard, "the log has outgrown its spool, so the archive gets a gap");
        }
        self.wants_snapshot.store(archiver.wants_snapshot(), Relaxed);
        for job in jobs {
            let (access, opened, wants_snapshot) =
                (access.clone(), self.idle.take(), self.wants_snapshot.clone());
            let mut pacer = Pacer::new(self.bytes_per_second);
            let goes_on = move |bytes| {
                pacer.spend(bytes);
                wants_snapshot.load(Relaxed)
            };
            let cluster = self.cluster.clone();
            let work = move || {
                info_span!("replica", %shard)
                    .in_scope(|| run(job, &cluster, access, opened, goes_on))
            };
            let thread = thread::Builder::new().name(format!("archive-{shard}"));
            self.running.push(thread.spawn(work).expect("a thread can be started"));
        }
    }

    pub fn status(&self, replica: &Replica) -> Option<report::Backup> {
        let status = self.archiver.as_ref()?.status(replica);
        Some(report::Backup {
            is_writer: status.is_writer,
            is_late: status.is_late,
            lag_s: status.lag.as_secs_f64(),
            snapshot_age_s: status.snapshot_age.as_secs_f64(),
            unarchived_s: status.unarchived.as_secs_f64(),
            backlog_bytes: status.backlog_bytes as u64,
            uploaded_bytes: status.uploaded_bytes,
            failures: status.failures,
            gaps: status.gaps,
            problem: status.problem,
        })
    }
}

fn run(
    job: Job,
    cluster: &str,
    access: Arc<Access>,
    opened: Option<Opened>,
    goes_on: impl FnMut(usize) -> bool,
) -> (Outcome, Option<Opened>) {
    lower_priority(5);
    let kept = opened.filter(|it| Arc::ptr_eq(&it.0, &access));
    let store = kept.map_or_else(OnceCell::new, |it| OnceCell::from(it.1));
    let may_create = job.may_create_folder;
    let open = || -> Result<&dyn archive::Store, String> {
        if let Some(store) = store.get() {
            return Ok(store);
        }
        let bucket = access.open_for(cluster, may_create).map_err(|why| format!("{why:#}"))?;
        Ok(store.get_or_init(|| Objects(bucket.into())))
    };
    let began = Instant::now();
    let outcome = job.run(open, rand::random(), goes_on);
    if let Outcome { kind: Kind::Snapshot, result: Ok(Written { bytes, is_full, unpruned, .. }) } =
        &outcome
    {
        info!(bytes, full = is_full, took = ?began.elapsed(), "archived a snapshot");
        unpruned.iter().for_each(|why| warn!("cannot delete old objects of the archive: {why}"));
    }
    let opened = store.into_inner().filter(|_| outcome.result.is_ok()).map(|it| (access, it));
    (outcome, opened)
}
