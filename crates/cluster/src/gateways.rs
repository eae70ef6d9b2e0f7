//! Nodes that are only gateways. They host no replica, so they have no seat and no vote, and take the time from a few shards.

use crate::validate::Mistake;
use crate::{Config, NodeId, ShardId};

/// So many shards tell such a node the time. It does without when they are all down, by asking two witnesses.
const CLOCK_SOURCES: usize = 2;

impl Config {
    /// The nodes that host a replica.
    pub fn seat_ids(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.node_ids().filter(|&id| !self.nodes[id].gateway_only)
    }

    pub fn gateway_only_ids(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.node_ids().filter(|&id| self.nodes[id].gateway_only)
    }

    /// The shards whose votes on the time a node listens to. It has none if it hosts a replica.
    pub fn clock_sources(&self, node: NodeId) -> Vec<ShardId> {
        if !self.nodes[node].gateway_only {
            return Vec::new();
        }
        let is_near = |&host: &NodeId| self.nodes[host].region == self.nodes[node].region;
        let mut shards = Vec::from_iter(self.shard_ids());
        let first = (node.0 * CLOCK_SOURCES).checked_rem(shards.len().min(self.founding_shards()));
        shards.rotate_left(first.unwrap_or(0));
        // The nodes of an added shard may not run yet.
        shards.sort_by_key(|&it| {
            (!self.hosts(it).iter().any(is_near), it.0 >= self.founding_shards())
        });
        shards.truncate(CLOCK_SOURCES);
        shards
    }

    /// Whether one of the two nodes takes the time from a shard that the other hosts.
    pub fn is_either_clock_source(&self, a: NodeId, b: NodeId) -> bool {
        let listens =
            |node, to| self.clock_sources(node).iter().any(|&it| self.hosts(it).contains(&to));
        listens(a, b) || listens(b, a)
    }
}

pub(crate) fn check(config: &Config) -> Result<(), Mistake> {
    for id in config.gateway_only_ids() {
        let node = &config.nodes[id];
        let (key, message) = if !node.shards.is_empty() {
            ("shards", "a node that is only a gateway hosts nothing; write `shards = []`".into())
        } else if node.log_only {
            ("log_only", "a node that is only a gateway keeps no log; drop this line".into())
        } else if node.cluster.is_some() {
            ("cluster", "cluster clients go to the nodes that have the keys; drop this line".into())
        } else if config.seat_ids().all(|it| config.nodes[it].region != node.region) {
            let region = &node.region;
            (
                "region",
                format!(
                    "no node in {region} hosts a shard; remove this one with `gateway_only = false`"
                ),
            )
        } else {
            continue;
        };
        return Err(Mistake::in_node(id.0, key, message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three shards in eu, and then a table with these lines.
    fn with_gateway(revision: u32, lines: &str) -> Result<Config, String> {
        let table = |n: usize, lines: &str| {
            format!(
                "[[node]]\nname = 'n{n}'\ndata = 'd'\nclient = 'h{n}:1'\npeer = 'h{n}:2'\n{lines}\n"
            )
        };
        let hosts =
            String::from_iter((0..3).map(|n| table(n, &format!("region = 'eu'\nshards = [{n}]"))));
        let head = format!("cluster = 'c'\nrevision = {revision}\nfounding_shards = 3\n");
        Config::parse(&(head + &hosts + &table(3, lines))).map_err(|it| it.to_string())
    }

    const GATEWAY: &str = "region = 'eu'\nshards = []\ngateway_only = true";

    #[test]
    fn a_gateway_is_a_node_without_a_seat_that_listens_to_two_shards() {
        let config = with_gateway(1, GATEWAY).unwrap();
        assert_eq!((config.node_ids().count(), config.seat_ids().count()), (4, 3));
        assert_eq!(config.clock_sources(NodeId(3)), [ShardId(0), ShardId(1)]);
        let sources = [0, 1, 2].map(|it| config.is_either_clock_source(NodeId(it), NodeId(3)));
        assert_eq!(sources, [true, true, false]);
    }

    #[test]
    fn a_gateway_has_no_shard_no_cluster_address_and_no_region_of_its_own() {
        for (lines, complaint) in [
            (GATEWAY.replace("[]", "[0]"), "hosts nothing"),
            (format!("{GATEWAY}\ncluster = 'h3:4'"), "cluster clients"),
            (GATEWAY.replace("eu", "ap"), "no node in ap"),
        ] {
            assert!(with_gateway(1, &lines).unwrap_err().contains(complaint), "{lines}");
        }
    }

    #[test]
    fn a_gateway_is_removed_by_a_new_revision_and_takes_no_shard_while_it_runs() {
        let old = with_gateway(1, GATEWAY).unwrap();
        let follows = |revision, lines| with_gateway(revision, lines).unwrap().check_follows(&old);
        assert!(follows(1, "region = 'eu'\nshards = []").unwrap_err().contains("raise"));
        assert_eq!(follows(2, "region = 'eu'\nshards = []"), Ok(()));
        assert!(follows(2, "region = 'eu'\nshards = [3]").unwrap_err().contains("only a gateway"));
    }
}
