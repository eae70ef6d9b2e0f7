//! The pledges that a shard has given, and what their parts will do if their requests commit.

use std::time::Duration;

use bytes::Bytes;
use cluster::{SlotSet, slot_of};
use imbl::{OrdMap, OrdSet};
use keyspace::{JobEdit, Keyspace, Named, Tree};
use level::fixed::size;
use prost::Message;
use resp::Reply;
use timestamp::Time;
use wire::OpId;
use wire::holds::{AttemptId, Fate, Value, Verdict, Version};
use wire::intents::{Case, PartId, Pledge};

use super::by_attempt::ByAttempt;
use crate::state::once::{Identity, OnceId, OnceRecord};

/// Leased jobs of one stream. While they are in doubt they are [postponed](JobEdit::Postpone), so that takes pass over them.
#[derive(Clone, PartialEq, Message)]
pub struct Jobs {
    #[prost(bytes = "bytes", tag = "1")]
    pub stream: Bytes,
    /// In ascending order.
    #[prost(uint64, repeated, tag = "2")]
    pub tokens: Vec<u64>,
}

/// A push whose item a waiting worker has leased at once.
#[derive(Clone, PartialEq, Message)]
pub struct Handover {
    #[prost(bytes = "bytes", tag = "1")]
    pub list: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub item: Bytes,
    /// The worker's session and node.
    #[prost(fixed64, tag = "3")]
    pub session: u64,
    #[prost(bytes = "bytes", tag = "4")]
    pub node: Bytes,
    /// Its take, unless that has had its last outcome.
    #[prost(message, optional, tag = "5")]
    pub take: Option<OpId>,
    #[prost(bytes = "bytes", tag = "6")]
    pub reply: Bytes,
    /// Present if the push is under `WB.ONCE`.
    #[prost(message, optional, tag = "7")]
    pub once: Option<IdInDoubt>,
}

/// A `WB.ONCE` id that is remembered only if its push commits. Its retries wait until then.
#[derive(Clone, PartialEq, Message)]
pub struct IdInDoubt {
    #[prost(bytes = "bytes", tag = "1")]
    id: Bytes,
    #[prost(fixed32, tag = "2")]
    digest: u32,
    #[prost(uint64, tag = "3")]
    life_ms: u64,
}

impl IdInDoubt {
    pub fn new(identity: &Identity, life: Duration) -> IdInDoubt {
        let (id, digest) =
            (Bytes::copy_from_slice(&identity.id), u32::from_be_bytes(identity.digest));
        IdInDoubt { id, digest, life_ms: life.as_millis() as u64 }
    }
}

/// All that a request has in doubt in one shard.
#[derive(Clone, PartialEq, Message)]
pub struct Intent {
    #[prost(message, required, tag = "1")]
    pub id: AttemptId,
    /// The queue's slot, which has its jobs and its handover.
    #[prost(uint32, tag = "5")]
    pub anchor: u32,
    /// The time of its first part.
    #[prost(message, required, tag = "6")]
    pub since: Time,
    /// The keys that it holds, in their order, each with the value that it gets if the request commits.
    #[prost(message, repeated, tag = "2")]
    pub writes: Vec<Fate>,
    /// The jobs that it finishes, or else that of its handover.
    #[prost(message, repeated, tag = "3")]
    pub jobs: Vec<Jobs>,
    #[prost(message, optional, tag = "4")]
    pub handover: Option<Handover>,
}

impl Intent {
    /// One that has nothing in doubt yet.
    pub fn of(pact: &wire::intents::Pact, since: Time) -> Intent {
        Intent { id: pact.id, anchor: pact.slots[0], since, ..Intent::default() }
    }

    fn blank(&self) -> Intent {
        Intent { id: self.id, anchor: self.anchor, since: self.since, ..Intent::default() }
    }

    fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.jobs.is_empty()
    }

    /// Takes out what belongs to some slots.
    fn split_off(&mut self, has: impl Fn(u16) -> bool) -> Intent {
        let mut taken = self.blank();
        taken.writes.extend(self.writes.extract_if(.., |it| has(slot_of(&it.key))));
        if has(self.anchor as u16) {
            (taken.jobs, taken.handover) = (std::mem::take(&mut self.jobs), self.handover.take());
        }
        taken
    }

    /// A copy with no keys but these, and with its jobs only if they are wanted.
    pub fn excerpt<'a>(&self, keys: impl Iterator<Item = &'a Bytes>, has_jobs: bool) -> Intent {
        let found =
            keys.filter_map(|key| self.writes.binary_search_by_key(&key, |it| &it.key).ok());
        let mut excerpt = self.blank();
        excerpt.writes.extend(found.map(|it| self.writes[it].clone()));
        if has_jobs {
            (excerpt.jobs, excerpt.handover) = (self.jobs.clone(), self.handover.clone());
        }
        excerpt
    }

    /// What its held keys are released with.
    pub fn verdict(&self, committed: Option<Time>, as_of: Time) -> Verdict {
        let fate = |Fate { key, value }: &Fate| {
            let value = value.clone().zip(committed).map(|(mut value, time)| {
                value.version = Version { time, index: 1 };
                value
            });
            Fate { key: key.clone(), value }
        };
        let keys = self.writes.iter().map(fate).collect();
        Verdict { id: self.id, anchor: self.anchor, as_of, keys }
    }

    fn once(&self) -> Option<&IdInDoubt> {
        self.handover.as_ref()?.once.as_ref()
    }

    /// What `WB.ONCE` must remember if it commits, and for how long. Its push has found the list empty.
    pub fn once_record(&self) -> Option<(OnceId, OnceRecord, Duration)> {
        let (IdInDoubt { id, digest, life_ms }, mut reply) = (self.once()?, Vec::new());
        Reply::Integer(1).encode_lossless(&mut reply);
        let (digest, slots) = (digest.to_be_bytes(), [self.anchor as u16; 2]);
        let record = OnceRecord { digest, slots, reply: reply.into(), custody: None };
        Some((id[..].try_into().ok()?, record, Duration::from_millis(*life_ms)))
    }

    /// What its verdict does to its jobs.
    pub fn job_edit(&self, has_committed: bool) -> JobEdit {
        if has_committed == self.handover.is_some() { JobEdit::Resume } else { JobEdit::Remove }
    }

    /// Gives its jobs their verdict in a copy of the keys.
    pub fn show_jobs(&self, keyspace: &mut Keyspace, has_committed: bool) {
        for Jobs { stream, tokens } in &self.jobs {
            keyspace.show_jobs(stream, tokens, self.job_edit(has_committed));
        }
    }

    fn job_count(&self) -> usize {
        self.jobs.iter().map(|it| it.tokens.len()).sum()
    }

    fn bytes(&self) -> usize {
        let value_bytes = |it: &Fate| it.value.as_ref().map_or(0, |it| it.packed.len());
        let writes: usize =
            self.writes.iter().map(|it| size::HOLD + it.key.len() + value_bytes(it)).sum();
        let handover = self.handover.as_ref().map_or(0, Message::encoded_len);
        size::HELD_KEY * (1 + self.job_count()) + writes + handover
    }
}

/// The first and the last of each run of consecutive tokens, such as one take gives.
fn runs_of(tokens: &[u64]) -> impl Iterator<Item = (u64, u64)> {
    tokens.chunk_by(|a, b| a + 1 == *b).map(|it| (it[0], it[it.len() - 1]))
}

/// A run of tokens in doubt. Its position is the first.
#[derive(Clone)]
struct Run {
    last: u64,
    id: AttemptId,
}

impl Named for Run {
    const IS_BUNCHED: bool = true;

    fn name(&self) -> &[u8] {
        b""
    }
}

fn bytes_of(case: &Case) -> usize {
    size::HELD_KEY + size::PACT_SLOT * case.pact.slots.len() + size::PLEDGE * case.pledges.len()
}

/// A request's entries are split only when some of their slots move or are settled without the others.
#[derive(Clone, Default)]
pub struct Intents {
    cases: ByAttempt<Case>,
    intents: ByAttempt<Intent>,
    /// For each stream, the runs of tokens in doubt.
    jobs: OrdMap<Bytes, Tree<Run>>,
    /// The `WB.ONCE` ids of the handovers.
    ids: OrdSet<Bytes>,
    /// See [`wire::intents::Pledged::forgotten`].
    forgotten: Time,
    bytes: usize,
}

#[derive(Clone, PartialEq, Message)]
pub struct SavedIntents {
    #[prost(message, repeated, tag = "1")]
    cases: Vec<Case>,
    #[prost(message, repeated, tag = "2")]
    intents: Vec<Intent>,
    #[prost(message, required, tag = "3")]
    forgotten: Time,
}

