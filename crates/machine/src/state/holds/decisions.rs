//! What a shard has decided for other shards' keys.
//!
//! A decision is *open* until all its holders have stored it. It then *fades* for the life of a hold, since an
//! attempt that took its hold just before the release still brings the older value.

use bytes::Bytes;
use cluster::SlotSet;
use imbl::OrdMap;
use level::fixed::size;
use prost::Message;
use timestamp::Time;
use wire::holds::{AttemptId, Fate, Value, Verdict, Version};

use super::detached;

#[derive(Clone, PartialEq, Message)]
pub struct Fading {
    #[prost(message, required, tag = "1")]
    end: Time,
    #[prost(message, required, tag = "2")]
    pub verdict: Verdict,
}

#[derive(Clone, Default)]
pub struct Decisions {
    open: OrdMap<AttemptId, std::sync::Arc<Verdict>>,
    fading: OrdMap<(Time, AttemptId), std::sync::Arc<Fading>>,
    /// An index of both.
    values: OrdMap<(Bytes, Version), Value>,
    bytes: usize,
    /// It matters only within an envelope, so it is not saved.
    last: Version,
}

fn values_of(verdict: &Verdict) -> impl Iterator<Item = (&Bytes, &Value)> {
    verdict.keys.iter().filter_map(|Fate { key, value }| Some((key, value.as_ref()?)))
}

fn bytes_of(verdict: &Verdict) -> usize {
    let each = values_of(verdict).map(|(key, it)| size::HELD_KEY + key.len() + it.packed.len());
    size::HELD_KEY + each.sum::<usize>()
}

impl Decisions {
    pub fn len(&self) -> usize {
        self.open.len()
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn open_bytes_before(&self, time: Time) -> usize {
        self.open().filter(|it| it.as_of < time).map(bytes_of).sum()
    }

    pub fn open(&self) -> impl Iterator<Item = &Verdict> {
        self.open.values().map(|it| &**it)
    }

    pub fn fading(&self) -> impl Iterator<Item = &Fading> {
        self.fading.values().map(|it| &**it)
    }

    pub fn next_version(&mut self, time: Time) -> Version {
        let index = if self.last.time == time { self.last.index + 1 } else { 1 };
        self.last = Version { time, index };
        self.last
    }

    /// What an open decision has made of the key.
    pub fn value_by(&self, id: AttemptId, key: &Bytes) -> Option<&Value> {
        let version = values_of(self.open.get(&id)?).next()?.1.version;
        self.values.get(&(key.clone(), version))
    }

    /// The key's value at `time`, if that is later than `known`.
    pub fn value_at(&self, key: &Bytes, known: Version, time: Time) -> Option<&Value> {
        let ((found, version), value) =
            self.values.get_prev(&(key.clone(), Version { time, index: u64::MAX }))?;
        (found == key && *version > known).then_some(value)
    }

    pub fn record(&mut self, verdict: Verdict) {
        if !self.open.contains_key(&verdict.id) {
            let verdict = self.index(verdict);
            self.open.insert(verdict.id, verdict.into());
        }
    }

    pub fn restore(&mut self, Fading { end, verdict }: Fading) {
        if !self.fading.contains_key(&(end, verdict.id)) {
            let verdict = self.index(verdict);
            self.fading.insert((end, verdict.id), Fading { end, verdict }.into());
        }
    }

    pub fn fade(&mut self, id: AttemptId, end: Time) {
        if let Some(verdict) = self.open.remove(&id).map(std::sync::Arc::unwrap_or_clone)
            && let Some(twin) = self.fading.insert((end, id), Fading { end, verdict }.into())
        {
            self.unindex(&twin.verdict);
        }
    }

    pub fn next_end(&self) -> Option<Time> {
        self.fading.get_min().map(|((end, _), _)| end.next())
    }

    pub fn forget_faded(&mut self, time: Time) {
        while let Some(&(name, _)) = self.fading.get_min().filter(|((end, _), _)| *end < time) {
            let faded = self.fading.remove(&name).expect("it was just found");
            self.unindex(&faded.verdict);
        }
    }

    pub fn keep_only(&mut self, slots: &SlotSet) {
        let has = |it: &Verdict| slots.contains(it.anchor as u16);
        if self.open().all(has) && self.fading().all(|it| has(&it.verdict)) {
            return;
        }
        let all = std::mem::replace(self, Decisions { last: self.last, ..Decisions::default() });
        all.open().filter(|it| has(it)).for_each(|it| self.record(it.clone()));
        all.fading().filter(|it| has(&it.verdict)).for_each(|it| self.restore(it.clone()));
    }

    pub fn check_invariants(&self) {
        let all = self.open().chain(self.fading().map(|it| &it.verdict));
        assert_eq!(self.bytes, all.map(bytes_of).sum());
        assert!(self.bytes > 0 || self.values.is_empty());
    }

    fn index(&mut self, mut verdict: Verdict) -> Verdict {
        for Fate { key, value } in &mut verdict.keys {
            *key = detached(key);
            if let Some(value) = value {
                value.packed = detached(&value.packed);
                self.values.insert((key.clone(), value.version), value.clone());
            }
        }
        self.bytes += bytes_of(&verdict);
        verdict
    }

    fn unindex(&mut self, verdict: &Verdict) {
        self.bytes -= bytes_of(verdict);
        values_of(verdict).for_each(|(key, it)| _ = self.values.remove(&(key.clone(), it.version)));
    }
}
