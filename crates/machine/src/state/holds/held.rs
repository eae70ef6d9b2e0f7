//! The keys that a shard holds for requests which other shards decide.
//!
//! Any number of attempts may hold one key, if they have one anchor. That shard puts them in order.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cluster::{SlotSet, slot_of};
use keyspace::{Named, Tree, position_of};
use level::Level;
use level::fixed::size;
use prost::Message;
use timestamp::Time;
use wire::holds::{Attempt, AttemptId, Fate, Verdict, Version};
use wire::intents::Pact;

use super::detached;
use super::ends::End;

#[derive(Clone, PartialEq, Message)]
pub struct Held {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(uint32, tag = "2")]
    pub anchor: u32,
    /// The stored key has the effect of every decision up to this one.
    #[prost(message, required, tag = "3")]
    pub version: Version,
    /// See [`wire::holds::Value::shift`].
    #[prost(sint64, tag = "4")]
    pub drift: i64,
    /// Oldest first. There is at least one.
    #[prost(message, repeated, tag = "5")]
    members: Vec<Member>,
    /// When a request with keys in several slots last wanted it. Plain writes share the hold only for a while after
    /// that, or those of a hot key would keep each other holding it for good.
    #[prost(message, required, tag = "6")]
    pub crossed: Time,
    /// When a request with a key in the deciding shard last joined it. Other requests are told its anchor only for a while
    /// after that, or they would keep each other at a shard that none of them needs. Absent below level 3.
    #[prost(message, optional, tag = "7")]
    pub named: Option<Time>,
    /// What the sweep has freed of it, and no event has told of.
    #[prost(enumeration = "End", tag = "8")]
    pub untold: i32,
    /// It is held for an [intent](super::intents), which is its only member.
    #[prost(bool, tag = "15")]
    pub is_intent: bool,
}

#[derive(Clone, Copy, PartialEq, Message)]
struct Member {
    #[prost(message, required, tag = "1")]
    id: AttemptId,
    #[prost(message, required, tag = "2")]
    since: Time,
}

impl Held {
    pub fn slot(&self) -> u16 {
        slot_of(&self.key)
    }

    /// The time of its oldest hold.
    pub fn oldest(&self) -> Time {
        self.members[0].since
    }

    pub fn has_member(&self, id: AttemptId) -> bool {
        self.members.iter().any(|it| it.id == id)
    }

    /// The request whose intent holds it, if one does.
    pub fn intended_by(&self) -> Option<AttemptId> {
        self.is_intent.then(|| self.members[0].id)
    }

    fn bytes(&self) -> usize {
        size::HELD_KEY + self.key.len() + size::HOLD * self.members.len()
    }
}

#[derive(Clone)]
struct Shared(Arc<Held>);

impl Named for Shared {
    fn name(&self) -> &[u8] {
        &self.0.key
    }

    fn bound(&self) -> Bytes {
        self.0.key.clone()
    }
}

#[derive(Clone, Default)]
pub struct HeldKeys {
    keys: Tree<Shared>,
    bytes: usize,
}

