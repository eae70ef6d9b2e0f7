//! What a connection has asked of `CLIENT TRACKING`, and which of its unanswered commands show keys that it may cache.

use std::collections::VecDeque;

use bytes::Bytes;
use cluster::Database;
use keyspace::{Access, Group};

use crate::event::ClientId;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum TrackingMode {
    #[default]
    EveryRead,
    OptIn,
    OptOut,
    Broadcast,
}

/// How far a `CLIENT TRACKING` with `BCAST` has come. It is deferred until the shards follow its prefixes.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Enrolment {
    #[default]
    None,
    Pending,
    Done,
}

#[derive(Default)]
pub struct Tracker {
    pub mode: TrackingMode,
    pub no_loop: bool,
    /// The connection that gets its invalidations.
    pub redirect: Option<ClientId>,
    pub is_redirect_broken: bool,
    pub enrolment: Enrolment,
    /// `CLIENT CACHING` has made an exception of the next command or transaction.
    pub has_exception: bool,
    /// Whether the current one is tracked, and the keys that it reads, qualified by their database.
    is_tracked: bool,
    keys: Vec<Bytes>,
    key_bytes: usize,
    /// The same for the commands that have been sent, by their numbers in the pipeline.
    unanswered: VecDeque<(u64, Vec<Bytes>)>,
}

impl Tracker {
    /// Call it for each command that is not within a transaction.
    pub fn begin_request(&mut self, name: &[u8]) {
        if !name.eq_ignore_ascii_case(b"client") {
            let is_exception = std::mem::take(&mut self.has_exception);
            self.is_tracked = (self.mode == TrackingMode::OptIn) == is_exception;
        }
    }

    /// Call it when a request ends without being sent.
    pub fn drop_request(&mut self) {
        (self.keys, self.key_bytes) = (Vec::new(), 0);
    }

    /// The memory that it holds for an open transaction.
    pub fn bytes(&self) -> usize {
        self.key_bytes + self.keys.len() * size_of::<Bytes>()
    }

    /// Whether `CLIENT CACHING YES` came just before the current command or transaction.
    pub fn asks_to_cache(&self) -> bool {
        self.mode == TrackingMode::OptIn && self.is_tracked
    }

    /// A script counts as reading the keys that it declares.
    pub fn note_command(
        &mut self,
        database: Database,
        command: &keyspace::Command,
        args: &[Bytes],
    ) {
        if self.is_tracked && (command.access == Access::Read || command.group == Group::Scripting)
        {
            for key in command.keys(args) {
                self.keys.push(database.qualify(key).into_owned().into());
                self.key_bytes += key.len();
            }
        }
    }

    /// The current request is about to be sent, with this number unless it is answered at once.
    pub fn note_sent(&mut self, number: u64) {
        if !self.keys.is_empty() {
            self.unanswered.push_back((number, std::mem::take(&mut self.keys)));
            self.key_bytes = 0;
        }
    }

    /// The keys of the command with this number. Call it for every command that leaves the pipeline.
    pub fn take_keys(&mut self, number: u64) -> Option<Vec<Bytes>> {
        Some(self.unanswered.pop_front_if(|(first, _)| *first <= number)?.1)
    }
}
