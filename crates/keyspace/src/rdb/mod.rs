//! Redis's format for values, which `DUMP`, `RESTORE` and its snapshots share.
//!
//! A script can store what `DUMP` gives, so the bytes that are written here are part of what a log means.

mod input;
mod listpack;
mod packs;
mod read;
mod read_stream;
mod write;

pub use listpack::Trailers;
pub use read::libraries_in;
pub(crate) use read::{WRONG_SEAL, body_of, decode};
pub(crate) use write::dump;
pub use write::{Rdb, dump_libraries, dump_without_entries};

use crc::{CRC_64_REDIS, Crc, Table};

static CHECKSUM: Crc<u64, Table<16>> = Crc::<u64, Table<16>>::new(&CRC_64_REDIS);
