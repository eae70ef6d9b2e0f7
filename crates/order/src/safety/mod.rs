//! The rules that make the order right, and the state that they keep.
//!
//! These modules ask `liveness` *when* to act. What they then do is safe whatever it answers.

pub mod barrier;
pub mod clock;
pub mod commit;
pub mod cut;
pub mod disk;
pub mod founding;
pub mod heartbeat;
mod invariants;
pub mod lane;
pub mod peer;
pub mod seal;
pub mod start;
mod succession;
pub mod tenure;
