//! The lists from which `WB.TAKE` has lately got jobs. Gateways send many jobs for those as one request. This is not replicated.

use std::time::Duration;

use timestamp::Time;
use wire::intents::ListFilter;

/// A list stays for at least this long after its last take.
const GENERATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct LeasedLists {
    recent: ListFilter,
    earlier: ListFilter,
    next_turnover: Time,
}

impl LeasedLists {
    pub(super) fn note(&mut self, list: &[u8], time: Time) {
        if time >= self.next_turnover {
            self.earlier = std::mem::take(&mut self.recent);
            self.next_turnover = time + GENERATION;
        }
        self.recent = self.recent.and(ListFilter::of(list));
    }

    pub fn filter(&self) -> ListFilter {
        self.recent.and(self.earlier)
    }
}
