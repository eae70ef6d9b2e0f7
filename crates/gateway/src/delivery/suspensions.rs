//! Counts the time for which this machine was suspended, so that it can tell which replies were late.
//!
//! A suspended machine's monotonic clock stands still, unless its kernel knows of the suspension. Three other
//! clocks can show the gap, as a *leap*. Every leap counts, though it may be only a step of that clock, and though
//! another clock may have shown the same gap: a needless entry in the ledger loses nothing.
//!
//! - **Its wall clock** shows the gap at once.
//! - **Order time** shows it even if the wall clock stood still too, but only once a replica tells the time. That
//!   is soon enough, because a shard rejects a batch whose deadline was worked out before the gap. The
//!   confirmations in it are then taken back before they are sent again.
//! - **Most wall clocks** show it if order time stood still as well, as when other nodes restart and take the
//!   time from the suspended ones. A replica has heard them before it can commit again, and says so in its status.
//!
//! A monotonic clock that has jumped ahead would hide as much of a later gap. So order time is expected to have run
//! neither through a *skip*, which is a pause or a long jump, nor further than this node's own bounds say.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cluster::ShardId;
use wire::{Calendar, Time};

use crate::config::Rule;
use crate::delivery::popped::Popped;
use crate::event::ReplicaId;
use crate::shards::{BACKLOG, ORDER_LEAP_BEYOND, Reading};

/// A wall clock that gains less than this in one turn may just have been read later.
const LEAP_BEYOND: i128 = 20_000_000;
/// A wall clock that moves by more than this in one turn has been set.
const SET_BEYOND: i128 = 300_000_000;
/// A confirmation can be taken back until a reply that came this much later is confirmed.
const RETRACTABLE_FOR: Duration = Duration::from_secs(1);
/// A skip was a jump if a replica tells the time this long after it, and order time has not gained.
const PAUSE_SHOWS_WITHIN: Duration = Duration::from_secs(1);
/// Beyond this, the oldest leaps are merged.
const LEAPS_MAX: usize = 256;

/// Between two readings of the monotonic clock, another clock gained `length` on it.
#[derive(Clone, Copy)]
pub struct Leap {
    from: Duration,
    to: Duration,
    length: Duration,
    /// It counts only for this shard's replies. Each shard shows the same gap.
    shard: Option<ShardId>,
    /// It may be only a skip that began then, which the age of an earlier request includes already.
    skip: Option<Duration>,
    /// It showed as soon after that skip as a pause does. It then counts for no request that came once it was
    /// known, or every pause would list the pops that follow it. But the whole gain must fit the skip.
    is_pause: bool,
}

impl Leap {
    /// For a gap that a replica has shown. One that was suspended too may have told the time since, so the gap
    /// can be anywhere.
    pub fn in_hindsight(now: Duration, length: Duration, skip: Option<Duration>) -> Leap {
        Leap { from: Duration::ZERO, to: now, length, shard: None, skip, is_pause: false }
    }

    /// How much older it makes a request that came at `sent`.
    fn length_for(self, sent: Duration) -> Duration {
        let counts = self.skip.is_none_or(|it| it < sent && !(self.is_pause && sent > self.to));
        if counts { self.length } else { Duration::ZERO }
    }
}

/// Oldest first.
#[derive(Default)]
pub struct Leaps(VecDeque<Leap>);

impl Leaps {
    pub fn add(&mut self, leap: Leap) {
        if self.0.len() == LEAPS_MAX {
            let oldest = self.0.pop_front().expect("it is full");
            let next = &mut self.0[0];
            next.from = next.from.min(oldest.from);
            next.length = next.length.saturating_add(oldest.length);
            next.shard = next.shard.filter(|_| next.shard == oldest.shard);
            next.skip = next.skip.min(oldest.skip);
            next.is_pause &= oldest.is_pause;
        }
        self.0.push_back(leap);
    }

