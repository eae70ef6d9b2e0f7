//! When to send the next heartbeat.
//!
//! *News* is anything that the peers should hear soon, such as an acknowledgement or a seal. It
//! goes out after a short gap, so that one heartbeat can carry more of it. Without news, heartbeats
//! follow a timer, which is slower in an idle shard.

use std::time::Duration;

use super::within;
use crate::Time;
use crate::order::Order;

/// How long after its last envelope a shard still uses the active interval.
const ACTIVE_FOR: Duration = Duration::from_secs(1);
/// [`Order::gap`] shortens the configured gaps in proportion where the RTT is below this.
const WIDE: Duration = Duration::from_millis(100);
const GAP_MIN: Duration = Duration::from_micros(250);

#[derive(Default)]
pub(crate) struct HeartbeatTimer {
    /// There is news that should not wait for the timer.
    has_news: bool,
    /// The next heartbeat should ask every peer to answer at once.
    hurries: bool,
    /// The order time in the last heartbeat that asked for answers at once. Those answers will
    /// bring the horizon up to it.
    hurried_to: Time,
    /// The highest time that someone is waiting for the horizon to reach.
    awaited: Time,
    last_sent: Option<Duration>,
    last_envelope: Option<Duration>,
}

impl HeartbeatTimer {
    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    /// Someone waits for the horizon to reach `time`.
    pub fn note_awaited(&mut self, time: Time) {
        self.awaited = self.awaited.max(time);
    }

    pub fn note_envelope(&mut self, now: Duration, time: Time) {
        self.last_envelope = Some(now);
        self.note_awaited(time);
    }

    /// Makes the next heartbeat an early one, which every peer answers at once.
    pub fn hurry(&mut self) {
        self.has_news = true;
        self.hurries = true;
    }

    pub fn hurries(&self) -> bool {
        self.hurries
    }

    /// Whether the answers to a hurried heartbeat that has left will get the horizon to `time`.
    pub fn has_hurried_to(&self, time: Time) -> bool {
        time <= self.hurried_to
    }

    pub fn note_sent(&mut self, now: Duration, time: Time) {
        if self.hurries {
            self.hurried_to = time;
        }
        self.last_sent = Some(now);
        self.has_news = false;
        self.hurries = false;
    }

    /// Whether a heartbeat now would vouch or promise further towards a time that is awaited.
    pub fn owes_time(&self, order: &Order) -> bool {
        let reachable = self.awaited.min(order.sendable());
        order.peers[order.config.me].time < reachable || order.can_promise(reachable)
    }

    pub fn next_due(&self, order: &Order) -> Duration {
        // If records are queued for the log, their sync will cause a heartbeat anyway, and that
        // will carry the time.
        let is_urgent = self.has_news || (self.owes_time(order) && !order.disk.has_records());
        let pause = if is_urgent {
            order.gap(order.config.heartbeat_gap)
        } else {
            order.heartbeat_interval()
        };
        self.last_sent.map_or(Duration::ZERO, |last| last + pause)
    }
}

impl Order {
    /// The most time between two heartbeats at present.
    pub(crate) fn heartbeat_interval(&self) -> Duration {
        self.heartbeat_interval_at(self.now.mono)
    }

    /// The most time until the next heartbeat, given that the shard may turn idle meanwhile.
    pub(crate) fn next_heartbeat_interval(&self) -> Duration {
        self.heartbeat_interval_at(self.now.mono + self.config.active_heartbeat)
    }

    fn heartbeat_interval_at(&self, instant: Duration) -> Duration {
        let is_active = within(self.heartbeat_timer.last_envelope, instant, ACTIVE_FOR);
        if is_active { self.config.active_heartbeat } else { self.config.idle_heartbeat }
    }

    /// How long news may wait for more to join it: `wanted`, or less where RTTs are short.
    pub(crate) fn gap(&self, wanted: Duration) -> Duration {
        let rtt = self.majority_rtt(self.config.me).unwrap_or_default();
        let scaled = wanted.as_nanos() * rtt.min(WIDE).as_nanos() / WIDE.as_nanos();
        Duration::from_nanos(scaled as u64).max(GAP_MIN).min(wanted)
    }
}
