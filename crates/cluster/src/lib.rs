//! Where a key lives: its hash slot, the slot's shard, and the nodes that host the shard.
//!
//! Every node reads the same cluster file and derives the same placement from it, so nothing about
//! placement is ever negotiated at run time.

mod address;
mod backup;
mod cache;
mod caps;
mod config;
mod database;
mod directory;
mod doubtful;
mod fleet;
mod gateways;
mod holders;
mod holds;
mod ids;
mod later_settings;
mod lost;
mod news;
mod patience;
mod permissions;
mod resilience;
mod restored_store;
mod revision;
mod security;
mod settings;
mod slot_map;
mod slot_set;
mod slots;
mod stopped_scripts;
mod validate;

pub use address::Address;
pub use backup::{Backup, Endpoint, StoreCredentials, StoreUrl};
pub use cache::Cache;
pub use caps::{DatabaseCaps, DatabaseSettings, WorkShare};
pub use config::{Config, Error, Node};
pub use database::{DATABASES, Database, slot_of_qualified};
pub use directory::{Directory, Home, Listing};
pub use doubtful::Doubtful;
pub use fleet::{Fleet, Spare};
pub use holders::{Contact, Holder, Holders};
pub use holds::{Clients, Holds, MAX_HOLD};
pub use ids::{Lane, NodeId, ShardId};
pub use lost::{JobRoute, LostAlarm};
pub use news::{Edition, EditionRank, Joined, News, Restoration};
pub use patience::{LATE_AFTER, Patience, sends_without_reading};
pub use permissions::Permissions;
pub use resilience::Resilience;
pub use restored_store::{NO_STORE, PlannedStores, StoreChoice, StoreId, Wish, consents};
pub use security::{Role, Security, User};
pub use settings::{CommitRule, Limits, Links, ReadProof, Storage, Transport, Tuning};
pub use slot_map::SlotMap;
pub use slot_set::{BadSlots, SlotSet};
pub use slots::{ALL_SLOTS, SLOTS, founding_slots, shard_of, slot_of, slots_of};
pub use stopped_scripts::ScriptCall;

/// The most replicas that one shard may have.
pub const REPLICAS_MAX: usize = 5;

/// The most nodes in a cluster. A gateway keeps its position in the low bits of the times that it
/// picks, so that no two pick the same.
pub const NODES_MAX: usize = 4096;
