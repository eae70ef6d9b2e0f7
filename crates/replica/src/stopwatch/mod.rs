//! Keeps this replica from getting to the end of a life that no quorum has timed.
//!
//! No replica holds an envelope before its client has sent it, a sound stopwatch does not gain, and a quorum includes a
//! sound one. So a life may end once a quorum has held its envelope for its length. Each replica's [`Word`] says two things:
//!
//! - **When it got the unsettled envelopes.** The log settles a life by counting it from when a quorum had it.
//! - **The age up to which it has timed the settled lives.** If the shard's age is further, order time has leapt, and
//!   the replica has a *debt*. The log writes off what a quorum owes.
//!
//! `quorum` makes a [`Timing`] of the words, for each envelope. The `gate` holds the replica back where the log cannot
//! act in time: after a leap, and at the end of a life that came late and is not settled.

mod elapsed;
mod gate;
mod quorum;
mod word;

use std::time::Duration;

use clock::Bounds;
use machine::state::{Arrival, Finding, State, Tables, Timing};
use machine::{Rule, payload};
use order::{Now, Order, Time};
use prost::Message;

use crate::Config;
pub use elapsed::Uptime;
use elapsed::{Elapsed, Lap};
use quorum::Words;
use word::{DEBT_MIN, TOLERANCE, Word, is_late, span};

/// A peer counts as heard for this long.
const WORD_LIFE: Duration = Duration::from_millis(500);
/// A replica that is further behind is away. Those that are not heard have this long to show that nothing is owed.
const GRACE: Duration = Duration::from_secs(1);
/// While the shard has lives, a lane writes at least this often, so that the age may run on.
const INTERVAL: Duration = Duration::from_millis(200);

pub struct Stopwatch {
    own: Word,
    /// By lane, each peer's last word and when that came.
    heard: Vec<Option<(Duration, Word)>>,
    /// What the disk has, and whether the envelopes that have come since need another.
    saved: Word,
    is_saved_stale: bool,
    pub elapsed: Elapsed,
    /// Whether it knows the cluster's clock, and whether it has ever been able to make findings.
    knows_time: bool,
    has_run: bool,
    /// By how much the time that it has just found may be behind. Absent once its bounds have borne that time out.
    may_trail_by: Option<Duration>,
    /// Since when it has heard a majority without a break.
    in_touch_since: Option<Duration>,
    /// The age up to which it has timed the settled lives, but for the finding that it has `missed`.
    timed: Time,
    /// The highest age that any finding has vouched for. So no debt holds the shard for longer than the age may lead that.
    vouched: Time,
    /// It has followed order time up to here, so it knows of any fall.
    witnessed: Time,
    /// The latest finding that was made while it was away.
    missed: Option<Finding>,
    /// A second stopwatch, which shows order time. It was started before the cluster's clock got to `spare_since`.
    spare: Time,
    spare_since: Time,
    /// Its own last finding, and whether that is from this turn.
    finding: Finding,
    is_current: bool,
    /// Since when it has held back a write-off.
    owed_since: Option<Duration>,
    /// Nothing is owed to the applied lives that began up to this stamp. Something may be to the next.
    square: Time,
    is_in_doubt: bool,
    /// What `square` was when it last had an envelope written at once.
    hastened: Time,
    presumes_lives: bool,
    /// See [`Config::started`].
    started: Option<Uptime>,
}

