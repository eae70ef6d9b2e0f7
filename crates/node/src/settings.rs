//! What a node's settings need from its machine: the files, and its share of the cores.

use std::path::Path;
use std::{env, thread};

use anyhow::Result;
use cluster::{Config, NodeId};
use host::Settings;

use crate::Level;
use crate::net::hello::Identity;
use crate::net::tls::ClientTls;

/// Reads a cluster file, and refuses one that every node would refuse.
pub fn load_cluster_file(path: &Path) -> Result<Config> {
    Ok(crate::news::OwnFile::read(path)?.config)
}

/// Reads and checks all else that a node starts with. For a reload, `running` is what it has so far.
pub fn load(
    config: Config,
    name: &str,
    running: Option<&Identity>,
) -> Result<(Identity, Option<ClientTls>)> {
    for setting in &config.ignored_settings {
        tracing::warn!(setting, "this release lacks a setting of the cluster file, and ignores it");
    }
    let mut identity = Identity::of(config, name)?;
    identity.me = running.map_or(identity.me, |running| running.me);
    let client_tls = ClientTls::load(&identity.config, name)?;
    // A node that is alone has nobody to refuse it.
    if let Some(tls) = identity.tls.as_ref().filter(|_| identity.config.nodes.len() > 1) {
        let before = running.and_then(|running| running.tls.as_ref());
        tls.check_acceptable(before, identity.config.certified_name_of(name))?;
    }
    Ok((identity, client_tls))
}

pub fn of(config: &Config, me: NodeId) -> Settings<'_> {
    Settings::new(config, me, cores()).on_machine_of(all_cores())
}

/// `WAYBILL_CORES` tells a node its share of a machine that it does not have to itself.
pub fn cores() -> f64 {
    let share = env::var("WAYBILL_CORES").ok().and_then(|cores| cores.parse().ok());
    share.filter(|&share| share >= 0.001).unwrap_or_else(all_cores)
}

/// The level of this program. Tests can have a debug build pass for the next release, which computes the same.
pub fn level() -> Level {
    let is_later = cfg!(debug_assertions) && env::var_os("WAYBILL_PLAYS_LATER_RELEASE").is_some();
    Level(Level::OF_THIS_BUILD.0 + u32::from(is_later))
}

fn all_cores() -> f64 {
    thread::available_parallelism().map_or(1, usize::from) as f64
}
