//! Which connections get a message.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use keyspace::{Topic, TopicKind, glob_matches};
use wire::Publication;

use crate::event::ClientId;

/// The subscriptions that are in effect, as one map for each [`TopicKind`].
#[derive(Default)]
pub struct Routes([BTreeMap<Bytes, BTreeSet<ClientId>>; 3]);

impl Routes {
    pub fn add(&mut self, topic: Topic, client: ClientId) {
        self.0[topic.kind as usize].entry(topic.name).or_default().insert(client);
    }

    pub fn remove(&mut self, topic: &Topic, client: ClientId) {
        let names = &mut self.0[topic.kind as usize];
        if names.get_mut(&topic.name).is_some_and(|it| it.remove(&client) && it.is_empty()) {
            names.remove(&topic.name);
        }
    }

    /// Each group of receivers, with the pattern by which it gets the message, if any.
    pub fn of<'a>(
        &'a self,
        message: &'a Publication,
    ) -> impl Iterator<Item = (Option<&'a Bytes>, &'a BTreeSet<ClientId>)> {
        let kind = if message.is_sharded { TopicKind::ShardChannel } else { TopicKind::Channel };
        let by_name = self.0[kind as usize].get(&message.channel).map(|clients| (None, clients));
        let patterns = self.0[TopicKind::Pattern as usize].iter();
        let fitting = patterns
            .take_while(|_| !message.is_sharded)
            .filter(|(pattern, _)| glob_matches(pattern, &message.channel));
        by_name.into_iter().chain(fitting.map(|(pattern, clients)| (Some(pattern), clients)))
    }
}
