//! A write of cache keys across shards runs on all of them at one time or on none, whatever its answer.

use std::collections::BTreeSet;

use bytes::Bytes;
use order::Time;
use replica::StepKind;
use wire::Op;

use super::serial::DRIFT;
use crate::system::workload::splitters::call_of;
use crate::system::{History, Plan, Verdict, promise};

pub fn check(history: &History, plan: &Plan) -> Verdict {
    for (call, written) in history.splits.iter().zip(written_keys(history)) {
        let keys = BTreeSet::from_iter(written.iter().map(|(key, _)| key));
        promise!("split writes", keys.len() == written.len(), "a piece ran twice: {call:?}");
        let is_at_once = written.iter().all(|(_, stamp)| stamp.abs_diff(written[0].1) <= DRIFT);
        let is_whole = keys.len() == call.keys && is_at_once;
        promise!("split writes", is_whole || keys.is_empty(), "{call:?} wrote only {written:?}");
        let Some((at, answer)) = &call.answer else { continue };
        let is_true = match answer.code() {
            None => is_whole && *answer == call.expected,
            Some("UNKNOWN") => true,
            Some(_) => answer.is_refusal() && keys.is_empty(),
        };
        promise!("split writes", is_true, "{call:?} wrote {written:?}");
        let is_excused = match answer.code() {
            Some("OOM") => plan.max_memory < usize::MAX || !plan.database_caps.is_empty(),
            code => code.is_none() || history.had_faults_by(*at),
        };
        promise!("no errors", is_excused, "{call:?}");
    }
    Ok(())
}

/// For each call, its keys that some op has run on, with that op's stamp.
fn written_keys(history: &History) -> Vec<Vec<(Bytes, Time)>> {
    let mut written = vec![Vec::new(); history.splits.len()];
    let trails = history.trails.iter().filter(|_| !history.splits.is_empty());
    for step in trails.flat_map(|trail| trail.values().flatten()) {
        if matches!(&step.kind, StepKind::Ran(reply) if !reply.starts_with(b"-")) {
            let (op, _) = Op::decode(step.op.clone()).expect("a gateway encoded it");
            for word in BTreeSet::from_iter(op.commands().iter().flatten()) {
                call_of(word).inspect(|&id| written[id].push((word.clone(), step.stamp)));
            }
        }
    }
    written
}
