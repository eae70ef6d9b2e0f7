//! A node's copy of the cluster file, and what the operator does with a new revision.

use cluster::{Lane, ShardId};
use gateway::ReplicaId;

use super::storage::formed_disk;
use super::{Plan, World};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClusterFile {
    /// By shard, the node of each lane. A shard that has been removed has none.
    hosts: Vec<Vec<usize>>,
}

impl ClusterFile {
    pub fn first(plan: &Plan) -> ClusterFile {
        let hosts = |shard| (0..plan.regions).map(|lane| plan.host(shard, lane)).collect();
        ClusterFile { hosts: (0..plan.shards).map(hosts).collect() }
    }

    pub fn shards(&self) -> impl Iterator<Item = usize> {
        (0..self.hosts.len()).filter(|&shard| !self.hosts[shard].is_empty())
    }

    /// How many shards it has ever had.
    pub fn numbered(&self) -> usize {
        self.hosts.len()
    }

    pub fn hosts(&self, shard: usize) -> &[usize] {
        self.hosts.get(shard).map_or(&[], Vec::as_slice)
    }

    pub fn shards_on(&self, node: usize) -> impl Iterator<Item = usize> {
        self.shards().filter(move |&shard| self.hosts[shard].contains(&node))
    }

    pub fn has_node(&self, node: usize) -> bool {
        self.shards_on(node).next().is_some()
    }

    pub(super) fn replicas_on(&self, node: usize, plan: &Plan) -> Vec<ReplicaId> {
        let lane = Lane(plan.region(node));
        self.shards_on(node).map(|shard| ReplicaId { shard: ShardId(shard), lane }).collect()
    }

    /// By shard, its lanes, with the nearest to `node` first.
    pub(super) fn routes(&self, node: usize, plan: &Plan) -> Vec<Vec<Lane>> {
        let lanes = |hosts: &Vec<usize>| {
            let mut lanes = Vec::from_iter(0..hosts.len());
            lanes.sort_by_key(|&lane| plan.round_trip(plan.region(node), lane));
            lanes.into_iter().map(Lane).collect()
        };
        self.hosts.iter().map(lanes).collect()
    }

    pub(super) fn clock(&self, node: usize, boot: u64, plan: &Plan) -> clock::Config {
        let is_founder = self.shards_on(node).any(|shard| shard < plan.shards);
        clock::Config { shards: self.hosts.clone(), is_founder, ..plan.clock(node, boot) }
    }

    /// Whether `node` would accept a connection for clock messages from `other`.
    pub(super) fn is_clock_peer(&self, node: usize, other: usize, plan: &Plan) -> bool {
        self.shards_on(other).any(|shard| {
            plan.region(node) == plan.region(other) || self.hosts[shard].contains(&node)
        })
    }
}

impl World {
    /// The operator's copy, which is the latest.
    pub fn file(&self) -> &ClusterFile {
        &self.file
    }

    /// Writes a revision with one more shard, on one node in each of the first regions. The plan
    /// must have room for it.
    pub fn add_shard(&mut self, hosts: Vec<usize>) -> usize {
        let shard = self.file.numbered();
        assert!(shard < self.plan().all_shards());
        assert!(hosts.iter().enumerate().all(|(lane, &node)| self.plan().region(node) == lane));
        self.net.trace(|| format!("shard {shard} is added on {hosts:?}"));
        self.net.plan.added.push(hosts.clone());
        self.file.hosts.push(hosts);
        shard
    }

    /// Writes a revision without the shard. It checks nothing.
    pub fn remove_shard(&mut self, shard: usize) {
        self.history.removals.push((shard, self.net.now));
        self.net.trace(|| format!("shard {shard} is removed"));
        self.file.hosts[shard].clear();
        let gone = (0..self.plan().nodes()).filter(|&node| !self.file.has_node(node));
        self.unbalanced.extend(Vec::from_iter(gone));
        self.review_wrong_clocks();
    }

    pub fn has_latest_file(&self, node: usize) -> bool {
        self.nodes[node].file == self.file
    }

    /// Whether the node is in its own copy of the file, and so can be started.
    pub fn is_member(&self, node: usize) -> bool {
        self.nodes[node].file.has_node(node)
    }

    /// Gives the latest file to a node that is down, and forms its new shards. It will take the
    /// file up unchecked.
    pub fn install_file(&mut self, node: usize) {
        assert!(!self.is_up(node));
        self.net.trace(|| format!("n{node} is given the latest file"));
        self.revise_disks(node);
    }

    /// Has a running node take up the latest file, as `node/src/reload.rs` does. Returns false if it
    /// refuses, or cannot be reached.
    pub fn reload(&mut self, node: usize) -> bool {
        let Some(process) = self.nodes[node].process.as_ref() else { return false };
        let removed = self.nodes[node].file.shards().filter(|&it| self.file.hosts(it).is_empty());
        let is_accepted = removed.into_iter().all(|it| process.replica_side.can_spare(ShardId(it)));
        if !process.is_running(self.now()) || !is_accepted {
            return false;
        }
        self.net.trace(|| format!("n{node} reloads"));
        if self.file.has_node(node) {
            self.revise_disks(node);
            self.nodes[node].revise(&mut self.net);
        } else {
            self.nodes[node].file = self.file.clone();
            self.leave(node);
        }
        true
    }

    /// The nodes that stay accept no new link from a removed one.
    pub(super) fn note_outcasts(&mut self, left: usize) {
        let is_outcast = |&node: &usize| self.is_up(node) && !self.file.has_node(node);
        let outcasts = Vec::from_iter((0..self.plan().nodes()).filter(is_outcast));
        if self.file.has_node(left) {
            self.history.outcasts.extend(outcasts.into_iter().map(|node| (node, self.net.now)));
        }
    }

    /// Lets clients come to a node that has been added.
    pub fn add_to_balancer(&mut self, node: usize) {
        self.unbalanced.remove(&node);
    }

    /// The node that a client gets when it asks for this one: the nearest that is in the balancer.
    pub(super) fn balanced(&self, node: usize) -> usize {
        if !self.unbalanced.contains(&node) {
            return node;
        }
        let others = (0..self.plan().nodes()).filter(|it| !self.unbalanced.contains(it));
        others.min_by_key(|&other| self.plan().delay(node, other)).unwrap_or(node)
    }

    fn revise_disks(&mut self, node: usize) {
        let machine = &mut self.nodes[node];
        for shard in self.file.shards_on(node).filter(|&it| !machine.file.hosts(it).contains(&node))
        {
            machine.disks.insert(shard, formed_disk(self.net.dice.bits()));
        }
        machine.file = self.file.clone();
    }
}
