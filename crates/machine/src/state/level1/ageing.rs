//! Replays how level 1 ended lives: only once the log showed that the replicas had measured their length.
//!
//! Each replica keeps making *grants*, and every envelope carries the new ones that its author has heard of. A grant
//! supports an age in two ways, and the measured age is the higher that they give.
//!
//! - Its **limit** never passes the age that its replica has applied, and otherwise grows only as that replica's
//!   monotonic clock runs. The limit of a majority counts. It is exact, but stands still while nothing commits.
//! - Its reading of the replica's clocks carries the lane's **reach** on from the reading before, through any stall or
//!   restart. The reach of half of the lanes counts, less a margin.
//!
//! Order time that neither supports is written off. If all that is in doubt is when one lane's last batches were
//! stamped, only [their lives](super::unvouched) are put off.

use std::time::Duration;

use keyspace::Context;
use level::fixed::format::LANES_MAX;
use prost::Message;
use timestamp::{Ageing, Calendar, Time};

use super::unvouched::{Delay, LateRun, Report, Unvouched};
use crate::state::{State, Tables};

/// A reach counts for this much less. It covers the error of the cluster's clock, and batches too slightly late to report.
const MARGIN: Duration = Duration::from_millis(50);
/// Ages are whole milliseconds.
const ROUNDING: Duration = Duration::from_millis(2);
/// A write-off moves the date of every expiry. Less unmeasured time than this is left for the lanes to make up,
/// unless they have seen order time leap by it.
/// It exceeds what the limits trail by, since one wrong clock can lower every other lane's reach to its limit.
const WRITE_OFF_MIN: Duration = Duration::from_millis(250);
/// A longer leap is sure to be written off, unless half of the lanes have measured the time.
const SHORT_LEAP_MAX: Duration = WRITE_OFF_MIN.saturating_mul(2);
/// A shard that has not measured so much order time cannot vouch for the ends of the lives that it stops measuring.
const DOUBT_MIN: Duration = Duration::from_millis(50);
/// Once a majority has spoken, the other lanes have this long to show that unmeasured time did pass.
const GRACE: Duration = Duration::from_secs(1);
/// The measured age trails by less than this, unless an outage has yet to be counted.
const TRAIL_MAX: Duration = Duration::from_millis(500);
/// A reading that is further ahead of its envelope comes from a clock that is out of step.
const READING_LEAD_MAX: Duration = Duration::from_secs(1);

/// What a replica has measured, as of one instant.
#[derive(Clone, PartialEq, Message)]
pub struct Grant {
    #[prost(uint32, tag = "1")]
    pub lane: u32,
    #[prost(uint32, tag = "2")]
    pub lanes: u32,
    /// The age up to which it lets lives end.
    #[prost(message, required, tag = "3")]
    pub limit: Time,
    /// The cluster's clock, as it had it.
    #[prost(message, required, tag = "4")]
    pub at: Time,
    #[prost(message, required, tag = "5")]
    pub horizon: Time,
    /// Names its process, since each has its own monotonic clock.
    #[prost(fixed64, tag = "6")]
    pub boot: u64,
    /// Its monotonic clock, in nanoseconds.
    #[prost(uint64, tag = "7")]
    pub mono: u64,
    #[prost(message, required, tag = "8")]
    pub wall: Time,
    /// For each lane, the most nanoseconds by which its batches have come after their times, among those
    /// not yet vouched for that are in no run. Empty if all were punctual.
    #[prost(uint64, repeated, tag = "9")]
    pub tardiness: Vec<u64>,
    /// Its node is the whole cluster, so there is no other clock to ask.
    #[prost(bool, tag = "10")]
    pub is_alone: bool,
    /// The batches that came later still.
    #[prost(message, repeated, tag = "11")]
    pub runs: Vec<LateRun>,
    /// The nanoseconds that `mono` leaves out, since its clock was ahead of its region's.
    #[prost(uint64, tag = "12")]
    pub discounted: u64,
}

