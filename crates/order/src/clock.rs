//! The hybrid clock, the ceiling that carries it over a restart, and the defence against a wrong
//! wall clock.
//!
//! Safety needs only that a replica's times never go back, even across a crash. So it sends no time
//! above a *ceiling* that it has on disk, and restarts above that. Following the wall clock is for
//! speed: when clocks agree, a peer's promise is already on its way before an envelope reaches it.

use std::time::Duration;

use crate::order::Order;
use crate::peer::Peer;
use crate::record::Record;
use crate::{MAX_REPLICAS, Now, Rule, Time, nanos, plausible};

/// Peers' wall clocks are only estimated, so ours may differ by this much before it is overruled.
const WALL_TOLERANCE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Clock {
    /// At or above every time sent, received or observed.
    pub latest: Time,
    /// The highest ceiling logged, which may not be on disk yet.
    pub ceiling: Time,
    tolerated_skew: Duration,
}

impl Clock {
    pub fn raise(&mut self, time: Time) {
        self.latest = self.latest.max(time);
    }
}

impl Order {
    /// The wall clock, held between the shard's second-lowest and second-highest, so that no
    /// single clock can move order time.
    pub fn wall(&self, now: Now) -> Time {
        let own = plausible(now.wall);
        let mut walls = [own; MAX_REPLICAS];
        let mut count = 1;
        for wall in self.peers.iter().filter_map(|peer| peer.wall(now.mono)) {
            walls[count] = wall;
            count += 1;
        }
        let walls = &mut walls[..count];
        walls.sort_unstable();
        let tolerance = nanos(WALL_TOLERANCE);
        let held = match count {
            1 => own,
            2 => own.min(walls[0] + tolerance),
            _ => own.clamp(walls[1].saturating_sub(tolerance), walls[count - 2] + tolerance),
        };
        // A link that is slower one way makes a peer's clock seem wrong. Ours is overruled only when
        // no delay can explain the difference: order across a reconnect needs right clocks to count.
        let may_agree = |peer: &Peer| match held < own {
            true => peer.wall_at_most(now.mono).is_some_and(|most| own <= most),
            false => peer.wall_at_least(now.mono).is_some_and(|least| least <= own),
        };
        if held != own && self.peers.iter().any(may_agree) { own } else { held }
    }

    /// The time for a new envelope: the wall clock plus the head start, and at least every time
    /// sent, received or observed.
    pub fn clock(&self, now: Now) -> Time {
        self.clock.latest.max(self.wall(now) + nanos(self.head_start.get()))
    }

    /// How far ahead of the wall clock this replica stamps, promises and vouches.
    pub fn head_start(&self) -> Duration {
        self.head_start.get()
    }

    /// Half the shard's shortest round trip to a majority, as last known. A write that is stamped by
    /// the wall clock cannot commit sooner than this, so waiting as long costs it nothing.
    pub fn tolerated_skew(&self) -> Duration {
        self.clock.tolerated_skew
    }

    /// Raises the clock to `time`, and tells the peers soon so that the horizon gets there.
    pub fn observe(&mut self, time: Time) {
        let time = plausible(time);
        self.clock.raise(time);
        self.beats.awaited = self.beats.awaited.max(time);
        if self.owes_time() {
            self.wake_now();
        }
    }

    /// Gets the horizon to `time` as soon as can be, for a read that waits for it.
    ///
    /// A lone replica does it at once. Where RTTs are shorter than the heartbeat interval, the
    /// peers are asked for a heartbeat, which takes one RTT. On a wider network nothing is sent:
    /// the heartbeats that will get the horizon there are on their way already.
    pub fn await_horizon(&mut self, time: Time) {
        let time = plausible(time);
        if time <= self.horizon() || !self.is_started() {
            return;
        }
        self.observe(time);
        if self.config.replicas == 1 {
            self.beat();
            self.advance_commit();
        } else if !self.head_start.outlasts_heartbeat() && time > self.beats.hurried_to {
            self.hurry_beats();
        }
    }

    /// Moves the clock on, and returns as much of it as may be sent.
    pub(crate) fn tick(&mut self) -> Time {
        self.review_distances();
        self.clock.latest = (self.clock.latest + 1).max(self.clock(self.now));
        self.clock.latest.min(self.sendable())
    }

    fn review_distances(&mut self) {
        let (delays, interval) = (self.delays(), self.next_beat_interval());
        self.head_start.review(&self.config, &delays, interval);
        let shortest = (0..self.config.replicas).filter_map(|it| self.majority_rtt(it)).min();
        self.clock.tolerated_skew = shortest.map_or(self.clock.tolerated_skew, |trip| trip / 2);
    }

    /// The highest time that may leave this replica.
    pub(crate) fn sendable(&self) -> Time {
        if self.config.keeps(Rule::ClockCeiling) { self.disk.durable.ceiling } else { Time::MAX }
    }

    /// Keeps the ceiling ahead of the clock, riding on other writes when there are any.
    pub(crate) fn renew_ceiling(&mut self) {
        let lead = nanos(self.config.ceiling_lead);
        let target = self.clock(self.now) + lead + 3 * nanos(self.disk.sync_time(self.now.mono));
        let step = if self.disk.has_records() { lead / 8 } else { lead * 2 / 5 };
        if target > self.clock.ceiling + step {
            self.clock.ceiling = target;
            self.log(Record::Ceiling(target));
        }
    }
}
