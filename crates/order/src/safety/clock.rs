//! The hybrid clock, and the ceiling that carries it over a restart.
//!
//! Safety needs only that a replica's times never go back, even across a crash. So it sends no time
//! above a *ceiling* that it has on disk, and restarts above that. Following the cluster's clock is
//! for speed: when clocks agree, a peer's promise is already on its way before an envelope reaches
//! it.
//!
//! A shard's time can never be set back, and its writes wait for the cluster's clock to reach their
//! times. So a time that is far ahead is *fenced off*: whole messages are dropped, to and from the
//! replica that has it. No time is ever altered.

use std::time::Duration;

use super::{Core, Effect};
use crate::message::{Body, Message};
use crate::status::Event;
use crate::{Now, Rule, Time, plausible};

#[derive(Default)]
pub(crate) struct Clock {
    /// A time at or above every time sent, received or observed.
    pub latest: Time,
    /// The highest ceiling logged, which may not be on disk yet.
    pub ceiling: Time,
    /// Whether the operator has been told that this replica is fenced off.
    is_reported_fenced: bool,
}

impl Clock {
    pub fn raise(&mut self, time: Time) {
        self.latest = self.latest.max(time);
    }
}

impl Core {
    /// The cluster's clock, or zero while this node does not know it.
    pub fn cluster_time(&self, now: Now) -> Time {
        plausible(now.cluster_time)
    }

    /// The time for a new envelope: the cluster's clock plus the head start, and at least every
    /// time sent, received or observed.
    pub fn clock(&self, now: Now) -> Time {
        self.clock.latest.max(self.cluster_time(now) + self.head_start)
    }

    /// Whether `time` is too far ahead to have come from the cluster's clock. A node that does not
    /// know the time cannot tell.
    pub fn is_beyond_fence(&self, now: Now, time: Time) -> bool {
        let fence = self.config.fence.filter(|_| Rule::Fencing.is_kept());
        now.cluster_time != Time::ZERO && fence.is_some_and(|it| time > now.cluster_time + it)
    }

    /// How far this replica's own time is ahead of the cluster's clock, if that has fenced it off.
    pub fn fenced_by(&self, now: Now) -> Option<Duration> {
        let latest = self.clock.latest;
        self.is_beyond_fence(now, latest).then(|| latest.since(now.cluster_time))
    }

    pub(crate) fn review_fence(&mut self) {
        let fenced_by = self.fenced_by(self.now);
        let was_reported =
            std::mem::replace(&mut self.clock.is_reported_fenced, fenced_by.is_some());
        if let Some(ahead) = fenced_by.filter(|_| !was_reported) {
            self.emit(Event::FencedOff { ahead });
        }
    }

    /// Whether a message must be dropped. Envelopes come with a heartbeat or a last word, or are fetched after one.
    pub(super) fn is_fenced_from(&self, message: &Message) -> bool {
        let theirs = match &message.body {
            Some(Body::Heartbeat(heartbeat)) => heartbeat.time,
            Some(Body::Answer(answer)) => answer.clock,
            Some(Body::LastWord(word)) => word.time,
            _ => Time::ZERO,
        };
        self.is_beyond_fence(self.now, theirs.max(self.clock.latest))
    }

    /// A time at or above all that the shard has applied, once my peers have confirmed my founding
    /// and told me what they know.
    pub fn confirmed_time(&self) -> Option<Time> {
        self.has_relearned().then_some(self.clock.latest)
    }

    /// Raises the clock to `time`, for someone who waits for the horizon to get there.
    pub(crate) fn observe(&mut self, time: Time) {
        self.clock.raise(plausible(time));
        self.effects.push_back(Effect::Awaited(plausible(time)));
    }

    /// How far ahead of the cluster's clock this replica stamps, promises and vouches.
    pub fn head_start(&self) -> Duration {
        self.head_start
    }

    pub(crate) fn set_head_start(&mut self, length: Duration) {
        self.head_start = length;
    }

    /// Advances the clock, and returns its time, or the ceiling on disk if that is lower.
    pub(super) fn tick(&mut self) -> Time {
        self.clock.latest = self.clock.latest.next().max(self.clock(self.now));
        self.clock.latest.min(self.sendable())
    }

    /// The highest time that may leave this replica.
    pub(crate) fn sendable(&self) -> Time {
        if Rule::ClockCeiling.is_kept() { self.disk.durable.ceiling } else { Time::MAX }
    }

    /// Keeps the ceiling ahead of the clock. It is renewed earlier if other records are waiting,
    /// since it can then share their fsync.
    pub(crate) fn renew_ceiling(&mut self) {
        let lead = self.config.ceiling_lead;
        // It waits for the write in flight, and then for its own. More would only prolong a restart.
        let target = self.clock(self.now) + lead + 2 * self.disk.sync_time(self.now.mono);
        let step = if self.disk.has_records() { lead / 8 } else { lead * 2 / 5 };
        if target > self.clock.ceiling + step {
            self.clock.ceiling = target;
            self.disk.log(self.ceiling_record(Vec::new()));
        }
    }
}
