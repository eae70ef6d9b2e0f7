//! The invariant must not depend on good steering. So here voters are steered at random and
//! restarted, and proofs are made from any majority of the votes that a node could still be using.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::world::{EPOCH, Verdict};
use crate::proof::PROOF_LIFE;
use crate::span::{Span, Tally};
use crate::steady::Steady;
use crate::{MILLISECOND, Nanos, Proof, SECOND, Time};

const OVERLAP: Nanos = 3 * SECOND;

struct Voter {
    steady: Steady,
    /// Its votes of this life and earlier ones, each with the instant at which it was cast.
    votes: Vec<(Nanos, Span)>,
}

pub fn run(seed: u64) -> Verdict {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let count = 1 + seed as usize % 5;
    let new_voter = |_| Voter { steady: Steady::new(0, EPOCH, None, OVERLAP), votes: vec![] };
    let mut voters: Vec<_> = (0..count).map(new_voter).collect();
    let mut proofs = [Proof::default(); 4];
    let (mut now, mut reached) = (0, Time::ZERO);
    for _ in 0..2000 {
        now += dice.random_range(0..100 * MILLISECOND);
        for Voter { steady, votes } in &mut voters {
            steady.run_to(now);
            steady.trim(dice.random_range(-500..500));
            if dice.random_bool(0.01) {
                steady.move_to(steady.time() + dice.random_range(-SECOND..SECOND));
            }
            votes.push((now, steady.vote()));
            votes.retain(|(cast, _)| now - cast <= OVERLAP - PROOF_LIFE);
        }
        if count > 1 && dice.random_bool(0.01) {
            let restarted = dice.random_range(0..count);
            let others =
                (0..count).filter(|&it| it != restarted).sample(&mut dice, count.div_ceil(2));
            let votes: Tally = others.iter().map(|&it| voters[it].steady.vote()).collect();
            let span = votes.first_vote(count).unwrap();
            voters[restarted].steady = Steady::new(now, span.middle(), Some(span), OVERLAP);
        }

        let majority: Vec<_> = voters.sample(&mut dice, count / 2 + 1).collect();
        let any_vote = |voter: &Voter| {
            let &(cast, vote) = voter.votes.choose(&mut dice).unwrap();
            vote.plus(Span::point(now - cast)).aged(now - cast)
        };
        let votes: Tally = majority.into_iter().map(any_vote).collect();
        let proof = &mut proofs[dice.random_range(0..4)];
        *proof = proof.renewed(now, votes.majority(count));

        let bounds = proofs.map(|proof| proof.at(Duration::from_nanos(now as u64)));
        reached = bounds.iter().map(|it| it.earliest).fold(reached, Time::max);
        if bounds.iter().any(|it| it.latest.is_some_and(|latest| latest < reached)) {
            return Err(format!("seed {seed}: wild steering gave a `latest` below an `earliest`"));
        }
    }
    Ok(())
}
