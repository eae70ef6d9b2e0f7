//! Tells how old a request may be, by the [gaps](Gap) that the host has reported since it came.
//!
//! The monotonic clock cannot say, since it stands still while its machine is suspended.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::ShardId;
use wire::Time;

use crate::timing::{Gap, GapKind};

/// Beyond this, the oldest gaps are merged.
const GAPS_MAX: usize = 1024;

#[derive(Default)]
pub struct Ages {
    /// Oldest first, each with the highest `until` so far.
    gaps: VecDeque<(Duration, Gap)>,
    /// An instant, and what the cluster's clock should have read then.
    expected: Option<(Duration, Time)>,
    /// An instant since the last skip, and the order time that a replica told then.
    told: Option<(Duration, Time)>,
    /// The last such time that was less than expected. No request that had come by then came at a later one.
    lagging: Option<(Duration, Time)>,
    /// See [`crate::Config::started_after`]. Nothing else tells a jump from a pause before the node has heard the time.
    started_after: Time,
}

impl Ages {
    pub fn since_start(started_after: Time) -> Ages {
        Ages { started_after, ..Ages::default() }
    }

    pub fn expect(&mut self, now: Duration, time: Option<Time>) {
        self.expected = time.map(|time| (now, time));
    }

    /// A replica that takes writes has told the time.
    pub fn note_time(&mut self, now: Duration, time: Time) {
        self.told = Some((now, time));
        if self.expected.is_some_and(|(at, expected)| time < expected + now.saturating_sub(at)) {
            self.lagging = self.told;
        }
    }

    pub fn add(&mut self, gap: Gap) {
        self.told.take_if(|_| gap.kind == GapKind::Skip);
        if self.gaps.len() >= GAPS_MAX {
            self.merge_oldest();
        }
        let until = self.gaps.back().map_or(gap.until, |it| it.0.max(gap.until));
        self.gaps.push_back((until, gap));
    }

    /// How much more time than the monotonic clock shows may have passed between a request's arrival and `then`. A
    /// witness may just have `told` the time. Every clock's gain counts, though several may show the same gap.
    #[inline]
    pub fn lost(&self, shard: ShardId, (sent, then): (Duration, Duration), told: Time) -> Duration {
        let unreported = self.expected.map_or(Duration::ZERO, |it| told.since(it.1));
        let by_dates = self.total(sent, |kind| match kind {
            GapKind::Wall { after } => after <= then,
            GapKind::Calendar(own) => own.is_none_or(|it| it == shard),
            GapKind::Skip | GapKind::Cluster => false,
        });
        self.corrected(unreported, sent).saturating_add(by_dates)
    }

    /// The order time since that instant, or since `after` if that is later. Order time has reached `floor`. A `WB.ONCE`
    /// id ages by this, and no wall clock counts.
    ///
    /// It is known in time. A shard rejects a copy whose deadline was worked out before a gap, a later deadline needs
    /// a replica's time or a later floor, and after a long skip no copy leaves until a replica has told the time again.
    pub fn since(&self, (since, after): (Duration, Time), now: Duration, floor: Time) -> Duration {
        let run_on = |(at, time): (Duration, Time)| time + now.saturating_sub(at);
        let (elapsed, after) = (now.saturating_sub(since), after.max(self.started_after));
        let Some(expected) = self.expected.or(self.told).map(run_on) else {
            return elapsed.min(floor.since(after));
        };
        let told = self.told.map_or(floor, run_on).max(floor);
        let present = told.max(expected);
        let least = self.lagging.filter(|it| since < it.0).map(|it| told.since(it.1));
        let age = self.corrected(elapsed + present.since(expected), since);
        age.max(least.unwrap_or_default()).min(present.since(after))
    }

    /// Adds what the cluster's clock has gained on the monotonic one since a request came.
    fn corrected(&self, length: Duration, sent: Duration) -> Duration {
        let total = |wanted| self.total(sent, |kind| kind == wanted);
        length.saturating_add(total(GapKind::Cluster)).saturating_sub(total(GapKind::Skip))
    }

    fn total(&self, sent: Duration, counts: impl Fn(GapKind) -> bool) -> Duration {
        let recent = self.gaps.iter().rev().take_while(|it| sent <= it.0).map(|it| it.1);
        let lengths = recent.filter(|it| sent <= it.until && counts(it.kind)).map(|it| it.length);
        lengths.fold(Duration::ZERO, Duration::saturating_add)
    }

    /// Leaves one gap of the cluster's clock and one of the dates for the older half. No request gets younger by that.
    fn merge_oldest(&mut self) {
        let until = self.gaps[GAPS_MAX / 2].0;
        let (mut cluster, mut dates) = (Duration::ZERO, Duration::ZERO);
        for (_, Gap { kind, length, .. }) in self.gaps.drain(..GAPS_MAX / 2) {
            match kind {
                GapKind::Skip => {}
                GapKind::Cluster => cluster = cluster.saturating_add(length),
                GapKind::Wall { .. } | GapKind::Calendar(_) => dates = dates.saturating_add(length),
            }
        }
        for (kind, length) in [(GapKind::Cluster, cluster), (GapKind::Calendar(None), dates)] {
            self.gaps.push_front((until, Gap { until, length, kind, is_hindsight: false }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    fn gap(kind: GapKind, until: u64, length: u64) -> Gap {
        Gap { until: seconds(until), length: seconds(length), kind, is_hindsight: false }
    }

    fn lost(ages: &Ages, sent: u64) -> u64 {
        ages.lost(ShardId(0), (seconds(sent), Duration::MAX), Time::ZERO).as_secs()
    }

    #[test]
    fn a_pause_counts_only_for_requests_that_came_before_it_was_known_for_one() {
        let mut ages = Ages::default();
        ages.add(gap(GapKind::Skip, 10, 5));
        ages.add(gap(GapKind::Cluster, 16, 5));
        assert_eq!([10, 15, 17].map(|sent| lost(&ages, sent)), [0, 5, 0]);
    }

    #[test]
    fn merging_makes_no_request_younger() {
        let mut ages = Ages::default();
        for at in 1..=3000 {
            ages.add(gap(
                if at % 2 == 0 { GapKind::Cluster } else { GapKind::Calendar(None) },
                at,
                1,
            ));
        }
        assert!(ages.gaps.len() <= GAPS_MAX);
        assert!((1..=3000).all(|sent| lost(&ages, sent) >= 3001 - sent));
        assert_eq!([lost(&ages, 1), lost(&ages, 2900)], [3000, 101]);
    }
}
