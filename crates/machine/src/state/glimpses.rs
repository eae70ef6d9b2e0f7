//! What the last envelope's requests added to streams, for clients in `XREAD BLOCK`. This is not replicated.

use std::collections::BTreeMap;

use keyspace::{Changes, Glimpse, Keyspace};
use timestamp::Time;
use wire::holds::AttemptId;

/// A verdict may go to another shard or be in a checkpoint, so all that are withheld are dropped at this many.
const WITHHELD_MAX: usize = 1 << 15;

/// It takes none unless it has been told to begin.
#[derive(Default)]
pub struct Glimpses {
    taken: Option<Vec<Glimpse>>,
    /// Those of the jobs whose pushes are in doubt.
    withheld: BTreeMap<AttemptId, Vec<Glimpse>>,
}

impl Glimpses {
    /// Has the next envelope take a glimpse after each request that gives a stream entries.
    pub fn begin(&mut self) {
        self.taken = Some(Vec::new());
    }

    /// Returns them in the order in which they were taken.
    pub fn end(&mut self) -> Vec<Glimpse> {
        self.taken.take().unwrap_or_default()
    }

    pub(super) fn count(&self) -> usize {
        self.taken.as_ref().map_or(0, Vec::len)
    }

    /// Keeps all but the first `count` back until this request has its verdict.
    pub(super) fn withhold(&mut self, count: usize, id: AttemptId) {
        if self.withheld.len() >= WITHHELD_MAX {
            self.withheld.clear();
        }
        self.withheld.extend(self.taken.as_mut().map(|it| (id, it.split_off(count))));
    }

    pub(super) fn end_withholding(&mut self, id: AttemptId, has_committed: bool) {
        let withheld = self.withheld.remove(&id).filter(|_| has_committed);
        self.taken.iter_mut().zip(withheld).for_each(|(taken, withheld)| taken.extend(withheld));
    }

    /// A request has just made these changes.
    pub(super) fn follow(&mut self, changes: &Changes, keyspace: &Keyspace, time: Time) {
        let Some(taken) = &mut self.taken else { return };
        for (key, after) in changes.grown_streams() {
            taken.extend(keyspace.glimpse(key, after, time));
        }
    }
}
