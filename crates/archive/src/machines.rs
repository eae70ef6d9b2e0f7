//! The machines that a cluster has had, by which it is told from a copy that has its name and its data.
//!
//! ```text
//! CLUSTER/machines/node-DIGEST     of the peer address in a `[[node]]` table
//! CLUSTER/machines/spare-DIGEST    of any other machine's
//! ```
//!
//! The objects are empty. They are only ever added, so no cluster can take an archive away from another.

use std::collections::BTreeSet;

use bytes::Bytes;
use cluster::{Address, Config};
use prost::Message;

use crate::Store;

/// Backups and plans hold this too, so a tag keeps its meaning for good.
#[derive(Clone, PartialEq, Message)]
pub struct Machines {
    #[prost(fixed64, repeated, tag = "1")]
    nodes: Vec<u64>,
    #[prost(fixed64, repeated, tag = "2")]
    spares: Vec<u64>,
}

fn digest(peer: &Address) -> u64 {
    xxhash_rust::xxh3::xxh3_64(peer.as_str().as_bytes())
}

impl Machines {
    pub fn of(config: &Config) -> Machines {
        let nodes = BTreeSet::from_iter(config.table_peers().map(digest));
        let all = BTreeSet::from_iter(config.contacts().iter().map(|it| digest(&it.peer)));
        Machines { spares: Vec::from_iter(&all - &nodes), nodes: Vec::from_iter(nodes) }
    }

    /// Release 0.2 records none. The `cluster` is empty if the store was opened at its folder.
    pub fn read(store: &dyn Store, cluster: &str) -> Result<Machines, String> {
        let objects = store.list(&folder(cluster))?;
        let of_kind = |kind: &str| {
            let parse = |name: &str| {
                u64::from_str_radix(name.rsplit('/').next()?.strip_prefix(kind)?, 16).ok()
            };
            objects.iter().filter_map(|it| parse(&it.0)).collect()
        };
        Ok(Machines { nodes: of_kind("node-"), spares: of_kind("spare-") })
    }

    /// Adds those that the archive lacks.
    pub fn record(&self, store: &dyn Store, cluster: &str) -> Result<(), String> {
        let known = Machines::read(store, cluster)?;
        let kinds = [("node", &self.nodes, known.nodes), ("spare", &self.spares, known.spares)];
        for (kind, own, known) in kinds {
            for digest in own.iter().filter(|it| !known.contains(it)) {
                store.put(&format!("{}/{kind}-{digest:016x}", folder(cluster)), Bytes::new())?;
            }
        }
        Ok(())
    }

    pub fn add(&mut self, other: Machines) {
        self.nodes.extend(other.nodes);
        self.spares.extend(other.spares);
    }

    pub fn has(&self, peer: &Address) -> bool {
        let digest = digest(peer);
        self.nodes.contains(&digest) || self.spares.contains(&digest)
    }

    /// Two clusters cannot both run at one address, so a cluster that shares a node with this one replaces it.
    /// Spares do not count, since a copy's file may have kept one by an oversight.
    pub fn shares_a_node_with(&self, other: &Machines) -> bool {
        self.nodes.iter().any(|it| other.nodes.contains(it))
    }

    /// Whether these are known, and belong to another cluster than the `other` machines do.
    pub fn are_foreign_to(&self, other: &Machines) -> bool {
        !self.nodes.is_empty() && !self.shares_a_node_with(other)
    }
}

fn folder(cluster: &str) -> String {
    format!("{cluster}/machines").trim_start_matches('/').into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    fn machines(nodes: [&str; 2], spare: &str) -> Machines {
        let table = |kind: &str, name: &str, host: &str| {
            format!(
                "[[{kind}]]\nname = '{name}'\nregion = 'eu'\nclient = '{host}:1'\npeer = '{host}:2'\n\
                 data = '{name}'\n"
            )
        };
        let [a, b] = [("a", nodes[0]), ("b", nodes[1])]
            .map(|(name, host)| table("node", name, host) + "shards = [0]\n");
        let text = format!("cluster = 'c'\n{a}{b}{}", table("spare", "s", spare));
        Machines::of(&Config::parse(&text).unwrap())
    }

    #[test]
    fn only_a_cluster_with_none_of_the_recorded_nodes_is_foreign() {
        let store = MemoryStore::default();
        let is_foreign = |it| Machines::read(&store, "c").unwrap().are_foreign_to(&it);
        assert!(!is_foreign(machines(["x", "y"], "z")));
        machines(["a", "b"], "s").record(&store, "c").unwrap();
        assert!(is_foreign(machines(["x", "y"], "z")) && is_foreign(machines(["x", "y"], "s")));
        assert!(!is_foreign(machines(["a", "y"], "z")));

        machines(["x", "y"], "z").record(&store, "c").unwrap();
        assert!(!is_foreign(machines(["x", "y"], "z")) && !is_foreign(machines(["a", "b"], "s")));
    }
}
