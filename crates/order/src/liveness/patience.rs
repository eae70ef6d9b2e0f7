//! The *patience* is the silence after which any lane is suspected.
//!
//! It grows after stalls of this process and gaps in several peers' heartbeats, so that an
//! overloaded shard does not keep sealing healthy lanes.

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
    /// The longest recent delay in waking this process.
    stalls: Peak,
    /// The patience at the last review.
    last: Duration,
}

impl Patience {
    /// Returns how long this process has stalled since the last review.
    pub fn review(&mut self, core: &Core, links: &[LinkStats], interval: Duration) -> Duration {
        let now = core.now().mono;
        let asleep = now - self.last_review.replace(now).unwrap_or(now);
        let stall = asleep.saturating_sub(core.config().idle_heartbeat);
        if stall <= STALL_MAX {
            self.stalls.record(now, asleep.saturating_sub(interval));
        }
        self.last = self.get(core, links, interval);
        stall
    }

    pub fn get(&self, core: &Core, links: &[LinkStats], interval: Duration) -> Duration {
        let now = core.now().mono;
        let stutter = nth_highest(links.iter().map(|link| link.longest_gap(now)), 2);
        let stalls = if crate::x('t') { Duration::ZERO } else { self.stalls.get(now) };
        let trouble = (stutter.max(stalls)
            * if crate::x('4') {
                4
            } else if crate::x('3') {
                3
            } else if crate::x('p') {
                0
            } else {
                2
            })
        .min(PATIENCE_MAX);
        let trouble = if crate::x('V') {
            (core.config().patience
                + stutter.max(stalls).saturating_sub(core.config().patience / 2) * 4)
                .min(PATIENCE_MAX)
        } else {
            trouble
        };
        core.config().patience.max(interval * MISSED_HEARTBEATS).max(trouble)
    }

    pub fn last(&self) -> Duration {
        self.last
    }
}