    /// Those through which a request that seems to have come at `sent` may have waited.
    pub fn since(&self, sent: Duration) -> impl Iterator<Item = Leap> {
        self.0.iter().rev().copied().take_while(move |leap| sent <= leap.to + BACKLOG)
    }
}

/// How much older these leaps together make a request that came at `sent`.
pub fn total(leaps: impl Iterator<Item = Leap>, sent: Duration) -> Duration {
    leaps.map(|leap| leap.length_for(sent)).fold(Duration::ZERO, Duration::saturating_add)
}

/// The last skip.
#[derive(Default)]
struct Skip {
    began: Duration,
    length: Duration,
    /// What order time has gained since. A pause gives just its length.
    gained: Duration,
}

/// Adds up what order time gains in one burst. A node that wakes reads all the statuses that have waited for it, and
/// each may be only a little later than the one before.
#[derive(Default)]
struct Burst {
    ends: Duration,
    uncounted: Duration,
    is_leap: bool,
}

impl Burst {
    /// Returns how much of a leap this gain has shown, if the burst has gained more than `beyond`.
    fn add(&mut self, now: Duration, gain: Duration, beyond: Duration) -> Option<Duration> {
        if now >= self.ends || !Rule::GainsAddUp.is_kept() {
            *self = Burst::default();
        }
        if gain.as_nanos() as i128 > LEAP_BEYOND {
            self.ends = now + BACKLOG;
        }
        self.uncounted = self.uncounted.saturating_add(gain);
        let beyond = if self.is_leap { Duration::from_nanos(LEAP_BEYOND as u64) } else { beyond };
        (self.uncounted > beyond).then(|| {
            self.is_leap = true;
            std::mem::take(&mut self.uncounted)
        })
    }
}

/// A reply that was judged to be in time `at` some instant, though so much time had been `lost`.
pub struct Confirmed {
    pub popped: Popped,
    pub at: Duration,
    lost: Duration,
}

#[derive(Default)]
pub struct Suspensions {
    /// The monotonic and the wall clock, at the last turn.
    last: Option<(Duration, Time)>,
    calendars: BTreeMap<ReplicaId, Calendar>,
    leaps: Leaps,
    /// An instant, and the furthest that any replica is sure to have got by then.
    order_time: Option<Reading>,
    /// The latest time that a replica has told in this turn.
    told: Time,
    /// The replicas' times are at most this far ahead of the cluster's clock.
    head_start: Duration,
    skip: Skip,
    /// When that skip ended, while it may yet turn out to be a pause.
    pause_ended: Option<Duration>,
    burst: Burst,
    confirmed: VecDeque<Confirmed>,
}

impl Suspensions {
    pub fn note_clocks(&mut self, now: Duration, wall: Time) {
        let Some((from, former)) = self.last.replace((now, wall)) else { return };
        let elapsed = now.saturating_sub(from).as_nanos() as i128;
        let gain = i128::from(wall.nanos()) - i128::from(former.nanos()) - elapsed;
        let leap = |length| Leap { from, ..Leap::in_hindsight(now, length, None) };
        if gain > LEAP_BEYOND {
            self.leaps.add(leap(Duration::from_nanos(gain as u64)));
        }
        // A wall clock that was set can hide any gap. Order time shows only a long one, and none until it is known.
        let is_known = self.order_time.is_some();
        let may_hide_gap = gain.abs() > SET_BEYOND && (gain < 0 || !is_known);
        if may_hide_gap && Rule::SetClocksMayHideGaps.is_kept() {
            self.leaps.add(leap(if is_known { ORDER_LEAP_BEYOND } else { Duration::MAX }));
        }
    }

    /// A replica that takes writes has told how far most wall clocks are ahead. Returns the confirmations to take back.
    pub fn note_calendar(
        &mut self,
        now: Duration,
        replica @ ReplicaId { shard, .. }: ReplicaId,
        calendar: Calendar,
    ) -> Vec<Confirmed> {
        let former = self.calendars.insert(replica, calendar).or_else(|| {
            let of_shard = self.calendars.iter().filter(|(it, _)| it.shard == shard);
            of_shard.map(|(_, &it)| it).min_by_key(|it| it.millis())
        });
        let former = former.unwrap_or(calendar);
        match u64::try_from(calendar.millis().saturating_sub(former.millis())) {
            Ok(step @ 1..) => {
                let leap = Leap::in_hindsight(now, Duration::from_millis(step), None);
                self.add_in_hindsight(Leap { shard: Some(shard), ..leap })
            }
            _ => Vec::new(),
        }
    }

