//! Checks that each slot has one owner, from what the shards say of themselves.
//!
//! Their reports are not of one instant. So the slots that are changing hands count as neither
//! missing nor doubled, and a shard with no recent report may own any.

use cluster::{ShardId, SlotSet};

use crate::findings::Kind;
use crate::report::Slots;
use crate::shard::Shard;
use crate::words;

/// What is wrong, and in which shard.
pub type Fault = (Kind, ShardId, String);

/// A shard that `awaits_walls` cannot catch up before others start, so its reports count though they are behind.
pub fn check(shards: &[Shard], awaits_walls: impl Fn(&Shard) -> bool) -> Vec<Fault> {
    let mut faults = Vec::new();
    let mut serving = Vec::new();
    for shard in shards {
        let current = || shard.replicas().filter(|it| !it.is_behind()).map(|it| &it.ownership);
        let stuck = shard.replicas().filter(|_| awaits_walls(shard)).map(|it| &it.ownership);
        if let Some(slots) = current().find(|it| it.is_serving) {
            serving.push((shard.id, slots));
        } else if let Some(slots) = current().chain(stuck).max_by_key(|it| it.awaited.len()) {
            let detail = format!("has not heard from {}", words::shards(&slots.awaited));
            faults.extend((!slots.awaited.is_empty()).then_some((
                Kind::Unchecked,
                shard.id,
                detail,
            )));
        }
    }
    let moving = union(&serving, |it| &it.in_motion);
    let owned = union(&serving, |it| &it.owned);
    let mut missing = SlotSet::all().difference(&owned).difference(&moving);
    let mut earlier = moving.clone();
    for (position, &(shard, slots)) in serving.iter().enumerate() {
        let doubled = slots.owned.intersection(&earlier).difference(&moving);
        earlier = earlier.union(&slots.owned);
        for (other, theirs) in serving[..position].iter().filter(|_| !doubled.is_empty()) {
            let shared = doubled.intersection(&theirs.owned);
            let detail = format!("slots {shared}, which shard {other} has too");
            faults.extend((!shared.is_empty()).then_some((Kind::TwoOwners, shard, detail)));
        }
        let forgotten = slots.forgotten.intersection(&missing);
        if !forgotten.is_empty() {
            missing = missing.difference(&forgotten);
            faults.push((Kind::NoOwner, shard, format!("has forgotten slots {forgotten}")));
        }
        if !slots.set_aside.is_empty() {
            // Only those with keys are kept, so they may be scattered.
            let detail = match slots.set_aside.ranges().nth(crate::words::LISTED_MAX) {
                None => format!("slots {}", slots.set_aside),
                Some(_) => format!("{} slots", slots.set_aside.len()),
            };
            faults.push((Kind::SetAside, shard, detail));
        }
    }
    let is_listed = |id: &&ShardId| shards.iter().any(|shard| shard.id == **id);
    let is_needed = |id: &&ShardId| serving.iter().all(|(_, it)| it.needed.contains(id));
    let needed = serving.first().map_or(&[][..], |(_, slots)| &slots.needed);
    let mut unlisted = needed.iter().filter(|id| !is_listed(id)).filter(is_needed).peekable();
    let has_unlisted = unlisted.peek().is_some();
    faults.extend(unlisted.map(|&id| (Kind::Unlisted, id, "it has not been closed".into())));
    if serving.len() == shards.len() && !missing.is_empty() && !has_unlisted {
        let detail = format!("none has any record of slots {missing}");
        faults.extend(shards.iter().map(|shard| (Kind::NoOwner, shard.id, detail.clone())));
    }
    faults
}

fn union(shards: &[(ShardId, &Slots)], part: fn(&Slots) -> &SlotSet) -> SlotSet {
    shards.iter().flat_map(|(_, slots)| part(slots).ranges()).collect()
}
