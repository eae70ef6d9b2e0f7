//! The connections in `BCAST` mode, which hear of every key under their prefixes.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use keyspace::{ByPrefix, Topic, Visit};
use resp::Reply;

use crate::event::ClientId;

/// The distinct prefixes of one node. Every shard is sent all of them at each change.
const PREFIX_BYTES_MAX: usize = 128 << 10;

#[derive(Default)]
struct Member {
    prefixes: BTreeSet<Bytes>,
    /// Its `CLIENT TRACKING` is answered once the shards have this version.
    awaited: Option<u64>,
    /// It has had such an answer, and so may have cached something.
    has_begun: bool,
}

#[derive(Default)]
pub struct Broadcast {
    members: BTreeMap<ClientId, Member>,
    by_prefix: BTreeMap<Bytes, BTreeSet<ClientId>>,
    index: ByPrefix<Bytes>,
    bytes: usize,
    /// Counts the changes to the set of prefixes.
    version: u64,
    waiting: usize,
}

impl Broadcast {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn prefixes(&self) -> impl ExactSizeIterator<Item = &Bytes> {
        self.by_prefix.keys()
    }

    pub fn prefixes_of(&self, client: ClientId) -> Option<&BTreeSet<Bytes>> {
        Some(&self.members.get(&client)?.prefixes)
    }

    pub fn members_of(&self, prefix: &Bytes) -> impl Iterator<Item = ClientId> {
        self.by_prefix[prefix].iter().copied()
    }

    /// Those that may have cached something.
    pub fn begun(&self) -> impl Iterator<Item = ClientId> {
        self.members.iter().filter(|(_, member)| member.has_begun).map(|(&client, _)| client)
    }

    pub fn visit_prefixes_of(&self, key: &Bytes, mut visit: impl FnMut(&Bytes)) {
        self.index.candidates(key, |step| {
            if let Visit::Candidate(prefix, _) = step
                && key.starts_with(prefix)
            {
                visit(prefix);
            }
            true
        });
    }

    /// The client then waits until [`Broadcast::release`] names it.
    pub fn add(&mut self, client: ClientId, prefixes: &[Bytes]) -> Result<(), Reply> {
        let new = prefixes.iter().filter(|&prefix| !self.by_prefix.contains_key(prefix));
        if self.bytes + new.map(|it| Topic::bytes_with(it)).sum::<usize>() > PREFIX_BYTES_MAX {
            return Err(Reply::error("OOM this node tracks too many prefixes"));
        }
        let member = self.members.entry(client).or_default();
        for prefix in prefixes.iter().map(|prefix| Bytes::copy_from_slice(prefix)) {
            let members = self.by_prefix.entry(prefix.clone()).or_insert_with(|| {
                self.index.set(&prefix, prefix.clone(), 1);
                self.bytes += Topic::bytes_with(&prefix);
                self.version += 1;
                BTreeSet::new()
            });
            members.insert(client);
            member.prefixes.insert(prefix);
        }
        self.waiting += usize::from(member.awaited.replace(self.version).is_none());
        Ok(())
    }

    pub fn remove(&mut self, client: ClientId) {
        let Some(member) = self.members.remove(&client) else { return };
        self.waiting -= usize::from(member.awaited.is_some());
        for prefix in member.prefixes {
            let members = self.by_prefix.get_mut(&prefix).expect("it has this member");
            members.remove(&client);
            if members.is_empty() {
                self.by_prefix.remove(&prefix);
                self.index.set(&prefix, prefix.clone(), 0);
                self.bytes -= Topic::bytes_with(&prefix);
                self.version += 1;
            }
        }
    }

    pub fn has_waiters(&self) -> bool {
        self.waiting > 0
    }

    /// Ends the waits of those whose prefixes are in this version.
    pub fn release(&mut self, confirmed: u64, mut tell: impl FnMut(ClientId)) {
        for (&client, member) in &mut self.members {
            if member.awaited.take_if(|awaited| *awaited <= confirmed).is_some() {
                (member.has_begun, self.waiting) = (true, self.waiting - 1);
                tell(client);
            }
        }
    }
}
