//! Whether popped items have reached their clients. The shards are told, and keep the rest in their ledgers.
//!
//! ```text
//! popped         the items in one reply
//! companions     the pops whose pipelines are not yet wholly answered
//! confirmations  whether a reply that was delivered came in time
//! unread         the pops that a connection may not have read, in case it breaks
//! ```

pub mod companions;
pub mod confirmations;
pub mod popped;
pub mod unread;
