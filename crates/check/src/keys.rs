//! The keys and values that the clients use, shaped so that the replies reveal the order.
//!
//! Keys come in **groups** that share a hash slot, two groups in each shard. A counter only ever
//! rises by one and a log only ever grows by one item, so each reply names a **version** of its key.
//! Every item is unique, so each can be followed by name.

use serde::{Deserialize, Serialize};

/// `INCR`, plainly or under `WATCH`.
pub const COUNTER: &str = "counter";
/// `HINCRBY`. It expires in half a day, which a clock that is a day ahead must not bring about.
pub const HASH: &str = "hash";
/// `RPUSH`, never popped. Its final contents say which unanswered writes took effect.
pub const LOG: &str = "log";
/// Two counters that only one transaction raises, so they must always be equal.
pub const TWINS: [&str; 2] = ["left", "right"];
/// Pushed on the right and popped on the left. Long in even groups, mostly empty in odd ones.
pub const QUEUE: &str = "queue";
/// Where `LMOVE` puts a job until `LREM` finishes it.
pub const WORK: &str = "work";
/// The first word of keys that are set once, at version 1, and then deleted or left to expire, which
/// is version 2. They are the only keys that are not read at the end.
pub const FUSE: &str = "fuse";
pub const ALL: [&str; 7] = [COUNTER, HASH, LOG, TWINS[0], TWINS[1], QUEUE, WORK];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keys {
    /// Part of every key, so that a run starts from nothing.
    pub run: String,
    pub shards: usize,
}

impl Keys {
    /// Each group's prefix. Group `g` is in shard `g / 2`.
    pub fn groups(&self) -> Vec<String> {
        let tag = |group| {
            let prefix = format!("{}.{group}.", self.run);
            format!("{{{}}}", lab::local::key_in_shard(&prefix, group / 2, self.shards))
        };
        (0..2 * self.shards).map(tag).collect()
    }
}

/// A key's name within its group.
pub fn role(key: &str) -> &str {
    key.rsplit_once('}').map_or(key, |(_, role)| role)
}

pub fn is_fuse(key: &str) -> bool {
    role(key).starts_with(FUSE)
}

/// The record writes a long value as `name*count`: the name and a bar, that many times.
pub fn expand(word: &str) -> String {
    match word.split_once('*').and_then(|(name, count)| Some((name, count.parse().ok()?))) {
        Some((name, count)) => format!("{name}|").repeat(count),
        None => word.to_owned(),
    }
}

/// Undoes [`expand`]. A value with any wrong byte stays as it is, and so matches no item.
pub fn contract(value: &str) -> String {
    let Some((name, _)) = value.split_once('|') else { return value.to_owned() };
    let short = format!("{name}*{}", value.len() / (name.len() + 1));
    if expand(&short) == value { short } else { value.to_owned() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sound_value_is_shortened() {
        assert_eq!(contract(&expand("job*3")), "job*3");
        assert_eq!(contract("job|jub|job|"), "job|jub|job|");
        assert_eq!(contract("job|job|jo"), "job|job|jo");
    }
}
