//! What the log says about the lives of keys and `WB.ONCE` ids.
//!
//! A life begins and ends by the shard's age, which is order time less what has been written off. Nothing here judges a
//! clock: each envelope brings a [`Timing`] from `replica/src/stopwatch/`, which takes effect before its batches.
//!
//! A life is *settled* by the first timing that says when a quorum got its envelope, and counts from then if that was
//! late. If it ends before that, it does so on time, and the replicas wait until it has had its length.

mod timing;
mod unsettled;

use std::collections::BTreeSet;

use keyspace::{Context, Keyspace, Life};
use prost::Message;
use timestamp::{AGE_LEAD, Ageing, Calendar, Time};

use super::moves::GiverAges;
use super::once::OnceId;
use super::{Delay, State, StepKind, Tables};
use crate::Rule;
use crate::payload::Payload;
pub use timing::{Arrival, Finding, Timing};
pub use unsettled::Begun;
use unsettled::{PutOffs, Shift, Unsettled};

/// The shard's calendar may trail the wall clocks by this many milliseconds without being wrong.
const CALENDAR_ERROR: i64 = 50;

#[derive(Clone, Default, PartialEq)]
pub struct Lives {
    /// The latest.
    finding: Finding,
    /// The highest age that a quorum has timed all lives to. `WB.ONCE` ids need not end on time, so they end by this.
    settled_age: Time,
    /// While an envelope is being applied, the last on its list is that one.
    unsettled: Unsettled,
}

/// The form of [`Lives`] in a checkpoint.
#[derive(PartialEq, Message)]
pub struct SavedLives {
    #[prost(message, required, tag = "1")]
    finding: Finding,
    #[prost(message, required, tag = "2")]
    settled_age: Time,
    #[prost(message, repeated, tag = "3")]
    unsettled: Vec<Begun>,
    #[prost(message, repeated, tag = "4")]
    shifts: Vec<Shift>,
}

impl Lives {
    /// The unsettled envelopes with stamps above this one, oldest first.
    pub fn unsettled_after(&self, stamp: Time) -> impl Iterator<Item = &Begun> {
        let list = &self.unsettled.list;
        list.range(list.partition_point(|it| it.stamp <= stamp)..)
    }

    pub fn first_unsettled(&self) -> Option<&Begun> {
        self.unsettled.list.front()
    }

    /// The keys whose lives may yet be owed time, each with the age at which that life began.
    pub fn unsettled_keys(&self) -> impl Iterator<Item = (&[u8], Time)> {
        self.unsettled.keys()
    }

    /// The envelope that is being applied has begun this id's life.
    pub(super) fn note_once_id(&mut self, id: &OnceId) {
        self.unsettled.list.back_mut().into_iter().for_each(|it| it.note_once_id(id));
    }

    pub(super) fn save(&self, level: keyspace::Level) -> Option<SavedLives> {
        let (Lives { finding, settled_age, .. }, (unsettled, shifts)) =
            (self, self.unsettled.save(level));
        let saved = SavedLives { finding: *finding, settled_age: *settled_age, unsettled, shifts };
        (saved != SavedLives::default()).then_some(saved)
    }

    pub(super) fn load(saved: SavedLives) -> Lives {
        let SavedLives { finding, settled_age, unsettled, shifts } = saved;
        Lives { finding, settled_age, unsettled: Unsettled::load(unsettled, shifts) }
    }
}

/// The expiries that commands counted from the present, in ascending order.
pub(super) fn expiries_of(keys: &[Life]) -> Vec<u64> {
    let mut expiries =
        Vec::from_iter(keys.iter().filter(|it| it.inherited_from.is_none()).map(|it| it.expiry));
    expiries.sort_unstable();
    expiries.dedup();
    expiries
}

impl Tables {
    /// Where lives begin and keys end, as of the last envelope.
    pub fn age(&self) -> Time {
        Time::from_nanos(self.ageing.at(self.stamp.nanos()))
    }

    /// How far `WB.ONCE` ids have ended.
    pub fn measured_age(&self) -> Time {
        if self.is_timed() { self.lives.settled_age } else { self.ended_age() }
    }

    /// How far keys have ended. Above level 1 that is the age.
    pub fn ended_age(&self) -> Time {
        Time::from_nanos(self.ageing.measured_at(self.stamp.nanos()))
    }

    /// Whether any envelope has had a [`Timing`].
    pub fn is_timed(&self) -> bool {
        self.ageing.until().is_some()
    }

