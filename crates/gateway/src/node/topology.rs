//! What a node tells Redis Cluster clients about where each slot is served.
//!
//! Any node can serve any key, so this is only advice, and nodes need not agree on it. A shard's slots
//! are advertised at its home, the node of this region that hosts it. While the home is unwell they are
//! divided among its stand-ins, who then share the detour to another region.
//!
//! The home and its stand-ins are the shard's *keepers*. They follow from the cluster file alone, and every list of
//! masters names a keeper of each shard. So any list, however old, has a node that scans each slot.
//!
//! A list that lacks a home also gives one slot to a *marker*, which is another address of some node. A client that
//! sends `DBSIZE` or `FLUSHALL` to each master of such a list is refused there, however long it has kept the list.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use cluster::{Address, Directory, SLOTS, ShardId, SlotMap, SlotSet};

use crate::config::Config;
use crate::event::Entrance;
use crate::shards::{Health, Shards};

/// A home and two stand-ins. A client that scans every master gets each key this many times.
const KEEPERS: usize = 3;

/// Slots, and the master that is advertised for them. The directory's nodes are numbered first, and then their markers.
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
    /// See [`advertised_map`].
    map: Cow<'a, SlotMap>,
    /// The master to which the client has connected.
    pub me: usize,
}

impl<'a> Topology<'a> {
    /// Absent on the plain address.
    pub fn at(entrance: Entrance, config: &'a Config, shards: &'a Shards) -> Option<Topology<'a>> {
        let directory = config.directory.as_ref().filter(|_| entrance.is_cluster())?;
        let health = Vec::from_iter(shards.iter().map(|shard| shard.home().health()));
        let map = advertised_map(shards);
        let mut assignments = assign(directory, &health, &map);
        mark_if_short(&mut assignments, directory, &health, &map);
        let me = directory.me + directory.nodes.len() * usize::from(entrance == Entrance::Marker);
        Some(Topology { directory, assignments, shards, map, me })
    }

    /// Gives all slots of each home that the list lacks to the marker of a neighbour, and moves no others. That looks
    /// like a failover in Redis Cluster. Redisson loses the shard channels of any slot that passes between listed masters.
    pub fn show_failovers(&mut self) {
        let (directory, map) = (self.directory, &*self.map);
        let health = Vec::from_iter(self.shards.iter().map(|shard| shard.home().health()));
        let plain = assign(directory, &health, map);
        let masters = BTreeSet::from_iter(plain.iter().map(|it| it.node));
        let successor = |shard: ShardId| {
            let home = directory.homes[shard].filter(|it| !masters.contains(&it.node))?.node;
            let count = directory.nodes.len();
            let rank = |it: &Keeper| (Reverse(health[it.shard]), (home + count - it.node) % count);
            let listed = homes_near(directory, shard).filter(|it| masters.contains(&it.node));
            Some(count + listed.min_by_key(rank)?.node)
        };
        let mut shown = Vec::new();
        for shard in ShardId::all(health.len()) {
            let successor = successor(shard);
            for it in &plain {
                let (common, node) = (
                    map.slots(shard).intersection(&it.slots.clone().into()),
                    successor.unwrap_or(it.node),
                );
                shown.extend(common.ranges().map(|slots| Assignment { slots, node }));
            }
        }
        // A stand-in may be in the list only to scan a shard that it keeps.
        if masters.iter().all(|&master| shown.iter().any(|it| it.node == master)) {
            self.assignments = joined(shown);
            mark_if_short(&mut self.assignments, directory, &health, map);
        }
    }

    /// The masters that have slots. Clients would connect to any other that was listed, and it may be down.
    pub fn masters(&self) -> BTreeSet<usize> {
        self.assignments.iter().map(|it| it.node).collect()
    }

    /// The other homes that would be masters if they were well.
    pub fn unlisted_homes(&self) -> BTreeSet<usize> {
        let homes = self.listed_shards().map(|it| home_of(self.directory, it));
        &homes.filter(|&it| it != self.me).collect::<BTreeSet<_>>() - &self.masters()
    }

    pub fn is_marker(&self, master: usize) -> bool {
        master >= self.directory.nodes.len()
    }

    /// A master's name, and where clients reach it.
    pub fn listing(&self, master: usize) -> (String, &Address) {
        let node = &self.directory.nodes[master % self.directory.nodes.len()];
        match self.is_marker(master) {
            true => (format!("{} marker", node.name), &node.marker),
            false => (node.name.clone(), &node.address),
        }
    }

    /// Whether the client's list lacks a home, or would if it were given now.
    pub fn is_short(&self) -> bool {
        self.is_marker(self.me) || self.assignments.iter().any(|it| self.is_marker(it.node))
    }

    /// The shards that this node counts and flushes. Nodes agree on this, whatever they think of each other's health.
    pub fn home_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.map().shards().filter(|&it| home_of(self.directory, it) == self.me)
    }

    pub fn assignments(&self) -> &[Assignment] {
        &self.assignments
    }

    /// The slots that are advertised at one node.
    pub fn slots_at(&self, node: usize) -> impl Iterator<Item = Range<u16>> {
        self.assignments.iter().filter(move |it| it.node == node).map(|it| it.slots.clone())
    }

    /// The shards that have slots now.
    pub fn listed_shards(&self) -> impl Iterator<Item = ShardId> {
        let map = self.shards.map();
        map.shards().filter(|&it| !map.slots(it).is_disjoint(&hash_slots()))
    }

    /// The slots that this node advertises at itself now.
    pub fn own_slots(&self) -> SlotSet {
        self.slots_at(self.me).collect()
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

/// The slots that this node would advertise at itself if the homes had this health, with any that a marker would take.
pub fn slots_here(directory: &Directory, health: &[Health], map: &SlotMap) -> SlotSet {
    let all = assign(directory, health, map).into_iter();
    all.filter(|it| it.node == directory.me).map(|it| it.slots).collect()
}

/// The names of the nodes that would be masters if all were well.
pub fn usual_masters(directory: &Directory, shards: &Shards) -> BTreeSet<String> {
    let health = Vec::from_iter(shards.iter().map(|_| Health::Writable));
    let all = assign(directory, &health, &advertised_map(shards)).into_iter();
    all.map(|it| directory.nodes[it.node].name.clone()).collect()
}

/// The gateway's map, with a token slot for each added shard that it has not heard. So a list that is given just after
/// a start also has a keeper of that shard, and its home or a marker. No slot that another shard claims is taken.
fn advertised_map(shards: &Shards) -> Cow<'_, SlotMap> {
    let mut map = Cow::Borrowed(shards.map());
    let mut unclaimed = None;
    for shard in shards.owners().unmapped() {
        let free = unclaimed.get_or_insert_with(|| shards.owners().unclaimed(hash_slots()));
        let shares = shards.ids().map(|it| map.slots(it).intersection(free));
        if let Some(slot) = shares.max_by_key(SlotSet::len).and_then(|it| it.first()) {
            let token = SlotSet::from(slot..slot + 1);
            map.to_mut().assign(&token, shard);
            *free = free.difference(&token);
        }
    }
    map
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

/// A shard with no home in the region goes by its first keeper.
pub fn home_of(directory: &Directory, shard: ShardId) -> usize {
    homes_near(directory, shard).next().map_or(directory.me, |it| it.node)
}

/// Gives a marker one slot, if the list lacks some shard's home. Nodes that see the same health choose the same marker.
fn mark_if_short(
    assignments: &mut Vec<Assignment>,
    directory: &Directory,
    health: &[Health],
    map: &SlotMap,
) {
    let masters = BTreeSet::from_iter(assignments.iter().map(|it| it.node));
    let is_missing = |shard| {
        !masters.contains(&home_of(directory, shard))
            && !map.slots(shard).is_disjoint(&hash_slots())
    };
    if masters.last() >= Some(&directory.nodes.len()) || !ShardId::all(health.len()).any(is_missing)
    {
        return;
    }
    let fittest = homes_near(directory, ShardId(0)).min_by_key(|it| Reverse(health[it.shard]));
    let node = directory.nodes.len() + fittest.map_or(directory.me, |it| it.node);
    // No master may lose its only slot.
    let can_spare = |it: &Assignment| {
        it.slots.len() > 1 || assignments.iter().any(|other| other.node == it.node && other != it)
    };
    let index = assignments.iter().rposition(can_spare).expect("there are more slots than nodes");
    let giver = &mut assignments[index].slots;
    giver.end -= 1;
    let slots = giver.end..giver.end + 1;
    assignments.insert(index + 1, Assignment { slots, node });
    assignments.retain(|it| !it.slots.is_empty());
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
    joined(assignments)
}

fn joined(mut assignments: Vec<Assignment>) -> Vec<Assignment> {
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
        let directory = Directory {
            region: "eu".into(),
            nodes: Vec::new(),
            me: 1,
            homes,
            hosted: vec![ShardId(1)],
        };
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
