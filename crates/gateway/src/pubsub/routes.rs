//! Which subscribers get a message, or may if their patterns fit it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use keyspace::{ByPrefix, Topic, TopicKind, Visit};
use wire::Publication;

use super::subscriber::SubscriberId;

/// The subscriptions that are in effect. Those of a subscriber that has gone may linger a little.
#[derive(Default)]
pub struct Routes {
    channels: BTreeMap<Bytes, BTreeSet<SubscriberId>>,
    shard_channels: BTreeMap<Bytes, BTreeSet<SubscriberId>>,
    /// How many patterns each subscriber has with each prefix.
    patterns: ByPrefix<SubscriberId>,
}

impl Routes {
    pub fn add(&mut self, topic: &Topic, id: SubscriberId) {
        match self.by_name(topic.kind) {
            Some(names) => _ = names.entry(topic.name.clone()).or_default().insert(id),
            None => self.patterns.set(&topic.name, id, self.patterns.get(&topic.name, id) + 1),
        }
    }

    /// For a subscriber that has gone, it does no harm to name a subscription that never began.
    pub fn remove(&mut self, topic: &Topic, id: SubscriberId) {
        let Some(names) = self.by_name(topic.kind) else {
            let count = self.patterns.get(&topic.name, id).saturating_sub(1);
            return self.patterns.set(&topic.name, id, count);
        };
        if names.get_mut(&topic.name).is_some_and(|it| it.remove(&id) && it.is_empty()) {
            names.remove(&topic.name);
        }
    }

    /// Those that have subscribed to the message's channel by name.
    pub fn receivers(&self, message: &Publication) -> impl Iterator<Item = SubscriberId> {
        let names = if message.is_sharded { &self.shard_channels } else { &self.channels };
        names.get(&message.channel).into_iter().flatten().copied()
    }

    /// Those that have a pattern which may fit, each once, and the steps that it took to find them.
    pub fn candidates(&self, message: &Publication) -> (Vec<SubscriberId>, usize) {
        let (mut found, mut steps) = (Vec::new(), 0);
        if !message.is_sharded {
            self.patterns.candidates(&message.channel, |visit| {
                steps += 1;
                if let Visit::Candidate(&id, _) = visit {
                    found.push(id);
                }
                true
            });
        }
        found.sort();
        found.dedup();
        (found, steps)
    }

    fn by_name(&mut self, kind: TopicKind) -> Option<&mut BTreeMap<Bytes, BTreeSet<SubscriberId>>> {
        match kind {
            TopicKind::Channel => Some(&mut self.channels),
            TopicKind::ShardChannel => Some(&mut self.shard_channels),
            TopicKind::Pattern => None,
        }
    }
}
