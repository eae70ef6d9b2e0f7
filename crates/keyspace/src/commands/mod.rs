//! The commands: one table, and one file for each type.
//!
//! To add a command, add a row to `table` and a function to its type's file. The function gets
//! arguments whose count fits the row's arity. It must check everything before it changes
//! anything, and in the order in which Redis does, so that the same error wins.
//!
//! The meter charges a command for the keys, elements and bytes that it touches. The command has
//! to charge it only for computation of its own, as `LCS` does, and must do so before that starts.

mod args;
mod bitfield;
mod bits;
mod counters;
mod expiry;
mod float;
mod glob;
mod hashes;
mod keys;
mod lcs;
mod lists;
mod pops;
mod pubsub;
mod scan;
mod strings;
mod table;

pub use glob::glob_matches;
pub use scan::cursor_slot;
pub(crate) use table::TABLE;

use crate::value::Blob;
use resp::Reply;

fn count(number: usize) -> Reply {
    Reply::Integer(number as i64)
}

fn flag(set: bool) -> Reply {
    Reply::Integer(set.into())
}

#[inline]
fn blob_or_nil(blob: Option<Blob>) -> Reply {
    blob.map_or(Reply::Nil, Blob::to_reply)
}
