//! Decides when to believe that this node has been replaced by hand, of which no news tells it.
//!
//! A node whose cluster file gives another a later generation refuses that one's links, and says
//! why. One file can be wrong, and several nodes of a host share it. So a node retires only when it
//! hears this from two regions.

use std::time::Duration;

/// How long a refusal counts. A refused node dials several times a second, so a refusal that is not
/// repeated in this time has been withdrawn.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Dismissals {
    /// The region that last called this node replaced, and when.
    last: Option<(String, Duration)>,
}

impl Dismissals {
    /// Notes that a node in `region` calls this one replaced. Returns whether that settles it.
    pub fn note(&mut self, now: Duration, region: &str) -> bool {
        let earlier = self.last.replace((region.to_owned(), now));
        earlier.is_some_and(|(other, at)| other != region && now.saturating_sub(at) < MEMORY)
    }
}
