//! A read between a gateway and a replica in one process, which is a call and not a message.

use std::time::Duration;

use resp::{Protocol, Reply};

use crate::{Answer, Op, Time};

/// A local read: what [`crate::Read`] is on a link.
#[derive(Clone, Copy)]
pub struct Question<'a> {
    pub op: &'a Op,
    pub database: cluster::Database,
    pub floor: Time,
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
