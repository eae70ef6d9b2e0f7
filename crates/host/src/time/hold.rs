//! Keeps a machine that may just have been frozen from ordering anything by its proofs.
//!
//! Its monotonic clock then stood still, so its `latest` bound is too early: a read would be stale, and a write or
//! a subscription placed in the past. If its wall clock shows the gap, each request waits until a majority has answered
//! pings that left after it came. A step ahead of the wall clock looks the same, and a step back can hide any gap, so
//! both cost that round trip too.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Request;

use super::Rule;
use crate::Link;

/// A link is closed if it brings more requests while this many are being kept.
const KEPT_MAX: usize = 1 << 17;
/// No round trip takes this long, so the peers are out of reach.
const HELD_UP_AFTER: Duration = Duration::from_millis(500);

/// The gateways' requests that wait for the replicas' proofs to be sound again.
#[derive(Default)]
pub struct Hold {
    /// When it began, or when the peers last answered.
    since: Option<Duration>,
    /// See [`clock::Clock::proved_until`].
    proved_until: Duration,
    /// Each with the time at which it came.
    requests: VecDeque<(Duration, Link, Request)>,
}

impl Hold {
    pub fn begin(&mut self, now: Duration) {
        if Rule::LeapsHoldRequests.is_kept() {
            self.since.get_or_insert(now);
        }
    }

    /// Takes note that the proofs hold for all that had come by `proved_until`.
    pub fn review(&mut self, now: Duration, proved_until: Duration) {
        let former = std::mem::replace(&mut self.proved_until, proved_until);
        if proved_until == Duration::MAX {
            self.since = None;
        } else if proved_until > former {
            self.since = self.since.and(Some(now));
        }
    }

    /// The next request to take up, in the order in which they came.
    pub fn release(&mut self) -> Option<(Link, Request)> {
        self.requests.pop_front_if(|it| it.0 <= self.proved_until).map(|it| (it.1, it.2))
    }

    pub fn is_on(&self) -> bool {
        self.since.is_some()
    }

    pub fn is_long(&self, now: Duration) -> bool {
        self.since.is_some_and(|since| now >= since + HELD_UP_AFTER)
    }

    /// All wait that depend on `latest`, or on their order among those that do. A run has had its time from a
    /// reservation, which would lapse while it waited, and cut its pipeline.
    pub fn stops(&self, link: Link, request: &Request) -> bool {
        let is_ahead = |(_, from, held): &(Duration, Link, Request)| {
            *from == link && !matches!(held, Request::Read(_) | Request::Testify(_))
        };
        self.is_on()
            && match request {
                Request::Ping(()) => false,
                Request::Read(read) => read.stale_floor.is_none(),
                Request::Submit(submit) if submit.at.is_none() => true,
                Request::Submit(_) | Request::Release(()) => self.requests.iter().any(is_ahead),
                _ => true,
            }
    }

    /// Returns false if there is no room for it.
    pub fn keep(&mut self, now: Duration, link: Link, request: Request) -> bool {
        let has_room = self.requests.len() < KEPT_MAX;
        self.requests.extend(has_room.then_some((now, link, request)));
        has_room
    }

    pub fn forget(&mut self, link: Link) {
        self.requests.retain(|(_, from, _)| *from != link);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Seed 53000064.
    #[test]
    fn a_reserved_run_waits_only_behind_a_write_of_its_link() {
        let submit = |at| Request::Submit(wire::Submit { at, ..Default::default() }.into());
        let (mut hold, run) = (Hold::default(), submit(Some(Default::default())));
        hold.begin(Duration::ZERO);
        assert!(!hold.stops(Link::OWN, &run) && hold.stops(Link::OWN, &submit(None)));
        hold.keep(Duration::ZERO, Link::OWN, submit(None));
        assert!(hold.stops(Link::OWN, &run));
    }
}