    /// The latest finding. The lives from before the first [`Timing`] all count as settled.
    pub fn finding(&self) -> Finding {
        let written_off = self.written_off();
        match self.is_timed() {
            true => self.lives.finding,
            false => Finding { at: self.stamp, calendar: self.calendar_for_lives(), written_off },
        }
    }

    /// The milliseconds by which the age is behind order time for good.
    pub fn written_off(&self) -> u64 {
        self.ageing.written_off().as_millis() as u64
    }

    /// The milliseconds by which another shard is to take the age for behind order time. After a write-off the age
    /// stands still, and is less far behind than it will be. A life that was converted by the whole sum would lose the rest.
    pub(super) fn lag_for_loans(&self) -> i64 {
        let [stamp, age] = [self.stamp, self.age()].map(|it| (it.nanos() / 1_000_000) as i64);
        match self.levels.in_force().reaches(level::Level::THIRD) {
            true => (self.written_off() as i64).min(stamp - age),
            false => self.written_off() as i64,
        }
    }

    /// The first order time up to `time` at which a life would end that the next envelope may yet put off.
    pub fn first_unsettled_end(&self, time: Time) -> Option<Time> {
        self.lives.unsettled.first_end(time, self.ageing).filter(|&end| end <= time)
    }

    /// The envelopes that may have lives which the next one ends unsettled, if that has this time and timing. Each comes
    /// with the order time up to which it does, before any more is written off.
    pub fn ended_unsettled(
        &self,
        time: Time,
        timing: &Timing,
    ) -> impl Iterator<Item = (&Begun, Time)> {
        let stamp = time.max(self.stamp.next());
        let ageing = self.ageing_from(stamp, timing);
        let age =
            Time::from_nanos(if ageing.has_gap(stamp) { 0 } else { ageing.at(stamp.nanos()) });
        self.lives
            .unsettled
            .left_by(timing, age)
            .map(move |it| (it, age + self.ageing.written_off()))
    }

    fn calendar_for_lives(&self) -> Calendar {
        self.later_calendar(self.calendar()).unwrap_or(self.calendar())
    }

    /// The calendar with which `Keyspace::list_slot` dates the ends of lives for another server. That adds all that was
    /// written off, while commands leave out the last few milliseconds.
    pub fn calendar_for_listing(&self) -> Calendar {
        let undated = self.written_off() as i64 - self.ageing.dated();
        let of_commands = Calendar::from_millis(self.calendar().millis() - undated);
        self.later_calendar(self.calendar()).unwrap_or(of_commands)
    }

    /// The calendar of the replicas' wall clocks, if `calendar` is behind that, as it is for a while after order time
    /// has fallen behind.
    fn later_calendar(&self, calendar: Calendar) -> Option<Calendar> {
        let of_walls = match self.is_timed() {
            true => self.lives.finding.calendar,
            false => self.grants.calendar_of_walls()?,
        };
        let is_later = of_walls.millis() > calendar.millis().saturating_add(CALENDAR_ERROR);
        (is_later && Rule::RestoresGoByWallClocks.is_kept()).then_some(of_walls)
    }

    /// What goes with a shipment.
    pub(crate) fn giver_ages(&self) -> GiverAges {
        GiverAges {
            measured: self.measured_age(),
            written_off: self.ageing.written_off().as_millis() as i64,
            given: self.moves.departure().and_then(|it| it.measured).unwrap_or_default(),
            ..GiverAges::default()
        }
    }

    /// Whether batches are rejected because their author had not heard from a quorum how long a gap was. A life that
    /// began now would be charged the gap if that was an outage. And a command might find a key that has long been over.
    pub(super) fn has_gap(&self) -> bool {
        (self.ageing.has_gap(self.stamp) || self.grants.has_gap(self.stamp))
            && Rule::GapsStopBatches.is_kept()
    }

    /// Settles all lives up to `through`, where the age then stands until more is settled.
    pub(super) fn start_timing(&mut self, through: Time, calendar: Calendar) {
        let finding = Finding { at: through, calendar, written_off: self.written_off() };
        let settled_age = Time::from_nanos(self.ageing.measured_at(through.nanos()));
        self.lives = Lives { finding, settled_age, ..Lives::default() };
        self.ageing.stand_still_from(through);
        self.grants = Default::default();
    }

