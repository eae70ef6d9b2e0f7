//! Decides how fast a replica may send stripes to a peer that is being rebuilt.
//!
//! A rebuild shares each sender's network and CPU with the shard's writes, just when the shard has no
//! replica to spare. So the stripes give way whenever commits are late. They keep a least rate, so that
//! the rebuild ends however busy the shard stays. That rate gives way too, but only to keep writes from failing.
//! Until the first late commit the rate doubles, as in TCP's slow start, so that a fast link is full within seconds.

use std::time::Duration;

use order::{Now, Order, Time};

/// What the least rate begins as, what it grows to unless commits are overdue, and what it falls to if they are.
const FIRST_BYTES_PER_SECOND: f64 = (1 << 20) as f64;
const LEAST_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
const TRICKLE_BYTES_PER_SECOND: f64 = (512 << 10) as f64;
/// A change of rate takes about this long to show in the commits.
const REVIEW_EVERY: Duration = Duration::from_millis(250);
const RISE: f64 = 1.07;
const FIRST_RISE: f64 = 2.0;
/// By the time that a commit is late, the rate may have doubled twice since it was last safe.
const FIRST_FALL: f64 = 0.25;
/// The least rate rises only by this while commits are late.
const CREEP: f64 = 1.015;
const FALL: f64 = 0.6;
/// A commit is late if it takes this much longer than the network explains.
const LATE_BEYOND: Duration = Duration::from_millis(100);
/// From here on it is overdue, since its client may soon be refused.
const OVERDUE_BEYOND: Duration = Duration::from_millis(300);
/// If nothing at all is applied in this long of giving way, the stripes are not to blame. The shard then lacks
/// a majority, which the rebuild may restore.
const STOPPED_AFTER: Duration = Duration::from_secs(3);

/// What a review has found says nothing after this long.
const MEMORY: Duration = Duration::from_secs(60);

/// How the shard's writes fare at this replica.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Commits {
    /// None is under way.
    None,
    InTime,
    Late,
    /// Or no majority is in touch. The stripes may be the cause of either.
    Overdue {
        applied: Time,
    },
}

impl Commits {
    pub fn of(order: &Order, now: Now) -> Commits {
        let overdue = Commits::Overdue { applied: order.applied_time() };
        if !order.hears_majority() {
            return overdue;
        }
        let Some(oldest) = order.unapplied(Time::ZERO, Time::MAX).map(|it| it.time).min() else {
            return Commits::None;
        };
        let head_start = order.head_start();
        let waited = (now.cluster_time + head_start).since(oldest);
        let usual = order.widest_route_rtt().max(head_start);
        if waited > usual + OVERDUE_BEYOND {
            overdue
        } else if waited > usual + LATE_BEYOND {
            Commits::Late
        } else {
            Commits::InTime
        }
    }
}

pub struct StripeRate {
    bytes_per_second: f64,
    least: f64,
    /// When the rate was last reviewed, and the bytes that have been sent since.
    reviewed: Duration,
    sent: usize,
    /// What the last review found, and since when every review has found just that.
    found: (Commits, Duration),
    /// Gateways hold writes back from a shard that has been overdue, so until then it may only seem idle.
    wary_until: Duration,
    /// No review has found a late commit.
    is_starting: bool,
}

