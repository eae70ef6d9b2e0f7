//! A page of `SCAN`.
//!
//! A shard's page ends with the *run* of slots in which it began. Moves can leave thousands of short runs, so a page that
//! begins in one is asked for together with the first pages of the next, and is joined with as many as follow on.

use std::ops::Range;

use bytes::Bytes;
use cluster::SlotSet;
use keyspace::Merge;
use resp::{Args, Reply};
use wire::Op;

use super::plan::{Piece, Plan, Planned, Planner, Work};
use super::split::Split;
use crate::words::is;

/// A cursor has its slot above this many bits of position.
const SLOT_SHIFT: u32 = 32;

/// A run of so many slots is worth a page of its own.
const LONG_RUN_SLOTS: usize = 64;
const RUNS_IN_PAGE_MAX: usize = 128;
/// The later runs are read in vain if an earlier one fills the page, so each is asked for no more keys than this.
const LATER_COUNT: &str = "10";

/// Plans the page from the cursor on, or from the next of `slots`. An `Err` is the whole reply.
pub fn plan(planner: &Planner, slots: &SlotSet, mut args: Args) -> Result<Planned, Reply> {
    let reached = keyspace::cursor_slot(&args)?;
    let run_from = |slot| {
        let start = slots.range_from(slot)?.start;
        let owned = planner.map.slots(planner.map.owner(start)).range_from(start);
        Some(start..owned.map_or(start + 1, |it| it.end))
    };
    let Some(first) = run_from(reached) else { return Err(page(Reply::bulk("0"), Vec::new())) };
    if first.start != reached {
        args[1] = cursor_at(first.start);
    }
    let slot = first.start;
    let next = |last: &Range<u16>| run_from(last.end).filter(|_| last.len() < LONG_RUN_SLOTS);
    let runs = Vec::from_iter(std::iter::successors(Some(first), next).take(RUNS_IN_PAGE_MAX));
    if runs.len() == 1 {
        return Ok(Planned::Read { slot, op: Op::Command(args) });
    }
    // A confined user's permissions must stay last.
    let mut later = Args::from(&args[..2]);
    later.extend(["COUNT", LATER_COUNT].map(Bytes::from));
    later.extend(args[2..].chunks(2).filter(|it| !is(&it[0], "count")).flatten().cloned());
    let piece = |run: &Range<u16>| {
        later[1] = cursor_at(run.start);
        let op = Op::Command(if run.start == slot { args.clone() } else { later.clone() });
        Piece { slot: run.start, op: op.encode_in(planner.database, planner.protocol) }
    };
    let mut split = Split::scattered(runs.iter().map(piece).collect(), Merge::Concat);
    split.run_ends = runs.iter().map(|run| run.end).collect();
    Ok(Planned::Other(Plan { work: Work::Split(Box::new(split)), ..Plan::default() }))
}

/// Joins the pages up to the first that did not stop just at the end of its run. It is full, or the slots have moved.
pub fn join(run_ends: &[u16], pages: impl Iterator<Item = Reply>) -> Reply {
    let (mut cursor, mut keys) = (Reply::Nil, Vec::new());
    for (reply, &end) in pages.zip(run_ends) {
        let Reply::Array(halves) = reply else { return reply };
        let Ok([next, Reply::Array(found)]) = <[Reply; 2]>::try_from(halves) else { break };
        keys.extend(found);
        cursor = next;
        if cursor != Reply::Bulk(cursor_at(end)) {
            break;
        }
    }
    page(cursor, keys)
}

fn page(cursor: Reply, keys: Vec<Reply>) -> Reply {
    Reply::Array(vec![cursor, Reply::Array(keys)])
}

fn cursor_at(slot: u16) -> Bytes {
    (u64::from(slot) << SLOT_SHIFT).to_string().into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use cluster::{Database, SLOTS, ShardId, SlotMap, slot_of};
    use keyspace::{Context, Keyspace};
    use wire::Time;

    use super::*;

    /// Scans three shards that own every third slot, and counts the pages.
    fn pages_for(keys: usize) -> usize {
        let all = 0..SLOTS as u16;
        let mut map = SlotMap::even(3);
        let mut shards = [0, 1, 2].map(|shard| {
            let slots = SlotSet::from_iter(all.clone().skip(shard).step_by(3).map(|it| it..it + 1));
            map.assign(&slots, ShardId(shard));
            Keyspace::new(slots)
        });
        let mut run = |slot: u16, args: &[Bytes]| {
            let (command, time) = (keyspace::lookup(&args[0]).unwrap(), Time::from_nanos(1));
            shards[usize::from(slot % 3)].execute(command, args, time, &mut Context::default())
        };
        let mut missing = BTreeSet::from_iter((0..keys).map(|it| Bytes::from(format!("key{it}"))));
        for key in &missing {
            assert_eq!(run(slot_of(key), &["SET".into(), key.clone(), "1".into()]), Reply::OK);
        }
        let planner = Planner {
            map: &map,
            cache_keys: &Default::default(),
            database: Database::ZERO,
            protocol: Default::default(),
        };
        let (mut cursor, mut pages) = (Bytes::from("0"), 0);
        while pages == 0 || cursor != "0" {
            let args = Args::from_iter(["SCAN".into(), cursor]);
            let reply = match plan(&planner, &all.clone().into(), args).unwrap() {
                Planned::Read { slot, op: Op::Command(args) } => run(slot, &args),
                Planned::Other(Plan { work: Work::Split(split), .. }) => {
                    let answer = |piece: &Piece| match Op::decode(piece.op.clone()) {
                        Ok((Op::Command(args), _)) => run(piece.slot, &args),
                        _ => panic!(),
                    };
                    join(&split.run_ends, split.pieces.iter().map(answer))
                }
                _ => panic!(),
            };
            let Reply::Array(halves) = reply else { panic!("{reply:?}") };
            let [Reply::Bulk(next), Reply::Array(found)] = &halves[..] else { panic!() };
            assert!(found.iter().all(|it| matches!(it, Reply::Bulk(key) if missing.remove(key))));
            (cursor, pages) = (next.clone(), pages + 1);
        }
        assert_eq!(missing.len(), 0);
        pages
    }

    #[test]
    fn scattered_slots_give_each_key_once_in_few_pages() {
        assert_eq!(pages_for(200), SLOTS / RUNS_IN_PAGE_MAX);
        assert!(pages_for(80_000) < 1000);
    }
}
