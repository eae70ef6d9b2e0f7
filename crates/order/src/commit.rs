//! Reading the order off what has been heard: which envelopes are saved, and how far the horizon
//! has come. Every replica works this out for itself, and no message announces a commit.

use std::time::Duration;

use crate::envelope::{Envelope, Position};
use crate::order::Order;
use crate::{MAX_REPLICAS, Rule, Time, nanos, nth_highest};

/// How far the horizon may trail the majority's clocks, beyond a round trip, to count as current.
const HORIZON_LAG_MAX: Duration = Duration::from_millis(100);
/// The same for the applied time, which also waits for every disk.
const APPLY_LAG_MAX: Duration = Duration::from_secs(1);
/// How late anything may be, beyond a round trip and the beats, in a replica that keeps pace.
const PACE_SLACK: Duration = Duration::from_millis(30);
/// How far the horizon may trail for want of disk, before a replica gives up its lane.
const OUTRUN_BY: Duration = Duration::from_millis(500);
/// A replica that has caught up counts as such until it is this far behind.
const FALLEN_BEHIND: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Progress {
    /// How far each lane is known to be saved, within one term.
    saved: [Position; MAX_REPLICAS],
    /// The time that a majority's clocks have passed.
    pub vouched: Time,
    pub horizon: Time,
    pub applied_time: Time,
    /// The time of the last envelope applied, and how many there have ever been.
    pub last_time: Time,
    pub applied_count: u64,
    pub caught_up: bool,
}

impl Order {
    /// The next envelope of the order, once it is final.
    pub fn poll_commit(&mut self) -> Option<Envelope> {
        let (_, lane) = self.next_commit()?;
        self.progress.applied_count += 1;
        self.apply_next(lane)
    }

    /// The time of the envelope that [`Order::poll_commit`] would return.
    pub fn next_commit_time(&mut self) -> Option<Time> {
        self.next_commit().map(|(time, _)| time)
    }

    /// Passes over fillers, and returns the time and lane of the final envelope behind them.
    fn next_commit(&mut self) -> Option<(Time, usize)> {
        loop {
            let &Envelope { time, lane, filler, .. } =
                self.next_unapplied().filter(|next| self.is_final(next))?;
            if !filler {
                return Some((time, lane));
            }
            self.apply_next(lane)?;
        }
    }

    fn apply_next(&mut self, lane: usize) -> Option<Envelope> {
        let envelope = self.lanes[lane].apply_next()?.clone();
        self.progress.last_time = envelope.time;
        self.raise_applied_time();
        Some(envelope)
    }

    /// The time up to which every envelope that will ever commit is already held here.
    pub fn horizon(&self) -> Time {
        self.progress.horizon
    }

    /// The time up to which every envelope has come out of [`Order::poll_commit`].
    pub fn applied_time(&self) -> Time {
        self.progress.applied_time
    }

    /// The envelopes held but not yet applied, with `above < time <= up_to`, lane by lane.
    /// A seal may yet make some of them void.
    pub fn unapplied(&self, above: Time, up_to: Time) -> impl Iterator<Item = &Envelope> {
        self.lanes.iter().flat_map(move |lane| lane.unapplied(above, up_to)).filter(|it| !it.filler)
    }

    /// The memory held by envelopes that are not yet applied.
    pub fn unapplied_bytes(&self) -> usize {
        self.lanes.iter().map(|lane| lane.unapplied_bytes).sum()
    }

    /// Whether this replica has started and is not far behind the majority, as last heard.
    pub fn is_caught_up(&self) -> bool {
        self.is_started() && self.progress.caught_up
    }

    fn next_unapplied(&self) -> Option<&Envelope> {
        let fronts = self.lanes.iter().filter_map(|lane| lane.next_unapplied());
        fronts.min_by_key(|envelope| (envelope.time, envelope.lane))
    }

    fn is_final(&self, envelope: &Envelope) -> bool {
        let saved = self.progress.saved[envelope.lane];
        let acknowledged = saved.term == envelope.term && saved.seq >= envelope.seq;
        // Envelopes past a seal are dropped when it is learned, so those that remain are included.
        self.is_started()
            && envelope.time <= self.progress.horizon
            && (acknowledged || self.lanes[envelope.lane].is_decided(envelope.term))
    }

