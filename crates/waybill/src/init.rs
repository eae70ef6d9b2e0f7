//! `waybill init`, `certify` and `hash-password`: the files that a real cluster starts from.

use std::io::{self, IsTerminal};
use std::path::PathBuf;

use anstream::{eprintln, println};
use anyhow::{Context, Result};
use node::certificates;
use node::init::{self, Login, NewShards, Plan};

use crate::round_trips::RoundTripArgs;

pub const USUAL_DATA: &str = "/var/lib/waybill";

#[derive(clap::Args)]
pub struct Init {
    /// The folder to write cluster.toml and certs/ into
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The cluster's name. A random suffix is added, so that no two clusters share an id
    #[arg(long, value_name = "NAME", default_value = "waybill")]
    cluster: String,
    #[command(flatten)]
    shards: ShardArgs,
    /// A region and the hosts of its spares, which take the seats of nodes that die
    #[arg(long, value_name = "REGION=HOST,HOST,...", value_parser = region, alias = "spare")]
    spares: Vec<(String, Vec<String>)>,
    /// A region and the hosts of its nodes that are only gateways. In a large cluster, put the plain address on a few of these
    #[arg(long, value_name = "REGION=HOST,HOST,...", value_parser = region, alias = "gateway")]
    gateways: Vec<(String, Vec<String>)>,
    /// Another name by which clients reach the nodes, such as a balancer's
    #[arg(long, value_name = "HOST")]
    client_name: Vec<String>,
    /// Give the HTTP port a password, in certs/http.password
    #[arg(long)]
    http_login: bool,
    /// A pattern for the keys that may be evicted when memory is full, such as 'cache:*'; may be repeated
    #[arg(long, value_name = "PATTERN", value_parser = cache_pattern)]
    cache_keys: Vec<String>,
}

