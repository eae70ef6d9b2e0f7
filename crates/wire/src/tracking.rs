//! `CLIENT TRACKING`: a gateway names the keys that its clients have cached, and a replica says when they change.
//!
//! All this lasts only as long as the link, and is not replicated.

use bytes::Bytes;
use cluster::Database;
use prost::Message;

use crate::{OpId, Time};

/// Stands for a key. Its slot is in the highest bits, so a slot's keys are neighbours. Two keys that share an id
/// only invalidate each other.
pub type KeyId = u64;

const HASH_BITS: u32 = 48;

/// The id of a key that is qualified by its database.
pub fn key_id(qualified: &[u8]) -> KeyId {
    let (database, key) = Database::of_qualified(qualified);
    first_key_id(database.slot_of(key)) | xxhash_rust::xxh3::xxh3_64(key) >> (64 - HASH_BITS)
}

/// The ids of all keys in these slots.
pub fn key_ids_in(slots: std::ops::Range<u16>) -> std::ops::Range<KeyId> {
    first_key_id(slots.start)..first_key_id(slots.end)
}

fn first_key_id(slot: u16) -> KeyId {
    KeyId::from(slot) << HASH_BITS
}

/// Changes what a link's gateway is told of.
#[derive(Clone, PartialEq, Message)]
pub struct Track {
    /// Names the registration. A new number replaces the link's earlier one, and zero only ends that.
    #[prost(uint64, tag = "1")]
    pub registration: u64,
    /// The gateway's session, by which the replica knows its own writes.
    #[prost(fixed64, tag = "2")]
    pub session: u64,
    /// These are no longer wanted. That takes effect before `keys`.
    #[prost(fixed64, repeated, tag = "3")]
    pub dropped: Vec<KeyId>,
    /// The next change to each of these is wanted.
    #[prost(message, repeated, tag = "4")]
    pub keys: Vec<CachedKey>,
    /// Replaces the prefixes under which every change is wanted.
    #[prost(message, optional, tag = "5")]
    pub prefixes: Option<Prefixes>,
}

#[derive(Clone, PartialEq, Message)]
pub struct CachedKey {
    /// Qualified by its database.
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    /// The copy has every change up to this time. If there has been a later one, the replica says so at once.
    #[prost(message, required, tag = "2")]
    pub as_of: Time,
}

#[derive(Clone, PartialEq, Message)]
pub struct Prefixes {
    /// It comes back in [`Invalidations::prefixes`].
    #[prost(uint64, tag = "1")]
    pub version: u64,
    #[prost(bytes = "bytes", repeated, tag = "2")]
    pub all: Vec<Bytes>,
}

/// What a replica tells a registered gateway. The news of an envelope comes ahead of that envelope's outcomes.
#[derive(Clone, PartialEq, Message)]
pub struct Invalidations {
    #[prost(uint64, tag = "1")]
    pub registration: u64,
    /// The stamp of the last applied envelope.
    #[prost(message, required, tag = "2")]
    pub stamp: Time,
    /// The keys that this envelope has changed.
    #[prost(message, repeated, tag = "3")]
    pub changed: Vec<ChangedKey>,
    /// The keys that are no longer followed: they had changed already, or their slots have left, or there is no room.
    #[prost(fixed64, repeated, tag = "4")]
    pub lost: Vec<KeyId>,
    /// The envelope has flushed a database.
    #[prost(bool, tag = "5")]
    pub is_flush: bool,
    /// The shard has gained or lost slots.
    #[prost(bool, tag = "6")]
    pub have_slots_moved: bool,
    /// This version of the prefixes is followed from `stamp` on.
    #[prost(uint64, optional, tag = "7")]
    pub prefixes: Option<u64>,
    /// The replica has skipped part of the log, and has ended the registration.
    #[prost(bool, tag = "8")]
    pub is_over: bool,
    /// Keys under the prefixes may have ended, and cannot be named yet.
    #[prost(bool, tag = "9")]
    pub are_prefixes_behind: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct ChangedKey {
    /// Qualified by its database.
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    /// The ops that changed it, if they are all this gateway's.
    #[prost(message, repeated, tag = "2")]
    pub own_ops: Vec<OpId>,
}