impl Grant {
    pub fn is_sound(&self) -> bool {
        self.lane < self.lanes && self.tardiness.len().max(self.lanes as usize) <= LANES_MAX
    }

    /// A measured time, and one part in a thousand more. That outweighs drift and trimming, so that sound clocks
    /// keep up with order time.
    fn with_drift(elapsed: Duration) -> Duration {
        elapsed + elapsed / 1000
    }

    fn runs_of(&self, author: usize) -> impl Iterator<Item = &LateRun> {
        self.runs.iter().filter(move |it| it.author as usize == author)
    }

    /// The bare reading of its clocks.
    fn undiscounted(&self) -> Grant {
        let mono = self.mono.saturating_add(self.discounted);
        Grant { boot: self.boot, mono, wall: self.wall, ..Grant::default() }
    }

    /// The time that both clocks have seen pass, or across a restart the wall clock alone.
    fn since(&self, earlier: &Grant) -> Duration {
        let by_wall = self.wall.since(earlier.wall);
        let by_mono = Duration::from_nanos(self.mono.saturating_sub(earlier.mono));
        if self.boot == earlier.boot { by_wall.min(by_mono) } else { by_wall }
    }
}

/// What a replica said last, and what follows from that.
#[derive(Clone, PartialEq, Message)]
struct Lane {
    #[prost(message, required, tag = "1")]
    grant: Grant,
    /// The age that it stands for, as of that grant.
    #[prost(message, required, tag = "2")]
    reach: Time,
    /// The nanoseconds that its clocks have gained on order time, and that the others have yet to be charged.
    #[prost(uint64, tag = "3")]
    gain: u64,
    /// When it was last charged more than the margin. A grant from before then cannot undo that.
    #[prost(message, required, tag = "4")]
    charged: Time,
    /// The part of `gain` that only takes back what order time had gained on it before.
    #[prost(uint64, tag = "5")]
    regained: u64,
    /// How much of its lag has yet to be set against a fall of order time, in nanoseconds.
    #[prost(uint64, tag = "6")]
    spare: u64,
    #[prost(message, required, tag = "7")]
    unvouched: Unvouched,
    #[prost(message, optional, tag = "8")]
    restart: Option<Restart>,
    /// The nanoseconds by which order time has leapt ahead of its clock and not come back, while the shard has had lives.
    #[prost(uint64, tag = "9")]
    leap: u64,
    /// When that last grew by more than rounding.
    #[prost(message, required, tag = "10")]
    leapt_at: Time,
}

/// A lane's process has changed while some of its batches may be in doubt. Its wall clock may have been put right
/// meanwhile, and then a freeze before those batches looks like time that it was down after them.
#[derive(Clone, Copy, PartialEq, Message)]
struct Restart {
    /// The time of the new process's first grant.
    #[prost(message, required, tag = "1")]
    at: Time,
    /// The nanoseconds by which that grant raised the lane's reach.
    #[prost(uint64, tag = "2")]
    downtime: u64,
}

impl Lane {
    /// The nanoseconds by which its reach was behind the age, at its last grant.
    fn lag(&self, written_off: Duration) -> u64 {
        (self.grant.at - written_off).since(self.reach).as_nanos() as u64
    }

    /// Call it before taking this grant. The wall clock is left out where it can be, since its errors would add up.
    fn note_leap(&mut self, next: &Grant) {
        let elapsed = match next.boot == self.grant.boot {
            true => Duration::from_nanos(next.mono.saturating_sub(self.grant.mono)),
            false => next.wall.since(self.grant.wall),
        };
        let passed = next.at.since(self.grant.at);
        let leap = passed.saturating_sub(elapsed);
        self.leap = self.leap.saturating_sub(elapsed.saturating_sub(passed).as_nanos() as u64);
        if passed > Grant::with_drift(elapsed) && leap <= SHORT_LEAP_MAX {
            self.leap += leap.as_nanos() as u64;
            self.leapt_at = if leap > ROUNDING { next.at } else { self.leapt_at };
        }
    }

