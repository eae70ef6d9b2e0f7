//! Counts this node's subscribers, and tells every shard, so that `PUBLISH` and `PUBSUB` can count
//! those of the whole cluster. No message depends on this.
//!
//! A report has the counts that have changed. If one may have been lost, the next starts over.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cluster::ShardId;
use keyspace::{Topic, TopicKind};
use resp::Protocol;
use wire::{CENSUS_LIFE, CENSUS_TOPICS_MAX, Op, OpId, TopicCount};

use crate::shards::{Handle, ShardResult, Shards, Ticket, Write};

/// The `part` of a report's ticket.
pub const REPORT: u32 = 1;

const RENEW_EVERY: Duration = CENSUS_LIFE.checked_div(3).unwrap();
const GIVE_UP_AFTER: Duration = Duration::from_millis(1400);

/// What trying a pattern costs beside its bytes.
const PATTERN_BYTES: usize = 16;

/// Counts the changes to the census.
pub type Version = u64;

struct Sent {
    number: u64,
    op: OpId,
    at: Duration,
    /// With this report, the shard has every change up to this one.
    version: Version,
}

/// What one shard has been told.
#[derive(Default)]
struct Told {
    /// It has had a report that started over, and may have all since.
    has_base: bool,
    /// The topics whose counts it lacks, beside that.
    changed: BTreeSet<Topic>,
    sent: VecDeque<Sent>,
    last_sent: Duration,
    confirmed: Version,
}

#[derive(Default)]
pub struct Census {
    counts: BTreeMap<Topic, u32>,
    bytes: usize,
    pattern_bytes: usize,
    version: Version,
    /// Empty while the node has no subscribers, and the shards know that.
    shards: BTreeMap<ShardId, Told>,
    reports: u64,
}

impl Census {
    pub fn version(&self) -> Version {
        self.version
    }

    /// Every shard has all changes up to this one.
    pub fn confirmed(&self) -> Version {
        let least = self.shards.values().map(|told| told.confirmed).min();
        if self.is_idle() { self.version } else { least.unwrap_or(0) }
    }

    /// The memory of all subscriptions.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The size of the distinct patterns, if these were added. Each message is tried on them all.
    pub fn pattern_bytes_with(&self, topics: &[Topic]) -> usize {
        let new = topics.iter().filter(|topic| !self.counts.contains_key(topic));
        self.pattern_bytes + new.map(pattern_bytes).sum::<usize>()
    }

    pub fn is_idle(&self) -> bool {
        self.counts.is_empty() && self.shards.is_empty()
    }

    pub fn add(&mut self, topic: &Topic) {
        let count = self.counts.entry(topic.clone()).or_default();
        *count += 1;
        self.pattern_bytes += if *count == 1 { pattern_bytes(topic) } else { 0 };
        self.bytes += topic.bytes();
        self.note_change(topic);
    }

    pub fn remove(&mut self, topic: &Topic) {
        let count = self.counts.get_mut(topic).expect("it was added");
        *count -= 1;
        if *count == 0 {
            self.counts.remove(topic);
            self.pattern_bytes -= pattern_bytes(topic);
        }
        self.bytes -= topic.bytes();
        self.note_change(topic);
    }

    /// Sends the reports that are due, to the shards that can take them.
    pub fn report(&mut self, now: Duration, shards: &mut Shards) {
        if self.is_idle() {
            return;
        }
        for shard in shards.map().shards() {
            let mut told = self.shards.remove(&shard).unwrap_or_default();
            if told.sent.front().is_some_and(|oldest| now >= oldest.at + GIVE_UP_AFTER) {
                told.start_over(shard, shards);
            }
            while self.is_due(now, &told) && shards.get(shard).is_ready() {
                self.send(now, shard, &mut told, shards);
            }
            if self.is_due(now, &told) && !shards.get(shard).is_open() {
                shards.get_mut(shard).note_demand(now);
            }
            self.shards.insert(shard, told);
        }
        // A shard that cannot be told that the last subscriber has gone will forget by itself.
        let has_ended = |told: &Told| {
            told.sent.is_empty() && (!self.is_due(now, told) || now >= told.last_sent + CENSUS_LIFE)
        };
        if self.counts.is_empty() && self.shards.values().all(has_ended) {
            self.shards.clear();
        }
    }

    pub fn take_result(
        &mut self,
        id: ShardId,
        number: u64,
        result: ShardResult,
        shards: &mut Shards,
    ) {
        let Some(told) = self.shards.get_mut(&id) else { return };
        let Some(position) = told.sent.iter().position(|sent| sent.number == number) else {
            return;
        };
        let sent = told.sent.remove(position).expect("it was just found");
        match result {
            ShardResult::Answered(answer) if answer.reply == ":1\r\n" => {
                told.confirmed = told.confirmed.max(sent.version);
            }
            _ => told.start_over(id, shards),
        }
    }

    fn is_due(&self, now: Duration, told: &Told) -> bool {
        let must_renew = !self.counts.is_empty() && now >= told.last_sent + RENEW_EVERY;
        !told.has_base || !told.changed.is_empty() || must_renew
    }

    fn send(&mut self, now: Duration, shard: ShardId, told: &mut Told, shards: &mut Shards) {
        let starts_over = !std::mem::replace(&mut told.has_base, true);
        if starts_over {
            told.changed = self.counts.keys().cloned().collect();
        }
        let changed = std::iter::from_fn(|| told.changed.pop_first()).take(CENSUS_TOPICS_MAX);
        let topics = changed.map(|topic| TopicCount {
            subscribers: self.counts.get(&topic).copied().unwrap_or(0),
            kind: topic.kind as u32,
            name: topic.name,
        });
        let op = Op::Census(wire::Census { starts_over, topics: topics.collect() });
        self.reports += 1;
        let ticket = Ticket::own(self.reports, REPORT);
        let op = shards.write(now, shard, Write::keyless(ticket, &op.encode(Protocol::Resp2)));
        let version = if told.changed.is_empty() { self.version } else { 0 };
        told.sent.push_back(Sent { number: self.reports, op, at: now, version });
        told.last_sent = now;
    }

    fn note_change(&mut self, topic: &Topic) {
        self.version += 1;
        for told in self.shards.values_mut().filter(|told| told.has_base) {
            told.changed.insert(topic.clone());
            // This bounds the changes for a shard that is out of reach.
            if told.changed.len() > self.counts.len() + CENSUS_TOPICS_MAX {
                told.has_base = false;
                told.changed.clear();
            }
        }
    }
}

impl Told {
    fn start_over(&mut self, shard: ShardId, shards: &mut Shards) {
        self.sent.drain(..).for_each(|sent| shards.get_mut(shard).abandon(Handle::Op(sent.op)));
        self.has_base = false;
        self.changed.clear();
    }
}

fn pattern_bytes(topic: &Topic) -> usize {
    if topic.kind == TopicKind::Pattern { PATTERN_BYTES + topic.name.len() } else { 0 }
}
