//! One connection's subscriptions, and the changes to them that have not taken effect yet.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use keyspace::{Topic, TopicKind};
use resp::Reply;
use wire::Time;

use super::inbox::Inbox;
use super::notice::{Answer, Content, Effect, Notice, Pool, Serial};
use crate::event::ClientId;

/// A connection that sends `RESET` and subscribes again is another subscriber.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SubscriberId {
    pub client: ClientId,
    pub life: u64,
}

/// Whether the census has a subscription.
#[derive(Clone, Copy, PartialEq)]
pub enum Listing {
    Counted,
    LeftOut,
}

#[derive(Default)]
pub struct Subscriber {
    id: SubscriberId,
    /// Its topics as of the last parsed command, which may not be in effect yet. One map for each
    /// [`TopicKind`].
    names: [BTreeMap<Bytes, Listing>; 3],
    topic_bytes: usize,
    /// The answers whose changes wait for their places among the messages.
    pending: VecDeque<Answer>,
    pending_bytes: usize,
    /// One of its changes has taken effect.
    has_begun: bool,
    pub(super) inbox: Inbox,
}

/// What must be undone for a subscriber that has gone.
pub enum Remnant {
    Subscription(Topic, Listing),
    /// It had asked to end this one, so only its route is left.
    Route(Topic),
}

impl Subscriber {
    pub(super) fn new(id: SubscriberId) -> Subscriber {
        Subscriber { id, ..Subscriber::default() }
    }

    pub fn count(&self, kind: TopicKind) -> usize {
        self.names[kind as usize].len()
    }

    pub fn names(&self, kind: TopicKind) -> impl Iterator<Item = &Bytes> {
        self.names[kind as usize].keys()
    }

    pub fn is_notified(&self) -> bool {
        const PREFIX: &[u8] = b"__key";
        [TopicKind::Channel, TopicKind::Pattern].into_iter().any(|kind| {
            let next = self.names[kind as usize].range(Bytes::from_static(PREFIX)..).next();
            next.is_some_and(|(name, _)| name.starts_with(PREFIX))
        })
    }

    pub fn has_subscriptions(&self) -> bool {
        self.names.iter().any(|names| !names.is_empty())
    }

    /// The replies that have not been handed to the connection yet.
    pub fn unanswered(&self) -> usize {
        self.pending.len() + self.inbox.answers()
    }

    /// Roughly how much output waits for it.
    pub fn backlog_bytes(&self) -> usize {
        self.pending_bytes + self.inbox.bytes()
    }

    pub(super) fn id(&self) -> SubscriberId {
        self.id
    }

    pub(super) fn pending_changes(&self) -> usize {
        self.pending.len()
    }

    pub(super) fn topic_bytes(&self) -> usize {
        self.topic_bytes
    }

    /// The oldest notice that it keeps in memory.
    pub(super) fn oldest(&self) -> Option<Serial> {
        self.inbox.oldest().into_iter().chain(self.pending.front().map(|it| it.serial)).min()
    }

    pub(super) fn is_done(&self) -> bool {
        !self.has_subscriptions() && self.pending.is_empty() && self.inbox.is_empty()
    }

    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// Whether this channel is all that it has, with no change under way.
    pub(super) fn has_only(&self, channel: &str) -> bool {
        self.pending.is_empty()
            && self.names.iter().map(BTreeMap::len).sum::<usize>() == 1
            && self.names(TopicKind::Channel).any(|it| it == channel)
    }

    pub(super) fn has(&self, topic: &Topic) -> bool {
        self.names[topic.kind as usize].contains_key(&topic.name)
    }

    pub(super) fn add(&mut self, topic: &Topic, listing: Listing) {
        let known = self.names[topic.kind as usize].insert(topic.name.clone(), listing);
        assert!(known.is_none());
        self.topic_bytes += topic.bytes();
    }

    pub(super) fn remove(&mut self, topic: &Topic) -> Option<Listing> {
        let listing = self.names[topic.kind as usize].remove(&topic.name)?;
        self.topic_bytes -= topic.bytes();
        Some(listing)
    }

    /// The reply to a change that has just been made. The `verb` lacks the letter of its kind.
    pub(super) fn confirmation(&self, kind: TopicKind, verb: &str, name: Option<Bytes>) -> Content {
        let unsharded = self.count(TopicKind::Channel) + self.count(TopicKind::Pattern);
        let (letter, count) = match kind {
            TopicKind::Channel => ("", unsharded),
            TopicKind::Pattern => ("p", unsharded),
            TopicKind::ShardChannel => ("s", self.count(kind)),
        };
        let (verb, name) =
            (Reply::bulk([letter, verb].concat()), name.map_or(Reply::Nil, Reply::Bulk));
        Content::Confirmation(Reply::Array(vec![verb, name, Reply::Integer(count as i64)]))
    }

    pub(super) fn hold(&mut self, answer: Answer) {
        self.pending_bytes += answer.bytes();
        self.pending.push_back(answer);
    }

    /// Lets the first pending change take effect: `apply` sees it, and its answer goes in the inbox.
    /// Returns whether that is the only notice that waits.
    pub(super) fn release(&mut self, time: Time, apply: impl FnMut(&Effect)) -> bool {
        let answer = self.pending.pop_front().expect("each change has its answer");
        self.pending_bytes -= answer.bytes();
        self.has_begun = true;
        if self.pending.is_empty() {
            self.pending.shrink_to(4);
        }
        answer.effect.iter().for_each(apply);
        self.inbox.push(Notice::Answer(Box::new(Answer { time, ..answer })))
    }

    /// Frees its notices, and returns the rest for the caller to undo bit by bit.
    pub(super) fn dissolve(self, pool: &mut Pool) -> impl Iterator<Item = Remnant> + Send + use<> {
        self.inbox.free(pool);
        let effects = self.pending.into_iter().filter_map(|answer| pool.free_answer(answer));
        let routes = Vec::from_iter(effects.filter_map(|effect| match effect {
            Effect::Leave(topic) => Some(Remnant::Route(topic)),
            Effect::Join(_) => None,
        }));
        let subscriptions = TopicKind::ALL.into_iter().zip(self.names).flat_map(|(kind, names)| {
            let remnant =
                move |(name, listing)| Remnant::Subscription(Topic { kind, name }, listing);
            names.into_iter().map(remnant)
        });
        routes.into_iter().chain(subscriptions)
    }
}
