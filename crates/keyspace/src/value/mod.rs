//! What a key holds, and how it is laid out in memory.

mod entry;
mod hash;
mod kind;
mod score;
mod set;
mod sorted_set;
mod stream;

pub use entry::end_of;
pub use entry::{Entry, Label, Value};
pub use hash::{Hash, Table};
pub use kind::Kind;
pub use score::Score;
pub(crate) use score::refuse_hexadecimal;
pub use set::{Member, Set};
pub use sorted_set::SortedSet;
pub use stream::{Consumer, ConsumerGroup, Cursor, Idempotence, Pending, Producers};
pub use stream::{Record, Stream, StreamId, StreamMarks};

use bytes::Bytes;

/// From this size a string has an allocation to itself. Replies then share it rather than copy it,
/// and no header pushes a round size such as 2 KiB into the allocator's next class.
const SHARED_BYTES_MIN: usize = 1024;

/// A stored string.
#[derive(Clone, Copy)]
pub enum Blob<'a> {
    Packed(&'a [u8]),
    Shared(&'a Bytes),
}

impl<'a> Blob<'a> {
    #[inline]
    pub fn as_slice(self) -> &'a [u8] {
        match self {
            Blob::Packed(bytes) => bytes,
            Blob::Shared(bytes) => bytes,
        }
    }

    /// The bytes that [`Blob::to_reply`] copies.
    #[inline]
    pub fn copied_bytes(self) -> usize {
        if let Blob::Packed(bytes) = self { bytes.len() } else { 0 }
    }

    #[inline]
    pub fn to_reply(self) -> resp::Reply {
        match self {
            Blob::Packed(bytes) => resp::Reply::bulk(bytes),
            Blob::Shared(bytes) => resp::Reply::Bulk(bytes.clone()),
        }
    }
}
