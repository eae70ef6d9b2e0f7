//! The threads that serve.
//!
//! A node has two sides, which share no socket:
//!
//! ```text
//!   clients ──┐                      notes                      ┌── peers
//!             ├── gateway side ═════════════════ replica side ──┼── other nodes' gateways
//!   other  ───┘        └╌╌╌╌╌╌ a read, if the lock is free ╌╌┘  └── the disk's threads
//!   nodes' replicas
//! ```
//!
//! On a few cores, one loop runs both. With more, each side has a loop and a thread to itself, so
//! that applying the shard's writes and serving this node's clients do not wait for each other.
//! Either way a read of a local key wakes no other thread, and one of another node's key wakes one
//! thread there.
//!
//! ```text
//! event_loop     a turn: read, advance, write
//! gateway_side   the gateway, its clients, and its links to other nodes' replicas
//! replica_side   the hosted replicas, and the links that lead to them
//! notes          what the sides say to each other
//! replicas       the lock through which the gateway side reads
//! ```

mod event_loop;
mod gateway_side;
mod notes;
mod replica_side;
mod replicas;

use std::time::Duration;

use tracing::warn;

pub use event_loop::EventLoop;
pub use gateway_side::{Command, GatewaySide};
pub use notes::mailbox;
pub use replica_side::{ReplicaSide, Retired};
pub use replicas::Replicas;

/// How long the gateway, and then the replicas, may take to leave.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(4);

/// Whether a step of leaving is done, or must be given up.
fn is_over(has_left: bool, now: Duration, deadline: Duration) -> bool {
    if !has_left && now > deadline {
        warn!("leaving takes too long, so going on without waiting");
    }
    has_left || now > deadline
}
