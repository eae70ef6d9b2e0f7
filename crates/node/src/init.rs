//! `waybill init`: from a list of regions and hosts to a cluster file, certificates and passwords.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cluster::{Config, REPLICAS_MAX};

use crate::{certificates, hash_password};

pub struct Plan {
    pub cluster: String,
    /// Each region's name and hosts.
    pub regions: Vec<(String, Vec<String>)>,
    /// The number of shards. By default it is the number of hosts in the largest region.
    pub shards: Option<usize>,
    /// Pairs of regions, each with its RTT in milliseconds.
    pub round_trips: Vec<(String, String, u32)>,
    /// The client port. The next three are for peers, HTTP and cluster clients.
    pub port: u16,
    pub data: PathBuf,
    /// More names for each certificate, such as a balancer's.
    pub client_names: Vec<String>,
}

impl Plan {
    fn hosts_max(&self) -> usize {
        self.regions.iter().map(|(_, hosts)| hosts.len()).max().unwrap_or(0)
    }

    fn shard_count(&self) -> usize {
        self.shards.unwrap_or(self.hosts_max())
    }
}

/// A first user. Its password is stored nowhere.
pub struct Login {
    pub name: &'static str,
    pub role: &'static str,
    pub password: String,
}

/// Writes `cluster.toml` and `certs/` into `folder`.
pub fn write(plan: &Plan, folder: &Path) -> Result<(Config, Vec<Login>)> {
    let path = folder.join("cluster.toml");
    ensure!(!path.exists(), "{} already exists; name another folder", path.display());
    let logins = [("admin", "admin"), ("app", "read-write"), ("viewer", "read-only")];
    let logins = logins.map(|(name, role)| Login {
        name,
        role,
        password: format!("{:032x}", rand::random::<u128>()),
    });
    let text = render(plan, &logins)?;
    let mut config = Config::parse(&text).context("these arguments make no valid cluster")?;
    config.security.certificates = Some(folder.join("certs"));
    certificates::create(&config)?;
    fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
    Ok((Config::load(&path)?, logins.into()))
}

fn render(plan: &Plan, logins: &[Login]) -> Result<String> {
    let mut text = format!(
        "# The same file on every node. Never reorder or delete [[node]] tables.\n\
         cluster = {:?}\nrevision = 1\nfounding_shards = {}\n\n\
         [security]\ncertificates = \"certs\"\nclient_tls = true\n",
        format!("{}-{:08x}", plan.cluster, rand::random::<u32>()),
        plan.shard_count()
    );
    if !plan.client_names.is_empty() {
        writeln!(text, "client_names = {:?}", plan.client_names)?;
    }
    for Login { name, role, password } in logins {
        let hash = hash_password(password.as_bytes())?;
        writeln!(text, "\n[[user]]\nname = {name:?}\nrole = {role:?}\npassword_hash = {hash:?}")?;
    }
    if !plan.round_trips.is_empty() {
        writeln!(text, "\n[round_trips]")?;
    }
    for (from, to, ms) in &plan.round_trips {
        writeln!(text, "{from:?}.{to:?} = {ms}")?;
    }
    render_nodes(plan, &mut text)?;
    Ok(text)
}

/// Writes the `[[node]]` tables. Each region's hosts take the shards in turn, so that a region has
/// one replica of every shard.
fn render_nodes(plan: &Plan, text: &mut String) -> Result<()> {
    let regions = &plan.regions;
    ensure!((1..=REPLICAS_MAX).contains(&regions.len()), "name 1 to {REPLICAS_MAX} regions");
    let (hosts_max, shards) = (plan.hosts_max(), plan.shard_count());
    ensure!(shards >= hosts_max, "some hosts would get no shard; use {hosts_max} shards or more");
    let mut placed: Vec<(&str, &str)> = Vec::new();
    for (region, hosts) in regions {
        let is_repeated = placed.iter().any(|(other, _)| other == region);
        ensure!(!is_repeated, "region {region} is named twice; list all its hosts at once");
        ensure!(!hosts.is_empty(), "region {region} has no hosts");
        for (index, host) in hosts.iter().enumerate() {
            if let Some((other, _)) = placed.iter().find(|(r, h)| h == host && r != region) {
                bail!("{host} is in both {other} and {region}; a host is in one region");
            }
            // A host that is named again gets another node, on the next four ports.
            let earlier = placed.iter().filter(|(_, other)| other == host).count();
            placed.push((region, host));
            let port = usize::from(plan.port) + 4 * earlier;
            let host = if host.contains(':') { format!("[{host}]") } else { host.clone() };
            let [client, peer, http, cluster] =
                [0, 1, 2, 3].map(|step| format!("{host}:{}", port + step));
            let name = format!("{region}-{index}");
            let hosted: Vec<usize> = (index..shards).step_by(hosts.len()).collect();
            writeln!(
                text,
                "\n[[node]]\nname = {name:?}\nregion = {region:?}\nclient = {client:?}\n\
                 cluster = {cluster:?}\npeer = {peer:?}\nhttp = {http:?}\ndata = {:?}\nshards = {hosted:?}",
                plan.data.join(&name)
            )?;
        }
    }
    Ok(())
}