    /// The age that it stands for, even if its own batches were stamped in the past.
    fn own_word(&self) -> Time {
        self.reach - Duration::from_nanos(self.restart.map_or(0, |it| it.downtime))
    }

    /// The age that it stands for, if the batches that it holds came in time.
    fn word(&self, written_off: Duration) -> Time {
        self.reach.min(self.grant.horizon - written_off)
    }
}

/// Order time that a majority has passed and not measured.
#[derive(Clone, Copy, PartialEq, Message)]
struct Shortfall {
    #[prost(message, required, tag = "1")]
    since: Time,
    /// The least that it has been, in nanoseconds.
    #[prost(uint64, tag = "2")]
    least: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct ShardAge {
    #[prost(message, required, tag = "1")]
    pub ageing: Ageing,
    #[prost(message, repeated, tag = "2")]
    lanes: Vec<Lane>,
    #[prost(message, optional, tag = "3")]
    shortfall: Option<Shortfall>,
    /// When a lane came back with its wall clock far ahead, if the others have yet to count the outage.
    #[prost(message, optional, tag = "4")]
    gained_at: Option<Time>,
}

impl ShardAge {
    /// Gives each lane a reading of a wall clock that kept to this calendar.
    fn begin_at(&mut self, time: Time, calendar: Calendar) {
        let grant = Grant { at: time, wall: calendar.date(time), ..Grant::default() };
        let reach = time - self.ageing.written_off();
        self.lanes = vec![Lane { grant, reach, ..Lane::default() }; LANES_MAX];
    }

    /// The calendar by the lanes' wall clocks. No minority can make it earlier.
    pub fn calendar_of_walls(&self) -> Option<Calendar> {
        let millis = |time: Time| (time.nanos() / 1_000_000) as i64;
        let heard = self.lanes.iter().filter(|it| it.grant.at != Time::ZERO);
        let offset =
            |it: &Lane| millis(it.grant.wall) - millis(it.reach + self.ageing.written_off());
        let mut offsets = Vec::from_iter(heard.map(offset));
        offsets.sort_unstable();
        let offset = *offsets.get(self.lanes.len().saturating_sub(1) / 2).or(offsets.last())?;
        Some(Calendar::from_millis(offset))
    }

    fn hear(&mut self, grant: Grant, stamp: Time, has_lives: bool) {
        self.lanes.resize(grant.lanes as usize, Lane::default());
        let (lane, written_off) = (&mut self.lanes[grant.lane as usize], self.ageing.written_off());
        // Each author passes a grant on, so most come several times, and some after a newer one.
        if grant.at <= lane.grant.at || grant.at > stamp + READING_LEAD_MAX {
            return;
        }
        let mut reach = if has_lives { grant.limit } else { Time::MAX };
        if grant.at < lane.charged {
            reach = Time::ZERO;
        }
        if lane.grant.at != Time::ZERO {
            let elapsed = grant.since(&lane.grant);
            // It may have been ahead of its region because that had fallen behind.
            let gain = grant
                .undiscounted()
                .since(&lane.grant.undiscounted())
                .saturating_sub(grant.at.since(lane.grant.at));
            lane.gain = lane.gain.saturating_add(gain.as_nanos() as u64);
            if grant.boot != lane.grant.boot && gain >= WRITE_OFF_MIN {
                self.gained_at.get_or_insert(stamp);
            }
            let regained = lane.lag(written_off).min(gain.as_nanos() as u64);
            lane.regained = lane.regained.saturating_add(regained);
            // A wall clock does not drift, and a thousandth of a long outage would hide a leap.
            let most = grant.wall.since(lane.grant.wall) + ROUNDING;
            reach = reach.max(lane.reach + Grant::with_drift(elapsed).min(most));
            lane.note_leap(&grant);
        }
        lane.leap = if has_lives { lane.leap } else { 0 };
        let reach = reach.min(grant.at - written_off);
        if grant.boot != lane.grant.boot && lane.grant.at != Time::ZERO {
            let downtime = reach.since(lane.own_word()).as_nanos() as u64;
            lane.restart = Some(Restart { at: grant.at, downtime });
        }
        lane.reach = reach;
        lane.grant = grant;
        lane.spare = lane.lag(written_off);
    }

