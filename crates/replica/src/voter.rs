//! A replica that has no state: one that keeps only the log, or one whose checkpoint is still being read.
//!
//! It votes, vouches for the time and times lives as any other does, since all of that rests on the log alone. Its lane
//! stays closed, and it answers no read and lends no state.

use keyspace::Keyspace;
use order::{Now, Time};

use crate::{Replica, Snapshot};

impl Replica {
    /// Whether it has the shard's keys, as of what it has applied.
    pub fn has_state(&self) -> bool {
        !self.order.is_log_only() && !self.order.is_loading()
    }

    /// Whether it does all that it is for. A full replica then takes reads and writes, and a log-only one keeps up.
    pub fn is_on_duty(&self) -> bool {
        match self.order.is_log_only() {
            true => self.order.is_caught_up() && self.order.hears_majority(),
            false => self.can_append(),
        }
    }

    /// Takes the keys of the checkpoint that it began with. It then applies what it has logged meanwhile.
    pub fn finish_loading(&mut self, keyspace: Keyspace) {
        assert!(self.order.is_loading(), "only one state is loaded");
        let tables = std::mem::take(&mut self.state.tables);
        (*self.state).replace(keyspace, tables);
        self.restart_data_limit();
        self.evictor.note_skip(&mut self.state);
        self.order.set_loading(false);
    }

    /// What a log-only replica takes in place of a [`Replica::snapshot`].
    pub fn outline(&self) -> Snapshot {
        let keyspace = Keyspace::new(cluster::SlotSet::default());
        Snapshot { cut: self.order.cut(), keyspace, tables: self.state.tables.outline() }
    }

    pub(crate) fn advance_without_state(&mut self, now: Now) {
        self.stopwatch.advance(now, self.clock.at(now.mono), &mut self.order, &self.state);
        self.continue_leaving(now);
        self.stopwatch.publish(&mut self.order, &self.state);
        self.order.advance(now);
        if self.order.is_log_only() {
            self.follow_commits(now);
        }
        self.publish_status(now);
    }

    fn follow_commits(&mut self, now: Now) {
        // The order may just have taken in fetched envelopes, of which no state will remember that they came late.
        self.stopwatch.publish(&mut self.order, &self.state);
        while let Some(envelope) = self.order.poll_commit() {
            self.state.follow_in_outline(envelope.time, envelope.ops);
        }
        // Whoever writes after a cold start has told the shard of that.
        if self.order.is_started() && self.cold_start == Time::MAX {
            self.cold_start = self.order.clock(now);
        }
        if self.state.tables.stamp > self.cold_start {
            self.order.forget_cold_start();
        }
    }
}
