//! What a gateway adds to an op that pushes on one of the lists in `clients.unique_pushes`. A shard may read no setting.

use bytes::Bytes;
use prost::Message;

use crate::Time;

/// The error of a write that may repeat one which its shard has forgotten.
pub const FORGOTTEN: &str = "ERR this write has been held or retried for longer than its shard remembers \
    earlier tries, so it was not run now; an earlier try may have been applied, so check before \
    you send it as a new write";

#[derive(Clone, PartialEq, Message)]
pub struct Screen {
    /// The op's `LPUSH`es and `RPUSH`es leave out the items that these keys have had lately. It is sorted.
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub keys: Vec<Bytes>,
    /// The [hashes](Screen::hash) of the items that pass all the same, since their connection is handing them back. It is sorted.
    #[prost(fixed64, repeated, tag = "2")]
    pub handed_back: Vec<u64>,
    /// The shard is full, so the op gets `OOM` unless it repeats one that has been applied. Any op may have this, from level 3.
    #[prost(bool, tag = "3")]
    pub admits_only_repeat: bool,
    /// The op has waited in its gateway since then, so it repeats whatever was remembered at any time from then on.
    /// Any op but a `WB.ONCE` may have this, from level 3.
    #[prost(message, optional, tag = "4")]
    pub first_try: Option<Time>,
    /// Its gateway is already refusing the writes behind an earlier `OOM`, so its own `OOM` voids none.
    #[prost(bool, tag = "5")]
    pub is_fenced: bool,
}

impl Screen {
    pub fn hash(item: &[u8]) -> u64 {
        xxhash_rust::xxh3::xxh3_64(item)
    }
}
