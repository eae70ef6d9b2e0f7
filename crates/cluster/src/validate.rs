//! The rules of a cluster file that its types cannot state. Each mistake names its line and a fix.

use std::collections::{BTreeMap, HashMap, HashSet};

use toml::de::DeTable;

use crate::{CommitRule, Config, NODES_MAX, Node, NodeId, REPLICAS_MAX, SLOTS, ShardId};

/// The highest `max_request`. A transaction and its watched keys may each be this large, and together
/// they must fit one frame between nodes, which holds 1 GiB.
const REQUEST_BYTES_MAX: usize = 256 << 20;

pub(crate) struct Mistake {
    /// The keys and array indexes that lead to the wrong value.
    path: Vec<String>,
    pub message: String,
}

impl Mistake {
    pub fn new(path: &[&str], message: impl Into<String>) -> Mistake {
        Mistake {
            path: path.iter().map(|&step| step.to_owned()).collect(),
            message: message.into(),
        }
    }

    pub fn in_node(index: usize, key: &str, message: impl Into<String>) -> Mistake {
        Mistake::new(&["node", &index.to_string(), key], message)
    }

    /// Where the wrong value starts, or failing that the closest table around it.
    pub fn offset_in(&self, text: &str) -> usize {
        let Ok(root) = DeTable::parse(text) else { return 0 };
        let Some(mut value) = root.get_ref().get(self.path[0].as_str()) else { return 0 };
        for step in &self.path[1..] {
            let inner = match step.parse::<usize>() {
                Ok(index) if value.get_ref().is_array() => value.get_ref().get(index),
                _ => value.get_ref().get(step.as_str()),
            };
            let Some(inner) = inner else { break };
            value = inner;
        }
        value.span().start
    }
}

/// Checks the whole file, and returns each shard's nodes by lane.
pub(crate) fn check(config: &Config) -> Result<Vec<Vec<NodeId>>, Mistake> {
    check_name(&config.cluster).map_err(|message| Mistake::new(&["cluster"], message))?;
    if config.nodes.iter().all(Node::is_removed) {
        return Err(Mistake::new(&["node"], "there are no nodes; add a [[node]] with a shard"));
    }
    if config.nodes.len() > NODES_MAX {
        let message = format!("there are over {NODES_MAX} nodes; give fewer of them more shards");
        return Err(Mistake::in_node(NODES_MAX, "name", message));
    }
    check_nodes(config)?;
    crate::gateways::check(config)?;
    crate::fleet::check(config)?;
    check_routes(config)?;
    check_settings(config)?;
    crate::security::check(config)?;
    crate::cache::check(config)?;
    crate::caps::check(config)?;
    crate::backup::check(config)?;
    crate::holds::check(config)?;
    crate::patience::check(config)?;
    crate::lost::check(config)?;
    let hosts = place_shards(config)?;
    check_revision(config, hosts.len())?;
    crate::stopped_scripts::check(config, hosts.len())?;
    Ok(hosts)
}

/// Names end up in file names, log lines and metric labels, so they are kept plain.
pub(crate) fn check_name(name: &str) -> Result<(), String> {
    let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if plain && (1..=64).contains(&name.len()) && !name.starts_with('.') {
        return Ok(());
    }
    Err(format!("\"{name}\" is not a name; use 1 to 64 letters, digits, '-', '_' or inner '.'"))
}

fn check_nodes(config: &Config) -> Result<(), Mistake> {
    let mut names = HashSet::new();
    let mut peers = HashMap::new();
    for (index, node) in config.nodes.iter().enumerate() {
        let mistake = |key, message: String| Mistake::in_node(index, key, message);
        check_name(&node.name).map_err(|message| mistake("name", message))?;
        check_name(&node.region).map_err(|message| mistake("region", message))?;
        if !names.insert(&node.name) {
            return Err(mistake("name", format!("two nodes are named {}; rename one", node.name)));
        }
        if node.is_removed() {
            continue;
        }
        // Private networks of different regions may reuse an address, if [dial] tells them apart.
        let scope = if config.dial.is_empty() { "" } else { node.region.as_str() };
        if let Some(other) = peers.insert((scope, &node.peer), &node.name) {
            let message = format!("{other} also has the address {}; change one", node.peer);
            return Err(mistake("peer", message));
        }
        node.contact().check_ports().map_err(|(key, message)| mistake(key, message))?;
        if node.data.as_os_str().is_empty() {
            return Err(mistake("data", "the data folder is empty; name a folder".into()));
        }
    }
    Ok(())
}

fn check_routes(config: &Config) -> Result<(), Mistake> {
    let regions = config.regions();
    let check_region = |region: &str, path: &[&str]| {
        if config.nodes.iter().any(|node| node.region == region) {
            return Ok(());
        }
        let known = regions.join(", ");
        Err(Mistake::new(path, format!("no node is in region \"{region}\"; use one of {known}")))
    };
    for (from, row) in &config.round_trips {
        for to in row.keys() {
            check_region(from, &["round_trips", from])?;
            check_region(to, &["round_trips", from, to])?;
        }
    }
    for (region, table) in &config.dial {
        check_region(region, &["dial", region])?;
        for name in table.keys().filter(|&name| config.spares.iter().all(|it| it.name != *name)) {
            let unknown =
                |error: crate::Error| Mistake::new(&["dial", region, name], error.to_string());
            config.node_id(name).map_err(unknown)?;
        }
    }
    Ok(())
}