impl HeldKeys {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, key: &[u8]) -> Option<&Held> {
        let position = (!self.is_empty()).then(|| position_of(key))?;
        self.keys.get(position, key).map(|it| &*it.0)
    }

    fn get_mut(&mut self, key: &[u8]) -> Option<&mut Arc<Held>> {
        self.keys.get_mut(position_of(key), key).map(|it| &mut it.0)
    }

    /// In the order of their hashes.
    pub fn iter(&self) -> impl Iterator<Item = &Held> {
        self.keys.iter().map(|(_, it)| &*it.0)
    }

    /// Copies of some, in the order of their keys.
    pub fn save(&self, is_wanted: impl Fn(&&Held) -> bool) -> Vec<Held> {
        let mut saved = Vec::from_iter(self.iter().filter(is_wanted).cloned());
        saved.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        saved
    }

    /// The key must be free, or held for the attempt's anchor. Returns its version and its drift.
    pub fn join(
        &mut self,
        key: &[u8],
        attempt: &Attempt,
        since: Time,
        level: Level,
    ) -> (Version, i64) {
        let member = Member { id: attempt.id, since };
        let crossed = if attempt.is_plain { Time::ZERO } else { since };
        let named = (!attempt.is_borrowed && level.reaches(Level::THIRD)).then_some(since);
        if let Some(held) = self.get_mut(key) {
            let held = Arc::make_mut(held);
            held.members.push(member);
            held.crossed = held.crossed.max(crossed);
            held.named = held.named.max(named);
            let found = (held.version, held.drift);
            self.bytes += size::HOLD;
            return found;
        }
        let (anchor, version) = (attempt.anchor, Version { time: since, index: 0 });
        self.insert(Held {
            key: detached(key),
            anchor,
            version,
            drift: 0,
            members: vec![member],
            crossed,
            named,
            untold: End::Nothing.into(),
            is_intent: false,
        });
        (version, 0)
    }

    /// The key must be free.
    pub fn join_as_intent(&mut self, key: &Bytes, pact: &Pact, since: Time) {
        self.insert(Held {
            key: key.clone(),
            anchor: pact.slots[0],
            version: Version { time: since, index: 0 },
            members: vec![Member { id: pact.id, since }],
            is_intent: true,
            ..Held::default()
        });
    }

    /// Ends the attempt's hold, if it has one, and raises the key's version. Returns the version and the drift
    /// that the key had.
    pub fn leave(&mut self, key: &[u8], id: AttemptId, version: Version) -> Option<(Version, i64)> {
        let held = self.get_mut(key)?;
        let (position, before) =
            (held.members.iter().position(|it| it.id == id)?, (held.version, held.drift));
        if held.members.len() == 1 {
            self.remove(key);
        } else {
            let held = Arc::make_mut(held);
            held.members.remove(position);
            held.version = held.version.max(version);
            self.bytes -= size::HOLD;
        }
        Some(before)
    }

    pub fn note_end(&mut self, key: &[u8], end: End) {
        if let Some(held) = self.get_mut(key).filter(|it| it.untold() < end) {
            Arc::make_mut(held).set_untold(end);
        }
    }

    pub fn forget_end(&mut self, key: &[u8]) {
        if let Some(held) = self.get_mut(key) {
            Arc::make_mut(held).set_untold(End::Nothing);
        }
    }

    pub fn restore(&mut self, held: Held, shift: i64) {
        if !held.members.is_empty() {
            let (key, drift) = (detached(&held.key), held.drift.saturating_add(shift));
            self.insert(Held { key, drift, ..held });
        }
    }

    pub fn keep_only(&mut self, slots: &SlotSet) {
        let all = self.clone();
        all.iter().filter(|it| !slots.contains(it.slot())).for_each(|it| self.remove(&it.key));
    }

    /// The attempts whose holds in these slots are old enough, each with its keys.
    pub fn attempts(&self, slots: &SlotSet, is_old: impl Fn(Time) -> bool) -> Vec<Verdict> {
        let mut attempts = BTreeMap::new();
        for held in self
            .iter()
            .filter(|it| !it.is_intent && is_old(it.oldest()) && slots.contains(it.slot()))
        {
            for &Member { id, .. } in held.members.iter().take_while(|it| is_old(it.since)) {
                let new = || Verdict { id, anchor: held.anchor, ..Verdict::default() };
                let fate = Fate { key: held.key.clone(), value: None };
                attempts.entry(id).or_insert_with(new).keys.push(fate);
            }
        }
        attempts.into_values().collect()
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.bytes, self.iter().map(Held::bytes).sum());
        assert!(self.iter().all(|it| it.members.is_sorted_by_key(|member| member.since)));
    }

    fn insert(&mut self, held: Held) {
        self.bytes += held.bytes();
        let key = held.key.clone();
        let replaced = self.keys.insert(position_of(&key), &key, Shared(Arc::new(held)));
        self.bytes -= replaced.map_or(0, |it| it.0.bytes());
    }

    fn remove(&mut self, key: &[u8]) {
        self.bytes -= self.keys.remove(position_of(key), key).map_or(0, |it| it.0.bytes());
    }
}
