//! What an envelope's author knows of the replicas' stopwatches.
//!
//! Nothing in it is relative to an earlier one. So any number of authors may say the same, in any order.

use std::time::Duration;

use prost::Message;
use timestamp::{Calendar, Time};

#[derive(Clone, PartialEq, Message)]
pub struct Timing {
    #[prost(message, required, tag = "3")]
    pub finding: Finding,
    /// When a quorum got the envelopes that the author has yet to see settled. Each lane's are in ascending order.
    #[prost(message, repeated, tag = "4")]
    pub arrivals: Vec<Arrival>,
}

impl Timing {
    /// Says that these lanes' envelopes up to `at` have all come in time.
    pub fn punctual(finding: Finding, lanes: u32) -> Timing {
        let arrival = |lane| Arrival { lane, through: finding.at, ..Arrival::default() };
        Timing { finding, arrivals: (0..lanes).map(arrival).collect() }
    }

    /// Says that these lanes' envelopes up to `time` have all come at that time.
    pub fn all_came_at(time: Time, finding: Finding, lanes: u32) -> Timing {
        let late = time.nanos() as i64;
        let arrival = |lane| Arrival { lane, through: time, late, ..Arrival::default() };
        Timing { finding, arrivals: (0..lanes).map(arrival).collect() }
    }

    /// Whether it may make any life longer, in a shard that has written off so many milliseconds.
    pub fn is_repayment(&self, written_off: u64) -> bool {
        self.finding.written_off > written_off || self.arrivals.iter().any(|it| it.late > 0)
    }
}

/// A quorum has timed the settled lives up to the order time `at`, less what is written off.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Finding {
    #[prost(message, required, tag = "1")]
    pub at: Time,
    /// The quorum's wall clocks less order time, at that moment. No minority can make it lower.
    #[prost(message, required, tag = "2")]
    pub calendar: Calendar,
    /// In milliseconds, since the shard was founded.
    #[prost(uint64, tag = "3")]
    pub written_off: u64,
}

impl Finding {
    /// The age that it vouches for.
    pub fn age(self) -> Time {
        self.at - Duration::from_millis(self.written_off)
    }

    /// The age that this finding vouches for when a right wall clock shows `wall`.
    pub fn age_by(self, wall: Time) -> Time {
        let time = Calendar::from_millis(self.calendar.millis().saturating_neg()).date(wall);
        time - Duration::from_millis(self.written_off)
    }

    /// The same once more has been written off, when each date stands for a later order time.
    pub(super) fn after_write_off(self, written_off: u64) -> Finding {
        let more = written_off.saturating_sub(self.written_off);
        let calendar = Calendar::from_millis(self.calendar.millis().saturating_sub_unsigned(more));
        Finding { calendar, written_off: self.written_off.max(written_off), ..self }
    }
}

/// Two bounds on when some envelopes came: those of one lane, after that lane's last arrival and up to `through`.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Arrival {
    #[prost(uint32, tag = "1")]
    pub lane: u32,
    #[prost(message, required, tag = "2")]
    pub through: Time,
    /// Each came at most so many nanoseconds after its own time.
    #[prost(sint64, tag = "3")]
    pub late: i64,
    /// And all came at most so many after `through`.
    #[prost(sint64, tag = "4")]
    pub last: i64,
    /// The most microseconds by which merging has raised these bounds. The log has no use for it.
    #[prost(uint64, tag = "5")]
    pub excess: u64,
}

impl Arrival {
    /// The one of these that covers an envelope.
    pub fn find(arrivals: &[Arrival], lane: u32, time: Time) -> Option<Arrival> {
        arrivals.iter().find(|it| it.lane == lane && time <= it.through).copied()
    }

    /// The order time by which all had come.
    pub fn end(self) -> Time {
        offset(self.through, self.last.min(self.late))
    }

    /// The order time by which the envelope with this time had come.
    pub fn of(self, time: Time) -> Time {
        offset(time, self.late).min(self.end())
    }
}

fn offset(time: Time, nanos: i64) -> Time {
    Time::from_nanos(time.nanos().saturating_add_signed(nanos))
}
