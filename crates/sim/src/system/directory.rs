//! The nodes' cluster addresses, and the replies that name them. Node 7's is `n7:6380`.

use std::ops::Range;

use cluster::{Directory, Home, Lane, Listing, ShardId};

use super::Plan;
use super::cluster_file::ClusterFile;
use super::history::{Answer, Ask, Call};

pub const CLUSTER_SLOTS: &str = "CLUSTER SLOTS";

const PORT: u16 = 6380;

pub fn of_node(plan: &Plan, file: &ClusterFile, me: usize) -> Directory {
    let lane = plan.region(me);
    let is_listed = |&node: &usize| plan.region(node) == lane && file.has_node(node);
    let listed = Vec::from_iter((0..plan.nodes()).filter(is_listed));
    let position = |node| listed.binary_search(&node).expect("it is in the region");
    let listing = |node: &usize| Listing {
        name: format!("n{node}"),
        address: format!("n{node}:{PORT}").try_into().expect("it has a host and a port"),
    };
    let home =
        |shard| Some(Home { node: position(*file.hosts(shard).get(lane)?), lane: Lane(lane) });
    Directory {
        nodes: listed.iter().map(listing).collect(),
        me: position(me),
        homes: (0..file.numbered()).map(home).collect(),
        hosted: file.shards_on(me).map(ShardId).collect(),
    }
}

/// The slot and the node that the call's `MOVED` names, if it got one.
pub fn redirect_of(call: &Call) -> Option<(u16, usize)> {
    let (slot, address) = call.answer.as_ref()?.1.redirect()?.split_once(' ')?;
    Some((slot.parse().ok()?, node_named(address.strip_suffix(&format!(":{PORT}"))?)?))
}

/// The slots and nodes in the call's answer, if that is a well-formed one to `CLUSTER SLOTS`.
pub fn ranges_of(call: &Call) -> Option<Vec<(Range<u16>, usize)>> {
    let range = |entry: &Answer| {
        let [first, last, master] = entry.items() else { return None };
        let slots = first.number()? as u16..last.number()? as u16 + 1;
        Some((slots, node_named(&master.items().first()?.to_string())?))
    };
    let (_, answer) = call.success().filter(|_| asks_for_ranges(call))?;
    answer.items().iter().map(range).collect()
}

pub fn asks_for_ranges(call: &Call) -> bool {
    matches!(&call.ask, Ask::Setting(command) if command == CLUSTER_SLOTS)
}

fn node_named(host: &str) -> Option<usize> {
    host.strip_prefix('n')?.parse().ok()
}
