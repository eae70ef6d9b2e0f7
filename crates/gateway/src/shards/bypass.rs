//! Sends a shard's reads to another region while the neighbour that has its replica takes longer than that.
//!
//! A connection's replies leave in order, and on the plain address it reads from every shard. So one starved machine
//! holds up all connections of its region, though it is never silent. Pings tell that from reads which wait for good reason.
//! Reads change nothing, so they can leave at once, and come back with the first ping that is prompt.

use std::time::Duration;

use super::link::{Link, Outbox};

/// A neighbour is doubted once it is this much later than twice the gateway's usual trip. No region is nearer.
const PATIENCE: Duration = Duration::from_millis(20);
/// Meanwhile it and the farther replica are pinged this often.
const PING_EVERY: Duration = Duration::from_millis(40);
/// The farther one's link is kept for this long.
const KEPT_FOR: Duration = Duration::from_secs(30);

/// Links are named by their positions among the shard's links, nearest first.
#[derive(Default)]
pub struct Bypass {
    link: Option<usize>,
    next_pings: Duration,
    /// The farthest link that it has wanted, and when.
    wanted: Option<(usize, Duration)>,
}

impl Bypass {
    /// Returns the link that reads should take in place of the nearest. Some `are_waiting` there, and a `trip` to a well neighbour takes so long.
    pub fn review(
        &mut self,
        now: Duration,
        (are_waiting, trip): (bool, Duration),
        links: &mut [Link],
        outbox: &mut Outbox,
    ) -> Option<usize> {
        let (patience, may_ping) = (PATIENCE + trip * 2, now >= self.next_pings);
        let is_overdue = links[0].reads_unanswered_since().is_some_and(|it| now >= it + patience);
        if self.link.take().is_none() && !(are_waiting && is_overdue) || !links[0].is_up() {
            return None;
        }
        if may_ping {
            self.next_pings = now + PING_EVERY;
            links[0].ping(now, outbox);
        }
        let nearest = Some(links[0].present_rtt(now)).filter(|&it| it > patience)?;
        for (position, link) in links.iter_mut().enumerate().skip(1) {
            self.wanted = Some((position.max(self.farthest_kept(now)), now));
            link.dial(now, true, outbox);
            if link.is_dialling() || link.is_up() && link.has_no_rtt_below(nearest) {
                break;
            }
            if may_ping && link.is_up() {
                link.ping(now, outbox);
            }
            if link.takes_reads() && !link.status().slow && link.present_rtt(now) < nearest {
                self.link = Some(position);
                break;
            }
        }
        self.link
    }

    /// The links up to this one are to stay open.
    pub fn farthest_kept(&self, now: Duration) -> usize {
        self.wanted.filter(|it| now < it.1 + KEPT_FOR).map_or(0, |it| it.0)
    }
}
