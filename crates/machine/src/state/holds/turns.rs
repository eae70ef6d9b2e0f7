//! Who goes first when requests want the same key. Nothing here is needed for safety.
//!
//! Nobody waits in the shard: whoever is turned away comes again. But they keep a *place* in the key's line. All with
//! one anchor share a place, and so do all ordinary commands. The place with the oldest request goes first.

use std::time::Duration;

use bytes::Bytes;
use cluster::{SlotSet, slot_of};
use imbl::OrdMap;
use level::fixed::size;
use level::{Level, Lifetimes};
use prost::Message;
use timestamp::Time;
use wire::holds::{Attempt, AttemptId, Seniority};

use super::detached;
use crate::Rule;

#[derive(Clone, Copy, PartialEq, Message)]
struct Place {
    /// Absent for ordinary commands.
    #[prost(uint32, optional, tag = "1")]
    anchor: Option<u32>,
    #[prost(message, required, tag = "2")]
    seniority: Seniority,
    /// When its oldest request last came.
    #[prost(message, required, tag = "3")]
    came: Time,
    /// Its turn has come, and lasts only until all who share it can have come again.
    #[prost(bool, tag = "4")]
    is_served: bool,
    /// As in [`Attempt`], and zero for ordinary commands.
    #[prost(uint32, tag = "5")]
    notice_ms: u32,
    /// It has been served in its deciding shard, and its decision can come for as long as its holds last.
    #[prost(bool, tag = "6")]
    awaits_decision: bool,
}

impl Place {
    /// Whoever waits comes again within a commit. That may take much longer from its region than from the asker's.
    fn stands(&self, asker: Option<&Attempt>, time: Time, lifetimes: Lifetimes) -> bool {
        if self.awaits_decision {
            return time < self.came + lifetimes.hold();
        }
        let commit = asker.map(|it| Duration::from_millis(it.notice_ms.max(self.notice_ms).into()));
        let life = commit.map(|it| if self.is_served { it } else { it * 3 / 2 });
        time < self.came + life.map_or(lifetimes.claim(), |it| it.min(lifetimes.claim()))
    }

