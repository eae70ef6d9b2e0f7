//! Remembers which shards a cluster client has just been sent away from.
//!
//! A client repeats a command that got `MOVED` at the other node. If this node served a later command
//! of the same pipeline itself, that one would take effect first. So once a shard's command is
//! redirected, those behind it are redirected too, or refused if they cannot be.
//!
//! A refused write cuts its pipeline, which is dear for a connection that pipelines and seldom pauses. But a
//! first redirect is only advice. So such a connection is not sent away once it has had a write served that would
//! rather stay, unless it has been from that shard before. A `WB.ONCE` or `PUBLISH` is sent after a redirect.

use std::ops::Range;
use std::time::Duration;

use cluster::{ShardId, SlotMap};
use rustc_hash::FxHashMap;

use super::command::Command;
use super::queue::Queue;
use super::report::{Report, Traffic};

/// Commands that arrive before a `MOVED` has left, or this soon after, count as part of its pipeline.
pub const PIPELINE_LASTS: Duration = Duration::from_millis(500);

/// How long a redirect leads the writes that would rather stay, whatever the pauses between them. It must end, since
/// a client that sends those to any node would be sent away for good, and refused whenever a home stops.
const LEADS_FOR: Duration = Duration::from_secs(10);

/// What a redirect holds for. The slot counts by itself because it may move to another shard meanwhile.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Scope {
    Shard(ShardId),
    Slot(u16),
    /// Once the cluster has shrunk to one shard, a command may use slots that its plan does not name.
    All,
}

impl Scope {
    /// The scope of a command that is planned for this slot.
    #[inline]
    pub fn of_slot(slot: u16, map: &SlotMap) -> Scope {
        if map.listed().len() == 1 { Scope::All } else { Scope::Slot(slot) }
    }
}

#[derive(Default)]
pub struct Redirects {
    untold: FxHashMap<Scope, Untold>,
    /// When the last `MOVED` left, plus any time since for which the socket was not read.
    told: FxHashMap<Scope, Duration>,
    /// The latest time in `told`.
    last_told: Duration,
    /// For each shard, the number of its last command that must be served here, of those below `seen`.
    staying: FxHashMap<ShardId, u64>,
    seen: u64,
    /// The shards from which it has been sent away, and until when that leads. One is forgotten when a write to it
    /// is kept here after that, since nothing is then left to keep in order.
    left: FxHashMap<ShardId, Duration>,
    /// It has sent a write that no first redirect would be given to, and that was not sent away.
    has_stayed: bool,
    /// A command has been refused behind the redirects that still count. More of them would prolong that.
    has_refused: bool,
}

/// The numbers of a scope's first and last redirected command, while the last one's reply has not left.
struct Untold {
    first: u64,
    last: u64,
    report: Report,
}

impl Redirects {
    /// The command with this number has been redirected. One that came back void can be redirected
    /// after a later one.
    pub fn note(&mut self, shard: ShardId, number: u64, command: &Command) {
        let (slot, waiting_since) = (command.plan().work.pieces()[0].slot, command.waiting_since());
        if waiting_since >= self.last_told + PIPELINE_LASTS && self.untold.is_empty() {
            self.told.clear();
            self.has_refused = false;
        }
        let leads_until = self.left.entry(shard).or_default();
        if command.plan().may_be_redirected() {
            *leads_until = waiting_since + LEADS_FOR;
        }
        for scope in [Scope::Shard(shard), Scope::Slot(slot), Scope::All] {
            let known = self.untold.get(&scope);
            let first = known.map_or(number, |known| known.first.min(number));
            let last = known.map_or(number, |known| known.last.max(number));
            self.untold.insert(scope, Untold { first, last, report: Report::Queued });
        }
    }

    /// The command has not been redirected.
    #[inline]
    pub fn note_kept(&mut self, command: &Command, is_refused: bool, map: &SlotMap) {
        let plan = command.plan();
        self.has_stayed |= plan.is_write() && !plan.may_be_redirected();
        self.has_refused |= is_refused;
        if !self.left.is_empty()
            && plan.is_write()
            && !is_refused
            && let Some(shard) = plan.work.only_shard(map)
            && !self.leads(shard, command)
        {
            self.left.remove(&shard);
        }
    }

    fn leads(&self, shard: ShardId, command: &Command) -> bool {
        self.left.get(&shard).is_some_and(|&end| command.waiting_since() < end)
    }

    /// Whether the command may be sent to its shard's home. `is_behind` says that a redirect is ahead of it,
    /// and `is_refusal_dear` that its client would not get over a `TRYAGAIN` at once and by itself.
    pub fn may_send(
        &self,
        command: &Command,
        shard: ShardId,
        is_behind: bool,
        is_refusal_dear: bool,
    ) -> bool {
        if command.has_waited() {
            // A pop that has parked would lose its place in line.
            false
        } else if command.plan().may_be_redirected() {
            !(is_refusal_dear && self.has_stayed) || is_behind || self.left.contains_key(&shard)
        } else {
            let has_lead = is_behind || !self.has_stayed && self.leads(shard, command);
            command.plan().may_follow_redirect() && is_refusal_dear && has_lead && !self.has_refused
        }
    }

    /// Whether a command for the shard that cannot be redirected is queued behind the next one.
    pub fn must_serve_later(&mut self, shard: ShardId, queue: &Queue, map: &SlotMap) -> bool {
        let unseen = self.seen.max(queue.cursor() + 1)..queue.tail();
        for (number, command) in unseen.clone().zip(queue.range(unseen)) {
            if !command.plan().may_be_redirected() {
                self.staying.extend(command.plan().work.shards(map).map(|it| (it, number)));
            }
        }
        self.seen = queue.tail();
        self.staying.get(&shard).is_some_and(|&last| last > queue.cursor())
    }

    pub fn has_untold(&self) -> bool {
        !self.untold.is_empty()
    }

    /// Notes which replies have left. The commands below `head` have theirs in the output.
    pub fn review(&mut self, now: Duration, traffic: &Traffic, head: u64) {
        self.untold.retain(|&scope, Untold { last, report, .. }| {
            report.advance(now, traffic, *last < head);
            self.told.extend(report.written_at().map(|at| (scope, at)));
            self.last_told = self.last_told.max(report.written_at().unwrap_or_default());
            report.written_at().is_none()
        });
    }

    /// Leaves out of each unfinished pipeline's time a pause in which its socket was not read.
    pub fn discount(&mut self, pause: Range<Duration>) {
        for at in self.told.values_mut().filter(|at| pause.start < **at + PIPELINE_LASTS) {
            *at += pause.end.saturating_sub(pause.start.max(*at));
            self.last_told = self.last_told.max(*at);
        }
    }

    /// Whether a redirect for the scope is ahead of this command in its pipeline. `waiting_since` is
    /// the earliest time at which the command may have arrived.
    #[inline]
    pub fn has_one_ahead(&self, scope: Scope, number: u64, waiting_since: Duration) -> bool {
        self.untold.get(&scope).is_some_and(|untold| untold.first < number)
            || self.told.get(&scope).is_some_and(|&at| waiting_since < at + PIPELINE_LASTS)
    }
}
