//! Keeps what a returning region takes of this replica's links to the room that they have to spare.
//!
//! Its *guests* are the peer that is catching up, and the reads that come by a detour meanwhile. Links that the shard nearly
//! fills drain slowly, and a long queue gets this lane sealed. So it is too late to hold back once commits are late.
//! The guests' rate begins low, grows only as it is used, and falls at the first sign of a queue.

use std::time::Duration;

use super::view::View;
use crate::MAX_REPLICAS;

/// In each period the rate falls if there was a queue throughout, and otherwise doubles in about an RTT.
const PERIOD: Duration = Duration::from_millis(50);
const QUEUE_FROM: Duration = Duration::from_millis(20);
const FALL: f64 = 0.7;
const GROWTH: f64 = 1.25;

/// The first and the least rate, as parts of what the shard writes.
const FIRST_RATE: f64 = 0.25;
const LEAST_RATE: f64 = 0.1;

/// What is sent without room, or one large answer, keeps the guests waiting for no longer than this.
const DEBT_MAX: Duration = Duration::from_millis(100);

/// A peer that has been silent for so long has been away.
const AWAY_AFTER: Duration = Duration::from_secs(1);
/// Once it has caught up, it should reopen its lane within this time.
const REOPENS_WITHIN: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(crate) struct SpareRoom {
    /// In bytes a second.
    rate: f64,
    /// When all that the guests have been sent would have left, at that rate.
    busy_until: Duration,
    period_ends: Duration,
    /// The guests' bytes in this period, and its shortest queue.
    sent: u64,
    queue: Option<Duration>,
    /// For each peer that has been away and is not back in service: when it was last seen away or behind.
    out_at: [Option<Duration>; MAX_REPLICAS],
}

impl SpareRoom {
    /// `written` is what the shard writes, in bytes a second.
    pub fn review(&mut self, view: &View, written: impl FnOnce() -> f64) {
        let now = view.now.mono;
        self.queue = self.queue.into_iter().chain(view.own_queue()).min();
        if now < self.period_ends {
            return;
        }
        self.review_peers(view);
        let passed = now + PERIOD - std::mem::replace(&mut self.period_ends, now + PERIOD);
        let used = std::mem::take(&mut self.sent) as f64 / passed.as_secs_f64();
        let written = written();
        let useful = (written * FIRST_RATE).max(used * 2.0);
        // A peer pauses between its fetches.
        let kept = if self.has_returning_peer(view) { self.rate } else { self.rate * FALL };
        let rate = match self.queue.take() > Some(QUEUE_FROM) {
            true => self.rate * FALL,
            false => useful.clamp(kept, self.rate * GROWTH),
        };
        self.rate = rate.max(written * LEAST_RATE);
    }

    fn review_peers(&mut self, view: &View) {
        let now = view.now.mono;
        for peer in view.config.others() {
            let out_at = &mut self.out_at[peer];
            if view.links[peer].silence(now) > Some(AWAY_AFTER)
                || out_at.is_some() && !view.keeps_up(peer)
            {
                *out_at = Some(now);
            } else {
                out_at.take_if(|at| view.lanes[peer].is_open() || now > *at + REOPENS_WITHIN);
            }
        }
    }

    /// Whether the peer has been away, and is on its way back into service.
    pub fn is_returning(&self, view: &View, peer: usize) -> bool {
        self.out_at[peer].is_some() && view.is_present(peer)
    }

    pub fn has_returning_peer(&self, view: &View) -> bool {
        view.config.others().any(|peer| self.is_returning(view, peer))
    }

    /// From when a guest may be sent more.
    pub fn free_at(&self) -> Duration {
        self.busy_until
    }

    pub fn spend(&mut self, view: &View, bytes: u64) {
        self.sent += bytes;
        let cost = Duration::try_from_secs_f64(bytes as f64 / self.rate).unwrap_or_default();
        self.busy_until = paced(view, self.busy_until, cost).min(view.now.mono + DEBT_MAX);
    }
}

/// When something that takes `cost` will have left, behind what keeps a sender `busy_until`.
pub fn paced(view: &View, busy_until: Duration, cost: Duration) -> Duration {
    // A replica that rests between its turns would otherwise lose most of its rate.
    busy_until.max(view.now.mono.saturating_sub(view.heartbeat_interval())) + cost
}