    /// The highest value that `count` lanes have reached.
    fn reached_by(&self, count: usize, value: impl Fn(&Lane) -> Time) -> Time {
        let has_enough = |it: &Time| self.lanes.iter().filter(|l| value(l) >= *it).count() >= count;
        self.lanes.iter().map(&value).filter(has_enough).max().unwrap_or_default()
    }

    fn majority(&self) -> usize {
        self.lanes.len() / 2 + 1
    }

    /// The age that some replica stands for, even if this author has stamped its batches in the past. A machine does
    /// that as it wakes from a freeze. Another replica answers for them only from their arrival.
    fn vouched_for(&self, author: usize) -> Time {
        let settled = self.lanes[author].unvouched.settled();
        let by = |(index, lane): (usize, &Lane)| {
            if index == author {
                return lane.own_word();
            }
            let slight = lane.grant.tardiness.get(author).copied().unwrap_or(0);
            let runs = lane.grant.runs_of(author);
            let runs = runs.filter_map(|it| it.tardiness_within(settled, lane.grant.horizon));
            let tardiness = runs.fold(Duration::from_nanos(slight), Duration::max);
            lane.word(self.ageing.written_off()).min(lane.reach - tardiness)
        };
        self.lanes.iter().enumerate().map(by).max().unwrap_or_default()
    }

    /// Half of the lanes include a sound one, and three of four can outvote a clock that is wrong either way.
    /// Of two lanes, both are there whenever anything commits, and either alone is a single machine.
    fn half(&self) -> usize {
        self.lanes.len().div_ceil(2).max(2).min(self.majority())
    }

    fn reach_of_half(&self) -> Time {
        self.reached_by(self.half(), |it| it.reach)
    }

    /// The leap that half of the lanes have seen. The measured age stays behind by it, though they count fast.
    fn leap(&self) -> Duration {
        let leap = self.reached_by(self.half(), |it| Time::from_nanos(it.leap));
        leap.since(Time::ZERO)
    }

    /// A shard that had no lives then has forgotten a leap that the lives of a giver's slots have been through.
    pub fn inherit_leap(&mut self, nanos: u64) {
        self.lanes.iter_mut().for_each(|it| it.leap = it.leap.max(nanos));
    }

    /// What too few lanes have seen within the grace was their own clocks' doing, and must not add up to a leap.
    fn forget_lone_leaps(&mut self, stamp: Time) {
        let (passed, leap) = (self.unmeasured(stamp).0, self.leap().as_nanos() as u64);
        for lane in self.lanes.iter_mut().filter(|it| passed >= it.leapt_at + GRACE) {
            lane.leap = lane.leap.min(leap);
        }
    }

    /// A batch is in no more doubt once a majority has held it, and has counted no more time than is vouched for.
    fn end_doubts(&mut self) {
        let measured = self.ageing.measured().unwrap_or_default() + MARGIN;
        for author in 0..self.lanes.len() {
            let safe = self.vouched_for(author).max(measured) + ROUNDING;
            let held = |it: &Lane| if it.reach <= safe { it.grant.horizon } else { Time::ZERO };
            let through = self.reached_by(self.majority(), held);
            self.lanes[author].unvouched.vouch_through(through);
        }
    }

    /// The age that must be measured, if no order time is to be written off.
    fn needed(&self, stamp: Time) -> Time {
        let passed = self.unmeasured(stamp).0 - self.ageing.written_off();
        (passed - WRITE_OFF_MIN).min(self.reach_of_half() - MARGIN)
    }

