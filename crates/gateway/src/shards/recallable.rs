//! Tells each shard of which old pops this gateway may still send a report. The shard can then forget that the others
//! have been settled.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::ShardId;
use wire::{Recallable, Time};

use super::Shards;
use super::recalls::pop_of;
use super::reports::Report;

/// It also leaves out the pops of the last such period, most of which are about to be read.
const INTERVAL: Duration = Duration::from_secs(10);

/// It says nothing of the pops that are later than so many which it has to name.
const TIMES_MAX: usize = 2048;

impl Shards {
    pub(super) fn review_recallable(&mut self, now: Duration) {
        if now < self.recallable_reviewed + INTERVAL {
            return;
        }
        self.recallable_reviewed = now;
        let mut pops =
            Vec::from_iter(self.unrouted.iter().filter_map(Report::recalled).map(pop_of));
        self.shards.iter_mut().for_each(|it| pops.extend(it.deliveries().pops()));
        let mut times = BTreeMap::<Option<ShardId>, BTreeSet<Time>>::new();
        for (time, slot) in pops {
            times.entry(slot.map(|it| self.map().owner(it))).or_default().insert(time);
        }
        let anywhere = times.remove(&None).unwrap_or_default();
        for id in self.map().shard_list().to_vec() {
            let (slots, own) = (self.map().slots(id).clone(), times.entry(Some(id)).or_default());
            let Some(deliveries) = self.shards.get_mut(id.0).map(|it| it.deliveries()) else {
                continue;
            };
            if deliveries.last_popped.since(Time::ZERO) > INTERVAL {
                let unnamed =
                    own.union(&anywhere).nth(TIMES_MAX).map_or(Time::MAX, |it| it.previous());
                let through = unnamed.min(deliveries.last_popped - INTERVAL);
                let times = own.union(&anywhere).copied().take_while(|&it| it <= through).collect();
                deliveries.recallable = Some(Recallable { slots, through, times }.into());
            }
        }
    }
}
