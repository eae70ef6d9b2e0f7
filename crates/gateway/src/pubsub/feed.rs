//! Polls every shard for its messages, and merges them by order time.
//!
//! A message is released once every shard has shown that it has none before it. That costs one RTT
//! inside the region. A poll is a read, so it finds another replica as any read does, and asks
//! there for what follows the last answer. Nothing is thus missed or repeated.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cluster::ShardId;
use resp::Reply;
use wire::{Messages, Poll, Publication, Read, Time};

use crate::shards::{Handle, ShardResult, Shards, Ticket};

/// The `part` of a poll's ticket.
pub const POLL: u32 = 0;

/// A poll that waits for nothing in particular is answered after this long, to show progress.
const IDLE_POLL: Duration = Duration::from_secs(1);

/// While one shard is behind, the others are not polled beyond this many waiting bytes each.
const WAITING_BYTES: usize = 4 << 20;

/// If some shard has not been heard for this long, the subscribers are disconnected, so that they
/// can try another node.
const STALL_LIMIT: Duration = Duration::from_secs(10);

/// Why the feed cannot go on without missing messages.
#[derive(Clone, Copy)]
pub enum Gap {
    Stalled,
}

impl Gap {
    pub fn reply(self) -> Reply {
        Reply::error(match self {
            Gap::Stalled => "TRYAGAIN this node cannot get the messages of some shard",
        })
    }
}

/// Stands for a question to the cluster's clock. Later questions have higher numbers.
pub type Question = u64;

struct Open {
    handle: Handle,
    number: u64,
    through: Time,
    /// It left after this question was asked, so its answer says a time that will do for that.
    question: Option<Question>,
}

/// One shard's part of the feed.
#[derive(Default)]
struct Source {
    /// The messages up to this time have been received, or came before the feed began.
    after: Option<Time>,
    /// The shard has applied all up to this time, and the cluster's clock has reached it.
    reached: Time,
    waiting: VecDeque<Publication>,
    waiting_bytes: usize,
    open: Option<Open>,
}

#[derive(Default)]
pub struct Feed {
    sources: BTreeMap<ShardId, Source>,
    polls: u64,
    /// The latest time at which a source began.
    began: Time,
    /// The last question that was asked, and the last that was answered, with its answer.
    asked: Question,
    answered: (Question, Time),
    /// How far the merge has come, and when it last moved.
    progress: (Time, Duration),
}

impl Feed {
    /// Asks for a time that the cluster's clock has not passed yet.
    pub fn ask_time(&mut self) -> Question {
        self.asked += 1;
        self.asked
    }

    /// An answer to all questions up to the one that it names. No later message has been released.
    pub fn time(&self) -> Option<(Question, Time)> {
        let has_begun = self.sources.values().all(|source| source.after.is_some());
        has_begun.then_some((self.answered.0, self.answered.1.max(self.began)))
    }

    /// Every message up to this time has been received.
    pub fn reached(&self) -> Time {
        self.sources.values().map(|source| source.reached).min().unwrap_or_default()
    }

    pub fn is_running(&self) -> bool {
        !self.sources.is_empty()
    }

    /// Starts the feed, or checks that it can go on. Call it before anything is released.
    pub fn review(&mut self, now: Duration, shards: &mut Shards) -> Result<(), Gap> {
        self.follow_shards(now, shards);
        if now >= self.progress.1 + STALL_LIMIT { Err(Gap::Stalled) } else { Ok(()) }
    }

    /// Takes the next message of the merged order, unless that is after `limit`. The limit must
    /// not be above [`Feed::reached`].
    pub fn pop(&mut self, now: Duration, limit: Time) -> Option<Publication> {
        let place = |source: &Source| source.waiting.front().map(|it| (it.time, it.rank));
        let sources = self.sources.values_mut().filter(|source| !source.waiting.is_empty());
        let source = sources.min_by_key(|source| place(source))?;
        let message = source.waiting.pop_front_if(|message| message.time <= limit)?;
        if source.waiting.is_empty() {
            source.waiting_bytes = 0;
        }
        self.progress.1 = now;
        Some(message)
    }

    /// Sends the polls that are due. The caller waits for the feed to reach `awaited`.
    pub fn poll(&mut self, now: Duration, awaited: Option<Time>, shards: &mut Shards) {
        let firsts = self.sources.values().filter_map(|source| source.waiting.front());
        let wanted = firsts.map(|message| message.time).chain(awaited).min();
        let mut question = (self.answered.0 < self.asked).then_some(self.asked);
        for (&shard, source) in &mut self.sources {
            // One shard is enough to tell the time.
            let question = question.take().filter(|_| source.waiting_bytes < WAITING_BYTES);
            let through = match wanted {
                _ if question.is_some() || source.after.is_none() => Time::ZERO,
                Some(wanted) if source.reached < wanted => wanted,
                _ if source.waiting.is_empty() => source.reached + IDLE_POLL,
                _ => continue,
            };
            if source.open.as_ref().is_some_and(|open| open.through <= through) {
                continue;
            }
            source.abandon(shard, shards);
            self.polls += 1;
            let poll = Some(Poll { after: source.after });
            let read = Read { floor: through, poll, ..Read::default() };
            let handle = shards.read(now, shard, Ticket::own(self.polls, POLL), read, true);
            source.open = Some(Open { handle, number: self.polls, through, question });
        }
    }

    pub fn take_result(&mut self, now: Duration, shard: ShardId, number: u64, result: ShardResult) {
        let Some(source) = self.sources.get_mut(&shard) else { return };
        let Some(open) = source.open.take_if(|open| open.number == number) else { return };
        // No sound replica fails these. The shard is asked again, until the feed counts as stalled.
        let ShardResult::Answered(answer) = result else { return };
        let bytes = answer.reply.len();
        let Ok(Messages { messages }) = Messages::from_bytes(answer.reply) else { return };
        source.waiting_bytes += bytes;
        source.waiting.extend(messages);
        if source.after.is_none() {
            self.began = self.began.max(answer.time);
        }
        source.after = Some(source.after.unwrap_or(answer.time).max(answer.valid_until));
        source.reached = source.reached.max(answer.valid_until);
        if let Some(question) = open.question {
            self.answered = (question, answer.time);
        }
        if self.reached() > self.progress.0 {
            self.progress = (self.reached(), now);
        }
    }

    pub fn stop(&mut self, shards: &mut Shards) {
        for (shard, mut source) in std::mem::take(&mut self.sources) {
            source.abandon(shard, shards);
        }
        *self = Feed { polls: self.polls, ..Feed::default() };
    }

    /// Gives each shard a source. One that is added to a running feed begins where the merge is.
    fn follow_shards(&mut self, now: Duration, shards: &Shards) {
        if self.sources.is_empty() {
            self.progress.1 = now;
        }
        let after = self.sources.values().map(|source| source.after).min().flatten();
        for shard in shards.map().shards() {
            self.sources.entry(shard).or_insert_with(|| Source { after, ..Source::default() });
        }
    }
}

impl Source {
    fn abandon(&mut self, shard: ShardId, shards: &mut Shards) {
        if let Some(open) = self.open.take() {
            shards.get_mut(shard).abandon(open.handle);
        }
    }
}
