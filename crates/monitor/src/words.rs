//! Numbers and lists, short enough for one line at 240 nodes.

use bytesize::ByteSize;
use cluster::{Config, NodeId, ShardId};

pub(crate) const LISTED_MAX: usize = 4;

pub fn count(number: f64) -> String {
    match number {
        ..10_000.0 => format!("{number:.0}"),
        ..1_000_000.0 => format!("{:.1}k", number / 1e3),
        _ => format!("{:.2}M", number / 1e6),
    }
}

pub fn bytes(bytes: u64) -> String {
    ByteSize(bytes).to_string()
}

pub fn span(ms: f64) -> String {
    match ms {
        ..0.1 => "<0.1 ms".into(),
        ..10.0 => format!("{ms:.1} ms"),
        ..1000.0 => format!("{ms:.0} ms"),
        ..120_000.0 => format!("{:.1} s", ms / 1e3),
        ..7_200_000.0 => format!("{:.0} min", ms / 6e4),
        _ => format!("{:.0} h", ms / 3.6e6),
    }
}

/// A ratio, with one decimal while it is small.
pub fn percent(ratio: f64) -> String {
    match 100.0 * ratio {
        percent @ ..9.95 => format!("{percent:.1}%"),
        percent => format!("{percent:.0}%"),
    }
}

pub fn counted(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// "all of ap, eu-3 and 5 more".
pub fn nodes(config: &Config, nodes: &[NodeId]) -> String {
    let mut items = Vec::new();
    for region in config.regions() {
        let all = config.node_ids().filter(|&node| config.nodes[node].region == region);
        let (named, others): (Vec<_>, Vec<_>) = all.partition(|node| nodes.contains(node));
        if others.is_empty() && named.len() > 1 {
            items.push((format!("all of {region}"), named.len()));
        } else {
            items.extend(named.iter().map(|&node| (config.holder_name(node).to_owned(), 1)));
        }
    }
    list(items)
}

/// "shards 0-7, 12".
pub fn shards(shards: &[ShardId]) -> String {
    let mut sorted = shards.to_vec();
    sorted.sort_unstable();
    sorted.dedup();
    let runs = sorted.chunk_by(|a, b| a.0 + 1 == b.0).map(|run| match run {
        [first, .., last] => (format!("{first}-{last}"), run.len()),
        _ => (run[0].to_string(), 1),
    });
    format!("shard{} {}", if sorted.len() == 1 { "" } else { "s" }, list(runs.collect()))
}

/// Each item comes with how many things it stands for. A long list keeps the largest.
fn list(mut items: Vec<(String, usize)>) -> String {
    if items.len() > LISTED_MAX {
        items.sort_by_key(|&(_, size)| std::cmp::Reverse(size));
    }
    let listed: Vec<&str> = items.iter().take(LISTED_MAX).map(|(text, _)| &text[..]).collect();
    match items.iter().skip(LISTED_MAX).map(|(_, size)| size).sum::<usize>() {
        0 => listed.join(", "),
        more => format!("{} and {more} more", listed.join(", ")),
    }
}
