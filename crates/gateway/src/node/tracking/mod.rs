//! `CLIENT TRACKING`: which clients must hear when a key changes. See docs/internals/tracking.md.
//!
//! A key is registered when the reply that shows it is written, so no invalidation can pass that reply. It is registered
//! with the replica that takes this node's writes, which then tells of a change ahead of the write's own outcome.
//! When that replica is no longer the one, all that was registered with it is invalidated.
//!
//! ```text
//! table      the keys that clients have read
//! broadcast  the prefixes of those in `BCAST` mode
//! ```

mod broadcast;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Database, ShardId};
use resp::Reply;
use smallvec::smallvec;
use wire::{CachedKey, ChangedKey, Invalidations, KeyId, Prefixes, Request, Time, Track, key_id};

use crate::config::Rule;
use crate::event::{ClientId, ReplicaId};
use crate::shards::{Shards, Ticket};
use broadcast::Broadcast;
use table::{Entry, Table};

/// If a shard had more keys than this when its replica was lost, clients forget everything. To name them would stall the node.
const NAMED_KEYS_MAX: usize = 1 << 15;

/// The shards' stamps for one `FLUSHALL` differ by no more nanoseconds than this.
const FLUSH_SPREAD: u64 = 1000;

/// What a connection that tracks must be told. Keys are qualified by their databases.
pub enum Push {
    Key(Bytes),
    /// The changed keys under one of its prefixes.
    Keys(Arc<[Bytes]>),
    Everything,
    /// The shards follow its prefixes, so its `CLIENT TRACKING` can be answered.
    Begun,
}

#[derive(Clone, Copy)]
pub struct Wishes {
    pub no_loop: bool,
    /// Its library ignores [`Push::Everything`], so it is also told each key that it has read.
    pub needs_names: bool,
}

/// This node's standing with one shard.
struct Registration {
    replica: ReplicaId,
    /// What the replica has yet to be sent.
    unsent: Track,
    /// The version of the prefixes that it has been sent, and the last that it has confirmed.
    sent_version: u64,
    confirmed_version: u64,
}

#[derive(Default)]
pub struct Tracking {
    /// The connections that track.
    clients: BTreeMap<ClientId, Wishes>,
    table: Table,
    broadcast: Broadcast,
    registrations: BTreeMap<ShardId, Registration>,
    last_registration: u64,
    /// The shards whose keys were read while no replica could follow them. A library may cache such a reply after it has
    /// handled the invalidation behind it. So they stay in the table, and are invalidated again when a replica is back.
    unfollowed: BTreeSet<ShardId>,
    /// The shards that have something unsent.
    due: BTreeSet<ShardId>,
    /// The version of the prefixes at the last [`Tracking::flush`].
    flushed_version: u64,
    /// The latest stamp in any news. A copy that is older may have missed a broadcast.
    last_news: Time,
    last_flush: Time,
    pushes: Vec<(ClientId, Push)>,
}

