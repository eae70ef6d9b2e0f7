//! The popped items in a reply, and what can become of them.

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

/// What became of popped items.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Delivered,
    InDoubt,
    NeverSent,
}
