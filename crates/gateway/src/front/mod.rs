//! The top layer: connections, from their bytes to plans for the pipeline, and from its answers back to bytes.
//!
//! ```text
//! client      joins the layers for one connection
//! connection  its input, its output, and what it has chosen
//! commands    checks each command, and runs those that need no shard
//! share       confines a cluster client's keyless command to this node's slots
//! scheduler   which connections to serve, and when
//! unfinished  the memory of commands that have not fully arrived
//! ```

pub mod client;
pub mod commands;
pub mod connection;
pub mod scheduler;
mod share;
pub mod unfinished;
