//! This node's subscribers. Publishing is an ordinary write, and does not pass through here.
//!
//! ```text
//! feed        the messages of all shards, merged by order time
//! routes      which connections get a message
//! subscriber  one connection's subscriptions and notices
//! census      tells the shards how many subscribers there are
//! ```
//!
//! Subscribing or unsubscribing is a *change*. Like a read, it takes its place in the serial order
//! at a time that the cluster's clock had not passed when the command came. It is carried out when
//! the feed reaches that time, between the messages before and after it.

mod census;
mod feed;
mod routes;
mod subscriber;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use cluster::ShardId;
use keyspace::errors::CHANNEL_TOO_LONG;
use keyspace::limits::CHANNEL_BYTES_MAX;
use keyspace::{Topic, TopicKind};
use resp::Reply;
use rustc_hash::FxHashMap;
use wire::Time;

use crate::event::ClientId;
use crate::shards::{Completion, Shards};
use census::{Census, Version};
use feed::{Feed, POLL, Question};
use routes::Routes;
use subscriber::Counted;
pub use subscriber::{Notice, Subscriber};

/// If some shard has not been heard for this long, the subscribers are disconnected, so that they
/// can try another node.
const STALL_LIMIT: Duration = Duration::from_secs(10);

/// How long a confirmation waits for the shards to count its subscription.
const COUNTED_WITHIN: Duration = Duration::from_secs(1);

/// The limits of one node. The second bounds the work of matching a message.
const SUBSCRIPTION_BYTES: usize = 32 << 20;
const PATTERN_BYTES: usize = 128 << 10;

struct Change {
    client: ClientId,
    question: Question,
    /// Known once the question has its answer.
    time: Option<Time>,
    /// The subscription that begins or ends, if any does.
    effect: Option<(Topic, bool)>,
    reply: Notice,
    counted: Counted,
}

#[derive(Default)]
pub struct PubSub {
    subscribers: FxHashMap<ClientId, Subscriber>,
    changes: VecDeque<Change>,
    feed: Feed,
    routes: Routes,
    census: Census,
    /// The subscribers whose next notice waits for the census, by the version that it needs.
    uncounted: BTreeSet<(Version, ClientId)>,
    /// The subscribers that have notices to take.
    woken: Vec<ClientId>,
}

