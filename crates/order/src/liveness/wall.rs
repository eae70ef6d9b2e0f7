//! The defence against one wrong clock, which would otherwise move order time for the whole shard.

use std::time::Duration;

use super::link_stats::LinkStats;
use crate::order::Order;
use crate::{MAX_REPLICAS, Now, Time, nanos, plausible};

/// Peers' wall clocks are only estimated, so ours may differ by this much before it is overruled.
const WALL_TOLERANCE: Duration = Duration::from_millis(5);

impl Order {
    /// The wall clock, held between the shard's second-lowest and second-highest, so that no
    /// single clock can move order time.
    pub fn wall(&self, now: Now) -> Time {
        let own = plausible(now.wall);
        let mut walls = [own; MAX_REPLICAS];
        let mut count = 1;
        for wall in self.links.iter().filter_map(|peer| peer.wall(now.mono)) {
            walls[count] = wall;
            count += 1;
        }
        let walls = &mut walls[..count];
        walls.sort_unstable();
        let tolerance = nanos(WALL_TOLERANCE);
        let held = match count {
            1 => own,
            2 => own.min(walls[0] + tolerance),
            _ => own.clamp(walls[1].saturating_sub(tolerance), walls[count - 2] + tolerance),
        };
        // A link that is slower one way makes a peer's clock seem wrong. So ours is overruled only
        // when no delay can explain the difference.
        let may_agree = |peer: &LinkStats| match held < own {
            true => peer.wall_at_most(now.mono).is_some_and(|most| own <= most),
            false => peer.wall_at_least(now.mono).is_some_and(|least| least <= own),
        };
        if held != own && self.links.iter().any(may_agree) { own } else { held }
    }
}
