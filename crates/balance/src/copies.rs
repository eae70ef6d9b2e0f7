//! Keeps a plan from moving keys to a shard that has fewer replicas, unless a drain leaves no other place for them.

use cluster::ShardId;

use crate::{Plan, Refusal, Shard};

/// As [`crate::plan`]. It also returns the shards that get nothing because they have too few replicas.
pub fn plan_keeping_copies(
    shards: &[Shard],
    isolated: Option<u16>,
    replicas: impl Fn(ShardId) -> usize,
) -> Result<(Plan, Vec<ShardId>), Refusal> {
    let most = shards.iter().filter(|it| !it.is_draining).map(|it| replicas(it.id)).max();
    let (mut shards, mut left_out) = (shards.to_vec(), Vec::new());
    loop {
        let plan = crate::plan(&shards, isolated)?;
        let loses_copies = |from, to| replicas(to) < replicas(from) && Some(replicas(to)) < most;
        let Some(risky) = plan.moves.iter().find(|it| loses_copies(it.from, it.to)) else {
            return Ok((plan, left_out));
        };
        shards.retain(|it| it.id != risky.to);
        left_out.push(risky.to);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use cluster::SlotSet;

    use super::*;

    /// The shards that get slots from shard 0, which has them all.
    fn takers(replicas: &[usize], drains: bool) -> Vec<usize> {
        let shard = |id| Shard {
            id: ShardId(id),
            slots: if id == 0 { SlotSet::all() } else { SlotSet::default() },
            is_draining: drains && id == 0,
            max_bytes: 1 << 30,
            limit: Default::default(),
            largest_move: None,
            used_bytes: 0,
            slot_bytes: Default::default(),
            load: 0.0,
            slot_loads: Default::default(),
        };
        let shards = Vec::from_iter((0..replicas.len()).map(shard));
        let (plan, _) = plan_keeping_copies(&shards, None, |id| replicas[id.0]).unwrap();
        BTreeSet::from_iter(plan.moves.iter().map(|it| it.to.0)).into_iter().collect()
    }

    #[test]
    fn keys_move_only_to_shards_with_as_many_replicas() {
        assert_eq!(takers(&[4, 1], false), [0; 0]);
        assert_eq!(takers(&[4, 1, 4, 3, 5], false), [2, 4]);
        assert_eq!(takers(&[4, 1, 4], true), [2]);
    }

    #[test]
    fn a_drain_with_no_such_shard_keeps_as_many_copies_as_it_can() {
        assert_eq!(takers(&[4, 1, 3], true), [2]);
    }
}