impl Intents {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    pub fn forgotten(&self) -> Time {
        self.forgotten
    }

    pub fn case(&self, id: AttemptId) -> Option<&Case> {
        self.cases.get(id)
    }

    pub fn cases(&self) -> impl Iterator<Item = &Case> {
        self.cases.values()
    }

    /// The requests whose first slot has a pledge from before this time.
    pub fn cases_before(&self, time: Time) -> impl Iterator<Item = &Case> {
        self.cases.before(time)
    }

    /// The pledge of each of these slots.
    pub fn pledged(&self, part: &PartId) -> impl Iterator<Item = Option<Time>> {
        let case = self.case(part.attempt);
        part.slots().map(move |slot| case?.pledged(slot))
    }

    pub fn get(&self, id: AttemptId) -> Option<&Intent> {
        self.intents.get(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Intent> {
        self.intents.values()
    }

    pub fn before(&self, time: Time) -> impl Iterator<Item = &Intent> {
        self.intents.before(time)
    }

    /// The intents on a stream's jobs, some more than once.
    pub fn on_stream(&self, stream: &[u8]) -> impl Iterator<Item = &Intent> + use<'_> {
        let runs = self.jobs.get(stream).into_iter().flat_map(Tree::iter);
        runs.map(|(_, run)| self.get(run.id).expect("a run has its intent"))
    }

    /// Those that have jobs in doubt.
    pub fn streams(&self) -> impl Iterator<Item = &Bytes> {
        self.jobs.keys()
    }

    pub fn has_stream(&self, stream: &[u8]) -> bool {
        self.jobs.contains_key(stream)
    }

    /// Whether any of these ascending tokens is in doubt.
    pub fn has_any_job(&self, stream: &[u8], tokens: &[u64]) -> bool {
        let Some(index) = self.jobs.get(stream) else { return false };
        runs_of(tokens)
            .any(|(first, last)| index.floor(last, b"").is_some_and(|it| it.last >= first))
    }

    #[inline]
    pub fn has_id(&self, id: &OnceId) -> bool {
        self.ids.contains(&id[..])
    }

    /// Adds these pledges to any that the request has in other slots.
    pub fn pledge(&mut self, mut case: Case) {
        if let Some(earlier) = self.remove_case(case.pact.id) {
            let others = earlier.pledges.into_iter().filter(|it| case.pledged(it.slot()).is_none());
            case.pledges.extend(Vec::from_iter(others));
            case.pledges.sort_unstable_by_key(Pledge::slot);
        }
        if !case.pledges.is_empty() {
            self.bytes += bytes_of(&case);
            self.cases.insert(case.pact.id, case.pledges[0].time, case);
        }
    }

    fn remove_case(&mut self, id: AttemptId) -> Option<Case> {
        let case = self.cases.remove(id)?;
        self.bytes -= bytes_of(&case);
        Some(case)
    }

    /// Adds it to any that its request has in other slots.
    pub fn add(&mut self, mut intent: Intent) {
        if let Some(earlier) = self.remove(intent.id) {
            intent.since = intent.since.min(earlier.since);
            intent.writes.extend(earlier.writes);
            intent.writes.sort_unstable_by(|a, b| a.key.cmp(&b.key));
            intent.jobs.extend(earlier.jobs);
            intent.handover = intent.handover.or(earlier.handover);
        }
        if intent.is_empty() {
            return;
        }
        for Jobs { stream, tokens } in &intent.jobs {
            let index = self.jobs.entry(stream.clone()).or_default();
            for (first, last) in runs_of(tokens) {
                index.insert(first, b"", Run { last, id: intent.id });
            }
        }
        self.ids.extend(intent.once().map(|it| it.id.clone()));
        self.bytes += intent.bytes();
        self.intents.insert(intent.id, intent.since, intent);
    }

    pub fn remove(&mut self, id: AttemptId) -> Option<Intent> {
        let intent = self.intents.remove(id)?;
        for Jobs { stream, tokens } in &intent.jobs {
            let Some(index) = self.jobs.get_mut(stream) else { continue };
            runs_of(tokens).for_each(|(first, _)| _ = index.remove(first, b""));
            if index.is_empty() {
                self.jobs.remove(stream);
            }
        }
        intent.once().and_then(|it| self.ids.remove(&it.id));
        self.bytes -= intent.bytes();
        Some(intent)
    }

    /// Adds `millis` to the life that the request has given this key, if that has this expiry. Returns whether it has.
    pub fn put_off(&mut self, id: AttemptId, (key, expiry): (&[u8], u64), millis: u64) -> bool {
        let Some(intent) = self.intents.get_mut(id) else { return false };
        let position = intent.writes.binary_search_by_key(&key, |it| &it.key).ok();
        let value = position.and_then(|it| intent.writes[it].value.as_mut());
        let has_it = |it: &&mut Value| {
            it.given_life.map(|given| given.saturating_add_signed(it.shift)) == Some(expiry)
        };
        value.filter(has_it).map(|it| it.shift = it.shift.saturating_add_unsigned(millis)).is_some()
    }

    /// Takes out what the request has in doubt in some slots.
    pub fn take(&mut self, id: AttemptId, has: impl Fn(u16) -> bool) -> Option<Intent> {
        let mut rest = self.remove(id)?;
        let taken = rest.split_off(has);
        if !rest.is_empty() {
            self.add(rest);
        }
        Some(taken).filter(|it| !it.is_empty())
    }

    /// A part may be logged after its request was given up. Its pledges then stay for as long as its intent.
    pub fn discard(&mut self, id: AttemptId, has: impl Fn(u16) -> bool, settled: Time) {
        if self.get(id).is_none() && self.drop_pledges(id, has) {
            self.forgotten = self.forgotten.max(settled);
        }
    }

    /// Returns whether there were any.
    fn drop_pledges(&mut self, id: AttemptId, has: impl Fn(u16) -> bool) -> bool {
        let Some(mut case) = self.remove_case(id) else { return false };
        let count = case.pledges.extract_if(.., |it| has(it.slot())).count();
        if !case.pledges.is_empty() {
            self.pledge(case);
        }
        count > 0
    }

    pub fn save(&self) -> Option<SavedIntents> {
        let mut saved = SavedIntents {
            cases: self.cases().cloned().collect(),
            intents: self.iter().cloned().collect(),
            forgotten: self.forgotten,
        };
        saved.cases.sort_unstable_by_key(|it| it.pact.id);
        saved.intents.sort_unstable_by_key(|it| it.id);
        (saved != SavedIntents::default()).then_some(saved)
    }

    /// All that must go with these slots. A take stays behind, since only this shard's session knows it.
    pub fn part(&self, slots: &SlotSet) -> Option<SavedIntents> {
        let mut intents = self.clone();
        intents.keep_only(slots);
        let mut part = intents.save()?;
        part.intents.iter_mut().flat_map(|it| &mut it.handover).for_each(|it| it.take = None);
        Some(part)
    }

    /// A slot that comes back replaces what it may have left here.
    pub fn absorb(&mut self, SavedIntents { cases, intents, forgotten }: SavedIntents) {
        for case in cases {
            self.take(case.pact.id, |slot| case.pledged(slot).is_some());
            self.pledge(case);
        }
        intents.into_iter().for_each(|it| self.add(it));
        self.forgotten = self.forgotten.max(forgotten);
    }

    pub fn keep_only(&mut self, slots: &SlotSet) {
        let is_gone = |slot| !slots.contains(slot);
        let split = self.cases().filter(|it| it.pledges.iter().any(|it| is_gone(it.slot())));
        for id in Vec::from_iter(split.map(|it| it.pact.id)) {
            self.take(id, is_gone);
            self.drop_pledges(id, is_gone);
        }
    }

    pub fn check_invariants(&self) {
        let sizes = self.cases().map(bytes_of).chain(self.iter().map(Intent::bytes));
        assert_eq!(self.bytes, sizes.sum());
        let runs = self.jobs.values().flat_map(Tree::iter);
        let indexed: usize = runs.map(|(first, run)| (run.last - first + 1) as usize).sum();
        assert_eq!(indexed, self.iter().map(Intent::job_count).sum());
        for intent in self.iter() {
            let keys = intent.writes.iter().map(|it| &it.key);
            assert!(keys.clone().is_sorted_by(|a, b| a < b));
            let mut keys = keys.chain(intent.jobs.iter().map(|it| &it.stream));
            let case = self.case(intent.id).expect("an intent has its pledges");
            assert!(keys.all(|key| case.pledged(slot_of(key)).is_some()));
        }
    }
}
