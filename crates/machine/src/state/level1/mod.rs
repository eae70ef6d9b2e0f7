//! All that exists only to replay the logs of level 1, and to take over the state that they leave.
//!
//! Every envelope that this build appends names a higher level. So nothing here ever runs for a
//! client that is still connected, and no gateway or replica has to play its part in it.

mod ageing;
pub mod digests;
mod due;
pub mod unseen;
mod unvouched;

pub use ageing::{Grant, ShardAge};

use super::State;

/// Turns a state of level 1 into one of level 2. It runs once in each shard, when the first envelope
/// of a higher level has its stamp and before anything in it runs. A new shard's state is empty then.
pub(super) fn hand_over(state: &mut State) {
    state.tables.check_invariants();
}
