//! The shard's calendar, by which its commands read and show dates.
//!
//! Any replica may propose a step, when its node finds that most of the cluster's wall clocks are on one
//! side of the calendar. Several usually do so at once, and only the first takes effect.

use prost::Message;
use timestamp::{Calendar, Time};

#[derive(Clone, Copy, PartialEq, Message)]
pub struct CalendarStep {
    #[prost(message, required, tag = "1")]
    pub from: Calendar,
    #[prost(message, required, tag = "2")]
    pub to: Calendar,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct ShardCalendar {
    #[prost(message, required, tag = "1")]
    calendar: Calendar,
    /// The time of the last step.
    #[prost(message, required, tag = "2")]
    since: Time,
}

impl ShardCalendar {
    pub fn get(self) -> Calendar {
        self.calendar
    }

    /// The calendar after an envelope that has this time and proposes this step.
    pub fn after(self, step: CalendarStep, time: Time) -> ShardCalendar {
        if step.from == self.calendar {
            ShardCalendar { calendar: step.to, since: time }
        } else {
            self
        }
    }

    pub(super) fn show_to(self, keyspace: &mut keyspace::Keyspace) {
        keyspace.set_calendar(self.calendar, self.since);
    }
}
