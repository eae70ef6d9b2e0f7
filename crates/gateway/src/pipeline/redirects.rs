//! Remembers which shards a cluster client has just been sent away from.
//!
//! A client repeats a command that got `MOVED` at the other node. If this node served a later command
//! of the same pipeline itself, that one would take effect first. So once a shard's command is
//! redirected, those behind it are redirected too, or refused if they cannot be.

use std::ops::Range;
use std::time::Duration;

use cluster::ShardId;
use rustc_hash::FxHashMap;

use super::report::{Report, Traffic};

/// Commands that arrive before a `MOVED` has left, or this soon after, count as part of its pipeline.
const PIPELINE_LASTS: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Redirects {
    untold: FxHashMap<ShardId, Untold>,
    /// By shard, when the last `MOVED` left, plus any time since for which the socket was not read.
    told: FxHashMap<ShardId, Duration>,
    /// For each slot that has been redirected, the shard that had it then. It may have moved since.
    shards: FxHashMap<u16, ShardId>,
}

/// The numbers of a shard's first and last redirected command, while the last one's reply has not left.
struct Untold {
    first: u64,
    last: u64,
    report: Report,
}

impl Redirects {
    /// The command with this number has been redirected. One that came back void can be redirected
    /// after a later one.
    pub fn note(&mut self, shard: ShardId, slot: u16, number: u64, waiting_since: Duration) {
        if self.untold.is_empty()
            && self.told.values().all(|&at| waiting_since >= at + PIPELINE_LASTS)
        {
            self.shards.clear();
        }
        self.shards.insert(slot, shard);
        let known = self.untold.get(&shard);
        let first = known.map_or(number, |known| known.first.min(number));
        let last = known.map_or(number, |known| known.last.max(number));
        self.untold.insert(shard, Untold { first, last, report: Report::Queued });
    }

    pub fn has_untold(&self) -> bool {
        !self.untold.is_empty()
    }

    /// Notes which replies have left. The commands below `head` have theirs in the output.
    pub fn review(&mut self, now: Duration, traffic: &Traffic, head: u64) {
        self.untold.retain(|&shard, Untold { last, report, .. }| {
            report.advance(now, traffic, *last < head);
            self.told.extend(report.written_at().map(|at| (shard, at)));
            report.written_at().is_none()
        });
    }

    /// Leaves out of each unfinished pipeline's time a pause in which its socket was not read.
    pub fn discount(&mut self, pause: Range<Duration>) {
        for at in self.told.values_mut().filter(|at| pause.start < **at + PIPELINE_LASTS) {
            *at += pause.end.saturating_sub(pause.start.max(*at));
        }
    }

    /// The shard under which the slot was last redirected.
    #[inline]
    pub fn shard_of(&self, slot: u16) -> Option<ShardId> {
        self.shards.get(&slot).copied()
    }

    /// Whether a redirect for the shard is ahead of this command in its pipeline. `waiting_since` is
    /// the earliest time at which the command may have arrived.
    pub fn has_one_ahead(&self, shard: ShardId, number: u64, waiting_since: Duration) -> bool {
        self.untold.get(&shard).is_some_and(|untold| untold.first < number)
            || self.told.get(&shard).is_some_and(|&at| waiting_since < at + PIPELINE_LASTS)
    }
}
