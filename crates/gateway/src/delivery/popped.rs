//! The popped items in a reply.

use std::time::Duration;

use cluster::ShardId;
use wire::ReceiptId;

/// The popped items in one reply.
#[derive(Clone, Copy)]
pub struct Popped {
    pub shard: ShardId,
    pub receipt: ReceiptId,
    /// The earliest time at which the command may have arrived.
    pub sent: Duration,
    /// If the reply has not reached the client by then, the client may discard it.
    pub late_after: Duration,
    /// The reply did not reach the client before then.
    pub reached: Duration,
}

impl Popped {
    /// Whether the reply was late, if so much more time has passed than the monotonic clock shows.
    pub fn is_late(&self, lost: Duration) -> bool {
        self.reached.saturating_add(lost) > self.late_after
    }
}
