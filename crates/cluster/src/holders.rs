//! Which node holds each seat.
//!
//! A *seat* is a `[[node]]` table's position, region and shards. Its first *holder* is the node that the
//! table describes. Later ones are appointed by the log of the seat's lowest shard, and are in no file.

use std::collections::BTreeMap;
use std::path::Path;

use prost::Message;

use crate::validate::check_name;
use crate::{Address, Config, NODES_MAX, Node, NodeId};

/// A node's name and addresses, whether or not it has a seat.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct Contact {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub region: String,
    #[prost(message, required, tag = "3")]
    pub client: Address,
    #[prost(message, optional, tag = "4")]
    pub cluster: Option<Address>,
    #[prost(message, optional, tag = "5")]
    pub cluster_announce: Option<Address>,
    #[prost(message, required, tag = "6")]
    pub peer: Address,
    #[prost(message, optional, tag = "7")]
    pub http: Option<Address>,
}

impl Contact {
    /// Whether a cluster file could have had it. Check one that has come over the network.
    pub fn is_sound(&self) -> bool {
        let optional = [&self.cluster, &self.cluster_announce, &self.http].into_iter().flatten();
        optional.chain([&self.client, &self.peer]).all(Address::is_sound)
            && [&self.name, &self.region].into_iter().all(|name| check_name(name).is_ok())
    }

    /// Returns the setting that is wrong, and how to mend it.
    pub(crate) fn check_ports(&self) -> Result<(), (&'static str, String)> {
        let mut ports = std::collections::HashSet::new();
        let optional = self.http.iter().chain(&self.cluster);
        if ![&self.client, &self.peer].into_iter().chain(optional).all(|it| ports.insert(it)) {
            return Err(("client", "give client, peer, http and cluster a port each".into()));
        }
        match (&self.cluster, &self.cluster_announce) {
            (None, Some(_)) => {
                let message = "there is nothing to announce; give this node a cluster address";
                Err(("cluster_announce", message.into()))
            }
            (Some(own), None) if own.literal().is_some_and(|it| it.ip().is_unspecified()) => {
                Err(("cluster", format!("clients cannot be sent to {own}; add cluster_announce")))
            }
            _ => Ok(()),
        }
    }
}

impl Node {
    /// What its table says. [`Config::holder`] gives the present holder's.
    pub(crate) fn contact(&self) -> Contact {
        let Node { name, region, client, cluster, cluster_announce, peer, http, .. } = self.clone();
        Contact { name, region, client, cluster, cluster_announce, peer, http }
    }
}

/// Of two holders of one seat, the greater is the later. Only a shard that has gone back in time issues a
/// generation twice, and then the one that has settled keeps the seat.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct Holder {
    #[prost(uint32, tag = "1")]
    seat: u32,
    #[prost(uint32, tag = "2")]
    pub generation: u32,
    /// It has started and caught up, so no former holder's data is needed any more.
    #[prost(bool, tag = "3")]
    pub is_settled: bool,
    #[prost(message, required, tag = "4")]
    pub node: Contact,
}

impl Holder {
    /// One that has yet to settle.
    pub fn new(seat: NodeId, generation: u32, node: Contact) -> Holder {
        Holder { seat: seat.0 as u32, generation, is_settled: false, node }
    }

    pub fn settled(self) -> Holder {
        Holder { is_settled: true, ..self }
    }

    pub fn seat(&self) -> NodeId {
        NodeId(self.seat as usize)
    }

    pub fn is_sound(&self) -> bool {
        self.seat().0 < NODES_MAX && self.generation < u32::MAX && self.node.is_sound()
    }
}

/// The latest holder that is known of each seat which has changed hands. Equal tables encode alike.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct Holders {
    #[prost(btree_map = "uint32, message", tag = "1")]
    by_seat: BTreeMap<u32, Holder>,
}

