//! Knows a write for the retry of one that this node could not finish, where no shard could.
//!
//! A shard remembers some writes for a while, and so runs them once. But a retry that is refused here renews nothing
//! there. So the node remembers when it first failed each, and the retry is as old as that.

use std::collections::BTreeMap;
use std::time::Duration;

use wire::{ONCE_WINDOW, Op};

use crate::pipeline::plan::{Memory, Plan};
use crate::pipeline::{Command, Failure, Stage};

/// No more writes are noted. Those that are in doubt come first, as an outage begins.
const NOTED_MAX: usize = 1 << 18;

const SWEEP_EVERY: Duration = Duration::from_secs(5);

struct Failed {
    first: Duration,
    last: Duration,
}

#[derive(Default)]
pub struct Retries {
    failed: BTreeMap<u64, Failed>,
    next_sweep: Duration,
}

impl Retries {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.failed.is_empty()
    }

    /// A write that came at `since` has ended without an answer from its shard.
    pub fn note_failure(&mut self, now: Duration, since: Duration, plan: &Plan) {
        let Some(name) = plan.memory().and_then(|_| name_of(plan)) else { return };
        if self.failed.len() < NOTED_MAX || self.failed.contains_key(&name) {
            self.failed.entry(name).or_insert(Failed { first: since, last: now }).last = now;
        }
    }

    /// A write that shards remember has left its pipeline.
    pub fn note_end(&mut self, now: Duration, command: &Command) {
        let plan = command.plan();
        let is_final = match command.stage() {
            // Whoever has checked must be able to send it anew, and only a `WB.ONCE` can take a new id for that.
            Stage::Failed { failure: Failure::Forgotten } => !plan.is_once(),
            Stage::Failed { .. } | Stage::Withdrawn | Stage::Cancelled => false,
            _ => true,
        };
        // A pop that has parked had no earlier reply to repeat.
        if (is_final || command.has_waited()) && !self.failed.is_empty() {
            name_of(plan).and_then(|name| self.failed.remove(&name));
        }
        if !is_final {
            let since = if command.has_waited() { now } else { command.waiting_since() };
            self.note_failure(now, since, plan);
        }
    }

    /// When the first of the failed tries of this write came.
    pub fn first_try(&self, plan: &Plan) -> Option<Duration> {
        Some(plan.memory().and_then(|_| self.failed.get(&name_of(plan)?))?.first)
    }

    /// Forgets the writes that nobody retries any more.
    pub fn sweep(&mut self, now: Duration) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.failed.retain(|_, it| now < it.last + ONCE_WINDOW);
        }
    }
}

/// What all tries of a write have in common.
fn name_of(plan: &Plan) -> Option<u64> {
    let request = plan.request()?;
    if plan.memory() == Some(Memory::Id)
        && let Ok((Op::Once(once, _), _)) = Op::decode(request.clone())
    {
        // A put-back always has the same id, and goes by the history for older tries.
        let settles = once.settled_record().is_some() || once.without_look().is_some();
        return (!settles).then(|| wire::Screen::hash(&once.id));
    }
    // Tries may differ in their screens.
    Some(wire::Screen::hash(&Op::with_screen(request, &wire::Screen::default())))
}
