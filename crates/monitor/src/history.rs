//! How far back the history of removed items reaches, and what the alarms for lost jobs say.

use cluster::{Config, NodeId, ShardId};
use serde::Serialize;

use crate::findings::Kind;
use crate::overview::Answer;
use crate::report::{History, LostAlarm};
use crate::shard::Shard;
use crate::words;

/// A look fails whenever a shard is away for a moment, which other findings tell better.
const FAILED_LOOKS_MAX: u64 = 6;

/// The reach of the shard whose history is the shortest. A shard's is that of its best replica.
#[derive(Debug, Serialize)]
pub struct Reach {
    pub shard: ShardId,
    #[serde(flatten)]
    pub history: History,
    /// Some shards have been removed whose histories no other keeps.
    pub lacks_removed_shards: bool,
}

impl Reach {
    pub(crate) fn new(config: &Config, shards: &[Shard]) -> Option<Reach> {
        let kept = shards.iter().filter_map(|it| it.replicas().map(|it| it.history.legacies).max());
        let lacks_removed_shards = config.removed_shard_count() > kept.sum();
        let seconds = |it: &Reach| it.history.reach_s.unwrap_or(f64::INFINITY);
        let by_reach = |a: &Reach, b: &Reach| seconds(a).total_cmp(&seconds(b));
        let best = |shard: &Shard| {
            shard
                .replicas()
                .map(|it| Reach { shard: shard.id, history: it.history, lacks_removed_shards })
                .max_by(by_reach)
        };
        shards.iter().filter_map(best).min_by(by_reach)
    }

    pub(crate) fn describe(&self) -> String {
        let reach = match self.history.reach_s {
            Some(seconds) => format!("{} in shard {}", words::span(1e3 * seconds), self.shard),
            None => "to the beginning".into(),
        };
        if self.lacks_removed_shards { reach + ", without the removed shards" } else { reach }
    }
}

/// Several nodes keep the same watch, so each table is judged by one whose last look has succeeded, if any has.
pub(crate) fn check_alarms(config: &Config, answers: &[Answer]) -> Vec<(Kind, NodeId, String)> {
    let best = |table: usize| {
        let of_node = |node: NodeId| Some((node, answers[node].as_ref().ok()?.lost.get(table)?));
        config
            .node_ids()
            .filter_map(of_node)
            .max_by_key(|(_, it)| (it.failed_looks == 0, it.lost, it.unproven, it.beyond_reach))
    };
    let mut cases = Vec::new();
    for (
        node,
        LostAlarm { from, lost, without_id, unproven, beyond_reach, failed_looks, problem },
    ) in (0..).map_while(best)
    {
        let jobs = |count: &u64| words::counted(*count as usize, "job");
        if *lost > 0 {
            cases.push((Kind::LostJobs, node, format!("{} from {from}", jobs(lost))));
        }
        if let Some(problem) = problem.as_ref().filter(|_| *failed_looks > FAILED_LOOKS_MAX) {
            cases.push((Kind::BlindAlarm, node, format!("{from}: {problem}")));
        } else if *without_id > 0 {
            cases.push((
                Kind::BlindAlarm,
                node,
                format!("{} from {from} had no id", jobs(without_id)),
            ));
        } else if *beyond_reach > 0 {
            let doubt = format!("the history cannot tell of {} from {from}", jobs(beyond_reach));
            cases.push((Kind::BlindAlarm, node, doubt));
        } else if *unproven > 0 {
            let jobs = jobs(unproven);
            cases.push((
                Kind::BlindAlarm,
                node,
                format!(
                    "{jobs} left {from} with no id and no sure push, and equal ones may hide a loss"
                ),
            ));
        }
    }
    cases
}
