//! What is known to be in the store. Writers put it in the shard's log, and every replica adds up what it hears.

use order::Time;
use prost::Message;

const STRETCHES_MAX: usize = 8;

#[derive(Clone, PartialEq, Message)]
pub struct Progress {
    /// See [`crate::Settings::destination`].
    #[prost(fixed64, tag = "1")]
    pub destination: u64,
    /// That of the replica which says so.
    #[prost(uint32, tag = "2")]
    pub rank: u32,
    /// The time of the latest snapshot.
    #[prost(message, required, tag = "3")]
    pub snapshot: Time,
    /// The last few, in order and with gaps between them.
    #[prost(message, repeated, tag = "4")]
    pub log: Vec<Stretch>,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Stretch {
    #[prost(message, required, tag = "1")]
    pub after: Time,
    #[prost(message, required, tag = "2")]
    pub through: Time,
}

impl Progress {
    pub fn merge(&mut self, other: &Progress) {
        self.snapshot = self.snapshot.max(other.snapshot);
        self.log.extend(&other.log);
        self.log.sort_by_key(|it| it.after);
        self.log.dedup_by(|later, earlier| {
            let joins = later.after <= earlier.through;
            if joins {
                earlier.through = earlier.through.max(later.through);
            }
            joins
        });
        self.log.drain(..self.log.len().saturating_sub(STRETCHES_MAX));
    }

    /// The stretch of archived log that has this time, or else an empty one at it.
    pub fn around(&self, time: Time) -> Stretch {
        let found = self.log.iter().find(|it| (it.after..=it.through).contains(&time));
        found.copied().unwrap_or(Stretch { after: time, through: time })
    }

    /// Whether this much of the log needs no upload: it is archived, or too old for anyone to remember.
    pub fn has(&self, after: Time, through: Time) -> bool {
        through <= self.around(after).through
            || self.log.len() == STRETCHES_MAX && through < self.log[0].after
    }
}
