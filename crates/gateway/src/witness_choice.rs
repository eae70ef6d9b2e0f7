//! Which other machines vouch for this node's clock.

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::{NodeId, ShardId};

use crate::event::ReplicaId;

/// The most witnesses that a node has at each distance.
const WITNESSES_MAX: usize = 6;
/// A node with fewer neighbours spaces no packets out. That would save it about half of them on a slow network, but has been
/// tried only in larger regions. See journal/slow-regions.md for when to lower this.
const SPACED_FROM_NEIGHBOURS: usize = 3;

/// Who could vouch for this node's clock. With nobody, answers rest on that clock alone.
#[derive(Clone, Debug, Default)]
pub struct Witnessing {
    /// Every replica. The shards go in a ring from this node's own, so that all share the work, and each has its nearest first.
    pub candidates: Vec<Candidate>,
    /// Only other regions count, if there are any.
    pub needs_far: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Candidate {
    pub replica: ReplicaId,
    /// Absent for this node's own replicas.
    pub node: Option<NodeId>,
    pub distance: Distance,
    /// The RTT that the cluster file states for another region, or zero.
    pub stated_rtt: Duration,
}

/// Where a witness is, in the order in which they are preferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Distance {
    /// In this region, at another address.
    Near,
    /// At this node's address, and so probably on its machine.
    Beside,
    Far,
}

/// What a gateway knows of a shard, in the order in which their nodes are preferred.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ShardStanding {
    Established,
    /// It has been added, and has run, but has never had slots.
    Joining,
    /// It has given up its slots for good, so each of its replicas ends when its node reloads.
    Closed,
    /// It has been added, and its nodes may not exist yet.
    Unheard,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct WitnessChoice {
    /// Replicas on other nodes, one for each at most, the best first.
    pub witnesses: Vec<Candidate>,
    /// The shards whose nearest replica has no say as a second clock, since a fault may strike it with this node.
    pub akin: Vec<ShardId>,
}

impl Witnessing {
    /// The shards whose nearest replicas are on other nodes of this region, if it is large enough for packets to be spaced out.
    pub fn spaced_shards(&self) -> Vec<ShardId> {
        let nearest =
            self.candidates.chunk_by(|a, b| a.replica.shard == b.replica.shard).map(|it| it[0]);
        let near =
            Vec::from_iter(nearest.filter(|it| it.node.is_some() && it.distance != Distance::Far));
        let is_large =
            BTreeSet::from_iter(near.iter().map(|it| it.node)).len() >= SPACED_FROM_NEIGHBOURS;
        near.iter().filter(|_| is_large).map(|it| it.replica.shard).collect()
    }

    /// In a cluster of two, a node that is frozen or down is no minority, so there are no witnesses.
    pub fn choose(&self, standing: impl Fn(ShardId) -> ShardStanding) -> WitnessChoice {
        let (mut others, mut nodes) = (self.candidates.clone(), BTreeSet::from([None]));
        others.sort_by_key(|it| standing(it.replica.shard));
        others.retain(|it| {
            standing(it.replica.shard) != ShardStanding::Unheard && nodes.insert(it.node)
        });
        if others.len() < 2 {
            return WitnessChoice::default();
        }
        if self.needs_far && others.iter().any(|it| it.distance == Distance::Far) {
            others.retain(|it| it.distance == Distance::Far);
        }
        others.sort_by_key(|it| it.distance);
        let by_distance = others.chunk_by(|a, b| a.distance == b.distance);
        // A replica counts as a second clock if it is as far from this node's faults as the best witness is.
        let apartness = |it: &Candidate| {
            [Distance::Beside, Distance::Near, Distance::Far].iter().position(|&d| d == it.distance)
        };
        let nearest =
            self.candidates.chunk_by(|a, b| a.replica.shard == b.replica.shard).map(|it| it[0]);
        let akin = nearest.filter(|it| it.node.is_none() || apartness(it) < apartness(&others[0]));
        WitnessChoice {
            witnesses: by_distance.flat_map(|it| it.iter().copied().take(WITNESSES_MAX)).collect(),
            akin: akin.map(|it| it.replica.shard).collect(),
        }
    }
}