impl Stopwatch {
    pub fn new(config: &Config, order: &Order, state: &State) -> Stopwatch {
        let memo = order.memo().and_then(|it| Word::decode(it).ok()).filter(Word::is_sound);
        let saved = memo.unwrap_or(Word { timed: Time::MAX, ..Word::default() });
        let is_exacting = order.replicas() > 1;
        let mut own = Word { lane: config.lane as u32, is_exacting, uptime: None, ..saved.clone() };
        // The envelopes that came soon after the saved word were punctual, or there would be a newer one.
        let mut presumed = own.at + 2 * GRACE;
        if !Rule::LatenessIsRemembered.is_kept() {
            (own.arrivals, presumed) = (Vec::new(), Time::MAX);
        }
        let mut witnessed = own.horizon;
        for lane in 0..order.full_replicas() {
            let last = order.unapplied_in(lane, Time::ZERO).last();
            let through = last.map_or(state.tables.stamp, |it| it.time).min(presumed);
            if own.at != Time::ZERO && through > own.settled {
                own.add(Arrival { lane: lane as u32, through, ..Arrival::default() }, false);
            }
            witnessed = witnessed.max(through.min(own.horizon + 2 * GRACE));
        }
        let stopped = if Rule::OutagesCount.is_kept() { own.wall } else { Time::ZERO };
        let stop = config.started.zip(saved.uptime).and_then(|(now, then)| now.since(then));
        let mut stopwatch = Stopwatch {
            heard: vec![None; order.replicas()],
            is_saved_stale: false,
            elapsed: Elapsed::since(stopped).with_stop(stop),
            knows_time: false,
            has_run: false,
            may_trail_by: Some(Duration::ZERO),
            in_touch_since: None,
            timed: own.timed,
            vouched: Time::ZERO,
            witnessed,
            missed: None,
            spare: Time::ZERO,
            spare_since: Time::MAX,
            finding: Finding::default(),
            is_current: false,
            owed_since: None,
            square: Time::ZERO,
            is_in_doubt: false,
            hastened: Time::ZERO,
            presumes_lives: config.presumes_lives,
            started: config.started,
            own,
            saved,
        };
        // A peer's checkpoint may have reached the disk before the word that tells of it.
        stopwatch.note_finding(state.tables.finding());
        stopwatch
    }

    /// Call it at the start of each turn.
    pub fn advance(&mut self, now: Now, bounds: Bounds, order: &mut Order, state: &State) {
        let tables = &state.tables;
        self.run_on(now, bounds, order.is_started());
        self.own.written_off = tables.written_off();
        // A shard of four may have gained a log-only replica.
        self.heard.resize(order.replicas(), None);
        let unsettled = if order.is_log_only() {
            // It passes no gate, and only the others know which lives are settled.
            self.words().highest(|it| it.settled).next()
        } else {
            self.own.applied = self.own.applied.max(tables.stamp);
            tables.lives.first_unsettled().map_or(Time::MAX, |it| it.time)
        };
        self.own.forget_settled(order.applied_time().min(unsettled.previous()));
        self.note_state(order, tables);
        self.note_arrivals(order, tables);
        self.own.horizon = order.horizon();
        if self.knows_time && order.is_started() && self.own.at <= self.own.horizon + GRACE {
            self.witnessed = self.own.horizon;
            if self.missed.is_some() {
                (self.timed, self.missed) = (self.own.timed, None);
                self.spare_since = Time::MAX;
            }
        }
        let words = order.take_notes().filter_map(|it| Word::decode(&*it).ok());
        for word in words.filter(|it| it.is_sound() && it.lane != self.own.lane) {
            if let Some(heard) = self.heard.get_mut(word.lane as usize) {
                *heard = Some((now.mono, word));
            }
        }
        let finding = self.find(now.mono, order, state);
        (self.finding, self.is_current) = (finding.unwrap_or(self.finding), finding.is_some());
        self.make_up_lost_time(bounds);
    }

    fn run_on(&mut self, now: Now, bounds: Bounds, is_started: bool) {
        let Lap { gain, loss } = self.elapsed.lap(now.mono, bounds, is_started);
        let by_stopwatch = self.own.at + gain - loss;
        self.knows_time = now.cluster_time != Time::ZERO;
        self.own.at = if self.knows_time { now.cluster_time } else { by_stopwatch };
        self.may_trail_by = match bounds.latest.filter(|_| self.knows_time) {
            Some(latest) => {
                self.may_trail_by.and(Some(latest.since(self.own.at))).filter(|&it| it > TOLERANCE)
            }
            None => (!self.knows_time || self.may_trail_by.is_some()).then_some(Duration::ZERO),
        };
        self.own.wall = self.elapsed.clocks().1;
        self.own.shift(span(by_stopwatch, self.own.at));
        self.spare = self.spare + gain - loss;
        if self.timed < Time::MAX {
            self.timed = self.timed + gain - loss;
        }
    }

