//! Looks through a shard's keys for its longest queues, since no write may ever name one that is stuck. It is not replicated.

use std::collections::BTreeSet;

use bytes::Bytes;
use cluster::Database;
use keyspace::Keyspace;

/// How many keys and slots one step looks at. That takes about a tenth of a millisecond.
const STEP: usize = 2048;

#[derive(Clone)]
pub struct QueueSearch {
    /// The slots that are left. The last is being searched, and its next key has this rank.
    slots: Vec<u16>,
    rank: usize,
    longest: BTreeSet<(usize, Database, Bytes)>,
}

impl QueueSearch {
    pub fn new(keyspace: &Keyspace) -> QueueSearch {
        QueueSearch { slots: keyspace.owned().iter().collect(), rank: 0, longest: BTreeSet::new() }
    }

    /// The step that ends the search returns up to `most` queues.
    pub fn step(&mut self, keyspace: &Keyspace, most: usize) -> Vec<(Database, Bytes)> {
        let mut left = STEP;
        while let Some(&slot) = self.slots.last() {
            for queue in keyspace.queues_in(slot, self.rank).take(left) {
                (self.rank, left) = (self.rank + 1, left - 1);
                let Some((key, length)) = queue else { continue };
                self.longest.insert((length, Database::of_slot(slot), Bytes::copy_from_slice(key)));
                if self.longest.len() > most {
                    self.longest.pop_first();
                }
            }
            if left == 0 {
                return Vec::new();
            }
            self.slots.pop();
            (self.rank, left) = (0, left - 1);
        }
        std::mem::take(&mut self.longest).into_iter().map(|it| (it.1, it.2)).collect()
    }
}
