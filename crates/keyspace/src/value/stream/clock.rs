//! The clock by which a stream's leases, delays and idle times run.
//!
//! While nothing is pending it shows the date. The first pending entry ties it to the shard's age, so from then on
//! neither a step of the calendar nor a leap of order time moves it. A stream from before level 3 is tied by its
//! groups' next change.

use timestamp::Calendar;

use super::Stream;
use crate::access::Present;

/// The date less a stream's clock, in milliseconds.
#[derive(Clone, Copy, Default)]
pub struct Skew(i64);

impl Skew {
    /// The date of one of the stream's times. Zero stands for no time at all.
    pub fn date(self, time: u64) -> u64 {
        if time == 0 { 0 } else { time.saturating_add_signed(self.0).min(i64::MAX as u64) }
    }

    /// The stream's time at a date.
    pub fn time(self, date: u64) -> u64 {
        Skew(self.0.saturating_neg()).date(date)
    }
}

impl Stream {
    /// Its clock less the shard's age, if it is tied to that.
    #[inline]
    pub(crate) fn tie(&self) -> Option<Calendar> {
        self.tie.filter(|_| self.pending > 0)
    }

    /// What its clock shows, in milliseconds.
    pub(crate) fn now(&self, present: Present) -> u64 {
        Present { calendar: self.tie().unwrap_or(present.calendar), ..present }.unix_millis()
    }

    /// The calendar dates ages, and is asked for only if the answer depends on it.
    pub(crate) fn skew(&self, calendar: impl FnOnce() -> Calendar) -> Skew {
        Skew(self.tie().map_or(0, |tie| calendar().millis().saturating_sub(tie.millis())))
    }

    /// Makes a change that may add pending entries. If it succeeds, a clock that was not tied gets this `tie`.
    pub(crate) fn change_tied<R, E>(
        &mut self,
        tie: Option<Calendar>,
        change: impl FnOnce(&mut Stream) -> Result<R, E>,
    ) -> Result<R, E> {
        let tie = self.tie().or(tie);
        change(self).inspect(|_| self.tie = tie)
    }

    /// For a stream that was read with dates.
    pub(crate) fn tie_to(&mut self, tie: Option<Calendar>) {
        self.tie = tie;
    }

    /// Keeps its clock as it is in a shard whose age is so many milliseconds further.
    pub(crate) fn shift_tie(&mut self, millis: i64) {
        self.tie = self.tie.map(|it| Calendar::from_millis(it.millis().saturating_sub(millis)));
    }
}
