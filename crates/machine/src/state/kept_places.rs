//! The places in line of the blocked pops that a move has dismissed.
//!
//! Each gateway parks its own pops again, and those of a near region come back first. So their
//! places go along with the slot, and no pop is served while an earlier place is kept for another.
//! A place whose pop does not come back lapses, since its client may have left.

use std::sync::Arc;

use bytes::Bytes;
use cluster::{SlotSet, slot_of_qualified};
use imbl::OrdMap;
use level::Level;
use prost::Message;
use timestamp::Time;

use super::waiters::Waiter;

/// The places that are kept in one line.
#[derive(Clone, PartialEq, Message)]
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
    /// Its places are left out, since they are those of the line before it. Only a hand-over has such lines.
    #[prost(bool, tag = "5")]
    is_like_last: bool,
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
        let mut last = Arc::new(KeptLine::default());
        for mut line in lines {
            if std::mem::take(&mut line.is_like_last) {
                line.places.clone_from(&last.places);
            }
            line.key = Bytes::copy_from_slice(&line.key);
            line.places.sort_unstable_by(|a, b| b.cmp(a));
            last = Arc::new(line);
            self.lines.insert((last.key.clone(), last.awaits), last.clone());
        }
    }

    pub fn lines(&self) -> impl Iterator<Item = KeptLine> {
        self.lines.values().map(|line| KeptLine::clone(line))
    }

    pub fn lines_in(&self, slots: &SlotSet) -> impl Iterator<Item = KeptLine> {
        self.lines().filter(|line| slots.contains(slot_of_qualified(&line.key)))
    }

    /// The lines that a hand-over carries. Workers often all wait on the same lists, and from level 3 their places go only once.
    pub fn lines_to_send(&self, slots: &SlotSet, level: Level) -> Vec<KeptLine> {
        let mut lines = Vec::from_iter(self.lines_in(slots));
        for index in (1..lines.len()).rev().filter(|_| level.reaches(Level::THIRD)) {
            if lines[index].places == lines[index - 1].places {
                (lines[index].places, lines[index].is_like_last) = (Vec::new(), true);
            }
        }
        lines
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_lines_are_sent_once_and_arrive_whole() {
        let line = |(key, count): (&'static str, u64)| KeptLine {
            key: key.into(),
            places: (0..count).map(Time::from_nanos).collect(),
            ..KeptLine::default()
        };
        let mut giver = KeptPlaces::default();
        giver.add([("a", 10), ("b", 10), ("c", 10), ("d", 3), ("e", 3)].map(line));
        for (level, count) in [(Level::SECOND, 36), (Level::THIRD, 13)] {
            let (sent, mut taker) =
                (giver.lines_to_send(&SlotSet::all(), level), KeptPlaces::default());
            assert_eq!(sent.iter().map(|it| it.places.len()).sum::<usize>(), count);
            taker.add(sent);
            assert!(taker.lines().eq(giver.lines()));
        }
    }
}
