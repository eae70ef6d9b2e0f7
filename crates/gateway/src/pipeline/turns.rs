//! A connection's place among those that wait for room in a shard.
//!
//! They take turns, and each turn is worth an equal part of the window. A connection that writes to several shards
//! cannot use its part at once, since it must stop for a time bound at each change of shard. So it keeps the rest.
//! Otherwise it would get one write for each turn.

use std::time::Duration;

use cluster::ShardId;

use super::Pipeline;
use super::dispatch::{LOOK_AHEAD, Wait};
use super::failure::Failure;
use super::plan::Plan;
use crate::shards::{Shard, Shards};

/// A turn is for at least one write. So writes are told apart by these sizes, or a crowd of large ones would keep
/// each small one waiting for seconds.
pub const SIZES: [usize; 4] = [256, 1 << 10, 4 << 10, 16 << 10];

/// In a line of this many, a connection has no more parsed than so many of its turns can take.
const CROWD: usize = 16;
const TURNS_PARSED: usize = 4;

/// A connection is shed only if it had this many unanswered pops.
const SHED_POPS_MIN: usize = 16;
/// Its pops stand last in their line for this long.
const SHED_LASTS: Duration = Duration::from_secs(10);

/// A pop is refused if it waits for long, so a booking that stores more than this stays out of its way.
const LIGHT_BOOKING_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Line {
    Pops,
    /// These two wait for [credit](super::credit), and not only for room.
    Pushes,
    Polls,
    Others,
}

impl Line {
    pub fn moves_in(self, shard: &Shard) -> bool {
        match self {
            Line::Pops => shard.has_room_for(true, false),
            Line::Polls => shard.has_room_for(true, false) && shard.admits_polls(),
            Line::Pushes => shard.has_room_for(false, false) && shard.admits_pushes(),
            Line::Others => shard.has_room_for(false, false),
        }
    }
}

/// In each line, those that have gone longest without a write are served first. But the pop of one that has been
/// [shed](Pipeline::note_if_shed) comes behind those that were shed earlier, or never.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub line: Line,
    shed_at: Option<Duration>,
    pub last_logged: Duration,
    /// How many of [`SIZES`] its next write exceeds.
    pub size: usize,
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

    /// It has had to join the shard's line. Pops are parsed all the same, since they must be refused in time.
    pub(super) fn note_line(&mut self, now: Duration, shard: &Shard) {
        let is_crowd = shard.line_length() >= CROWD && shard.is_overloaded(now);
        if is_crowd && !self.goes_as_pop(self.queue.cursor()) {
            self.unsent_max = (shard.window().limit() * TURNS_PARSED).div_ceil(shard.line_length());
        }
    }

    pub fn rank(&self) -> Rank {
        let next = self.queue.cursor();
        let bytes = self.queue.get(next).map_or(0, |it| it.plan().bytes());
        let size = SIZES.partition_point(|&it| it < bytes);
        let line = if self.goes_as_pop(next) { Line::Pops } else { Line::Others };
        let line = self.lacks_credit.unwrap_or(line);
        // Any other write may wait without limit, so it must keep its place.
        let takes = self.queue.get(next).is_some_and(|it| it.plan().takes());
        Rank { line, shed_at: self.shed_at.filter(|_| takes), last_logged: self.last_logged, size }
    }

    /// Whether its pops are being refused for load, so that its socket is best left for last.
    #[inline]
    pub fn is_shed(&self) -> bool {
        self.shed_at.is_some_and(|at| self.last_logged <= at)
    }

    #[inline]
    pub(super) fn review_shedding(&mut self, now: Duration) {
        self.shed_at.take_if(|at| now >= *at + SHED_LASTS);
    }

    /// A refused pop puts the delivered ones beside it in doubt. So it is better that some connections get all their pops
    /// and others none, than that each gets half. One that waits for each reply has nothing to lose, and keeps its place.
    pub(super) fn note_if_shed(&mut self, now: Duration, number: u64, failure: Failure) {
        let pops = || self.queue.range(number..number + LOOK_AHEAD).filter(|it| it.plan().takes());
        if failure == Failure::Crowded
            && self.queue.at(number).plan().takes()
            && pops().count() >= SHED_POPS_MIN
        {
            self.shed_at = Some(now);
        }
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
        matches!(wait, Wait::Shard(shard) if !self.turns.has(shard) || self.lacks_credit.is_some())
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