fn check_settings(config: &Config) -> Result<(), Mistake> {
    let (limits, tuning) = (&config.limits, &config.tuning);
    if limits.max_clients == 0 {
        return Err(Mistake::new(&["limits", "max_clients"], "allow at least one client"));
    }
    if limits.max_request > REQUEST_BYTES_MAX {
        let message = "nodes could not pass such a request on; write at most \"256 MiB\"";
        return Err(Mistake::new(&["limits", "max_request"], message));
    }
    if !(0.05..=10.0).contains(&limits.max_work.as_secs_f64()) {
        return Err(Mistake::new(&["limits", "max_work"], "write a time from \"50ms\" to \"10s\""));
    }
    if limits.max_value > limits.max_request {
        let message = "max_value is above max_request; raise max_request too";
        return Err(Mistake::new(&["limits", "max_value"], message));
    }
    if tuning.heartbeat_interval.is_some_and(|interval| interval.is_zero()) {
        let message = "heartbeat_interval is zero; write one such as \"5ms\"";
        return Err(Mistake::new(&["tuning", "heartbeat_interval"], message));
    }
    if let Some(patience) = tuning.suspect_after
        && patience <= 2 * tuning.heartbeat_interval.unwrap_or_default()
    {
        let message =
            "one late heartbeat would close a lane; make suspect_after several heartbeat intervals";
        return Err(Mistake::new(&["tuning", "suspect_after"], message));
    }
    Ok(())
}

fn place_shards(config: &Config) -> Result<Vec<Vec<NodeId>>, Mistake> {
    let mut hosts: BTreeMap<ShardId, Vec<NodeId>> = BTreeMap::new();
    for (index, node) in config.nodes.iter().enumerate() {
        let mistake = |message: String| Err(Mistake::in_node(index, "shards", message));
        for &shard in &node.shards {
            let nodes = hosts.entry(shard).or_default();
            if shard.0 >= SLOTS {
                return mistake(format!("there is no shard {shard}; use 0 to {}", SLOTS - 1));
            } else if nodes.contains(&NodeId(index)) {
                return mistake(format!("shard {shard} is listed twice; list it once"));
            } else if nodes.len() == REPLICAS_MAX {
                return mistake(format!(
                    "shard {shard} has over {REPLICAS_MAX} replicas; drop one"
                ));
            }
            nodes.push(NodeId(index));
        }
    }
    for (&shard, nodes) in &mut hosts {
        nodes.sort_by_key(|&it| config.nodes[it].log_only);
        check_log_only(config, shard, nodes)?;
    }
    for &shard in &config.removed_shards {
        if let Some(node) = hosts.entry(shard).or_default().first() {
            let message = format!("shard {shard} is in `removed_shards`; take it off this list");
            return Err(Mistake::in_node(node.0, "shards", message));
        }
    }
    for (expected, (&shard, nodes)) in hosts.iter().enumerate() {
        if shard.0 != expected {
            let message = format!(
                "no node hosts shard {expected}; number shards from 0, and list any that have \
                 been removed in `removed_shards`"
            );
            return Err(match nodes.first() {
                Some(node) => Mistake::in_node(node.0, "shards", message),
                None => Mistake::new(&["removed_shards"], message),
            });
        }
    }
    Ok(hosts.into_values().collect())
}

/// With four full replicas, every majority has two that can serve, and the shard needs no other quorums than those of five.
fn check_log_only(config: &Config, shard: ShardId, hosts: &[NodeId]) -> Result<(), Mistake> {
    let (full, log_only) = hosts.split_at(hosts.partition_point(|&it| !config.nodes[it].log_only));
    let Some(&last) = log_only.last() else { return Ok(()) };
    let region = &config.nodes[last].region;
    let (key, message) = if full.len() != REPLICAS_MAX - 1 {
        let count = full.len();
        (
            "shards",
            format!(
                "a log-only replica needs four full ones, and shard {shard} has {count}; take that off this list"
            ),
        )
    } else if full.iter().any(|&it| config.nodes[it].region == *region) {
        (
            "region",
            format!(
                "shard {shard} has a full replica in {region}, and would lose two voters with it; put this node in a fifth region"
            ),
        )
    } else if config.tuning.commit == CommitRule::Nearest {
        ("log_only", "two disks of five do not meet every majority; take commit = \"nearest\" out of [tuning]".into())
    } else {
        return Ok(());
    };
    Err(Mistake::in_node(last.0, key, message))
}

/// `shards` includes those that have been removed.
fn check_revision(config: &Config, shards: usize) -> Result<(), Mistake> {
    let is_revised = config.revision > 0 || !config.removed_shards.is_empty();
    match config.founding_shards {
        None if is_revised => {
            let message = "add `founding_shards`, the number of shards that the cluster began with";
            Err(Mistake::new(&["revision"], message))
        }
        Some(founding) if !(1..=shards).contains(&founding) => {
            let message = format!(
                "the file knows of {shards} shards; list any that have been removed in \
                 `removed_shards`"
            );
            Err(Mistake::new(&["founding_shards"], message))
        }
        _ => Ok(()),
    }
}
