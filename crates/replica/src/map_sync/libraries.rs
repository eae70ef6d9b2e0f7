//! Brings a shard's libraries of functions up to date, if it has missed a change or has been restored.
//!
//! Each exchange of maps carries a digest of its sender's libraries. A replica goes on asking the shards whose
//! digests differ from its own, fetches the libraries of one of them at a time, and puts those in its log.

use std::collections::BTreeMap;

use cluster::ShardId;
use keyspace::Level;
use prost::Message;
use wire::{Malformed, MapExchange};

use crate::state::{SavedLibraries, State};

#[derive(Default)]
pub struct LibrarySync {
    others: BTreeMap<ShardId, Other>,
    /// Counts the requests for libraries.
    requests: u64,
    pub fetched: Option<SavedLibraries>,
}

#[derive(Clone, Copy, Default)]
struct Other {
    digest: u64,
    /// This shard's digest when that was heard.
    compared_with: u64,
    last_request: u64,
}

impl LibrarySync {
    pub fn hear(&mut self, exchange: &MapExchange, state: &State) -> Result<(), Malformed> {
        let sender = if exchange.is_answer { exchange.asked } else { exchange.asker };
        let other = self.others.entry(ShardId(sender as usize)).or_default();
        (other.digest, other.compared_with) =
            (exchange.library_digest, state.tables.libraries.digest());
        if let Some(bytes) = &exchange.libraries {
            self.fetched = Some(SavedLibraries::decode(bytes.clone())?);
        }
        Ok(())
    }

    pub fn may_differ(&self, shard: ShardId, state: &State) -> bool {
        self.others.get(&shard).map_or(0, |it| it.digest) != state.tables.libraries.digest()
            && state.level().reaches(Level::THIRD)
    }

    /// Which of the shards that are about to be asked is to send its libraries. They take turns.
    ///
    /// One that was last heard before this shard's own change has probably made that too, and is only asked for its digest.
    pub fn choose_source(&mut self, asked: &[ShardId], state: &State) -> Option<ShardId> {
        let own = state.tables.libraries.digest();
        let sources = asked.iter().filter(|shard| {
            self.others.get(shard).is_none_or(|it| it.digest != own && it.compared_with == own)
                && state.level().reaches(Level::THIRD)
        });
        let source = *sources.min_by_key(|it| self.others.get(it).map(|it| it.last_request))?;
        self.requests += 1;
        self.others.entry(source).or_default().last_request = self.requests;
        Some(source)
    }
}

/// An answer to this question, as far as libraries are concerned.
pub fn answer(question: &MapExchange, state: &State) -> MapExchange {
    let own = &state.tables.libraries;
    let is_wanted = question.wants_libraries && question.library_digest != own.digest();
    let libraries = is_wanted.then(|| own.save()).flatten().map(|it| it.encode_to_vec().into());
    MapExchange { library_digest: own.digest(), libraries, ..question.clone() }
}
