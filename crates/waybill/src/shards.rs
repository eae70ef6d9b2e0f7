//! `waybill add-shards` and `remove-shards`: the next revision of the cluster file.

use std::path::PathBuf;

use anstream::println;
use anyhow::{Result, ensure};
use cluster::{Config, NodeId, ShardId};
use monitor::words;
use node::init;

use crate::init::ShardArgs;
use crate::login::LoginArgs;
use crate::rebalance;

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
    /// Shards that `waybill rebalance --drain` has emptied. They are closed for good
    #[arg(value_name = "SHARD,...", value_delimiter = ',', required = true)]
    shards: Vec<ShardId>,
    #[command(flatten)]
    login: LoginArgs,
}

impl Add {
    pub fn run(self) -> Result<()> {
        let (old, _) = init::load_to_revise(&self.config)?;
        let new = init::add_shards(&self.config, &old, &self.shards.resolve()?)?;
        let added = Vec::from_iter(new.shard_ids().filter(|&shard| !old.has_shard(shard)));
        println!("Wrote revision {}, which adds {}.", new.revision, words::shards(&added));
        println!("\nSend it to the nodes that run, with `waybill apply`.");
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
        let (old, running) = init::load_to_revise(&self.config)?;
        let is_staying = |shard| !self.shards.contains(&shard);
        ensure!(old.shard_ids().any(is_staying), "a cluster needs at least one shard");
        rebalance::close(&running, &self.login.credentials(), &self.shards)?;
        let new = init::remove_shards(&self.config, &old, &self.shards)?;
        println!("Wrote revision {}, which removes {}.", new.revision, words::shards(&self.shards));
        println!("\nSend it to the nodes, with `waybill apply`.");
        let leaving = only_in(&old, &new);
        if !leaving.is_empty() {
            let names = words::nodes(&running, &leaving);
            println!("That stops {names}, so first take those out of your balancers.");
        }
        Ok(())
    }
}

fn only_in(config: &Config, other: &Config) -> Vec<NodeId> {
    let is_absent = |id: &NodeId| other.nodes.get(id.0).is_none_or(|node| node.is_removed());
    config.node_ids().filter(is_absent).collect()
}
