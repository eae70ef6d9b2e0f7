//! The lives that a lane's batches have begun, for as long as those batches may have been stamped in the past.
//!
//! If nobody can vouch for their times, only these lives are put off, and the outage counts for all others.

use std::time::Duration;

use prost::Message;
use timestamp::Time;

/// Beyond so many lives, the rest are not listed.
const LISTED_MAX: usize = 1 << 14;

#[derive(Clone, Copy, PartialEq, Message)]
struct Life {
    /// Of the envelope that began it.
    #[prost(message, required, tag = "1")]
    stamp: Time,
    /// A life is known by its expiry, which stays with it if its key is renamed or copied.
    #[prost(uint64, tag = "2")]
    expiry: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct Unvouched {
    /// The lane's batches up to this stamp are vouched for.
    #[prost(message, required, tag = "1")]
    pub after: Time,
    /// In the order of their stamps.
    #[prost(message, repeated, tag = "2")]
    lives: Vec<Life>,
    /// The last envelope that has begun lives which are not listed.
    #[prost(message, required, tag = "3")]
    unlisted: Time,
}

/// Some lives end later than they would have.
#[derive(Clone, Debug, PartialEq)]
pub struct Delay {
    /// They were begun by this lane's envelopes after this stamp.
    pub author: usize,
    pub after: Time,
    /// Those of the keys, in ascending order.
    pub expiries: Vec<u64>,
    pub millis: u64,
}

impl Unvouched {
    /// `expiries` is absent if the envelope may have begun other lives than those that commands gave a length.
    pub fn note(&mut self, stamp: Time, expiries: Option<&[u64]>) {
        match expiries.filter(|it| self.lives.len() + it.len() <= LISTED_MAX) {
            Some(expiries) => {
                self.lives.extend(expiries.iter().map(|&expiry| Life { stamp, expiry }))
            }
            None => self.unlisted = stamp,
        }
    }

    pub fn vouch_through(&mut self, stamp: Time) {
        self.after = self.after.max(stamp);
        self.lives.drain(..self.lives.partition_point(|it| it.stamp <= self.after));
    }

    /// Gives up all its lives, to be put off by at least `length`, unless some are not listed.
    pub fn put_off(&mut self, author: usize, length: Duration, stamp: Time) -> Option<Delay> {
        if self.unlisted > self.after {
            return None;
        }
        let mut expiries = Vec::from_iter(self.lives.iter().map(|it| it.expiry));
        expiries.sort_unstable();
        expiries.dedup();
        let (after, millis) = (self.after, length.as_millis() as u64 + 1);
        // The envelope that has this stamp has yet to begin its lives.
        self.vouch_through(stamp.previous());
        Some(Delay { author, after, expiries, millis })
    }
}
