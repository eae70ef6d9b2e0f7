//! When a replica whose lane is closed should knock for a new term.
//!
//! Everyone waits for an open lane, and its region's writes wait for its owner to apply them. So a
//! replica that has been behind knocks only once it has kept pace for a few RTTs. One that is slow only
//! under its gateways' load seems well whenever its lane is closed, so it also reopens that seldom.

use std::time::Duration;

use super::pace::{is_current, keeps_pace};
use super::repair::Repair;
use super::view::View;
use crate::alarm::Alarm;

/// The least time between two reopenings. It leaves a second of the five in which a cluster must recover.
const REOPENINGS_APART: Duration = Duration::from_secs(4);
const KEEP_PACE_RTTS: u32 = 4;
/// A replica may lose pace for this many RTTs without starting the count again. Jitter causes
/// shorter lapses, and a backlog longer ones.
const LAPSE_RTTS: u32 = 2;
/// On a jittery network or an overloaded machine no replica keeps pace. So one that has been
/// current for this long may knock too.
const AWAIT_PACE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Reopening {
    /// Whether a term of this process has ended before, so that the next one is a reopening.
    has_closed: bool,
    not_before: Duration,
    current_since: Option<Duration>,
    paced: Option<Paced>,
}

/// A stretch of time in which the replica kept pace, apart from short lapses.
#[derive(Clone, Copy)]
struct Paced {
    from: Duration,
    until: Duration,
}

impl Reopening {
    /// Notes that my term, for which I knocked at `began`, has ended.
    pub fn note_term_ended(&mut self, began: Duration) {
        let not_before = if self.has_closed { began + REOPENINGS_APART } else { began };
        *self = Reopening { has_closed: true, not_before, ..Reopening::default() };
    }

    /// Notes whether the replica is current and keeps pace. Call it while the lane is closed.
    pub fn review(&mut self, view: &View, repair: &Repair, alarm: &mut Alarm) {
        let now = view.now.mono;
        self.current_since = is_current(view, repair).then(|| self.current_since.unwrap_or(now));
        if keeps_pace(view) {
            let from = self.paced.map_or(now, |paced| paced.from);
            self.paced = Some(Paced { from, until: now });
            alarm.set(from + view.widest_rtt() * KEEP_PACE_RTTS);
        } else {
            self.paced.take_if(|paced| now > paced.until + view.widest_rtt() * LAPSE_RTTS);
        }
    }

    pub fn should_knock(&self, view: &View, repair: &Repair, is_slow: bool) -> bool {
        let now = view.now.mono;
        let is_rested = self.has_kept_pace(view) && !is_slow && now >= self.not_before;
        // Waiting protects the open lanes from a slow one. If no lane is open there is nothing to
        // protect, and some replica has to take writes.
        let may_try = is_rested || view.lanes.iter().all(|lane| lane.is_closed());
        let disk_works = view.core.sendable() > view.core.clock(view.now)
            && !view.core.is_log_full()
            && view.core.disk().waiting(now)
                <= view.config.patience + view.core.disk().sync_time(now);
        may_try && disk_works && is_current(view, repair) && view.hears_majority()
    }

    fn has_kept_pace(&self, view: &View) -> bool {
        let now = view.now.mono;
        let needed = view.widest_rtt() * KEEP_PACE_RTTS;
        let is_paced = self.paced.is_some_and(|it| now >= it.from + needed) && keeps_pace(view);
        is_paced || self.current_since.is_some_and(|since| now >= since + AWAIT_PACE_MAX)
    }
}