impl Holders {
    pub fn get(&self, seat: NodeId) -> Option<&Holder> {
        self.by_seat.get(&(seat.0 as u32))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Holder> {
        self.by_seat.values()
    }

    /// Returns whether that was news. A holder that is not sound is ignored.
    pub fn insert(&mut self, holder: &Holder) -> bool {
        let is_news = self.get(holder.seat()) < Some(holder) && holder.is_sound();
        if is_news {
            self.by_seat.insert(holder.seat, holder.clone());
        }
        is_news
    }

    pub(crate) fn remove(&mut self, seat: u32) {
        self.by_seat.remove(&seat);
    }

    /// Returns whether anything was news. Tables can be merged in any order, and any number of times.
    pub fn merge(&mut self, other: &Holders) -> bool {
        other.iter().filter(|holder| self.insert(holder)).count() > 0
    }
}

impl From<&Holder> for Holders {
    fn from(holder: &Holder) -> Holders {
        Holders { by_seat: [(holder.seat, holder.clone())].into() }
    }
}

/// A seat that has left the node of its table.
#[derive(Clone, Debug)]
pub(crate) struct Handed {
    /// The table as the file has it.
    first: Node,
    holder: Holder,
}

impl Config {
    /// Gives each seat in `nodes` the generation and addresses of its holder, and the holder's data folder if
    /// the file knows that. The seat keeps its name. A table of a later generation than the holder's stands.
    pub fn seat(&mut self, holders: &Holders) {
        for holder in holders.iter().filter(|it| it.is_sound()) {
            let seat = holder.seat();
            let Some(node) = self.nodes.get(seat.0) else { continue };
            let known = self.handed.get(&seat);
            if node.region != holder.node.region
                || node.generation > holder.generation
                || known.is_some_and(|it| it.holder >= *holder)
            {
                continue;
            }
            let first = known.map_or(node, |it| &it.first).clone();
            let listed = self.listed(&holder.node.name);
            let data = listed.as_ref().map_or(first.data.as_path(), |it| it.1).to_owned();
            let Contact { client, cluster, cluster_announce, peer, http, .. } =
                listed.map_or_else(|| holder.node.clone(), |it| it.0);
            let (generation, rest) = (holder.generation, first.clone());
            self.nodes[seat] =
                Node { client, cluster, cluster_announce, peer, http, data, generation, ..rest };
            self.handed.insert(seat, Handed { first, holder: holder.clone() });
        }
    }

    /// The appointed holders that are in force here.
    pub fn holders(&self) -> Holders {
        let by_seat = self.handed.values().map(|it| (it.holder.seat, it.holder.clone()));
        Holders { by_seat: by_seat.collect() }
    }

    pub fn holder(&self, seat: NodeId) -> Holder {
        let node = &self.nodes[seat];
        let contact = Contact { name: self.holder_name(seat).to_owned(), ..node.contact() };
        let is_settled = self.handed.get(&seat).is_none_or(|it| it.holder.is_settled);
        Holder { is_settled, ..Holder::new(seat, node.generation, contact) }
    }

    pub fn holder_name(&self, seat: NodeId) -> &str {
        self.handed.get(&seat).map_or(&self.nodes[seat].name, |it| &it.holder.node.name)
    }

    /// The seat that the node of this name holds, if it is no spare. `has_data_of` is the seat whose data is
    /// in its folder. A node that two shards have appointed takes one seat, and the other falls vacant again.
    pub fn seat_of(&self, name: &str, has_data_of: Option<NodeId>) -> Option<NodeId> {
        let held = self.node_ids().filter(|&seat| self.holder_name(seat) == name);
        held.min_by_key(|&seat| (Some(seat) != has_data_of, !self.holder(seat).is_settled))
    }

    /// The addresses and the data folder that the file gives the node of this name, in either kind of table.
    pub fn listed(&self, name: &str) -> Option<(Contact, &Path)> {
        let node = self.first_holders().find(|it| it.name == name);
        let spare = || self.spares.iter().find(|it| it.name == name);
        node.map(|it| (it.contact(), &*it.data))
            .or_else(|| spare().map(|it| (it.contact(), &*it.data)))
    }

    /// Every node that is known here, with or without a seat, in order of name.
    pub fn contacts(&self) -> Vec<Contact> {
        let first = self.first_holders().filter(|it| !it.is_removed()).map(Node::contact);
        let holders = self.node_ids().map(|seat| self.holder(seat).node);
        let all = first.chain(self.spares.iter().map(crate::Spare::contact)).chain(holders);
        BTreeMap::from_iter(all.map(|it| (it.name.clone(), it))).into_values().collect()
    }

