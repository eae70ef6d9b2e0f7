//! Bounds the memory that all connections together hold in unfinished or blocked commands and open transactions.
//!
//! Once half of it is in use, the connections that are still sending stand in a line. Only the first few are read, so they finish,
//! and the others wait in their sockets. Were all read together, none would finish before the memory was full.
//!
//! One that is read and sends next to nothing leaves the line. Only those outside the line are evicted, the one that has held its
//! share for longest first. So those that hoard memory cannot crowd out an honest client.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::event::ClientId;

/// A connection that holds no more than this is not counted, never waits, and is never evicted.
pub const FREE_BYTES: usize = 16 << 10;

/// What the connections that have not logged in may hold together, such as behind a password that
/// waits for its hash.
pub const STRANGERS_BYTES_MAX: usize = 64 << 20;

/// How many of the line are read at once. Each that lags adds one, so that many such are soon passed.
const READ_AT_ONCE: usize = 16;
/// A connection *lags* if it is read for this long, and brings less than [`FREE_BYTES`].
const LAGS_AFTER: Duration = Duration::from_millis(250);

pub struct Unfinished {
    limit: usize,
    total: usize,
    holders: FxHashMap<ClientId, Holder>,
    /// Each holder is in one of these by its place, so that the first has held its bytes for longest.
    outside: BTreeMap<u64, ClientId>,
    read: BTreeMap<u64, ClientId>,
    waiting: BTreeMap<u64, ClientId>,
    last_place: u64,
    read_at_once: usize,
}

#[derive(Clone, Copy)]
struct Holder {
    place: u64,
    bytes: usize,
    standing: Standing,
}

impl Holder {
    /// What it took to show that a connection must wait is free, so a long line does not fill the memory.
    fn counted_bytes(&self) -> usize {
        self.bytes - if self.standing == Standing::Waiting { FREE_BYTES } else { 0 }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Outside,
    Waiting,
    /// It had so many bytes at this time.
    Read(usize, Duration),
    /// It stays outside until it has finished something.
    Lagging,
}

impl Unfinished {
    pub fn new(limit: usize) -> Unfinished {
        Unfinished {
            limit,
            total: 0,
            holders: FxHashMap::default(),
            outside: BTreeMap::new(),
            read: BTreeMap::new(),
            waiting: BTreeMap::new(),
            last_place: 0,
            read_at_once: READ_AT_ONCE,
        }
    }

    pub fn set_limit(&mut self, limit: usize) {
        self.limit = limit;
    }

    /// Records what a connection holds now, and whether it needs more input to finish that. One that holds less than
    /// before has finished something, and gets a new place. Returns whether this has ended its wait.
    #[inline]
    pub fn set(&mut self, id: ClientId, bytes: usize, is_sending: bool) -> bool {
        (bytes > FREE_BYTES || !self.holders.is_empty()) && self.update(id, bytes, is_sending)
    }

    fn update(&mut self, id: ClientId, bytes: usize, is_sending: bool) -> bool {
        let before = self.remove(id);
        if bytes > FREE_BYTES {
            self.last_place += 1;
            let new = Holder { place: self.last_place, bytes: 0, standing: Standing::Outside };
            let old = before.filter(|it| it.bytes <= bytes).unwrap_or(new);
            let must_queue = bytes > old.bytes && self.total + bytes > self.limit / 2;
            let standing = match old.standing {
                Standing::Lagging => Standing::Lagging,
                _ if !is_sending => Standing::Outside,
                Standing::Outside if must_queue => Standing::Waiting,
                standing => standing,
            };
            self.insert(id, Holder { place: old.place, bytes, standing });
        }
        before.is_some_and(|it| it.standing == Standing::Waiting) && !self.is_waiting(id)
    }

    /// Whether the connection must be left unread.
    #[inline]
    pub fn is_waiting(&self, id: ClientId) -> bool {
        self.has_line() && self.holders.get(&id).is_some_and(|it| it.standing == Standing::Waiting)
    }

    #[inline]
    pub fn has_line(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether a read should bring no more than [`FREE_BYTES`], since the connection may then have to wait.
    #[inline]
    pub fn would_wait(&self, id: ClientId) -> bool {
        self.has_line() && !self.holders.contains_key(&id)
    }

    /// Moves the line on, and names each connection that is to be read again. Call it after each turn's input.
    pub fn advance(&mut self, now: Duration, mut resume: impl FnMut(ClientId)) {
        for id in Vec::from_iter(self.read.values().copied()) {
            let Holder { bytes, standing: Standing::Read(before, at), .. } = self.holders[&id]
            else {
                unreachable!("it is listed by its standing")
            };
            if bytes >= before + FREE_BYTES {
                self.stand(id, Standing::Read(bytes, now));
            } else if now >= at + LAGS_AFTER {
                self.stand(id, Standing::Lagging);
                self.read_at_once += 1;
            }
        }
        // The first always goes on, so the limit is passed by one request at most.
        let room = if self.total > self.limit { 1 } else { self.read_at_once };
        while self.read.len() > room {
            self.stand(*self.read.values().next_back().expect("there is one"), Standing::Waiting);
        }
        while self.read.len() < room
            && let Some(&id) = self.waiting.values().next()
        {
            self.stand(id, Standing::Read(self.holders[&id].bytes, now));
            resume(id);
        }
        if !self.has_line() {
            self.read_at_once = READ_AT_ONCE.max(self.read.len());
        }
    }

    /// A connection that must drop what it holds, while the total is over the limit.
    pub fn evict(&mut self) -> Option<ClientId> {
        let id = *self.outside.values().next().filter(|_| self.total > self.limit)?;
        self.remove(id);
        Some(id)
    }

    fn stand(&mut self, id: ClientId, standing: Standing) {
        let holder = self.remove(id).expect("it is listed");
        self.insert(id, Holder { standing, ..holder });
    }

    fn list_of(&mut self, standing: Standing) -> &mut BTreeMap<u64, ClientId> {
        match standing {
            Standing::Outside | Standing::Lagging => &mut self.outside,
            Standing::Waiting => &mut self.waiting,
            Standing::Read(..) => &mut self.read,
        }
    }

    fn insert(&mut self, id: ClientId, holder: Holder) {
        self.holders.insert(id, holder);
        self.list_of(holder.standing).insert(holder.place, id);
        self.total += holder.counted_bytes();
    }

    fn remove(&mut self, id: ClientId) -> Option<Holder> {
        let holder = self.holders.remove(&id)?;
        self.list_of(holder.standing).remove(&holder.place);
        self.total -= holder.counted_bytes();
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
            unfinished.set(id, bytes, false);
        }
        assert_eq!(unfinished.evict(), None);
        unfinished.set(4, 9 * MIB, false);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| unfinished.evict())), [2, 3]);
    }

    #[test]
    fn thousands_that_stop_sending_are_soon_passed_and_are_the_ones_evicted() {
        let (mut unfinished, mut now, honest) = (Unfinished::new(256 * MIB), Duration::ZERO, 5000);
        unfinished.set(0, 200 * MIB, false);
        (1..=honest).for_each(|id| _ = unfinished.set(id, FREE_BYTES + 1, true));
        while unfinished.is_waiting(honest) {
            now += LAGS_AFTER;
            unfinished.advance(now, drop);
        }
        assert!(now <= 10 * LAGS_AFTER, "{now:?}");
        unfinished.set(honest, 60 * MIB, true);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| unfinished.evict())), [0]);
    }
}
