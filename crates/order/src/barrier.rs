//! Barriers: a time that covers everything committed anywhere before a given instant.
//!
//! No horizon passes what a majority has vouched for. So if a majority echoes a beat that I sent
//! after some instant, one of them vouched for each horizon of that instant, and its clock is still
//! at or above it. The beats are flowing anyway, and no clock needs to be right.
//!
//! A barrier is also at or above the wall clock of that instant, which with right clocks covers what
//! other shards had applied. Beats alone would not see to that: they stop at the ceiling when disks stall.

use std::collections::VecDeque;
use std::time::Duration;

use crate::order::Order;
use crate::{Now, Time, nanos, nth_highest};

/// Rounds older than this are merged into one, once applied.
const ROUNDS_KEPT_FOR: Duration = Duration::from_secs(5);
const ROUNDS_MAX: usize = 8192;
/// Clients are turned away when the majority is lost, so it gets longer than a lane does.
const SILENCE_SLACK: Duration = Duration::from_millis(100);
/// How much later than a round trip the majority's echoes may come before it counts as lost.
const ECHO_SLACK: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct Rounds {
    /// When each echoed round was sent, and its barrier, oldest first.
    echoed: VecDeque<(Duration, Time)>,
    /// The latest instant for which a round has been hurried.
    hurried: Option<Duration>,
}

impl Order {
    /// A time at or above every horizon that any replica had at my monotonic instant `since`.
    ///
    /// `None` until a majority has echoed a beat sent since then; asking hurries one. For an
    /// instant more than a few seconds old, the answer is a time that has already been applied.
    pub fn barrier(&mut self, now: Now, since: Duration) -> Option<Time> {
        self.set_now(now);
        let echoed = &self.rounds.echoed;
        // Nearly every connection is older than all the rounds.
        let oldest = echoed.front().filter(|round| round.0 >= since);
        let search = || echoed.get(echoed.partition_point(|round| round.0 < since));
        if let Some(&(_, time)) = oldest.or_else(search) {
            return Some(time);
        }
        if self.config.replicas == 1 {
            let covered = echoed.front()?.1.max(self.progress.horizon);
            let wall = self.wall_at(since);
            if wall > covered {
                self.observe(wall);
            }
            return Some(covered.max(wall));
        }
        if self.rounds.hurried < Some(since) {
            self.rounds.hurried = Some(self.now.mono);
            self.hurry_beats();
        }
        None
    }

    /// Whether a majority both reaches this replica and hears it. If not, stop appending.
    pub fn hears_majority(&self) -> bool {
        let now = self.now.mono;
        let silence = self.shared_patience() * 2 + SILENCE_SLACK;
        let in_touch = self.config.others().map(|peer| &self.peers[peer]).filter(|peer| {
            let echo_due = peer.rtt() + silence + ECHO_SLACK;
            peer.heard_within(now, silence)
                && peer.word.echoed.is_some_and(|(sent, _)| now <= sent + echo_due)
        });
        self.is_started() && 1 + in_touch.count() >= self.config.majority()
    }

    /// The instant can be after `now`, for a caller on another thread.
    fn wall_at(&self, instant: Duration) -> Time {
        (self.wall(self.now) + nanos(instant)).saturating_sub(nanos(self.now.mono))
    }

    pub(crate) fn advance_rounds(&mut self) {
        if self.config.replicas == 1 {
            // Alone, only the horizons of earlier boots can be above my own; my first beat is too.
            if self.rounds.echoed.is_empty() {
                self.rounds.echoed.extend(self.peers[0].word.echoed);
            }
            return;
        }
        let peers = self.config.others().map(|peer| &self.peers[peer].word);
        let echoes = peers.map(|word| word.echoed);
        let Some((sent, my_time)) = nth_highest(echoes, self.config.majority() - 1) else { return };
        if self.rounds.echoed.back().is_some_and(|latest| latest.0 >= sent) {
            return;
        }
        let peers = self.config.others().map(|peer| &self.peers[peer].word);
        let echoers = peers.filter(|word| word.echoed.is_some_and(|echo| echo.0 >= sent));
        let time = echoers.map(|word| word.time).fold(my_time.max(self.horizon()), Time::max);
        let time = time.max(self.wall_at(sent).min(self.clock.latest));

        let rounds = &mut self.rounds.echoed;
        rounds.push_back((sent, time));
        // Dropping a round is always safe, since the next one then answers for it.
        while rounds.get(1).is_some_and(|&(next_sent, next_time)| {
            next_sent + ROUNDS_KEPT_FOR < sent && next_time <= self.progress.applied_time
        }) {
            rounds.pop_front();
        }
        if rounds.len() > ROUNDS_MAX {
            rounds.remove(1);
        }
    }
}
