//! Notices that a cluster client's list of masters lacks one, so that its `DBSIZE` or `FLUSHALL` would skip a shard.
//!
//! There are two signs: the last list that this node gave the client's host, and the keys that the connection has
//! sent here in place of a home that was away. Either has one command refused. It cannot be more, since the client
//! may reload its list at any other node. Nor may this node flush the missing shard, for the same reason.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use cluster::ShardId;
use resp::Reply;

use crate::node::topology::Topology;

const HOSTS_MAX: usize = 1 << 14;

const OLD_LIST: &str = "ERR not applied: this client's list of masters seems to lack one; reload \
    the slots before you try again, or send this to any node's plain address";

/// For each host, the shards whose homes were in the last list that it was given.
#[derive(Default)]
pub struct GivenLists(BTreeMap<IpAddr, Vec<ShardId>>);

impl GivenLists {
    pub fn note(&mut self, host: IpAddr, bypassed: &mut BTreeSet<ShardId>, topology: &Topology) {
        if self.0.len() >= HOSTS_MAX {
            self.0.pop_first();
        }
        self.0.insert(host, topology.listed_homes().collect());
        bypassed.clear();
    }

    /// Fails if there is a sign of an old list, and forgets the signs.
    pub fn check(
        &mut self,
        host: IpAddr,
        bypassed: &mut BTreeSet<ShardId>,
        topology: &Topology,
    ) -> Result<(), Reply> {
        let given = self.0.get(&host);
        let lacks =
            |shard| bypassed.contains(&shard) || given.is_some_and(|it| !it.contains(&shard));
        if !topology.listed_homes().any(lacks) {
            return Ok(());
        }
        self.note(host, bypassed, topology);
        Err(Reply::error(OLD_LIST))
    }
}
