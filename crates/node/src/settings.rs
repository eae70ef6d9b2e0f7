//! What a node's settings need from its machine: the files, and its share of the cores.

use std::path::Path;
use std::{env, thread};

use anyhow::Result;
use cluster::{Config, NodeId};
use host::Settings;

use crate::net::hello::Identity;
use crate::net::tls::ClientTls;

pub fn load(path: &Path, name: &str) -> Result<(Identity, Option<ClientTls>)> {
    let config = Config::load(path)?;
    let me = config.node_id(name)?;
    let client_tls = ClientTls::load(&config, me)?;
    Ok((Identity::new(config, me)?, client_tls))
}

pub fn of(config: &Config, me: NodeId) -> Settings<'_> {
    Settings::new(config, me, cores())
}

/// `WAYBILL_CORES` tells a node its share of a machine that it does not have to itself.
pub fn cores() -> f64 {
    let share = env::var("WAYBILL_CORES").ok().and_then(|cores| cores.parse().ok());
    let all = || thread::available_parallelism().map_or(1, usize::from) as f64;
    share.filter(|&share| share >= 0.001).unwrap_or_else(all)
}
