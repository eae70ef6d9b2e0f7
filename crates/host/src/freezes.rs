//! Keeps a machine that may just have been frozen from using its proofs.
//!
//! Its monotonic clock then stood still, so its `latest` bound is too early: a read would be stale, and a write or
//! a subscription placed in the past. If its wall clock shows the gap, nothing is ordered until its peers have
//! answered again. A step ahead of the wall clock looks the same, and a step back can hide any gap, so both cost
//! that round trip too. Either thread may be the first to run after a freeze, so each compares the two clocks for itself.

use std::collections::VecDeque;
use std::time::Duration;

use clock::Proof;
use wire::{Request, Time};

use crate::{Link, MachineTime};

/// A wall clock that gains less than this many nanoseconds in one turn may just have been read later.
const LEAP_BEYOND: i128 = 20_000_000;
/// A link is closed if it brings more requests while this many are being kept.
const KEPT_MAX: usize = 1 << 17;
/// No round trip takes this long, so the peers are out of reach, or the wall clock leaps again and again.
const HELD_UP_AFTER: Duration = Duration::from_millis(500);

/// The rules that the simulator takes out, one at a time, to show that it would notice.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// After a leap of the wall clock, the gateway uses no proof until one has been renewed.
    LeapsSuspendProofs,
    /// And the replicas get no request that needs one, until the node's peers have answered again.
    LeapsHoldRequests,
}

switch::rules!(Rule);

/// The gateway's own watch.
#[derive(Default)]
pub struct LeapWatch {
    /// The wall clock at the last turn, and its lead on the monotonic one.
    last: Option<(Time, i128)>,
    unanswered_leap: Option<Duration>,
}

impl LeapWatch {
    /// Whether the replica side has compared the two clocks since their last leap, and still gives a proof.
    pub fn trusts(&mut self, proof: &Proof, MachineTime { mono, wall }: MachineTime) -> bool {
        let lead = i128::from(wall.nanos()) - mono.as_nanos() as i128;
        let has_leapt = |(former_wall, former_lead): (Time, i128)| {
            let gain = lead - former_lead;
            gain > LEAP_BEYOND || wall < former_wall && gain < -LEAP_BEYOND
        };
        if self.last.replace((wall, lead)).is_some_and(has_leapt) {
            self.unanswered_leap = Some(mono);
        }
        self.unanswered_leap.take_if(|leap| proof.is_renewed_since(*leap));
        self.unanswered_leap.is_none() || !Rule::LeapsSuspendProofs.is_kept()
    }
}

/// The gateways' requests that wait for the replicas' proofs to be sound again.
#[derive(Default)]
pub struct Hold {
    since: Option<Duration>,
    requests: VecDeque<(Link, Request)>,
}

impl Hold {
    pub fn begin(&mut self, now: Duration) {
        if Rule::LeapsHoldRequests.is_kept() {
            self.since.get_or_insert(now);
        }
    }

    /// Returns the requests to take up now, in the order in which they came.
    pub fn end(&mut self) -> VecDeque<(Link, Request)> {
        self.since = None;
        std::mem::take(&mut self.requests)
    }

    pub fn is_on(&self) -> bool {
        self.since.is_some()
    }

    pub fn is_long(&self, now: Duration) -> bool {
        self.since.is_some_and(|since| now >= since + HELD_UP_AFTER)
    }

    /// All wait that depend on `latest`, or on their order among those that do.
    pub fn stops(&self, request: &Request) -> bool {
        self.is_on()
            && match request {
                Request::Ping(()) => false,
                Request::Read(read) => read.stale_floor.is_none(),
                _ => true,
            }
    }

    /// Returns false if there is no room for it.
    pub fn keep(&mut self, link: Link, request: Request) -> bool {
        let has_room = self.requests.len() < KEPT_MAX;
        self.requests.extend(has_room.then_some((link, request)));
        has_room
    }

    pub fn forget(&mut self, link: Link) {
        self.requests.retain(|(from, _)| *from != link);
    }
}
