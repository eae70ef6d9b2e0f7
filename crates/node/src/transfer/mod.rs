//! Sends and receives whole states: to catch up from a peer, to compare with a peer, and for
//! backups.
//!
//! All of it runs on blocking threads and on connections of its own, so that bulk never queues
//! ahead of a heartbeat. A connection carries one [`message::Request`] and its answer.

mod audit;
mod fetch;
mod loans;
pub(crate) mod message;
mod outlet;
mod serve;
mod stripes;

pub(crate) use audit::spawn_auditor;
pub(crate) use fetch::Fetcher;
pub(crate) use loans::Loans;
pub use serve::Acceptor;
