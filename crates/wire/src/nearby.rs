//! A read between a gateway and a replica in one process, which is a call and not a message.

use std::time::Duration;

use resp::{Protocol, Reply};

use crate::{Answer, Op, Read, Time};

/// As a [`Read`], with an instant on the clock that the two share in place of an age.
#[derive(Clone, Copy)]
pub struct Question<'a> {
    pub op: &'a Op,
    pub floor: Time,
    pub since: Option<Duration>,
    pub validity: Validity,
}

/// How far the replica must show that its answer holds.
#[derive(Clone, Copy)]
pub enum Validity {
    ToFloor,
    /// As far as can be known, which costs a look at the writes that are not yet applied.
    ToHorizon,
}

impl Read {
    pub fn validity(&self) -> Validity {
        if self.has_company { Validity::ToHorizon } else { Validity::ToFloor }
    }
}

/// As an [`Answer`].
pub struct Found {
    pub reply: Reply,
    pub stamp: Time,
    pub valid_until: Time,
    pub is_repeatable: bool,
}

impl Found {
    pub fn into_answer(self, id: u64, protocol: Protocol) -> Answer {
        let Found { reply, stamp, valid_until, is_repeatable } = self;
        let mut encoded = Vec::with_capacity(reply.weight());
        reply.encode(protocol, &mut encoded);
        Answer { id, stamp, valid_until, reply: encoded.into(), is_repeatable }
    }
}
