//! Counts the time for which this machine was suspended, so that it can tell which replies were late.
//!
//! A suspended machine's monotonic clock stands still. Three things can show the gap, as a *leap*.
//!
//! - **Its kernel** counts the time for which it has slept. It knows nothing of a VM that its host has frozen.
//! - **Its wall clock** shows that at once. But a step of the wall clocks looks the same at first, and must put no
//!   job in doubt. The calendar follows a step, and does not follow one machine's suspension. So a reply that
//!   such a leap would make late is held, neither confirmed nor doubted, until the calendar has had its chance.
//! - **Order time** shows it even if the wall clock stood still too, but only once a replica tells the time. That
//!   is soon enough, because a shard rejects a batch whose deadline was worked out before the gap. The
//!   confirmations in it are then taken back before they are sent again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cluster::ShardId;
use wire::{Calendar, ReceiptId, Time};

use crate::config::Rule;
use crate::popped::{Fate, Popped};

/// A wall clock that gains less than this in one turn may just have been read later.
const LEAP_BEYOND: i128 = 20_000_000;
/// A calendar follows the wall clocks only roughly, so this much is left unexplained. A leap that is no
/// longer simply counts, which matters only to a reply that was nearly late.
const EXPLAINED_WITHIN: i128 = 300_000_000;
/// How long the calendar may take to follow a step.
const CALENDAR_FOLLOWS_WITHIN: Duration = Duration::from_secs(3);
/// Input that is read this soon after a leap may have waited in its socket all through it.
pub const BACKLOG: Duration = Duration::from_millis(250);
/// A replica's time may gain this much without a suspension, as its head start grows.
pub const ORDER_LEAP_BEYOND: Duration = Duration::from_millis(600);
/// A monotonic clock drifts from order time by less than one part in this many.
pub const DRIFT_ONE_IN: u32 = 2500;
/// Replicas have told the time again this long after a skip of the monotonic clock.
pub const RELEARN_FOR: Duration = Duration::from_secs(1);
/// A confirmation can be taken back until a reply that came this much later is confirmed.
const RETRACTABLE_FOR: Duration = Duration::from_secs(1);
/// Beyond this, the oldest leaps are merged.
const LEAPS_MAX: usize = 64;

/// Between two readings of the monotonic clock, another clock gained `length` on it.
#[derive(Clone, Copy)]
struct Leap {
    from: Duration,
    to: Duration,
    length: Duration,
    /// The calendar may yet show that it was a step.
    is_open: bool,
}

/// The wall clock has moved either way, and the calendar has not followed it.
struct Unexplained {
    nanos: i128,
    until: Duration,
    /// Each shard's calendar before it moved.
    calendars: BTreeMap<ShardId, Calendar>,
}

/// Adds up what order time gains in one burst. A node that wakes reads all the statuses that have waited for it, and
/// each may be only a little later than the one before.
#[derive(Default)]
pub struct Burst {
    ends: Duration,
    uncounted: Duration,
    is_leap: bool,
}

