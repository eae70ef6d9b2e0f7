//! Keeps this replica from getting to the end of a life that no quorum has timed.
//!
//! A replica that has held an envelope with the stamp `s` for a time `x` stands for the order time `s + x`, for the
//! lives which that began. This is its *limit*. If order time is further, it has a *debt* to those lives, and otherwise
//! it is *square*. It tells its peers in its [`Word`].
//!
//! [`Stopwatch::gate`] is the one rule that safety needs. No replica holds an envelope before its client has sent it,
//! a sound stopwatch does not gain, and a quorum includes a sound one. So once a quorum's limits have reached the end of
//! a life, its whole length has passed, whatever order time has done. A repayment adds the same to the end and to the
//! limits, and only keeps the gate from making anything wait.

mod elapsed;
mod proposer;
mod word;

use std::time::Duration;

use clock::Bounds;
use machine::Rule;
use machine::payload::has_ops;
use machine::state::{Repayment, Settled, State};
use order::{Calendar, Now, Order, Time};
use prost::Message;

use crate::Config;
use elapsed::{Elapsed, Lap};
use proposer::{Laggards, Proposer};
use word::{DEBT_MIN, Mark, TOLERANCE, Word};

/// An envelope's stamp is a few nanoseconds above its time if other lanes share that.
const STAMP_LEAD_MAX: Duration = Duration::from_nanos(16);
/// A peer counts as heard for this long.
const WORD_LIFE: Duration = Duration::from_millis(500);
/// The replicas that are not heard have this long to show that nothing is owed.
const GRACE: Duration = Duration::from_secs(1);

pub struct Stopwatch {
    own: Word,
    /// By lane, each peer's last word and when that came.
    heard: Vec<Option<(Duration, Word)>>,
    /// What the disk has.
    saved: Word,
    /// By lane, the time of the last envelope that has been marked.
    seen: Vec<Time>,
    pub elapsed: Elapsed,
    /// A second stopwatch, which was started before the cluster's clock got to `after`.
    spare: Mark,
    proposer: Proposer,
    /// Since when settling has trailed what a quorum holds by more than a word's life.
    trailing_since: Option<Duration>,
    /// When it first knew the cluster's time.
    running_since: Option<Duration>,
    presumes_lives: bool,
}

impl Stopwatch {
    pub fn new(config: &Config, order: &Order, state: &State) -> Stopwatch {
        let last = |lane| order.unapplied_in(lane, Time::ZERO).last().map(|it| it.time);
        let seen = (0..order.replicas()).map(|lane| last(lane).unwrap_or(order.applied_time()));
        let seen = Vec::from_iter(seen);
        let held = seen.iter().copied().fold(state.tables.stamp, Time::max) + STAMP_LEAD_MAX;
        let memo = order.memo().and_then(|it| Word::decode(it).ok()).filter(Word::is_sound);
        let mut own = memo.unwrap_or_else(|| {
            let marks = vec![Mark { after: Time::ZERO, limit: Time::MAX }];
            let mut word = Word { marks, ..Word::default() };
            word.change(Time::ZERO + STAMP_LEAD_MAX, held, |_| Time::ZERO);
            word
        });
        own.lane = config.lane as u32;
        if !Rule::LatenessIsRemembered.is_kept() {
            own.marks.truncate(1);
        }
        // A peer's checkpoint may have reached the disk before the word that tells of it.
        own.change(own.horizon + 2 * GRACE, state.tables.stamp, |_| Time::ZERO);
        Stopwatch {
            heard: vec![None; order.replicas()],
            saved: own.clone(),
            seen,
            elapsed: Elapsed::since(if Rule::OutagesCount.is_kept() {
                own.wall
            } else {
                Time::ZERO
            }),
            spare: Mark { after: Time::MAX, limit: Time::ZERO },
            proposer: Proposer::default(),
            presumes_lives: config.presumes_lives,
            trailing_since: None,
            running_since: None,
            own,
        }
    }