    /// For a shard that is restored from these sources' backup at `time`, with expiries in order time. Its replicas
    /// count the time since by their wall clocks, as a replica that was away does. Only a backup that was made from a
    /// single disk has unsettled lives. No quorum has timed those, so they count from the restore.
    pub(super) fn restore_timing<'a>(
        &mut self,
        sources: impl Iterator<Item = &'a Tables> + Clone,
        time: Time,
    ) {
        let calendars = sources.clone().filter_map(|it| it.later_calendar(self.calendar()));
        let calendar = calendars.max_by_key(|it| it.millis()).unwrap_or(self.calendar());
        if sources.clone().all(|it| it.levels.in_force() == level::Level::FIRST) {
            return self.restore_grants(sources, calendar, time);
        }
        self.ageing = Ageing::default();
        // A lone survivor raises the time on its disk by its own clock, so only the findings vouch for any of it.
        let timed = sources.clone().map(|it| it.ageing.until().unwrap_or(time)).max();
        self.start_timing(timed.map_or(time, |it| it.min(time)), calendar);
        let unsettled = sources.flat_map(|it| it.lives.unsettled.restored(it.written_off()));
        let mut unsettled = Vec::from_iter(unsettled);
        unsettled.sort_by_key(|it| it.stamp);
        self.lives.unsettled.list = unsettled.into();
    }

    /// Gives a snapshot what a later envelope's timing has for its lives. Returns whether no more can come.
    pub fn catch_up(&mut self, keyspace: &mut Keyspace, timing: &Timing) -> bool {
        let (age, stamp) = (self.age(), self.stamp);
        let mut put_offs = PutOffs::new(keyspace, (&mut self.once, &mut self.holds), stamp, false);
        put_offs.at = stamp.next();
        self.lives.unsettled.settle(timing, age, &mut put_offs);
        self.ageing.repay(timing.finding.written_off, stamp);
        keyspace.set_ageing(self.ageing);
        self.note_finding(timing.finding);
        self.lives.first_unsettled().is_none() && stamp <= timing.finding.at
    }

    /// For an outline, which knows of no lives. Its age stands still, and so is never above the true one.
    pub(super) fn follow_finding(&mut self, finding: Finding) {
        if !self.is_timed() {
            self.start_timing(self.stamp, self.calendar());
        }
        self.forget_unsettled();
        self.ageing.repay(finding.written_off, self.stamp);
        self.note_finding(finding);
    }

    /// Counts the lives that are left as settled.
    pub fn forget_unsettled(&mut self) {
        self.lives.unsettled = Unsettled::default();
    }

    fn note_finding(&mut self, finding: Finding) {
        let latest = std::cmp::max_by_key(finding, self.lives.finding, |it| it.at);
        self.lives.finding = latest.after_write_off(self.written_off());
    }

    /// How the shard ages from the next envelope on, if that has this stamp and timing.
    fn ageing_from(&self, stamp: Time, timing: &Timing) -> Ageing {
        let (mut ageing, before) = (self.ageing, stamp.previous());
        ageing.repay(timing.finding.written_off, before);
        // A life that has been unsettled for this long may be owed a whole outage, for which no replica should wait.
        let until = timing.finding.at.min(stamp) + AGE_LEAD;
        let left = self.lives.unsettled.left_by(timing, until - ageing.written_off());
        let stops = (left.take_while(|it| it.stamp + AGE_LEAD < until))
            .map(|it| it.longer_end_after(Time::ZERO, ageing).previous().max(it.stamp + AGE_LEAD));
        let until = stops.fold(until, Time::min);
        ageing.extend(until, before);
        ageing
    }

    /// Settles, writes off and puts off what the envelope's timing calls for. Returns the ageing from its stamp on, and
    /// what was put off if that `is_recorded`.
    fn take_timing(
        &mut self,
        keyspace: &mut Keyspace,
        timing: &Timing,
        is_recorded: bool,
    ) -> (Ageing, Vec<Delay>) {
        let (stamp, ageing) = (self.stamp, self.ageing_from(self.stamp, timing));
        let mut put_offs =
            PutOffs::new(keyspace, (&mut self.once, &mut self.holds), stamp, is_recorded);
        let [before, age] = [self.ageing.at(stamp.previous().nanos()), ageing.at(stamp.nanos())]
            .map(Time::from_nanos);
        self.lives.unsettled.settle(timing, before, &mut put_offs);
        self.lives.unsettled.pass(age, ageing.has_gap(stamp), &mut put_offs);
        // Those keys may have been shipped already.
        if put_offs.has_met_given_slot {
            self.moves.note_put_off();
        }
        (ageing, put_offs.delays.unwrap_or_default())
    }
}

