//! One replica with its disk, and a stand-in for the threads that write to it.

use std::sync::Arc;
use std::time::Duration;

use cluster::ShardId;
use host::HostedReplica;
use order::{Now, Order, Write};
use replica::checkpoint::{self, Capture, Checkpointer};
use replica::transfer::{self, Receiver};
use replica::{Backup, Replica, Snapshot};
use store::{Log, Options, SimulatedDisk};

use super::Plan;
use super::network::{Event, Network, ProcessId};
use super::node::Input;
use crate::dice::Dice;

const DISK: &str = "a simulated disk fails only with its node";

fn options() -> Options {
    Options { zero_ahead_bytes: 0, ..Options::new(1 << 20, 7) }
}

pub fn founding_disk() -> SimulatedDisk {
    formed_disk(1)
}

/// What `waybill form` leaves.
pub fn formed_disk(token: u64) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    let mut opened = store::open(Arc::new(disk.clone()), options()).expect(DISK);
    opened.log.append(&[order::founding_record(0, token)]).expect(DISK);
    disk
}

/// What `waybill restore` leaves.
pub fn restored_disk(backup: &Backup, lanes: usize, plan: &Plan, token: u64) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    let mut opened = checkpoint::open(Arc::new(disk.clone()), options()).expect(DISK);
    let founding = backup.clone().into_founding(lanes, token, opened.log.end());
    let mut capture = founding.expect("a backup's time is valid");
    if plan.without_session_restarts {
        capture.snapshot.tables = backup.snapshot.tables.clone();
    }
    opened.checkpointer.save(capture, |_| {}).expect(DISK);
    disk
}

/// What a background thread has finished.
pub enum Done {
    Synced,
    Saved,
    /// With the peer's state, if it could be reached.
    Fetched(Option<Box<Snapshot>>),
}

struct Saving {
    capture: Capture,
    /// The log position waits for the write that was under way.
    awaits_sync: bool,
    is_peers: bool,
}

pub struct Hosted {
    pub shard: usize,
    pub replica: Replica,
    log: Log,
    checkpointer: Checkpointer,
    writing: Option<Write>,
    saving: Option<Saving>,
    is_fetching: bool,
    /// What a broken transfer left.
    partial: Option<Receiver>,
    next_checkpoint: Duration,
}

impl HostedReplica for Hosted {
    fn shard(&self) -> ShardId {
        ShardId(self.shard)
    }

    fn replica(&self) -> &Replica {
        &self.replica
    }

    fn replica_mut(&mut self) -> &mut Replica {
        &mut self.replica
    }
}

impl Hosted {
    pub fn open(
        shard: usize,
        node: usize,
        address: u64,
        disk: &SimulatedDisk,
        now: Now,
        net: &mut Network,
    ) -> Self {
        let (lane, slots) =
            (net.plan.region(node), cluster::founding_slots(ShardId(shard), net.plan.shards));
        let found = checkpoint::open(Arc::new(disk.clone()), options())
            .expect("a crash leaves a disk readable");
        let saved = found.cut.is_some().then(|| found.checkpointer.load().expect(DISK));
        let Plan { max_memory, max_outbox_bytes, batch_interval, .. } = net.plan;
        let usual = order::Config::new(lane, net.plan.lanes(shard), net.dice.bits());
        let config = order::Config {
            address,
            retained_bytes: net.plan.retained_bytes,
            sync_gap: batch_interval.max(Duration::from_millis(4)),
            heartbeat_gap: batch_interval.max(usual.heartbeat_gap),
            active_heartbeat: usual.active_heartbeat.max(batch_interval * 2),
            idle_heartbeat: usual.idle_heartbeat.max(batch_interval * 3),
            #[cfg(feature = "mutations")]
            without: net.plan.without,
            ..usual
        };
        let order = Order::recover(config, found.cut, found.records, now).expect(DISK);
        let config = replica::Config {
            shard: ShardId(shard),
            founding_shards: net.plan.shards,
            excused_shards: net.excuses.get(&node).cloned().unwrap_or_default(),
            max_memory,
            max_outbox_bytes,
            reads_need_quorum: net.plan.reads_need_quorum,
            batch_interval,
            #[cfg(feature = "mutations")]
            without: match net.plan.without_session_restarts {
                true => Some(replica::Rule::SessionsRestart),
                false => net.plan.replica_without,
            },
            ..replica::Config::new(lane, slots)
        };
        let mut replica = Replica::new(config, order, saved);
        replica.take_trail();
        Hosted {
            shard,
            replica,
            log: found.log,
            checkpointer: found.checkpointer,
            writing: None,
            saving: None,
            is_fetching: false,
            partial: None,
            next_checkpoint: net.dice.up_to(net.plan.checkpoint_every),
        }
    }

