//! Has undelivered items put back.
//!
//! That changes their keys, and a read must see such a change coming. So it cannot be part of a settlement or a chore,
//! which name no keys. It is an errand that does. Every replica sends it, and all but the first find nothing to do.
//!
//! Items that went back one by one would end up reversed. So the errand waits for the fate of the pops that were under way
//! when the first was reported, which the lifetime of a receipt bounds.

use std::time::Duration;

use order::{Now, Time};
use resp::Protocol;
use wire::{ERRAND_LIFE, Errand, Op, Response, fingerprint, fingerprint_in};

use crate::Replica;

/// All these errands have this id, and those of a move never do.
pub(crate) const ERRAND_ID: u64 = 0;

/// The most keys whose errands are on their way at once.
const KEYS_MAX: usize = 256;

/// The least time from the last result to the next errands. A gateway that is leaving declines them at once.
const REST: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Returns {
    /// The stamp of the state in which it found items that wait.
    found_at: Option<Time>,
    unanswered: usize,
    free_at: Duration,
}

impl Returns {
    pub fn note_result(&mut self, now: Now) {
        self.unanswered = self.unanswered.saturating_sub(1);
        if self.unanswered == 0 {
            self.free_at = now.mono + REST;
        }
    }
}

impl Replica {
    /// Its heartbeats give it a turn often enough, so this needs no timer.
    pub(crate) fn return_items(&mut self, now: Now) {
        if self.state.ledger().returning_keys().next().is_none() {
            self.returns.found_at = None;
            return;
        } else if now.mono < self.returns.free_at {
            return;
        }
        let found_at = *self.returns.found_at.get_or_insert(self.state.tables.stamp);
        let link = self.link_for_errands().filter(|_| self.state.has_settled_through(found_at));
        let Some(link) = link else { return };
        (self.returns.found_at, self.returns.unanswered) = (None, 0);
        for (database, key) in self.state.returning_keys().take(KEYS_MAX) {
            let errand = Errand {
                id: ERRAND_ID,
                shard: self.config.shard.0 as u32,
                keys: vec![fingerprint_in(database, fingerprint(&key))],
                op: Op::Return(key).encode_in(database, Protocol::Resp2),
                ..Errand::default()
            };
            self.links.send(link, Response::Errand(errand));
            self.returns.unanswered += 1;
        }
        self.returns.free_at =
            now.mono + if self.returns.unanswered > 0 { ERRAND_LIFE } else { REST };
    }
}
