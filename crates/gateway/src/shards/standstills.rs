//! Finds out by order time for how long this machine's monotonic clock has stood still.
//!
//! A `WB.ONCE` id ages by order time, so that alone says whether a command has waited too long. The wall clock
//! is left out, since a step of it must refuse nothing. A gap shows in time: a shard rejects a copy whose deadline
//! was worked out before it, and a later deadline needs a replica's time or a later floor.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{ONCE_WINDOW, Time};

use crate::suspensions::{BACKLOG, Burst, DRIFT_ONE_IN, ORDER_LEAP_BEYOND};

/// Replicas have told the time again this long after a skip of the monotonic clock.
const RELEARN_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Standstills {
    /// When a replica last told the time, and the furthest that any had got by then.
    told: Option<(Duration, Time)>,
    /// The monotonic clock may have jumped, which would hide as much of any later gap. So `told` begins anew from this
    /// instant on, when the answers that waited out a pause have been read.
    relearns_at: Option<Duration>,
    burst: Burst,
    /// When each recent gap showed, and its length. Oldest first.
    gaps: VecDeque<(Duration, Duration)>,
}

impl Standstills {
    pub fn note_skip(&mut self, now: Duration) {
        self.relearns_at = Some(now + RELEARN_FOR);
    }

    /// A replica that takes writes has told the time.
    pub fn note_time(&mut self, now: Duration, time: Time) {
        let gain = self.told.map_or(Duration::ZERO, |_| time.since(self.least_time(now)));
        if let Some(gap) = self.burst.add(now, gain, ORDER_LEAP_BEYOND) {
            self.gaps.retain(|&(shown, _)| shown + ONCE_WINDOW > now);
            self.gaps.push_back((now, gap));
        }
        let is_anew = self.relearns_at.take_if(|at| now >= *at).is_some();
        self.told = Some((now, if is_anew { time } else { time.max(self.least_time(now)) }));
    }

    /// How much longer than it seems the time since that instant may have been. Order time has reached `floor`.
    pub fn lost(&self, since: Duration, now: Duration, floor: Time) -> Duration {
        let gaps = self.gaps.iter().filter(|&&(shown, _)| since <= shown + BACKLOG);
        gaps.map(|&(_, length)| length).fold(self.gap_before(now, floor), Duration::saturating_add)
    }

    fn least_time(&self, now: Duration) -> Time {
        let Some((at, time)) = self.told else { return Time::ZERO };
        let elapsed = now.saturating_sub(at);
        time + (elapsed - elapsed / DRIFT_ONE_IN)
    }

    fn gap_before(&self, now: Duration, time: Time) -> Duration {
        let gain = time.since(self.least_time(now));
        if self.told.is_some() && gain > ORDER_LEAP_BEYOND { gain } else { Duration::ZERO }
    }
}