    /// Call it at the start of each turn.
    pub fn advance(&mut self, now: Now, bounds: Bounds, order: &mut Order, state: &State) {
        let Lap { gain, loss } = self.elapsed.lap(now.mono, bounds, order.is_started());
        let marks = self.own.marks.iter_mut().chain([&mut self.spare]);
        marks.filter(|it| it.limit < Time::MAX).for_each(|it| it.limit = it.limit + gain - loss);
        self.own.wall = self.elapsed.clocks().1;
        (self.own.at, self.own.horizon) = (now.cluster_time, order.horizon());
        self.mark_arrivals(order);
        let words = order.take_notes().filter_map(|it| Word::decode(&*it).ok());
        for word in words.filter(|it| it.is_sound() && it.lane != self.own.lane) {
            if let Some(heard) = self.heard.get_mut(word.lane as usize) {
                *heard = Some((now.mono, word));
            }
        }
        self.follow(state);
        if now.cluster_time != Time::ZERO && !self.awaits_region() {
            self.settle(now.mono, bounds, state);
        }
    }

    /// Nobody can outvote a shard's only replica, so that waits for its region's check.
    fn awaits_region(&self) -> bool {
        self.heard.len() == 1 && !self.elapsed.unchecked().is_zero()
    }

    /// A life is timed from the arrival of its envelope, which cannot be before its client sent it.
    fn mark_arrivals(&mut self, order: &Order) {
        let now = self.own.at;
        // The lives that have yet to begin are owed nothing.
        if self.own.debts().any(|(_, through)| through == Time::MAX) {
            let last = self.seen.iter().copied().fold(Time::ZERO, Time::max) + STAMP_LEAD_MAX;
            self.own.change(last, Time::MAX, |it| it.max(now + TOLERANCE));
        }
        for (lane, seen) in self.seen.iter_mut().enumerate() {
            for envelope in order.unapplied_in(lane, *seen) {
                let time = envelope.time;
                *seen = time;
                if now != Time::ZERO && now <= time + TOLERANCE {
                    let limit = time.clamp(now, now + TOLERANCE);
                    self.own.change(time.previous(), Time::MAX, |it| it.min(limit));
                } else if has_ops(envelope.ops.clone()) && Rule::LivesAreTimedFromArrival.is_kept()
                {
                    self.own.change(time.previous(), time + STAMP_LEAD_MAX, |it| it.min(time));
                }
                self.own.compact();
            }
        }
    }

    /// The envelopes between these stamps have just come, in a peer's checkpoint.
    pub fn note_skip(&mut self, after: Time, through: Time) {
        if Rule::LatenessIsRemembered.is_kept() {
            self.own.change(after.next(), through, |it| it.min(after));
        }
        self.seen.iter_mut().for_each(|it| *it = (through - STAMP_LEAD_MAX).max(*it));
    }

    /// Call it after each envelope that is applied.
    pub fn follow(&mut self, state: &State) {
        let tables = &state.tables;
        self.heard.iter_mut().flatten().for_each(|(_, word)| word.credit(tables));
        if self.own.repaid_at < tables.lives.repaid_at() {
            self.own.credit(tables);
            (self.own.repaid_at, self.own.settled) = (tables.lives.repaid_at(), tables.settled());
            self.proposer = Proposer::default();
        }
        // A shard with no lives ignores repayments, so a debt that outlasted its lives would never be repaid.
        if !state.has_lives() {
            let applied = tables.stamp.max(Time::ZERO + STAMP_LEAD_MAX);
            for word in self.all_words() {
                let at = word.at;
                word.change(Time::ZERO, applied, |it| if it + DEBT_MIN < at { at } else { it });
            }
        } else if !self.presumes_lives && self.hears_majority() {
            // Lives that were dated or moved here are not listed. A replica that was away must take those from the quorum
            // that settled them, and it has done so once it hears a majority.
            self.all_words().for_each(|it| it.drop_idle_debts(tables));
        }
    }

    fn hears_majority(&self) -> bool {
        self.words(self.elapsed.clocks().0).count() > self.heard.len() / 2
    }

    fn all_words(&mut self) -> impl Iterator<Item = &mut Word> {
        self.heard.iter_mut().flatten().map(|it| &mut it.1).chain([&mut self.own])
    }

    /// The words of this replica and of the peers that it hears, if they have had the same repayments.
    fn words(&self, now: Duration) -> impl Iterator<Item = &Word> + Clone {
        let heard = self.heard.iter().flatten().filter(move |(came, _)| now < *came + WORD_LIFE);
        heard.map(|it| &it.1).filter(|it| it.repaid_at == self.own.repaid_at).chain([&self.own])
    }

