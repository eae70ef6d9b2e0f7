//! This node's offers to send the shards' notifications to cluster clients, and what their logs have made of them.
//!
//! A shard names one sender for each notification. If that is another master though this node's offer had been
//! committed, this node is *displaced*. A listener that counts on it would miss events, so all must be disconnected.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::ShardId;
use wire::{Offer, Post, Publication, Time};

use crate::event::ClientId;

/// A master that gives up some notifications serves its listeners for this long, in which its successor's offer is committed.
const HAND_OVER: Duration = Duration::from_secs(1);

/// Which master of this region sends a keyspace notification, by the log of its key's shard.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Sender {
    /// It is another message, or its shard is below level 4.
    #[default]
    Unnamed,
    HomeOf(ShardId),
    ThisStandIn,
    OtherStandIn,
}

/// Tells an offer from those that the node has made before.
pub type Edition = u64;

/// An offer, and how far it has come.
struct Standing {
    offer: Option<Offer>,
    edition: Edition,
    is_told: bool,
    committed_at: Option<Time>,
}

/// What a node offers while it has listeners.
#[derive(Default)]
pub struct Wanted {
    pub post: Post,
    pub offers: BTreeMap<ShardId, Offer>,
    /// The shards whose home it is, and whose replicas here serve nobody. Its neighbours stand in for those, so it
    /// must not take them back yet.
    pub ailing: BTreeSet<ShardId>,
}

#[derive(Default)]
pub struct Offers {
    wanted: Wanted,
    /// The subscribers to notifications on its cluster address.
    listeners: BTreeSet<ClientId>,
    standings: BTreeMap<ShardId, Standing>,
    editions: Edition,
    is_displaced: bool,
    /// Present once the node is stopping.
    hands_over_until: Option<Duration>,
    /// Present while it hands notifications back to a home: until when, and what it offers then.
    handing_back: Option<(Duration, Wanted)>,
    /// Some notification has named its senders, so the cluster has level 4.
    has_seen_senders: bool,
}

impl Offers {
    pub fn set(&mut self, wanted: Wanted) {
        self.is_displaced |= self.handing_back.take().is_some();
        for shard in self.wanted.ailing.difference(&wanted.ailing) {
            self.standings.entry(*shard).and_modify(|it| it.is_told = false);
        }
        self.wanted = wanted;
        self.revise();
    }

    /// As [`Offers::set`], when a home has returned. It counts as displaced once the shards have stopped naming it.
    pub fn hand_back(&mut self, now: Duration, wanted: Wanted) {
        if self.has_seen_senders {
            let until = self.handing_back.take().map_or(now + HAND_OVER, |it| it.0);
            self.handing_back = Some((until, wanted));
        } else {
            self.set(wanted);
            self.is_displaced = true;
        }
    }

    pub fn note_client(&mut self, client: ClientId, is_listener: bool) {
        let had_none = self.listeners.is_empty();
        // A first listener has counted on nothing so far.
        if had_none && is_listener {
            self.take_displacement(Duration::MAX);
        }
        _ = if is_listener {
            self.listeners.insert(client)
        } else {
            self.listeners.remove(&client)
        };
        if had_none != self.listeners.is_empty() {
            self.revise();
        }
    }

    /// The node is stopping, so it takes nothing back from its stand-ins any more.
    pub fn hand_over(&mut self, now: Duration) {
        self.hands_over_until.get_or_insert(now + HAND_OVER);
        self.revise();
    }

    /// Until when a stopping node must keep this connection, if it is a listener.
    pub fn keeps_until(&self, client: ClientId) -> Option<Duration> {
        self.hands_over_until.filter(|_| self.listeners.contains(&client))
    }

    /// Whether the shard needs a report now.
    pub fn is_untold(&self, shard: ShardId) -> bool {
        self.standings.get(&shard).is_some_and(|it| !it.is_told)
    }

    /// The offer for a report that is being sent.
    pub fn tell(&mut self, shard: ShardId) -> Option<(Offer, Edition)> {
        let standing = self.standings.get_mut(&shard)?;
        standing.is_told = true;
        let offer = standing.offer.clone().filter(|_| !self.wanted.ailing.contains(&shard))?;
        Some((offer, standing.edition))
    }

    pub fn note_commit(&mut self, shard: ShardId, edition: Edition, time: Time) {
        if let Some(standing) = self.standings.get_mut(&shard).filter(|it| it.edition == edition) {
            standing.committed_at.get_or_insert(time);
        }
    }

    /// Also notes if this node has been displaced.
    pub fn sender_of(&mut self, origin: ShardId, message: &Publication) -> Sender {
        let Some(senders) = &message.senders else { return Sender::Unnamed };
        self.has_seen_senders = true;
        let post = &self.wanted.post;
        let lender = senders.lender.map(|it| (ShardId(it.shard as usize), it.since));
        let (shard, named_at) = lender.unwrap_or((origin, message.time));
        let sender = match senders.stand_ins.iter().find(|it| it.region == post.region) {
            None => Sender::HomeOf(shard),
            Some(it) if it == post => return Sender::ThisStandIn,
            Some(_) => Sender::OtherStandIn,
        };
        if let Some(Standing { offer: Some(offer), committed_at: Some(since), .. }) =
            self.standings.get(&shard)
            && *since < named_at
            && (sender == Sender::OtherStandIn || !offer.is_from_home())
            && let Some((_, key)) = keyspace::notified_key(&message.channel, &message.payload)
        {
            self.is_displaced |= offer.covers(cluster::slot_of(key));
        }
        sender
    }

    /// Whether it has been displaced since the last call. If so, it makes its offers anew.
    pub fn take_displacement(&mut self, now: Duration) -> bool {
        if let Some((_, wanted)) = self.handing_back.take_if(|it| self.is_displaced || now >= it.0)
        {
            self.set(wanted);
            self.is_displaced = true;
        }
        let is_displaced = std::mem::take(&mut self.is_displaced);
        if is_displaced {
            self.standings.values_mut().for_each(|it| it.offer = None);
            self.revise();
        }
        is_displaced
    }

    fn revise(&mut self) {
        self.editions += 1;
        for shard in
            BTreeSet::from_iter(self.wanted.offers.keys().chain(self.standings.keys()).copied())
        {
            let offer = self.wanted.offers.get(&shard).filter(|_| !self.listeners.is_empty());
            let offer =
                offer.filter(|it| !it.is_from_home() || self.hands_over_until.is_none()).cloned();
            if offer.as_ref() != self.standings.get(&shard).and_then(|it| it.offer.as_ref()) {
                let edition = self.editions;
                let standing = Standing { offer, edition, is_told: false, committed_at: None };
                self.standings.insert(shard, standing);
            }
        }
    }
}