    /// Whether order time would be written off for want of a voucher for this author.
    fn is_held_up_by(&self, author: usize, stamp: Time) -> bool {
        self.unmeasured(stamp).1 >= WRITE_OFF_MIN && self.vouched_for(author) <= self.needed(stamp)
    }

    /// What the other lanes that have measured the time say of this author's batches.
    fn reports_on(&self, author: usize, stamp: Time) -> Vec<Report> {
        let (needed, written_off) = (self.needed(stamp), self.ageing.written_off());
        let others = self.lanes.iter().enumerate().filter(|(index, _)| *index != author);
        let others = others.map(|(_, it)| it).filter(|it| it.word(written_off) > needed);
        let report = |Lane { grant, .. }: &Lane| Report {
            horizon: grant.horizon,
            runs: grant.runs_of(author).copied().collect(),
        };
        others.map(report).collect()
    }

    fn put_off(&mut self, author: usize, reports: &[Report], before: Time) -> Vec<Delay> {
        let most = self.reach_of_half().since(self.lanes[author].own_word());
        self.lanes[author].unvouched.put_off(reports, before.previous(), most)
    }

    /// A batch that came late to enough replicas was on no majority's disks until then, so no client was told of it sooner,
    /// and its lives can be put off by as much. For any other, the author's word stands.
    fn judge_restart(&mut self, author: usize, is_overdue: bool, stamp: Time) -> Vec<Delay> {
        let Some(Restart { at, .. }) = self.lanes[author].restart else { return Vec::new() };
        let mut reports = self.reports_on(author, stamp);
        let settled = self.lanes[author].unvouched.settled();
        // A new disk's word may put off an acknowledged life. That is the lesser harm if the author is a minority.
        let is_minority = self.lanes.len() > 2;
        reports.retain(|it| it.horizon >= at && (is_minority || it.is_first_hand(settled, at)));
        let are_enough = reports.len() > self.lanes.len() - self.majority();
        if are_enough && self.is_held_up_by(author, stamp) {
            let delays = self.put_off(author, &reports, at.min(stamp));
            self.lanes[author].restart = None;
            return delays;
        }
        if is_overdue || reports.iter().any(|it| it.tardiness_within(settled, at).is_none()) {
            self.lanes[author].restart = None;
        }
        Vec::new()
    }

    /// Puts off the lives of each author that would otherwise cause a write-off.
    fn put_off_late_lives(&mut self, stamp: Time) -> Vec<Delay> {
        let is_overdue = self.is_overdue(self.unmeasured(stamp).0);
        let mut delays = Vec::new();
        for author in 0..self.lanes.len() {
            delays.extend(self.judge_restart(author, is_overdue, stamp));
            if is_overdue && self.is_held_up_by(author, stamp) {
                delays.extend(self.put_off(author, &self.reports_on(author, stamp), stamp));
            }
        }
        // A key that may be in several gets the longest.
        delays.sort_by_key(|it| std::cmp::Reverse(it.millis));
        delays
    }

    /// An author's word stands if doubting it would put off all lives, or if there is no other.
    fn excuse_restarts(&mut self) {
        let may_doubt = self.lanes.len() > 1;
        for Lane { restart, unvouched, .. } in &mut self.lanes {
            restart.take_if(|it| !may_doubt || unvouched.settled() >= it.at);
        }
    }

    fn measure(&mut self, stamp: Time) {
        let most = stamp - self.ageing.written_off() - self.leap();
        self.ageing.measure(self.reached_by(self.majority(), |it| it.grant.limit).min(most), stamp);
        let vouched = (0..self.lanes.len()).map(|author| self.vouched_for(author));
        let reached = vouched.fold(self.reach_of_half(), Time::min);

        self.ageing.measure((reached - MARGIN).min(most), stamp);
    }

