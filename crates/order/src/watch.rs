//! Deciding that a lane has gone quiet. A mistake here costs time, never safety.
//!
//! A lane is judged against the majority, not against my own clock: if most replicas seem silent,
//! the trouble is more likely mine. Patience stretches with whatever has lately made a healthy lane
//! look dead, so that false suspicions do not feed on themselves.

use std::time::Duration;

use crate::envelope::Position;
use crate::order::Order;
use crate::status::{Event, Suspicion};
use crate::{MAX_REPLICAS, Now, Time, nanos, nth_highest};

const PEAK_FADES_IN: Duration = Duration::from_secs(10);
const MISSED_BEATS: u32 = 4;
const PATIENCE_MAX: Duration = Duration::from_secs(2);
/// A longer stall of this process was a pause, and says nothing of how busy the machine is.
const STALL_MAX: Duration = Duration::from_secs(1);
/// A lane may take this long over a large envelope, plus the time that the bytes which have arrived
/// would take at this rate. Everyone waits meanwhile, so a slower lane is better sealed.
const TRANSFER_GRACE: Duration = Duration::from_secs(1);
const TRANSFER_BYTES_PER_SECOND_MIN: u32 = 1 << 19;

/// How much longer a lane may stand still, given how much of its next envelope has arrived.
fn transfer_allowance(arrived_bytes: u64) -> Duration {
    match arrived_bytes {
        0 => Duration::ZERO,
        bytes => TRANSFER_GRACE + Duration::from_secs(bytes) / TRANSFER_BYTES_PER_SECOND_MIN,
    }
}

/// The highest recent sample, fading to zero.
#[derive(Clone, Copy, Default)]
pub(crate) struct Peak {
    value: Duration,
    fades_by: Duration,
}

impl Peak {
    pub fn get(&self, now: Duration) -> Duration {
        let left = self.fades_by.saturating_sub(now).min(PEAK_FADES_IN);
        let (left, span) = (left.as_millis() as u64, PEAK_FADES_IN.as_millis() as u64);
        Duration::from_nanos(nanos(self.value) * left / span)
    }

    pub fn record(&mut self, now: Duration, sample: Duration) {
        if sample >= self.get(now) {
            *self = Peak { value: sample, fades_by: now + PEAK_FADES_IN };
        }
    }
}

#[derive(Clone, Copy, Default)]
struct LaneWatch {
    /// The highest term and the latest promise heard of, by any path.
    promise: (u64, Time),
    promise_moved: Duration,
    /// How far the lane is actually usable here.
    usable: (Position, Time),
    usable_moved: Duration,
    /// When it was last seen not to trail the majority.
    kept_up: Duration,
    /// Silence before this does not count.
    forgiven: Duration,
}

#[derive(Default)]
pub(crate) struct Watch {
    lanes: [LaneWatch; MAX_REPLICAS],
    last_advance: Option<Duration>,
    /// How late this process has been woken.
    stalls: Peak,
    /// The shared patience at the last look.
    pub patience: Duration,
}

impl Watch {
    /// Gives every lane its full patience again.
    fn forgive(&mut self, now: Duration) {
        for lane in &mut self.lanes {
            (lane.promise_moved, lane.usable_moved, lane.kept_up) = (now, now, now);
            lane.forgiven = now;
        }
    }
}

impl Order {
    /// Says that the link to the replica of `lane` has ended. A starved process keeps its links, so
    /// if silence follows, it gets no more than the least patience.
    pub fn handle_link_lost(&mut self, now: Now, lane: usize) {
        self.set_now(now);
        self.peers[lane].link_lost = Some(self.now.mono);
    }

    /// The patience owed to every lane: much more when this machine is starved, or several peers
    /// stutter at once.
    pub(crate) fn shared_patience(&self) -> Duration {
        let now = self.now.mono;
        let stutter = nth_highest(self.peers.iter().map(|peer| peer.gaps.get(now)), 2);
        let trouble = (stutter.max(self.watch.stalls.get(now)) * 2).min(PATIENCE_MAX);
        self.config.patience.max(self.beat_interval() * MISSED_BEATS).max(trouble)
    }

    /// One peer's own stutter earns it only a little more, since everyone waits for it meanwhile.
    fn patience_for(&self, lane: usize, shared: Duration) -> Duration {
        let peer = &self.peers[lane];
        // What it sent last may still come round by a third replica. Anything later shows it alive.
        if peer.link_lost.is_some_and(|lost| peer.heard <= Some(lost + self.widest_rtt())) {
            return self.config.patience;
        }
        let stutter = peer.gaps.get(self.now.mono) * 2;
        shared.max(stutter.min(self.config.patience * 3))
    }

