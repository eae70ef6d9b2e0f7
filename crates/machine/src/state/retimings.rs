//! The latest changes of collections' expiries. A receipt has the end that its key had at the pop, and an item that
//! returns must not bring that back if it has been changed since.

use imbl::Vector;
use prost::Message;
use timestamp::Time;

/// An undelivered item usually returns within a second.
const KEPT: usize = 4096;

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Retiming {
    /// The hash of the qualified key.
    #[prost(fixed64, tag = "1")]
    key: u64,
    #[prost(message, required, tag = "2")]
    at: Time,
    #[prost(message, optional, tag = "3")]
    end: Option<Time>,
}

#[derive(Clone, Default)]
pub struct Retimings(pub Vector<Retiming>);

impl Retimings {
    pub fn note(&mut self, key: &[u8], at: Time, end: Option<Time>) {
        self.0.push_back(Retiming { key: keyspace::position_of(key), at, end });
        if self.0.len() > KEPT {
            self.0.pop_front();
        }
    }

    /// The last end of a key that had this one at the time `then`. If that is no longer known there is none,
    /// since a key that stays too long loses nothing.
    pub fn last_end(&self, key: &[u8], then: Time, end: Time) -> Option<Time> {
        let key = keyspace::position_of(key);
        let is_whole = self.0.len() < KEPT || self.0[0].at < then;
        let mut since = self.0.iter().rev().take_while(|it| it.at >= then);
        since.find(|it| it.key == key).map_or(is_whole.then_some(end), |it| it.end)
    }
}
