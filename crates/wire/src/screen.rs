//! What a gateway adds to an op that pushes on one of the lists in `clients.unique_pushes`. A shard may read no setting.

use bytes::Bytes;
use prost::Message;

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
}

impl Screen {
    pub fn hash(item: &[u8]) -> u64 {
        xxhash_rust::xxh3::xxh3_64(item)
    }
}