    /// Whether no replica hears a lane's owner, so that nothing new can come round by any of them.
    /// What they pass on until then is old, and must not start the wait afresh.
    fn is_heard_by_none(&mut self, lane: usize, patience: Duration) -> bool {
        let is_deaf = |peer| self.is_present(peer) && self.peers[peer].is_deaf_to(lane);
        let deaf = self.config.others().filter(|&peer| peer != lane && is_deaf(peer)).count();
        let ticked = self.peers[lane].ticked.unwrap_or_default();
        let since = ticked.max(self.watch.lanes[lane].forgiven);
        deaf > 0 && deaf + 2 == self.config.replicas && self.is_due(since + patience)
    }

    pub(crate) fn advance_watch(&mut self) {
        let now = self.now.mono;
        let asleep = now - self.watch.last_advance.replace(now).unwrap_or(now);
        let stall = asleep.saturating_sub(self.config.idle_beat);
        if stall <= STALL_MAX {
            self.watch.stalls.record(now, asleep.saturating_sub(self.beat_interval()));
        }
        let shared = self.shared_patience();
        self.watch.patience = shared;
        if stall > shared / 2 || !self.majority_ticked_within(shared) {
            self.watch.forgive(now);
        }
        let may_judge = self.majority_ticked_within(shared / 2);
        for lane in self.config.others() {
            if let Some(suspicion) = self.examine(lane, self.patience_for(lane, shared))
                && may_judge
                && let Some(term) = self.lanes[lane].lowest_unsealed()
                && self.lanes[lane].term(term).fence.is_none()
            {
                self.counters.suspicions += 1;
                self.emit(Event::Suspected { lane, term, suspicion });
                self.join_first_ballot(lane, term);
            }
        }
    }

    fn majority_ticked_within(&self, span: Duration) -> bool {
        let ticking = self.peers.iter().filter(|peer| peer.ticked_within(self.now.mono, span));
        ticking.count() >= self.config.majority()
    }

    fn examine(&mut self, index: usize, patience: Duration) -> Option<Suspicion> {
        let (now, rtt) = (self.now.mono, self.widest_rtt());
        let is_unheard = self.is_heard_by_none(index, patience);
        // Long enough for promises to come round by a third replica when one link stalls.
        let patience = patience.max(self.detour(index) + self.beat_interval() * 3);
        let lane = &self.lanes[index];
        let heard = self.peers[index].word.promise.filter(|it| it.last.term == lane.top);
        let promise = (lane.top, heard.map_or(0, |promise| promise.time).max(lane.head_time));
        let usable = (lane.head, self.lane_promised(index));
        let allowance = transfer_allowance(lane.frontier().1);
        let settled = lane.lowest_unsealed().is_none();
        // If a third replica holds more, it is I who am behind.
        let mut third_parties = self.config.others().filter(|&peer| peer != index);
        let my_fault = self.is_disk_behind()
            || self.is_stranded()
            || third_parties.any(|peer| {
                self.is_present(peer) && !lane.holds(self.peers[peer].word.stocks[index].held)
            });
        let trails = promise.1 + nanos(rtt / 2 + self.config.trail_limit) < self.progress.vouched;

        let watch = &mut self.watch.lanes[index];
        if settled {
            watch.forgiven = now;
        }
        if promise > watch.promise || settled {
            (watch.promise, watch.promise_moved) = (promise, now);
        }
        if usable != watch.usable || settled || my_fault {
            (watch.usable, watch.usable_moved) = (usable, now);
        }
        if !trails || settled {
            watch.kept_up = now;
        }
        let LaneWatch { promise_moved, usable_moved, kept_up, .. } = *watch;
        // An owner that still beats may be holding its promises back for overlapping reservations.
        let ticked = self.peers[index].ticked.unwrap_or_default();
        if is_unheard
            || self.is_due(ticked.clamp(promise_moved, promise_moved + patience) + patience)
        {
            Some(Suspicion::Silent)
        } else if now >= kept_up + patience * 2 {
            Some(Suspicion::Trailing)
        } else if now >= usable_moved + patience * 2 + rtt + allowance {
            Some(Suspicion::Incomplete)
        } else {
            None
        }
    }
}