    /// The order time that a majority has passed, and how much of it is unmeasured.
    fn unmeasured(&self, stamp: Time) -> (Time, Duration) {
        let passed = self.reached_by(self.majority(), |it| it.grant.at.min(it.grant.horizon));
        let measured = self.ageing.measured().unwrap_or_default();
        (passed, (passed.min(stamp) - self.ageing.written_off()).since(measured + MARGIN))
    }

    /// How far the age is ahead of what the lanes have counted. Writing off less would leave every date early.
    fn excess(&self, stamp: Time) -> Duration {
        let measured = self.ageing.measured().unwrap_or_default();
        let counted = self.reach_of_half().clamp(measured, measured + MARGIN);
        let passed = self.reached_by(self.majority(), |it| it.grant.at).min(stamp);
        (passed - self.ageing.written_off()).since(counted)
    }

    /// Whether the grace for unmeasured time is over.
    fn is_overdue(&self, passed: Time) -> bool {
        self.shortfall.is_some_and(|it| passed >= it.since + GRACE)
    }

    /// Writes off what has stayed unmeasured through the grace. Returns whether nothing is in question.
    fn settle(&mut self, stamp: Time, is_alone: bool) -> bool {
        let (passed, short) = self.unmeasured(stamp);
        let (is_overdue, former) = (self.is_overdue(passed), self.shortfall.take());
        // A lone node is about to stop measuring, and then whatever it has not written off counts at once.
        if short < if is_alone { DOUBT_MIN } else { WRITE_OFF_MIN } {
            return !self.ageing.has_gap(stamp);
        }
        let Shortfall { since, least } =
            former.unwrap_or(Shortfall { since: passed, least: u64::MAX });
        let least = least.min(self.excess(stamp).as_nanos() as u64);
        if !is_overdue {
            self.shortfall = Some(Shortfall { since, least });
            return false;
        }
        self.ageing.write_off(Duration::from_nanos(least), stamp);
        self.lanes.iter_mut().for_each(|it| it.leap = it.leap.saturating_sub(least));
        // Lives begin at lower ages from here on, also for a lane that is away.
        let written_off = self.ageing.written_off();
        for lane in &mut self.lanes {
            lane.reach = lane.reach.min(lane.grant.at - written_off);
        }
        false
    }

    /// If order time has fallen behind some lane's clocks, lives begin at lower ages than the others expect.
    ///
    /// A fall that only undoes a rise costs nothing, if neither lane has counted that rise. Otherwise every stray of a
    /// starved node's idea of the time would be taken off the others' reach, and those would add up.
    fn charge_gains(&mut self, stamp: Time) {
        let most = |gain: fn(&Lane) -> u64| self.lanes.iter().map(gain).max().unwrap_or(0);
        let (fall, new_fall) = (most(|it| it.gain), most(|it| it.gain - it.regained));
        let written_off = self.ageing.written_off();
        for lane in &mut self.lanes {
            let seen = std::mem::take(&mut lane.gain);
            let undone = fall - new_fall.max(seen);
            let waived = undone.min(lane.spare).min(lane.lag(written_off));
            (lane.regained, lane.spare) = (0, lane.spare - waived);
            let unseen = Duration::from_nanos(fall - seen - waived);

            lane.reach = lane.reach - unseen;
            lane.charged = if unseen > MARGIN { stamp } else { lane.charged };
        }
    }

    /// However short an outage was, it is a gap while charging a wall clock's gain would leave it uncounted.
    pub fn has_gap(&self, stamp: Time) -> bool {
        self.ageing.has_gap(stamp) || self.gained_at.is_some()
    }