    /// Nobody can outvote a shard's only replica, so that waits for its region's check. Others wait only if much is at stake.
    fn awaits_region(&self) -> bool {
        self.heard.len() == 1 && !self.elapsed.unchecked().is_zero() || self.elapsed.is_in_doubt()
    }

    /// A peer's checkpoint has just been installed, with these tables.
    pub fn note_skip(&mut self, tables: &Tables) {
        self.note_finding(tables.finding());
    }

    /// The unsettled lives of a checkpoint have come with it.
    fn note_state(&mut self, order: &Order, tables: &Tables) {
        let unknown = (0..order.full_replicas() as u32).map(|lane| self.own.held(lane)).min();
        let after = unknown.unwrap_or_default().max(self.square);
        for begun in tables.lives.unsettled_after(after) {
            if self.own.held(begun.lane) < begun.time {
                let is_timed = Rule::LatenessIsRemembered.is_kept();
                self.add_arrival(
                    begun.lane,
                    begun.time,
                    if is_timed { self.own.at } else { begun.time },
                );
            }
        }
    }

    fn note_arrivals(&mut self, order: &Order, tables: &Tables) {
        for lane in 0..order.full_replicas() {
            for envelope in order.unapplied_in(lane, self.own.held(lane as u32)) {
                let finding = payload::timing(envelope.ops.clone()).finding;
                self.add_arrival(lane as u32, envelope.time, self.own.at);
                self.note_finding(finding);
                // Its lives begin at this age or later, and it is only from now that they are timed here.
                let written_off = finding.written_off.max(tables.written_off());
                let age = envelope.time.max(self.own.at) - Duration::from_millis(written_off);
                if self.knows_time {
                    self.lower_to(age.max(tables.age()));
                }
            }
        }
        // A stopwatch that is far ahead of the age may have gained, so it saves nothing up against a later leap.
        // It is no leap if a clock that was found on slow answers is put right.
        if self.knows_time {
            let at = self.own.at + self.may_trail_by.unwrap_or_default();
            let age = at + TOLERANCE - tables.ageing.written_off();
            self.lower_to(age.max(tables.age()));
        }
        let by_wall = self.missed.map_or(Time::MAX, |it| it.age_by(self.own.wall));
        self.timed = self.timed.max(self.vouched);
        self.own.timed = self.timed.min(by_wall).max(self.vouched).max(Time::ZERO.next());
    }

    fn lower_to(&mut self, age: Time) {
        (self.timed, self.vouched) = (self.timed.min(age), self.vouched.min(age));
    }

    fn add_arrival(&mut self, lane: u32, through: Time, at: Time) {
        let late = span(through, at);
        let arrival = Arrival { lane, through, late, last: late, excess: 0 };
        self.own.add(arrival, self.knows_time);
        let drift = |word: &Word| span(word.wall, word.at);
        self.is_saved_stale |= is_late(arrival, self.own.is_exacting)
            || !self.knows_time
            || through > self.saved.at + GRACE
            || drift(&self.own).abs_diff(drift(&self.saved)) > DEBT_MIN.as_nanos() as u64 / 2;
    }

    /// Order time may have fallen and leapt back while this replica was away. Only the date of a finding shows that.
    fn note_finding(&mut self, finding: Finding) {
        self.vouched = self.vouched.max(finding.age());
        let is_prompt = self.has_run && self.own.at <= finding.at + GRACE;
        if finding.at > self.missed.map_or(self.witnessed + INTERVAL, |it| it.at)
            && !is_prompt
            && Rule::MissedFindingsGoByDate.is_kept()
        {
            self.missed = Some(finding);
        }
    }

