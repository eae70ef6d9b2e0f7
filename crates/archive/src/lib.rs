//! Each shard's archive: snapshots and the log between them, as objects that never change. docs/internals/archive.md
//! has the format and the reasons.
//!
//! ```text
//! archiver   which replica uploads what, and when
//! backlog    the log that has yet to be uploaded, in memory and on disk
//! legacy     the backlog of a restore that was undone
//! progress   what the replicas tell each other of that
//! identity   whether a folder is the one that all hosts share
//! job        carries out one upload
//! prune      what may be deleted
//! catalog    the times that a listing of objects covers
//! restores   the whole restores that the cluster has been through
//! point      the shards' states at one of those times
//! snapshot   a state as parts and a manifest
//! log        segments as an object
//! name, seal an object's name, and its checksum
//! ```
//!
//! It reaches a store only through [`Store`], so the simulator runs all of it.

mod archiver;
mod backlog;
mod catalog;
mod identity;
mod job;
mod legacy;
mod log;
mod machines;
mod name;
mod point;
mod progress;
mod prune;
mod restores;
mod seal;
mod snapshot;
mod store;

use cluster::{Config, NodeId, ShardId};

pub use self::store::{MemoryStore, Store};
pub use archiver::{Archiver, CHECKS_EVERY, Status};
pub use backlog::{Backlog, discard_spool, spooled_log};
pub use catalog::{Catalog, Listed, Span};
pub use identity::{Identity, Signer};
pub use job::{Job, Kind, Outcome, Written};
pub use legacy::legacy_of;
pub use machines::Machines;
pub use point::{CALENDARS_AGREE_WITHIN_MS, Point};
pub use restores::PastRestore;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Store(String),
    #[error("cannot read {name}: {why}")]
    Unreadable { name: String, why: String },
    #[error(
        "{name} is damaged: {why}. Move it out of the archive, and `waybill backups` shows what can \
         be restored without it"
    )]
    Damaged { name: String, why: String },
    #[error("{0} is of a later release than this one")]
    LaterRelease(String),
    #[error(
        "two clusters of one name have both been writing shard {shard}, to its folders {earlier} and \
         {later}. The second began later, as a copy of the cluster would. Move the wrong one out of \
         the archive"
    )]
    TwoHistories { shard: ShardId, earlier: u64, later: u64 },
    #[error(
        "shard {0} was started from disks that were copied amid writes, so its earlier log does not \
         lead to this time. Choose a time before that copy, or after the shard's next snapshot"
    )]
    Forked(ShardId),
    #[error("the archive may get a gap, since this disk cannot keep more of its log: {0}")]
    Spool(std::io::Error),
    #[error("another replica has taken over")]
    Cancelled,
}

impl Error {
    fn damaged(name: &name::Name, why: impl ToString) -> Error {
        Error::Damaged { name: name.to_string(), why: why.to_string() }
    }
}

type Result<T> = std::result::Result<T, Error>;

/// What one replica needs of the cluster file.
#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// Each cluster has a folder of its own in the store.
    pub cluster: String,
    pub shard: ShardId,
    pub backup: cluster::Backup,
    /// Its place in the line of writers, from 0.
    pub rank: u32,
    pub replicas: u32,
    /// The removed shards, whose objects this one prunes.
    pub wards: Vec<ShardId>,
    /// It also prunes any shards from this one on. The file has never had those, so a restore has dropped them.
    pub first_dropped: Option<ShardId>,
}

impl Settings {
    /// Absent unless the file names an archive, and `node` has a full replica of the shard.
    pub fn of(config: &Config, node: NodeId, shard: ShardId) -> Option<Settings> {
        let (backup, hosts) = (config.backup.clone(), config.full_hosts(shard));
        let lane =
            backup.to.as_ref().and(config.lane_of(shard, node)).filter(|it| it.0 < hosts.len())?;
        let is_first = |&it: &NodeId| Some(&config.nodes[it].region) == backup.region.as_ref();
        let first = hosts.iter().position(is_first).unwrap_or(0);
        let is_lowest = config.shard_ids().next() == Some(shard);
        let wards = ShardId::all(config.next_shard().0);
        Some(Settings {
            cluster: config.cluster.clone(),
            shard,
            backup,
            rank: ((lane.0 + hosts.len() - first) % hosts.len()) as u32,
            replicas: hosts.len() as u32,
            wards: wards.filter(|&it| is_lowest && !config.has_shard(it)).collect(),
            first_dropped: is_lowest.then(|| config.next_shard()),
        })
    }
}

/// Tells stores apart.
pub fn destination(backup: &cluster::Backup) -> u64 {
    let to = backup.address();
    let endpoint = backup.endpoint.as_ref().map_or("", |it| it.as_str());
    xxhash_rust::xxh3::xxh3_64(format!("{endpoint} {to}").as_bytes())
}
