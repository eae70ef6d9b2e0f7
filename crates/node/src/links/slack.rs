//! How much longer than usual a link may take, because this node is late itself.
//!
//! Nodes that share a full machine are all late together. Dropping their links for that would only add handshakes to the load.

use std::time::Duration;

/// A longer time between two ticks is a stall.
const TICK_WITHIN: Duration = Duration::from_millis(150);
/// A longer one still is a pause, which says nothing of other nodes.
const STALL_MAX: Duration = Duration::from_secs(2);
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// Both ends may stall, several times in a handshake.
const STALLS_ALLOWED: u32 = 8;
const SLACK_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Slack {
    last_tick: Option<Duration>,
    /// When the last two stalls ended, and their lengths. One alone shows no load.
    stalls: [(Duration, Duration); 2],
}

impl Slack {
    /// Call it at each tick.
    pub fn review(&mut self, now: Duration) -> Duration {
        let gap = now.saturating_sub(self.last_tick.replace(now).unwrap_or(now));
        if gap > TICK_WITHIN && gap <= STALL_MAX {
            self.stalls = [self.stalls[1], (now, gap)];
        }
        let recent = self.stalls.map(|(at, length)| length * u32::from(now < at + REMEMBERED_FOR));
        SLACK_MAX.min(recent[0].min(recent[1]) * STALLS_ALLOWED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_stalls_give_slack_and_only_for_a_while() {
        let mut slack = Slack::default();
        let mut at = |millis| slack.review(Duration::from_millis(millis)).as_millis();
        assert_eq!([0, 50, 1050, 1100, 1400].map(&mut at), [0, 0, 0, 0, 2400]);
        assert_eq!((1450..11_100).step_by(50).map(at).last(), Some(0));
    }
}
