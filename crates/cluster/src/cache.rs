//! The cluster file's `[cache]` table, which names the keys that promise less.

use serde::Deserialize;

use crate::validate::Mistake;
use crate::{Config, Database, permissions};

/// A *cache key* may be evicted, and a write to several of them may be split across shards.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cache {
    /// Redis's globs. With some, a full shard makes room instead of answering `OOM`. There are none by default,
    /// since nothing tells a cached page from a job's hash. Name the keys that your application can make again.
    /// See `journal/eviction.md`.
    pub keys: Vec<String>,
    /// The databases in which the patterns count. `None` stands for all.
    pub databases: Option<Vec<u8>>,
}

impl Cache {
    pub fn has_database(&self, database: Database) -> bool {
        self.databases.as_ref().is_none_or(|numbers| numbers.contains(&database.number()))
    }

    /// The line of a cluster file that names these patterns. It is empty if there are none.
    pub fn line(keys: &[String]) -> String {
        match keys {
            [] => String::new(),
            _ => format!("cache.keys = {}\n", toml::Value::from(keys.to_vec())),
        }
    }
}

pub(crate) fn check(config: &Config) -> Result<(), Mistake> {
    let Cache { keys, databases } = &config.cache;
    let mistake = |key| move |message| Mistake::new(&["cache", key], message);
    if keys.is_empty() && databases.is_some() {
        return Err(mistake("databases")("this only narrows `keys`; add keys = [\"*\"]"));
    }
    permissions::check_patterns(keys).map_err(mistake("keys"))?;
    permissions::check_databases(databases).map_err(mistake("databases"))
}
