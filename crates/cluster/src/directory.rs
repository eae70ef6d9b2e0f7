//! The nodes to which one node may send Redis Cluster clients: those of its own region.

use std::net::SocketAddr;

use crate::{Address, Config, Contact, Lane, Node, NodeId, REPLICAS_MAX, ShardId};

/// A Redis Cluster node has its second port this far above its first too.
const MARKER_PORT_OFFSET: u16 = 10_000;

/// A node that has a cluster address.
#[derive(Clone, Debug, PartialEq)]
pub struct Listing {
    pub name: String,
    /// Where clients reach it.
    pub address: Address,
    /// Where they reach its [marker](Node::marker).
    pub marker: Address,
}

/// The replica to which a region's cluster clients go for one shard while all is well.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Home {
    /// Its node's position in [`Directory::nodes`].
    pub node: usize,
    pub lane: Lane,
}

/// All the nodes of a region derive the same nodes and homes.
#[derive(Clone, Debug, PartialEq)]
pub struct Directory {
    pub region: String,
    pub nodes: Vec<Listing>,
    /// The position of the node whose directory this is.
    pub me: usize,
    /// Each shard's home. A shard has none if no listed node hosts it.
    pub homes: Vec<Option<Home>>,
    /// The shards that this node hosts, whether or not it is their home.
    pub hosted: Vec<ShardId>,
}

impl Node {
    /// See [`Contact::marker`].
    pub fn marker(&self) -> Option<Address> {
        self.contact().marker()
    }
}

impl Contact {
    /// Where it listens as a *marker*: a second master, which only those lists of masters name that lack a node.
    pub fn marker(&self) -> Option<Address> {
        let cluster = self.cluster.as_ref()?;
        Some(match cluster.literal() {
            // Loopback has addresses to spare, and many nodes share its ports.
            Some(SocketAddr::V4(it))
                if it.ip().is_loopback() && self.cluster_announce.is_none() =>
            {
                let [a, b, c, d] = it.ip().octets();
                SocketAddr::from(([a, b ^ 128, c, d], it.port())).into()
            }
            _ => at_marker_port(cluster),
        })
    }
}

fn at_marker_port(cluster: &Address) -> Address {
    let above = cluster.port().checked_add(MARKER_PORT_OFFSET);
    cluster.with_port(above.unwrap_or_else(|| cluster.port() - MARKER_PORT_OFFSET))
}

impl Config {
    /// Absent if the node has no cluster address.
    pub fn directory(&self, me: NodeId) -> Option<Directory> {
        let is_listed = |&node: &NodeId| {
            self.nodes[node].region == self.nodes[me].region && self.nodes[node].cluster.is_some()
        };
        let listed = Vec::from_iter(self.node_ids().filter(is_listed));
        let position = |node| listed.binary_search(&node).ok();
        let home_of = |shard: ShardId| {
            let hosts = Lane::all(REPLICAS_MAX).zip(self.full_hosts(shard));
            let candidates =
                hosts.filter_map(|(lane, &it)| Some(Home { node: position(it)?, lane }));
            let candidates = Vec::from_iter(candidates);
            // Where a region has several replicas of each shard, they take turns.
            Some(candidates[shard.0.checked_rem(candidates.len())?])
        };
        let listing = |&node: &NodeId| {
            let (name, node) = (self.holder_name(node).to_owned(), &self.nodes[node]);
            let address = node.cluster_announce.as_ref().or(node.cluster.as_ref())?.clone();
            let marker = node.cluster_announce.as_ref().map(at_marker_port).or(node.marker())?;
            Some(Listing { name, address, marker })
        };
        Some(Directory {
            region: self.nodes[me].region.clone(),
            me: position(me)?,
            nodes: listed.iter().filter_map(listing).collect(),
            homes: ShardId::all(self.hosts.len()).map(home_of).collect(),
            hosted: self.nodes[me].full_shards().to_vec(),
        })
    }
}
