//! One shard's ordering protocol under a virtual clock.
//!
//! A [`World`] holds the replicas with their disks and links, and a judge that watches everything
//! they commit. Four things drive it: the [`adversary`], which draws faults from a seed; the
//! [`operator`], who founds the shard anew between those and makes mistakes; the [`latency`]
//! experiments; and the golden scripts in `tests/scripts`.

pub mod adversary;
pub mod command;
mod controls;
mod disk;
mod former_holders;
mod judge;
pub mod latency;
mod machine;
mod narrow;
mod network;
pub mod operator;
mod world;

pub use network::Link;
pub use world::World;
