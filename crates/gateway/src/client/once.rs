//! A `WB.ONCE` does not wait here for longer than its id is remembered.
//!
//! While it is held, or its parked pop is out of touch, its client may give this node up and repeat it
//! through another. If this copy then ran after the repeat had been forgotten, both would run.
//! The same goes for one that lies unread while the node is frozen.

use std::time::Duration;

use wire::ONCE_WINDOW;

use super::entry::Entry;
use crate::shard::COPY_LIFE;

/// A gateway is advanced ten times as often even when it is idle.
const FROZEN_AFTER: Duration = Duration::from_secs(1);

/// Time enough to accept, log in and read the connections that waited through a freeze.
const THAW: Duration = Duration::from_secs(5);

/// Notices when the node has not run. Nothing says when unread input came, so all that is taken up
/// in the thaw counts as being as old as the freeze.
#[derive(Default)]
pub struct Freeze {
    last_ran: Duration,
    began: Duration,
    thawed: Duration,
}

impl Freeze {
    pub fn note_running(&mut self, now: Duration) {
        if now > self.last_ran + FROZEN_AFTER {
            // A freeze within a thaw may leave the first one's input still unread.
            if self.last_ran >= self.thawed {
                self.began = self.last_ran;
            }
            self.thawed = now + THAW;
        }
        self.last_ran = now;
    }
}

impl Entry {
    /// For a command that has just been parsed.
    pub(super) fn note_freeze(&mut self, freeze: &Freeze) {
        if freeze.last_ran < freeze.thawed
            && let Some(since) = self.extras.as_mut().and_then(|it| it.repeatable_since.as_mut())
        {
            *since = freeze.began;
        }
    }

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