    /// The words of this replica and of the peers that it hears.
    fn words(&self) -> Words<'_> {
        let now = self.elapsed.clocks().0;
        let heard = self.heard.iter().flatten().filter(|(came, _)| now < *came + WORD_LIFE);
        Words::new(heard.map(|it| &it.1).chain([&self.own]), self.heard.len())
    }

    /// After a cold start or a cut, the first to hear each other need not be those that had the last writes in time.
    fn awaits_peers(&self) -> bool {
        let now = self.elapsed.clocks().0;
        let recent = self.words().only(|it| self.own.at < it.at + WORD_LIFE);
        self.in_touch_since.is_none_or(|it| now < it + GRACE) && !recent.is_everyone()
    }

    fn find(&mut self, now: Duration, order: &Order, state: &State) -> Option<Finding> {
        let in_touch_since = self.in_touch_since.take();
        if !self.knows_time || !order.is_started() || self.awaits_region() {
            return None;
        }
        self.has_run = true;
        if !self.words().is_majority() {
            return None;
        }
        self.in_touch_since = in_touch_since.or(Some(now));
        let words = self.words().abreast_of(&self.own);
        let finding = words.finding(self.own.written_off)?;
        // A write-off makes every life longer, and those that have yet to speak may show that none is owed.
        let debt = Duration::from_millis(finding.written_off - self.own.written_off);
        let is_rash = debt > TOLERANCE && state.has_lives() && !words.is_everyone();
        self.owed_since = is_rash.then(|| self.owed_since.unwrap_or(now));
        self.owed_since.is_none_or(|it| it + GRACE <= now).then_some(finding)
    }

    /// A replica that has lost time, as in a freeze, sets its stopwatch by a finding that was made since.
    fn make_up_lost_time(&mut self, bounds: Bounds) {
        let certain = self.own.at.min(bounds.earliest + DEBT_MIN);
        if bounds.latest.is_some()
            && self.spare + DEBT_MIN >= certain
            && self.spare_since < Time::MAX
        {
            self.spare = self.spare.min(self.own.at);
        } else {
            (self.spare, self.spare_since) = (certain, bounds.latest.unwrap_or(Time::MAX));
        }
        if self.is_current && self.spare_since <= self.finding.at {
            let age = self.spare - Duration::from_millis(self.finding.written_off);
            self.timed = self.timed.max(age);
        }
    }

    /// What the next envelope should say.
    pub fn timing(&self) -> Timing {
        let last = self.heard.iter().flatten().map(|it| &it.1).chain([&self.own]);
        let last = Words::new(last, self.heard.len());
        let arrivals =
            || self.words().arrivals(last, self.finding.written_off, !self.awaits_peers());
        Timing {
            finding: self.finding,
            arrivals: self.is_current.then(arrivals).unwrap_or_default(),
        }
    }

    /// For how long the lane may be quiet. It is less while a read may be waiting for a timing, or soon will be.
    pub fn interval(&mut self, state: &State) -> Duration {
        let (tables, at) = (&state.tables, self.own.at);
        if self.is_in_doubt
            && self.hastened < self.square
            && let Some(first) = tables.lives.unsettled_after(self.square).next()
            && (self.words().verdict(first.lane, first.time, self.finding.written_off))
                .is_some_and(|it| it.is_final)
        {
            self.hastened = self.square;
            return Duration::ZERO;
        }
        let is_awaited = self.is_in_doubt
            || self.finding.written_off > tables.written_off()
            || tables.ageing.has_gap(at)
            || tables.first_unsettled_end(at + 2 * INTERVAL).is_some();
        if is_awaited && self.is_current { INTERVAL / 4 } else { INTERVAL }
    }

    /// Tells the peers and the disk. Call it when the turn's envelopes have been appended, and before anything is sent or written.
    pub fn publish(&mut self, order: &mut Order, state: &State) {
        self.note_arrivals(order, &state.tables);
        let by_disk = self.saved.timed + self.own.wall.since(self.saved.wall);
        let is_overstated = self.saved.at != Time::ZERO && self.own.timed + DEBT_MIN / 2 < by_disk;
        if std::mem::take(&mut self.is_saved_stale) || is_overstated {
            let uptime = self.started.map(|it| it.after(self.elapsed.clocks().0));
            self.saved = Word { uptime, ..self.own.clone() };
            order.set_memo(self.saved.encode_to_vec().into());
        }
        if self.knows_time && order.is_started() && self.heard.len() > 1 && !self.awaits_region() {
            order.set_note(self.own.encode_to_vec());
        }
    }
}
