//! Finds the nodes at which a scheduler's pushes may still be waiting, so that its jobs are not lost yet.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use cluster::NodeId;
use monitor::report::Activity;
use node::http::{SURVEY_TIMEOUT, survey};

use super::shards::Shards;

/// Those of these nodes that are silent, or that cannot write to every shard. A node whose process
/// has ended has closed its connections, so nothing waits there.
pub fn stalled(shards: &Shards, names: &BTreeSet<&str>) -> BTreeSet<String> {
    let config = &shards.config;
    let nodes = config.node_ids().filter(|&it| names.contains(config.holder_name(it)));
    let nodes = Vec::from_iter(nodes);
    let reports = survey(config, &nodes, SURVEY_TIMEOUT).unwrap_or_default();
    let is_stalled = |node: NodeId| match reports.get(node.0) {
        Some(Ok(report)) if report.activity == Activity::Recovering => false,
        Some(Ok(report)) => {
            let is_cut_off = report.gateway.writable_shards < report.gateway.shards;
            report.activity == Activity::Stalled || is_cut_off
        }
        _ => is_silent(shards, node),
    };
    nodes
        .into_iter()
        .filter(|&it| is_stalled(it))
        .map(|it| config.holder_name(it).to_owned())
        .collect()
}

fn is_silent(shards: &Shards, node: NodeId) -> bool {
    let pinged = shards.client_of(node).and_then(|mut client| {
        client.set_timeout(SURVEY_TIMEOUT)?;
        client.call(&["PING"])
    });
    let is_refusal = |it: &io::Error| it.kind() == ErrorKind::ConnectionRefused;
    pinged.is_err_and(|why| !why.chain().filter_map(|it| it.downcast_ref()).any(is_refusal))
}
