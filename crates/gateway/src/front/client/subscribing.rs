//! A client's part as a subscriber: its messages and confirmations, and its end if it would miss some.

use std::time::Duration;

use super::Client;
use crate::event::Entrance;
use crate::front::connection::Hearing;
use crate::node::Node;
use crate::node::pubsub::{Delivery, PubSub};

impl Client {
    /// Whether its first `SUBSCRIBE` waits out any outage. A library may give up for good if that fails as it reconnects.
    pub fn is_patient_subscriber(&self) -> bool {
        self.is_open() && (self.pipeline.holds_writes() || !self.profile.library.is_empty())
    }

    /// It has been denied a message, and must be closed.
    pub fn has_missed_message(&self) -> bool {
        self.hearing == Hearing::OutOfOrder && self.takes_pushes()
    }

    /// Gives a subscriber its next notices, if the socket has taken the last. Returns whether it must
    /// then be served.
    #[inline]
    pub fn refill(&mut self, now: Duration, node: &mut Node) -> bool {
        if !self.is_subscriber {
            return false;
        }
        let (unconfirmed, mut due) = (self.unconfirmed(&node.pubsub), Duration::MAX);
        let were_all_withheld = self.write_notices(now, node, &mut due) && self.output.is_empty();
        were_all_withheld
            || self.has_missed_message()
            || due < Duration::MAX
            || self.unconfirmed(&node.pubsub) < unconfirmed
    }

    /// How many replies it is owed as a subscriber.
    #[inline]
    pub(super) fn unconfirmed(&self, pubsub: &PubSub) -> usize {
        let subscriber = self.is_subscriber.then(|| pubsub.subscriber(self.profile.id)).flatten();
        subscriber.map_or(0, |subscriber| subscriber.unanswered())
    }

    /// Takes its next messages and confirmations, and sets when more are `due`. Returns whether
    /// there were any.
    pub(super) fn write_notices(
        &mut self,
        now: Duration,
        node: &mut Node,
        due: &mut Duration,
    ) -> bool {
        if self.output.written() < self.notices_end || !self.takes_pushes() {
            return false;
        }
        let (protocol, mut has_taken) = (self.profile.protocol, false);
        *due = node.pubsub.take_notices(now, self.profile.id, |delivery| {
            has_taken = true;
            match delivery {
                _ if self.hearing == Hearing::OutOfOrder => {}
                Delivery::Reply(reply) => self.output.push_reply(reply, protocol),
                Delivery::Confirmation(array) => self.output.push_notice(array, protocol),
                Delivery::Message { words, payload, origin } => {
                    let message = (*words.last().expect("that is its channel"), &payload[..]);
                    let (notified, owners) = (&node.notified, node.shards.owners());
                    let is_own = |key: &[u8]| match self.profile.entrance {
                        Entrance::Plain => true,
                        Entrance::Cluster => notified.contains(key, origin, owners),
                        Entrance::Marker => {
                            !notified.contains(key, origin, owners)
                                && notified.sender(key, origin, owners).is_some_and(|it| {
                                    node.absences.was_missing(it, self.first_spell)
                                })
                        }
                    };
                    if self.hearing.admits(message, origin, &self.profile, is_own) {
                        node.shards.show(|view| self.pipeline.raise_floor(origin.time, view));
                        self.output.push_message(words, payload, protocol);
                    }
                }
            }
        });
        if has_taken {
            self.notices_end = self.output.written() + self.output.len() as u64;
        }
        has_taken
    }

    pub(super) fn review_subscriptions(&mut self, now: Duration, node: &mut Node) {
        if !self.takes_pushes() {
            node.pubsub.remove(self.profile.id);
        }
        self.is_subscriber = node.pubsub.subscriber(self.profile.id).is_some();
        if self.is_subscriber && self.profile.entrance == Entrance::Cluster {
            node.notified.begin(now, &node.server.config, &node.shards, &mut node.pubsub);
            node.pubsub.review_listener(self.profile.id);
        }
        node.pubsub.report(now, &mut node.shards);
    }
}
