//! How one revision of the cluster file may differ from the one before.
//!
//! Nodes take up a revision one by one, so two nodes with different files must still mean the same
//! thing by every number that both know. So a number is never given to another node or shard, and
//! a shard keeps its hosts for life. A revision can only add and remove, and give a shard of four a log-only fifth.

use crate::{Config, ShardId};

impl Config {
    /// Whether both files have the same nodes, in the same order and regions, with the same shards.
    pub fn has_same_placement(&self, other: &Config) -> bool {
        let nodes = |config: &Config| {
            Vec::from_iter(
                config.nodes.iter().map(|it| (it.name.clone(), it.region.clone(), it.log_only)),
            )
        };
        nodes(self) == nodes(other)
            && self.hosts == other.hosts
            && self.gateway_only_ids().eq(other.gateway_only_ids())
            && self.founding_shards() == other.founding_shards()
    }

    /// Says why a node that runs on `old` cannot go on with this file, if it cannot.
    pub fn check_follows(&self, old: &Config) -> Result<(), String> {
        if self.cluster != old.cluster {
            return Err(format!("it is for cluster {}, not {}", self.cluster, old.cluster));
        }
        if self.revision < old.revision {
            return Err(format!(
                "it is revision {}, and {} is in use",
                self.revision, old.revision
            ));
        }
        if self.revision == old.revision && !self.has_same_placement(old) {
            return Err("its nodes or shards differ from those in use; raise `revision`".into());
        }
        if self.founding_shards() != old.founding_shards() {
            return Err(format!("`founding_shards` must stay {}", old.founding_shards()));
        }
        // A shard that is added could then stop nodes that run an earlier release.
        if self.least_level > old.least_level {
            return Err("`least_level` cannot be raised; run `waybill upgrade --finish`".into());
        }
        for (old, new) in old.nodes.iter().zip(&self.nodes) {
            if old.gateway_only != new.gateway_only && !old.is_removed() && !new.is_removed() {
                return Err(format!(
                    "{} cannot become or cease to be only a gateway; add another node",
                    old.name
                ));
            }
        }
        for (position, node) in old.nodes.iter().enumerate() {
            let same = self.nodes.get(position);
            if same.is_none_or(|it| (&it.name, &it.region) != (&node.name, &node.region)) {
                return Err(format!(
                    "the table of {} has been moved, changed or deleted; add nodes at the end, and \
                     remove one by giving it `shards = []`",
                    node.name
                ));
            }
            if same.is_some_and(|it| it.log_only != node.log_only) {
                return Err(format!("`log_only` of {} cannot change; add another node", node.name));
            }
        }
        ShardId::all(old.hosts.len()).try_for_each(|shard| match self.hosts.get(shard.0) {
            None => Err(format!("shard {shard} is missing; list it in `removed_shards`")),
            Some(hosts) if hosts.is_empty() || *hosts == old.hosts[shard] => Ok(()),
            Some(_) if self.full_hosts(shard) == old.hosts[shard] => Ok(()),
            Some(_) if old.hosts[shard].is_empty() => {
                Err(format!("shard {shard} was removed, and its number cannot be used again"))
            }
            Some(_) => Err(format!(
                "the hosts of shard {shard} cannot change; add a shard with the hosts that you \
                 want, and move the slots to it"
            )),
        })
    }
}
