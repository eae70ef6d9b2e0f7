//! What a node tells Redis Cluster clients about where each slot is served.
//!
//! Any node can serve any key, so this is only advice, and nodes need not agree on it. A shard's slots
//! are advertised at its home, the node of this region that hosts it. While the home is unwell they are
//! divided among its stand-ins, who then share the detour to another region.
//!
//! The home and its stand-ins are the shard's *keepers*. They follow from the cluster file alone, and every list of
//! masters names a keeper of each shard. So any list, however old, has a node that scans each slot.

use std::collections::BTreeSet;
use std::ops::Range;

use cluster::{Directory, SLOTS, ShardId, SlotMap, SlotSet};

use crate::config::Config;
use crate::event::Entrance;
use crate::shards::{Health, Shards};

/// A home and two stand-ins. A client that scans every master gets each key this many times.
const KEEPERS: usize = 3;

/// Slots, and the position in the directory of the node that is advertised for them.
#[derive(Clone, Debug, PartialEq)]
pub struct Assignment {
    pub slots: Range<u16>,
    pub node: usize,
}

pub struct Topology<'a> {
    pub directory: &'a Directory,
    /// The assignments, in the order of their slots.
    assignments: Vec<Assignment>,
    shards: &'a Shards,
}

impl<'a> Topology<'a> {
    /// Absent on the plain address.
    pub fn at(entrance: Entrance, config: &'a Config, shards: &'a Shards) -> Option<Topology<'a>> {
        let directory = config.directory.as_ref().filter(|_| entrance.is_cluster())?;
        let health = Vec::from_iter(shards.iter().map(|shard| shard.home().health()));
        Some(Topology { directory, assignments: assign(directory, &health, shards.map()), shards })
    }

    pub fn assignments(&self) -> &[Assignment] {
        &self.assignments
    }

    /// The slots that are advertised at one node.
    pub fn slots_at(&self, node: usize) -> impl Iterator<Item = Range<u16>> {
        self.assignments.iter().filter(move |it| it.node == node).map(|it| it.slots.clone())
    }

    /// The shards whose homes are among the masters now.
    pub fn listed_homes(&self) -> impl Iterator<Item = ShardId> {
        let masters = BTreeSet::from_iter(self.assignments.iter().map(|it| it.node));
        let homes = &self.directory.homes;
        self.shards.ids().filter(move |&it| homes[it].is_some_and(|it| masters.contains(&it.node)))
    }

    /// The slots that this node advertises at itself now.
    pub fn own_slots(&self) -> SlotSet {
        self.slots_at(self.directory.me).collect()
    }

    /// The slots for which a list of masters, from any node and any time, may rely on this node.
    /// ioredis drops each master that restarts, keepers too, so the shards that a client has `bypassed` count as well.
    pub fn covered_slots(&self, bypassed: &BTreeSet<ShardId>) -> SlotSet {
        let is_kept = |&shard: &ShardId| {
            let keepers = keepers(self.directory, shard);
            bypassed.contains(&shard)
                || keepers.is_empty()
                || keepers.iter().any(|it| it.node == self.directory.me)
        };
        let kept = self.shards.ids().filter(is_kept).map(|it| self.shards.owners().ever_owned(it));
        kept.fold(self.own_slots(), |all, it| all.union(&it)).intersection(&hash_slots())
    }
}

fn hash_slots() -> SlotSet {
    SlotSet::from(0..SLOTS as u16)
}

/// A node of the directory, and the shard whose home it is.
#[derive(Clone, Copy)]
struct Keeper {
    node: usize,
    shard: ShardId,
}

/// The homes of the shard itself, of those below it, and then of those above. New shards get the highest
/// numbers, so neither adding nor removing one pushes another home back in this order.
fn homes_near(directory: &Directory, shard: ShardId) -> impl Iterator<Item = Keeper> {
    let order = (0..=shard.0).rev().chain(shard.0 + 1..directory.homes.len()).map(ShardId);
    order.filter_map(|shard| Some(Keeper { node: directory.homes[shard]?.node, shard }))
}

fn keepers(directory: &Directory, shard: ShardId) -> Vec<Keeper> {
    let mut nodes = BTreeSet::new();
    homes_near(directory, shard).filter(|it| nodes.insert(it.node)).take(KEEPERS).collect()
}

