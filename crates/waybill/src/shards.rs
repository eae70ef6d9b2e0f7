//! `waybill add-shards`, `add-log-only` and `remove-shards`: the next revision of the cluster file.

use std::path::PathBuf;

use anstream::println;
use anyhow::{Result, ensure};
use cluster::{Config, Node, NodeId, REPLICAS_MAX, ShardId};
use monitor::words;
use node::init::{self, NewShards};

use crate::fleet::machines;
use crate::init::{ShardArgs, USUAL_DATA, region};
use crate::login::LoginArgs;
use crate::rebalance;
use crate::round_trips::RoundTripArgs;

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
pub struct AddLogOnly {
    /// The cluster file, which is changed. Its certificate folder must hold ca.key
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A region that has no full replicas, and its hosts. One host can serve all shards
    #[arg(long, value_name = "NAME=HOST,...", value_parser = region)]
    region: (String, Vec<String>),
    #[command(flatten)]
    rtt: RoundTripArgs,
    /// The client port. The next three are for other nodes, for HTTP and for cluster clients
    #[arg(long, default_value_t = 6379)]
    port: u16,
    /// Each node keeps its log in a folder of its own name under this one [default: as for add-shards]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Remove {
    /// The cluster file, which is changed
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Shards that `waybill rebalance --drain` has emptied. They are closed for good
    #[arg(value_name = "SHARD,...", value_delimiter = ',', required = true)]
    shards: Vec<ShardId>,
    /// Remove a closed shard though its history cannot be copied, since its nodes are gone for good
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    login: LoginArgs,
}

impl Add {
    pub fn run(self) -> Result<()> {
        let (old, running) = init::load_to_revise(&self.config)?;
        let as_written = Config::parse(&Config::read(&self.config)?)?;
        let mut shards = self.shards.resolve(common_data_folder(&as_written))?;
        name_seats(&running, &mut shards)?;
        if shards.log_only.is_none() && shards.regions.len() == REPLICAS_MAX - 1 {
            shards.log_only = least_busy_log_only(&old, &shards);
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

impl AddLogOnly {
    pub fn run(self) -> Result<()> {
        let (old, running) = init::load_to_revise(&self.config)?;
        let as_written = Config::parse(&Config::read(&self.config)?)?;
        let mut names = old.regions();
        names.retain(|&it| it != self.region.0);
        names.push(&self.region.0);
        // The links among the other regions keep what the file says.
        let links = self.rtt.among(&names)?.into_iter().filter(|([_, b], _)| b + 1 == names.len());
        let mut fifth = NewShards {
            regions: Vec::new(),
            round_trips: links.map(|([a, b], ms)| (names[a].into(), names[b].into(), ms)).collect(),
            log_only: Some(self.region),
            count: None,
            port: self.port,
            data: self.data.or(common_data_folder(&as_written)).unwrap_or(USUAL_DATA.into()),
        };
        name_seats(&running, &mut fifth)?;
        let new = init::add_log_only(&self.config, &old, &running, &fifth)?;
        let gaining = Vec::from_iter(new.shard_ids().filter(|&it| old.hosts(it) != new.hosts(it)));
        println!(
            "Wrote revision {}, which adds a log-only voter to {}.",
            new.revision,
            words::shards(&gaining)
        );
        println!("{}", new.resilience());
        println!("\nSend it to the nodes that run, with `waybill apply`.");
        let joining = only_in(&new, &old);
        if !joining.is_empty() {
            println!("Then start {}, with no `waybill form`.", words::nodes(&new, &joining));
        }
        Ok(())
    }
}

impl Remove {
    pub fn run(self) -> Result<()> {
        let (old, running) = init::load_to_revise(&self.config)?;
        let is_staying = |shard| !self.shards.contains(&shard);
        ensure!(old.shard_ids().any(is_staying), "a cluster needs at least one shard");
        let credentials = self.login.credentials();
        let close = || rebalance::close(&running, &credentials, &self.shards, self.accept_loss);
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

fn name_seats(running: &Config, shards: &mut NewShards) -> Result<()> {
    let regions = shards.regions.iter_mut().chain(&mut shards.log_only);
    for member in regions.flat_map(|(_, members)| members) {
        *member = seat_or_host(running, member)?;
    }
    Ok(())
}

/// New shards should survive all that the others do, so they get log-only replicas on the nodes that have some.
fn least_busy_log_only(config: &Config, new: &NewShards) -> Option<(String, Vec<String>)> {
    let is_apart = |it: &&Node| new.regions.iter().all(|(region, _)| *region != it.region);
    let nodes = config.node_ids().map(|it| &config.nodes[it]).filter(|it| it.log_only);
    let mut nodes = Vec::from_iter(nodes.filter(is_apart));
    nodes.sort_by_key(|it| it.shards.len());
    let region = nodes.first()?.region.clone();
    let names = nodes.iter().filter(|it| it.region == region).map(|it| it.name.clone());
    Some((region.clone(), names.take(new.count()).collect()))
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
