//! A large op goes to its shard in fragments, between other writes. A small op that refers to them
//! then takes its place in the order.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;

/// How long a shard keeps an upload after its last fragment.
pub const UPLOAD_LIFE: Duration = crate::LIFETIMES.upload();

/// Names an op within its session. The same name always stands for the same bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct UploadId {
    #[prost(uint64, tag = "1")]
    pub client: u64,
    #[prost(uint64, tag = "2")]
    pub command: u64,
}

/// A stretch of an encoded op. It may be lost or repeated. If the shard now has the op up to the
/// end of this stretch, its reply is empty, so that an upload does not fill its session's outbox.
/// Otherwise it answers with the number of bytes that it has.
#[derive(Clone, PartialEq, Message)]
pub struct Fragment {
    #[prost(message, required, tag = "1")]
    pub id: UploadId,
    /// The length of the whole op.
    #[prost(uint64, tag = "2")]
    pub total: u64,
    #[prost(uint64, tag = "3")]
    pub offset: u64,
    #[prost(bytes = "bytes", tag = "4")]
    pub bytes: Bytes,
}
