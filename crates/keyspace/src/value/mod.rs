//! What a key holds, and how it is laid out in memory.

mod entry;
mod hash;
mod key;
mod list;
mod name;
mod packed;
mod score;
mod set;
mod sorted_set;
mod stream;
mod string;
mod types;

pub use entry::end_of;
pub use entry::{Entry, Label};
pub use hash::{Hash, Table};
pub use key::Key;
pub use name::Name;
pub use packed::{ListMut, ListView, SetView, SortedSetMut, SortedSetView};
pub use score::Score;
pub(crate) use score::refuse_hexadecimal;
pub use set::{Member, Set};
pub use sorted_set::SortedSet;
pub use stream::{Consumer, ConsumerGroup, Cursor, Idempotence, Pending, Producers};
pub use stream::{Record, Skew, Stream, StreamId, StreamMarks};
pub use string::Blob;
pub use types::{Builder, Decoded, Items, Kind, Type, Value};

/// From this size a string has an allocation to itself. Replies then share it rather than copy it,
/// and no header pushes a round size such as 2 KiB into the allocator's next class.
const SHARED_BYTES_MIN: usize = 1024;
pub(crate) use stream::Finished;
