//! `CLUSTER` and `ASKING`, in the forms that cluster clients parse.
//!
//! Every node is a master with no replicas, since the replicas are in other regions.

use std::fmt::Write;

use bytes::Bytes;
use cluster::{SLOTS, slot_of};
use resp::Reply;
use sha2::{Digest, Sha256};

use super::call::{Action, Call, Handled};
use crate::config::Rule;
use crate::node::topology::{Assignment, Topology};
use crate::words::{help, is, misused};

const VERBS: &[&str] = &["INFO", "KEYSLOT key", "MYID", "NODES", "SHARDS", "SLOTS"];

/// Clients know these words, and choose their mode by them.
pub const DISABLED: &str = "ERR This instance has cluster support disabled";

pub fn cluster(call: &mut Call, args: &[Bytes]) -> Handled {
    let topology = Topology::at(call.profile.entrance, &call.server.config, call.shards);
    let mut topology = topology.ok_or(Reply::error(DISABLED))?;
    if is(&args[1], "nodes") && call.profile.may_be_redisson() {
        topology.show_failovers();
    }
    let topology = &topology;
    if matches!(args, [_, verb] if ["slots", "shards", "nodes"].iter().any(|it| is(verb, it))) {
        let may_wait = !call.profile.transaction.is_open() && Rule::ListsAwaitHomes.is_kept();
        if may_wait && call.shards.iter().any(|it| it.has_unheard_home(call.now)) {
            return Ok(Action::CheckHomes(args.into()));
        }
        call.server.lists.note(call.profile.peer.ip(), &mut call.profile.bypassed_homes, topology);
    }
    let reply = match &args[1..] {
        [verb] if is(verb, "slots") => {
            Reply::Array(topology.assignments().iter().map(|it| slot_range(topology, it)).collect())
        }
        [verb] if is(verb, "shards") => {
            Reply::Array(topology.masters().into_iter().map(|node| shard(topology, node)).collect())
        }
        [verb] if is(verb, "nodes") => {
            let mut text = nodes(topology, call.profile.is_lettuce());
            if call.profile.is_lettuce()
                && call.server.notified_lettuces.contains(&call.profile.peer.ip())
            {
                text.extend(failed_nodes(topology));
            }
            Reply::Verbatim(text.into())
        }
        [verb] if is(verb, "info") => Reply::Verbatim(info(topology.masters().len()).into()),
        [verb] if is(verb, "myid") => Reply::bulk(id(&topology.listing(topology.me).0)),
        [verb, key] if is(verb, "keyslot") => Reply::Integer(slot_of(key).into()),
        [verb] if is(verb, "help") => help("CLUSTER", VERBS),
        _ => return Err(misused(args, VERBS)),
    };
    Ok(reply.into())
}

/// No node ever answers `ASK`, so there is nothing to remember.
pub fn asking(call: &mut Call, _: &[Bytes]) -> Handled {
    if call.profile.entrance.is_cluster() {
        Ok(Reply::OK.into())
    } else {
        Err(Reply::error(DISABLED))
    }
}

fn id(name: &str) -> String {
    Sha256::digest(name)[..20].iter().map(|byte| format!("{byte:02x}")).collect()
}

fn slot_range(topology: &Topology, Assignment { slots, node }: &Assignment) -> Reply {
    let (name, address) = topology.listing(*node);
    let port = Reply::Integer(address.port().into());
    let master = vec![Reply::bulk(address.host()), port, Reply::bulk(id(&name))];
    let [first, last] = [slots.start, slots.end - 1].map(|slot| Reply::Integer(slot.into()));
    Reply::Array(vec![first, last, Reply::Array(master)])
}

fn shard(topology: &Topology, position: usize) -> Reply {
    let (name, address) = topology.listing(position);
    let host = || Reply::bulk(address.host());
    let master = map([
        ("id", Reply::bulk(id(&name))),
        ("port", Reply::Integer(address.port().into())),
        ("ip", host()),
        ("endpoint", host()),
        ("role", Reply::bulk("master")),
        ("replication-offset", Reply::Integer(0)),
        ("health", Reply::bulk("online")),
    ]);
    let borders = topology.slots_at(position).flat_map(|slots| [slots.start, slots.end - 1]);
    let slots = Reply::Array(borders.map(|slot| Reply::Integer(slot.into())).collect());
    map([("slots", slots), ("nodes", Reply::Array(vec![master]))])
}

fn map<const N: usize>(fields: [(&'static str, Reply); N]) -> Reply {
    Reply::Map(fields.map(|(name, value)| (Reply::bulk(name), value)).into())
}

/// Lettuce goes by the list that has the most of the nodes which it knows, and so by a marker's for good. A marker that has
/// no slot left thus has no role, or it would get every command that is meant for the masters.
fn nodes(topology: &Topology, is_for_lettuce: bool) -> String {
    let me = topology.me;
    let is_spent = topology.is_marker(me) && topology.slots_at(me).next().is_none();
    let own_flags = if is_spent && is_for_lettuce { "myself" } else { "myself,master" };
    let mut text = String::new();
    for position in topology.masters().into_iter().filter(|&node| node != me).chain([me]) {
        let (name, address) = topology.listing(position);
        let (id, host, port) = (id(&name), address.host(), address.port());
        let flags = if position == me { own_flags } else { "master" };
        _ = write!(text, "{id} {host}:{port}@0 {flags} - 0 0 {} connected", position + 1);
        for slots in topology.slots_at(position) {
            _ = write!(text, " {}-{}", slots.start, slots.end - 1);
        }
        text.push('\n');
    }
    text
}

/// Lettuce ends its subscriptions at a node that leaves the list, and never makes them again. With no role, these get no
/// command that is meant for the masters.
fn failed_nodes<'a>(topology: &'a Topology) -> impl Iterator<Item = String> + 'a {
    topology.unlisted_homes().into_iter().map(|position| {
        let (name, address) = topology.listing(position);
        format!("{} {}:{}@0 fail - 0 0 0 disconnected\n", id(&name), address.host(), address.port())
    })
}

fn info(masters: usize) -> String {
    format!(
        "cluster_state:ok\r\ncluster_slots_assigned:{SLOTS}\r\ncluster_slots_ok:{SLOTS}\r\n\
         cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:{masters}\r\n\
         cluster_size:{masters}\r\n"
    )
}
