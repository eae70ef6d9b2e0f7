//! The little that a log-only replica keeps of a shard's state: its time, its calendar and its write-offs. It needs those
//! to vote on the clock, and to time lives. No other replica takes anything from it, so this need not be frozen.

use bytes::Bytes;
use timestamp::Time;

use super::{State, Tables};
use crate::payload;

impl Tables {
    pub fn outline(&self) -> Tables {
        Tables {
            stamp: self.stamp,
            calendar: self.calendar,
            ageing: self.ageing,
            lives: self.lives.clone(),
            levels: self.levels.clone(),
            ..Tables::default()
        }
    }
}

impl State {
    /// What [`State::apply`] is to an outline. It reads no batch.
    pub fn follow_in_outline(&mut self, time: Time, payload: Bytes) {
        let tables = &mut self.tables;
        tables.follow_finding(payload::timing(payload.clone()).finding);
        tables.stamp = time.max(tables.stamp.next());
        if let Some(step) = payload::calendar_step(payload) {
            tables.calendar = tables.calendar.after(step, tables.stamp);
        }
    }
}
