//! The grace period, in which a stopping node goes on serving so that [follow-ups](crate::follow_ups)
//! can end. It must end too, so the node hands out no more work than it has to meanwhile.
//!
//! While the follow-up of a script or transaction is open, which may be for long, the node refuses
//! only repeats of such requests. After that it also refuses pops, and waits for the clients that have
//! just popped. To refuse is to close the connection, as a stopping node does anyway.

use std::collections::BTreeSet;
use std::time::Duration;

use wire::Op;

/// How long a stopping node waits for follow-ups.
pub const GRACE_PERIOD: Duration = Duration::from_secs(60);

/// Tells whether a request asks for the same thing as an earlier one. It leaves out the numbers, such
/// as the time up to which jobs are due.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Signature(u32);

pub struct Grace {
    until: Duration,
    /// The scripts and transactions that have removed items.
    removers: BTreeSet<Signature>,
    has_begun_closing: bool,
}

impl Grace {
    pub fn new(now: Duration, removers: BTreeSet<Signature>) -> Grace {
        Grace { until: now + GRACE_PERIOD, removers, has_begun_closing: false }
    }

    pub fn ends(&self) -> Duration {
        self.until
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now >= self.until
    }

    pub fn note_remover(&mut self, request: Signature) {
        self.removers.insert(request);
    }

    pub fn refuses(&self, request: Signature) -> bool {
        self.removers.contains(&request)
    }

    /// No follow-up was open, so the node has begun to close its connections. A request that was under
    /// way may yet begin one.
    pub fn note_closing(&mut self) {
        self.has_begun_closing = true;
    }

    pub fn has_begun_closing(&self) -> bool {
        self.has_begun_closing
    }
}

impl Signature {
    pub fn of(op: &Op) -> Signature {
        let is_number = |word: &[u8]| word.iter().all(|byte| b"0123456789.-".contains(byte));
        let words = op.commands().iter().flatten().filter(|word| !is_number(word));
        Signature(words.fold(0, |sum, word| sum.rotate_left(5) ^ wire::fingerprint(word)))
    }
}
