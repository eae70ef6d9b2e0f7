//! How late a shard can still act on what a gateway has sent it.
//!
//! Each copy of a batch, and each renewal of the parked pops, grants the shard an order time up to
//! which it may act. A client is told `UNKNOWN` only when its grants have run out by the gateway's own
//! clock, and their times become the floor of its later writes. With right clocks that floor has
//! passed, and costs nothing. With wrong ones it still keeps the connection's order.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

/// How long a copy of a batch stays valid at most. It runs out sooner if a client would otherwise be
/// told `UNKNOWN` first, so no op can take effect after its client's next write.
pub const COPY_LIFE: Duration = Duration::from_millis(700);

#[derive(Default)]
pub struct Grants {
    /// When each runs out, soonest first, and the order time that it grants.
    running: VecDeque<(Duration, Time)>,
    lapsed_by: Time,
}

impl Grants {
    pub fn add(&mut self, now: Duration, life: Duration, until: Time) {
        self.lapsed_by(now);
        let earlier = self.running.iter().rposition(|&(ends, _)| ends <= now + life);
        self.running.insert(earlier.map_or(0, |it| it + 1), (now + life, until));
    }

    /// The latest time in any grant that has run out.
    pub fn lapsed_by(&mut self, now: Duration) -> Time {
        while let Some((_, until)) = self.running.pop_front_if(|it| now >= it.0) {
            self.lapsed_by = self.lapsed_by.max(until);
        }
        self.lapsed_by
    }

    /// The latest time in any grant at all.
    pub fn latest(&self) -> Time {
        self.running.iter().map(|&(_, until)| until).fold(self.lapsed_by, Time::max)
    }
}
