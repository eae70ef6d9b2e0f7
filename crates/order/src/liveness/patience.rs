//! The *patience* is the silence that this replica still takes for normal.
//!
//! It grows after stalls of this process or of several neighbours, and gaps in several peers' heartbeats, so
//! that an overloaded shard does not keep sealing healthy lanes.

use std::time::Duration;

use super::link_stats::LinkStats;
use crate::nth_highest;
use crate::peak::Peak;
use crate::safety::Core;

/// The patience is at least this many heartbeat intervals.
const MISSED_HEARTBEATS: u32 = 4;
const PATIENCE_MAX: Duration = Duration::from_secs(2);
/// If this process stalls for longer, it is taken to have been paused, which says nothing about how
/// busy the machine is.
const STALL_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Patience {
    last_review: Option<Duration>,
    /// The longest recent delay in waking this process, or in the answers of several nodes around it.
    stalls: Peak,
    /// The stall before the next review is work that all replicas do, and no pause.
    expects_stall: bool,
    /// Until when a peer may still be at that work.
    busy_until: Duration,
    /// The patience at the last review.
    last: Duration,
    /// By how much stalls and gaps had lengthened it.
    last_stretch: Duration,
    /// The longest delay that this process, or several peers, had lately had by then.
    usual_delay: Duration,
}

impl Patience {
    /// Returns how long this process has stalled since the last review.
    pub fn review(&mut self, core: &Core, links: &[LinkStats], interval: Duration) -> Duration {
        let now = core.now().mono;
        let asleep = now - self.last_review.replace(now).unwrap_or(now);
        let stall = asleep.saturating_sub(core.config().idle_heartbeat);
        let was_expected = std::mem::take(&mut self.expects_stall);
        if was_expected {
            // The peers do that work too, so the usual patience comes on top of it.
            self.stalls.record(now, asleep + least(core, interval) / 2);
        } else if stall <= STALL_MAX {
            self.stalls.record(now, asleep.saturating_sub(interval));
        }
        self.last = self.get(core, links, interval);
        self.last_stretch = self.last - least(core, interval);
        self.usual_delay =
            self.longest_gap(now, links).saturating_sub(core.config().idle_heartbeat);
        if was_expected {
            self.busy_until = now + self.for_lanes();
        }
        stall
    }

    pub fn may_peers_be_busy(&self, now: Duration) -> bool {
        now < self.busy_until
    }

    /// A shard has too few replicas to tell load from one's failure, until several of them have stalled.
    pub fn note_usual_delay(&mut self, now: Duration, delay: Duration) {
        self.stalls.record(now, delay.min(STALL_MAX));
    }

    pub fn expect_stall(&mut self) {
        self.expects_stall = true;
    }

    pub fn get(&self, core: &Core, links: &[LinkStats], interval: Duration) -> Duration {
        let trouble = (self.longest_gap(core.now().mono, links) * 2).min(PATIENCE_MAX);
        least(core, interval).max(trouble)
    }

    fn longest_gap(&self, now: Duration, links: &[LinkStats]) -> Duration {
        nth_highest(links.iter().map(|link| link.longest_gap(now)), 2).max(self.stalls.get(now))
    }

    /// A delay that singles out no replica, since others have had it too.
    pub fn usual_delay(&self) -> Duration {
        self.usual_delay
    }

    pub fn last(&self) -> Duration {
        self.last
    }

    /// The silence after which any lane is suspected, as of the last review. It stretches twice as far.
    /// On busy machines the next stall is often twice the last, and a seal takes them longer than most
    /// stalls do.
    pub fn for_lanes(&self) -> Duration {
        (self.last + self.last_stretch).min(PATIENCE_MAX).max(self.last)
    }
}

fn least(core: &Core, interval: Duration) -> Duration {
    core.config().patience.max(interval * MISSED_HEARTBEATS)
}
