//! Finds the nodes at which a scheduler's pushes may still be waiting, so that its jobs are not lost yet.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use cluster::NodeId;
use monitor::report::{Activity, Report};
use node::http::{SURVEY_TIMEOUT, survey};

use super::shards::Shards;

/// The nodes that are silent, cut off, or slow to finish a write. A scheduler may push through any of them. A node whose
/// process has ended has closed its connections, so nothing waits there.
pub fn stalled(shards: &Shards) -> BTreeSet<String> {
    let config = &shards.config;
    let nodes = Vec::from_iter(config.node_ids());
    let reports = survey(config, &nodes, SURVEY_TIMEOUT).unwrap_or_default();
    let is_stalled = |node: NodeId| match reports.get(node.0) {
        Some(Ok(report)) if report.activity == Activity::Recovering => false,
        Some(Ok(Report { activity, gateway, .. })) => {
            // Only nearest replicas count as writable, and a node that lacks some of those writes through other regions.
            let is_cut_off = gateway.writable_shards == 0;
            let lacks_some = gateway.writable_shards < gateway.shards;
            *activity == Activity::Stalled
                || is_cut_off
                || gateway.has_waiting_writes.unwrap_or(lacks_some)
        }
        _ => is_silent(shards, node),
    };
    std::thread::scope(|scope| {
        let ask = |&node| scope.spawn(move || is_stalled(node).then_some(node));
        let asked = Vec::from_iter(nodes.iter().map(ask));
        let stalled = asked.into_iter().filter_map(|it| it.join().expect("no probe panics"));
        stalled.map(|it| config.holder_name(it).to_owned()).collect()
    })
}

fn is_silent(shards: &Shards, node: NodeId) -> bool {
    let pinged = shards.client_of(node).and_then(|mut client| {
        client.set_timeout(SURVEY_TIMEOUT)?;
        client.call(&["PING"])
    });
    let is_refusal = |it: &io::Error| it.kind() == ErrorKind::ConnectionRefused;
    pinged.is_err_and(|why| !why.chain().filter_map(|it| it.downcast_ref()).any(is_refusal))
}
