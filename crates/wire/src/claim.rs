//! How a shard's log decides between two edits of one revision of the cluster file.

use prost::Message;

use crate::Time;

/// An operator's claim to the next revision. The file itself stays out of the log, and so out of every backup.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Claim {
    #[prost(uint32, tag = "1")]
    pub revision: u32,
    /// The revision that was edited.
    #[prost(uint32, tag = "2")]
    pub base: u32,
    /// A checksum of the edited file.
    #[prost(fixed32, tag = "3")]
    pub edition: u32,
    /// The shard fills this in.
    #[prost(message, required, tag = "4")]
    pub logged: Time,
}
