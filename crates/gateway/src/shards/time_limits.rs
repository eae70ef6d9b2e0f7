//! How late a shard can still act on what a gateway has sent it.
//!
//! Each copy of a batch, and each renewal of the parked pops, gives the shard a *time limit*: an order
//! time up to which it may act. A client is told `UNKNOWN` only when its limits have run out by the
//! gateway's own clock, and they become the floor of its later writes. With right clocks that floor
//! has passed, and costs nothing. With wrong ones it still keeps the connection's order.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

#[derive(Default)]
pub struct TimeLimits {
    /// When each runs out, soonest first, and the order time that it allows.
    running: VecDeque<(Duration, Time)>,
    lapsed_by: Time,
}

impl TimeLimits {
    pub fn add(&mut self, now: Duration, life: Duration, until: Time) {
        self.lapsed_by = self.lapsed_by(now);
        while self.running.pop_front_if(|it| now >= it.0).is_some() {}
        let earlier = self.running.iter().rposition(|&(ends, _)| ends <= now + life);
        self.running.insert(earlier.map_or(0, |it| it + 1), (now + life, until));
    }

    /// The latest limit that has run out.
    pub fn lapsed_by(&self, now: Duration) -> Time {
        let lapsed = self.running.iter().take_while(|it| now >= it.0);
        lapsed.map(|&(_, until)| until).fold(self.lapsed_by, Time::max)
    }

    /// The latest limit of all.
    pub fn latest(&self) -> Time {
        self.running.iter().map(|&(_, until)| until).fold(self.lapsed_by, Time::max)
    }
}