    /// Whether a younger flush must wait for it. One that has been served comes again if another shard has turned it
    /// away, and the flush must not take this shard in between.
    fn holds_up_flush(&self, time: Time, level: Level) -> bool {
        let commit = Duration::from_millis(self.notice_ms.into()).min(level.lifetimes().claim());
        self.anchor.is_some()
            && match self.is_served {
                false => self.stands(None, time, level.lifetimes()),
                true => level.reaches(Level::FOURTH) && time < self.came + commit,
            }
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct Line {
    #[prost(message, repeated, tag = "1")]
    places: Vec<Place>,
    /// The first and the last of a series of holds that have been asked for. The first gave [notice](super::notices).
    #[prost(message, required, tag = "2")]
    noticed: Time,
    #[prost(message, required, tag = "3")]
    asked: Time,
    /// See [`super::held::Held::crossed`].
    #[prost(message, required, tag = "4")]
    pub crossed: Time,
    /// The first attempt of the only request that has wanted the key, if there has been no other.
    #[prost(message, optional, tag = "5")]
    sole: Option<AttemptId>,
}

impl Line {
    /// Whether no other place goes before the attempt. A turn is for those who were there when it came, or each
    /// newcomer would keep the others waiting for two more commits.
    pub fn admits(&self, attempt: &Attempt, time: Time, level: Level) -> bool {
        let has_missed_turn = |it: &Place| {
            level.reaches(Level::FOURTH)
                && it.is_served
                && it.anchor == Some(attempt.anchor)
                && it.came < attempt.seniority.born
        };
        let places = self.places.iter().filter(|it| !has_missed_turn(it));
        let places = places.filter(|it| it.stands(Some(attempt), time, level.lifetimes()));
        let first = places.min_by_key(|it| it.seniority);
        first
            .is_none_or(|it| attempt.seniority <= it.seniority || it.anchor == Some(attempt.anchor))
            || !Rule::OldestRequestGoesFirst.is_kept()
    }

    /// Returns since when the key has had notice.
    pub fn note_asked(&mut self, attempt: &Attempt, time: Time, lifetimes: Lifetimes) -> Time {
        let first = attempt.seniority.first;
        self.sole = Some(first).filter(|_| *self == Line::default() || self.sole == Some(first));
        if self.noticed == Time::ZERO || time >= self.asked + lifetimes.notice() {
            self.noticed = time;
        }
        (self.asked, self.crossed) = (time, if attempt.is_plain { self.crossed } else { time });
        self.noticed
    }

    pub fn note_refused(&mut self, attempt: Option<&Attempt>, time: Time, lifetimes: Lifetimes) {
        self.sole = None;
        self.keep_place(attempt, false, time, lifetimes);
    }

    /// An ordinary request has been put off, so it has not had its turn even if it found this key free.
    pub fn wait_on(&mut self, time: Time, lifetimes: Lifetimes) {
        self.places.iter_mut().filter(|it| it.anchor.is_none()).for_each(|it| it.is_served = false);
        self.note_refused(None, time, lifetimes);
    }

    /// An attempt that `is_served` keeps its place too, since another shard may turn it away.
    pub fn keep_place(
        &mut self,
        attempt: Option<&Attempt>,
        is_served: bool,
        time: Time,
        lifetimes: Lifetimes,
    ) {
        let anchor = attempt.map(|it| if is_served { it.anchor } else { it.next_anchor });
        let own = attempt.map(|it| it.seniority);
        self.places.retain(|it| {
            let is_over = it.anchor == anchor && it.is_served && !is_served;
            it.stands(attempt, time, lifetimes) && !is_over && Some(it.seniority) != own
        });
        let shared = self.places.iter_mut().find(|it| it.anchor == anchor);
        // Nobody knows which of the commands is the oldest.
        let seniority = own.or(shared.as_ref().map(|it| it.seniority));
        let seniority = seniority.unwrap_or(Seniority { born: time, ..Seniority::default() });
        let notice_ms = attempt.map_or(0, |it| it.notice_ms);
        let place =
            Place { anchor, seniority, came: time, is_served, notice_ms, awaits_decision: false };
        match shared {
            Some(shared) if seniority <= shared.seniority => *shared = place,
            Some(_) => {}
            None => self.places.push(place),
        }
    }

    /// The attempt has found the key free in its deciding shard. Its slowest holder may answer much later.
    pub fn await_decision(&mut self, attempt: &Attempt) {
        let own = self.places.iter_mut().filter(|it| it.seniority == attempt.seniority);
        own.for_each(|it| it.awaits_decision = true);
    }

    /// A decision or an ordinary command has used the key.
    fn note_used(&mut self, attempt: Option<&Attempt>) {
        self.places.retain_mut(|place| {
            place.is_served |= attempt.is_none() && place.anchor.is_none();
            attempt.is_none_or(|it| it.seniority != place.seniority)
        });
    }

    fn bytes(&self, key: &[u8]) -> usize {
        size::HELD_KEY + key.len() + size::HOLD * self.places.len()
    }
}

/// The place of a flush that has yet to be sent, in the lines of all keys.
#[derive(Clone, Copy, PartialEq, Message)]
struct Bar {
    #[prost(message, required, tag = "1")]
    since: Time,
    #[prost(message, required, tag = "2")]
    until: Time,
    /// Its turn has come, so it keeps older requests away too.
    #[prost(bool, tag = "3")]
    is_served: bool,
    /// Since when a younger flush has waited. It inherits this bar.
    #[prost(message, optional, tag = "4")]
    next: Option<Time>,
}

/// A flush has been told that its turn has come. No key is held until it has run, whatever other flushes do.
#[derive(Clone, Copy, PartialEq, Message)]
struct Pass {
    #[prost(message, required, tag = "1")]
    born: Time,
    #[prost(message, required, tag = "2")]
    until: Time,
}

#[derive(Clone, Default)]
pub struct Turns {
    lines: OrdMap<Bytes, Line>,
    bar: Option<Bar>,
    /// In the order in which they lapse. Empty below level 3.
    passes: Vec<Pass>,
    /// Until then a command on all keys waits for every hold to end.
    barred_until: Option<Time>,
    bytes: usize,
}

#[derive(Clone, PartialEq, Message)]
pub struct SavedTurns {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    keys: Vec<Bytes>,
    #[prost(message, repeated, tag = "4")]
    lines: Vec<Line>,
    #[prost(message, optional, tag = "3")]
    barred_until: Option<Time>,
    #[prost(message, optional, tag = "5")]
    bar: Option<Bar>,
    #[prost(message, repeated, tag = "6")]
    passes: Vec<Pass>,
}

impl Turns {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
            && self.barred_until.is_none()
            && self.bar.is_none()
            && self.passes.is_empty()
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn line(&self, key: &[u8]) -> Option<&Line> {
        self.lines.get(key)
    }

    /// Changes the key's line, which is made if there is none.
    pub fn edit<R>(&mut self, key: &[u8], change: impl FnOnce(&mut Line) -> R) -> R {
        if !self.lines.contains_key(key) {
            self.bytes += Line::default().bytes(key);
            self.lines.insert(detached(key), Line::default());
        }
        let line = self.lines.get_mut(key).expect("it was just made");
        self.bytes -= line.bytes(key);
        let result = change(line);
        self.bytes += line.bytes(key);
        result
    }

    pub fn note_used(&mut self, key: &[u8], attempt: Option<&Attempt>) {
        if self.line(key).is_some_and(|it| !it.places.is_empty()) {
            self.edit(key, |line| line.note_used(attempt));
        }
    }

    /// A request is done with the key.
    pub fn note_done(&mut self, key: &[u8]) {
        if self.line(key).is_some_and(|it| it.sole.is_some()) {
            self.remove(key);
        }
    }

    pub fn is_barred(&self, time: Time) -> bool {
        self.barred_until.is_some_and(|until| time < until)
    }

    pub fn bars(&self, attempt: &Attempt, time: Time) -> bool {
        let is_behind = |it: Bar| it.is_served || it.since < attempt.seniority.born;
        self.is_barred(time)
            || self.passes.last().is_some_and(|it| time < it.until)
            || self.bar.is_some_and(|it| time < it.until && is_behind(it))
    }

    pub fn note_keyless_refused(&mut self, until: Time) {
        self.barred_until = Some(until);
    }

    /// A flush does not say which pass is its own. Those that are left last at least as long as the others' would.
    pub fn note_flushed(&mut self, time: Time) {
        self.passes.retain(|it| time < it.until);
        self.passes.drain(..self.passes.len().min(1));
        self.barred_until = None;
        self.bar = self.bar.and_then(|it| Some(Bar { since: it.next?, next: None, ..it }));
    }

    /// Returns whether the turn of a flush has come.
    pub fn bar(&mut self, born: Time, has_holds: bool, time: Time, level: Level) -> bool {
        let standing = self.bar.filter(|it| time < it.until);
        let older = standing.filter(|it| it.since < born);
        let (since, until) =
            older.map_or((born, time + level.lifetimes().claim()), |it| (it.since, it.until));
        let is_ahead = |it: &Place| it.seniority.born <= since && it.holds_up_flush(time, level);
        let is_served = !has_holds && !self.lines.values().flat_map(|it| &it.places).any(is_ahead);
        let youngest = standing.map(|it| it.next.unwrap_or(it.since).max(born));
        self.bar = Some(Bar { since, until, is_served, next: youngest.filter(|&it| it > since) });
        if is_served && level.reaches(Level::THIRD) {
            self.give_pass(born, time, level.lifetimes());
        } else if level.reaches(Level::FOURTH) {
            // It must ask again, and its pass would keep out the very request for which it waits.
            self.passes.retain(|it| it.born != born);
        }
        is_served
    }

    fn give_pass(&mut self, born: Time, time: Time, lifetimes: Lifetimes) {
        self.passes.retain(|it| it.born != born && time < it.until);
        self.passes.push(Pass { born, until: time + lifetimes.claim() });
    }

    /// Returns the keys whose lines have ended.
    pub fn forget_lapsed(&mut self, time: Time, lifetimes: Lifetimes) -> Vec<Bytes> {
        self.barred_until.take_if(|until| time >= *until);
        self.bar.take_if(|it| time >= it.until);
        self.passes.retain(|it| time < it.until);
        let lapsed = self.lines.iter().filter(|(_, line)| {
            time >= line.asked + lifetimes.notice()
                && line.places.iter().all(|it| !it.stands(None, time, lifetimes))
        });
        let keys = Vec::from_iter(lapsed.map(|(key, _)| key.clone()));
        keys.iter().for_each(|key| self.remove(key));
        keys
    }

    /// The lines that go with these slots.
    pub fn part(&self, slots: &SlotSet) -> SavedTurns {
        let lines = self.lines.iter().filter(|(key, _)| slots.contains(slot_of(key)));
        let (keys, lines) = lines.map(|(key, it)| (key.clone(), it.clone())).unzip();
        SavedTurns { keys, lines, ..SavedTurns::default() }
    }

    pub fn absorb(&mut self, SavedTurns { keys, lines, .. }: SavedTurns) {
        keys.iter().zip(lines).for_each(|(key, line)| self.edit(key, |it| *it = line));
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.lines.keys()
    }

    pub fn save(&self) -> SavedTurns {
        let (keys, lines) = self.lines.iter().map(|(key, it)| (key.clone(), it.clone())).unzip();
        SavedTurns {
            keys,
            lines,
            barred_until: self.barred_until,
            bar: self.bar,
            passes: self.passes.clone(),
        }
    }

    pub fn load(saved: SavedTurns) -> Turns {
        let mut turns = Turns {
            barred_until: saved.barred_until,
            bar: saved.bar,
            passes: saved.passes.clone(),
            ..Turns::default()
        };
        turns.absorb(saved);
        turns
    }

    fn remove(&mut self, key: &[u8]) {
        self.bytes -= self.lines.remove(key).map_or(0, |it| it.bytes(key));
    }
}
