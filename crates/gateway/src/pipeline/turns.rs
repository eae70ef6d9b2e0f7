//! A connection's place among those that wait for room in a shard.
//!
//! They take turns, and each turn is worth an equal part of the window. A connection that writes to several shards
//! cannot use its part at once, since it must stop for a time bound at each change of shard. So it keeps the rest.
//! Otherwise it would get one write for each turn.

use std::time::Duration;

use cluster::ShardId;

use super::Pipeline;
use super::dispatch::Wait;
use super::plan::Plan;
use crate::shards::Shards;

/// A turn is for at least one write. So a write of more than this stands in a line of its own, or a crowd of them would keep
/// each small one waiting for seconds.
const LARGE_BYTES: usize = 16 << 10;

/// A pop is refused if it waits for long, so a booking that stores more than this stays out of its way.
const LIGHT_BOOKING_BYTES: usize = 512;

/// Pops and other writes stand in two lines. In each, those that have gone longest without a write are served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub is_pop: bool,
    pub last_logged: Duration,
    pub is_large: bool,
}

/// The bytes that are left of the connection's last turn in each shard.
#[derive(Default)]
pub struct KeptTurns(Vec<(ShardId, usize)>);

impl KeptTurns {
    #[inline]
    pub fn has(&self, shard: ShardId) -> bool {
        self.0.iter().any(|it| it.0 == shard)
    }

    #[inline]
    pub fn spend(&mut self, shard: ShardId, bytes: usize) {
        self.0.retain_mut(|(kept_in, left)| {
            *left = left.saturating_sub(if *kept_in == shard { bytes } else { 0 });
            *left > 0
        });
    }
}

impl Pipeline {
    /// Its turn in the shard has ended with so many bytes unused.
    pub fn end_turn(&mut self, shard: ShardId, left: usize, wait: Wait) {
        self.turns.spend(shard, usize::MAX);
        let is_changing_shard = match wait {
            Wait::Shard(other) => other != shard,
            _ => matches!(wait, Wait::TimeBound { .. } | Wait::Round),
        };
        if is_changing_shard && left > 0 {
            self.turns.0.push((shard, left));
        }
    }

    pub fn rank(&self) -> Rank {
        let next = self.queue.cursor();
        let is_large = self.queue.get(next).is_some_and(|it| it.request_bytes() > LARGE_BYTES);
        Rank { is_pop: self.goes_as_pop(next), last_logged: self.last_logged, is_large }
    }

    /// The size of all the commands that it has sent.
    pub fn sent_bytes(&self) -> u64 {
        self.queue.sent_bytes()
    }

    /// A light booking goes as a pop too, since it finishes work where a push adds some.
    ///
    /// A pop behind its own connection's push would gain nothing by passing others, and its reply would be late.
    #[inline]
    pub(super) fn goes_as_pop(&self, number: u64) -> bool {
        let is_light = |it: &Plan| it.request().is_some_and(|it| it.len() <= LIGHT_BOOKING_BYTES);
        let drains = |it: &Plan| {
            it.takes() || it.change.as_ref().is_some_and(|it| it.is_of_lease) && is_light(it)
        };
        let takes = |number| self.queue.get(number).is_some_and(|it| drains(it.plan()));
        takes(number) && (number == self.queue.head() || takes(number - 1))
    }

    /// Whether a connection with this wait needs a new turn, and not only news of the shard.
    pub fn needs_turn(&self, wait: Wait) -> bool {
        matches!(wait, Wait::Shard(shard) if !self.turns.has(shard))
    }

    /// Whether the shard takes a hold or a part of this command now. Were it to need more room than its line is served
    /// for, all in that line would be served in vain, again and again.
    #[inline]
    pub(super) fn may_enter(&self, number: u64, shard: ShardId, shards: &Shards) -> bool {
        let (is_pop, has_turn) = (self.goes_as_pop(number), self.turns.has(shard));
        shards.get(shard).is_free() && shards.get(shard).has_room_for(is_pop, has_turn)
    }

    /// The first shard that keeps the command out of the log. `is_open` says which can be asked at all.
    #[inline]
    pub(super) fn busy_shard(
        &self,
        number: u64,
        shards: &Shards,
        is_open: impl Fn(ShardId) -> bool,
    ) -> Option<ShardId> {
        let (command, is_pop) = (self.queue.at(number), self.goes_as_pop(number));
        let has_room = |shard| {
            self.parallel.has_earmark(number)
                || shards.get(shard).has_room_for(is_pop, self.turns.has(shard))
        };
        // The last write's shard need only tell its time.
        let last = self.writes.untimed_shard().filter(|&it| !is_open(it));
        last.or_else(|| {
            command.plan().work.shards(shards.map()).find(|&it| !is_open(it) || !has_room(it))
        })
    }
}
