//! Limits how much a gateway has in flight to one shard, by how long commits take.
//!
//! Every replica must apply whatever any gateway sends. Past the shard's capacity, more writes only
//! make all of them late: they expire, are sent again, and end as `UNKNOWN`. So once commits take
//! much longer than the quickest one seen, the window shrinks to what the shard is getting through,
//! and the excess waits in its own gateway, where it can still be refused for certain.
//!
//! Commits are also slow when a machine or a link is, and a smaller window then only refuses writes.
//! So the window has a least size. That is one gateway's share of what a shard can always take, and a
//! gateway to which a whole region's cluster clients are sent gets the region's share.

use std::time::Duration;

/// Delay beyond the quickest commit that is put down to queueing. Losing a region adds less.
const QUEUEING: Duration = Duration::from_millis(150);

/// The quickest commit is taken afresh over spans of this length, in case the network has changed.
const MEMORY: Duration = Duration::from_secs(10);

const LEAST_BYTES: usize = 256 << 10;
const REGION_LEAST_BYTES: usize = 2 << 20;
const FIRST_BYTES: usize = 4 << 20;
const MOST_BYTES: usize = 48 << 20;

pub struct Window {
    in_flight: usize,
    limit: usize,
    /// The quickest commit in the current span of time, and in the span before.
    quickest: [Duration; 2],
    span_began: Duration,
    /// Batches sent before the last shrinking say nothing about its effect.
    shrunk: Duration,
    /// Until when the gateway counts as writing for its whole region.
    direct_until: Duration,
}

impl Default for Window {
    fn default() -> Window {
        Window {
            in_flight: 0,
            limit: FIRST_BYTES,
            quickest: [Duration::MAX; 2],
            span_began: Duration::ZERO,
            shrunk: Duration::ZERO,
            direct_until: Duration::ZERO,
        }
    }
}

impl Window {
    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    pub fn open(&mut self, bytes: usize) {
        self.in_flight += bytes;
    }

    /// A batch that was sent more than once was held up by a fault, which is no sign of load.
    pub fn close(&mut self, bytes: usize, sent: Duration, now: Duration, was_sent_once: bool) {
        let in_flight = self.in_flight;
        self.in_flight -= bytes;
        if !was_sent_once {
            return;
        }
        if now >= self.span_began + MEMORY {
            self.quickest = [Duration::MAX, self.quickest[0]];
            self.span_began = now;
        }
        let took = now.saturating_sub(sent);
        self.quickest[0] = self.quickest[0].min(took);
        let allowed = self.quickest[0].min(self.quickest[1]) + QUEUEING;
        if took > allowed && sent >= self.shrunk {
            // By Little's law, this much in flight would have taken `allowed`.
            let fitting = in_flight as f64 * allowed.div_duration_f64(took);
            self.shrink_to(fitting as usize, now);
        } else if took + QUEUEING / 2 <= allowed && self.limit < FIRST_BYTES.max(in_flight * 2) {
            self.limit = (self.limit + bytes).min(MOST_BYTES);
        }
    }

    /// A batch got no answer in time. It may still be queued on the link, so sending as much again
    /// would make that late too. How long it was waited for says nothing about the path.
    pub fn give_up(&mut self, bytes: usize, now: Duration) {
        self.in_flight -= bytes;
        self.shrink_to(0, now);
    }

    /// Batches take another path from now on.
    pub fn forget_path(&mut self) {
        self.quickest = [Duration::MAX; 2];
    }

    pub fn note_direct_write(&mut self, now: Duration) {
        self.direct_until = now + MEMORY;
    }

    fn shrink_to(&mut self, bytes: usize, now: Duration) {
        let least = if now < self.direct_until { REGION_LEAST_BYTES } else { LEAST_BYTES };
        self.limit = self.limit.min(bytes.max(least));
        self.shrunk = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    const BATCH: usize = 16 << 10;
    const COMMIT: Duration = Duration::from_millis(110);

    /// Keeps the window full against a shard that takes `service` for each batch. Returns the
    /// share of its capacity that was used, and the slowest commit, over the last 4 of 8 seconds.
    fn saturate(service: Duration) -> (f64, Duration) {
        let (start, end) = (Duration::from_secs(4), Duration::from_secs(8));
        let mut window = Window::default();
        let mut flying = VecDeque::new();
        let (mut now, mut free, mut busy, mut slowest) = Default::default();
        while now < end {
            while window.in_flight < window.limit {
                window.open(BATCH);
                free = Duration::max(free, now) + service;
                flying.push_back((now, free + COMMIT));
            }
            let sent;
            (sent, now) = flying.pop_front().unwrap();
            window.close(BATCH, sent, now, true);
            if now > start {
                busy = Duration::saturating_add(busy, service);
                slowest = Duration::max(slowest, now - sent);
            }
        }
        (busy.div_duration_f64(end - start), slowest)
    }

    #[test]
    fn slow_commits_leave_more_room_to_a_gateway_that_writes_for_its_region() {
        let room_after_slow_commits = |is_direct| {
            let (mut window, mut now) = (Window::default(), Duration::ZERO);
            if is_direct {
                window.note_direct_write(now);
            }
            for took in [COMMIT, COMMIT * 4] {
                window.open(BATCH);
                window.close(BATCH, now, now + took, true);
                now += took;
            }
            window.limit
        };
        assert_eq!([false, true].map(room_after_slow_commits), [LEAST_BYTES, REGION_LEAST_BYTES]);
    }

    /// The link takes twice as long for a first window as a batch is waited for.
    #[test]
    fn a_link_that_is_too_narrow_for_the_first_window_is_not_kept_clogged() {
        let patience = Duration::from_millis(1400);
        let service = patience * 2 / (FIRST_BYTES / BATCH) as u32;
        let mut window = Window::default();
        let mut flying = VecDeque::new();
        let (mut now, mut free, mut last_given_up) = Default::default();
        while now < Duration::from_secs(30) {
            while window.in_flight < window.limit {
                window.open(BATCH);
                free = Duration::max(free, now) + service;
                flying.push_back((now, free + COMMIT));
            }
            let (sent, answered) = flying.pop_front().unwrap();
            now = answered.min(sent + patience);
            if now < answered {
                window.give_up(BATCH, now);
                last_given_up = now;
            } else {
                window.close(BATCH, sent, now, true);
            }
        }
        assert!(last_given_up < Duration::from_secs(5), "{last_given_up:?}");
    }

    #[test]
    fn a_saturated_shard_stays_busy_and_its_commits_stay_quick() {
        for service in [100, 1000, 5000].map(Duration::from_micros) {
            let (used, slowest) = saturate(service);
            assert!(used > 0.95, "{service:?}: {used}");
            assert!(slowest < COMMIT + QUEUEING * 2, "{service:?}: {slowest:?}");
        }
    }
}
