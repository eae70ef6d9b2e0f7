//! Which shards a local cluster has now, and where.
//!
//! The nodes form a grid. `eu-2` is in the row of its region, and in *column* 2. A shard lies in one
//! column, and in the first few regions. At first a shard has the number of its column, but numbers
//! are never used again, so that changes as shards come and go. A cluster may also have several shards in each column.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Size {
    pub shards: usize,
    /// It has the first so many of [`super::REGIONS`].
    pub regions: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Place {
    /// The places are numbered column by column.
    #[serde(rename = "column")]
    index: usize,
    regions: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Placement {
    pub revision: u32,
    /// Each shard's place. A removed shard has none.
    places: Vec<Option<Place>>,
    #[serde(default = "one")]
    pub shards_per_node: usize,
    /// The first port of each column that was added, or brought back, after the founding.
    pub added_ports: BTreeMap<usize, u16>,
}

fn one() -> usize {
    1
}

impl Size {
    fn has(self, place: Place) -> bool {
        place.index < self.shards && place.regions == self.regions
    }
}

impl Placement {
    pub fn new(Size { shards, regions }: Size, shards_per_node: usize) -> Placement {
        let places = (0..shards).map(|index| Some(Place { index, regions })).collect();
        Placement { revision: 1, places, shards_per_node, added_ports: BTreeMap::new() }
    }

    /// How many columns so many shards take.
    pub fn columns(&self, shards: usize) -> usize {
        shards.div_ceil(self.shards_per_node)
    }

    /// While it is being resized, this covers both the old and the new size.
    pub fn size(&self) -> Size {
        let most = |of: fn(Place) -> usize| self.live().map(|(_, it)| of(it)).max().unwrap_or(0);
        Size { shards: most(|it| it.index + 1), regions: most(|it| it.regions) }
    }

    /// The shards that one node hosts.
    pub fn hosted(&self, region: usize, column: usize) -> Vec<usize> {
        let here = self
            .live()
            .filter(|(_, it)| it.index / self.shards_per_node == column && region < it.regions);
        here.map(|(shard, _)| shard).collect()
    }

    /// All that have not been removed.
    pub fn shards(&self) -> Vec<usize> {
        self.live().map(|(shard, _)| shard).collect()
    }

    pub fn removed(&self) -> Vec<usize> {
        (0..self.places.len()).filter(|&shard| self.places[shard].is_none()).collect()
    }

    /// The shards that have no place in a cluster of this size.
    pub fn surplus(&self, size: Size) -> Vec<usize> {
        self.live().filter(|&(_, place)| !size.has(place)).map(|(shard, _)| shard).collect()
    }

    /// Adds the shards that a cluster of this size has, and this one lacks.
    pub fn extend(&mut self, Size { shards, regions }: Size) {
        let mut lacking = Vec::from_iter((0..shards).map(|index| Some(Place { index, regions })));
        lacking.retain(|place| !self.places.contains(place));
        self.revision += u32::from(!lacking.is_empty());
        self.places.extend(lacking);
    }

    pub fn remove_surplus(&mut self, size: Size) {
        let surplus = self.surplus(size);
        self.revision += u32::from(!surplus.is_empty());
        surplus.into_iter().for_each(|shard| self.places[shard] = None);
    }

    fn live(&self) -> impl Iterator<Item = (usize, Place)> {
        self.places.iter().enumerate().filter_map(|(shard, place)| Some((shard, (*place)?)))
    }
}
