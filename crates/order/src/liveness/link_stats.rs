//! What this replica has measured of one peer: its RTT, its clock, and when it was last heard.
//! These measurements are kept when the peer restarts, whereas a `Peer` is reset.

use std::time::Duration;

use super::peak::Peak;
use super::within;
use crate::{Time, nanos, plausible};

/// Assumed until an RTT has been measured.
const RTT_UNKNOWN: Duration = Duration::from_millis(100);
pub(crate) const RTT_MAX: Duration = Duration::from_secs(1);
const RTT_WINDOW: Duration = Duration::from_secs(1);

/// A longer silence is an outage, and does not count as jitter.
const OUTAGE: Duration = Duration::from_secs(1);

/// A message that took this much longer to arrive than the one before was delayed in some queue.
const LATE: Duration = Duration::from_millis(30);
/// If messages stay late for this long, the path has become slower, and no backlog is to blame.
const LATE_FOR_GOOD: Duration = Duration::from_secs(1);

/// The peer's cluster time in one message, the peer's monotonic clock when it sent that, and my
/// monotonic clock when it arrived.
#[derive(Clone, Copy)]
struct Reading {
    cluster_time: Time,
    sent: u64,
    arrived: Duration,
}

#[derive(Default)]
pub(crate) struct LinkStats {
    /// When a new message last came, by any path.
    heard: Option<Duration>,
    /// When a message last came over the peer's own link.
    heard_directly: Option<Duration>,
    /// When that link was last closed or broken.
    lost: Option<Duration>,
    /// When the peer last *ticked*: the time that it vouches for rose.
    ticked: Option<Duration>,
    /// The longest recent gap between two ticks.
    gaps: Peak,
    cluster_time: Option<Reading>,
    /// Since when its messages have all been [`LATE`].
    late_since: Option<Duration>,
    /// The shortest RTT of this window and of the one before.
    rtts: [Option<Duration>; 2],
    rtt_window: Duration,
    /// A reading of the peer's cluster time, and the earliest instant on my monotonic clock at
    /// which the peer can have taken it.
    cluster_time_bound: Option<(Time, Duration)>,
}

impl LinkStats {
    /// Notes a message that is newer than any before it, with the peer's two clocks.
    pub fn note_message(&mut self, now: Duration, cluster_time: Time, sent: u64) {
        self.record_cluster_time(now, cluster_time, sent);
        self.heard = Some(now);
    }

    pub fn note_direct_message(&mut self, now: Duration) {
        self.heard_directly = Some(now);
    }

    pub fn note_link_lost(&mut self, now: Duration) {
        self.lost = Some(now);
    }

    /// Notes a tick. The gap before the first tick of a boot is not recorded, since it says nothing
    /// about the network.
    pub fn note_tick(&mut self, now: Duration, is_first: bool) {
        let gap = self.since_tick(now);
        if !is_first && gap <= OUTAGE {
            self.gaps.record(now, gap);
        }
        self.ticked = Some(now);
    }

    pub fn last_tick(&self) -> Duration {
        self.ticked.unwrap_or_default()
    }

    pub fn since_tick(&self, now: Duration) -> Duration {
        now - self.ticked.unwrap_or(now)
    }

    pub fn longest_gap(&self, now: Duration) -> Duration {
        self.gaps.get(now)
    }

    /// The time since the peer was last heard by any path, if it ever was.
    pub fn silence(&self, now: Duration) -> Option<Duration> {
        self.heard.map(|heard| now.saturating_sub(heard))
    }

    /// Whether the peer's link has ended, and nothing has shown it alive since. Its last messages
    /// may still arrive through a third replica, which takes up to `detour`.
    pub fn is_gone(&self, detour: Duration) -> bool {
        self.lost.is_some_and(|lost| self.heard <= Some(lost + detour))
    }

    pub fn record_rtt(&mut self, now: Duration, rtt: Duration) {
        if now >= self.rtt_window + RTT_WINDOW {
            self.rtts = [None, self.rtts[0]];
            self.rtt_window = now;
        }
        self.rtts[0] = Some(self.rtts[0].unwrap_or(RTT_MAX).min(rtt));
    }