impl Tracking {
    /// It has nothing to do, and need not be called.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.clients.is_empty() && self.registrations.is_empty() && self.pushes.is_empty()
    }

    /// How many connections track, and how many keys and prefixes they have.
    pub fn counts(&self) -> [usize; 3] {
        [self.clients.len(), self.table.len(), self.broadcast.prefixes().len()]
    }

    pub fn clients(&self) -> impl Iterator<Item = ClientId> {
        self.clients.keys().copied()
    }

    pub fn prefixes_of(&self, client: ClientId) -> impl Iterator<Item = &Bytes> {
        self.broadcast.prefixes_of(client).into_iter().flatten()
    }

    /// Turns tracking on, or changes it. With any prefixes, the client must wait for [`Push::Begun`].
    pub fn add(
        &mut self,
        client: ClientId,
        wishes: Wishes,
        prefixes: &[Bytes],
    ) -> Result<(), Reply> {
        if !prefixes.is_empty() {
            self.broadcast.add(client, prefixes)?;
        }
        self.clients.insert(client, wishes);
        Ok(())
    }

    #[inline]
    pub fn remove(&mut self, client: ClientId) {
        if self.clients.remove(&client).is_some() {
            self.broadcast.remove(client);
        }
    }

    /// The client's output has just got a reply that shows these keys, with every change up to `as_of`.
    pub fn note_read(
        &mut self,
        client: ClientId,
        keys: Vec<Bytes>,
        as_of: Time,
        shards: &mut Shards,
    ) {
        for key in keys {
            if let Some(prefixes) = self.broadcast.prefixes_of(client)
                && !self.needs_names(client)
            {
                let name = Database::of_qualified(&key).1;
                let may_be_passed = as_of < self.last_news && Rule::PassedReadsAreTracked.is_kept();
                if !may_be_passed || !prefixes.iter().any(|prefix| name.starts_with(prefix)) {
                    continue;
                }
            }
            self.track(client, key, as_of, shards);
        }
    }

    pub fn handle(&mut self, shard: ShardId, news: Invalidations, shards: &mut Shards) {
        let registration = self.registrations.get_mut(&shard);
        let Some(registration) =
            registration.filter(|it| it.unsent.registration == news.registration)
        else {
            return;
        };
        self.last_news = self.last_news.max(news.stamp);
        // A read that follows an invalidation sees the change, whatever the clocks do.
        shards.raise_floor(news.stamp);
        if let Some(version) = news.prefixes
            && std::mem::replace(&mut registration.confirmed_version, version) == 0
        {
            self.note_missed_broadcasts();
        }
        if news.are_prefixes_behind || news.have_slots_moved && !self.hears_every_shard(shards) {
            self.note_missed_broadcasts();
        }
        news.lost.into_iter().for_each(|id| self.invalidate(id));
        self.follow_changes(shard, news.changed, news.stamp, shards);
        if news.is_flush && news.stamp.nanos().abs_diff(self.last_flush.nanos()) > FLUSH_SPREAD {
            self.last_flush = news.stamp;
            self.forget_everything();
        } else if news.is_flush {
            // Clients have had this flush from another shard, and have read little since.
            self.invalidate_shard(shard, shards);
        }
        if news.is_over {
            self.lose(shard, shards);
        }
    }

    /// This node's requests across shards have been decided. Their clients are answered a commit before the holders know.
    pub fn note_decided(&mut self, verdicts: &[wire::holds::Verdict]) {
        for fate in verdicts.iter().flat_map(|it| &it.keys).filter(|it| it.value.is_some()) {
            let id = key_id(&Database::ZERO.qualify(&fate.key));
            self.invalidate(id);
        }
    }

    /// The same for requests that have committed in all their slots at once.
    pub fn note_committed(&mut self, endings: &[crate::shards::Ending]) {
        for key in endings.iter().flat_map(|it| &it.keys) {
            self.invalidate(key_id(&Database::ZERO.qualify(key)));
        }
    }

    /// A link has opened, so its replica knows of no registration.
    pub fn note_link_up(&mut self, replica: ReplicaId, shards: &mut Shards) {
        if self.registrations.get(&replica.shard).is_some_and(|it| it.replica == replica) {
            self.lose(replica.shard, shards);
        }
    }

    /// Call it whenever a shard has been steered.
    pub fn review(&mut self, now: Duration, shard: ShardId, shards: &mut Shards) {
        let writer = shards.get(shard).writer();
        if self.registrations.get(&shard).is_some_and(|it| Some(it.replica) != writer) {
            self.lose(shard, shards);
        }
        if writer.is_some() && self.unfollowed.remove(&shard) {
            self.invalidate_shard(shard, shards);
        }
        if !self.broadcast.is_empty()
            && !self.registrations.contains_key(&shard)
            && shards.map().shard_list().contains(&shard)
            && self.unsent(shard, shards).is_none()
        {
            shards.get_mut(shard).note_demand(now);
        }
    }

    /// Sends what the turn has gathered.
    pub fn flush(&mut self, now: Duration, shards: &mut Shards) {
        if self.clients.is_empty() {
            self.table = Table::default();
            shards.ids().for_each(|shard| self.end_registration(shard, shards));
        }
        let version = self.broadcast.version();
        if std::mem::replace(&mut self.flushed_version, version) != version {
            shards.ids().for_each(|shard| self.review(now, shard, shards));
            self.due.extend(self.registrations.keys());
        }
        for shard in std::mem::take(&mut self.due) {
            let Some(it) = self.registrations.get_mut(&shard) else { continue };
            let next = Track { registration: it.unsent.registration, ..Track::default() };
            let mut track = std::mem::replace(&mut it.unsent, next);
            if std::mem::replace(&mut it.sent_version, version) != version {
                let all = self.broadcast.prefixes().cloned().collect();
                track.prefixes = Some(Prefixes { version, all });
            }
            shards.send(it.replica, Request::Track(Box::new(track)));
        }
        if self.broadcast.has_waiters() {
            // Nobody waits for a shard that is out of reach. When it is back, they are told to forget everything.
            let confirmed = self.registrations.values().map(|it| it.confirmed_version).min();
            let tell = |client| self.pushes.push((client, Push::Begun));
            self.broadcast.release(confirmed.unwrap_or(version), tell);
        }
    }

    pub fn take_pushes(&mut self) -> Vec<(ClientId, Push)> {
        std::mem::take(&mut self.pushes)
    }

    fn track(&mut self, client: ClientId, key: Bytes, as_of: Time, shards: &mut Shards) {
        let id = key_id(&key);
        let is_followed = |shard| !self.unfollowed.contains(&shard);
        if self.table.join(id, &key, as_of, client).is_some_and(is_followed) {
            return;
        }
        let shard = shards.map().owner(cluster::slot_of_qualified(&key));
        let mut entry = Entry { key: key.clone(), shard, as_of, readers: smallvec![] };
        match self.table.remove(id) {
            // This copy is older than the others, so the shard must look further back.
            Some(known) if known.key == key => entry.readers = known.readers,
            Some(other) => self.tell_readers(other),
            None => {}
        }
        self.table.insert(id, entry);
        self.table.join(id, &key, as_of, client);
        match self.unsent(shard, shards) {
            Some(unsent) => unsent.keys.push(CachedKey { key, as_of }),
            None => {
                self.unfollowed.insert(shard);
                self.pushes.push((client, Push::Key(key)));
            }
        }
        while let Some((id, entry)) = self.table.remove_excess() {
            self.unsent(entry.shard, shards).into_iter().for_each(|it| it.dropped.push(id));
            self.tell_readers(entry);
        }
    }

    /// The next message for a shard. Absent while no replica takes this node's writes.
    fn unsent(&mut self, shard: ShardId, shards: &mut Shards) -> Option<&mut Track> {
        if !self.registrations.contains_key(&shard) {
            self.register(shards.get(shard).writer()?, shards);
        }
        self.due.insert(shard);
        self.registrations.get_mut(&shard).map(|it| &mut it.unsent)
    }

    fn register(&mut self, replica: ReplicaId, shards: &mut Shards) {
        self.last_registration += 1;
        let (registration, session) = (self.last_registration, shards.session());
        let unsent = Track { registration, session, ..Track::default() };
        let new = Registration { replica, unsent, sent_version: 0, confirmed_version: 0 };
        self.registrations.insert(replica.shard, new);
        shards.get_mut(replica.shard).set_tracked(true);
    }

    fn follow_changes(
        &mut self,
        shard: ShardId,
        changed: Vec<ChangedKey>,
        stamp: Time,
        shards: &mut Shards,
    ) {
        let mut by_prefix: BTreeMap<Bytes, Vec<(Bytes, Option<ClientId>)>> = BTreeMap::new();
        for ChangedKey { key, own_ops } in changed {
            let mut authors = own_ops.iter().map(|&op| match shards.get(shard).ticket_of(op) {
                Some(Ticket::Command { client, .. }) => Some(client),
                _ => None,
            });
            let author =
                authors.next().flatten().filter(|&first| authors.all(|it| it == Some(first)));
            let spared =
                author.filter(|client| self.clients.get(client).is_some_and(|it| it.no_loop));
            if let Some(mut entry) = self.table.remove(key_id(&key)) {
                let place = spared.and_then(|it| entry.readers.binary_search(&it).ok());
                // It may have cached what it wrote, so unlike in Redis it is told of the next change.
                if let Some(place) = place.filter(|_| entry.key == key) {
                    self.track(entry.readers.remove(place), entry.key.clone(), stamp, shards);
                }
                self.tell_readers(entry);
            }
            let name = key.slice_ref(Database::of_qualified(&key).1);
            self.broadcast.visit_prefixes_of(&name, |prefix| {
                by_prefix.entry(prefix.clone()).or_default().push((key.clone(), spared));
            });
        }
        for (prefix, keys) in by_prefix {
            let keys_for = |client| -> Arc<[Bytes]> {
                let wanted =
                    keys.iter().filter(|(_, spared)| spared.is_none() || *spared != client);
                wanted.map(|(key, _)| key.clone()).collect()
            };
            let (all, spared) =
                (keys_for(None), BTreeSet::from_iter(keys.iter().flat_map(|it| it.1)));
            for client in self.broadcast.members_of(&prefix) {
                let keys =
                    if spared.contains(&client) { keys_for(Some(client)) } else { all.clone() };
                self.pushes.extend((!keys.is_empty()).then_some((client, Push::Keys(keys))));
            }
        }
    }

    fn hears_every_shard(&self, shards: &Shards) -> bool {
        let is_heard = |it| self.registrations.get(&it).is_some_and(|it| it.confirmed_version > 0);
        shards.owners().knows_every_owner() && shards.map().shards().all(is_heard)
    }

    /// The shard's replica may no longer tell of every change.
    fn lose(&mut self, shard: ShardId, shards: &mut Shards) {
        self.end_registration(shard, shards);
        if Rule::LostReplicasInvalidate.is_kept() {
            self.invalidate_shard(shard, shards);
            self.note_missed_broadcasts();
        }
    }

    fn end_registration(&mut self, shard: ShardId, shards: &mut Shards) {
        if let Some(Registration { replica, .. }) = self.registrations.remove(&shard) {
            shards.get_mut(shard).set_tracked(false);
            shards.send(replica, Request::Track(Box::default()));
        }
    }

    fn invalidate_shard(&mut self, shard: ShardId, shards: &Shards) {
        let slots = shards.owners().ever_owned(shard);
        let ids = Vec::from_iter(self.table.registered_at(shard, &slots).take(NAMED_KEYS_MAX + 1));
        if ids.len() > NAMED_KEYS_MAX {
            return self.forget_everything();
        }
        ids.into_iter().for_each(|id| self.invalidate(id));
    }

    /// The replicas are not told. They drop each key at its next change, or when they need the room.
    fn forget_everything(&mut self) {
        let table = std::mem::take(&mut self.table);
        if self.clients.values().any(|it| it.needs_names) {
            for mut entry in table.into_entries() {
                entry.readers.retain(|&mut it| self.needs_names(it));
                self.tell_readers(entry);
            }
        }
        self.pushes.extend(self.clients.keys().map(|&client| (client, Push::Everything)));
    }

    fn needs_names(&self, client: ClientId) -> bool {
        self.clients.get(&client).is_some_and(|it| it.needs_names)
    }

    fn note_missed_broadcasts(&mut self) {
        self.pushes.extend(self.broadcast.begun().map(|client| (client, Push::Everything)));
    }

    fn invalidate(&mut self, id: KeyId) {
        self.table.remove(id).into_iter().for_each(|entry| self.tell_readers(entry));
    }

    fn tell_readers(&mut self, Entry { key, readers, .. }: Entry) {
        let tracking = readers.into_iter().filter(|client| self.clients.contains_key(client));
        self.pushes.extend(tracking.map(|client| (client, Push::Key(key.clone()))));
    }
}