    /// The monotonic clock may just have jumped by `length`.
    pub fn note_skip(&mut self, now: Duration, length: Duration) {
        self.order_time = self.expected(now).map(|time| Reading { at: now, time: time - length });
        let began = now.saturating_sub(length);
        self.skip = Skip { began, length, gained: Duration::ZERO };
        self.pause_ended = Some(now);
    }

    /// A witness has shown that the last skip was no pause.
    pub fn note_jump(&mut self) {
        self.pause_ended = None;
    }

    /// This node's bounds on the cluster's clock. Its peers correct those for jumps that are too short for a skip.
    pub fn note_bounds(&mut self, now: Duration, earliest: Time, latest: Option<Time>) {
        let Some((expected, latest)) = self.expected(now).zip(latest) else { return };
        let told = std::mem::take(&mut self.told);
        self.head_start = self.head_start.max(told.since(earliest)).min(expected.since(earliest));
        if latest + self.head_start < expected {
            self.order_time = Some(Reading { at: now, time: latest + self.head_start });
        }
    }

    /// A replica that takes writes has told the time. Returns the confirmations to take back.
    pub fn note_order_time(
        &mut self,
        now: Duration,
        time: Time,
        calendar: Calendar,
    ) -> Vec<Confirmed> {
        self.told = self.told.max(time);
        let Some(former) = self.order_time else {
            self.order_time = Some(Reading { at: now, time });
            return self.note_first_date(now, calendar.date(time));
        };
        let (expected, drift) = (former.run_to(now), former.drift(now));
        self.order_time = Some(Reading { at: now, time: time.max(expected - drift) });
        let gap = self.burst.add(now, time.since(expected), ORDER_LEAP_BEYOND + drift);
        let Some(gap) = gap else {
            self.pause_ended
                .take_if(|ended| now >= self.burst.ends.max(*ended + PAUSE_SHOWS_WITHIN));
            return Vec::new();
        };
        let Skip { began, length, gained } = self.skip;
        let skipped = length.saturating_sub(gained).min(gap);
        self.skip.gained = gained.saturating_add(gap);
        let parts = [(skipped, Some(began)), (gap - skipped, None)];
        let parts = parts.into_iter().filter(|(length, _)| !length.is_zero());
        let is_pause = self.pause_ended.is_some();
        let leaps =
            parts.map(|(length, skip)| Leap { is_pause, ..Leap::in_hindsight(now, length, skip) });
        leaps.flat_map(|leap| self.add_in_hindsight(leap)).collect()
    }

    /// Until now, a gap can only have left the wall clock behind the others. One that is wrong may hide any gap.
    fn note_first_date(&mut self, now: Duration, date: Time) -> Vec<Confirmed> {
        let wall = self.last.map_or(date, |(read, wall)| wall + now.saturating_sub(read));
        if date.abs_diff(wall) <= ORDER_LEAP_BEYOND {
            return Vec::new();
        }
        self.add_in_hindsight(Leap::in_hindsight(now, Duration::MAX, None))
    }

    /// The least that the furthest replica's time can be now.
    fn expected(&self, now: Duration) -> Option<Time> {
        self.order_time.map(|it| it.least(now))
    }

    /// Returns whether the reply was in time. If so, a leap that shows soon can still take that back.
    #[inline]
    pub fn confirm(&mut self, now: Duration, popped: Popped) -> bool {
        let lost = self.lost(popped.shard, popped.sent, popped.reached);
        if popped.is_late(lost) {
            return false;
        }
        let is_old = |it: &mut Confirmed| it.popped.reached + RETRACTABLE_FOR < popped.reached;
        while self.confirmed.pop_front_if(is_old).is_some() {}
        self.confirmed.push_back(Confirmed { popped, at: now, lost });
        true
    }

