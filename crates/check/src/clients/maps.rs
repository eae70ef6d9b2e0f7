//! Where the clients of the direct route send each command.

use std::sync::Arc;

use anyhow::{Context, Result};
use lab::bench::{self, SlotMap};
use lab::{Login, Node};
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::record::Ask;

/// One region's nodes, and the slot map that its clients share.
pub(super) struct RegionMap {
    slots: Arc<SlotMap>,
    /// The position in the list of all nodes of each of the map's servers.
    nodes: Vec<usize>,
}

impl RegionMap {
    /// Reads each region's `CLUSTER SLOTS`. The maps keep themselves fresh until they are dropped.
    pub fn read_all(all: &[Node], login: &Login) -> Result<Vec<RegionMap>> {
        let mut maps: Vec<RegionMap> = Vec::new();
        for (first, node) in all.iter().enumerate() {
            if maps.iter().any(|map| map.has(first)) {
                continue;
            }
            let nodes = Vec::from_iter((0..all.len()).filter(|&it| all[it].region == node.region));
            let servers = Vec::from_iter(nodes.iter().map(|&it| &all[it]));
            let slots = SlotMap::of_region(bench::Route::Direct, &servers, login)
                .context("cannot take the direct route; --route gateway does without it")?;
            maps.push(RegionMap { slots: slots.expect("the direct route has a map"), nodes });
        }
        Ok(maps)
    }

    pub fn has(&self, node: usize) -> bool {
        self.nodes.contains(&node)
    }

    pub fn any_node(&self, random: &mut ChaCha8Rng) -> usize {
        *self.nodes.choose(random).expect("a region has nodes")
    }

    /// The node that is advertised for the request's first key.
    pub fn node_for(&self, ask: &Ask) -> usize {
        let key = ask.first_key().expect("only a greeting has no key");
        self.nodes[self.slots.owner_of(key.as_bytes())]
    }

    pub fn refresh_soon(&self) {
        self.slots.doubt();
    }
}
