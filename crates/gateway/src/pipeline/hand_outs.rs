//! Keeps a job from being handed out unless its data has been saved.
//!
//! A *save* writes a string or a hash. A *hand-out* puts an item where another client will get it, as a push does.
//! A shard voids all that follows a write which it has left out, so a hand-out may follow a save to its own shard at once.
//! It waits for the outcome of a save to another shard, and [the fences](super::fences) refuse it if that has failed.
//!
//! That would cost a long pipeline a commit for each job, since the next save may not pass the hand-out. So:
//!
//! - Jobs for a queue with leases go as [one transaction](super::bundles).
//! - The saves of many other jobs are [decided by their queues' shards](super::convoy), and nothing waits.
//! - A pipeline is *mixed* if its jobs differ, and either job after job [would still wait](super::costs), or its client
//!   sends on while it is being answered, as on a shared connection. Convoys would make that one wait five times as long.
//!   There a hand-out waits only for the saves that it [names](super::ids). That is a guess, and a known bug.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::{ShardId, SlotMap};

use super::Pipeline;
use super::costs::Costs;
use super::destinations::Destinations;
use super::dispatch::Wait;
use super::ids::SavedIds;
use super::plan::Plan;

/// A pipeline's jobs differ while more than this many unanswered ones have other commands between them.
const SEPARATE_JOBS_MAX: usize = 3;

/// The shape of a connection's unanswered commands. A *job* is a hand-out with a save since the hand-out before it.
#[derive(Default)]
pub struct Jobs {
    /// One past the number of the last job.
    end: u64,
    /// The same for the job before it.
    earlier_end: u64,
    /// The last few jobs that a command for something else separates from the job before.
    separate: VecDeque<u64>,
    /// The slot of the last hand-out.
    queue: Option<u16>,
    has_new_save: bool,
    is_separated: bool,
    /// When a write was first answered since the connection was last idle.
    answered_since: Option<Duration>,
    /// One past the number of the last command that has come after that.
    overlap_end: u64,
    /// Kept only while its jobs differ.
    costs: Costs,
}

impl Jobs {
    #[inline]
    pub fn note_pushed(&mut self, number: u64, plan: &Plan, arrived: Duration) {
        if self.answered_since.is_some_and(|it| it < arrived) {
            self.overlap_end = number + 1;
        }
        let Some(change) = plan.change.as_ref().filter(|it| it.saves || it.hands_out) else {
            self.is_separated = true;
            return;
        };
        if change.hands_out {
            self.is_separated |= std::mem::replace(&mut self.queue, change.slot) != change.slot;
            if std::mem::take(&mut self.has_new_save) {
                self.note_job(number);
            }
        }
        self.has_new_save |= change.saves;
    }

    fn note_job(&mut self, number: u64) {
        self.earlier_end = std::mem::replace(&mut self.end, number + 1);
        if std::mem::take(&mut self.is_separated) {
            if self.separate.len() > SEPARATE_JOBS_MAX {
                self.separate.pop_front();
            }
            self.separate.push_back(number);
        }
    }

    #[inline]
    pub fn note_popped(&mut self, now: Duration, was_logged: bool, is_idle: bool) {
        self.answered_since =
            self.answered_since.or(was_logged.then_some(now)).filter(|_| !is_idle);
    }

    /// The pipeline is empty.
    pub fn shrink(&mut self) {
        self.costs = Costs::default();
    }

    #[inline]
    pub fn end(&self) -> u64 {
        self.end
    }

    #[inline]
    pub fn has_two_from(&self, number: u64) -> bool {
        number < self.earlier_end
    }

    fn differ_from(&self, head: u64) -> bool {
        self.separate.len() > SEPARATE_JOBS_MAX && self.separate[0] >= head
    }
}

/// The saves that a connection has sent.
#[derive(Default)]
pub struct SentSaves {
    pub all: Destinations,
    /// Kept only while the pipeline is mixed, for the commands below `ids_end`.
    ids: SavedIds,
    ids_end: u64,
}

impl Pipeline {
    /// Succeeds unless the next command, which is for `target`, could hand out a job whose save may yet fail.
    #[inline]
    pub(super) fn await_saves(
        &mut self,
        target: Option<ShardId>,
        map: &SlotMap,
    ) -> Result<(), Wait> {
        let (head, number) = self.progress();
        let must_wait = self.queue.at(number).plan().hands_out()
            && self.saves.all.has_any_outside(target, head)
            && crate::config::Rule::HandOutsAwaitSaves.is_kept()
            && (!self.is_mixed(head, map) || self.names_save_outside(target));
        if must_wait { Err(Wait::Results) } else { Ok(()) }
    }

    /// Whether the commands from this number on are mixed.
    pub(super) fn is_mixed(&mut self, first: u64, map: &SlotMap) -> bool {
        if !self.jobs.differ_from(first) {
            return false;
        } else if first < self.jobs.overlap_end {
            return true;
        }
        let (head, costs) = (self.queue.head(), &mut self.jobs.costs);
        for number in costs.end().max(head)..self.queue.tail() {
            costs.note(number, self.queue.at(number), head, map);
        }
        costs.are_high(first)
    }

    fn names_save_outside(&mut self, target: Option<ShardId>) -> bool {
        let (head, cursor) = self.progress();
        let SentSaves { ids, ids_end, .. } = &mut self.saves;
        ids.note_head(head);
        for number in std::mem::replace(ids_end, cursor).max(head)..cursor {
            let command = self.queue.at(number);
            ids.note(number, command.plan(), command.sent_to());
        }
        ids.are_named(self.queue.at(cursor).plan(), target, head)
    }
}
