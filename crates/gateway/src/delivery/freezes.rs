//! Counts the freezes of both this machine's clocks that the bounds on the cluster's clock show.
//!
//! [Order time](crate::delivery::suspensions) shows only a long one, since it includes a head start. The bounds have none.
//! The *ceiling* is the least `latest` that this node has had, run on by its monotonic clock. An `earliest` above
//! that proves that the monotonic clock has stood still. The bounds take seconds to narrow again after a freeze, and
//! meanwhile a witness's `latest` says how long it can have been.
//!
//! A jump of the monotonic clock would hide as much of a freeze. So the ceiling does not run through a skip, and
//! what the bounds then gain counts for the requests that came after the skip began.

use std::time::Duration;

use wire::Time;

use crate::delivery::suspensions::{Leap, Leaps, total};
use crate::shards::{ORDER_LEAP_BEYOND, Reading};

/// Gains are left to add up to this, so that steering makes no list of them.
const GAIN_MIN: Duration = Duration::from_millis(20);
/// Wider bounds may not have settled after a skip.
const NARROW: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Freezes {
    ceiling: Option<Reading>,
    /// When the first skip since the last narrow bounds began, and the length of all.
    skips: Option<(Duration, Duration)>,
    gaps: Leaps,
}

impl Freezes {
    /// The monotonic clock may just have jumped by `length`.
    pub fn note_skip(&mut self, now: Duration, length: Duration) {
        self.ceiling = self.ceiling(now).map(|time| Reading { at: now, time: time - length });
        self.skips.get_or_insert((now.saturating_sub(length), Duration::ZERO)).1 += length;
    }

    /// This node's bounds, which its peers correct within a round trip or two.
    pub fn note_bounds(&mut self, now: Duration, earliest: Time, latest: Option<Time>) {
        let Some(latest) = latest else { return };
        let Some(ceiling) = self.ceiling(now) else {
            (self.ceiling, self.skips) = (Some(Reading { at: now, time: latest }), None);
            return;
        };
        if self.skips.is_some() && latest.since(earliest) > NARROW {
            return;
        }
        let gain = earliest.since(ceiling);
        if gain > GAIN_MIN {
            self.gaps_of(now, gain).for_each(|gap| self.gaps.add(gap));
            self.ceiling = Some(Reading { at: now, time: earliest });
        } else if latest < ceiling {
            self.ceiling = Some(Reading { at: now, time: latest });
        }
        self.skips = None;
    }

    /// How far a time that a witness has just told is above the ceiling.
    pub fn gain(&self, now: Duration, told: Time) -> Duration {
        self.ceiling(now).map_or(Duration::ZERO, |it| told.since(it))
    }

    /// How much older than it seems a request that came at `sent` may be, if a witness has just `told` this time.
    pub fn lost(&self, sent: Duration, now: Duration, told: Time) -> Duration {
        total(self.gaps_of(now, self.gain(now, told)).chain(self.gaps.since(sent)), sent)
    }

    /// Order time counts a long pause for the requests that can have waited through it. Here it counts only as far
    /// as order time would miss it, or every pause would list the pops that follow it.
    fn gaps_of(&self, known: Duration, gain: Duration) -> impl Iterator<Item = Leap> + use<> {
        let (began, skipped) = self.skips.unwrap_or_default();
        let regained = gain.min(skipped);
        let counted = regained.min(ORDER_LEAP_BEYOND);
        let parts = [(Some(began), counted), (None, gain - regained)].into_iter();
        parts.filter(|it| !it.1.is_zero()).map(move |it| Leap::in_hindsight(known, it.1, it.0))
    }

    fn ceiling(&self, now: Duration) -> Option<Time> {
        self.ceiling.map(|it| it.run_to(now) + it.drift(now))
    }
}
