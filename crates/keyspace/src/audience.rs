//! How many subscribers each channel and pattern has, as the nodes have reported them.
//!
//! Every shard keeps all of it, since a `PUBLISH` can run in any. It only supplies the numbers in
//! replies. Messages reach their subscribers whatever it says.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use timestamp::Time;

/// Roughly the memory that one topic takes beside its name.
const TOPIC_BYTES: usize = 96;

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
        TOPIC_BYTES + self.name.len()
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
struct Listener {
    /// They are forgotten at this time, unless the node reports again.
    until: Time,
    /// One map for each [`TopicKind`].
    counts: [OrdMap<Bytes, u32>; 3],
    bytes: usize,
}

/// Nodes are named by their sessions. A clone is a snapshot.
#[derive(Clone, Default)]
pub struct Audience {
    listeners: Arc<BTreeMap<u64, Listener>>,
    bytes: usize,
}

impl Audience {
    pub fn knows(&self, session: u64) -> bool {
        self.listeners.contains_key(&session)
    }

    /// Sets some of a node's counts, and keeps all of them `until` then.
    pub fn update(
        &mut self,
        session: u64,
        until: Time,
        counts: impl Iterator<Item = (Topic, u32)>,
    ) {
        let mut listener = self.remove(session).unwrap_or_default();
        listener.until = until;
        for (topic, count) in counts {
            let (bytes, names) = (topic.bytes(), &mut listener.counts[topic.kind as usize]);
            let before = match count {
                0 => names.remove(&topic.name),
                // Copied, or each name would keep a whole envelope in memory.
                _ => names.insert(Bytes::copy_from_slice(&topic.name), count),
            };
            listener.bytes += if count > 0 { bytes } else { 0 };
            listener.bytes -= if before.is_some() { bytes } else { 0 };
        }
        self.bytes += listener.bytes;
        Arc::make_mut(&mut self.listeners).insert(session, listener);
    }

    pub fn forget(&mut self, session: u64) {
        self.remove(session);
    }

    /// The node that is next to be forgotten: when, and its session.
    pub fn next_lapse(&self) -> Option<(Time, u64)> {
        self.listeners.iter().map(|(&session, listener)| (listener.until, session)).min()
    }

    /// An estimate of the memory in use, which is the same on every replica.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What to pass to [`Audience::update`] to make an equal audience.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Time, impl Iterator<Item = (Topic, u32)>)> {
        self.listeners.iter().map(|(&session, listener)| {
            let counts = TopicKind::ALL.into_iter().flat_map(move |kind| {
                let names = listener.counts[kind as usize].iter();
                names.map(move |(name, &count)| (Topic { kind, name: name.clone() }, count))
            });
            (session, listener.until, counts)
        })
    }

    /// Each node's counts of one kind.
    pub(crate) fn by_node(&self, kind: TopicKind) -> impl Iterator<Item = &OrdMap<Bytes, u32>> {
        self.listeners.values().map(move |listener| &listener.counts[kind as usize])
    }

    fn remove(&mut self, session: u64) -> Option<Listener> {
        let listener = Arc::make_mut(&mut self.listeners).remove(&session)?;
        self.bytes -= listener.bytes;
        Some(listener)
    }
}
