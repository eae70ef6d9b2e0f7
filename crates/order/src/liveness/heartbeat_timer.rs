//! When to send the next heartbeat.
//!
//! *News* is anything that the peers should hear soon, such as an acknowledgement or a seal. It
//! goes out as soon as the [tick](super::tick) allows. Without news, heartbeats
//! follow a timer, which is slower in an idle shard.

use std::time::Duration;

use super::view::View;
use crate::Time;
use crate::safety::Core;

#[derive(Default)]
pub(crate) struct HeartbeatTimer {
    /// Whether there is news that should not wait for the timer.
    has_news: bool,
    /// Whether the next heartbeat should ask every peer to answer at once.
    hurries: bool,
    /// The order time in the last heartbeat that asked for answers at once. Those answers will
    /// bring the horizon up to it.
    hurried_to: Time,
    /// The highest time that someone is waiting for the horizon to reach.
    awaited: Time,
    last_sent: Option<Duration>,
    /// When a heartbeat was last hurried for the sake of a barrier.
    hurried_for_barrier: Option<Duration>,
    /// The cluster's clock when one was last hurried to have the peers bear that clock out.
    hurried_for_witnesses: Time,
}

impl HeartbeatTimer {
    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    /// Someone waits for the horizon to reach `time`.
    pub fn note_awaited(&mut self, time: Time) {
        self.awaited = self.awaited.max(time);
    }

    /// Makes the next heartbeat an early one, which every peer answers at once.
    pub fn hurry(&mut self) {
        self.has_news = true;
        self.hurries = true;
    }

    /// Hurries a heartbeat for a barrier that covers `since`, unless one has been already.
    /// Returns whether it did.
    pub fn hurry_for_barrier(&mut self, now: Duration, since: Duration) -> bool {
        let is_needed = self.hurried_for_barrier < Some(since);
        if is_needed {
            self.hurried_for_barrier = Some(now);
            self.hurry();
        }
        is_needed
    }

    /// Hurries a heartbeat so that the peers bear `time` out, unless one has been since the clock passed that.
    /// Returns whether it did.
    pub fn hurry_for_witnesses(&mut self, clock: Time, time: Time) -> bool {
        let is_needed = self.hurried_for_witnesses < time;
        if is_needed {
            self.hurried_for_witnesses = clock.max(time);
            self.hurry();
        }
        is_needed
    }

    /// Notes a new boot, for which the echoes of earlier heartbeats do not count.
    pub fn note_boot(&mut self) {
        self.hurried_for_barrier = None;
    }

    /// Whether the answers to a hurried heartbeat that has left will get the horizon to `time`.
    pub fn has_hurried_to(&self, time: Time) -> bool {
        time <= self.hurried_to
    }

    /// Notes a heartbeat that is leaving. Returns whether it should ask for answers at once.
    pub fn note_sent(&mut self, now: Duration, time: Time) -> bool {
        if self.hurries {
            self.hurried_to = time;
        }
        self.last_sent = Some(now);
        self.has_news = false;
        std::mem::take(&mut self.hurries)
    }

    /// Whether a heartbeat now would vouch or promise further towards a time that is awaited.
    pub fn owes_time(&self, core: &Core) -> bool {
        let reachable = self.awaited.min(core.sendable());
        core.peers()[core.config().me].time < reachable || core.can_promise(reachable)
    }

    pub fn next_due(&self, view: &View) -> Duration {
        // If records are queued for the log, their sync will cause a heartbeat anyway, and that
        // will carry the time.
        let is_urgent =
            self.has_news || (self.owes_time(view.core) && !view.core.disk().has_records());
        let last = self.last_sent.filter(|_| !is_urgent);
        last.map_or(Duration::ZERO, |last| last + view.heartbeat_interval())
    }
}
