//! Scripts that have been sent to a full shard.
//!
//! Only running such a script shows whether it gets `OOM`, since it may just take a job. If the shard
//! has room again before that is known, a later write could leave a hole. So that write waits.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::plan::{Change, Growth};
use crate::shards::ShardResult;

#[derive(Default)]
pub struct FullScripts {
    /// For each hash slot, the number of its last such script. `None` stands for all slots.
    last: FxHashMap<Option<u16>, u64>,
    /// One past the highest of those numbers.
    end: u64,
    /// When one of them last got `OOM`.
    refused_at: Duration,
}

impl FullScripts {
    #[inline]
    pub fn note_logged(&mut self, number: u64, change: &Change, head: u64) {
        if change.growth == Growth::Denied {
            if head >= self.end {
                self.last.clear();
            }
            self.last.insert(change.slot, number);
            self.end = self.end.max(number + 1);
        }
    }

    /// Whether an `OOM` of a script that is still unanswered would refuse this write.
    #[inline]
    pub fn hold_up(&self, number: u64, change: &Change, is_strict: bool, head: u64) -> bool {
        if head >= self.end || !is_strict && !change.growth.needs_room() {
            return false;
        }
        let is_ahead = |script: &u64| (head..number).contains(script);
        match change.slot.filter(|_| !is_strict) {
            Some(_) => [change.slot, None].iter().filter_map(|it| self.last.get(it)).any(is_ahead),
            None => self.last.values().any(is_ahead),
        }
    }

    /// Returns whether this is the `OOM` of such a script.
    #[inline]
    pub fn note_result(&mut self, now: Duration, change: &Change, result: &ShardResult) -> bool {
        let is_refused = change.growth == Growth::Denied
            && matches!(result, ShardResult::Answered(it) if it.reply.starts_with(b"-OOM "));
        if is_refused {
            self.refused_at = now;
        }
        is_refused
    }

    pub fn refused_at(&self) -> Duration {
        self.refused_at
    }
}
