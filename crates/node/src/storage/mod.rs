//! One replica's disk, and the threads that keep all waiting for it away from the event loop.
//!
//! - The **log thread** appends what the order asks for, and reports each sync.
//! - The **checkpoint thread** writes checkpoints, and fetches a peer's state when the replica is
//!   too far behind. One thread does both, so the two can never race for the manifest.
//! - The **auditor**, and a thread for each peer that we serve, are in `crate::transfer`.
//!
//! None of them touches the replica. One that needs it sends a closure through its
//! `Remote`, and [`Storage::collect`] runs that in the next turn.

mod budget;
mod checkpoint_thread;
pub(crate) mod excuses;
mod folder;
mod log_thread;
mod pacer;
mod remote;
pub(crate) mod restart;
mod schedule;

use std::io::{self, Read, Write};
use std::sync::{Arc, mpsc};

use anyhow::Context;
use cluster::{Lane, ShardId};
use keyspace::Keyspace;
use monitor::report;
use order::{LogRoom, Now, Order};
use replica::{Replica, Tables};

use crate::replay::{lower_priority, yielding};
use crate::transfer::{self, Acceptor};
use budget::Budget;
use checkpoint_thread::CheckpointThread;
pub use folder::{DataFolder, form, trust_disk};
use log_thread::LogThread;
pub(crate) use pacer::Pacer;
pub(crate) use remote::{Remote, Turn};
use schedule::{Schedule, Usage};

/// A blocking transfer link, past its handshake, whose reads and writes time out.
pub trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

/// Opens a transfer link to the replica of a shard in a lane.
pub type Dial = Arc<dyn Fn(ShardId, Lane) -> io::Result<Box<dyn Stream>> + Send + Sync>;

/// What storage needs from the node around it.
#[derive(Clone)]
pub struct Hooks {
    pub now: Arc<dyn Fn() -> Now + Send + Sync>,
    pub wake: crate::Wake,
    pub dial: Dial,
}

/// The replica that a [`Storage`] serves, as its threads know it.
#[derive(Clone)]
pub(crate) struct Host {
    pub shard: ShardId,
    pub lane: Lane,
    /// The node of each lane.
    pub names: Arc<[String]>,
    pub settings: cluster::Storage,
    pub dial: Dial,
    pub remote: Remote,
}

pub struct Storage {
    tasks: mpsc::Receiver<remote::Task>,
    log: LogThread,
    checkpoint_thread: CheckpointThread,
    schedule: Schedule,
    budget: Budget,
    acceptor: Acceptor,
    pub(crate) loans: transfer::Loans,
    pub(crate) status: report::Disk,
}

/// What [`Storage::open`] found: the order, and the state at its cut.
pub type Opened = (Storage, Order, Option<(Keyspace, Tables)>);

impl Storage {
    /// Recovers the replica of `shard` from the folder, and starts its threads.
    pub fn open(
        folder: &DataFolder,
        shard: ShardId,
        config: order::Config,
        hooks: Hooks,
    ) -> anyhow::Result<Opened> {
        let lane = config.me;
        let restarted = yielding(|| restart::restart(folder, shard, config, &*hooks.now))
            .with_context(|| format!("cannot open shard {shard} in {folder}"))?;
        let (remote, tasks) = Remote::new(hooks.wake);
        let cluster = folder.config();
        let host = Host {
            shard,
            lane: Lane(lane),
            names: cluster
                .hosts(shard)
                .iter()
                .map(|&node| cluster.nodes[node].name.clone())
                .collect(),
            settings: cluster.storage.clone(),
            dial: hooks.dial,
            remote,
        };
        let status = report::Disk {
            log_bytes: restarted.log.end() - restarted.checkpointer.log_position(),
            checkpoint_bytes: restarted.checkpointer.bytes(),
            repairs: restarted.repaired.into(),
            ..report::Disk::default()
        };
        let log_limit = store::log_limit(host.settings.log_size as u64);
        let saved = restarted.state.as_ref().map_or(0, |(keys, tables)| data_bytes(keys, tables));
        let storage = Storage {
            tasks,
            schedule: Schedule::new(log_limit, status.checkpoint_bytes),
            budget: Budget::new(log_limit, saved, status.log_bytes),
            log: LogThread::spawn(restarted.log, &host)?,
            checkpoint_thread: CheckpointThread::spawn(restarted.checkpointer, &host)?,
            acceptor: Acceptor::new(host.clone()),
            loans: transfer::Loans::default(),
            status,
        };
        transfer::spawn_auditor(host, storage.acceptor.digests())?;
        Ok((storage, restarted.order, restarted.state))
    }

    /// Takes in what the threads have finished. An error means that the disk has failed, and that
    /// the node must stop.
    pub fn collect(&mut self, now: Now, replica: &mut Replica) -> anyhow::Result<()> {
        while let Ok(task) = self.tasks.try_recv() {
            task(Turn { now, replica, storage: self })?;
        }
        let unapplied_bytes = replica.order().unapplied_bytes() as u64;
        self.budget.note_state(replica.used_bytes() as u64, unapplied_bytes);
        self.budget.note_progress(self.checkpoint_thread.progress());
        replica.order_mut().limit_log(self.log_room());
        Ok(())
    }

    /// Hands the threads whatever the replica now needs of them.
    pub fn submit(&mut self, now: Now, replica: &mut Replica) {
        while let Some(write) = replica.order_mut().poll_write() {
            self.log.append(write);
        }
        self.loans.deliver_snapshots(replica);
        let source = replica.order().wants_checkpoint();
        let usage = Usage {
            log_bytes: self.status.log_bytes,
            shrinkage: self.budget.shrinkage(replica.used_bytes() as u64),
            unapplied_bytes: replica.order().unapplied_bytes() as u64,
            is_log_full: self.log_room().most == 0,
        };
        if self.checkpoint_thread.is_busy() {
            self.checkpoint_thread
                .hurry(source.is_some() || self.budget.is_urgent(usage.log_bytes));
        } else if let Some(lane) = source.filter(|_| self.schedule.may_fetch(now.mono)) {
            self.checkpoint_thread.start(checkpoint_thread::Job::CatchUp { lane: Lane(lane) });
        } else if self.schedule.is_due(now.mono, usage) {
            self.checkpoint_thread.start(checkpoint_thread::Job::Checkpoint);
        }
    }

    /// How much more the log may take. It is unlimited while the disk has no room for a checkpoint,
    /// since waiting for one would block the deletes that could make room.
    fn log_room(&self) -> LogRoom {
        match self.status.is_full {
            true => LogRoom::default(),
            false => self.budget.room(self.status.log_bytes),
        }
    }

    pub fn acceptor(&self) -> Acceptor {
        self.acceptor.clone()
    }

    pub fn status(&self) -> report::Disk {
        self.status.clone()
    }
}

fn data_bytes(keyspace: &Keyspace, tables: &Tables) -> u64 {
    (keyspace.used_bytes() + tables.bytes()) as u64
}

impl Host {
    /// Starts a thread that yields the processor to the event loop and the log.
    pub fn spawn_background(
        &self,
        name: &str,
        work: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        let span = tracing::info_span!("replica", shard = %self.shard);
        let thread = std::thread::Builder::new().name(format!("{name}-{}", self.shard));
        thread.spawn(move || {
            lower_priority(5);
            span.in_scope(work)
        })?;
        Ok(())
    }
}
