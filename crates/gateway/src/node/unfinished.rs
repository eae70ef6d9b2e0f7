//! Bounds the memory that all connections together hold in unfinished or blocked commands and open transactions.
//!
//! When the total is too large, the connection that has held its share for longest loses it. An honest
//! client finishes a large command in seconds, so those that hoard memory cannot crowd it out.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::event::ClientId;

/// A connection that holds no more than this is not counted, and never evicted.
const FREE_BYTES: usize = 16 << 10;

/// What the connections that have not logged in may hold together, such as behind a password that
/// waits for its hash.
pub const STRANGERS_BYTES_MAX: usize = 64 << 20;

pub struct Unfinished {
    limit: usize,
    total: usize,
    holders: FxHashMap<ClientId, Holder>,
    /// The holders by place, so that the first has held its bytes for longest.
    oldest_first: BTreeMap<u64, ClientId>,
    last_place: u64,
}

struct Holder {
    place: u64,
    bytes: usize,
}

impl Unfinished {
    pub fn new(limit: usize) -> Unfinished {
        Unfinished {
            limit,
            total: 0,
            holders: FxHashMap::default(),
            oldest_first: BTreeMap::new(),
            last_place: 0,
        }
    }

    pub fn set_limit(&mut self, limit: usize) {
        self.limit = limit;
    }

    /// Records what a connection holds now. One that holds less than before has finished something,
    /// and goes to the back of the line.
    pub fn set(&mut self, id: ClientId, bytes: usize) {
        let before = self.remove(id);
        if bytes <= FREE_BYTES {
            return;
        }
        self.last_place += 1;
        let place = before.filter(|it| it.bytes <= bytes).map_or(self.last_place, |it| it.place);
        self.holders.insert(id, Holder { place, bytes });
        self.oldest_first.insert(place, id);
        self.total += bytes;
    }

    /// A connection that must drop what it holds, while the total is over the limit.
    pub fn evict(&mut self) -> Option<ClientId> {
        let id = *self.oldest_first.values().next().filter(|_| self.total > self.limit)?;
        self.remove(id);
        Some(id)
    }

    fn remove(&mut self, id: ClientId) -> Option<Holder> {
        let holder = self.holders.remove(&id)?;
        self.oldest_first.remove(&holder.place);
        self.total -= holder.bytes;
        Some(holder)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn the_connection_that_has_gone_longest_without_finishing_is_evicted() {
        let mut unfinished = Unfinished::new(10 * MIB);
        for (id, bytes) in
            [(0, FREE_BYTES), (1, 3 * MIB), (2, MIB), (3, MIB), (1, MIB), (2, 2 * MIB)]
        {
            unfinished.set(id, bytes);
        }
        assert_eq!(unfinished.evict(), None);
        unfinished.set(4, 9 * MIB);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| unfinished.evict())), [2, 3]);
    }
}
