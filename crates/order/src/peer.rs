//! What one replica has heard from another.

use std::time::Duration;

use crate::envelope::Position;
use crate::message::{Echo, Promise, Stock};
use crate::watch::Peak;
use crate::{MAX_NUMBER, MAX_REPLICAS, Time, nanos};

/// Assumed until a round trip has been measured.
const RTT_UNKNOWN: Duration = Duration::from_millis(100);
const RTT_MAX: Duration = Duration::from_secs(1);
const RTT_WINDOW: Duration = Duration::from_secs(3);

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
    /// Whether it knows the seal of my lane's highest term.
    pub knows_my_seal: bool,
    /// The send time of its newest message, on its own clock.
    pub newest: u64,
    pub deaf_to: u32,
    /// Its newest beat, to be echoed, and when that arrived.
    pub beat: Option<(Echo, Duration)>,
    /// The newest beat of mine that it has echoed: when I sent it, and its time.
    pub echoed: Option<(Duration, Time)>,
}

#[derive(Default)]
pub(crate) struct Peer {
    pub word: Word,
    /// When a new message last came, by any path.
    pub heard: Option<Duration>,
    /// When a message last came over its own link.
    pub heard_directly: Option<Duration>,
    /// When its vouched time last rose.
    pub ticked: Option<Duration>,
    /// The longest recent wait for that.
    pub gaps: Peak,
    /// Its wall clock, and my monotonic clock when that arrived.
    wall: Option<(Time, Duration)>,
    /// The shortest round trip of this window and of the one before.
    rtts: [Option<Duration>; 2],
    rtt_window: Duration,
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

    pub fn record_wall(&mut self, now: Duration, wall: Time) {
        self.wall = Some((wall.min(MAX_NUMBER / 2), now));
    }

    /// What its wall clock reads now. A delayed message makes this low, which is the safe side.
    pub fn wall(&self, now: Duration) -> Option<Time> {
        let (wall, arrived) = self.wall?;
        let travel = self.measured_rtt().unwrap_or_default() / 2;
        Some(wall + nanos(now.saturating_sub(arrived) + travel))
    }

    pub fn heard_within(&self, now: Duration, span: Duration) -> bool {
        within(self.heard, now, span)
    }

    pub fn is_deaf_to(&self, replica: usize) -> bool {
        self.word.deaf_to >> replica & 1 == 1
    }
}

pub(crate) fn within(then: Option<Duration>, now: Duration, span: Duration) -> bool {
    then.is_some_and(|then| now.saturating_sub(then) <= span)
}
