//! Whether popped items have reached their clients. The shards are told, and keep the rest in their ledgers.
//!
//! ```text
//! popped         the items in one reply
//! confirmations  whether a reply that was delivered came in time
//! suspensions    time that this machine has not seen pass
//! freezes        the same, where both its clocks stood still
//! unread         the pops that a connection may not have read, in case it breaks
//! ```

pub mod confirmations;
mod freezes;
pub mod popped;
pub mod suspensions;
pub mod unread;
