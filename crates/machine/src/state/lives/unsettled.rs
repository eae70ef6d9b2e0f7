//! Lists the lives that may yet be owed time, so that putting them off never searches the shard.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use keyspace::{Keyspace, Level, Life};
use prost::Message;
use timestamp::{Ageing, Time};

use super::timing::{Arrival, Timing};
use crate::Rule;
use crate::state::Delay;
use crate::state::holds::Holds;
use crate::state::once::{OnceId, OnceTable};

/// The log cannot settle a life of fewer milliseconds before its end. So no read waits for that, and it ends between envelopes too.
const BRIEF: u64 = 250;

/// The lives that one envelope gave a length, or passed on to another key.
#[derive(Clone, PartialEq, Message)]
pub struct Begun {
    #[prost(message, required, tag = "1")]
    pub stamp: Time,
    /// The envelope's lane, and its time there. The stamp is higher if another lane has the same time.
    #[prost(uint32, tag = "2")]
    pub lane: u32,
    #[prost(message, required, tag = "3")]
    pub time: Time,
    /// In the order of their commands, with the expiries that those gave them.
    #[prost(message, repeated, tag = "4")]
    keys: Vec<Life>,
    #[prost(bytes = "vec", repeated, tag = "5")]
    once_ids: Vec<Vec<u8>>,
    /// The expiries of the brief lives, in ascending order.
    #[prost(uint64, repeated, tag = "6")]
    brief: Vec<u64>,
    /// Those of the others that no envelope has ended, in descending order.
    #[prost(uint64, repeated, tag = "7")]
    longer: Vec<u64>,
    /// The age at which they all began.
    #[prost(message, required, tag = "8")]
    age: Time,
    /// Whether any key got its life from another.
    #[prost(bool, tag = "9")]
    has_heirs: bool,
}

impl Begun {
    pub(super) fn new(stamp: Time, lane: u32, time: Time, age: Time) -> Begun {
        Begun { stamp, lane, time, age, ..Begun::default() }
    }

    pub(super) fn note_once_id(&mut self, id: &OnceId) {
        self.once_ids.push(id.to_vec());
    }

    pub(super) fn with_keys(mut self, keys: Vec<Life>) -> Begun {
        for life in &keys {
            if life.inherited_from.is_some() {
                self.has_heirs = true;
            } else if self.is_brief(life) {
                self.brief.push(life.expiry);
            } else {
                self.longer.push(life.expiry);
            }
        }
        self.brief.sort_unstable();
        self.brief.dedup();
        self.longer.sort_unstable_by(|a, b| b.cmp(a));
        self.longer.dedup();
        Begun { keys, ..self }
    }

    pub fn has_lives(&self) -> bool {
        !self.keys.is_empty() || !self.once_ids.is_empty()
    }

    pub fn has_brief_lives(&self) -> bool {
        !self.brief.is_empty()
    }

    /// The order time at which the first of its brief lives ends that outlasts `time`.
    pub fn brief_end_after(&self, time: Time, ageing: Ageing) -> Time {
        let index = self.brief.partition_point(|&it| end_of(it, ageing) <= time);
        self.brief.get(index).map_or(Time::MAX, |&it| end_of(it, ageing))
    }

    /// The same for the others.
    pub fn longer_end_after(&self, time: Time, ageing: Ageing) -> Time {
        let count = self.longer.partition_point(|&it| time < end_of(it, ageing));
        self.longer[..count].last().map_or(Time::MAX, |&it| end_of(it, ageing))
    }

    /// What `timing` says of its envelope.
    fn arrival(&self, timing: &Timing) -> Option<Arrival> {
        Arrival::find(&timing.arrivals, self.lane, self.time)
    }

    /// The milliseconds that its lives are owed if it came then, with so many written off.
    pub fn owed(&self, arrival: Arrival, written_off: u64) -> u64 {
        let start = arrival.of(self.time) - Duration::from_millis(written_off);
        if arrival.late > 0 { millis(start).saturating_sub(millis(self.age)) } else { 0 }
    }

    fn is_brief(&self, life: &Life) -> bool {
        life.expiry < millis(self.age) + BRIEF
    }

    fn own_lives(&self) -> impl Iterator<Item = &Life> {
        self.keys.iter().filter(|it| it.inherited_from.is_none())
    }
}

/// A listed life has been given another expiry, by the envelope with the stamp `at`.
#[derive(Clone, PartialEq, Message)]
pub struct Shift {
    #[prost(message, required, tag = "1")]
    life: Life,
    #[prost(uint64, tag = "2")]
    to: u64,
    #[prost(message, required, tag = "3")]
    at: Time,
}

#[derive(Clone, Default, PartialEq)]
pub struct Unsettled {
    /// Oldest first.
    pub list: VecDeque<Begun>,
    /// Several envelopes may list one key with one expiry. By these each finds it again after another has put it off.
    shifts: BTreeMap<Life, (u64, Time)>,
}

