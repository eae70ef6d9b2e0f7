//! How late a shard can still act on what a gateway has sent it.
//!
//! Each copy of a batch, and each renewal of the parked pops, grants the shard an order time up to
//! which it may act. A client is told `UNKNOWN` only when its grants have run out by the gateway's own
//! clock, and their times become the floor of its later writes. With right clocks that floor has
//! passed, and costs nothing. With wrong ones it still keeps the connection's order.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

/// How long a copy of a batch stays valid. No op is sent later than this before its client would
/// be told `UNKNOWN`, so it cannot take effect after that client's next write.
pub const COPY_LIFE: Duration = Duration::from_millis(700);

pub struct Grants {
    life: Duration,
    /// When each was sent, and up to what time.
    running: VecDeque<(Duration, Time)>,
    lapsed_by: Time,
}

impl Grants {
    pub fn new(life: Duration) -> Grants {
        Grants { life, running: VecDeque::new(), lapsed_by: Time::ZERO }
    }

    pub fn add(&mut self, now: Duration, until: Time) {
        self.lapsed_by(now);
        self.running.push_back((now, until));
    }

    /// The latest time in any grant that has run out.
    pub fn lapsed_by(&mut self, now: Duration) -> Time {
        while let Some((_, until)) = self.running.pop_front_if(|it| now >= it.0 + self.life) {
            self.lapsed_by = self.lapsed_by.max(until);
        }
        self.lapsed_by
    }

    /// The latest time in any grant at all.
    pub fn latest(&self) -> Time {
        self.running.iter().map(|&(_, until)| until).fold(self.lapsed_by, Time::max)
    }
}
