//! What the operator and the node can do about a script whose steps are slow.
//!
//! The meter counts steps and cannot time them, so a hostile script can keep within its budget and
//! yet run for hours. Every replica then stands still at the same envelope, and again at replay.

use std::fmt::Debug;
use std::ops::RangeInclusive;
use std::sync::Arc;

use order::Time;
use script::Sha;

/// Is asked every few hundred steps whether its call has taken too long, and dropped when that ends.
pub type Stopwatch = Box<dyn FnMut() -> bool>;

/// Times scripts, which takes a clock that a replica does not have.
pub trait Watchdog: Debug + Send + Sync {
    /// A call begins. It has no order time if it is a read outside the log.
    fn watch(&self, script: Sha, order_time: Option<Time>) -> Stopwatch;
}

#[derive(Clone, Debug, Default)]
pub struct Oversight {
    /// The order times at which every script gets an error and does not run. This is the only
    /// setting on which the replicated state depends, so all replicas must have the same.
    pub stopped: Vec<RangeInclusive<Time>>,
    pub watchdog: Option<Arc<dyn Watchdog>>,
}

impl Oversight {
    pub(super) fn has_stopped(&self, time: Time) -> bool {
        self.stopped.iter().any(|span| span.contains(&time))
    }

    /// A logged call goes on whatever the watchdog says, since no other replica would stop at the
    /// same step.
    pub(super) fn watch_logged(&self, script: Sha, time: Time) -> Option<Stopwatch> {
        let mut is_overdue = self.watchdog.as_ref()?.watch(script, Some(time));
        Some(Box::new(move || {
            is_overdue();
            false
        }))
    }

    pub(super) fn watch_read(&self, script: Sha) -> Option<Stopwatch> {
        Some(self.watchdog.as_ref()?.watch(script, None))
    }
}