impl State {
    /// Whether anything here can end by age. Slots that were given away may come back, a copy may be taken, and a
    /// held key may be given a life.
    pub fn has_lives(&self) -> bool {
        self.keyspace.next_end().is_some()
            || self.tables.once.next_expiry().is_some()
            || self.keyspace.has_tied_streams()
            || self.is_moving_lives()
    }

    fn is_moving_lives(&self) -> bool {
        self.tables.moves.is_handing_over()
            || self.tables.moves.is_receiving()
            || self.tables.holds.have_lives(self.tables.stamp)
    }

    /// An order time before which no key or lease ends.
    pub fn first_end(&self) -> Time {
        let first = self.keyspace.next_expiry().unwrap_or(Time::MAX);
        if self.is_moving_lives() || self.keyspace.has_tied_streams() { Time::ZERO } else { first }
    }

    /// Comes before an envelope's chores and batches. The stamp before its own was `last`.
    pub(super) fn begin_timing(
        &mut self,
        timing: &Timing,
        payload: &Payload,
        time: Time,
        last: Time,
    ) {
        let (stamp, had_lives) = (self.tables.stamp, self.has_lives());
        if !self.tables.is_timed() {
            self.tables.start_timing(last, self.tables.calendar_for_lives());
            self.keyspace.set_ageing(self.tables.ageing);
        }
        if !had_lives {
            self.tables.forget_unsettled();
        }
        let (mut ageing, mut delays) =
            self.tables.take_timing(&mut self.keyspace, timing, self.trail.is_on());
        if !had_lives {
            ageing.catch_up(stamp);
        }
        self.record_ends(last, &mut delays);
        self.tables.ageing = ageing;
        self.keyspace.set_ageing(ageing);
        self.tables.note_finding(timing.finding);
        if had_lives || !payload.batches.is_empty() {
            self.record_age(stamp, had_lives, delays);
        }
        let (age, lives) = (self.tables.age(), &mut self.tables.lives);
        let settled = lives.first_unsettled().map_or(stamp, |it| it.stamp).min(lives.finding.at);
        lives.settled_age = lives.settled_age.max(settled - ageing.written_off()).min(age);
        lives.unsettled.forget_shifts(last, stamp);
        lives.unsettled.list.push_back(Begun::new(stamp, payload.author, time, age));
    }

    /// Comes after the envelope's batches, if it `has_batches`.
    pub(super) fn finish_timing(&mut self, has_batches: bool, context: &mut Context) {
        let begun = self.tables.lives.unsettled.list.pop_back().expect("the envelope has begun");
        let keys = std::mem::take(&mut context.effects.lives);
        let keys = self.tables.lives.unsettled.name_inherited_fields(keys);
        self.trail.note_begun(&keys);
        let begun = begun.with_keys(keys);
        // One with no lives is listed so that a checker can tell how late any write's would have begun.
        if begun.has_lives() || has_batches && self.has_lives() {
            self.tables.lives.unsettled.list.push_back(begun);
        }
    }

    /// Tells a checker of the lives that have ended between the last envelope and this one. It must hear of
    /// the `delays` first.
    fn record_ends(&mut self, last: Time, delays: &mut Vec<Delay>) {
        if !self.trail.is_on() {
            return;
        }
        let (ageing, stamp) = (self.tables.ageing, self.tables.stamp);
        let lives = self.keyspace.lives_over_at(self.tables.age()).into_iter();
        let ends =
            lives.map(|it| keyspace::end_of(it.expiry)).filter(|&it| ageing.at(last.nanos()) < it);
        let times = ends.map(|it| Time::from_nanos(ageing.over_since(it)));
        for time in BTreeSet::from_iter(times.filter(|&it| it < stamp)) {
            self.record_age(time, true, std::mem::take(delays));
        }
    }

    fn record_age(&mut self, time: Time, had_lives: bool, delays: Vec<Delay>) {
        let (tables, keyspace) = (&self.tables, &self.keyspace);
        self.trail.record(time, &[], || {
            let age = Time::from_nanos(tables.ageing.at(time.nanos()));
            let (dating, ended) = (keyspace.dating(), keyspace.lives_over_at(age));
            StepKind::Aged { age, dating, had_lives, delays, ended, begun: Vec::new() }
        });
    }
}
