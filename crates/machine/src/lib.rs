//! The replicated state machine of one shard: what every replica must compute alike.
//!
//! [`State::apply`] takes the shard's envelopes in order. What it leaves behind may depend on those
//! envelopes alone, and not on a clock, a setting, the build or a hash map's order. The same holds
//! for `keyspace` and `script`, which it runs.
//!
//! - [`payload`] is what an envelope holds.
//! - [`state`] is the state, and what each op does to it.
//! - [`export`] and [`late`] read a giver's state into the steps that its taker applies.
//! - `layout` makes the first state of a restored shard, which all its disks must agree on.

pub mod export;
pub mod late;
mod layout;
pub mod payload;
mod rules;
pub mod state;

pub use layout::{Layout, Share, merged_map};
pub use payload::Payload;
pub use rules::Rule;
pub use state::{State, Stats, Tables};
