//! Barriers: a time that covers everything committed anywhere before a given instant.
//!
//! No horizon passes what a majority has vouched for. Suppose that a majority echoes a heartbeat
//! which I sent after some instant. For each horizon that any replica had at that instant, one of
//! that majority had vouched for it, and so has a clock at or above it. The highest of their times
//! is the barrier. The heartbeats are flowing anyway, and no clock needs to be right.
//!
//! A barrier is also at or above the cluster's clock of that instant. With right clocks it thus
//! covers what other shards had applied, even if this shard's disks have stalled and its times have
//! stopped at the ceiling.

use std::collections::VecDeque;
use std::time::Duration;

use super::Core;
use crate::{Time, nth_highest};

/// Entries of [`Barriers::echoed`] that are older than this are dropped, but for the newest of
/// them, once their times have been applied.
const ECHOES_KEPT_FOR: Duration = Duration::from_secs(5);
const ECHOES_MAX: usize = 8192;

#[derive(Default)]
pub(crate) struct Barriers {
    /// My heartbeats that a majority has echoed, oldest first: when each was sent, and the barrier
    /// that it gives.
    echoed: VecDeque<(Duration, Time)>,
}

impl Barriers {
    pub fn check_invariants(&self) {
        assert!(self.echoed.len() <= ECHOES_MAX);
        let mut newest = self.echoed.iter().rev().map(|&(sent, _)| sent);
        if let (Some(last), Some(before)) = (newest.next(), newest.next()) {
            assert!(before < last);
        }
    }
}

impl Core {
    /// The barrier for my monotonic instant `since`, if a majority has echoed a later heartbeat.
    pub(crate) fn barrier(&mut self, since: Duration) -> Option<Time> {
        let echoed = &self.barriers.echoed;
        // An instant before the oldest entry needs no search.
        let oldest = echoed.front().filter(|echo| echo.0 >= since);
        let search = || echoed.get(echoed.partition_point(|echo| echo.0 < since));
        if let Some(&(_, time)) = oldest.or_else(search) {
            return Some(time);
        }
        if self.config.replicas == 1 {
            let covered = echoed.front()?.1.max(self.progress.horizon);
            let cluster_time = self.cluster_time_at(since);
            if cluster_time > covered {
                self.observe(cluster_time);
            }
            return Some(covered.max(cluster_time));
        }
        None
    }

    /// The cluster's clock at a monotonic instant. For a caller on another thread, that can be
    /// after `now`.
    fn cluster_time_at(&self, instant: Duration) -> Time {
        self.cluster_time(self.now) + instant - self.now.mono
    }

    pub(crate) fn advance_barriers(&mut self) {
        if self.config.replicas == 1 {
            // A lone replica's horizon covers everything but the horizons of its earlier boots, and
            // the time in its first heartbeat covers those.
            if self.barriers.echoed.is_empty() {
                self.barriers.echoed.extend(self.peers[0].echoed);
            }
            return;
        }
        let peers = self.config.others().map(|peer| &self.peers[peer]);
        let echoes = peers.map(|peer| peer.echoed);
        let Some((sent, my_time)) = nth_highest(echoes, self.config.majority() - 1) else { return };
        if self.barriers.echoed.back().is_some_and(|latest| latest.0 >= sent) {
            return;
        }
        let peers = self.config.others().map(|peer| &self.peers[peer]);
        let echoers = peers.filter(|peer| peer.echoed.is_some_and(|echo| echo.0 >= sent));
        let time = echoers.map(|peer| peer.time).fold(my_time.max(self.horizon()), Time::max);
        let time = time.max(self.cluster_time_at(sent).min(self.clock.latest));

        let echoed = &mut self.barriers.echoed;
        echoed.push_back((sent, time));
        // Dropping an entry is always safe, since the next entry's barrier is then used for it.
        while echoed.get(1).is_some_and(|&(next_sent, next_time)| {
            next_sent + ECHOES_KEPT_FOR < sent && next_time <= self.progress.applied_time
        }) {
            echoed.pop_front();
        }
        if echoed.len() > ECHOES_MAX {
            echoed.remove(1);
        }
    }
}
