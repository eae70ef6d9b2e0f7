//! Tells the gateways at which lists a push would probably find a waiting `WB.TAKE`. Only those pushes go ahead of their saves' commits.

use std::time::Duration;

use wire::intents::ListFilter;

use crate::state::State;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A list stays for one or two of these after its last worker has left, so that the status seldom changes.
const GENERATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RecentLists {
    recent: ListFilter,
    earlier: ListFilter,
    next_look: Duration,
    next_turnover: Duration,
}

impl RecentLists {
    /// See [`wire::Status::awaited_lists`].
    pub fn at(&mut self, now: Duration, state: &State) -> Option<ListFilter> {
        if now >= self.next_look {
            if now >= self.next_turnover {
                self.earlier = std::mem::take(&mut self.recent);
                self.next_turnover = now + GENERATION;
            }
            self.recent = self.recent.and(state.awaited_lists());
            self.next_look = now + LOOK_EVERY;
        }
        state.takes_parts().then(|| self.recent.and(self.earlier))
    }
}