    pub(crate) fn advance_commit(&mut self) {
        for lane in 0..self.config.replicas {
            self.peers[self.config.me].word.seen[lane] = self.disk.durable.lanes[lane].seen();
            self.count_acknowledgements(lane);
        }
        let times = self.peers.iter().map(|peer| peer.word.time);
        let vouched = nth_highest(times, self.config.majority());
        self.progress.vouched = self.progress.vouched.max(vouched);
        // A closed lane promises for ever, but may already have reopened unknown to me. It would
        // have knocked on a majority, and every majority of vouchers includes one of those.
        let limit = if self.config.keeps(Rule::Vouching) { vouched } else { self.clock.latest };
        let promised = (0..self.config.replicas).map(|lane| self.lane_promised(lane));
        self.progress.horizon = self.progress.horizon.max(promised.fold(limit, Time::min));
        self.raise_applied_time();

        let behind = self.apply_lag();
        self.progress.caught_up = self.is_current()
            || (self.progress.caught_up && behind < FALLEN_BEHIND && !self.is_stranded());
    }

    fn count_acknowledgements(&mut self, lane: usize) {
        let Some(term) = self.lanes[lane].next_unapplied().map(|next| next.term) else { return };
        let quorum = self.config.majority();
        let seen = self.peers.iter().map(|peer| peer.word.seen[lane]);
        let seq = nth_highest(seen.map(|it| if it.term == term { it.seq } else { 0 }), quorum);
        let saved = &mut self.progress.saved[lane];
        *saved = Position::new(term, seq).max(*saved);
    }

    /// The time up to which I hold everything that the lane's known terms will ever contain.
    pub(crate) fn lane_promised(&self, index: usize) -> Time {
        let (lane, word) = (&self.lanes[index], &self.peers[index].word);
        if lane.head.term < lane.top {
            return 0;
        }
        if lane.is_closed() {
            return Time::MAX;
        }
        let promises = [word.promise, word.usable_promise].into_iter().flatten();
        let usable = promises.filter(|it| it.last.term == lane.top && it.last <= lane.head);
        usable.map(|promise| promise.time).fold(lane.head_time, Time::max)
    }

    pub(crate) fn raise_applied_time(&mut self) {
        let before_next = self.next_unapplied().map_or(Time::MAX, |it| it.time.saturating_sub(1));
        let progress = &mut self.progress;
        progress.applied_time = progress.applied_time.max(progress.horizon.min(before_next));
    }

    /// How far the applied time trails the majority's clocks. Those run a head start ahead of what
    /// may be applied yet, which is no lag.
    fn apply_lag(&self) -> Duration {
        let Progress { vouched, applied_time, .. } = self.progress;
        Duration::from_nanos(vouched.saturating_sub(applied_time)).saturating_sub(self.head_start())
    }

    /// Whether the others are saving envelopes without me, and my disk has put them off for long.
    pub(crate) fn is_outrun(&self) -> bool {
        let Progress { vouched, horizon, .. } = self.progress;
        let is_saved_without_me = |lane: usize| {
            let seen = self.peers.iter().map(|peer| peer.word.seen[lane]);
            !self.lanes[lane].holds(nth_highest(seen, self.config.majority()))
        };
        self.is_disk_behind()
            && horizon + nanos(self.widest_rtt() + OUTRUN_BY) < vouched
            && self.config.others().any(is_saved_without_me)
    }

    /// Whether this replica applies as promptly as the network allows, and no backlog lies on its
    /// links. One would make it seem current with what it has heard, but its echoes come late.
    pub(crate) fn keeps_pace(&self) -> bool {
        let allowed = self.widest_rtt() + self.beat_interval() * 2 + PACE_SLACK;
        let echoes = self.peers.iter().filter_map(|peer| peer.word.echoed);
        let prompt = echoes.filter(|&(sent, _)| sent + allowed >= self.now.mono);
        self.apply_lag() <= allowed && prompt.count() >= self.config.majority()
    }

    /// Whether this replica is close enough behind the majority for others to wait on its lane.
    pub(crate) fn is_current(&self) -> bool {
        let Progress { vouched, horizon, .. } = self.progress;
        let rtt = self.widest_rtt();
        vouched > 0
            && horizon + nanos(rtt + HORIZON_LAG_MAX) >= vouched
            && self.apply_lag() <= rtt * 2 + APPLY_LAG_MAX
            && !self.is_stranded()
    }
}
