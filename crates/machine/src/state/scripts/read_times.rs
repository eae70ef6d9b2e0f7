//! Gives each script that one replica runs as a read a `TIME` of its own. This is not replicated.
//!
//! The reads of one turn share their order time. A script takes over a microsecond, so these times do not pass the clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use timestamp::Time;

/// No burst of scripts is as long, so one read at a far later time does not move those that follow.
const LEAD_MAX: Duration = Duration::from_secs(1);

/// The least time that the next may see. Its clones share that, since reads also run on snapshots and on other threads.
#[derive(Clone, Default)]
pub struct ReadTimes(Arc<AtomicU64>);

impl ReadTimes {
    pub fn take(&self, least: Time) -> Time {
        let choose = |next| {
            let next = Time::from_nanos(next);
            if next <= least + LEAD_MAX { next.max(least) } else { least }
        };
        let after = |next| Some((choose(next) + Duration::from_micros(1)).nanos());
        let (Ok(next) | Err(next)) = self.0.fetch_update(Relaxed, Relaxed, after);
        choose(next)
    }
}
