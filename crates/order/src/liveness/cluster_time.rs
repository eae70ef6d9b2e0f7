//! The defence against one wrong clock, which would otherwise move order time for the whole shard.

use std::time::Duration;

use super::link_stats::LinkStats;
use crate::order::Order;
use crate::{MAX_REPLICAS, Now, Time, plausible};

/// The peers' cluster times are only estimates, so mine may differ from them by this much before it
/// is overruled.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(5);

impl Order {
    /// This node's cluster time, clamped between the second-lowest and second-highest among the
    /// shard's replicas, so that no single wrong clock can move order time.
    pub fn cluster_time(&self, now: Now) -> Time {
        let own = plausible(now.cluster_time);
        let mut times = [own; MAX_REPLICAS];
        let mut count = 1;
        for cluster_time in self.links.iter().filter_map(|peer| peer.cluster_time(now.mono)) {
            times[count] = cluster_time;
            count += 1;
        }
        let times = &mut times[..count];
        times.sort_unstable();
        let held = match count {
            1 => own,
            2 => own.min(times[0] + CLOCK_TOLERANCE),
            _ => own.clamp(times[1] - CLOCK_TOLERANCE, times[count - 2] + CLOCK_TOLERANCE),
        };
        // A link that is slower one way makes a peer's clock seem wrong. So ours is overruled only
        // when no delay can explain the difference.
        let may_agree = |peer: &LinkStats| match held < own {
            true => peer.cluster_time_at_most(now.mono).is_some_and(|most| own <= most),
            false => peer.cluster_time_at_least(now.mono).is_some_and(|least| least <= own),
        };
        if held != own && self.links.iter().any(may_agree) { own } else { held }
    }
}
