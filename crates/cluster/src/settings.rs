//! The cluster file's `[limits]` and `[tuning]` tables. Every key is optional.
//!
//! Sizes are written as `"512 MiB"` or a number of bytes, and durations as `"5ms"`.

use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Deserializer, de};

const MIB: usize = 1 << 20;

/// What a node accepts from its clients.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Bytes of data in one shard above which it refuses writes that add more.
    #[serde(deserialize_with = "size")]
    pub max_memory: usize,
    /// Client connections to one node.
    pub max_clients: usize,
    /// Bytes in one argument.
    #[serde(deserialize_with = "size")]
    pub max_value: usize,
    /// Bytes in one command.
    #[serde(deserialize_with = "size")]
    pub max_request: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Limits {
            max_memory: 8192 * MIB,
            max_clients: 15_000,
            max_value: 16 * MIB,
            max_request: 64 * MIB,
        }
    }
}

/// Timings and sizes that trade one cost for another. `None` leaves the built-in default.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How often a replica with nothing to write beats.
    #[serde(with = "humantime_serde")]
    pub beat_interval: Option<Duration>,
    /// The silence after which a lane is suspected.
    #[serde(with = "humantime_serde")]
    pub suspect_after: Option<Duration>,
    /// Bytes of log after which a replica writes a checkpoint.
    #[serde(deserialize_with = "some_size")]
    pub checkpoint_after: Option<usize>,
}

fn size<'de, D: Deserializer<'de>>(input: D) -> Result<usize, D::Error> {
    match usize::try_from(ByteSize::deserialize(input)?.as_u64()) {
        Ok(bytes @ 1..) => Ok(bytes),
        _ => Err(de::Error::custom("this size is out of range; write one such as \"64 MiB\"")),
    }
}

fn some_size<'de, D: Deserializer<'de>>(input: D) -> Result<Option<usize>, D::Error> {
    size(input).map(Some)
}
