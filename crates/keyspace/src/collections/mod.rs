//! Copy-on-write collections. A clone shares everything, and a write copies one small piece.

mod block;
pub mod framing;
mod list;
mod tree;

pub use list::{List, Splice, scan_cost};
pub use tree::{Named, Tree};

/// An end of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Left,
    Right,
}

/// Where a key or a field sorts in its tree. Part of the replicated state: scan cursors and the
/// order of replies depend on it, so it must never change.
#[inline]
pub fn position_of(name: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name)
}
