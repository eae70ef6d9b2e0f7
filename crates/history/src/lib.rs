//! What `waybill check` and the cluster simulator share. It uses none of the server's logic.
//!
//! A history is made of calls: an [`Ask`] and its [`Answer`]. [`Command`] says what each Redis
//! command names and does, and [`model`] runs it. A history is strictly serializable if the
//! [`graph`] of what must precede what has no cycle.

mod call;
mod command;
pub mod graph;
mod group;
pub mod model;
pub mod stream;

pub use call::{Answer, Ask, CallId, Outcome};
pub use command::{Command, Effect};

/// What `RENAME` answers if its source is absent.
pub const NO_SUCH_KEY: &str = "ERR no such key";
