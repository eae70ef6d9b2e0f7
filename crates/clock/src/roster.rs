//! The nodes of this region, and whether they all agree on that.
//!
//! Two majorities share a voter only if they are majorities of the same nodes. When nodes are added
//! or removed, the others learn of it one by one, and a majority of the old nodes can then miss a
//! majority of the new. So while the roster is *unsettled*, a node counts no majority of its region
//! at all, and does as if it heard too few.

use std::collections::BTreeSet;

use crate::Nanos;
use crate::message::RosterReport;

struct Former {
    size: usize,
    /// Its nodes that have not been heard to use a later one.
    unheard: BTreeSet<usize>,
}

pub struct Roster {
    nodes: Vec<usize>,
    /// The earlier rosters of which a majority may still be counted.
    former: Vec<Former>,
    unsettled_until: Nanos,
    /// Until then this node's vote may contradict one that it has forgotten.
    doubted_until: Nanos,
}

impl Roster {
    pub fn new(nodes: Vec<usize>) -> Roster {
        Roster { nodes, former: Vec::new(), unsettled_until: Nanos::MIN, doubted_until: Nanos::MIN }
    }

    pub fn nodes(&self) -> &[usize] {
        &self.nodes
    }

    /// `expiry` is when everything that has been proved so far will have expired.
    pub fn revise(&mut self, me: usize, nodes: Vec<usize>, expiry: Nanos) {
        if nodes != self.nodes {
            let former = std::mem::replace(&mut self.nodes, nodes);
            let unheard = former.iter().copied().filter(|&node| node != me).collect();
            self.former.push(Former { size: former.len(), unheard });
            self.forget_former();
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
        let mut was_awaited = false;
        for former in self.former.iter_mut().filter(|_| agrees) {
            was_awaited |= former.unheard.remove(&from);
        }
        self.forget_former();
        if !agrees || was_awaited || theirs.awaits_others {
            self.unsettled_until = self.unsettled_until.max(expiry);
        }
    }

    pub fn is_settled(&self, now: Nanos) -> bool {
        self.former.is_empty() && now >= self.unsettled_until.max(self.doubted_until)
    }

    pub fn report(&self, now: Nanos) -> RosterReport {
        let awaits_others = !self.former.is_empty() || now < self.doubted_until;
        RosterReport { digest: self.digest(), awaits_others }
    }

    /// A node that is down need not be heard, once too few are left to make a majority with it. Nor can one be that has been removed.
    fn forget_former(&mut self) {
        self.former.retain(|it| {
            it.unheard.len() > it.size / 2
                && it.unheard.iter().any(|node| self.nodes.contains(node))
        });
    }

    fn digest(&self) -> u64 {
        let mix = |digest: u64, &node: &usize| {
            (digest ^ (node as u64 + 1)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
        };
        self.nodes.iter().fold(0, mix)
    }
}
