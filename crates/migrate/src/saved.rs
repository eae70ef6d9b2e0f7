//! Reads a saved shard's keys as a client would have seen them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use anyhow::{Result, ensure};
use cluster::{ShardId, SlotSet};
use node::backup::Saved;
use replica::{Snapshot, Tables};

/// The slots that each saved shard holds.
pub type Sources = BTreeMap<ShardId, SlotSet>;

pub struct Reader<'a> {
    saved: &'a Saved,
    sources: &'a Sources,
    deciders: BTreeMap<ShardId, Tables>,
}

impl<'a> Reader<'a> {
    pub fn new(saved: &'a Saved, sources: &'a Sources) -> Self {
        Reader { saved, sources, deciders: BTreeMap::new() }
    }

    pub fn read(&mut self, shard: ShardId, slots: &SlotSet) -> Result<Snapshot> {
        let Reader { saved, sources, deciders } = self;
        let mut snapshot = saved.read(shard, slots)?;
        // What a request across shards has made of a held key is still with the shard that decided it.
        snapshot.tables.holds.keep_only(slots);
        let anchors = snapshot.tables.holds.anchors();
        let unknown = anchors.intersection(&saved.layout.missing());
        ensure!(unknown.is_empty(), "a key was held for slots {unknown}, which no saved shard has");
        for (&other, _) in sources.iter().filter(|(_, slots)| !slots.is_disjoint(&anchors)) {
            if let Entry::Vacant(entry) = deciders.entry(other) {
                entry.insert(saved.read(other, SlotSet::EMPTY)?.tables);
            }
        }
        let known = Vec::from_iter(deciders.iter().map(|(shard, it)| (&sources[shard], &it.holds)));
        snapshot.tables.holds.complete(&mut snapshot.keyspace, &known);
        snapshot.keyspace.set_ageing(snapshot.tables.ageing);
        Ok(snapshot)
    }
}