impl Burst {
    /// Returns how much of a leap this gain has shown, if the burst has gained more than `beyond`.
    pub fn add(&mut self, now: Duration, gain: Duration, beyond: Duration) -> Option<Duration> {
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

/// A reply that was judged to be in time.
struct Confirmed {
    shard: ShardId,
    receipt: ReceiptId,
    reached: Duration,
    /// It was late after all, if more time than this has been lost.
    slack: Duration,
}

#[derive(Default)]
pub struct Suspensions {
    /// The monotonic and the wall clock, at the last turn.
    last: Option<(Duration, Time)>,
    /// How long the kernel has slept in all.
    slept: Duration,
    calendars: BTreeMap<ShardId, Calendar>,
    unexplained: Option<Unexplained>,
    /// Oldest first.
    leaps: VecDeque<Leap>,
    /// Delivered replies that are late if an open leap was a suspension.
    held: Vec<Popped>,
    /// When a replica last told the time, and the furthest that any had got by then.
    order_time: Option<(Duration, Time)>,
    relearns_until: Duration,
    burst: Burst,
    /// What the wall clock has shown and order time has not yet, and when the last of that was. It counts once.
    shown_by_wall: (Duration, Duration),
    /// How much that was at the last turn. Order time may since have gained as much, and shown nothing.
    masked: Duration,
    confirmed: VecDeque<Confirmed>,
}

impl Suspensions {
    pub fn note_clocks(&mut self, now: Duration, wall: Time, slept: Duration) {
        let sleep = slept.saturating_sub(self.slept);
        self.slept += sleep;
        let Some((from, former)) = self.last.replace((now, wall)) else { return };
        let mut elapsed = now.saturating_sub(from).as_nanos() as i128;
        if sleep.as_nanos() as i128 > LEAP_BEYOND && Rule::KernelsShowSuspensions.is_kept() {
            self.add(Leap { from, to: now, length: sleep, is_open: false });
            self.shown_by_wall = (self.shown_by_wall.0.saturating_add(sleep), now);
            elapsed += sleep.as_nanos() as i128;
        }
        let gain = i128::from(wall.nanos()) - i128::from(former.nanos()) - elapsed;
        if gain > LEAP_BEYOND {
            let (length, is_open) = (Duration::from_nanos(gain as u64), gain > EXPLAINED_WITHIN);
            self.add(Leap { from, to: now, length, is_open });
            self.shown_by_wall = (self.shown_by_wall.0.saturating_add(length), now);
        }
        if gain.abs() > EXPLAINED_WITHIN {
            // A wall clock that was set can hide any gap. Order time shows only a long one, and none until it is known.
            let is_known = self.order_time.is_some() && now >= self.relearns_until;
            let masked =
                if Rule::LeapsMaskOrderTime.is_kept() { self.masked } else { Duration::ZERO };
            let unseen = ORDER_LEAP_BEYOND.saturating_add(masked);
            let length = if is_known { unseen } else { Duration::MAX };
            if (gain < 0 || !is_known) && Rule::SetClocksMayHideGaps.is_kept() {
                self.add(Leap { from, to: now, length, is_open: true });
            }
            let new = || Unexplained { nanos: 0, until: now, calendars: self.calendars.clone() };
            let unexplained = self.unexplained.get_or_insert_with(new);
            unexplained.nanos += gain;
            unexplained.until = now + CALENDAR_FOLLOWS_WITHIN;
            self.explain();
        }
        if self.unexplained.take_if(|it| now >= it.until).is_some() {
            self.leaps.iter_mut().for_each(|leap| leap.is_open = false);
        }
        self.masked = self.shown_by_wall.0;
    }

    /// A replica that serves has this calendar. Any shard's will do, since this node's own may be joining,
    /// closed or gone.
    pub fn note_calendar(&mut self, shard: ShardId, calendar: Calendar) {
        if self.calendars.insert(shard, calendar) != Some(calendar) {
            self.unexplained
                .iter_mut()
                .for_each(|it| _ = it.calendars.entry(shard).or_insert(calendar));
            self.explain();
        }
    }

    /// The monotonic clock may have jumped, which would hide any shorter suspension from now on.
    pub fn note_skip(&mut self, now: Duration) {
        (self.order_time, self.relearns_until) = (None, now + RELEARN_FOR);
    }

    /// A replica that takes writes has told the time. Returns the confirmations to take back.
    pub fn note_order_time(&mut self, now: Duration, time: Time) -> Vec<(ShardId, ReceiptId)> {
        let (heard, former) = self.order_time.unwrap_or((now, time));
        let elapsed = now.saturating_sub(heard);
        let (expected, drift) = (former + elapsed, elapsed / DRIFT_ONE_IN);
        self.order_time = Some((now, time.max(expected - drift)));
        let (shown, at) = &mut self.shown_by_wall;
        if heard > *at + CALENDAR_FOLLOWS_WITHIN {
            *shown = Duration::ZERO;
        }
        let gain = time.since(expected);
        let length = gain.saturating_sub(*shown);
        *shown = shown.saturating_sub(gain);
        if now < self.relearns_until {
            return Vec::new();
        }
        let Some(length) = self.burst.add(now, length, ORDER_LEAP_BEYOND + drift) else {
            return Vec::new();
        };
        // A replica that was suspended too may have told the time since, so the gap can be anywhere.
        self.add(Leap { from: Duration::ZERO, to: now, length, is_open: false });
        let mut late = Vec::new();
        self.confirmed.retain_mut(|it| {
            let slack = it.slack.checked_sub(length);
            late.extend(slack.is_none().then_some((it.shard, it.receipt)));
            it.slack = slack.unwrap_or_default();
            slack.is_some()
        });
        late
    }

    /// How much longer than it seemed the time between these two instants may have been.
    pub fn lost(&self, from: Duration, to: Duration) -> Duration {
        self.during(from, to).map(|leap| leap.length).fold(Duration::ZERO, Duration::saturating_add)
    }

    /// Corrects the fate that the monotonic clock gave a reply. Keeps the reply if that cannot be told yet.
    #[inline]
    pub fn review(&mut self, (popped, fate): (Popped, Fate)) -> Option<(Popped, Fate)> {
        let Popped { shard, receipt, sent, reached, late_after } = popped;
        let slack = late_after.checked_sub(reached.saturating_add(self.lost(sent, reached)));
        if fate != Fate::Delivered {
            Some((popped, fate))
        } else if let Some(slack) = slack {
            let is_old = |it: &mut Confirmed| it.reached + RETRACTABLE_FOR < reached;
            while self.confirmed.pop_front_if(is_old).is_some() {}
            self.confirmed.push_back(Confirmed { shard, receipt, reached, slack });
            Some((popped, fate))
        } else if self.during(sent, reached).any(|leap| leap.is_open) {
            self.held.push(popped);
            None
        } else {
            Some((popped, Fate::InDoubt))
        }
    }

    /// The replies that were kept, and whose fate is now known.
    pub fn take_decided(&mut self) -> Vec<(Popped, Fate)> {
        let held = std::mem::take(&mut self.held);
        held.into_iter().filter_map(|popped| self.review((popped, Fate::Delivered))).collect()
    }

    fn during(&self, from: Duration, to: Duration) -> impl Iterator<Item = &Leap> {
        let recent = self.leaps.iter().rev().take_while(move |leap| from <= leap.to + BACKLOG);
        recent.filter(move |leap| leap.from <= to)
    }

    fn add(&mut self, leap: Leap) {
        if self.leaps.len() == LEAPS_MAX {
            let oldest = self.leaps.pop_front().expect("it is full");
            let next = &mut self.leaps[0];
            (next.from, next.length) = (oldest.from, next.length.saturating_add(oldest.length));
            next.is_open &= oldest.is_open;
        }
        self.leaps.push_back(leap);
    }

    fn explain(&mut self) {
        let Some(Unexplained { nanos, calendars, .. }) = &self.unexplained else { return };
        let millis = |calendar: &Calendar| i128::from(calendar.millis());
        let steps =
            calendars.iter().map(|(shard, former)| millis(&self.calendars[shard]) - millis(former));
        let mut steps = steps.chain(calendars.is_empty().then_some(0));
        if steps.any(|step| (nanos - step * 1_000_000).abs() <= EXPLAINED_WITHIN) {
            self.unexplained = None;
            self.leaps.retain(|leap| !leap.is_open);
            self.shown_by_wall.0 = Duration::ZERO;
        }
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
            suspensions.note_order_time(now, Time::ZERO + now + Duration::from_millis(400) * count);
        }
        suspensions.lost(now, now)
    }

    /// Cluster seed 9008367.
    #[test]
    fn statuses_that_have_waited_out_a_suspension_show_all_of_it() {
        assert_eq!(lost_over_eight_statuses(Duration::ZERO), Duration::from_millis(3200));
        assert_eq!(lost_over_eight_statuses(Duration::from_secs(1)), Duration::ZERO);
        switch::take_out([Rule::GainsAddUp]);
        assert_eq!(lost_over_eight_statuses(Duration::ZERO), Duration::ZERO);
    }
}
