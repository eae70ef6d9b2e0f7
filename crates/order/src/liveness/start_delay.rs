//! How long a start waits for the clock.
//!
//! A restart begins above its old ceiling, which is about a second ahead. Starting at once would
//! drag the shard's clock there, and every write would then wait for it. So a start waits until the
//! cluster's clock or a running peer gets that far. Nor does it go on before the node knows the time.

use std::time::Duration;

use crate::Time;
use crate::safety::Core;
use crate::safety::disk::SYNC_TIME_MAX;

#[derive(Default)]
pub(crate) struct StartDelay {
    /// When the start became ready in every other respect.
    since: Option<Duration>,
    /// The latest time that a running peer has vouched for.
    shard_time: Time,
}

impl StartDelay {
    pub fn note_heartbeat(&mut self, time: Time) {
        self.shard_time = self.shard_time.max(time);
    }

    /// When a start that is otherwise ready may go ahead, as far as can be told now. It will begin
    /// above the time `latest`.
    pub fn ends_at(&mut self, core: &Core, latest: Time) -> Duration {
        let now = core.now();
        // No release has put a ceiling further ahead, even after a slow fsync or a pause
        // that looked like one. Behind a fence, no time is so far ahead as not to be worth waiting for.
        let longest = match core.config().fence {
            Some(_) => Duration::MAX,
            None => core.config().ceiling_lead * 2 + SYNC_TIME_MAX * 3,
        };
        let at_latest = self.since.get_or_insert(now.mono).saturating_add(longest);
        let ahead = latest.since(self.shard_time.max(core.cluster_time(now)));
        if now.cluster_time == Time::ZERO {
            // The node does not know the time yet.
            at_latest
        } else if ahead > longest {
            // Some clock is or was wrong, and waiting will not help.
            now.mono
        } else if ahead.is_zero() {
            now.mono
        } else {
            // Only the cluster's clock moves by itself. A peer's time may stay a nanosecond short
            // until its next message, and waking for that nanosecond would spin.
            let short_by = latest.since(core.cluster_time(now));
            at_latest.min(now.mono + short_by)
        }
    }
}
