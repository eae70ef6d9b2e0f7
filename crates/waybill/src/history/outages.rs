//! Finds the nodes at which a scheduler's pushes may still be waiting, so that its jobs are not lost yet.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use cluster::NodeId;
use monitor::report::{Activity, Replica, Report};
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
        Some(Ok(report @ Report { activity, gateway, .. })) => {
            let lacks_some = gateway.writable_shards < gateway.shards;
            *activity == Activity::Stalled
                || is_cut_off(report, reports.iter().flatten())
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

/// Only nearest replicas count as writable. If their lanes are closed, as for slowness, a node writes through other
/// regions, for as long as it hears those and they hear it.
fn is_cut_off<'a>(node: &Report, all: impl Iterator<Item = &'a Report> + Clone) -> bool {
    let is_heard = |own: &Replica| {
        let abroad = all.clone().filter(|it| it.region != node.region);
        abroad
            .filter_map(|it| it.replica(own.shard))
            .any(|it| it.is_open() && it.is_in_touch() && is_linked(it, own) && is_linked(own, it))
    };
    node.gateway.writable_shards == 0 && !node.voters().any(is_heard)
}

fn is_linked(from: &Replica, to: &Replica) -> bool {
    from.peer(to.lane).is_some_and(|it| it.is_linked && it.is_heard())
}

fn is_silent(shards: &Shards, node: NodeId) -> bool {
    let pinged = shards.client_of(node).and_then(|mut client| {
        client.set_timeout(SURVEY_TIMEOUT)?;
        client.call(&["PING"])
    });
    let is_refusal = |it: &io::Error| it.kind() == ErrorKind::ConnectionRefused;
    pinged.is_err_and(|why| !why.chain().filter_map(|it| it.downcast_ref()).any(is_refusal))
}

#[cfg(test)]
mod tests {
    use cluster::Lane;
    use monitor::report::{LaneState, Peer};

    use super::*;

    /// One of two nodes, of which the first has a closed lane.
    fn report(lane: usize, silence_ms: f64) -> Report {
        let peer = Peer {
            lane: Lane(1 - lane),
            is_linked: true,
            silence_ms: Some(silence_ms),
            ..Peer::default()
        };
        let lanes = [false, true].map(|is_open| LaneState { term: 1, is_open }).into();
        let replica = Replica {
            lane: Lane(lane),
            hears_majority: true,
            lanes,
            peers: vec![peer],
            ..Replica::default()
        };
        Report { region: lane.to_string(), replicas: vec![replica], ..Report::default() }
    }

    #[test]
    fn a_node_whose_lane_is_closed_is_cut_off_only_if_it_is_deaf_or_unheard() {
        for (own, others, expected) in [(9.0, 9.0, false), (9e3, 9.0, true), (9.0, 9e3, true)] {
            let all = [report(0, own), report(1, others)];
            assert_eq!(is_cut_off(&all[0], all.iter()), expected);
        }
    }
}
