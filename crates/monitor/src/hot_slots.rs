//! Finds a slot that is filling the nodes of a shard which it shares with others.

use cluster::{Database, ShardId};

use crate::load::{Hot, Load};
use crate::overview::Answer;
use crate::report::Report;
use crate::shard::Shard;
use crate::words;

/// A thread that is this busy has little room for a fault, which may double its work.
const BUSY: f64 = 0.7;
/// A slot is to blame if it has this share of the thread's commands, and this many a second. With fewer,
/// the machine is busy with something else.
const SHARE: f64 = 0.5;
const RATE: f64 = 5000.0;

/// Each shard that has such a slot, with how busy its busiest node is and what to say.
pub fn check(shards: &[Shard], answers: &[Answer]) -> Vec<(ShardId, f64, String)> {
    let load = Load::sum(answers);
    let examine = |shard: &Shard| {
        let hot = load.slots.iter().find(|hot| hot.shard == shard.id)?;
        let share = hot.rate.total() / load.shards.get(&shard.id)?.total();
        if hot.rate.total() < RATE || share < SHARE || !has_company(hot, shard) {
            return None;
        }
        let reports = shard.members.iter().filter_map(|it| answers[it.node].as_ref().ok());
        let busy = reports.map(|report| busy_with(hot, report)).fold(0.0, f64::max);
        let detail = format!(
            "{} has {:.0}% of its commands ({}/s), and a node is {:.0}% busy; run `waybill \
             rebalance --isolate {}`",
            hot.place(),
            share.min(1.0) * 100.0,
            words::count(hot.rate.total()),
            busy * 100.0,
            hot.slot,
        );
        (busy >= BUSY).then_some((shard.id, busy, detail))
    };
    shards.iter().filter_map(examine).collect()
}

/// Whether the shard owns anything but this slot, or this database.
fn has_company(hot: &Hot, shard: &Shard) -> bool {
    let database = Database::of_slot(hot.slot.min(cluster::ALL_SLOTS as u16 - 1));
    let own = if database.is_undivided() { database.slots().len() } else { 1 };
    shard.freshest().is_some_and(|replica| replica.ownership.owned.len() > own)
}

/// A gateway serves every shard, so its thread counts only if the slot has most of its commands.
fn busy_with(hot: &Hot, report: &Report) -> f64 {
    let own = report.load.slots.iter().find(|it| it.slot == hot.slot);
    let fills_gateway = own.is_some_and(|it| it.rate.total() >= SHARE * report.load.total());
    report.process.busy.replicas.max(if fills_gateway { report.process.busy.gateway } else { 0.0 })
}
