//! `WB.WRITES STRICT`: the writes that take effect are the first so many that were sent.
//!
//! An ordinary pipeline falls short of that twice. Shards share no commit, so a fault can void one
//! shard's part of a run and not another's. And its end is guessed from pauses, so a cut can end too
//! soon. A strict pipeline waits for a commit at each change of shard, and its client says where it
//! ends.

use super::Client;
use super::entry::Entry;
use crate::context::Context;

impl Client {
    /// Forgets all failures so far. The queue must be empty.
    pub fn begin_pipeline(&mut self) {
        (self.cut, self.stopped_at) = (None, None);
    }

    pub(super) fn stop_if_strict(&mut self, failed_write: u64) {
        if self.settings.is_strict {
            self.stopped_at = Some(self.stopped_at.map_or(failed_write, |it| it.min(failed_write)));
        }
    }

    /// Whether the entry at the cursor is a write behind one that has failed.
    pub(super) fn is_stopped(&self, entry: &Entry) -> bool {
        entry.is_write() && self.stopped_at.is_some_and(|failed| failed < self.cursor)
    }

    /// Whether an entry is overdue and unsent only for the commits ahead of it, which takes no fault.
    pub(super) fn is_out_of_time(&self, entry: &Entry, context: &Context) -> bool {
        self.settings.is_strict && entry.parts.iter().all(|it| context.shards[it.shard].is_open())
    }

    /// Whether the entry could take effect though one that is in flight does not.
    pub(super) fn must_await_commit(&self, entry: &Entry) -> bool {
        self.settings.is_strict
            && self.in_flight.logged > 0
            && !self.in_flight.stays_in_shard(entry)
    }
}
