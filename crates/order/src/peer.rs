//! What one replica has heard from another.

use std::time::Duration;

use crate::envelope::Position;
use crate::message::{Echo, Promise, Stock};
use crate::straggler::Report;
use crate::watch::Peak;
use crate::{MAX_REPLICAS, Time, nanos, plausible};

/// Assumed until a round trip has been measured.
const RTT_UNKNOWN: Duration = Duration::from_millis(100);
pub(crate) const RTT_MAX: Duration = Duration::from_secs(1);
const RTT_WINDOW: Duration = Duration::from_secs(1);

/// Everything that counts only while the boot that said it is the latest known.
#[derive(Default)]
pub(crate) struct Word {
    /// The latest time that it vouched for.
    pub time: Time,
    /// Its acknowledgement of each lane.
    pub seen: [Position; MAX_REPLICAS],
    /// The highest term of my lane on its disk: its answer to my knock.
    pub my_term: u64,
    /// The latest promise for its lane, which may speak of envelopes that have not arrived.
    pub promise: Option<Promise>,
    /// The latest promise whose envelopes have all arrived.
    pub usable_promise: Option<Promise>,
    /// What it can serve of each lane.
    pub stocks: [Stock; MAX_REPLICAS],
    /// Its round trip to each replica, as in its beats.
    pub rtts: [u32; MAX_REPLICAS],
    /// How late it finds each replica, as in its beats.
    pub lateness: Report,
    /// Whether it knows the seal of my lane's highest term.
    pub knows_my_seal: bool,
    /// The send time of its newest message, on its own clock.
    pub newest: u64,
    pub deaf_to: u32,
    /// The id of its latest fetch of each lane.
    pub fetch_ids: [u64; MAX_REPLICAS],
    /// Its newest beat, to be echoed, and when that arrived.
    pub beat: Option<(Echo, Duration)>,
    /// The newest beat of mine that it has echoed: when I sent it, and its time.
    pub echoed: Option<(Duration, Time)>,
}

/// A message that took this much longer than the last one has waited somewhere.
const LATE: Duration = Duration::from_millis(30);
/// Lateness that lasts this long is a slower route, and no backlog.
const LATE_FOR_GOOD: Duration = Duration::from_secs(1);

/// A peer's wall clock, with its monotonic clock then, and mine when that arrived.
#[derive(Clone, Copy)]
struct Reading {
    wall: Time,
    sent: u64,
    arrived: Duration,
}

#[derive(Default)]
pub(crate) struct Peer {
    pub word: Word,
    /// When a new message last came, by any path.
    pub heard: Option<Duration>,
    /// When a message last came over its own link.
    pub heard_directly: Option<Duration>,
    /// When its own link was last closed or broken.
    pub link_lost: Option<Duration>,
    /// When its vouched time last rose.
    pub ticked: Option<Duration>,
    /// The longest recent wait for that.
    pub gaps: Peak,
    wall: Option<Reading>,
    /// Since when its messages have all been [`LATE`].
    late_since: Option<Duration>,
    /// The shortest round trip of this window and of the one before.
    rtts: [Option<Duration>; 2],
    rtt_window: Duration,
    /// A reading of its wall clock, and my instant before which that cannot have been taken.
    wall_bound: Option<(Time, Duration)>,
}

impl Peer {
    pub fn record_rtt(&mut self, now: Duration, rtt: Duration) {
        if now >= self.rtt_window + RTT_WINDOW {
            (self.rtts, self.rtt_window) = ([None, self.rtts[0]], now);
        }
        self.rtts[0] = Some(self.rtts[0].unwrap_or(RTT_MAX).min(rtt));
    }

    pub fn measured_rtt(&self) -> Option<Duration> {
        self.rtts.into_iter().flatten().min()
    }

    pub fn rtt(&self) -> Duration {
        self.measured_rtt().unwrap_or(RTT_UNKNOWN)
    }

    /// After a cut or a pause all peers' backlogs arrive at once. Taken as news, they would outvote
    /// this replica's wall clock, and set it back by the length of the outage.
    pub fn record_wall(&mut self, now: Duration, wall: Time, sent: u64) {
        // A peer that does not know the time yet must not set this replica's clock back.
        if wall == 0 {
            return;
        }
        let wall = plausible(wall);
        let is_late = self.wall.is_some_and(|last| {
            let passed = sent.wrapping_sub(last.sent);
            let has_stepped = wall.wrapping_sub(last.wall).abs_diff(passed) > nanos(LATE);
            !has_stepped && nanos(now.saturating_sub(last.arrived + LATE)) > passed
        });
        if !self.heard_within(now, LATE_FOR_GOOD / 2) {
            self.late_since = None;
        }
        if !is_late || now >= *self.late_since.get_or_insert(now) + LATE_FOR_GOOD {
            (self.wall, self.late_since) = (Some(Reading { wall, sent, arrived: now }), None);
        }
    }

    /// What its wall clock reads now.
    pub fn wall(&self, now: Duration) -> Option<Time> {
        Some(self.wall_at_least(now)? + nanos(self.measured_rtt().unwrap_or_default() / 2))
    }

    /// The least that it can read, if its messages take no time at all.
    pub fn wall_at_least(&self, now: Duration) -> Option<Time> {
        self.wall.map(|Reading { wall, arrived, .. }| wall + nanos(now.saturating_sub(arrived)))
    }

    /// Takes the wall clock from a message that ended a round trip.
    pub fn bound_wall(&mut self, now: Duration, wall: Time, rtt: Duration) {
        if rtt <= RTT_MAX && wall > 0 {
            self.wall_bound = Some((plausible(wall), now.saturating_sub(rtt)));
        }
    }

    /// The most that it can read, if the whole round trip is spent on the way here.
    pub fn wall_at_most(&self, now: Duration) -> Option<Time> {
        self.wall_bound.map(|(wall, since)| wall + nanos(now.saturating_sub(since)))
    }

    pub fn heard_within(&self, now: Duration, span: Duration) -> bool {
        within(self.heard, now, span)
    }

    pub fn ticked_within(&self, now: Duration, span: Duration) -> bool {
        within(self.ticked, now, span)
    }

    pub fn is_deaf_to(&self, replica: usize) -> bool {
        self.word.deaf_to >> replica & 1 == 1
    }
}

pub(crate) fn within(then: Option<Duration>, now: Duration, span: Duration) -> bool {
    then.is_some_and(|then| now.saturating_sub(then) <= span)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes times in ms, and returns what the peer's wall clock is then thought to read.
    fn hear(peer: &mut Peer, now: u64, wall: u64, sent: u64) -> u64 {
        let now = Duration::from_millis(now);
        peer.record_wall(now, wall * 1_000_000, sent * 1_000_000);
        peer.heard = Some(now);
        peer.wall(now).unwrap() / 1_000_000
    }

    #[test]
    fn a_backlog_does_not_set_a_clock_back_but_a_step_or_a_slower_route_does() {
        let peer = &mut Peer::default();
        assert_eq!(hear(peer, 0, 50_000, 0), 50_000);
        assert_eq!(hear(peer, 4000, 50_005, 5), 54_000);
        assert_eq!(hear(peer, 4010, 44_010, 4010), 44_010);
        assert_eq!(hear(peer, 4500, 44_300, 4300), 44_500);
        assert_eq!(hear(peer, 5000, 44_800, 4800), 45_000);
        assert_eq!(hear(peer, 5500, 45_300, 5300), 45_300);
    }
}
