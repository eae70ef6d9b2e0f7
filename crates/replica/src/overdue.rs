//! Has the requests across shards ended that their gateways have left unfinished.
//!
//! Every replica does so, of the holder and of the decider, and all but the first find nothing to do.

use order::Now;
use wire::Response;

use crate::held_reads::errand;
use crate::{Replica, Rule};

/// The most steps that one look sends.
const STEPS_MAX: usize = 8192;

impl Replica {
    /// Its heartbeats give it a turn often enough, so this needs no timer. A gateway ignores a step that it is busy with.
    pub(crate) fn end_overdue_holds(&mut self, now: Now) {
        let is_due = self.state.tables.holds.bytes() > 0 && now.mono >= self.next_look_at_holds;
        if !is_due || self.awaits_kept_verdicts() {
            return;
        }
        self.next_look_at_holds = now.mono + self.state.lifetimes().chore_interval();
        let link = self.link_for_errands().filter(|_| Rule::ReplicasEndOverdueHolds.is_kept());
        let Some(link) = link else { return };
        let time = self.order.applied_time().min(self.reached).max(self.state.tables.stamp);
        for step in self.state.overdue_steps(time).into_iter().take(STEPS_MAX) {
            self.links.send(link, Response::Errand(errand(0, step)));
        }
    }

    /// The anchor of each key that has been held for longer than a dead gateway can explain.
    pub fn anchors_of_stuck_keys(&self) -> impl Iterator<Item = u16> {
        self.state.tables.holds.anchors_awaited_since(self.state.tables.stamp - wire::ERRAND_LIFE)
    }

    pub(crate) fn send_peeks(&mut self) {
        for errand in self.reads.take_errands() {
            if let Some(link) = self.links.open_or_any(self.moving.own_link()) {
                self.links.send(link, Response::Errand(errand));
            }
        }
    }
}
