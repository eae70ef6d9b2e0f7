//! How many subscribers each channel and pattern has, as the nodes have reported them.
//!
//! Every shard keeps all of it, since a `PUBLISH` can run in any. It supplies the numbers in
//! replies, and spares a node the messages that it has no use for. Where it would take too much
//! memory or time, it counts too few, and spares nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use level::Limits;
use level::fixed::size;
use timestamp::Time;

use crate::by_prefix::{ByPrefix, Visit};

/// The three ways to subscribe. Each has names of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TopicKind {
    Channel,
    Pattern,
    ShardChannel,
}

impl TopicKind {
    pub const ALL: [TopicKind; 3] = [Self::Channel, Self::Pattern, Self::ShardChannel];
}

/// What one subscription names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Topic {
    pub kind: TopicKind,
    pub name: Bytes,
}

impl Topic {
    pub fn bytes(&self) -> usize {
        Topic::bytes_with(&self.name)
    }

    pub fn bytes_with(name: &[u8]) -> usize {
        size::TOPIC + name.len()
    }
}

/// A message that a command has published.
#[derive(Clone, Debug, PartialEq)]
pub struct Published {
    pub is_sharded: bool,
    pub channel: Bytes,
    pub payload: Bytes,
}

/// One node's subscribers.
#[derive(Clone, Default)]
pub struct Listener {
    /// They are forgotten at this time, unless the node reports again.
    until: Time,
    /// Some of its topics were left out for lack of room.
    is_partial: bool,
    channels: OrdMap<Bytes, u32>,
    shard_channels: OrdMap<Bytes, u32>,
    patterns: ByPrefix<Bytes>,
    bytes: usize,
}

impl Listener {
    pub fn restore(
        until: Time,
        is_partial: bool,
        counts: impl Iterator<Item = (Topic, u32)>,
    ) -> Listener {
        let mut listener = Listener { until, is_partial, ..Listener::default() };
        counts.for_each(|(topic, count)| listener.set(&topic, count));
        listener
    }

    pub fn until(&self) -> Time {
        self.until
    }

    pub fn is_partial(&self) -> bool {
        self.is_partial
    }

    pub fn counts(&self, kind: TopicKind) -> Box<dyn Iterator<Item = (&Bytes, u32)> + '_> {
        let names = match kind {
            TopicKind::Pattern => return Box::new(self.patterns.iter()),
            TopicKind::Channel => &self.channels,
            TopicKind::ShardChannel => &self.shard_channels,
        };
        Box::new(names.iter().map(|(name, &count)| (name, count)))
    }

    /// Whether it has the channel, or a pattern that begins as the channel does.
    pub fn may_want(&self, is_sharded: bool, channel: &Bytes) -> bool {
        if is_sharded {
            return self.shard_channels.contains_key(channel);
        }
        let mut is_wanted = self.channels.contains_key(channel);
        self.patterns.candidates(channel, |visit| {
            is_wanted |= matches!(visit, Visit::Candidate(..));
            !is_wanted
        });
        is_wanted
    }

    pub(crate) fn count(&self, kind: TopicKind, name: &Bytes) -> u32 {
        match kind {
            TopicKind::Pattern => self.patterns.get(name, name.clone()),
            TopicKind::Channel => self.channels.get(name).copied().unwrap_or(0),
            TopicKind::ShardChannel => self.shard_channels.get(name).copied().unwrap_or(0),
        }
    }

    pub(crate) fn patterns(&self) -> &ByPrefix<Bytes> {
        &self.patterns
    }

    fn set(&mut self, topic: &Topic, count: u32) {
        self.bytes += if count > 0 { topic.bytes() } else { 0 };
        self.bytes -= if self.count(topic.kind, &topic.name) > 0 { topic.bytes() } else { 0 };
        // Copied, or each name would keep a whole envelope in memory.
        let name = Bytes::copy_from_slice(&topic.name);
        let names = match topic.kind {
            TopicKind::Pattern => return self.patterns.set(&topic.name, name, count),
            TopicKind::Channel => &mut self.channels,
            TopicKind::ShardChannel => &mut self.shard_channels,
        };
        match count {
            0 => names.remove(&name),
            _ => names.insert(name, count),
        };
    }
}

/// Nodes are named by their sessions. A clone is a snapshot.
#[derive(Clone, Default)]
pub struct Audience {
    listeners: Arc<BTreeMap<u64, Listener>>,
    bytes: usize,
}

impl Audience {
    /// Whether the node should report all its counts again. Either they have been forgotten, or some
    /// were left out and there is plenty of room now.
    pub fn wants_all_of(&self, session: u64, limits: Limits) -> bool {
        let has_room = self.bytes < limits.audience_bytes() / 2;
        self.listeners.get(&session).is_none_or(|listener| listener.is_partial && has_room)
    }

    /// Sets some of a node's counts, and keeps all of them `until` then.
    pub fn update(
        &mut self,
        session: u64,
        until: Time,
        counts: impl Iterator<Item = (Topic, u32)>,
        limits: Limits,
    ) {
        let mut listener = self.remove(session).unwrap_or_default();
        listener.until = until;
        let room = limits.audience_bytes().saturating_sub(self.bytes).max(limits.audience_share());
        for (topic, count) in counts {
            let is_new = || count > 0 && listener.count(topic.kind, &topic.name) == 0;
            if listener.bytes + topic.bytes() > room && is_new() {
                listener.is_partial = true;
            } else {
                listener.set(&topic, count);
            }
        }
        self.insert(session, listener);
    }

    pub fn insert(&mut self, session: u64, listener: Listener) {
        self.forget(session);
        self.bytes += listener.bytes;
        Arc::make_mut(&mut self.listeners).insert(session, listener);
    }

    pub fn listener(&self, session: u64) -> Option<&Listener> {
        self.listeners.get(&session)
    }

    pub fn forget(&mut self, session: u64) {
        self.remove(session);
    }

    /// The node that is next to be forgotten: when, and its session.
    pub fn next_lapse(&self) -> Option<(Time, u64)> {
        self.listeners.iter().map(|(&session, listener)| (listener.until, session)).min()
    }

    /// Each node's subscribers, with its session.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &Listener)> {
        self.listeners.iter().map(|(&session, listener)| (session, listener))
    }

    fn remove(&mut self, session: u64) -> Option<Listener> {
        let listener = Arc::make_mut(&mut self.listeners).remove(&session)?;
        self.bytes -= listener.bytes;
        Some(listener)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Limits = level::Level::FIRST.limits();

    fn report(audience: &mut Audience, session: u64, topics: usize) {
        let name = |number| Bytes::from(format!("{number:4096}"));
        let topics = (0..topics).map(|it| (Topic { kind: TopicKind::Channel, name: name(it) }, 1));
        audience.update(session, Time::ZERO, topics, LIMITS);
    }

    #[test]
    fn a_full_audience_takes_only_each_nodes_share_and_asks_for_the_rest_when_it_has_room() {
        let mut audience = Audience::default();
        (1..=3).for_each(|session| report(&mut audience, session, 9000));
        assert!(audience.bytes <= LIMITS.audience_bytes() + 2 * LIMITS.audience_share());
        report(&mut audience, 4, 10);
        assert_eq!(audience.listeners[&4].channels.len(), 10);
        assert!(!audience.wants_all_of(2, LIMITS));
        audience.forget(1);
        assert!(audience.wants_all_of(2, LIMITS) && !audience.wants_all_of(4, LIMITS));
    }
}
