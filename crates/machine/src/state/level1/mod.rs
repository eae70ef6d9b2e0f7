//! All that exists only to replay the logs of level 1.
//!
//! Every envelope that this build appends names a higher level. So nothing here ever runs for a
//! client that is still connected, and no gateway or replica has to play its part in it.

mod ageing;
pub mod bindings;
pub mod digests;
mod due;
pub mod unseen;
mod unvouched;

pub use ageing::{Grant, ShardAge};
