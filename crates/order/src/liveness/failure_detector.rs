//! The failure detector decides that a lane has gone quiet, and should be sealed.
//!
//! A lane is judged against the majority, not against my own clock: if most replicas seem silent,
//! the trouble is more likely mine. The *patience* is the silence after which a lane is suspected.
//! It grows after stalls of this process and gaps in the peers' heartbeats, so that an overloaded
//! shard does not keep sealing healthy lanes.

use std::time::Duration;

use super::peak::Peak;
use crate::alarm::Alarm;
use crate::envelope::Position;
use crate::order::Order;
use crate::status::Suspicion;
use crate::{MAX_REPLICAS, Time, nth_highest};

/// The patience is at least this many heartbeat intervals.
const MISSED_HEARTBEATS: u32 = 4;
const PATIENCE_MAX: Duration = Duration::from_secs(2);
/// If this process stalls for longer, it is taken to have been paused, which says nothing about how
/// busy the machine is.
const STALL_MAX: Duration = Duration::from_secs(1);
/// While a large envelope is arriving, its lane may stand still for this long, plus the time that
/// the bytes received so far would take at the rate below. Every replica waits meanwhile, so a
/// slower lane is better sealed.
const TRANSFER_GRACE: Duration = Duration::from_secs(1);
const TRANSFER_BYTES_PER_SECOND_MIN: u32 = 1 << 19;

/// How much longer a lane may stand still, given how much of its next envelope has arrived.
fn transfer_allowance(arrived_bytes: u64) -> Duration {
    match arrived_bytes {
        0 => Duration::ZERO,
        bytes => TRANSFER_GRACE + Duration::from_secs(bytes) / TRANSFER_BYTES_PER_SECOND_MIN,
    }
}

#[derive(Clone, Copy, Default)]
struct LaneWatch {
    /// The lane's highest term and latest promise, by any path, and when either last rose.
    promise: (u64, Time),
    promise_moved: Duration,
    /// How far the lane is held here and how far that lets the horizon go, and when either last
    /// moved.
    usable: (Position, Time),
    usable_moved: Duration,
    /// When the lane's promises were last seen not to trail the majority's clocks.
    kept_up: Duration,
    /// Silence before this instant does not count against the lane.
    forgiven: Duration,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct FailureDetector {
    lanes: [LaneWatch; MAX_REPLICAS],
    last_review: Option<Duration>,
    /// The longest recent delay in waking this process.
    stalls: Peak,
    /// The shared patience at the last review.
    patience: Duration,
}

impl FailureDetector {
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// Looks at every other lane, and returns the grounds on which each should be sealed, if any.
    pub fn review(
        &mut self,
        order: &Order,
        alarm: &mut Alarm,
    ) -> [Option<Suspicion>; MAX_REPLICAS] {
        let now = order.now.mono;
        let asleep = now - self.last_review.replace(now).unwrap_or(now);
        let stall = asleep.saturating_sub(order.config.idle_heartbeat);
        if stall <= STALL_MAX {
            self.stalls.record(now, asleep.saturating_sub(order.heartbeat_interval()));
        }
        self.patience = self.shared_patience(order);
        if stall > self.patience / 2 || !majority_ticked_within(order, self.patience) {
            self.lanes.iter_mut().for_each(|lane| lane.forgive(now));
        }
        let may_judge = majority_ticked_within(order, self.patience / 2);
        let mut suspicions = [None; MAX_REPLICAS];
        for lane in order.config.others() {
            let patience = self.patience_for(order, lane);
            self.lanes[lane].observe(order, lane);
            suspicions[lane] =
                self.lanes[lane].judge(order, lane, patience, alarm).filter(|_| may_judge);
        }
        suspicions
    }

    fn shared_patience(&self, order: &Order) -> Duration {
        let now = order.now.mono;
        let stutter = nth_highest(order.links.iter().map(|link| link.longest_gap(now)), 2);
        let trouble = (stutter.max(self.stalls.get(now)) * 2).min(PATIENCE_MAX);
        order.config.patience.max(order.heartbeat_interval() * MISSED_HEARTBEATS).max(trouble)
    }