impl PubSub {
    /// It has nothing to do, and need not be called.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.subscribers.is_empty() && self.feed.last_progress().is_none() && self.census.is_idle()
    }

    /// Present while the connection has subscriptions or notices.
    #[inline]
    pub fn subscriber(&self, client: ClientId) -> Option<&Subscriber> {
        self.subscribers.get(&client)
    }

    pub fn subscribers(&self) -> usize {
        self.subscribers.len()
    }

    pub fn subscribe(
        &mut self,
        now: Duration,
        client: ClientId,
        kind: TopicKind,
        names: &[Bytes],
    ) -> Result<(), Reply> {
        if names.iter().any(|name| name.len() > CHANNEL_BYTES_MAX) {
            return Err(CHANNEL_TOO_LONG);
        }
        let topics = topics(kind, names);
        let bytes = self.census.bytes() + topics.iter().map(Topic::bytes).sum::<usize>();
        if bytes > SUBSCRIPTION_BYTES || self.census.pattern_bytes_with(&topics) > PATTERN_BYTES {
            return Err(Reply::error("OOM this node has too many subscriptions or patterns"));
        }
        topics.into_iter().for_each(|topic| self.change(now, client, topic, true));
        Ok(())
    }

    /// With no names, ends all the connection's subscriptions of this kind.
    pub fn unsubscribe(
        &mut self,
        now: Duration,
        client: ClientId,
        kind: TopicKind,
        names: &[Bytes],
    ) {
        let subscriber = self.subscribers.entry(client).or_default();
        let topics =
            if names.is_empty() { subscriber.topics(kind).collect() } else { topics(kind, names) };
        if topics.is_empty() {
            let reply = subscriber.confirmation(kind, false, None);
            self.enqueue(now, client, None, reply);
        }
        topics.into_iter().for_each(|topic| self.change(now, client, topic, false));
    }

    /// Queues a reply behind the connection's confirmations.
    pub fn reply_in_turn(&mut self, now: Duration, client: ClientId, reply: Reply) {
        self.enqueue(now, client, None, Notice::Reply(reply));
    }

    /// Ends the connection's subscriptions at once, and drops its notices.
    pub fn remove(&mut self, client: ClientId) {
        let Some(subscriber) = self.subscribers.remove(&client) else { return };
        for topic in TopicKind::ALL.into_iter().flat_map(|kind| subscriber.topics(kind)) {
            self.census.remove(&topic);
            self.routes.remove(&topic, client);
        }
        if subscriber.unanswered() > 0 {
            let own = self.changes.iter().filter(|change| change.client == client);
            own.flat_map(|it| &it.effect).for_each(|(topic, _)| self.routes.remove(topic, client));
            self.changes.retain(|change| change.client != client);
        }
    }

    /// Passes the connection's notices to `write`. Returns when to call this again, unless
    /// [`PubSub::take_woken`] names the connection before.
    pub fn take_notices(
        &mut self,
        now: Duration,
        client: ClientId,
        mut write: impl FnMut(Notice),
    ) -> Duration {
        let Some(subscriber) = self.subscribers.get_mut(&client) else { return Duration::MAX };
        let confirmed = self.census.confirmed();
        let awaited = loop {
            match subscriber.pop(now, confirmed) {
                Ok(notice) => write(notice),
                Err(awaited) => break awaited,
            }
        };
        if subscriber.is_done() {
            self.subscribers.remove(&client);
        }
        self.uncounted.extend(awaited.map(|it| (it.version, client)));
        awaited.map_or(Duration::MAX, |it| it.or_at)
    }

    pub fn take_woken(&mut self) -> impl Iterator<Item = ClientId> {
        self.woken.drain(..)
    }

    /// Takes the result for a ticket from [`crate::shards::Ticket::own`].
    pub fn take_result(
        &mut self,
        now: Duration,
        shard: ShardId,
        done: Completion,
        shards: &mut Shards,
    ) {
        let Completion { ticket, result } = done;
        if ticket.part == POLL {
            self.feed.take_result(now, shard, ticket.command, result);
            self.release(shards);
        } else {
            self.census.take_result(shard, ticket.command, result, shards);
        }
    }

    /// Sends the census. Call it after a change, so that a later `PUBLISH` of this node counts it.
    pub fn report(&mut self, now: Duration, shards: &mut Shards) {
        self.census.report(now, shards);
    }

    /// Sends what is due. Returns the connections that must be closed, since they may miss messages.
    pub fn advance(&mut self, now: Duration, shards: &mut Shards) -> Vec<ClientId> {
        let mut lost = Vec::new();
        if self.feed.last_progress().is_some_and(|last| now >= last + STALL_LIMIT) {
            lost.extend(self.subscribers.keys());
            lost.sort_unstable();
            lost.iter().for_each(|&client| self.remove(client));
        }
        if self.subscribers.is_empty() {
            self.feed.stop(shards);
            self.uncounted.clear();
        } else {
            self.feed.poll(now, self.changes.front().and_then(|change| change.time), shards);
        }
        let confirmed = self.census.confirmed();
        while let Some(&(_, client)) = self.uncounted.first().filter(|it| it.0 <= confirmed) {
            self.uncounted.pop_first();
            self.woken.push(client);
        }
        self.census.report(now, shards);
        lost
    }

    fn change(&mut self, now: Duration, client: ClientId, topic: Topic, joins: bool) {
        let subscriber = self.subscribers.entry(client).or_default();
        let is_new = subscriber.set(&topic, joins);
        let reply = subscriber.confirmation(topic.kind, joins, Some(&topic.name));
        match (is_new, joins) {
            (true, true) => self.census.add(&topic),
            (true, false) => self.census.remove(&topic),
            (false, _) => {}
        }
        self.enqueue(now, client, is_new.then_some((topic, joins)), reply);
    }

    fn enqueue(
        &mut self,
        now: Duration,
        client: ClientId,
        effect: Option<(Topic, bool)>,
        reply: Notice,
    ) {
        let subscriber = self.subscribers.get_mut(&client).expect("the caller has made it");
        let version = if effect.is_some() { self.census.version() } else { 0 };
        let counted = Counted { version, or_at: now + COUNTED_WITHIN };
        let is_next = subscriber.unanswered() == 0;
        subscriber.expect_reply();
        if effect.is_none() && is_next {
            subscriber.push(reply, Some(counted));
            return;
        }
        let question = self.feed.ask_time();
        self.changes.push_back(Change { client, question, time: None, effect, reply, counted });
    }

    /// Hands out the messages and carries out the changes, as far as the feed has come.
    fn release(&mut self, shards: &mut Shards) {
        let Some((question, time)) = self.feed.time() else { return };
        let timed = self.changes.partition_point(|change| change.time.is_some());
        let answered = self.changes.range_mut(timed..).take_while(|it| it.question <= question);
        answered.for_each(|change| change.time = Some(time));
        let reached = self.feed.reached();
        loop {
            let next = self.changes.front().and_then(|it| it.time).filter(|&it| it <= reached);
            while let Some(message) = self.feed.pop(next.unwrap_or(reached)) {
                shards.raise_floor(message.time);
                for (pattern, clients) in self.routes.of(&message) {
                    let notice = Notice::message(&message, pattern);
                    for client in clients {
                        let subscriber = self.subscribers.get_mut(client).expect("it has a route");
                        if subscriber.push(notice.clone(), None) {
                            self.woken.push(*client);
                        }
                    }
                }
            }
            let Some(time) = next else { return };
            // A read through this node then misses only what the subscription gets, with any clocks.
            shards.raise_floor(time);
            let change = self.changes.pop_front().expect("it gave the time");
            match change.effect {
                Some((topic, true)) => self.routes.add(topic, change.client),
                Some((topic, false)) => self.routes.remove(&topic, change.client),
                None => {}
            }
            let subscriber = self.subscribers.get_mut(&change.client).expect("it awaits a reply");
            if subscriber.push(change.reply, Some(change.counted)) {
                self.woken.push(change.client);
            }
        }
    }
}

/// The names are copied, or each would keep its whole request in memory.
fn topics(kind: TopicKind, names: &[Bytes]) -> Vec<Topic> {
    names.iter().map(|name| Topic { kind, name: Bytes::copy_from_slice(name) }).collect()
}
