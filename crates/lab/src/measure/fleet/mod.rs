//! `waybill measure fleet`: the steps, and the folder that all machines share.

mod machine;
mod results;
mod run;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use toml_edit::{DocumentMut, Table};

use self::machine::{Machine, Start};
use self::run::{Run, Server};
use super::rig::{output_of, waybill};

const ROUND_TRIPS: &str =
    "us-east:us-west=60,us-east:eu=80,us-east:ap=150,us-west:eu=140,us-west:ap=100,eu:ap=150";
const REDIS_PORT: u16 = 7379;

/// Waybill, plain Redis and their load on separate machines, with one node on each
///
/// `plan` runs once, and makes a folder to copy to every machine. Each other step runs on all the
/// machines at once, which is up to you, except for the faults, which run on the machine that is to
/// suffer them. The first machine gathers the results and prints them. docs/internals/benchmarks.md has an example.
///
/// The folder holds every key and password, and anyone may read or change the results, so this is
/// for benchmarks only.
#[derive(clap::Args)]
pub struct Fleet {
    #[command(flatten)]
    options: Options,
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Args)]
struct Options {
    /// The folder that `plan` makes
    #[arg(long, default_value = "site")]
    site: PathBuf,
    /// This machine, as `plan` was told [default: its host name]
    #[arg(long)]
    host: Option<String>,
    /// For this machine's logs and results
    #[arg(long, default_value = "fleet")]
    work: PathBuf,
    /// For this machine's node
    #[arg(long, default_value = "fleet/data")]
    data: PathBuf,
    /// Keys for each machine. The default makes a shard 5 GB
    #[arg(long, default_value_t = 166_667)]
    keys: usize,
    /// Make every key a 100-byte string
    #[arg(long)]
    small_keys: bool,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Make the site's folder
    Plan {
        /// A file with a "region host" line for each machine, or "region host gateway" for one that is only a gateway
        hosts: PathBuf,
        /// With TLS and passwords, which Redis does not get
        #[arg(long)]
        tls: bool,
    },
    Start(Start),
    /// Write the keys
    Preload {
        #[arg(required = true)]
        servers: Vec<Server>,
    },
    Run(Run),
    /// Print when a run's measurement begins, for timing its faults
    Begins {
        name: String,
    },
    /// Print the results of a run again, on the first machine
    Show {
        name: String,
    },
    /// Print what clients saw in stretches of a run, on the first machine
    Phases {
        /// As `run` printed it
        name: String,
        /// Seconds, and a region to leave out
        #[arg(required = true, value_name = "FROM-TO[:REGION]")]
        phases: Vec<String>,
    },
    /// Kill this machine's node
    Kill {
        /// And empty its disk
        #[arg(long)]
        wipe: bool,
    },
    /// Stop this machine's node for 150 ms in every 200
    Stutter {
        seconds: f64,
    },
    /// Run `waybill ARGS` with the nodes and a login
    Admin {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        args: Vec<String>,
    },
}

/// An entry of `nodes.json` whose host name is not yet resolved.
#[derive(Clone, Serialize, Deserialize)]
struct Member {
    name: String,
    region: String,
    addr: String,
    http: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    cluster_addr: Option<String>,
    #[serde(default)]
    gateway_only: bool,
}

impl Member {
    fn of(table: &Table) -> Option<Member> {
        let text = |key| Some(table.get(key)?.as_str()?.to_owned());
        let (name, region, addr) = (text("name")?, text("region")?, text("client")?);
        let gateway_only = table.contains_key("gateway_only");
        Some(Member {
            name,
            region,
            addr,
            http: text("http")?,
            cluster_addr: text("cluster"),
            gateway_only,
        })
    }

    fn host(&self) -> &str {
        self.addr.rsplit_once(':').map_or("", |(host, _)| host)
    }
}

impl Fleet {
    pub(super) fn run(self) -> Result<()> {
        let machine = || Machine::new(&self.options);
        match &self.step {
            Step::Plan { hosts, tls } => self.options.plan(&fs::read_to_string(hosts)?, *tls),
            Step::Start(start) => machine()?.start(start),
            Step::Preload { .. } | Step::Run(_) if machine()?.node().gateway_only => Ok(()),
            Step::Preload { servers } => run::preload(&machine()?, servers),
            Step::Run(run) => run.run(&machine()?),
            Step::Begins { name } => run::print_beginning(&machine()?, name),
            Step::Show { name } => results::show(&machine()?.results(), name),
            Step::Phases { name, phases } => results::phases(&machine()?.results(), name, phases),
            Step::Kill { wipe } => machine()?.kill(*wipe),
            Step::Stutter { seconds } => machine()?.stutter(*seconds),
            Step::Admin { args } => {
                let status = machine()?.client(args, Server::Waybill)?.status()?;
                std::process::exit(status.code().unwrap_or(1))
            }
        }
    }
}

impl Options {
    fn plan(&self, hosts: &str, tls: bool) -> Result<()> {
        let mut lists: Vec<(String, Vec<&str>)> = Vec::new();
        for line in hosts.lines().filter(|it| !it.trim().is_empty()) {
            let (option, host) = match Vec::from_iter(line.split_whitespace())[..] {
                [region, host] => (format!("--region={region}"), host),
                [region, host, "gateway"] => (format!("--gateways={region}"), host),
                _ => anyhow::bail!("\"{line}\" is not a region and a host"),
            };
            match lists.iter_mut().find(|(known, _)| *known == option) {
                Some((_, hosts)) => hosts.push(host),
                None => lists.push((option, vec![host])),
            }
        }
        let mut init = waybill()?;
        init.args(["init", "--data=data", "--client-name=fleet", "--rtt", ROUND_TRIPS]);
        init.args(lists.iter().map(|(option, hosts)| format!("{option}={}", hosts.join(","))));
        let printed = output_of(init.arg("--dir").arg(&self.site))?;
        let path = self.site.join("cluster.toml");
        let mut config: DocumentMut = fs::read_to_string(&path)?.parse()?;
        if tls {
            let words = Vec::from_iter(printed.split_whitespace());
            let row = words.windows(3).find(|row| row[..2] == ["admin", "admin"]);
            fs::write(self.site.join("password"), row.context("init printed no password")?[2])?;
        } else {
            config.remove("user");
            config["security"] = toml_edit::table();
            config["security"]["trust_everyone_on_the_network"] = toml_edit::value(true);
            fs::remove_dir_all(self.site.join("certs"))?;
        }
        fs::write(path, config.to_string())?;
        let tables = config["node"].as_array_of_tables().into_iter().flatten();
        let nodes: Vec<_> =
            tables.map(Member::of).collect::<Option<_>>().context("a node lacks an address")?;
        let redis = nodes.iter().filter(|it| !it.gateway_only).map(|node| Member {
            addr: format!("{}:{REDIS_PORT}", node.host()),
            cluster_addr: None,
            ..node.clone()
        });
        for (server, list) in [(Server::Redis, redis.collect()), (Server::Waybill, nodes)] {
            fs::write(self.site.join(server.list()), serde_json::to_vec(&list)?)?;
        }
        Ok(())
    }
}