/// Where lives are put off, and what came of that.
pub struct PutOffs<'a> {
    keyspace: &'a mut Keyspace,
    once: &'a mut OnceTable,
    holds: &'a mut Holds,
    /// The stamp that the keys get.
    stamp: Time,
    /// A time above the stamps of all listed lives, and at most that of the next to be listed.
    pub at: Time,
    /// Present if a checker wants to know.
    pub delays: Option<Vec<Delay>>,
    /// Some key was in a slot that has been given away.
    pub has_met_given_slot: bool,
}

impl<'a> PutOffs<'a> {
    pub fn new(
        keyspace: &'a mut Keyspace,
        (once, holds): (&'a mut OnceTable, &'a mut Holds),
        stamp: Time,
        is_recorded: bool,
    ) -> PutOffs<'a> {
        let delays = is_recorded.then(Vec::new);
        PutOffs { keyspace, once, holds, stamp, at: stamp, delays, has_met_given_slot: false }
    }
}

impl Unsettled {
    pub fn save(&self, level: Level) -> (Vec<Begun>, Vec<Shift>) {
        let shift = |(life, &(to, at)): (&Life, &(u64, Time))| Shift { life: life.clone(), to, at };
        let mut list = Vec::from(self.list.clone());
        let mut shifts = Vec::from_iter(self.shifts.iter().map(shift));
        if level.reaches(Level::THIRD) {
            Life::omit_repeated_keys(lives_in(&mut list, &mut shifts));
        }
        (list, shifts)
    }

    pub fn load(mut list: Vec<Begun>, mut shifts: Vec<Shift>) -> Unsettled {
        Life::fill_in_keys(lives_in(&mut list, &mut shifts));
        let shifts = shifts.into_iter().map(|it| (it.life, (it.to, it.at)));
        Unsettled { list: list.into(), shifts: shifts.collect() }
    }

    /// Each listed key, with the age at which it or its field got that life.
    pub fn keys(&self) -> impl Iterator<Item = (&[u8], Time)> {
        self.list.iter().flat_map(|begun| begun.keys.iter().map(|it| (&it.key[..], begun.age)))
    }

    /// The list for a restored shard, whose ages are so many milliseconds higher and whose lanes are others.
    pub fn restored(&self, later: u64) -> impl Iterator<Item = Begun> {
        self.list.iter().filter(|it| it.has_lives()).map(move |begun| {
            let mut keys = begun.keys.clone();
            for life in &mut keys {
                life.expiry = self.expiry_of(&life.under(&life.key), begun).saturating_add(later);
            }
            let age = begun.age + Duration::from_millis(later);
            let once_ids = begun.once_ids.clone();
            Begun { once_ids, ..Begun::new(begun.stamp, 0, begun.time, age) }.with_keys(keys)
        })
    }

    /// Where an envelope's commands have passed on all the fields of a hash, names those whose lives are unsettled.
    pub fn name_inherited_fields(&self, lives: Vec<Life>) -> Vec<Life> {
        let source = |it: &Life| {
            Some((
                it.database().number(),
                it.inherited_from.clone().filter(|_| it.is_of_all_fields())?,
            ))
        };
        let mut by_source =
            BTreeMap::from_iter(lives.iter().filter_map(|it| Some((source(it)?, BTreeSet::new()))));
        if by_source.is_empty() {
            return lives;
        }
        let holder = |it: &Life| (it.database().number(), it.key.clone());
        for begun in &self.list {
            for life in begun.keys.iter().filter(|it| it.field.is_some()) {
                if let Some(fields) = by_source.get_mut(&holder(life)) {
                    fields.insert((
                        life.field.clone(),
                        self.expiry_of(&life.under(&life.key), begun),
                    ));
                }
            }
        }
        let mut named = Vec::new();
        for mut life in lives {
            let own = || BTreeSet::from([(life.field.clone(), life.expiry)]);
            for field in source(&life).map_or_else(own, |it| by_source[&it].clone()) {
                if let Some(fields) =
                    by_source.get_mut(&holder(&life)).filter(|_| field.0.is_some())
                {
                    fields.insert(field.clone());
                }
                (life.field, life.expiry) = field;
                named.push(life.clone());
            }
        }
        named
    }

    /// The envelopes that `timing` would leave unsettled, as far as they are [old enough](old_enough) at this age.
    pub fn left_by(&self, timing: &Timing, age: Time) -> impl Iterator<Item = &Begun> {
        old_enough(self.list.iter().skip_while(|it| it.arrival(timing).is_some()), age)
    }

    /// Settles the oldest envelopes, as far as `timing` says when they came. Their lives count from then. The brief
    /// ones that are over at `age` stay so, since a read may have shown that.
    pub fn settle(&mut self, timing: &Timing, age: Time, put_offs: &mut PutOffs) {
        while let Some(begun) = self.list.front()
            && let Some(arrival) = begun.arrival(timing)
        {
            let owed = begun.owed(arrival, timing.finding.written_off);
            if owed > 0 {
                let ids = begun.once_ids.iter().filter_map(|it| OnceId::try_from(&it[..]).ok());
                for id in BTreeSet::from_iter(ids) {
                    put_offs.once.put_off(&id, Duration::from_millis(owed));
                }
                let (after, through) = (begun.stamp.previous(), begun.stamp);
                let delay = Delay { after, through, lives: Vec::new(), millis: owed };
                put_offs.delays.iter_mut().for_each(|it| it.push(delay.clone()));
                self.put_off(0, put_offs, millis(age), |expiry| expiry.saturating_add(owed));
            }
            self.list.pop_front();
        }
    }

