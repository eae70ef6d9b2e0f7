//! Sends and receives whole states: to catch up from a peer, to compare with a peer, and for
//! backups.
//!
//! All of it runs on blocking threads and on connections of its own, so that bulk never queues
//! ahead of a heartbeat. A connection carries one [`message::Request`] and its answer.

mod audit;
mod fetch;
mod giving_way;
pub(crate) mod message;
mod outlet;
mod race;
mod serve;
mod stripes;
mod timed;

pub(crate) use audit::spawn_auditor;
pub(crate) use fetch::{Progress, Sources, fetch};
pub use serve::Acceptor;
pub(crate) use timed::TimedSnapshots;
