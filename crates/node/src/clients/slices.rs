//! How long a turn may read from clients, and how long it may write to them.
//!
//! Workers that wait for the same commit are answered together, and ask again together. If a turn
//! writes for milliseconds before it reads, their requests enter as one lump, which commits as one
//! and queues for the writes again, for ever. Short slices keep a stream a stream. But long ones
//! make fuller batches, which is what counts on a loop that is short of time.

use std::time::Duration;

/// However many clients are ready, the links get the loop back after about this long.
const LONG: Duration = Duration::from_millis(1);
const SHORT: Duration = Duration::from_micros(100);
/// Writing costs more, and replies must not pile up behind requests.
const WRITE_FACTOR: u32 = 3;
/// A backlog that lasts longer is no burst.
const BURST: Duration = Duration::from_millis(30);

pub struct Slices {
    /// The loop serves nothing but the gateway.
    is_roomy: bool,
    backlog_since: Option<Duration>,
    is_overloaded: bool,
}

impl Slices {
    pub fn new(is_roomy: bool) -> Slices {
        Slices { is_roomy, backlog_since: None, is_overloaded: false }
    }

    pub fn read(&self) -> Duration {
        if self.is_roomy && !self.is_overloaded { SHORT } else { LONG }
    }

    pub fn write(&self) -> Duration {
        self.read() * WRITE_FACTOR
    }

    /// An overload ends with a turn that had time to spare, not one that a long slice just finished.
    pub fn end_turn(&mut self, began: Duration, now: Duration, has_backlog: bool) {
        let is_busy = has_backlog || now - began > SHORT * WRITE_FACTOR;
        self.backlog_since = is_busy.then(|| self.backlog_since.unwrap_or(began));
        self.is_overloaded = self.backlog_since.is_some_and(|since| now - since > BURST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_are_short_through_a_burst_and_long_through_an_overload() {
        let (mut slices, mut now) = (Slices::new(true), Duration::ZERO);
        let mut turn = |took, has_backlog| {
            now += took;
            slices.end_turn(now - took, now, has_backlog);
            slices.read()
        };
        assert_eq!([turn(BURST, true), turn(SHORT, true)], [SHORT, LONG]);
        assert_eq!([turn(LONG, false), turn(SHORT, false)], [LONG, SHORT]);
        assert_eq!(Slices::new(false).read(), LONG);
    }
}
