//! Knows a write for the retry of one that this node could not finish, where no shard could.
//!
//! - A shard remembers some writes for a while, and so runs them once. But a retry that is refused here renews nothing
//!   there. So the node remembers when it first failed each, and the retry is as old as that.
//! - Under the cluster file's hold, a client may time out on a write that may have been applied, hang up, and send it again.
//!   That copy waits for the [`Fate`] of the first, and runs only if that was not applied.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use wire::{ONCE_WINDOW, Op};

use crate::event::ClientId;
use crate::pipeline::plan::{Memory, Plan};
use crate::pipeline::{Command, Failure, Stage};

/// No more writes of either kind are noted. Those that are in doubt come first, as an outage begins.
pub const NOTED_MAX: usize = 1 << 18;

/// A client that sends a write again by itself has done so by then.
const RESENT_WITHIN: Duration = Duration::from_secs(5);

/// What the copies of a write are known by, if a second one could do harm.
#[derive(Clone, Copy)]
pub struct Likeness {
    pub name: u64,
    pub is_push: bool,
    /// Present if the write was still awaiting its outcome when it was given up.
    pub orphan: Option<Orphan>,
    /// Otherwise, how its copy fails.
    pub refusal: Failure,
}

/// A write whose client has gone, by its connection and its number there.
pub type Orphan = (ClientId, u64);

/// What the outcome of an orphan means for its copy.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Pending,
    /// The copy runs.
    Void,
    /// The copy gets `UNKNOWN`. It may be a new write, for which the first one's reply would be out of date.
    MayHaveRun(Failure),
}

impl Fate {
    pub fn of(command: &Command) -> Fate {
        let lacked_script = command.plan().runs_script()
            && command.shards_error().is_some_and(|it| it.starts_with(b"-NOSCRIPT"));
        if command.may_have_effect() && !lacked_script {
            Fate::MayHaveRun(refusal_of_copy(command))
        } else {
            Fate::Void
        }
    }
}

/// A copy stops the writes behind it only if the first did so.
fn refusal_of_copy(first: &Command) -> Failure {
    let has_failed = match first.stage() {
        Stage::Failed { failure } => *failure != Failure::Copy,
        Stage::Withdrawn => true,
        _ => {
            first.shards_error().is_some_and(|it| wire::is_oom(it) || wire::is_over_limit(&it[1..]))
        }
    };
    if has_failed { Failure::Unknown } else { Failure::Copy }
}

impl Likeness {
    pub fn of(command: &Command) -> Option<Likeness> {
        let (plan, refusal) = (command.plan(), refusal_of_copy(command));
        let is_push = plan.change.as_ref()?.is_push;
        Some(Likeness { name: name_if_harmful(plan)?, is_push, orphan: None, refusal })
    }
}

/// The job of a pop goes back, so a second pop does no harm.
fn name_if_harmful(plan: &Plan) -> Option<u64> {
    (plan.is_write() && !plan.is_safe_to_repeat() && !plan.takes()).then(|| name_of(plan))?
}

struct Failed {
    first: Duration,
    last: Duration,
}

#[derive(Default)]
struct Abandoned {
    writes: Vec<Likeness>,
    at: Duration,
}

#[derive(Default)]
pub struct Retries {
    failed: BTreeMap<u64, Failed>,
    abandoned: BTreeMap<(IpAddr, u64), Abandoned>,
    /// Each with when it is forgotten, which is never while a copy is queued.
    fates: BTreeMap<Orphan, (Fate, Duration)>,
    next_sweep: Duration,
}

impl Retries {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.failed.is_empty() && self.abandoned.is_empty()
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

    /// A client of this host has given up these writes, which may have been applied.
    pub fn note_abandoned(&mut self, now: Duration, host: IpAddr, writes: Vec<Likeness>) {
        self.sweep(now);
        for write in writes.into_iter().take(NOTED_MAX - self.abandoned.len()).rev() {
            let known = self.abandoned.entry((host, write.name)).or_default();
            known.writes.push(write);
            known.at = now;
            if let Some(orphan) = write.orphan {
                self.fates.entry(orphan).or_insert((Fate::Pending, now)).1 = now + RESENT_WITHIN;
            }
        }
    }

    /// The abandoned write of which this is a copy. Each of those answers for one copy.
    pub fn take_resend(&mut self, now: Duration, host: IpAddr, plan: &Plan) -> Option<Likeness> {
        let name = (!self.abandoned.is_empty()).then(|| name_if_harmful(plan))??;
        let known = self.abandoned.get_mut(&(host, name));
        let mut first = known.filter(|it| now < it.at + RESENT_WITHIN)?.writes.pop()?;
        match first.orphan.and_then(|it| self.fates.get_mut(&it)) {
            Some((_, until)) => *until = Duration::MAX,
            None if first.orphan.take().is_some() => first.refusal = Failure::Unknown,
            None => {}
        }
        Some(first)
    }

    /// Whether a copy waits for the orphan's outcome, or may yet come.
    pub fn is_awaited(&self, now: Duration, orphan: Orphan) -> bool {
        self.fates.get(&orphan).is_some_and(|&(_, until)| now < until)
    }

    pub fn note_fate(&mut self, orphan: Orphan, fate: Fate) {
        self.fates.entry(orphan).and_modify(|it| it.0 = fate);
    }

    pub fn fate_of(&self, orphan: Orphan) -> Fate {
        self.fates.get(&orphan).map_or(Fate::MayHaveRun(Failure::Unknown), |it| it.0)
    }

    /// The copy of this write no longer waits.
    pub fn forget_fate(&mut self, first: Likeness) {
        first.orphan.and_then(|it| self.fates.remove(&it));
    }

    /// Forgets the writes that nobody retries any more.
    pub fn sweep(&mut self, now: Duration) {
        if now >= self.next_sweep {
            self.next_sweep = now + RESENT_WITHIN;
            self.failed.retain(|_, it| now < it.last + ONCE_WINDOW);
            self.fates.retain(|_, (_, until)| now < *until);
            self.abandoned.retain(|_, it| now < it.at + RESENT_WITHIN);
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
        return once.settled_record().is_none().then(|| wire::Screen::hash(&once.id));
    }
    // Tries may differ in their screens.
    Some(wire::Screen::hash(&Op::with_screen(request, &wire::Screen::default())))
}
