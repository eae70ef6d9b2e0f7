//! Finds the nodes at which a scheduler's pushes may still be waiting, so that its jobs are not lost yet.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use cluster::{Config, Contact};
use host::history::Removal;
use monitor::report::{Activity, Replica, Report};
use node::backup::in_parallel;
use node::http::{SURVEY_TIMEOUT, survey_named};
use node::redis_client;

use super::shards::Shards;

/// The machines that are silent, cut off, or slow to finish a write. A scheduler may push through any of them. One whose
/// process has ended, or that runs as a spare, has closed its connections, so nothing waits there.
pub fn stalled(shards: &Shards, lost: &[Removal]) -> BTreeSet<String> {
    let config = &shards.config;
    let machines = may_have_clients(config, lost);
    let names = Vec::from_iter(machines.iter().map(|it| it.name.clone()));
    let answers = survey_named(config, &names, SURVEY_TIMEOUT).unwrap_or_default();
    let reports = answers.iter().filter_map(|(_, answer)| answer.as_ref().ok());
    let is_stalled = |machine: &Contact| match reports.clone().find(|it| it.node == machine.name) {
        Some(Report { activity: Activity::Recovering | Activity::Spare, .. }) => false,
        // It has yet to hear that it has been replaced.
        Some(_) if config.seat_of(&machine.name, None).is_none() => true,
        Some(report @ Report { activity, gateway, .. }) => {
            let lacks_some = gateway.writable_shards < gateway.shards;
            *activity == Activity::Stalled
                || is_cut_off(report, reports.clone())
                || gateway.has_waiting_writes.unwrap_or(lacks_some)
        }
        None => is_out_of_touch(shards, machine, lost[0].database),
    };
    let verdicts = in_parallel(machines.iter(), is_stalled).into_iter();
    verdicts.filter(|&(_, is_stalled)| is_stalled).map(|(it, _)| it.name.clone()).collect()
}

/// The holders, and whoever may have been one: a machine that froze and was replaced still has its connections. Only
/// the latest holder of a seat is known, so that is every machine of a region in which a seat has changed hands. A
/// banned one has been given up, unless these jobs were taken through it.
fn may_have_clients(config: &Config, lost: &[Removal]) -> Vec<Contact> {
    let regions = BTreeSet::from_iter(config.holders().iter().map(|it| it.node.region.clone()));
    let takers = BTreeSet::from_iter(lost.iter().map(|it| &it.node));
    let mut machines = config.contacts();
    machines.retain(|Contact { name, region, .. }| {
        config.seat_of(name, None).is_some()
            || takers.contains(name)
            || regions.contains(region) && config.check_not_banned(name).is_ok()
    });
    machines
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

/// Asks a machine that has sent no report for a read of every shard.
fn is_out_of_touch(shards: &Shards, machine: &Contact, database: u32) -> bool {
    let Shards { config, credentials, .. } = shards;
    let read = match config.check_not_banned(&machine.name) {
        Ok(()) => redis_client::connect_within(config, machine, credentials, SURVEY_TIMEOUT)
            .and_then(|mut client| {
                client.call_ok(&["SELECT", &database.to_string()])?;
                client.call_ok(&["WB.UNCLAIMED"]).map(drop)
            }),
        // It must not get the password, so only a closed port can clear it.
        Err(why) => {
            redis_client::connect_to(&machine.client, None).and(Err(anyhow::Error::msg(why)))
        }
    };
    let is_refusal = |it: &io::Error| it.kind() == ErrorKind::ConnectionRefused;
    read.is_err_and(|why| !why.chain().filter_map(|it| it.downcast_ref()).any(is_refusal))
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
