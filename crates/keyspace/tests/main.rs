//! This crate's tests are one program, so that they are linked once and run side by side.

mod differential;
#[path = "support/generate.rs"]
mod generate;
mod groups;
mod levels;
#[path = "support/redis.rs"]
mod redis;
mod state_machine;

// `generate` looks for it here.
use waybill_keyspace as keyspace;
