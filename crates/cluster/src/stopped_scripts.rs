//! The cluster file's `[[stop_scripts]]` tables, which get a shard past a script that does not end.

use std::ops::RangeInclusive;

use serde::Deserialize;

use crate::validate::Mistake;
use crate::{Config, ShardId};

/// A span of one shard's order in which every script gets an error and does not run.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct StopScripts {
    shard: ShardId,
    /// Order times, in nanoseconds since the Unix epoch. Both are included.
    from: u64,
    until: u64,
}

/// September 2001. A lower time was surely given in seconds or milliseconds, and would change what
/// a replay makes of scripts that have long been answered.
const EARLIEST: u64 = 1_000_000_000_000_000_000;

impl Config {
    /// The order times at which `shard` runs no script.
    pub fn stopped_scripts(&self, shard: ShardId) -> Vec<RangeInclusive<u64>> {
        let own = self.stop_scripts.iter().filter(|it| it.shard == shard);
        own.map(|it| it.from..=it.until).collect()
    }
}

pub(crate) fn check(config: &Config, shards: usize) -> Result<(), Mistake> {
    for (index, table) in config.stop_scripts.iter().enumerate() {
        let mistake = |key, message: &str| {
            Err(Mistake::new(&["stop_scripts", &index.to_string(), key], message))
        };
        if table.shard.0 >= shards {
            return mistake("shard", "there is no such shard");
        }
        if table.from < EARLIEST {
            return mistake(
                "from",
                "give the `at` of the log's `script_slow` line, with all its digits",
            );
        }
        if table.until < table.from {
            return mistake(
                "until",
                "this is before `from`; give nanoseconds, as `date +%s%N` does",
            );
        }
    }
    Ok(())
}
