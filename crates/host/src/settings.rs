//! From the cluster file to the settings of each state machine.

use std::time::Duration;

use cluster::{Config, Lane, NodeId, ReadProof, ShardId};
use gateway::ReplicaId;

/// The log that is kept for an absent peer, as a share of the shard's data. With 5 GB that is about
/// a minute of a hot queue, and a restart takes 20 s.
const RETAINED_SHARE: f64 = 0.125;
/// The default commit margin is this plus the batch interval.
const UNBATCHED_MARGIN: Duration = Duration::from_millis(7);
const SPIN: Duration = Duration::from_micros(200);

/// One node's settings. They follow from the file and the node's share of cores alone.
#[derive(Clone, Copy)]
pub struct Settings<'a> {
    config: &'a Config,
    me: NodeId,
    cores: f64,
}

impl<'a> Settings<'a> {
    pub fn new(config: &'a Config, me: NodeId, cores: f64) -> Self {
        Settings { config, me, cores }
    }

    pub fn node(self) -> NodeId {
        self.me
    }

    pub fn storage(self) -> crate::storage::Config {
        crate::storage::Config::new(self.config.storage.log_size)
    }

    /// The replicas on this node.
    pub fn replicas(self) -> Vec<ReplicaId> {
        let shards = self.config.nodes[self.me].shards.iter();
        shards.map(|&shard| ReplicaId { shard, lane: self.lane(shard) }).collect()
    }

    pub fn gateway(self) -> gateway::Config {
        let Settings { config, me, .. } = self;
        let mut gateway =
            gateway::Config::new(me, config.nodes[me].name.clone(), config.nearest_lanes(me));
        gateway.founding_shards = config.founding_shards();
        gateway.generation = config.nodes[me].generation;
        gateway.limits.max_bulk_bytes = config.limits.max_value;
        gateway.limits.max_request_bytes = config.limits.max_request;
        gateway.max_clients = config.limits.max_clients;
        gateway.max_memory = config.limits.max_memory;
        gateway.slow_after = config.tuning.slow_after.unwrap_or(gateway.slow_after);
        gateway.busy_tick = gateway.busy_tick.max(self.turn_interval() * 3);
        gateway.directory = config.directory(me);
        gateway.users = config.users.clone();
        gateway.holds = config.holds();
        gateway.requires_login = !config.users.is_empty();
        gateway
    }

    /// `life` must differ on every start of the process.
    pub fn clock(self, life: u64) -> clock::Config {
        let Settings { config, me, .. } = self;
        // Only removed nodes are in a region that is not listed.
        let names = config.regions();
        let region = |node: &cluster::Node| names.iter().position(|&name| name == node.region);
        let hosts = |shard| config.hosts(shard).iter().map(|node| node.0).collect();
        let node = &config.nodes[me];
        clock::Config {
            me: me.0,
            regions: config.nodes.iter().map(|node| region(node).unwrap_or(names.len())).collect(),
            shards: ShardId::all(config.next_shard().0).map(hosts).collect(),
            round_trips: names.iter().map(|name| config.round_trip(&node.region, name)).collect(),
            is_founder: node.shards.iter().any(|shard| shard.0 < config.founding_shards()),
            life,
        }
    }

    pub fn replica(self, shard: ShardId) -> replica::Config {
        let config = self.config;
        let mut replica = replica::Config::new(self.lane(shard).0, config.founding_slots(shard));
        (replica.shard, replica.founding_shards) = (shard, config.founding_shards());
        replica.max_memory = config.limits.max_memory;
        replica.batch_interval = self.batch_interval();
        replica.reads_need_quorum = config.tuning.reads == ReadProof::Quorum;
        replica.scripts.stops = config.stopped_scripts(shard);
        replica
    }

    /// `seed` must differ on every start of the process.
    pub fn order(self, shard: ShardId, seed: u64) -> order::Config {
        let (config, node) = (self.config, &self.config.nodes[self.me]);
        let mut order = order::Config::new(self.lane(shard).0, config.hosts(shard).len(), seed);
        order.shard = shard.0;
        let address = crc32fast::hash(node.peer.as_str().as_bytes());
        order.address = u64::from(node.generation) << 32 | u64::from(address);
        let batch = self.batch_interval();
        order.sync_gap = batch;
        order.heartbeat_gap = order.heartbeat_gap.max(batch);
        order.active_heartbeat = order.active_heartbeat.max(batch * 2);
        order.idle_heartbeat = order.idle_heartbeat.max(batch * 3);
        if let Some(interval) = config.tuning.heartbeat_interval {
            order.idle_heartbeat = interval;
            order.active_heartbeat = order.active_heartbeat.min(interval);
        }
        order.commit_margin = config.tuning.commit_margin.unwrap_or(UNBATCHED_MARGIN + batch);
        order.patience = config.tuning.suspect_after.unwrap_or(order.patience);
        match config.tuning.retain_for_peers {
            Some(bytes) => order.retained_bytes = bytes,
            None => order.retained_share = RETAINED_SHARE,
        }
        order
    }

    /// How long the gateway's thread polls before it sleeps, while it forwards reads. That takes a
    /// second core.
    pub fn spin(self) -> Duration {
        self.config.tuning.spin.unwrap_or(if self.cores >= 2.0 { SPIN } else { Duration::ZERO })
    }

    /// How long a thread may rest between its turns. Only a node that shares a core does.
    pub fn turn_interval(self) -> Duration {
        let nodes_per_core = if self.cores < 0.5 { (1.0 / self.cores).min(8.0) } else { 0.0 };
        let fitting = Duration::from_micros(1250).mul_f64(nodes_per_core);
        self.config.tuning.turn_interval.unwrap_or(fitting)
    }

    /// The least time between two envelopes. An envelope, its fsync and its acknowledgements cost the
    /// same for one write as for a hundred, so a node with fewer cores makes fewer and larger ones.
    fn batch_interval(self) -> Duration {
        let fitting = Duration::from_millis(8).div_f64(self.cores);
        let fitting = fitting.clamp(Duration::from_millis(1), Duration::from_millis(24));
        self.config.tuning.batch_interval.unwrap_or(fitting)
    }

    fn lane(self, shard: ShardId) -> Lane {
        self.config.lane_of(shard, self.me).expect("the node hosts the shard")
    }
}