fn assign(directory: &Directory, health: &[Health], map: &SlotMap) -> Vec<Assignment> {
    // In a region that is cut off no home takes writes, and none gains by standing in for another.
    let best = health.iter().copied().max().unwrap_or(Health::Absent).max(Health::Readable);
    let is_fit = |it: &Keeper| health[it.shard] == best;
    let mut assignments: Vec<Assignment> = Vec::new();
    for shard in ShardId::all(health.len()) {
        let keepers = keepers(directory, shard);
        let mut slots = map.slots(shard).intersection(&hash_slots());
        let mut nodes = match keepers.first() {
            Some(home) if home.shard == shard && is_fit(home) => vec![home.node],
            _ => keepers.iter().copied().filter(is_fit).map(|it| it.node).collect(),
        };
        if nodes.is_empty() {
            nodes
                .push(homes_near(directory, shard).find(is_fit).map_or(directory.me, |it| it.node));
            // That node will not scan the shard later, so one slot keeps the fittest keeper in the list.
            let fittest = keepers.iter().rev().max_by_key(|it| health[it.shard]);
            if let Some((keeper, slot)) = fittest.zip(slots.first())
                && keepers.iter().all(|it| it.node != nodes[0])
            {
                assignments.push(Assignment { slots: slot..slot + 1, node: keeper.node });
                slots = slots.difference(&SlotSet::from(slot..slot + 1));
            }
        }
        for slots in slots.ranges() {
            let border =
                |part: usize| slots.start + (slots.len() * part).div_ceil(nodes.len()) as u16;
            let share = |(part, &node)| Assignment { slots: border(part)..border(part + 1), node };
            assignments
                .extend(nodes.iter().enumerate().map(share).filter(|it| !it.slots.is_empty()));
        }
    }
    assignments.sort_unstable_by_key(|it| it.slots.start);
    assignments.dedup_by(|next, last| {
        last.slots.end = if last.node == next.node { next.slots.end } else { last.slots.end };
        last.node == next.node
    });
    debug_assert_eq!(assignments.iter().map(|it| it.slots.len()).sum::<usize>(), SLOTS);
    assignments
}

#[cfg(test)]
mod tests {
    use cluster::{Home, Lane, slots_of};

    use super::Health::{Absent, Readable, Writable};
    use super::*;

    /// For each shard, the nodes at which its slots are advertised by node 1. Shard n is at node n.
    fn advertised(health: &[Health]) -> Vec<Vec<usize>> {
        let homes = (0..health.len()).map(|node| Some(Home { node, lane: Lane(0) })).collect();
        let directory = Directory { nodes: Vec::new(), me: 1, homes, hosted: vec![ShardId(1)] };
        let assignments = assign(&directory, health, &SlotMap::even(health.len()));
        let nodes_of = |shard| {
            let slots = slots_of(shard, health.len());
            let overlaps =
                |it: &&Assignment| it.slots.start < slots.end && slots.start < it.slots.end;
            assignments.iter().filter(overlaps).map(|it| it.node).collect()
        };
        ShardId::all(health.len()).map(nodes_of).collect()
    }

    #[test]
    fn an_unwell_home_is_stood_in_for_by_those_of_its_two_neighbours_that_are_well() {
        let health = [Writable, Writable, Writable, Absent, Readable, Writable];
        assert_eq!(advertised(&health), [vec![0], vec![1], vec![2], vec![2, 1], vec![2], vec![5]]);
    }

    #[test]
    fn one_slot_stays_with_a_home_whose_stand_ins_are_unwell_too() {
        let health = [Writable, Writable, Absent, Absent, Absent];
        assert_eq!(advertised(&health)[4], [4, 1]);
    }

    #[test]
    fn homes_keep_their_slots_in_a_region_that_is_cut_off() {
        assert_eq!(advertised(&[Readable, Readable, Absent]), [vec![0], vec![1], vec![1, 0]]);
    }

    #[test]
    fn a_node_that_knows_of_no_other_advertises_itself() {
        assert_eq!(advertised(&[Absent, Absent]), [vec![1], vec![1]]);
    }
}
