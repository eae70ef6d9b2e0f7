//! The nodes of this region, and whether they all agree on that.
//!
//! Two majorities share a voter only if they are majorities of the same nodes. When nodes are added
//! or removed, the others learn of it one by one, and a majority of the old nodes can then miss a
//! majority of the new. So while the roster is *unsettled*, a node counts no majority of its region
//! at all, and does as if it heard too few.

use std::collections::BTreeSet;

use crate::Nanos;
use crate::message::RosterReport;

pub struct Roster {
    nodes: Vec<usize>,
    /// The nodes that were on the last roster too, and have not been heard to use this one.
    awaited: BTreeSet<usize>,
    unsettled_until: Nanos,
    /// Until then this node's vote may contradict one that it has forgotten.
    doubted_until: Nanos,
}

impl Roster {
    pub fn new(nodes: Vec<usize>) -> Roster {
        Roster {
            nodes,
            awaited: BTreeSet::new(),
            unsettled_until: Nanos::MIN,
            doubted_until: Nanos::MIN,
        }
    }

    pub fn nodes(&self) -> &[usize] {
        &self.nodes
    }

    /// `expiry` is when everything that has been proved so far will have expired.
    pub fn revise(&mut self, me: usize, nodes: Vec<usize>, expiry: Nanos) {
        if nodes != self.nodes {
            let stays = |node: &usize| *node != me && nodes.contains(node);
            self.awaited = self.nodes.iter().copied().filter(stays).collect();
            self.nodes = nodes;
            self.unsettled_until = expiry;
        }
    }

    /// This node has started, and too few of its region stood in for its former votes.
    pub fn doubt_own_vote(&mut self, expiry: Nanos) {
        self.doubted_until = expiry;
    }

    /// Takes note of what a node of the region says. `expiry` is as above.
    pub fn hear(&mut self, from: usize, theirs: RosterReport, expiry: Nanos) {
        let agrees = theirs.digest == self.digest();
        if !agrees || self.awaited.remove(&from) || theirs.awaits_others {
            self.unsettled_until = self.unsettled_until.max(expiry);
        }
    }

    pub fn is_settled(&self, now: Nanos) -> bool {
        self.awaited.is_empty() && now >= self.unsettled_until.max(self.doubted_until)
    }

    pub fn report(&self, now: Nanos) -> RosterReport {
        let awaits_others = !self.awaited.is_empty() || now < self.doubted_until;
        RosterReport { digest: self.digest(), awaits_others }
    }

    fn digest(&self) -> u64 {
        let mix = |digest: u64, &node: &usize| {
            (digest ^ (node as u64 + 1)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
        };
        self.nodes.iter().fold(0, mix)
    }
}
