//! One connection's subscriptions, and the notices that wait to be written to it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyspace::{Topic, TopicKind};
use resp::Reply;
use wire::{Publication, Time};

use super::census::Version;

/// Something for a connection's output.
#[derive(Clone)]
pub enum Notice {
    /// A message or a confirmation, which RESP3 sends as a push. The time is a message's.
    Push(Arc<Reply>, Option<Time>),
    /// An ordinary reply that had to wait for earlier confirmations.
    Reply(Reply),
}

impl Notice {
    pub fn message(message: &Publication, pattern: Option<&Bytes>) -> Notice {
        let verb = match pattern {
            Some(_) => "pmessage",
            None if message.is_sharded => "smessage",
            None => "message",
        };
        let words = pattern.into_iter().chain([&message.channel, &message.payload]).cloned();
        let words = [Bytes::from(verb)].into_iter().chain(words).map(Reply::Bulk);
        Notice::Push(Arc::new(Reply::Array(words.collect())), Some(message.time))
    }
}

/// What a confirmation waits for: that the shards count its subscription, or else a deadline.
#[derive(Clone, Copy)]
pub struct Counted {
    pub version: Version,
    pub or_at: Duration,
}

#[derive(Default)]
pub struct Subscriber {
    /// As of the last command that was parsed, which may not be in effect yet. One set for each
    /// [`TopicKind`].
    names: [BTreeSet<Bytes>; 3],
    /// Its replies that have not been taken yet, whether or not they are in `notices`.
    unanswered: usize,
    /// Replies come with what they wait for.
    notices: VecDeque<(Notice, Option<Counted>)>,
}

impl Subscriber {
    pub fn count(&self, kind: TopicKind) -> usize {
        self.names[kind as usize].len()
    }

    pub fn has_subscriptions(&self) -> bool {
        self.names.iter().any(|names| !names.is_empty())
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered
    }

    pub(super) fn is_done(&self) -> bool {
        !self.has_subscriptions() && self.unanswered == 0 && self.notices.is_empty()
    }

    pub(super) fn topics(&self, kind: TopicKind) -> impl Iterator<Item = Topic> {
        self.names[kind as usize].iter().map(move |name| Topic { kind, name: name.clone() })
    }

    /// Returns whether that changed anything.
    pub(super) fn set(&mut self, topic: &Topic, is_wanted: bool) -> bool {
        let names = &mut self.names[topic.kind as usize];
        if is_wanted { names.insert(topic.name.clone()) } else { names.remove(&topic.name) }
    }

    /// The reply to a change that has just been [set](Self::set).
    pub(super) fn confirmation(
        &self,
        kind: TopicKind,
        joins: bool,
        name: Option<&Bytes>,
    ) -> Notice {
        let unsharded = self.count(TopicKind::Channel) + self.count(TopicKind::Pattern);
        let (prefix, count) = match kind {
            TopicKind::Channel => ("", unsharded),
            TopicKind::Pattern => ("p", unsharded),
            TopicKind::ShardChannel => ("s", self.count(kind)),
        };
        let verb = Reply::bulk(format!("{prefix}{}subscribe", if joins { "" } else { "un" }));
        let name = name.cloned().map_or(Reply::Nil, Reply::Bulk);
        Notice::Push(Arc::new(Reply::Array(vec![verb, name, Reply::Integer(count as i64)])), None)
    }

    pub(super) fn expect_reply(&mut self) {
        self.unanswered += 1;
    }

    /// Returns whether it is the only one that waits.
    pub(super) fn push(&mut self, notice: Notice, counted: Option<Counted>) -> bool {
        self.notices.push_back((notice, counted));
        self.notices.len() == 1
    }

    /// Takes the next notice, or says what that waits for.
    pub(super) fn pop(
        &mut self,
        now: Duration,
        confirmed: Version,
    ) -> Result<Notice, Option<Counted>> {
        let &(_, counted) = self.notices.front().ok_or(None)?;
        if counted.is_some_and(|it| it.version > confirmed && now < it.or_at) {
            return Err(counted);
        }
        self.unanswered -= usize::from(counted.is_some());
        let (notice, _) = self.notices.pop_front().expect("it was just found");
        if self.notices.is_empty() {
            self.notices.shrink_to(16);
        }
        Ok(notice)
    }
}
