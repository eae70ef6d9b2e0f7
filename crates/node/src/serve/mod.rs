//! The two threads that serve. Each drives one side of the `host` crate with sockets and a clock.
//!
//! The gateway and the replicas have a thread each, so that a crowd of clients cannot delay a
//! heartbeat. The threads share no socket. A read of a local key wakes no other thread, because the
//! gateway thread takes the replicas' lock for it.
//!
//! ```text
//! event_loop       the loop that both threads run: read, advance, write
//! gateway_thread   clients' sockets, and the links that this node's gateway dials
//! replica_thread   the peer port, the links that lead to this node's replicas, and their disks
//! shared           the lock on the replicas
//! ```

mod event_loop;
mod gateway_thread;
mod replica_thread;
mod shared;

pub use event_loop::EventLoop;
pub use gateway_thread::{Command, GatewayThread};
pub use replica_thread::{ReplicaThread, Retired};
pub use shared::SharedReplicas;
