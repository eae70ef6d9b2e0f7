//! What an operator sees, as pure functions: no clock, socket or disk.
//!
//! Each node describes only itself, in a [`Report`]. Nothing gathers reports in the background and
//! no node keeps a picture of the cluster. Whoever wants one, `waybill status` or the node that
//! serves the live page, asks every node and passes the answers to [`Overview::new`].
//!
//! ```text
//! report, traffic     what one node says
//! packets             what it says of each link's loss and parity
//! metrics, info       that report, for Prometheus and for INFO
//! shard               the state of each replica, from its own word and its peers'
//! seats               who holds each seat, and what the spares are doing
//! clocks              the clock error, and the wall clocks' offsets
//! levels              how far an upgrade has got
//! load                commands by shard, and the hottest slots and keys, and the costliest keys
//! teams               each user's work, and each database's memory
//! hot_slots           a slot that is filling its shard's nodes
//! overview            regions, links and shards, side by side
//! findings            what is wrong, worst first
//! stop                whether some nodes can be stopped now
//! screen              the overview as text
//! ```

mod clocks;
mod findings;
pub mod histogram;
mod history;
mod hot_slots;
pub mod info;
mod levels;
pub mod load;
pub mod metrics;
mod overview;
pub mod packets;
pub mod queues;
pub mod report;
mod screen;
pub mod seats;
pub mod settings;
mod shard;
mod slots;
mod stop;
pub mod stores;
pub mod teams;
pub mod traffic;
pub mod words;

pub use findings::{Finding, Kind, Severity};
pub use levels::Levels;
pub use overview::{Answer, Overview};
pub use report::Report;
pub use shard::State;
pub use stop::StopVerdict;

/// The memory for a node with this much data. A checkpoint or a transfer can keep a second copy of it.
pub fn memory_needed(data_bytes: u64) -> u64 {
    data_bytes.saturating_mul(2)
}
