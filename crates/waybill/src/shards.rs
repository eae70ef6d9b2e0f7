//! `waybill add-shards` and `remove-shards`: the next revision of the cluster file.

use std::path::PathBuf;

use anstream::println;
use anyhow::{Result, ensure};
use cluster::{Config, NodeId, ShardId};
use monitor::words;
use node::http::{SURVEY_TIMEOUT, survey};
use node::init;

use crate::init::ShardArgs;

#[derive(clap::Args)]
#[command(
    after_help = "In --region, a node's name in place of a host puts the shard on that node."
)]
pub struct Add {
    /// The cluster file, which is changed. Its certificate folder must hold ca.key
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    shards: ShardArgs,
}

#[derive(clap::Args)]
pub struct Remove {
    /// The cluster file, which is changed
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Shards that `waybill rebalance --drain` has emptied
    #[arg(value_name = "SHARD,...", value_delimiter = ',', required = true)]
    shards: Vec<ShardId>,
}

impl Add {
    pub fn run(self) -> Result<()> {
        let old = Config::load(&self.config)?;
        let new = init::add_shards(&self.config, &old, &self.shards.resolve()?)?;
        let added = Vec::from_iter(new.shard_ids().filter(|&shard| !old.has_shard(shard)));
        println!("Wrote revision {}, which adds {}.", new.revision, words::shards(&added));
        println!("\nCopy it to every host, and reload the nodes that run (SIGHUP).");
        let joining = only_in(&new, &old);
        if !joining.is_empty() {
            let names = words::nodes(&new, &joining);
            println!("Then form and start {names}, as the nodes of a new cluster are.");
        }
        println!("Then move slots to the new shards, with `waybill rebalance`.");
        Ok(())
    }
}

impl Remove {
    pub fn run(self) -> Result<()> {
        let old = Config::load(&self.config)?;
        check_drained(&old, &self.shards)?;
        let new = init::remove_shards(&self.config, &old, &self.shards)?;
        println!("Wrote revision {}, which removes {}.", new.revision, words::shards(&self.shards));
        println!("\nCopy it to every host, and reload the nodes that stay (SIGHUP).");
        let leaving = only_in(&old, &new);
        if !leaving.is_empty() {
            let names = words::nodes(&old, &leaving);
            println!("Then take {names} out of your balancers, and stop them.");
        }
        Ok(())
    }
}

/// Every replica that runs must agree. One that is behind needs its peers in order to catch up, and
/// until then its node would refuse the revision.
fn check_drained(config: &Config, shards: &[ShardId]) -> Result<()> {
    node::raise_file_limit();
    let hosts = Vec::from_iter(shards.iter().flat_map(|&shard| config.hosts(shard)).copied());
    let answers = survey(config, &hosts, SURVEY_TIMEOUT)?;
    for &shard in shards {
        ensure!(config.has_shard(shard), "the cluster file has no shard {shard}");
        let hosts = config.hosts(shard);
        let replicas = hosts.iter().filter_map(|&node| answers[node].as_ref().ok()?.replica(shard));
        let drained = Vec::from_iter(replicas.map(|replica| replica.is_drained));
        ensure!(
            2 * drained.len() > hosts.len(),
            "too few replicas of shard {shard} answer to tell that it is empty; see `waybill status`"
        );
        ensure!(
            !drained.contains(&false),
            "shard {shard} is not empty on all its nodes; run `waybill rebalance --drain {shard}`"
        );
    }
    Ok(())
}

fn only_in(config: &Config, other: &Config) -> Vec<NodeId> {
    let is_absent = |id: &NodeId| other.nodes.get(id.0).is_none_or(|node| node.is_removed());
    config.node_ids().filter(is_absent).collect()
}
