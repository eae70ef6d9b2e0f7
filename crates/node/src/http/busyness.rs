//! How busy the gateway and the replicas are.
//!
//! Each counts as busy during its turns, also while it waits for a core in one.

use std::time::Duration;

use monitor::report::Busy;

use crate::serve::BusyTime;

pub struct Busyness {
    parts: [BusyTime; 2],
    /// The time of the last reading, and for how long each part had then been busy.
    last: Option<(Duration, [Duration; 2])>,
}

impl Busyness {
    pub fn of(parts: [BusyTime; 2]) -> Busyness {
        Busyness { parts, last: None }
    }

    /// The shares of the time since the last call.
    pub fn measure(&mut self, now: Duration) -> Busy {
        let totals = self.parts.each_ref().map(BusyTime::total);
        let Some((then, before)) = self.last.replace((now, totals)).filter(|it| it.0 < now) else {
            return Busy::default();
        };
        let share = |it: usize| totals[it].saturating_sub(before[it]).div_duration_f64(now - then);
        Busy { gateway: share(0).min(1.0), replicas: share(1).min(1.0) }
    }
}
