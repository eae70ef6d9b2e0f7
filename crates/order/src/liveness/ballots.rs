//! When to give up on a ballot for a seal, and propose a higher one.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, RngExt};

use super::view::View;
use crate::nth_highest;
use crate::safety::disk::SYNC_TIME_MAX;
use crate::safety::lane::Lane;

/// One timer for each undecided term, by lane and term.
#[derive(Default)]
pub(crate) struct BallotTimers(BTreeMap<(usize, u64), Duration>);

impl BallotTimers {
    /// When to give up on the ballot that is under way. `None` if no timer has been started for
    /// this term.
    pub fn retry_at(&self, lane: usize, term: u64) -> Option<Duration> {
        self.0.get(&(lane, term)).copied()
    }

    /// Gives a ballot at least `least` to finish, and a random time more, so that proposers do not
    /// duel for ever.
    pub fn restart(
        &mut self,
        lane: usize,
        term: u64,
        now: Duration,
        least: Duration,
        rng: &mut impl Rng,
    ) {
        self.0.insert((lane, term), now + least + least * rng.random_range(0..64) / 128);
    }

    pub fn forget_decided(&mut self, lanes: &[Lane]) {
        self.0.retain(|&(lane, term), _| !lanes[lane].is_decided(term));
    }
}

/// The least time in which a ballot can be expected to finish a step. A vote may wait for
/// the fsync that is under way, and then for its own.
pub fn ballot_time(view: &View) -> Duration {
    view.widest_rtt() * 3 / 2 + needed_sync_time(view) * 2 + view.network.patience(view.core) / 2
}

/// How slow the slowest disk is that a majority with me in it cannot do without.
fn needed_sync_time(view: &View) -> Duration {
    let present = || view.config.others().filter(|&peer| view.is_present(peer));
    let spare = (present().count() + 1).saturating_sub(view.config.majority());
    let theirs = nth_highest(present().map(|peer| view.gossip[peer].sync_time), spare + 1);
    theirs.min(SYNC_TIME_MAX).max(view.core.disk().sync_time(view.now.mono))
}

/// Whether the first ballot cannot finish, since one of its voters is missing, and I am the
/// lowest replica that can propose another.
pub fn should_propose_at_once(view: &View, lane: usize) -> bool {
    let (me, replicas) = (view.config.me, view.config.full_replicas());
    let patience = view.network.patience(view.core);
    let is_live = |replica: usize| {
        replica == me || view.links[replica].ticked_within(view.now.mono, patience)
    };
    let hopeless = replicas < 3 || (0..replicas).any(|it| it != lane && !is_live(it));
    hopeless && !(0..me).any(|lower| lower != lane && is_live(lower))
}
