//! The three parts that serve, and the threads that run them.
//!
//! The gateway and the replicas each drive one side of the `host` crate, and the third part does the work on QUIC's
//! packets. They share no socket, and talk through mailboxes. A node mostly pays for waking threads, so one thread runs all
//! three until that is too much for it. Then each gets its own. `journal/one-thread-or-three.md` has the measurements.
//!
//! ```text
//! part          one turn of a part: read, advance, write
//! gateway_part  clients' sockets, and the links that this node's gateway dials
//! replica_part  the peer port, the links that lead to this node's replicas, and their disks
//! shared        the lock on the replicas, by which the gateway reads a local key
//! readers       the threads that share a busy gateway's reads
//! shift         the loop in which one thread gives turns to some parts, and sleeps between them
//! pace          how long it rests, on a machine that it shares
//! gathering     how long it lets input gather
//! crew          the threads, and the one that watches them
//! staffing      whether the parts share a thread
//! ```

mod crew;
mod gateway_part;
mod gathering;
mod pace;
mod part;
mod readers;
mod replica_part;
mod shared;
mod shift;
mod staffing;

pub use crew::Crew;
pub(crate) use crew::STACK_BYTES;
pub use gateway_part::{Command, GatewayPart};
pub use gathering::Gathering;
pub use pace::Pace;
pub use part::{BusyTime, Handler, Part};
pub use readers::Readers;
pub use replica_part::{ReplicaPart, Retired};
pub use shared::SharedReplicas;
pub use shift::Shift;
