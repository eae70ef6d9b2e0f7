//! The options with which a subcommand logs in to a node, as a client would.

use std::ffi::OsStr;
use std::path::PathBuf;

use cluster::{Config, NodeId};
use node::redis_client::Credentials;

use crate::status::ClusterFile;

#[derive(clap::Args)]
pub struct LoginArgs {
    /// The user to log in as, if the cluster has users
    #[arg(long, default_value = "default")]
    user: String,
    /// That user's password
    #[arg(long, env = "WAYBILL_PASSWORD", hide_env_values = true)]
    password: Option<String>,
    /// A user's certificate, in place of a name and a password
    #[arg(long, value_name = "FILE", requires = "key")]
    cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", requires = "cert")]
    key: Option<PathBuf>,
    /// The authority of the nodes' NODE.client.pem certificates, if they have such
    #[arg(long, value_name = "FILE")]
    cacert: Option<PathBuf>,
}

impl LoginArgs {
    /// The cluster as it is now, however old the file, and the login for [`node::redis_client::connect`].
    pub fn locate(&self, file: &ClusterFile) -> anyhow::Result<(Config, Credentials)> {
        self.locate_named(file, &[])
    }

    /// The same, for a subcommand that was given these names of machines or regions.
    pub fn locate_named(
        &self,
        file: &ClusterFile,
        names: &[String],
    ) -> anyhow::Result<(Config, Credentials)> {
        let credentials = self.credentials();
        Ok((node::news::locate_named(&file.path(), Some(&credentials), names)?, credentials))
    }

    pub fn credentials(&self) -> Credentials {
        let login = self.password.clone().map(|password| (self.user.clone(), password));
        let certificate = self.cert.clone().zip(self.key.clone());
        Credentials { login, certificate, authority: self.cacert.clone() }
    }

    /// `waybill history` takes this for the name of a key in the cluster.
    pub fn key_without_certificate(&self) -> Option<&OsStr> {
        self.key.as_ref().filter(|_| self.cert.is_none()).map(|key| key.as_os_str())
    }
}

/// The node of this name, or else two of each region, taking the regions in turn. Any node can answer for all shards.
pub fn nodes_to_try(config: &Config, name: Option<&str>) -> anyhow::Result<Vec<NodeId>> {
    if let Some(name) = name {
        return Ok(vec![config.seat_of(name, None).map_or_else(|| config.node_id(name), Ok)?]);
    }
    let nth_of = |region: &str, nth| {
        config.node_ids().filter(|&node| config.nodes[node].region == region).nth(nth)
    };
    let regions = config.regions();
    Ok((0..2)
        .flat_map(|nth| regions.iter().filter_map(move |region| nth_of(region, nth)))
        .collect())
}
