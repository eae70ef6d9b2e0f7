//! Notices that a cluster client's list of masters lacks one, so that its `DBSIZE` or `FLUSHALL` would skip a shard.
//!
//! A list from an outage names a marker, and so is always noticed. One from before a shard was added names none, nor does
//! one from which the client has dropped a master. Redis Cluster notices neither. Here each has a sign: the last list that
//! this node gave the client's host, and the keys that the connection has sent here in place of a home that was away.
//! Either has one command refused. It cannot be more, since the client may reload its list at any other node.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use cluster::ShardId;
use resp::Reply;

use crate::node::topology::Topology;

const HOSTS_MAX: usize = 1 << 14;

const OLD_LIST: &str = "ERR not applied: this client's list of masters seems to lack one; reload \
    the slots before you try again, or send this to any node's plain address";

const SHORT_LIST: &str = "ERR not applied: a node of this region is away, or was when this client \
    got its list of masters; reload the slots once it is back, or send this to any node's plain address";

/// For each host, the shards that were in the last list that it was given.
#[derive(Default)]
pub struct GivenLists(BTreeMap<IpAddr, Vec<ShardId>>);

impl GivenLists {
    pub fn note(&mut self, host: IpAddr, bypassed: &mut BTreeSet<ShardId>, topology: &Topology) {
        if self.0.len() >= HOSTS_MAX {
            self.0.pop_first();
        }
        self.0.insert(host, topology.listed_shards().collect());
        bypassed.clear();
    }

    /// Fails if the list is short or there is a sign of that, and forgets the signs.
    pub fn check(
        &mut self,
        host: IpAddr,
        bypassed: &mut BTreeSet<ShardId>,
        topology: &Topology,
    ) -> Result<(), Reply> {
        if topology.is_short() {
            return Err(Reply::error(SHORT_LIST));
        }
        let given = self.0.get(&host);
        let lacks =
            |shard| bypassed.contains(&shard) || given.is_some_and(|it| !it.contains(&shard));
        if !topology.listed_shards().any(lacks) {
            return Ok(());
        }
        self.note(host, bypassed, topology);
        Err(Reply::error(OLD_LIST))
    }
}