    /// The silence after which one lane is suspected.
    fn patience_for(&self, order: &Order, lane: usize) -> Duration {
        let link = &order.links[lane];
        // A process that is only short of CPU keeps its links. This one did not, so it gets no
        // extra patience.
        if link.is_gone(order.widest_rtt()) {
            return order.config.patience;
        }
        // Gaps in this one peer's heartbeats earn it only a little more patience, since every
        // replica waits for it meanwhile.
        let stutter = link.longest_gap(order.now.mono) * 2;
        self.patience.max(stutter.min(order.config.patience * 3))
    }
}

impl LaneWatch {
    /// Gives the lane its full patience again.
    fn forgive(&mut self, now: Duration) {
        self.promise_moved = now;
        self.usable_moved = now;
        self.kept_up = now;
        self.forgiven = now;
    }

    /// Notes what the lane has done since the last review.
    fn observe(&mut self, order: &Order, index: usize) {
        let (now, lane) = (order.now.mono, &order.lanes[index]);
        let heard = order.peers[index].promise.filter(|it| it.last.term == lane.top);
        let promised = heard.map_or(Time::ZERO, |promise| promise.time).max(lane.head_time);
        let is_sealed = lane.lowest_unsealed().is_none();
        if is_sealed {
            self.forgive(now);
        }
        if (lane.top, promised) > self.promise || is_sealed {
            self.promise = (lane.top, promised);
            self.promise_moved = now;
        }
        let usable = (lane.head, order.lane_promised(index));
        if usable != self.usable || am_i_behind(order, index) {
            self.usable = usable;
            self.usable_moved = now;
        }
        let may_trail_by = order.widest_rtt() / 2 + order.config.trail_limit;
        if promised + may_trail_by >= order.progress.vouched {
            self.kept_up = now;
        }
    }

    fn judge(
        &self,
        order: &Order,
        lane: usize,
        patience: Duration,
        alarm: &mut Alarm,
    ) -> Option<Suspicion> {
        let now = order.now.mono;
        let ticked = order.links[lane].last_tick();
        // If the direct link stalls, promises need this long to arrive through a third replica.
        let with_detour = patience.max(order.detour(lane) + order.heartbeat_interval() * 3);
        // An owner whose heartbeats still come may be limiting its promises because of overlapping
        // reservations, so it gets up to twice as long.
        let quiet_since = ticked.clamp(self.promise_moved, self.promise_moved + with_detour);
        let mut silent_at = quiet_since + with_detour;
        if is_heard_by_none(order, lane) {
            silent_at = silent_at.min(ticked.max(self.forgiven) + patience);
        }
        alarm.set(silent_at);

        let transfer = transfer_allowance(order.lanes[lane].frontier().1);
        if now >= silent_at {
            Some(Suspicion::Silent)
        } else if now >= self.kept_up + with_detour * 2 {
            Some(Suspicion::Trailing)
        } else if now >= self.usable_moved + with_detour * 2 + order.widest_rtt() + transfer {
            Some(Suspicion::Incomplete)
        } else {
            None
        }
    }
}

/// Whether every other peer says that it does not hear the lane's owner. None of them can then
/// relay anything new, so there is no need to wait for a detour.
fn is_heard_by_none(order: &Order, lane: usize) -> bool {
    let is_deaf = |peer| order.is_present(peer) && order.peers[peer].is_deaf_to(lane);
    let deaf = order.config.others().filter(|&peer| peer != lane && is_deaf(peer)).count();
    deaf > 0 && deaf + 2 == order.config.replicas
}

/// Whether a lane stands still here through my own fault: I cannot take its envelopes, or a third
/// replica has received more of them.
fn am_i_behind(order: &Order, lane: usize) -> bool {
    let holds_more = |peer: usize| {
        order.is_present(peer) && !order.lanes[lane].holds(order.peers[peer].ranges[lane].held)
    };
    order.is_disk_behind()
        || order.repair.is_stranded()
        || order.config.others().any(|peer| peer != lane && holds_more(peer))
}

fn majority_ticked_within(order: &Order, span: Duration) -> bool {
    let ticking = order.links.iter().filter(|link| link.ticked_within(order.now.mono, span));
    ticking.count() >= order.config.majority()
}

impl Order {
    /// The patience that applies to every lane. It is much longer when this machine is short of
    /// CPU, or when several peers' heartbeats have had gaps.
    pub(crate) fn shared_patience(&self) -> Duration {
        self.failure_detector.shared_patience(self)
    }
}