    /// An envelope has got to this age, and ends the lives that are over by then. One that `is_in_gap` runs no command, so
    /// no client can tell that it keeps all but the brief ones for their settling.
    pub fn pass(&mut self, age: Time, is_in_gap: bool, put_offs: &mut PutOffs) {
        let present = millis(age);
        for index in 0..old_enough(self.list.iter(), age).count() {
            let longer = &self.list[index].longer;
            let left = longer.partition_point(|&it| present <= it);
            let are_kept =
                left < longer.len() && is_in_gap && Rule::GapsEndNoUnsettledLife.is_kept();
            if are_kept {
                self.put_off(index, put_offs, u64::MAX, |_| present);
            }
            self.list[index].longer.splice(left.., are_kept.then_some(present));
        }
    }

    /// The order time of the first end that is not a brief life's, among the envelopes that are old enough at `time`.
    pub fn first_end(&self, time: Time, ageing: Ageing) -> Option<Time> {
        let begun = old_enough(self.list.iter(), time - ageing.written_off());
        begun.filter_map(|it| it.longer.last()).min().map(|&it| end_of(it, ageing))
    }

    /// Drops the shifts that no listed life can need, now and then. `last` is the stamp before this one.
    pub fn forget_shifts(&mut self, last: Time, stamp: Time) {
        let oldest = self.list.front().map_or(Time::MAX, |it| it.stamp);
        if millis(last) / BRIEF != millis(stamp) / BRIEF {
            self.shifts.retain(|_, &mut (_, at)| oldest < at);
        }
    }

    /// Gives each life of one envelope at least this expiry, under whichever keys it has by now, unless it has ended. The
    /// brief ones have done so below the expiry `brief_from`.
    fn put_off(
        &mut self,
        index: usize,
        into: &mut PutOffs,
        brief_from: u64,
        least: impl Fn(u64) -> u64,
    ) {
        let list = std::mem::take(&mut self.list);
        let origin = &list[index];
        let longer_from = origin.longer.last().copied().unwrap_or(u64::MAX);
        for life in origin.own_lives() {
            let from = if origin.is_brief(life) { brief_from } else { longer_from };
            if from <= life.expiry || from <= self.expiry_of(life, origin) {
                self.raise(life.clone(), origin, least(life.expiry), origin, into);
            }
        }
        for begun in list.range(index..).filter(|it| it.has_heirs) {
            for life in &begun.keys {
                if let Some(source) = &life.inherited_from {
                    let least = self.expiry_of(&life.under(source), begun);
                    self.raise(life.under(&life.key), begun, least, origin, into);
                }
            }
        }
        self.list = list;
    }

    /// What has become of the expiry with which this envelope listed a life.
    fn expiry_of(&self, listed: &Life, begun: &Begun) -> u64 {
        let mut life = listed.clone();
        while let Some(&(to, _)) = self.shifts.get(&life).filter(|it| begun.stamp < it.1) {
            life.expiry = to;
        }
        life.expiry
    }

    fn raise(&mut self, mut life: Life, of: &Begun, least: u64, by: &Begun, into: &mut PutOffs) {
        let least = least.min(i64::MAX as u64);
        if least <= life.expiry {
            return;
        }
        life.expiry = self.expiry_of(&life, of);
        let Some(millis) = least.checked_sub(life.expiry).filter(|&it| it > 0) else { return };
        if into.keyspace.put_off(&life, millis, into.stamp) | into.holds.put_off(&life, millis) {
            into.has_met_given_slot |= !into.keyspace.owns(life.slot());
            if let Some(delays) = &mut into.delays {
                let after = by.stamp.previous();
                delays.push(Delay { after, through: after, lives: vec![life.clone()], millis });
            }
        }
        self.shifts.insert(life, (least, into.at));
    }
}

fn lives_in<'a>(
    list: &'a mut [Begun],
    shifts: &'a mut [Shift],
) -> impl Iterator<Item = &'a mut Life> {
    list.iter_mut().flat_map(|it| &mut it.keys).chain(shifts.iter_mut().map(|it| &mut it.life))
}

/// The envelopes that may have a life which is over at this age, and not brief.
fn old_enough<'a>(
    list: impl Iterator<Item = &'a Begun>,
    age: Time,
) -> impl Iterator<Item = &'a Begun> {
    list.take_while(move |it| millis(it.age) + BRIEF < millis(age))
}

fn millis(age: Time) -> u64 {
    age.nanos() / 1_000_000
}

/// The order time at which a key with this expiry is gone.
fn end_of(expiry: u64, ageing: Ageing) -> Time {
    Time::from_nanos(ageing.time_of(keyspace::end_of(expiry)))
}