/// Where new shards go.
#[derive(clap::Args)]
pub struct ShardArgs {
    /// A region and its hosts, once for each region. A host that is named twice gets two nodes
    #[arg(long, value_name = "NAME=HOST,HOST,...", required = true, value_parser = region)]
    region: Vec<(String, Vec<String>)>,
    /// A fifth region and its hosts, for voters that keep only the log. One host can serve all shards
    #[arg(long, value_name = "NAME=HOST,...", value_parser = region)]
    log_only: Option<(String, Vec<String>)>,
    /// By default one for each host of the largest region
    #[arg(long, value_name = "N")]
    shards: Option<usize>,
    /// Or so many for each such host. A node of eight cores has the threads for two or three busy shards
    #[arg(long, value_name = "N", conflicts_with = "shards", value_parser = clap::value_parser!(u8).range(1..))]
    shards_per_node: Option<u8>,
    #[command(flatten)]
    rtt: RoundTripArgs,
    /// The client port. The next three are for other nodes, for HTTP and for cluster clients
    #[arg(long, default_value_t = 6379)]
    port: u16,
    /// Each node keeps its data in a folder of its own name under this one. By default that is
    /// /var/lib/waybill, or wherever all the nodes so far have theirs
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Certify {
    /// The cluster file, whose certificate folder must hold ca.key
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The node to issue it for
    #[arg(long, value_name = "NODE", required_unless_present = "user", conflicts_with = "user")]
    name: Option<String>,
    /// Or the user, who must have certificate_login = true
    #[arg(long)]
    user: Option<String>,
    /// How long it lasts
    #[arg(long, default_value_t = certificates::USUAL_DAYS)]
    days: u16,
}

pub fn region(text: &str) -> Result<(String, Vec<String>)> {
    let (name, hosts) = text.split_once('=').context("write it as eu=10.1.0.5,10.1.0.6")?;
    Ok((name.into(), hosts.split(',').map(String::from).collect()))
}

/// A key may have a comma, so this only warns.
pub fn cache_pattern(text: &str) -> Result<String> {
    if text.contains(',') {
        eprintln!(
            "warning: '{text}' is one pattern, for keys with a comma. For several, repeat --cache-keys."
        );
    }
    Ok(text.into())
}

impl ShardArgs {
    pub fn resolve(self, usual_data: Option<PathBuf>) -> Result<NewShards> {
        let ShardArgs { region, log_only, shards, shards_per_node, rtt, port, data } = self;
        let hosts = region.iter().map(|(_, hosts)| hosts.len()).max().unwrap_or(0);
        let shards = shards.or(shards_per_node.map(|it| usize::from(it) * hosts));
        let names = Vec::from_iter(region.iter().chain(&log_only).map(|(name, _)| name.as_str()));
        let links = rtt.among(&names)?.into_iter();
        let round_trips =
            links.map(|([a, b], ms)| (names[a].into(), names[b].into(), ms)).collect();
        let data = data.or(usual_data).unwrap_or(USUAL_DATA.into());
        Ok(NewShards { regions: region, log_only, count: shards, round_trips, port, data })
    }
}

impl Init {
    pub fn run(self) -> Result<()> {
        let shards = self.shards.resolve(None)?;
        let plan = Plan {
            cluster: self.cluster,
            shards,
            spares: self.spares,
            gateways: self.gateways,
            client_names: self.client_name,
            http_login: self.http_login,
            cache_keys: self.cache_keys,
        };
        let (config, logins) = init::write(&plan, &self.dir)?;
        let (nodes, shards, dir) = (config.nodes.len(), config.shard_count(), self.dir.display());
        println!("Wrote {dir}/cluster.toml and {dir}/certs/: {nodes} nodes, {shards} shard(s).");
        println!("{}", config.resilience());
        println!("\nThese passwords are stored nowhere, so keep them now:");
        for Login { name, role, password } in logins {
            println!("  {name:<8}{role:<12}{password}");
        }
        println!("\nGive each host cluster.toml, certs/ca.pem, and its own NODE.pem and NODE.key.");
        if plan.http_login {
            println!("Each host needs {} too, as does your monitoring.", init::HTTP_PASSWORD_FILE);
        }
        println!("Keep certs/ca.key off the hosts. Then on each, for example on the first:");
        let name = &config.nodes[0].name;
        println!("  waybill form --config cluster.toml --name {name}    # once, for a new cluster");
        println!("  waybill node --config cluster.toml --name {name}");
        if config.gateway_only_ids().next().is_some() {
            println!("A node that is only a gateway needs only the second of these.");
        }
        if !config.spares.is_empty() {
            println!("A spare needs only the second of these.");
        }
        Ok(())
    }
}

impl Certify {
    pub fn run(self) -> Result<()> {
        let config = cluster::Config::load(&self.config)?;
        if let Some(name) = &self.name {
            let unknown = || cluster::Error::NoSuchNode(name.clone());
            let listed_in = |config: &cluster::Config| config.listed(name).map(|it| it.0);
            // Only the running cluster knows of a spare that has joined with a token.
            let node = match listed_in(&config) {
                Some(node) => node,
                None => {
                    let running =
                        node::news::locate_named(&self.config, None, std::slice::from_ref(name))?;
                    let node = listed_in(&running).ok_or_else(unknown)?;
                    certificates::check_hosts(&config, &node)?;
                    node
                }
            };
            certificates::issue_to(&config, &node, self.days)?;
            println!("Wrote {name}.pem and {name}.key.");
        } else if let Some(user) = &self.user {
            certificates::issue_for_user(&config, user, self.days)?;
            println!("Wrote {user}.user.pem and {user}.user.key.");
        }
        Ok(())
    }
}

/// The password comes on standard input, so that it shows in no process list or shell history.
pub fn hash_password() -> Result<()> {
    let password = match io::stdin().is_terminal() {
        true => rpassword::prompt_password("Password: ")?,
        false => io::stdin().lines().next().transpose()?.unwrap_or_default(),
    };
    println!("{}", node::hash_password(password.trim_start_matches('\u{feff}').as_bytes())?);
    Ok(())
}