    /// So many replicas include a sound one. Of two, either alone is a single machine.
    fn half(&self) -> usize {
        let lanes = self.heard.len();
        if Rule::StopwatchesNeedQuorum.is_kept() { lanes.div_ceil(2).max(2).min(lanes) } else { 1 }
    }

    /// Where two replicas stand against two, lives get the benefit of the doubt.
    fn quorum(&self, now: Duration) -> usize {
        self.half().max(if self.half() > 1 { self.words(now).count() / 2 + 1 } else { 1 })
    }

    /// A quorum owes nothing to the lives that began up to this stamp.
    pub fn square_through(&self, now: Duration) -> Time {
        nth_highest(self.words(now).map(Word::square_through), self.quorum(now))
    }

    /// The lives that began after this stamp may be about to be put off, since some replica has a debt.
    pub fn in_doubt_after(&self, now: Duration) -> Time {
        let has_debt = self.words(now).flat_map(Word::debts).next().is_some();
        if has_debt { self.square_through(now).max(self.own.settled.through) } else { Time::MAX }
    }

    /// Takes the furthest that the log, a peer or the words at hand have settled.
    fn settle(&mut self, now: Duration, bounds: Bounds, state: &State) {
        let mut settled = self.own.settled;
        if self.own.repaid_at == state.tables.lives.repaid_at() {
            settled.raise(state.tables.settled());
        }
        self.words(now).for_each(|it| settled.raise(it.settled));
        self.running_since.get_or_insert(now);
        self.settled_by_words(now, settled.through).inspect(|&it| settled.raise(it));
        self.make_up_lost_time(settled, bounds);
        for word in self.all_words() {
            if word.repaid_at == state.tables.lives.repaid_at() {
                word.settle(settled);
            }
        }
    }

    /// What the words at hand settle, given that all is settled up to `known`.
    fn settled_by_words(&self, now: Duration, known: Time) -> Option<Settled> {
        // All that are nearly as far take part, so that they can outvote a wall clock that is ahead.
        let (top, at) = (self.square_through(now), self.own.at);
        let least = (top - 4 * TOLERANCE).max(known.next()).min(top);
        let words = self.words(now).filter(|it| it.square_through() >= least);
        let count = words.clone().count();
        // After a cold start, the first half to hear each other would leave the others only their wall clocks to go by.
        let is_starting = self.running_since.is_none_or(|since| now < since + GRACE);
        let needed = if is_starting { self.heard.len() / 2 + 1 } else { self.half() };
        if least == Time::ZERO || count < needed {
            return None;
        }
        let dates = words.clone().map(|it| it.wall + at.since(it.at) - it.at.since(at));
        let date = nth_highest(dates, count + 1 - self.half());
        let millis = (date.nanos() as i128 - at.nanos() as i128 + 500_000).div_euclid(1_000_000);
        Some(Settled {
            through: words.clone().map(Word::square_through).min()?,
            at: words.map(|it| it.at).min()?,
            calendar: Calendar::from_millis(millis as i64),
        })
    }

    /// A replica that has lost time, as in a freeze, sets its stopwatch by a quorum that has been square since.
    fn make_up_lost_time(&mut self, settled: Settled, bounds: Bounds) {
        let at = self.own.at;
        let certain = at.min(bounds.earliest + DEBT_MIN);
        self.spare = match bounds.latest {
            Some(_) if self.spare.limit + DEBT_MIN >= certain && self.spare.after < Time::MAX => {
                Mark { limit: self.spare.limit.min(at), ..self.spare }
            }
            latest => Mark { after: latest.unwrap_or(Time::MAX), limit: certain },
        };
        let is_borne_out = self.spare.after <= settled.at && at <= settled.at + WORD_LIFE;
        if is_borne_out && self.own.debts().any(|(it, _)| it.after < settled.through) {
            let limit = self.spare.limit;
            self.own.change(Time::ZERO, settled.through, |it| it.max(limit));
        }
    }