    /// The same, without those that an operator has given up: they are banned, and hold no seat.
    pub fn expected_contacts(&self) -> Vec<Contact> {
        let is_expected =
            |name: &str| self.check_not_banned(name).is_ok() || self.seat_of(name, None).is_some();
        self.contacts().into_iter().filter(|it| is_expected(&it.name)).collect()
    }

    /// The address at which a node of `region` reaches the peer port of `to`.
    pub fn dial_contact<'a>(&'a self, region: &str, to: &'a Contact) -> &'a Address {
        self.dial.get(region).and_then(|table| table.get(&to.name)).unwrap_or(&to.peer)
    }

    /// The peer addresses in the `[[node]]` tables, whoever holds their seats.
    pub fn table_peers(&self) -> impl Iterator<Item = &Address> {
        self.first_holders().filter(|it| !it.is_removed()).map(|it| &it.peer)
    }

    fn first_holders(&self) -> impl Iterator<Item = &Node> {
        let seats = NodeId::all(self.nodes.len());
        seats.map(|seat| self.handed.get(&seat).map_or(&self.nodes[seat], |it| &it.first))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: NodeId = NodeId(0);

    fn file(generation_of_a: u32, lines: &str) -> Result<Config, crate::Error> {
        let table = |kind, name: &str| {
            format!(
                "[[{kind}]]\nname = '{name}'\nregion = 'eu'\nclient = '{name}:1'\npeer = '{name}:2'\n\
                 data = '{name}'\n"
            )
        };
        let [a, b] = ["a", "b"].map(|name| table("node", name) + "shards = [0]\n");
        let [s, t] = ["s", "t"].map(|name| table("spare", name));
        let head = format!("cluster = 'c'\n{lines}\ndial.eu.s = 'nat:9'\n");
        Config::parse(&format!("{head}{a}generation = {generation_of_a}\n{b}{s}{t}"))
    }

    fn holder(seat: NodeId, generation: u32, name: &str) -> Holder {
        Holder::new(seat, generation, file(0, "").unwrap().listed(name).unwrap().0)
    }

    #[test]
    fn a_seat_keeps_its_name_and_takes_its_holders_addresses() {
        let mut config = file(0, "").unwrap();
        config.seat(&(&holder(A, 1, "s")).into());
        let Node { name, peer, data, generation, .. } = &config.nodes[A];
        assert_eq!((&**name, peer.as_str(), &**data, *generation), ("a", "s:2", "s".as_ref(), 1));
        assert_eq!(config.dial_address(NodeId(1), A).as_str(), "nat:9");
        assert_eq!([config.seat_of("s", None), config.seat_of("a", Some(A))], [Some(A), None]);

        config.seat(&(&holder(NodeId(1), 1, "a")).into());
        assert_eq!(config.nodes[1].peer.as_str(), "a:2");
        assert_eq!(
            Vec::from_iter(config.contacts().iter().map(|it| &it.name)),
            ["a", "b", "s", "t"]
        );
    }

    #[test]
    fn tables_merge_alike_in_any_order() {
        let all = [holder(A, 1, "t").settled(), holder(A, 2, "t"), holder(A, 2, "s").settled()];
        for first in 0..all.len() {
            let mut table = Holders::default();
            all.iter().cycle().skip(first).take(3).for_each(|it| _ = table.merge(&it.into()));
            assert_eq!(table.get(A), all.last());
            assert!(!table.merge(&Holders::decode(&table.encode_to_vec()[..]).unwrap()));
        }
    }

    #[test]
    fn a_later_generation_in_the_file_stands_and_a_damaged_holder_is_ignored() {
        let mut config = file(2, "").unwrap();
        let mut damaged = holder(A, 3, "s");
        damaged.node.peer = Address::default();
        [holder(A, 1, "s"), damaged].iter().for_each(|it| config.seat(&it.into()));
        assert_eq!(config.holder(A), holder(A, 2, "a").settled());
    }

    #[test]
    fn the_settings_are_checked() {
        assert_eq!(file(0, "fleet.replace_after = 'never'").unwrap().fleet.replace_after, None);
        for line in ["replace_after = '5ms'", "replace_after = 'soon'", "max_rebuilds = 0"] {
            let error = file(0, &format!("fleet.{line}")).unwrap_err();
            assert!(error.to_string().contains("line 2"), "{error}");
        }
    }
}
