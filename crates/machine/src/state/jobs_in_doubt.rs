//! Finds the jobs in doubt of some saved shards: those that a restore of them would have in its ledgers.

use std::collections::BTreeMap;

use bytes::Bytes;
use cluster::{ShardId, SlotSet};
use resp::Reply;

use super::Tables;
use super::regroup::finish_draining;

/// It keeps only what it needs of each shard.
#[derive(Default)]
pub struct JobsInDoubt(BTreeMap<ShardId, Tables>);

impl JobsInDoubt {
    /// Every pop whose reply was not known to have arrived counts, listed or not.
    pub fn add(&mut self, shard: ShardId, mut tables: Tables) {
        tables.end_sessions();
        let Tables { moves, ledger, calendar, .. } = tables;
        self.0.insert(shard, Tables { moves, ledger, calendar, ..Tables::default() });
    }

    /// The qualified key of each job in these slots of these shards, and its entry as `WB.UNCLAIMED` gives that.
    pub fn list(mut self, sources: &BTreeMap<ShardId, SlotSet>) -> Vec<(Bytes, Reply)> {
        let givers = self.0.iter().filter(|(_, it)| it.moves.departure().is_some());
        for giver in Vec::from_iter(givers.map(|(&shard, _)| shard)) {
            finish_draining(&mut self.0, giver);
        }
        let mut jobs = Vec::new();
        for (shard, slots) in sources {
            let tables = &self.0[shard];
            let entries = tables.unclaimed_in(slots);
            jobs.extend(entries.map(|it| (it.key.clone(), it.describe(tables.calendar(), true))));
        }
        jobs
    }
}
