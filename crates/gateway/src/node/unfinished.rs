//! Bounds the memory that all connections together hold in unfinished or blocked commands and open transactions.
//!
//! When the total is too large, the connection that has held its share for longest loses it, so those that hoard memory
//! cannot crowd out an honest client. But all sockets are read in turn, so in a crowd the oldest is also the nearest to its end.
//! The oldest of those that are still sending are therefore spared, up to half of the memory, and some command always finishes.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::event::ClientId;

/// A connection that holds no more than this is not counted, and never evicted.
pub const FREE_BYTES: usize = 16 << 10;

/// What the connections that have not logged in may hold together, such as behind a password that
/// waits for its hash.
pub const STRANGERS_BYTES_MAX: usize = 64 << 20;

/// Between two reads of a connection that is sending, each other one brings less than this.
const ROUND_BYTES: u64 = 128 << 10;

pub struct Unfinished {
    limit: usize,
    total: usize,
    holders: FxHashMap<ClientId, Holder>,
    /// The holders by place, so that the first has held its bytes for longest.
    oldest_first: BTreeMap<u64, ClientId>,
    last_place: u64,
    /// By how much the holders have ever grown.
    growth: u64,
}

#[derive(Clone, Copy)]
struct Holder {
    place: u64,
    bytes: usize,
    /// What [`Unfinished::growth`] was when it last grew. Absent unless more input would finish what it holds.
    grown_at: Option<u64>,
}

impl Unfinished {
    pub fn new(limit: usize) -> Unfinished {
        Unfinished {
            limit,
            total: 0,
            holders: FxHashMap::default(),
            oldest_first: BTreeMap::new(),
            last_place: 0,
            growth: 0,
        }
    }

    pub fn set_limit(&mut self, limit: usize) {
        self.limit = limit;
    }

    /// Records what a connection holds now, and whether it needs more input to finish that. One that holds less than
    /// before has finished something, and goes to the back of the line.
    pub fn set(&mut self, id: ClientId, bytes: usize, is_sending: bool) {
        let before = self.remove(id).filter(|it| it.bytes <= bytes);
        if bytes <= FREE_BYTES {
            return;
        }
        self.last_place += 1;
        let old = before.unwrap_or(Holder { place: self.last_place, bytes: 0, grown_at: None });
        self.growth += (bytes - old.bytes) as u64;
        let grown_at = if bytes > old.bytes { Some(self.growth) } else { old.grown_at };
        let grown_at = grown_at.filter(|_| is_sending);
        self.holders.insert(id, Holder { place: old.place, bytes, grown_at });
        self.oldest_first.insert(old.place, id);
        self.total += bytes;
    }

    /// The connections that must drop what they hold, if the total is over the limit. The gateway has so many in all.
    pub fn evict(&mut self, connections: usize) -> Vec<ClientId> {
        // One has stopped sending if the others have brought far more than a round of reads since.
        let patience = self.limit as u64 / 2 + connections as u64 * ROUND_BYTES;
        let (mut excess, mut room) = (self.total.saturating_sub(self.limit), self.limit / 2);
        let mut evicted = Vec::new();
        for &id in self.oldest_first.values() {
            let Holder { bytes, grown_at, .. } = self.holders[&id];
            if excess == 0 {
                break;
            } else if bytes <= room && grown_at.is_some_and(|at| self.growth - at <= patience) {
                room -= bytes;
            } else {
                excess = excess.saturating_sub(bytes);
                evicted.push(id);
            }
        }
        evicted.iter().for_each(|&id| _ = self.remove(id));
        evicted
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
            unfinished.set(id, bytes, true);
        }
        assert_eq!(unfinished.evict(4), [0; 0]);
        unfinished.set(4, 9 * MIB, true);
        assert_eq!(unfinished.evict(5), [2, 3]);
    }

    /// Each is read in turn, and begins again when it has finished or been evicted. Returns how many commands finish.
    fn finished_by_a_crowd(clients: usize, reads: usize, is_spared: bool) -> usize {
        let (mut unfinished, mut finished) = (Unfinished::new(256 * MIB), 0);
        let mut held = vec![0; clients];
        for id in (0..clients).cycle().take(3 * reads * clients) {
            held[id] = (held[id] + 1) % reads;
            finished += usize::from(held[id] == 0);
            unfinished.set(id as ClientId, held[id] * (64 << 10), is_spared);
            if id % 50 == 0 {
                unfinished.evict(clients).into_iter().for_each(|it| held[it as usize] = 0);
            }
        }
        finished
    }

    #[test]
    fn some_of_a_crowd_finish_though_their_commands_do_not_fit_together() {
        for (clients, reads) in [(3000, 7), (15_000, 7), (200, 128)] {
            assert_eq!(finished_by_a_crowd(clients, reads, false), 0);
            let finished = finished_by_a_crowd(clients, reads, true);
            assert!(finished * reads * (64 << 10) > 128 * MIB, "{clients}: {finished}");
        }
    }
}