    fn advance(&mut self, grants: Vec<Grant>, stamp: Time, has_lives: bool) -> Vec<Delay> {
        let is_measured = self.ageing.measured().is_some();
        // With nothing that could end early, nobody need measure.
        if if is_measured { !has_lives } else { !grants.is_empty() } {
            self.ageing.measure(Time::MAX, stamp);
        }
        let Some(is_alone) = grants.first().map(|it| it.is_alone) else { return Vec::new() };
        grants.into_iter().for_each(|grant| self.hear(grant, stamp, has_lives && is_measured));
        self.excuse_restarts();
        self.measure(stamp);
        let mut delays = Vec::new();
        if self.shortfall.is_some() || self.lanes.iter().any(|it| it.restart.is_some()) {
            delays = self.put_off_late_lives(stamp);
            self.measure(stamp);
        }
        self.end_doubts();
        self.forget_lone_leaps(stamp);
        if self.settle(stamp, is_alone) && is_alone {
            self.ageing.stop_measuring();
            self.lanes.clear();
        }
        // No life begins in a gap. So one wall clock that gained in an outage does not undo the others' count of it.
        let measured = self.ageing.measured().unwrap_or(Time::MAX);
        let trail = (stamp - self.ageing.written_off()).since(measured);
        self.gained_at.take_if(|at| trail < TRAIL_MAX || stamp >= *at + GRACE);
        if !self.has_gap(stamp) {
            self.charge_gains(stamp);
        }
        delays
    }
}

impl Tables {
    /// A backup of level 1 restores to a state of that level, whose lanes begin with a reading from the backup.
    pub(in crate::state) fn restore_grants<'a>(
        &mut self,
        sources: impl Iterator<Item = &'a Tables>,
        calendar: Calendar,
        time: Time,
    ) {
        let measured = |it: &Tables| it.measured_age() + it.ageing.written_off();
        // One that has applied nothing has no age.
        let age = sources.filter(|it| it.stamp != Time::ZERO).map(measured).fold(time, Time::min);
        self.grants = ShardAge::default();
        self.grants.begin_at(age, calendar);
        self.grants.ageing.measure(age, time);
        self.ageing = self.grants.ageing;
    }
}

impl State {
    /// Comes before an envelope's chores and batches. `last` is the stamp of the envelope before.
    pub(in crate::state) fn age_by_grants(&mut self, grants: Vec<Grant>, last: Time) {
        let (stamp, had_lives) = (self.tables.stamp, self.has_lives());
        let (calendar, ages) = (self.tables.calendar(), &mut self.tables.grants);
        // A lone node has been joined. It may have started by a wrong wall clock since its last envelope.
        if had_lives && ages.ageing.measured().is_none() && !grants.is_empty() {
            ages.begin_at(last, calendar);
            ages.ageing.measure(Time::MAX, last);
        }
        let mut delays = ages.advance(grants, stamp, had_lives);
        self.tables.ageing = ages.ageing;
        delays.iter_mut().for_each(|it| it.list(&self.keyspace));
        // The keyspace has yet to hear of the new age, so the outage has ended none of them.
        for Delay { expiries, after, millis, .. } in &delays {
            let given = self.tables.moves.note_put_off();
            self.keyspace.put_off_by_expiry(expiries, *after, *millis, stamp, &given);
        }
        // `WB.ONCE` ids all have one length, and can only gain from a longer one.
        if let Some(after) = delays.iter().map(|it| it.after).min() {
            let written_off = self.tables.ageing.written_off();
            let recent = after - written_off + self.lifetimes().once() - ROUNDING;
            let millis = delays.iter().map(|it| it.millis).fold(0, u64::max);
            self.tables.once.put_off_all_after(recent, Duration::from_millis(millis));
        }
        self.keyspace.set_ageing(self.tables.ageing);
    }

    /// Comes after an envelope's batches. It has an `author` if it has any.
    pub(in crate::state) fn note_unvouched(&mut self, author: Option<usize>, context: &Context) {
        let Some(lane) = author.and_then(|it| self.tables.grants.lanes.get_mut(it)) else { return };
        let expiries = crate::state::lives::expiries_of(&context.effects.lives);
        lane.unvouched.note(self.tables.stamp, &expiries);
    }
}
