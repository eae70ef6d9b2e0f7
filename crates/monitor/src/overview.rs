//! The cluster at one glance: the JSON of `waybill status --json` and of the live page.

use std::collections::BTreeMap;

use cluster::{Config, NodeId, ShardId};
use serde::Serialize;

use crate::clocks::Clocks;
use crate::findings::{self, Finding, Severity};
use crate::histogram::Histogram;
use crate::history::Reach;
use crate::levels::Levels;
use crate::load::Load;
use crate::packets::Packets;
use crate::queues::{self, Queue};
use crate::report::{Move, Peer, Replica, Report, UnclaimedList};
use crate::shard::{Member, Shard, State};
use crate::teams;
use crate::traffic::{ReadWaits, Traffic};
use crate::words;

/// What came of asking one node: its report, or why there is none.
pub type Answer = Result<Report, String>;

#[derive(Debug, Serialize)]
pub struct Overview {
    pub cluster: String,
    /// The severity of the worst finding.
    pub health: Severity,
    /// What the weakest shard survives when all is well. One sentence on each line.
    pub layout: String,
    pub findings: Vec<Finding>,
    pub nodes: usize,
    pub nodes_answering: usize,
    /// For each region that was given spares, how many are running and free.
    pub free_spares: BTreeMap<String, usize>,
    pub keys: u64,
    /// The size of one copy of the data.
    pub used_bytes: u64,
    /// The keys of `[limits]`, each with the lowest value that any node has in force.
    pub limits: BTreeMap<String, u64>,
    pub unclaimed: u64,
    /// A few lists of each shard that has unclaimed jobs, oldest first.
    pub unclaimed_lists: Vec<UnclaimedList>,
    pub queues: Vec<Queue>,
    /// Those with most work come first.
    pub users: Vec<teams::User>,
    pub databases: Vec<teams::Database>,
    /// `None` if no replica has answered.
    pub history: Option<Reach>,
    pub clocks: Clocks,
    pub levels: Levels,
    pub load: Load,
    pub moves: Vec<Move>,
    pub regions: Vec<Region>,
    pub links: Vec<Link>,
    pub shards: Vec<ShardSummary>,
}

#[derive(Debug, Serialize)]
pub struct Region {
    pub name: String,
    pub nodes: usize,
    pub nodes_answering: usize,
    pub lanes: usize,
    pub lanes_open: usize,
    pub clients: u64,
    pub held_bytes: u64,
    /// Reads, writes and pops that did not fail.
    pub ops_per_s: f64,
    pub pops_per_s: f64,
    pub errors_per_s: f64,
    pub pop_p50_ms: Option<f64>,
    pub pop_p99_ms: Option<f64>,
    pub write_p99_ms: Option<f64>,
    pub read_p99_ms: Option<f64>,
    /// Of the reads that this region's replicas answered, the share that waited, from 0 to 1.
    pub reads_waited: Option<f64>,
    /// The mean wait of those that waited.
    pub read_wait_ms: Option<f64>,
    /// The longest among its lanes.
    pub head_start_ms: Option<f64>,
}