    /// Starts whatever the replica needs. Returns the lane to fetch a state from, if any.
    pub fn submit(&mut self, now: Now, me: ProcessId, net: &mut Network) -> Option<usize> {
        if self.writing.is_none()
            && let Some(write) = self.replica.order_mut().poll_write()
        {
            self.writing = Some(write);
            let time = net.plan.sync_time + net.dice.up_to(net.plan.sync_time);
            self.finish_in(time + Duration::from_micros(50), Done::Synced, me, net);
        }
        if self.saving.is_some() || self.is_fetching {
            return None;
        }
        let source = self.replica.order().wants_checkpoint();
        self.is_fetching = source.is_some();
        if source.is_none() && now.mono >= self.next_checkpoint {
            self.next_checkpoint = now.mono + net.plan.checkpoint_every;
            self.begin_saving(self.replica.snapshot(), false, me, net);
        }
        source
    }

    pub fn collect(&mut self, now: Now, done: Done, me: ProcessId, net: &mut Network) {
        match done {
            Done::Synced => {
                let write = self.writing.take().expect("one write at a time");
                let synced = write.persist(|records| self.log.append(records)).expect(DISK);
                self.replica.order_mut().handle_synced(now, synced);
                if let Some(saving) = self.saving.as_mut().filter(|saving| saving.awaits_sync) {
                    (saving.capture.log_position, saving.awaits_sync) = (self.log.end(), false);
                    self.finish_in(net.dice.millis(&[1, 30, 300]), Done::Saved, me, net);
                }
            }
            Done::Saved => {
                let Saving { capture, is_peers, .. } = self.saving.take().expect("it was begun");
                let snapshot = capture.snapshot.clone();
                self.checkpointer.save(capture, |_| {}).expect(DISK);
                if is_peers {
                    self.replica.install(now, snapshot);
                }
            }
            Done::Fetched(source) => {
                self.is_fetching = false;
                let fetched = source.and_then(|source| self.receive(&source, &mut net.dice));
                let order = self.replica.order();
                if let Some(snapshot) = fetched.filter(|it| order.is_behind(&it.cut)) {
                    self.begin_saving(snapshot, true, me, net);
                }
            }
        }
    }

    /// The power goes while the threads are part of the way through their work.
    pub fn interrupt(mut self, disk: &SimulatedDisk, dice: &mut Dice) {
        disk.fail_after(Some(dice.below(8) as u64));
        if let Some(write) = self.writing {
            let _ = self.log.append(&write.records);
        }
        if let Some(saving) = self.saving.filter(|saving| !saving.awaits_sync) {
            let _ = self.checkpointer.save(saving.capture, |_| {});
        }
        disk.fail_after(None);
    }

    /// `None` if the stream breaks on the way.
    fn receive(&mut self, source: &Snapshot, dice: &mut Dice) -> Option<Snapshot> {
        let own = || Receiver::on_top_of(self.replica.snapshot());
        let mut receiver = self.partial.take().unwrap_or_else(own);
        let length = if dice.chance(0.2) { dice.below(200) } else { usize::MAX };
        let pieces = transfer::pieces(source, receiver.since()).take(length);
        let mut results = pieces.map(|piece| receiver.add(piece).expect("replicas' states agree"));
        let snapshot = results.find_map(|result| result);
        drop(results);
        self.partial = snapshot.is_none().then_some(receiver);
        snapshot
    }

    fn begin_saving(
        &mut self,
        snapshot: Snapshot,
        is_peers: bool,
        me: ProcessId,
        net: &mut Network,
    ) {
        let restated = self.replica.order().restate(&snapshot.cut);
        let capture = Capture { snapshot, restated, log_position: self.log.end() };
        self.saving = Some(Saving { capture, awaits_sync: self.writing.is_some(), is_peers });
        if self.writing.is_none() {
            self.finish_in(net.dice.millis(&[1, 30, 300]), Done::Saved, me, net);
        }
    }

    fn finish_in(&self, time: Duration, done: Done, me: ProcessId, net: &mut Network) {
        let time = net.now.max(net.disk_stalls[me.node]) + time;
        net.schedule(time, Event::Input(me, Input::Disk(self.shard, done)));
    }
}