    /// How much longer than it seemed the time between these two instants may have been.
    pub fn lost(&self, shard: ShardId, from: Duration, to: Duration) -> Duration {
        let Skip { began, length, gained } = self.skip;
        let is_misfit =
            gained.abs_diff(length) > ORDER_LEAP_BEYOND && Rule::PausesMustFit.is_kept();
        let counts = |it: &Leap| it.from <= to && it.shard.is_none_or(|it| it == shard);
        let is_pause = |it: Leap| it.is_pause && !(is_misfit && it.skip == Some(began));
        let during = self.leaps.since(from).filter(counts);
        total(during.map(|it| Leap { is_pause: is_pause(it), ..it }), from)
    }

    /// Returns the confirmations to take back.
    fn add_in_hindsight(&mut self, leap: Leap) -> Vec<Confirmed> {
        self.leaps.add(leap);
        for Confirmed { popped, lost, .. } in &mut self.confirmed {
            if leap.shard.is_none_or(|it| it == popped.shard) {
                *lost = lost.saturating_add(leap.length_for(popped.sent));
            }
        }
        let (late, rest) = self.confirmed.drain(..).partition(|it| it.popped.is_late(it.lost));
        self.confirmed = Vec::into(rest);
        late
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time that is found to be lost, if eight statuses come `spacing` apart and each has gained 0.4 s.
    fn lost_over_eight_statuses(spacing: Duration) -> Duration {
        let (mut suspensions, mut now) = (Suspensions::default(), Duration::ZERO);
        for count in 0..=8 {
            now += spacing;
            let time = Time::ZERO + now + Duration::from_millis(400) * count;
            suspensions.note_order_time(now, time, Calendar::default());
        }
        suspensions.lost(ShardId(0), now, now)
    }

    /// Cluster seed 9008367.
    #[test]
    fn statuses_that_have_waited_out_a_suspension_show_all_of_it() {
        assert_eq!(lost_over_eight_statuses(Duration::ZERO), Duration::from_millis(3200));
        assert_eq!(lost_over_eight_statuses(Duration::from_secs(1)), Duration::ZERO);
        switch::take_out([Rule::GainsAddUp]);
        assert_eq!(lost_over_eight_statuses(Duration::ZERO), Duration::ZERO);
    }

    /// The monotonic clock skips 5 s, and statuses show no gain for `quiet`. Then one gains so many seconds. Returns the time
    /// that is lost for a request that is read just after it.
    fn lost_by_the_backlog(quiet: Duration, gain: u64) -> Duration {
        let (mut it, seconds) = (Suspensions::default(), Duration::from_secs);
        it.note_order_time(seconds(1), Time::ZERO + seconds(1), Calendar::default());
        it.note_skip(seconds(6), seconds(5));
        let now = seconds(6) + quiet;
        for time in [seconds(1), seconds(1 + gain)] {
            it.note_order_time(now, Time::ZERO + time + quiet, Calendar::default());
        }
        let sent = now + Duration::from_millis(1);
        it.lost(ShardId(0), sent, sent)
    }

    #[test]
    fn a_freeze_long_after_a_jump_counts_for_the_requests_that_waited_through_it() {
        for gain in [3, 5] {
            assert!(
                lost_by_the_backlog(Duration::from_secs(60), gain) >= Duration::from_secs(gain)
            );
        }
    }

    #[test]
    fn so_does_one_just_after_it_unless_the_two_make_a_pause() {
        assert!(lost_by_the_backlog(Duration::ZERO, 5) < Duration::from_millis(10));
        assert!(lost_by_the_backlog(Duration::ZERO, 3) >= Duration::from_secs(3));
        assert!(lost_by_the_backlog(Duration::ZERO, 7) >= Duration::from_secs(7));
    }
}