/// All pairs of running replicas that join two regions.
#[derive(Debug, Serialize)]
pub struct Link {
    pub regions: [String; 2],
    pub pairs: usize,
    pub pairs_up: usize,
    /// Those that are up, but on TCP because UDP does not pass.
    pub pairs_fallen_back: usize,
    /// The median.
    pub round_trip_ms: Option<f64>,
    /// The share of QUIC's recent packets that were lost, both ways together, from 0 to 1.
    pub loss: Option<f64>,
    /// Lost packets that parity rebuilt.
    pub repaired_per_s: f64,
    /// Parity's share of QUIC's recent bytes, from 0 to 1.
    pub parity_share: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct ShardSummary {
    pub shard: ShardId,
    /// How many more replicas it can lose. `None` if it has stopped.
    pub spare: Option<usize>,
    pub keys: u64,
    pub used_bytes: u64,
    pub max_bytes: u64,
    /// How many of database 0's slots it owns.
    pub slots: usize,
    pub lanes: Vec<LaneSummary>,
}

#[derive(Debug, Serialize)]
pub struct LaneSummary {
    pub node: String,
    pub region: String,
    pub state: State,
    pub term: Option<u64>,
    pub lag_ms: Option<f64>,
    /// While it heals, how far it has come, from 0 to 1, and what it is doing.
    pub healed: Option<f64>,
    pub healing: Option<String>,
}

impl Overview {
    /// `answers` is by node.
    pub fn new(config: &Config, answers: &[Answer]) -> Overview {
        let shards: Vec<Shard> =
            config.shard_ids().map(|shard| Shard::new(config, shard, answers)).collect();
        let findings = findings::examine(config, answers, &shards);
        let data = || shards.iter().filter_map(Shard::freshest).map(|replica| replica.data);
        let regions = config.regions().into_iter();
        Overview {
            cluster: config.cluster.clone(),
            health: findings.first().map_or(Severity::Healthy, |worst| worst.severity),
            layout: config.resilience().to_string(),
            nodes: config.node_ids().count(),
            nodes_answering: answers.iter().flatten().count(),
            free_spares: crate::seats::free_spares(config, answers),
            keys: data().map(|data| data.keys).sum(),
            used_bytes: data().map(|data| data.used_bytes).sum(),
            limits: limits(answers),
            unclaimed: data().map(|data| data.unclaimed).sum(),
            unclaimed_lists: unclaimed_lists(&shards),
            queues: queues::busiest(&shards),
            users: teams::users(config, answers),
            databases: teams::databases(&shards),
            regions: regions.map(|name| region(config, name, answers, &shards)).collect(),
            links: links(config, &shards),
            shards: shards.iter().map(|shard| summarise(config, shard)).collect(),
            findings,
            history: Reach::new(config, &shards),
            clocks: Clocks::new(answers),
            levels: Levels::new(config, answers),
            load: Load::sum(answers).abridged(),
            moves: shards.iter().filter_map(|shard| shard.freshest()?.giving).collect(),
        }
    }
}

fn limits(answers: &[Answer]) -> BTreeMap<String, u64> {
    let mut lowest = BTreeMap::new();
    for (name, value) in answers.iter().flatten().flat_map(|report| report.settings.limits()) {
        let known = lowest.entry(name.to_owned()).or_insert(value);
        *known = value.min(*known);
    }
    lowest
}

fn unclaimed_lists(shards: &[Shard]) -> Vec<UnclaimedList> {
    let replicas = shards.iter().filter_map(Shard::freshest);
    let mut lists = Vec::from_iter(replicas.flat_map(|it| it.unclaimed_lists.iter().cloned()));
    lists.sort_by(|a, b| b.age_ms.total_cmp(&a.age_ms));
    lists
}

fn region(config: &Config, name: &str, answers: &[Answer], shards: &[Shard]) -> Region {
    let is_here = |node: NodeId| config.nodes[node].region == name;
    let answers = || config.node_ids().filter(|&node| is_here(node)).map(|node| &answers[node]);
    let reports = || answers().flatten();
    let lanes = || shards.iter().flat_map(|shard| &shard.members).filter(|it| is_here(it.node));
    let rate = |count: fn(&Traffic) -> u64| {
        reports().fold(0.0, |sum, it| sum + it.recent.per_second(count(&it.recent)))
    };
    let merged = |pick: fn(&Traffic) -> &Histogram| {
        let mut all = Histogram::default();
        reports().for_each(|report| all.add(pick(&report.recent)));
        all
    };
    let pops = merged(|traffic| &traffic.pops);
    let mut read_waits = ReadWaits::default();
    reports().for_each(|report| read_waits.add(&report.recent.read_waits));
    let replicas = reports().flat_map(|report| &report.replicas);
    Region {
        name: name.into(),
        nodes: answers().count(),
        nodes_answering: reports().count(),
        lanes: lanes().count(),
        lanes_open: lanes().filter(|member| member.state <= State::Unseen).count(),
        clients: reports().map(|report| report.gateway.clients).sum(),
        held_bytes: reports().map(|report| report.gateway.held_bytes).sum(),
        ops_per_s: rate(|it| it.reads.count + it.writes.count + it.pops.count + it.parked_pops),
        pops_per_s: rate(|traffic| traffic.pops.count + traffic.parked_pops),
        errors_per_s: rate(|traffic| traffic.refused + traffic.unknown),
        pop_p50_ms: pops.quantile_ms(0.5),
        pop_p99_ms: pops.quantile_ms(0.99),
        write_p99_ms: merged(|traffic| &traffic.writes).quantile_ms(0.99),
        read_p99_ms: merged(|traffic| &traffic.reads).quantile_ms(0.99),
        reads_waited: read_waits.share(),
        read_wait_ms: read_waits.mean_ms(),
        head_start_ms: replicas.map(|replica| replica.head_start_ms).reduce(f64::max),
    }
}

fn links(config: &Config, shards: &[Shard]) -> Vec<Link> {
    let regions = config.regions();
    let region_of = |member: &Member| {
        let name = &config.nodes[member.node].region;
        regions.iter().position(|region| region == name).expect("every region is listed")
    };
    let mut joining: BTreeMap<[usize; 2], Vec<_>> = BTreeMap::new();
    for (a, b) in shards.iter().flat_map(Shard::pairs) {
        let mut ends = [region_of(a), region_of(b)];
        ends.sort_unstable();
        joining.entry(ends).or_default().push((a, b));
    }
    let between_regions = joining.into_iter().filter(|([a, b], _)| a != b);
    between_regions.map(|(ends, pairs)| link(ends.map(|end| regions[end].into()), pairs)).collect()
}

fn link(regions: [String; 2], mut pairs: Vec<(&Member, &Member)>) -> Link {
    // A dead node is not a broken link, though a dead region cannot be told from one.
    pairs.retain(|(a, b)| a.state != State::Down && b.state != State::Down);
    let up = || pairs.iter().filter(|(a, b)| a.is_linked_to(b) == Some(true));
    let views = || up().flat_map(|(a, b)| a.views_of_link(b));
    let mut trips = Vec::from_iter(views().filter_map(|peer| peer.round_trip_ms));
    trips.sort_by(f64::total_cmp);
    let packets = views().map(|peer| peer.recent_packets).fold(Packets::default(), Packets::plus);
    let repaired = |peer: &Peer| peer.recent_packets.repaired as f64 / peer.recent_s.max(1.0);
    Link {
        regions,
        pairs: pairs.len(),
        pairs_up: up().count(),
        pairs_fallen_back: up().filter(|(a, b)| a.has_fallen_back_with(b)).count(),
        round_trip_ms: trips.get(trips.len() / 2).copied(),
        loss: packets.loss(),
        repaired_per_s: views().fold(0.0, |sum, peer| sum + repaired(peer)),
        parity_share: packets.parity_share(),
    }
}

fn summarise(config: &Config, shard: &Shard) -> ShardSummary {
    let lane = |member: &Member| {
        let healing = member.replica.filter(|_| member.state == State::Healing);
        let witness = member.replica.or(shard.freshest());
        LaneSummary {
            node: config.holder_name(member.node).to_owned(),
            region: config.nodes[member.node].region.clone(),
            state: member.state,
            term: witness.and_then(|it| it.lanes.get(member.lane.0)).map(|lane| lane.term),
            lag_ms: member.replica.and_then(|replica| replica.lag_ms),
            healed: healing.map(Replica::healed),
            healing: healing.map(describe_healing),
        }
    };
    let data = shard.freshest().map(|replica| replica.data).unwrap_or_default();
    ShardSummary {
        shard: shard.id,
        spare: shard.spare(),
        keys: data.keys,
        used_bytes: data.used_bytes,
        max_bytes: data.max_bytes,
        slots: shard.freshest().map_or(0, |replica| replica.slots),
        lanes: shard.members.iter().map(lane).collect(),
    }
}

pub fn describe_healing(replica: &Replica) -> String {
    match (&replica.disk.transfer, replica.lag_ms) {
        (Some(copy), _) if copy.slots_done == copy.slots_total => {
            format!("saving a copy from {}", copy.from)
        }
        (Some(copy), _) => format!(
            "copying from {}, {} of {} slots, {}",
            copy.from,
            copy.slots_done,
            copy.slots_total,
            words::bytes(copy.bytes)
        ),
        (None, Some(lag)) if replica.peak_lag_ms > lag => {
            format!("{} behind, down from {}", words::span(lag), words::span(replica.peak_lag_ms))
        }
        (None, Some(lag)) => format!("{} behind", words::span(lag)),
        (None, None) => "has no data yet".into(),
    }
}
