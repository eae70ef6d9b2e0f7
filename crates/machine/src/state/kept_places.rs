//! The places in line of the blocked pops that a move has dismissed.
//!
//! Each gateway parks its own pops again, and those of a near region come back first. So their
//! places go along with the slot, and no pop is served while an earlier place is kept for another.
//! A place whose pop does not come back lapses, since its client may have left.

use std::sync::Arc;

use bytes::Bytes;
use cluster::{SlotSet, slot_of_qualified};
use imbl::OrdMap;
use prost::Message;
use timestamp::Time;

use super::waiters::Waiter;

/// The places that are kept in one line.
#[derive(Clone, Message)]
pub struct KeptLine {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    /// The number of the [`keyspace::Kind`] that its pops wait for.
    #[prost(uint32, tag = "2")]
    awaits: u32,
    /// The [`Waiter::since`] of each pop, the latest first.
    #[prost(message, repeated, tag = "3")]
    places: Vec<Time>,
    /// When they lapse. Absent while the slot has no owner, since no pop can come back then.
    #[prost(message, optional, tag = "4")]
    until: Option<Time>,
}

#[derive(Clone, Default)]
pub struct KeptPlaces {
    lines: OrdMap<(Bytes, u32), Arc<KeptLine>>,
}

impl KeptPlaces {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// Keeps the places of these pops in the slots that are being given, with any that are kept there already.
    pub fn keep<'a>(&mut self, waiters: impl Iterator<Item = &'a Waiter>, slots: &SlotSet) {
        for &Waiter { ref wait, since, .. } in waiters.filter(|it| it.wait.is_pop()) {
            for (key, kind) in wait.items().filter(|it| slots.contains(slot_of_qualified(it.0))) {
                let awaits = kind as u32;
                let empty = || KeptLine { key: key.clone(), awaits, ..KeptLine::default() }.into();
                let line = self.lines.entry((key.clone(), awaits)).or_insert_with(empty);
                Arc::make_mut(line).places.push(since);
            }
        }
        self.add(Vec::from_iter(self.lines_in(slots).map(|it| KeptLine { until: None, ..it })));
    }

    pub fn add(&mut self, lines: impl IntoIterator<Item = KeptLine>) {
        for mut line in lines {
            line.key = Bytes::copy_from_slice(&line.key);
            line.places.sort_unstable_by(|a, b| b.cmp(a));
            self.lines.insert((line.key.clone(), line.awaits), Arc::new(line));
        }
    }

    pub fn lines(&self) -> impl Iterator<Item = KeptLine> {
        self.lines.values().map(|line| KeptLine::clone(line))
    }

    pub fn lines_in(&self, slots: &SlotSet) -> impl Iterator<Item = KeptLine> {
        self.lines().filter(|line| slots.contains(slot_of_qualified(&line.key)))
    }

    /// The shard has gained these slots, and their pops can come back until this time.
    pub fn open(&mut self, slots: &SlotSet, until: Time) {
        let lines = self.lines_in(slots).map(|line| KeptLine { until: Some(until), ..line });
        self.add(Vec::from_iter(lines));
    }

    /// Forgets the places that have lapsed, and those of slots that another shard has taken.
    pub fn forget_lapsed(&mut self, time: Time, is_handing_over: bool) {
        let is_kept = |line: &Arc<KeptLine>| line.until.map_or(is_handing_over, |it| time <= it);
        self.lines = self.lines.clone().into_iter().filter(|(_, line)| is_kept(line)).collect();
    }

    pub fn has_one_before(&self, key: &Bytes, awaits: u32, since: Time) -> bool {
        let line = self.lines.get(&(key.clone(), awaits));
        line.and_then(|line| line.places.last()).is_some_and(|&first| first < since)
    }

    /// The pop with this place has come back.
    pub fn release(&mut self, key: &Bytes, awaits: u32, since: Time) {
        let name = (key.clone(), awaits);
        let Some(line) = self.lines.get_mut(&name).map(Arc::make_mut) else { return };
        if let Ok(position) = line.places.binary_search_by(|it| since.cmp(it)) {
            line.places.remove(position);
        }
        if line.places.is_empty() {
            self.lines.remove(&name);
        }
    }
}