impl Default for StripeRate {
    fn default() -> StripeRate {
        StripeRate {
            bytes_per_second: FIRST_BYTES_PER_SECOND,
            least: FIRST_BYTES_PER_SECOND,
            reviewed: Duration::ZERO,
            sent: 0,
            found: (Commits::None, Duration::ZERO),
            wary_until: Duration::ZERO,
            is_starting: true,
        }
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
        if elapsed > MEMORY {
            *self = StripeRate::default();
        }
        if commits != self.found.0 {
            self.found = (commits, now);
        }
        // A limit far above what the link carries would take too many reviews to bring down.
        let (rise, fall) = if self.is_starting { (FIRST_RISE, FIRST_FALL) } else { (RISE, FALL) };
        let lower = self.bytes_per_second.min(achieved) * fall;
        let higher = (self.bytes_per_second * rise).min(achieved * 2.0);
        self.is_starting &= matches!(commits, Commits::None | Commits::InTime);
        let (rate, least) = match commits {
            Commits::None if now >= self.wary_until => (achieved * 4.0, self.least),
            Commits::None | Commits::InTime => (higher, self.least * RISE),
            Commits::Late => (lower, self.least * CREEP),
            Commits::Overdue { .. } if now >= self.found.1 + STOPPED_AFTER => {
                (achieved * 4.0, self.least)
            }
            Commits::Overdue { .. } => {
                self.wary_until = now + MEMORY;
                (lower, self.least * FALL)
            }
        };
        self.least = least.clamp(TRICKLE_BYTES_PER_SECOND, LEAST_BYTES_PER_SECOND);
        (self.bytes_per_second, self.reviewed, self.sent) = (rate.max(self.least), now, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// Commits that are overdue, but go on.
    fn overdue(review: u32) -> Commits {
        Commits::Overdue { applied: Time::ZERO + REVIEW_EVERY * review }
    }

    /// The MiB a second that a link of `capacity` carries in each review, given how commits fare at that rate.
    fn rates(capacity: usize, reviews: u32, commits: impl Fn(usize, u32) -> Commits) -> Vec<usize> {
        let (mut control, mut rate) = (StripeRate::default(), 4 * MIB);
        let review = |count| {
            let (now, carried) = (REVIEW_EVERY * count, rate.min(capacity * MIB));
            assert!(control.note_sent(now, carried / 4));
            control.review(now, commits(carried / MIB, count));
            rate = control.bytes_per_second();
            carried / MIB
        };
        (1..=reviews).map(review).collect()
    }

    #[test]
    fn stripes_take_most_of_the_room_that_writes_leave_and_seldom_more() {
        for room in [10, 30, 150] {
            let commits = |rate, _| if rate > room { Commits::Late } else { Commits::InTime };
            let rates = &rates(200, 400, commits)[80..];
            assert!(rates.iter().sum::<usize>() / rates.len() >= room * 3 / 4, "{rates:?}");
            assert!(rates.iter().filter(|&&it| it > room).count() <= rates.len() / 7, "{rates:?}");
        }
    }

    #[test]
    fn stripes_fill_a_fast_link_within_three_seconds_beside_commits_that_are_in_time() {
        assert_eq!(rates(200, 12, |_, _| Commits::InTime)[9..], [200; 3]);
    }

    #[test]
    fn the_first_late_commit_ends_the_doubling_below_what_the_link_has_room_for() {
        // Each review sees the commits of the one before.
        let last = std::cell::Cell::new(0);
        let commits =
            |rate, _| if last.replace(rate) > 20 { Commits::Late } else { Commits::InTime };
        let rates = rates(200, 20, commits);
        assert_eq!(rates.iter().filter(|&&it| it > 20).count(), 2, "{rates:?}");
    }

    #[test]
    fn a_shard_that_commits_nothing_sends_at_full_speed_within_a_second() {
        assert_eq!(rates(200, 4, |_, _| Commits::None), [4, 16, 64, 200]);
    }

    #[test]
    fn a_rebuild_goes_on_beside_commits_that_stay_late() {
        let rates = rates(200, 140, |_, _| Commits::Late);
        assert!(rates.iter().all(|it| (1..=4).contains(it)), "{rates:?}");
        assert_eq!(rates[1..20], [1; 19], "it begins low, since the shard may have less room");
        assert_eq!(rates[100..], [4; 40]);
    }

    #[test]
    fn stripes_fit_in_less_room_than_their_least_rate_rather_than_fail_writes() {
        let commits = |rate, review| if rate >= 2 { overdue(review) } else { Commits::Late };
        let rates = &rates(200, 400, commits)[40..];
        assert!(rates.iter().filter(|&&it| it >= 2).count() <= rates.len() / 7, "{rates:?}");
        assert!(rates.iter().all(|&it| it >= 1), "{rates:?}");
    }

    #[test]
    fn a_shard_that_stays_stopped_while_its_stripes_give_way_gets_them_at_full_speed() {
        assert_eq!(rates(200, 16, |_, _| overdue(0))[11..], [0, 0, 2, 8, 32]);
    }

    /// Once the stripes had made writes fail, no more were sent, so the stripes went at full speed until the end.
    #[test]
    fn a_shard_whose_writes_are_held_back_is_not_taken_for_idle() {
        let commits = |_, review| if review % 12 < 4 { overdue(review) } else { Commits::None };
        assert_eq!(rates(200, 120, commits)[12..], [0; 108]);
    }
}
