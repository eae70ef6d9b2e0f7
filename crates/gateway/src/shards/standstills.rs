//! Finds out by order time for how long this machine's monotonic clock has stood still.
//!
//! A `WB.ONCE` id ages by order time, so that alone says whether a command has waited too long. The wall clock
//! is left out, since a step of it must refuse nothing. A gap shows in time: a shard rejects a copy whose deadline
//! was worked out before it, and a later deadline needs a replica's time or a later floor.

use std::time::Duration;

use wire::Time;

use crate::suspensions::{Burst, Leap, Leaps, ORDER_LEAP_BEYOND, Reading, total};

/// Replicas have told the time again this long after a skip of the monotonic clock.
const RELEARN_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Standstills {
    /// When a replica last told the time, and the furthest that any had got by then.
    told: Option<Reading>,
    /// The monotonic clock may have jumped, which would hide as much of any later gap. So `told` begins anew from this
    /// instant on, when the answers that waited out a pause have been read.
    relearns_at: Option<Duration>,
    burst: Burst,
    gaps: Leaps,
}

impl Standstills {
    pub fn note_skip(&mut self, now: Duration) {
        self.relearns_at = Some(now + RELEARN_FOR);
    }

    /// A replica that takes writes has told the time.
    pub fn note_time(&mut self, now: Duration, time: Time) {
        let least = self.least_time(now).unwrap_or(time);
        if let Some(gap) = self.burst.add(now, time.since(least), ORDER_LEAP_BEYOND) {
            self.gaps.add(Leap::in_hindsight(now, gap, None));
        }
        let is_anew = self.relearns_at.take_if(|at| now >= *at).is_some();
        self.told = Some(Reading { at: now, time: if is_anew { time } else { time.max(least) } });
    }

    /// How much longer than it seems the time since that instant may have been. Order time has reached `floor`.
    pub fn lost(&self, since: Duration, now: Duration, floor: Time) -> Duration {
        let gain = self.least_time(now).map(|least| floor.since(least));
        let untold = gain.filter(|&gain| gain > ORDER_LEAP_BEYOND).unwrap_or_default();
        total(self.gaps.since(since), since).saturating_add(untold)
    }

    fn least_time(&self, now: Duration) -> Option<Time> {
        self.told.map(|it| it.run_to(now) - it.drift(now))
    }
}
