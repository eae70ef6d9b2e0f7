//! How order times and dates correspond.

use crate::Time;

const MILLISECOND: i64 = 1_000_000;

/// The date less the order time, in whole milliseconds.
///
/// Order time only counts, so the calendar is what follows the wall clocks. It stays zero for as
/// long as most of them have always been right.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
pub struct Calendar(#[prost(sint64, tag = "1")] i64);

impl Calendar {
    pub const fn from_millis(millis: i64) -> Calendar {
        Calendar(millis)
    }

    pub const fn millis(self) -> i64 {
        self.0
    }

    /// The date at an order time, in nanoseconds since the Unix epoch.
    pub const fn date(self, time: Time) -> Time {
        Time(time.0.saturating_add_signed(self.0.saturating_mul(MILLISECOND)))
    }

    /// The Unix millisecond that a millisecond of order time falls on.
    pub const fn unix_millis(self, order_millis: i64) -> i64 {
        order_millis.saturating_add(self.0)
    }

    /// The millisecond of order time that a Unix millisecond falls on.
    pub const fn order_millis(self, unix_millis: i64) -> i64 {
        unix_millis.saturating_sub(self.0)
    }
}