    pub fn measured_rtt(&self) -> Option<Duration> {
        self.rtts.into_iter().flatten().min()
    }

    pub fn rtt(&self) -> Duration {
        self.measured_rtt().unwrap_or(RTT_UNKNOWN)
    }

    /// Takes a reading of the peer's cluster time, unless the message was held up on its way.
    ///
    /// After a partition or a pause, all peers' queued messages arrive at once. If their old
    /// readings counted, they would outvote this replica's cluster time, and set it back by the
    /// length of the outage.
    fn record_cluster_time(&mut self, now: Duration, cluster_time: Time, sent: u64) {
        // A peer that does not know the time yet must not set this replica's clock back.
        if cluster_time == Time::ZERO {
            return;
        }
        let cluster_time = plausible(cluster_time);
        let is_late = self.cluster_time.is_some_and(|last| {
            let passed = sent.wrapping_sub(last.sent);
            let clock_passed = cluster_time.nanos().wrapping_sub(last.cluster_time.nanos());
            let has_stepped = clock_passed.abs_diff(passed) > nanos(LATE);
            !has_stepped && nanos(now.saturating_sub(last.arrived + LATE)) > passed
        });
        if !self.heard_within(now, LATE_FOR_GOOD / 2) {
            self.late_since = None;
        }
        if !is_late || now >= *self.late_since.get_or_insert(now) + LATE_FOR_GOOD {
            self.cluster_time = Some(Reading { cluster_time, sent, arrived: now });
            self.late_since = None;
        }
    }

    /// The best estimate of what the peer's cluster time reads now.
    pub fn cluster_time(&self, now: Duration) -> Option<Time> {
        Some(self.cluster_time_at_least(now)? + self.measured_rtt().unwrap_or_default() / 2)
    }

    /// A lower bound on the peer's cluster time now. It assumes that the peer's messages take no
    /// time.
    pub fn cluster_time_at_least(&self, now: Duration) -> Option<Time> {
        self.cluster_time
            .map(|Reading { cluster_time, arrived, .. }| cluster_time + now.saturating_sub(arrived))
    }

    /// Takes the cluster's clock from a message that completed a round trip.
    pub fn bound_cluster_time(&mut self, now: Duration, cluster_time: Time, rtt: Duration) {
        if rtt <= RTT_MAX && cluster_time > Time::ZERO {
            self.cluster_time_bound = Some((plausible(cluster_time), now.saturating_sub(rtt)));
        }
    }

    /// An upper bound on the peer's cluster time now. It assumes that the peer's messages take the
    /// whole RTT.
    pub fn cluster_time_at_most(&self, now: Duration) -> Option<Time> {
        self.cluster_time_bound
            .map(|(cluster_time, since)| cluster_time + now.saturating_sub(since))
    }

    pub fn heard_within(&self, now: Duration, span: Duration) -> bool {
        within(self.heard, now, span)
    }

    pub fn ticked_within(&self, now: Duration, span: Duration) -> bool {
        within(self.ticked, now, span)
    }

    pub fn heard_directly_within(&self, now: Duration, span: Duration) -> bool {
        within(self.heard_directly, now, span)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes times in ms, and returns what the peer's cluster time is then thought to read.
    fn hear(peer: &mut LinkStats, now: u64, cluster_time: u64, sent: u64) -> u64 {
        let now = Duration::from_millis(now);
        peer.note_message(now, Time::from_nanos(cluster_time * 1_000_000), sent * 1_000_000);
        peer.cluster_time(now).unwrap().nanos() / 1_000_000
    }

    #[test]
    fn a_backlog_does_not_set_a_clock_back_but_a_step_or_a_slower_route_does() {
        let peer = &mut LinkStats::default();
        assert_eq!(hear(peer, 0, 50_000, 0), 50_000);
        assert_eq!(hear(peer, 4000, 50_005, 5), 54_000);
        assert_eq!(hear(peer, 4010, 44_010, 4010), 44_010);
        assert_eq!(hear(peer, 4500, 44_300, 4300), 44_500);
        assert_eq!(hear(peer, 5000, 44_800, 4800), 45_000);
        assert_eq!(hear(peer, 5500, 45_300, 5300), 45_300);
    }
}
