//! Closes the subscribers that would otherwise miss messages, or get them twice.

use std::time::Duration;

use cluster::{SlotSet, slot_of};
use keyspace::TopicKind;
use resp::Reply;

use super::Front;
use crate::event::{ClientId, Entrance};
use crate::node::Node;
use crate::node::notified::Takeover;
use crate::node::pubsub::{Loss, Subscriber};
use crate::node::topology::Topology;

/// ioredis's cluster client gives this name to its connections for shard channels. It subscribes at a slot's new master,
/// and relies on the old one to end the subscription there. Other clients end it themselves, or never move it.
const IOREDIS_NAME: &[u8] = b"ioredis-cluster(ssubscriber)";

/// How often those connections are compared with the advertised slots. Nodes may disagree on these for a while, and
/// ioredis then comes back at once.
const SHARD_CHANNEL_INTERVAL: Duration = Duration::from_millis(250);

const OLD_FILE: &str =
    "TRYAGAIN this node cannot get all messages, since its cluster file is out of date";

impl Front {
    /// Lets the subscribers' polls and reports go out, and wakes those who have something to write.
    #[inline]
    pub fn advance_pubsub(&mut self, now: Duration, node: &mut Node) {
        if node.pubsub.is_idle() {
            return node.notified.forget();
        }
        if node.notified.review(now, &node.server.config, &node.shards, &mut node.pubsub) {
            self.close_notified(now, Takeover::NewMaster, node);
        }
        // This comes a turn after the notification that showed it, so that those before it have been written.
        if node.pubsub.take_displacement(now) {
            self.close_notified(now, Takeover::Absence, node);
        }
        let is_patient = |id| self.clients.get(&id).is_some_and(|it| it.is_patient_subscriber());
        let losses = node.pubsub.advance(now, &mut node.shards, is_patient);
        node.pubsub.take_woken().for_each(|id| self.scheduler.wake(id));
        losses.into_iter().for_each(|(id, loss)| self.close_subscriber(now, id, loss, node));
    }

    /// Closes the cluster clients' subscribers to notifications, since another master sends some of theirs.
    pub fn close_notified(&mut self, now: Duration, takeover: Takeover, node: &mut Node) {
        // One whose first `SUBSCRIBE` still waits has chosen its masters without the new one too.
        let is_affected = |it: &Subscriber| it.has_begun() || takeover == Takeover::NewMaster;
        for id in node.pubsub.clients() {
            if self.clients.get(&id).is_some_and(|it| it.profile.entrance == Entrance::Cluster)
                && node.pubsub.subscriber(id).is_some_and(|it| is_affected(it) && it.is_notified())
            {
                self.close_subscriber(now, id, Loss::Gap, node);
            }
        }
    }

    pub fn review_cluster_subscribers(&mut self, now: Duration, node: &mut Node) {
        if now < self.next_channel_review {
            return;
        }
        self.next_channel_review = now + SHARD_CHANNEL_INTERVAL;
        let subscribers = node.pubsub.clients().into_iter();
        let profiles = subscribers.filter_map(|id| Some(&self.clients.get(&id)?.profile));
        let lettuces = profiles
            .filter(|it| it.entrance.is_cluster() && it.is_lettuce())
            .filter(|it| node.pubsub.subscriber(it.id).is_some_and(Subscriber::is_notified))
            .map(|it| it.peer.ip());
        node.server.notified_lettuces.review(SHARD_CHANNEL_INTERVAL, lettuces);
        self.review_shard_channels(now, node);
    }

    /// Closes ioredis's subscribers to shard channels that are advertised elsewhere. After a mere `sunsubscribe` it would
    /// stay deaf, if the node that it asks next has not seen the change.
    fn review_shard_channels(&mut self, now: Duration, node: &mut Node) {
        let mut advertised: [Option<Option<SlotSet>>; 2] = Default::default();
        for id in node.pubsub.clients() {
            let profile = self.clients.get(&id).map(|it| &it.profile);
            let Some(profile) = profile.filter(|it| it.name.starts_with(IOREDIS_NAME)) else {
                continue;
            };
            let own = advertised[usize::from(profile.entrance == Entrance::Marker)]
                .get_or_insert_with(|| {
                    Topology::at(profile.entrance, &node.server.config, &node.shards)
                        .map(|it| it.own_slots())
                });
            if let Some((own, subscriber)) = own.as_ref().zip(node.pubsub.subscriber(id))
                && subscriber.names(TopicKind::ShardChannel).any(|it| !own.contains(slot_of(it)))
            {
                self.close_subscriber(now, id, Loss::Gap, node);
            }
        }
    }

    /// A library sends a `SUBSCRIBE` again only if that got no reply. So an error names only an operator's mistake.
    pub(super) fn close_subscriber(
        &mut self,
        now: Duration,
        id: ClientId,
        loss: Loss,
        node: &mut Node,
    ) {
        node.pubsub.remove(id);
        self.end_redirects_to(now, id, node);
        self.with_client(id, |client| match loss {
            Loss::TooSlow => client.abort(now, node),
            Loss::OldFile if client.profile.library.is_empty() => {
                client.answer_later(now, Reply::error(OLD_FILE));
                client.dismiss(now, false)
            }
            Loss::Gap | Loss::OldFile => client.dismiss(now, false),
        });
    }
}
