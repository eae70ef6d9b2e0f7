//! The threads around the history of removed items. [`host::history`] decides what they do.
//!
//! ```text
//! keeper    writes one replica's records, and fills its gaps from its peers
//! legacies  copies records from other replicas, and from shards that are being removed
//! serve     answers those peers, and searches, on transfer links
//! searches  puts a client's query to the best replica of a shard
//! alarm     runs the cluster file's `[[lost]]` tables
//! ```

mod alarm;
mod keeper;
mod legacies;
mod lone_takes;
mod searches;
mod serve;

pub(crate) use alarm::{Alarms, spawn_alarms};
pub(crate) use keeper::Keeper;
pub(crate) use legacies::Legacies;
pub(crate) use lone_takes::{TakesAnswerer, TakesAsker, takes_channel};
pub(crate) use searches::Searches;
pub(crate) use serve::Searcher;
