//! `waybill add-shards` and `remove-shards`: the next revision of the cluster file.

use std::path::PathBuf;

use anstream::println;
use anyhow::{Result, ensure};
use cluster::{Config, NodeId, ShardId};
use monitor::words;
use node::init;

use crate::fleet::machines;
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
        let (old, running) = init::load_to_revise(&self.config)?;
        let as_written = Config::parse(&Config::read(&self.config)?)?;
        let mut shards = self.shards.resolve(common_data_folder(&as_written))?;
        for member in shards.regions.iter_mut().flat_map(|(_, members)| members) {
            *member = seat_or_host(&running, member)?;
        }
        let new = init::add_shards(&self.config, &old, &running, &shards)?;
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
        let close = || rebalance::close(&running, &self.login.credentials(), &self.shards);
        let new = init::remove_shards(&self.config, &old, &self.shards, close)?;
        println!("Wrote revision {}, which removes {}.", new.revision, words::shards(&self.shards));
        println!("\nSend it to the nodes, with `waybill apply`.");
        describe_leavers(&running, new);
        Ok(())
    }
}

/// A machine goes with its own table, unless it holds a seat that stays.
fn describe_leavers(running: &Config, mut new: Config) {
    let seats = only_in(running, &new);
    new.spares =
        running.spares.iter().filter(|it| new.regions().contains(&&*it.region)).cloned().collect();
    new.seat(&running.holders());
    let staying = machines(&new);
    let stopped = Vec::from_iter(machines(running).into_iter().filter(|it| !staying.contains(it)));
    if !stopped.is_empty() {
        println!("That stops {}, so first take those out of your balancers.", stopped.join(", "));
    }
    for name in seats.into_iter().map(|seat| running.holder_name(seat)) {
        if staying.iter().any(|it| it == name) {
            println!("{name} closes its connections, and becomes a spare.");
        }
    }
}

/// The file gives shards to seats, but an operator names machines.
fn seat_or_host(running: &Config, member: &str) -> Result<String> {
    if let Some(seat) = running.seat_of(member, None) {
        return Ok(running.nodes[seat].name.clone());
    }
    let is_spare = running.spares.iter().any(|it| it.name == member && it.client.host() != member);
    ensure!(!is_spare, "{member} is a spare; name a node that holds a seat, or a new node's host");
    Ok(member.into())
}

fn common_data_folder(config: &Config) -> Option<PathBuf> {
    let folder = config.nodes.first()?.data.parent()?;
    config.nodes.iter().all(|it| it.data == folder.join(&it.name)).then(|| folder.into())
}

fn only_in(config: &Config, other: &Config) -> Vec<NodeId> {
    let is_absent = |id: &NodeId| other.nodes.get(id.0).is_none_or(|node| node.is_removed());
    config.node_ids().filter(is_absent).collect()
}