    /// Tells the peers and the disk. Call it when the turn's envelopes have been appended, and before anything is sent or written.
    pub fn publish(&mut self, order: &mut Order, has_lives: bool) {
        self.mark_arrivals(order);
        self.own.compact();
        self.own.set_held(&self.seen);
        let (own, saved) = (&self.own, &self.saved);
        let by_disk = |after| saved.limit(after) + own.wall.since(saved.wall);
        let mut edges = own.marks.iter().chain(&saved.marks).map(|it| it.after);
        let is_overstated = edges.any(|it| own.limit(it) + DEBT_MIN / 2 < by_disk(it));
        if is_overstated || has_lives && own.wall.abs_diff(saved.wall) > GRACE {
            order.set_memo(own.encode_to_vec().into());
            self.saved = own.clone();
        }
        if own.at != Time::ZERO && order.is_started() && self.heard.len() > 1 {
            order.set_note(own.encode_to_vec());
        }
    }

    /// The order time up to which this replica may apply and answer. No life ends by then that a quorum has not timed.
    pub fn gate(&self, now: Now, order: &Order, state: &State) -> Time {
        if !state.has_lives() {
            return Time::MAX;
        }
        let allows = |limit: Time, after, through| match self.presumes_lives {
            true => limit.max(after),
            false => limit.max(state.first_end(after, limit, |it| it.stamp <= through).previous()),
        };
        let by_debt = |(Mark { after, limit }, through): (Mark, Time)| {
            // One mark may stand for several envelopes, which will all be put off by its debt. None is applied sooner
            // than that after its stamp, or a life would outlast its length as counted from its reply.
            let is_pending = after != Time::ZERO && limit + DEBT_MIN < through;
            if is_pending { limit.max(after) } else { allows(limit, after, through) }
        };
        let by_debts = |word: &Word| word.debts().map(by_debt).fold(Time::MAX, Time::min);
        let by_peer = |(_, word): &(Duration, Word)| {
            let fresh = word.at + order.allowance(now, word.lane as usize);
            let held = word
                .horizon
                .max(state.first_end(word.horizon, Time::ZERO, |it| !word.holds(it)).previous());
            by_debts(word).min(allows(fresh, Time::ZERO, Time::MAX)).min(held)
        };
        let checked =
            if self.awaits_region() { self.own.at - self.elapsed.unchecked() } else { Time::MAX };
        let own = by_debts(&self.own).min(allows(checked, Time::ZERO, Time::MAX));
        let times = self.heard.iter().flatten().map(by_peer).chain([own]);
        let gate = nth_highest(times, self.quorum(now.mono)).max(self.own.settled.through);
        // Beyond `until` the age stands still.
        if state.tables.ageing.until().is_none_or(|it| it <= gate) { Time::MAX } else { gate }
    }

    pub fn settled(&self) -> Settled {
        self.own.settled
    }

    /// The repayment that would make a quorum square, if it is time to propose one.
    pub fn repayment(&mut self, now: Duration, state: &State) -> Option<Repayment> {
        let follows = self.own.repaid_at;
        let is_current = follows == state.tables.lives.repaid_at();
        let last = state.tables.lives.last_repayment();
        let sweep = self.sweep(now);
        let owed = |laggards| {
            proposer::owed(self.words(now), self.quorum(now), laggards, sweep, follows, last)
                .filter(|_| is_current)
        };
        let (least, most) = (owed(Laggards::Count), owed(Laggards::LeaveOut));
        let hears_all = self.words(now).count() == self.heard.len();
        self.proposer.review(now, least, most, hears_all)
    }

    /// A sweep makes some lives longer than is owed. So there is none until exact repayments have had their chance, and
    /// the shard is on its way to a gap, in which it would reject every batch.
    fn sweep(&mut self, now: Duration) -> Duration {
        let held = nth_highest(self.words(now).map(|it| it.horizon.min(it.at)), self.quorum(now));
        let trails = held.since(self.own.settled.through) > WORD_LIFE;
        self.trailing_since = trails.then(|| self.trailing_since.unwrap_or(now));
        let is_due = self.trailing_since.is_some_and(|since| now >= since + WORD_LIFE);
        if is_due { proposer::sweep(self.words(now), self.quorum(now)) } else { Duration::ZERO }
    }
}

/// Zero if there are too few.
fn nth_highest(times: impl Iterator<Item = Time>, nth: usize) -> Time {
    let mut sorted = [Time::ZERO; order::MAX_REPLICAS];
    sorted.iter_mut().zip(times).for_each(|(place, time)| *place = time);
    sorted.sort_unstable();
    sorted[order::MAX_REPLICAS - nth]
}
