//! Which subscribers get a message, or may if their patterns fit it.
//!
//! Messages are routed in bundles, and a subscriber is dealt its part of a bundle in one step. So the
//! more the feed has waiting, the less each message costs, and a crowd cannot slow it for the others.

use std::collections::BTreeMap;

use bytes::Bytes;
use keyspace::{ByPrefix, Topic, TopicKind, Visit, prefix_of};
use wire::Time;

use super::notice::{Mask, Message, Part};
use super::subscriber::SubscriberId;

/// The subscriptions that are in effect. Those of a subscriber that has gone may linger a little.
#[derive(Default)]
pub struct Routes {
    /// A group is a channel, a shard channel, or all the patterns with one prefix.
    groups: BTreeMap<Topic, BTreeMap<SubscriberId, Member>>,
    prefixes: ByPrefix<Bytes>,
}

/// One subscriber's subscriptions in a group.
struct Member {
    count: u32,
    /// When the first began. A message that comes late can be older.
    since: Time,
}

/// The messages of a bundle that is being gathered, and those of them that each group gets.
#[derive(Default)]
pub struct Routed {
    messages: Vec<Message>,
    bytes: usize,
    masks: BTreeMap<Topic, Mask>,
}

impl Routed {
    /// Whether the message can be added. One that is large is alone, since a bundle stays in memory
    /// for as long as anyone waits for any of it.
    pub fn has_room_for(&self, message: &Message) -> bool {
        const BUNDLE_BYTES: usize = 16 << 10;
        let fits = self.bytes + message.channel.len() + message.payload.len() <= BUNDLE_BYTES;
        self.messages.is_empty() || fits && self.messages.len() < Mask::BITS as usize
    }

    pub fn messages(&self) -> &[Message] {
        &self.messages
    }

    fn after(&self, time: Time) -> Mask {
        let later = self.messages.iter().enumerate().filter(|(_, it)| it.origin.time > time);
        later.map(|(index, _)| 1 << index).sum()
    }
}

impl Routes {
    pub fn add(&mut self, topic: &Topic, id: SubscriberId, since: Time) {
        let group = group_of(topic);
        if group.kind == TopicKind::Pattern {
            self.prefixes.set(&group.name, group.name.clone(), 1);
        }
        self.groups
            .entry(group)
            .or_default()
            .entry(id)
            .or_insert(Member { count: 0, since })
            .count += 1;
    }

    /// When the subscription began, or an earlier one of its group.
    pub fn since(&self, topic: &Topic, id: SubscriberId) -> Option<Time> {
        Some(self.groups.get(&group_of(topic))?.get(&id)?.since)
    }

    /// For a subscriber that has gone, it does no harm to name a subscription that never began.
    pub fn remove(&mut self, topic: &Topic, id: SubscriberId) {
        let group = group_of(topic);
        let Some(members) = self.groups.get_mut(&group) else { return };
        match members.get_mut(&id) {
            Some(Member { count: count @ 2.., .. }) => *count -= 1,
            _ => _ = members.remove(&id),
        }
        if members.is_empty() {
            self.groups.remove(&group);
            if group.kind == TopicKind::Pattern {
                self.prefixes.set(&group.name, group.name.clone(), 0);
            }
        }
    }

    /// Adds the message to `routed`, unless it is for nobody. Returns how many searches that took.
    pub fn route(&self, message: Message, routed: &mut Routed) -> usize {
        let (bit, mut searches, mut is_wanted) = (1 << routed.messages.len(), 1, false);
        let mut mark = |group| {
            is_wanted = true;
            *routed.masks.entry(group).or_default() |= bit;
        };
        let kind = if message.is_sharded { TopicKind::ShardChannel } else { TopicKind::Channel };
        let channel = Topic { kind, name: message.channel.clone() };
        if self.groups.contains_key(&channel) {
            mark(channel);
        }
        if !message.is_sharded {
            self.prefixes.candidates(&message.channel, |visit| {
                searches += 1;
                if let Visit::Candidate(prefix, _) = visit {
                    mark(Topic { kind: TopicKind::Pattern, name: prefix.clone() });
                }
                true
            });
        }
        if is_wanted {
            routed.bytes += message.channel.len() + message.payload.len();
            routed.messages.push(message);
        }
        searches
    }

    /// Each subscriber's part of the bundle, and how many subscriptions went into them. No route may
    /// have changed since its first message.
    pub fn parts(&self, routed: &Routed) -> (Vec<(SubscriberId, Part)>, usize) {
        let mut parts = Vec::new();
        let oldest = routed.messages.iter().map(|it| it.origin.time).min();
        for (group, &mask) in &routed.masks {
            let part = |mask| match group.kind {
                TopicKind::Pattern => Part { by_name: 0, by_pattern: mask },
                _ => Part { by_name: mask, by_pattern: 0 },
            };
            for (&id, &Member { since, .. }) in &self.groups[group] {
                let mask = if Some(since) < oldest { mask } else { mask & routed.after(since) };
                parts.extend((mask != 0).then(|| (id, part(mask))));
            }
        }
        let subscriptions = parts.len();
        parts.sort_by_key(|&(id, _)| id);
        parts.dedup_by(|(id, part), (kept_id, kept)| {
            if id == kept_id {
                kept.by_name |= part.by_name;
                kept.by_pattern |= part.by_pattern;
            }
            id == kept_id
        });
        (parts, subscriptions)
    }
}

fn group_of(topic: &Topic) -> Topic {
    match topic.kind {
        TopicKind::Pattern => Topic { kind: topic.kind, name: prefix_of(&topic.name) },
        _ => topic.clone(),
    }
}
