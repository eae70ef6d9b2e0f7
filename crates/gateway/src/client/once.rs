//! A `WB.ONCE` does not wait here for longer than its id is remembered.
//!
//! While it is held, or its parked pop is out of touch, its client may give this node up and repeat it
//! through another. If this copy then ran after the repeat had been forgotten, both would run.

use std::time::Duration;

use wire::ONCE_WINDOW;

use super::entry::Entry;
use crate::shard::COPY_LIFE;

impl Entry {
    /// Whether a copy sent now could be applied when a repeat is no longer remembered.
    pub(super) fn may_outlive_its_id(&self, now: Duration) -> bool {
        let since = self.extras.as_ref().and_then(|extras| extras.repeatable_since);
        since.is_some_and(|since| now + COPY_LIFE > since + ONCE_WINDOW)
    }

    /// It was parked until `age` ago. A repeat before that would have replaced it.
    pub(super) fn note_lapse(&mut self, now: Duration, age: Duration) {
        if let Some(since) = self.extras.as_mut().and_then(|it| it.repeatable_since.as_mut()) {
            *since = now.saturating_sub(age).max(*since);
        }
    }
}
