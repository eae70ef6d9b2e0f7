//! Decides how fast a replica may send stripes to a peer that is being rebuilt.
//!
//! A rebuild shares each sender's network and CPU with the shard's writes, just when the shard has no
//! replica to spare. So the stripes give way whenever commits are late. They keep a least rate, so that
//! the rebuild ends however busy the shard stays.

use std::time::Duration;

use order::{Now, Order, Time};

const LEAST_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// A change of rate takes about this long to show in the commits.
const REVIEW_EVERY: Duration = Duration::from_millis(250);
const RISE: f64 = 1.07;
const FALL: f64 = 0.6;
/// A commit is late if it takes this much longer than the network explains.
const LATE_BEYOND: Duration = Duration::from_millis(100);
/// No client waits this long for a write. The shard then lacks a majority, which the rebuild may restore.
const STOPPED_BEYOND: Duration = Duration::from_secs(3);

/// How the shard's writes fare at this replica.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Commits {
    /// None is under way, or none can be.
    None,
    InTime,
    Late,
}

impl Commits {
    pub fn of(order: &Order, now: Now) -> Commits {
        let Some(oldest) = order.unapplied(Time::ZERO, Time::MAX).map(|it| it.time).min() else {
            return Commits::None;
        };
        let head_start = order.head_start();
        let waited = (now.cluster_time + head_start).since(oldest);
        if waited > STOPPED_BEYOND || !order.hears_majority() {
            Commits::None
        } else if waited > order.widest_route_rtt().max(head_start) + LATE_BEYOND {
            Commits::Late
        } else {
            Commits::InTime
        }
    }
}

pub struct StripeRate {
    bytes_per_second: f64,
    /// When the rate was last reviewed, and the bytes that have been sent since.
    reviewed: Duration,
    sent: usize,
}

impl Default for StripeRate {
    fn default() -> StripeRate {
        StripeRate { bytes_per_second: LEAST_BYTES_PER_SECOND, reviewed: Duration::ZERO, sent: 0 }
    }
}

impl StripeRate {
    pub fn bytes_per_second(&self) -> usize {
        self.bytes_per_second as usize
    }

    /// Counts bytes that have been sent. Says whether [`StripeRate::review`] is due.
    pub fn note_sent(&mut self, now: Duration, bytes: usize) -> bool {
        self.sent += bytes;
        now >= self.reviewed + REVIEW_EVERY
    }

    pub fn review(&mut self, now: Duration, commits: Commits) {
        let elapsed = now.saturating_sub(self.reviewed).max(REVIEW_EVERY);
        let achieved = self.sent as f64 / elapsed.as_secs_f64();
        // A limit far above what the link carries would take too many reviews to bring down.
        let rate = match commits {
            Commits::None => achieved * 4.0,
            Commits::InTime => (self.bytes_per_second * RISE).min(achieved * 2.0),
            Commits::Late => self.bytes_per_second.min(achieved) * FALL,
        };
        let bytes_per_second = rate.max(LEAST_BYTES_PER_SECOND);
        *self = StripeRate { bytes_per_second, reviewed: now, sent: 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// The MiB a second that a link of `capacity` carries in each review, given how commits fare at that rate.
    fn rates(capacity: usize, reviews: u32, commits: impl Fn(usize) -> Commits) -> Vec<usize> {
        let (mut control, mut rate) = (StripeRate::default(), 4 * MIB);
        let review = |count| {
            let (now, carried) = (REVIEW_EVERY * count, rate.min(capacity * MIB));
            assert!(control.note_sent(now, carried / 4));
            control.review(now, commits(carried / MIB));
            rate = control.bytes_per_second();
            carried / MIB
        };
        (1..=reviews).map(review).collect()
    }

    #[test]
    fn stripes_take_most_of_the_room_that_writes_leave_and_seldom_more() {
        for room in [10, 30, 150] {
            let commits = |rate| if rate > room { Commits::Late } else { Commits::InTime };
            let rates = &rates(200, 400, commits)[80..];
            assert!(rates.iter().sum::<usize>() / rates.len() >= room * 3 / 4, "{rates:?}");
            assert!(rates.iter().filter(|&&it| it > room).count() <= rates.len() / 7, "{rates:?}");
        }
    }

    #[test]
    fn a_shard_that_commits_nothing_sends_at_full_speed_within_a_second() {
        assert_eq!(rates(200, 4, |_| Commits::None), [4, 16, 64, 200]);
    }

    #[test]
    fn a_rebuild_goes_on_beside_commits_that_stay_late() {
        assert_eq!(rates(200, 40, |_| Commits::Late), [4; 40]);
    }
}
