//! A read between a gateway and a replica in one process, which is a call and not a message.

use std::time::Duration;

use resp::{Protocol, Reply, Sink};

use crate::{Answer, Op, Time};

/// A replica that holds still, so that any number of threads can read it.
pub trait StillReplica: Sync {
    /// Loads what these keys of these slots hold into the processor's cache, and sets the [`Question::trail`] of each.
    fn warm(&self, keys: &[(u16, &[u8])], trails: &mut [Option<u64>]);

    /// Returns `None` if the read would have to wait. If it writes to the sink, that takes the place of [`Found::reply`].
    fn answer(
        &self,
        question: Question,
        sink: Option<&mut Sink>,
        outlay: &mut Outlay,
    ) -> Option<Found>;

    /// Whether it has work of its own, so that the visit should end.
    fn is_wanted(&self) -> bool {
        false
    }
}

/// A gateway's request to read its own node's replica.
pub struct Visit<'a> {
    /// No question of this visit has a higher floor, or arrived later.
    pub floor: Time,
    pub arrived: Duration,
    pub visitor: &'a mut dyn FnMut(&dyn StillReplica) -> Outlay,
}

/// What some reads have taken.
#[derive(Clone, Copy, Default)]
pub struct Outlay {
    pub answered: u64,
    /// Those that were answered as of a time which the applied state had passed.
    pub looked_back: u64,
    /// In estimated nanoseconds.
    pub work: u64,
}

/// A local read: what [`crate::Read`] is on a link.
#[derive(Clone, Copy)]
pub struct Question<'a> {
    pub op: &'a Op,
    pub database: cluster::Database,
    pub floor: Time,
    /// Varies the answers of commands that pick at random.
    pub salt: u64,
    /// Spares the replica a second search for its first key.
    pub trail: Option<u64>,
    /// A reading of the node's monotonic clock that was taken after the request had arrived.
    pub arrived: Duration,
}

/// The result of a local read: what [`Answer`] is on a link.
pub struct Found {
    pub reply: Reply,
    pub stamp: Time,
    pub valid_until: Time,
}

impl Found {
    pub fn into_answer(self, id: u64, protocol: Protocol) -> Answer {
        let Found { reply, stamp, valid_until } = self;
        let mut encoded = Vec::with_capacity(reply.weight());
        reply.encode(protocol, &mut encoded);
        Answer { id, stamp, valid_until, reply: encoded.into() }
    }
}
