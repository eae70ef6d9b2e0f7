//! A read between a gateway and a replica in one process, which is a call and not a message.

use std::time::Duration;

use resp::{Protocol, Reply};

use crate::{Answer, Op, Time};

/// As a [`crate::Read`], with an instant on the clock that the two share in place of an age.
#[derive(Clone, Copy)]
pub struct Question<'a> {
    pub op: &'a Op,
    pub floor: Time,
    pub since: Option<Duration>,
    /// The answer must be shown to hold for as long as can be known, and not only up to the floor.
    pub looks_ahead: bool,
}

/// As an [`crate::Answer`].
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
