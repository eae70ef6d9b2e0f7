//! How many shards must log a move, and how many must then speak for one that is silent.
//!
//! The two numbers are chosen so that one of the latter is always among the former.
//! docs/internals/owners.md has the argument.

use std::collections::BTreeSet;

use cluster::ShardId;

use crate::{MoveState, OwnerMap, ShardState};

/// The shards that count, as one [`OwnerMap`] shows them.
///
/// While a shard is being added, maps differ on whether it has had slots yet. So a move goes by the
/// smaller count, and a start by the greater.
pub struct Roll {
    /// Those that are active, or are the taker of a move.
    pub in_use: BTreeSet<ShardId>,
    /// Those of them that have had slots.
    pub established: BTreeSet<ShardId>,
}

impl Roll {
    /// `is_removed` says whether the cluster file has had a shard, and has it no longer.
    pub fn new(
        map: &OwnerMap,
        founding_shards: usize,
        is_removed: impl Fn(ShardId) -> bool,
    ) -> Roll {
        let counts = |&it: &ShardId| map.state(it) != ShardState::Closed && !is_removed(it);
        let givers = map.last_moves().map(|(giver, _)| giver);
        let established = ShardId::all(founding_shards).chain(map.owners()).chain(givers);
        let established = BTreeSet::from_iter(established.filter(counts));
        let unended = map.last_moves().filter(|(_, it)| it.state() != MoveState::Ended);
        let others = map.shards_in(ShardState::Active).chain(unended.map(|(_, it)| it.taker()));
        Roll { in_use: others.filter(counts).chain(established.clone()).collect(), established }
    }

    /// How many shards may miss a move.
    pub fn may_miss(&self) -> usize {
        may_miss(self.established.len())
    }

    /// How many shards an operator can excuse. The starting shard must hear more than may have missed a move.
    pub fn may_be_excused(&self) -> usize {
        let needed = if self.vouchers() == 1 { 0 } else { self.vouchers() };
        self.established.len().saturating_sub(1 + needed)
    }

    /// How many established shards that serve can speak for those that are silent.
    pub fn vouchers(&self) -> usize {
        may_miss(self.in_use.len()) + 1
    }
}

/// Most shards log a move, and always one beside its giver and its taker. That one can tell a giver
/// that has gone back, even if an operator has wrongly excused the taker.
fn may_miss(shards: usize) -> usize {
    shards.saturating_sub((shards / 2 + 1).max(3))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LastMove, Time};

    #[test]
    fn a_shard_that_is_being_added_makes_neither_a_move_nor_a_start_easier() {
        let numbers = |map: &OwnerMap, founders| {
            let roll = Roll::new(map, founders, |_| false);
            (roll.may_miss(), roll.vouchers())
        };
        let mut map = OwnerMap::default();
        let by_size = [2, 3, 4, 5, 60].map(|founders| numbers(&map, founders));
        assert_eq!(by_size, [(0, 1), (0, 1), (1, 2), (2, 3), (29, 30)]);
        map.set_last_move(ShardId(0), LastMove { taker: 4, ..LastMove::default() });
        assert_eq!(numbers(&map, 4), (1, 3));
        map.claim(&"7".parse().unwrap(), ShardId(4), Time::from_nanos(1));
        assert_eq!(numbers(&map, 4), (2, 3));
        map.set_state(ShardId(1), ShardState::Closed);
        assert_eq!(numbers(&map, 4), (1, 2));
    }
}
