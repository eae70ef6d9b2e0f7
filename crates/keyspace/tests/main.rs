//! This crate's tests are one program, so that they are linked once and run side by side.

mod differential;
mod dumps;
mod field_lives;
#[path = "support/generate.rs"]
mod generate;
mod groups;
mod levels;
mod notifications;
mod packing;
mod places;
#[path = "support/redis.rs"]
mod redis;
mod shortcuts;
mod sketches;
mod state_machine;

// `generate` looks for it here.
use waybill_keyspace as keyspace;
