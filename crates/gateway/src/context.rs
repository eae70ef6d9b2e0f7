//! Everything that the clients of one gateway share.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use wire::Request;

use crate::client::Freeze;
use crate::clock::Clock;
use crate::floor::Pools;
use crate::latency::Latencies;
use crate::local::info::NodeInfo;
use crate::local::slowlog::SlowLog;
use crate::shard::{Completion, Shard};
use crate::{Attempt, ClientId, Config, Event, ReplicaId, Stats};

/// Held writes enter at most this fast after a heal, so that live traffic hardly notices them.
const HELD_WRITE_SPACING: Duration = Duration::from_micros(8);

#[derive(Default)]
pub struct Outputs {
    pub requests: VecDeque<(ReplicaId, Request)>,
    pub events: VecDeque<Event>,
    pub attempts: VecDeque<Attempt>,
}

pub struct Context {
    pub config: Config,
    /// Of the call in progress.
    pub now: Duration,
    pub shards: Vec<Shard>,
    pub outputs: Outputs,
    pub pools: Pools,
    pub clock: Clock,
    pub freeze: Freeze,
    pub stats: Stats,
    pub latencies: Latencies,
    pub node_info: NodeInfo,
    pub slow_log: SlowLog,
    pub is_leaving: bool,
    /// Clients to serve in the next `advance`.
    pub awake: Vec<ClientId>,
    /// Clients whose next write needs a round.
    pub want_round: Vec<ClientId>,
    /// Reads that were answered without being sent, each with its shard. Their clients are being
    /// served, and get them next.
    pub recalled: Vec<(usize, Completion)>,
    /// Shards to steer and flush in the next `advance`.
    pub touched: Vec<usize>,
    pub timers: BTreeSet<(Duration, ClientId)>,
    next_held_write: Duration,
}

impl Context {
    pub fn new(config: Config, seed: u64) -> Context {
        let shards = (0..config.routes.len()).map(|index| Shard::new(index, &config, seed));
        Context {
            now: Duration::ZERO,
            shards: shards.collect(),
            outputs: Outputs::default(),
            pools: Pools::default(),
            clock: Clock::default(),
            freeze: Freeze::default(),
            stats: Stats::default(),
            latencies: Latencies::default(),
            node_info: NodeInfo::new(),
            slow_log: SlowLog::default(),
            is_leaving: false,
            awake: Vec::new(),
            want_round: Vec::new(),
            recalled: Vec::new(),
            touched: Vec::new(),
            timers: BTreeSet::new(),
            next_held_write: Duration::ZERO,
            config,
        }
    }

    pub fn touch(&mut self, shard: usize) {
        if !std::mem::replace(&mut self.shards[shard].is_touched, true) {
            self.touched.push(shard);
        }
    }

    /// Sends what the touched shards have gathered. True if any of them now awaits something.
    pub fn flush_shards(&mut self) -> bool {
        let mut is_busy = false;
        for index in self.touched.drain(..) {
            let shard = &mut self.shards[index];
            shard.is_touched = false;
            shard.flush(self.now, self.is_leaving, &mut self.outputs);
            is_busy |= shard.is_busy();
        }
        is_busy
    }

    /// Wakes the clients that waited for a shard, if it now has an answer for them. They go
    /// ahead of those that have only just asked.
    pub fn unblock(&mut self, shard: usize) {
        self.awake.splice(..0, self.shards[shard].take_unblocked(self.now));
    }

    pub fn pop_due_timer(&mut self) -> Option<ClientId> {
        let &(due, id) = self.timers.first()?;
        if due > self.now {
            return None;
        }
        self.timers.pop_first();
        Some(id)
    }

    pub fn next_wake(&self) -> Duration {
        if !self.awake.is_empty() || !self.recalled.is_empty() {
            return Duration::ZERO;
        }
        self.timers.first().map_or(Duration::MAX, |&(due, _)| due)
    }

    /// Books the next turn for `writes` held writes, and says when it begins.
    pub fn book_held_writes(&mut self, writes: usize) -> Duration {
        let begins = self.next_held_write.max(self.now);
        self.next_held_write = begins + HELD_WRITE_SPACING * writes as u32;
        begins
    }
}
