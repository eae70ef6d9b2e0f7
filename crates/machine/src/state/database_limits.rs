//! The hard limits of the databases that have a memory cap. They count from level 4.
//!
//! Gateways refuse writes at the cap, but they learn of that a commit late, and a short command can add megabytes. So
//! a database that is above its hard limit is treated like a full shard, except that it holds up no other database.

use cluster::{DATABASES, Database};
use level::Level;
use prost::Message;
use wire::Op;

use super::State;
use super::execute::{Decoded, books_job, grows, needs_room};

/// Each envelope carries its author's, so that all replicas use the same ones.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct DatabaseLimit {
    #[prost(uint32, tag = "1")]
    pub database: u32,
    /// The size above which its ops that add data are void.
    #[prost(uint64, tag = "2")]
    pub limit: u64,
    /// The envelope's victims in this database go for as long as it is larger than this.
    #[prost(uint64, tag = "3")]
    pub mark: u64,
    /// As [`super::Eviction::makes_room`].
    #[prost(bool, tag = "4")]
    pub makes_room: bool,
}

/// Those of the envelope that is being applied, by database. It is empty if there are none.
#[derive(Default)]
pub struct DatabaseLimits(Vec<Option<DatabaseLimit>>);

impl DatabaseLimits {
    pub fn set(&mut self, limits: &[DatabaseLimit], level: Level) {
        self.0.clear();
        if !limits.is_empty() && level.reaches(Level::FOURTH) {
            let of = |database| limits.iter().copied().find(|it| it.database as usize == database);
            self.0.extend((0..DATABASES).map(of));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    fn of(&self, database: Database) -> Option<&DatabaseLimit> {
        self.0.get(usize::from(database.number()))?.as_ref()
    }
}

impl State {
    /// The bytes by which the database is below its hard limit. Absent if it is above.
    #[inline]
    pub(super) fn free_bytes_of(&self, database: Database) -> Option<usize> {
        let Some(it) = self.database_limits.of(database) else { return Some(usize::MAX) };
        (it.limit as usize).checked_sub(self.keyspace.database_bytes(database))
    }

    #[inline]
    pub(super) fn is_database_full(&self, database: Database) -> bool {
        self.free_bytes_of(database).is_none()
    }

    /// Whether the shard is full, or else the one database whose requests span shards.
    pub(super) fn is_full_across(&self) -> bool {
        self.is_full() || self.is_database_full(Database::ZERO)
    }

    /// The bytes that an op may add to its database. Only the commands of clients are limited. A request across shards
    /// stores its guests here for a moment, so its holders decide instead.
    #[inline]
    pub(super) fn room_in_database(&self, database: Database, op: &Op, op_bytes: usize) -> usize {
        if self.database_limits.is_empty() || op.commands().is_empty() || self.visit.is_some() {
            return usize::MAX;
        }
        match self.free_bytes_of(database) {
            Some(free) => free.saturating_add(self.limits().overshoot() + op_bytes),
            None => self.limits().room_when_full(),
        }
    }

    /// Whether the op is put off because its database is full. Its gateway then refuses it, or sends it again once
    /// cache keys have made room.
    #[inline]
    pub(super) fn awaits_room_in_database(&self, encoded: &[u8], op: &Decoded) -> bool {
        if self.database_limits.is_empty() {
            return false;
        }
        let (database, level) = (Op::database_of(encoded), self.level());
        let makes_room = self.database_limits.of(database).is_some_and(|it| it.makes_room);
        self.is_database_full(database)
            && (grows(level, op) && !books_job(level, op) || makes_room && needs_room(level, op))
            && !self.admits_only_repeat(encoded)
    }

    /// Whether the database's own cap calls for eviction.
    pub(super) fn is_above_own_mark(&self, database: Database) -> bool {
        let bytes = self.keyspace.database_bytes(database) as u64;
        self.database_limits.of(database).is_some_and(|it| bytes > it.mark)
    }
}
