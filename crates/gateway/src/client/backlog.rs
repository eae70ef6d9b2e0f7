//! Lets the writes that were held through an outage in, without crowding out live traffic.
//!
//! Connections take turns, first come first served. One that waits for its turn costs nothing: it
//! sleeps on a timer, and joins no round.

use std::time::Duration;

use super::Client;
use super::entry::Entry;
use super::timeouts::ANSWER_WITHIN;
use crate::context::Context;

const TURN_WRITES: u64 = 512;

/// How often held writes look whether the nearest replica has caught up.
const HEALING_CHECK: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Turn {
    begins: Duration,
    writes_left: usize,
}

impl Turn {
    /// How many entries can go in the next run.
    pub fn look_ahead(&self, usual: usize) -> usize {
        if self.writes_left > 0 { self.writes_left } else { usual }
    }

    pub fn spend(&mut self) {
        self.writes_left = self.writes_left.saturating_sub(1);
    }
}

fn is_backlog(entry: &Entry, now: Duration) -> bool {
    now >= entry.began + ANSWER_WITHIN
}

impl Client {
    /// Whether the entry at the cursor may go, as far as pacing is concerned.
    pub(super) fn has_turn(&mut self, context: &mut Context) -> bool {
        let entry = self.entry(self.cursor).expect("the caller found it");
        if !is_backlog(entry, context.now) {
            return true;
        }
        if self.awaits_healing(entry, context) {
            self.set_timer(context.now + HEALING_CHECK, context);
            return false;
        }
        if self.turn.writes_left == 0 {
            // Turns that were booked during the outage would all begin at the heal.
            if let Some(part) = entry.parts.iter().find(|it| !context.shards[it.shard].is_open()) {
                context.shards[part.shard].demand(context.now, Some((self.id, self.last_logged)));
                context.touch(part.shard);
                return false;
            }
            let writes = TURN_WRITES.min(self.writes_end - self.cursor) as usize;
            self.turn = Turn { begins: context.book_held_writes(writes), writes_left: writes };
        }
        let has_begun = context.now >= self.turn.begins;
        if !has_begun {
            self.set_timer(self.turn.begins, context);
        }
        has_begun
    }

    /// A backlog takes no detour. A run that crosses regions just after a heal often misses its
    /// reservation, and then its writes would have waited only to be refused.
    pub(super) fn awaits_healing(&self, entry: &Entry, context: &Context) -> bool {
        is_backlog(entry, context.now)
            && entry.parts.iter().any(|part| context.shards[part.shard].is_healing(context.now))
    }
}
