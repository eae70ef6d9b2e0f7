//! The cluster file's `[[stop_scripts]]` tables, which get a shard past a script that stops its nodes.

use serde::Deserialize;

use crate::validate::Mistake;
use crate::{Config, ShardId};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct StopScripts {
    shard: ShardId,
    /// The call's name, as [`Config::name_of_call`] gives it.
    call: String,
    /// The operator's word that this node has not answered the call, whatever its own note lacks.
    #[serde(default)]
    vouched: bool,
}

/// One time that a shard's log has a script compiled or run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScriptCall {
    /// Each shard counts its calls from one.
    pub number: u64,
    /// Its order time.
    pub nanos: u64,
}

impl ScriptCall {
    /// Stands for all the requests of the envelope with this stamp. No count of calls gets that high.
    pub fn of_envelope(nanos: u64) -> ScriptCall {
        ScriptCall { number: nanos, nanos }
    }

    pub fn is_envelope(self) -> bool {
        self.number == self.nanos
    }
}

impl Config {
    /// The calls that the operator has stopped in `shard`, in order.
    pub fn stopped_scripts(&self, shard: ShardId) -> Vec<ScriptCall> {
        let own = self.stop_scripts.iter().filter(|it| it.shard == shard);
        let mut calls = Vec::from_iter(own.filter_map(|it| self.call_named(shard, &it.call)));
        calls.sort();
        calls.dedup();
        calls
    }

    /// Whether the table that stops this call says `vouched = true`.
    pub fn is_stop_vouched(&self, shard: ShardId, call: ScriptCall) -> bool {
        let mut vouched = self.stop_scripts.iter().filter(|it| it.shard == shard && it.vouched);
        vouched.any(|it| self.call_named(shard, &it.call) == Some(call))
    }

    /// The name ends with a checksum, so that it can be copied from a node's log but not guessed,
    /// mistyped or used for another shard.
    pub fn name_of_call(&self, shard: ShardId, ScriptCall { number, nanos }: ScriptCall) -> String {
        let check =
            crc32fast::hash(format!("{} {shard} {number} {nanos}", self.cluster).as_bytes());
        // Release 0.2.0 would not heed the stop of an envelope, so it must not be able to read its name.
        let first = if number == nanos { "envelope".into() } else { number.to_string() };
        format!("{first}-{nanos}-{check:08x}")
    }

    pub fn call_named(&self, shard: ShardId, name: &str) -> Option<ScriptCall> {
        let mut parts = name.split('-').map(|part| part.parse().ok());
        let (number, nanos) = (parts.next()?, parts.next()??);
        let call = ScriptCall { number: number.unwrap_or(nanos), nanos };
        (self.name_of_call(shard, call) == name).then_some(call)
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
        if config.call_named(table.shard, &table.call).is_none() {
            return mistake(
                "call",
                "no node of this shard has named such a call; copy `shard` and `call` from a \
                 `script_interrupted` or `script_slow` line of a node's log, or from a \
                 `request_interrupted` or `request_slow` line",
            );
        }
    }
    Ok(())
}
