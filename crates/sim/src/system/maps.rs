//! Which shard each gateway took to own each slot, and which one did, in true time.
//!
//! Some promises speak of a command's shard, which the gateway looks up in its own slot map. With this
//! record the judge can hold it to them even while slots move.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use cluster::SlotSet;

/// In a cluster with more slots in use than this, the rest are not watched.
const WATCHED_MAX: usize = 64;

/// A node, and a run of its program.
type Process = (usize, u64);

#[derive(Clone, Default)]
pub struct Maps {
    watched: Vec<u16>,
    /// Since when each gateway has had which owners for the watched slots.
    beliefs: BTreeMap<Process, Vec<(Duration, Vec<usize>)>>,
    /// Each change of a shard's slots, with the time at which a replica first applied it.
    pub changes: Vec<(Duration, usize, SlotSet)>,
}

impl Maps {
    pub fn watching(slots: impl Iterator<Item = u16>) -> Maps {
        Maps { watched: slots.take(WATCHED_MAX).collect(), ..Maps::default() }
    }

    pub fn note_belief(&mut self, process: Process, now: Duration, owner: impl Fn(u16) -> usize) {
        let owners = self.watched.iter().map(|&slot| owner(slot));
        let beliefs = self.beliefs.entry(process).or_default();
        if beliefs.last().is_none_or(|(_, last)| !last.iter().copied().eq(owners.clone())) {
            beliefs.push((now, owners.collect()));
        }
    }

    pub fn note_change(&mut self, now: Duration, shard: usize, owned: &SlotSet) {
        self.changes.push((now, shard, owned.clone()));
    }

    /// When a replica first applied each change of the shard's slots.
    pub fn changes_of(&self, shard: usize) -> impl Iterator<Item = Duration> {
        self.changes.iter().filter(move |it| it.1 == shard).map(|it| it.0)
    }

    /// Every shard that the gateway took to own the slot at some time in `during`, if it is watched.
    pub fn believed_owners(
        &self,
        process: Process,
        slot: u16,
        during: RangeInclusive<Duration>,
    ) -> Option<BTreeSet<usize>> {
        let place = self.watched.iter().position(|&it| it == slot)?;
        Some(self.beliefs_of(process, during)?.map(|owners| owners[place]).collect())
    }

    /// Whether the gateway took one shard to own all the watched slots, at some time in `during`.
    pub fn had_one_owner(&self, process: Process, during: RangeInclusive<Duration>) -> bool {
        let mut beliefs = self.beliefs_of(process, during).into_iter().flatten();
        beliefs.any(|owners| owners.iter().all(|&owner| owner == owners[0]))
    }

    fn beliefs_of(
        &self,
        process: Process,
        during: RangeInclusive<Duration>,
    ) -> Option<impl Iterator<Item = &Vec<usize>>> {
        let beliefs = self.beliefs.get(&process)?;
        let first = beliefs.partition_point(|(since, _)| since < during.start()).saturating_sub(1);
        let later = beliefs[first + 1..].iter().take_while(move |(since, _)| since <= during.end());
        Some([&beliefs[first]].into_iter().chain(later).map(|(_, owners)| owners))
    }

    /// Whether another shard had taken the slot by `from`, and `shard` did not have it again by `to`.
    pub fn had_lost(&self, shard: usize, slot: u16, from: Duration, to: Duration) -> bool {
        let owners = || self.changes.iter().filter(|(_, _, owned)| owned.contains(slot));
        owners().rfind(|(at, ..)| *at <= from).is_some_and(|&(_, owner, _)| owner != shard)
            && !owners().any(|&(at, owner, _)| owner == shard && from < at && at <= to)
    }
}
