//! Decides which link brings which stripe.
//!
//! Each link takes the next stripe that is free. When none is, it races another peer's link for a
//! stripe, so that nothing waits for a slow peer. A challenger that proves no better soon gives up,
//! since a stripe may be one huge list.

use std::time::Duration;

use cluster::Lane;

/// A challenger has this long to show that it is twice as fast. A new connection needs about a second
/// to reach its speed.
const TRIAL: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
struct Stripe {
    is_done: bool,
    asked_of: Vec<Lane>,
}

struct Link {
    lane: Lane,
    stripe: Option<usize>,
    /// All that has come over it.
    bytes: u64,
    trial: Option<Trial>,
}

struct Trial {
    ends: Duration,
    /// The bytes of every link as it began.
    bytes: Vec<u64>,
}

/// Links and stripes are named by their indexes.
pub(super) struct Race {
    stripes: Vec<Stripe>,
    links: Vec<Link>,
}

impl Race {
    /// `lanes` has the peer of each link.
    pub fn new(stripes: usize, lanes: &[Lane]) -> Race {
        let link = |&lane| Link { lane, stripe: None, bytes: 0, trial: None };
        Race { stripes: vec![Stripe::default(); stripes], links: lanes.iter().map(link).collect() }
    }

    /// The stripe that a link should bring next, if any.
    pub fn assign(&mut self, now: Duration, link: usize) -> Option<usize> {
        self.release(link);
        let lane = self.links[link].lane;
        let is_wanted =
            |&it: &usize| !self.stripes[it].is_done && !self.stripes[it].asked_of.contains(&lane);
        let wanted = (0..self.stripes.len()).filter(is_wanted);
        let stripe = wanted.min_by_key(|&it| self.links_on(it).count())?;
        self.stripes[stripe].asked_of.push(lane);
        let bytes = self.links.iter().map(|link| link.bytes).collect();
        let is_challenge = self.links_on(stripe).next().is_some();
        self.links[link].trial = is_challenge.then_some(Trial { ends: now + TRIAL, bytes });
        self.links[link].stripe = Some(stripe);
        Some(stripe)
    }

    /// Notes bytes that have come over a link. Returns whether its stripe is still wanted from there.
    pub fn note_bytes(&mut self, now: Duration, link: usize, bytes: usize) -> bool {
        self.links[link].bytes += bytes as u64;
        let Some(stripe) = self.links[link].stripe else { return false };
        let has_lost = self.links[link].trial.take_if(|it| now >= it.ends).is_some_and(|trial| {
            let gain = |it: usize| self.links[it].bytes - trial.bytes[it];
            let is_settled = |&it: &usize| it != link && self.links[it].trial.is_none();
            self.links_on(stripe).filter(is_settled).any(|other| 2 * gain(other) > gain(link))
        });
        if has_lost {
            self.release(link);
        }
        !has_lost && !self.stripes[stripe].is_done
    }

    /// The link has brought its stripe. Returns whether it is the first to.
    pub fn finish(&mut self, link: usize) -> bool {
        let stripe = self.links[link].stripe.take();
        stripe.is_some_and(|it| !std::mem::replace(&mut self.stripes[it].is_done, true))
    }

    /// The link has failed, or given up.
    pub fn release(&mut self, link: usize) {
        (self.links[link].stripe, self.links[link].trial) = (None, None);
    }

    /// The peer to ask for the rest: `preferred`, unless another has brought twice as much.
    pub fn best_peer(&self, preferred: Lane) -> Lane {
        let brought = |lane: Lane| -> u64 {
            self.links.iter().filter(|it| it.lane == lane).map(|it| it.bytes).sum()
        };
        let best = self.links.iter().map(|it| it.lane).max_by_key(|&lane| brought(lane));
        best.filter(|&best| brought(best) > 2 * brought(preferred)).unwrap_or(preferred)
    }

    fn links_on(&self, stripe: usize) -> impl Iterator<Item = usize> {
        (0..self.links.len()).filter(move |&link| self.links[link].stripe == Some(stripe))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::ZERO;

    /// Link 0 holds the only stripe, and link 1 challenges it.
    fn challenge(holder_bytes: usize, challenger_bytes: usize) -> (Race, bool) {
        let mut race = Race::new(1, &[Lane(0), Lane(1), Lane(0)]);
        assert_eq!([0, 2, 1].map(|link| race.assign(START, link)), [Some(0), None, Some(0)]);
        assert!(race.note_bytes(TRIAL / 2, 0, holder_bytes));
        let goes_on = race.note_bytes(TRIAL, 1, challenger_bytes);
        (race, goes_on)
    }

    #[test]
    fn a_faster_peer_takes_a_stripe_over_and_is_asked_for_the_rest() {
        let (mut race, goes_on) = challenge(100, 1000);
        assert!(goes_on && race.finish(1));
        assert!(!race.note_bytes(TRIAL, 0, 1) && !race.finish(0));
        assert_eq!(race.best_peer(Lane(0)), Lane(1));
    }

    #[test]
    fn a_challenger_that_is_no_better_gives_up_for_good() {
        let (mut race, goes_on) = challenge(900, 1000);
        assert!(!goes_on && race.assign(TRIAL, 1).is_none());
        assert!(race.note_bytes(TRIAL, 0, 1) && race.finish(0));
        assert_eq!(race.best_peer(Lane(0)), Lane(0));
    }

    #[test]
    fn the_stripe_of_a_link_that_fails_goes_to_another_peer() {
        let mut race = Race::new(2, &[Lane(0), Lane(1)]);
        assert_eq!([0, 1].map(|link| race.assign(START, link)), [Some(0), Some(1)]);
        race.release(0);
        assert!(race.finish(1));
        assert_eq!(race.assign(START, 1), Some(0));
        assert!(race.note_bytes(10 * TRIAL, 1, 1));
    }
}
