//! Moves data between Redis and a cluster. docs/migrating.md is the guide.

pub mod export;
pub mod import;
mod saved;
