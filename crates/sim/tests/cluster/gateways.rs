//! Nodes with several gateways, under seeded faults.

use std::ops::Range;

use waybill_sim::seeds::sweep;
use waybill_sim::system::{Feature, Features, adversary};

fn keep_their_promises(seeds: Range<u64>, features: Features) {
    let (count, mut with_loans) = (seeds.end - seeds.start, 0);
    let run = |seed| adversary::run_with(seed, None, false, features);
    let note = |(_, exercised): (_, Features)| {
        with_loans += u64::from(exercised.contains(Feature::Gateways));
    };
    if let Err((seed, violation)) = sweep(seeds, crate::threads(), run, note) {
        panic!("seed {seed} breaks {violation}");
    }
    assert!(with_loans > count / 2, "only {with_loans} runs lent a connection");
}

#[test]
fn lent_connections_break_no_promise() {
    keep_their_promises(0..6, [Feature::Gateways, Feature::PipelinedReads].into());
}

#[test]
fn nor_do_they_while_slots_move_and_clocks_jump() {
    let features = [Feature::Gateways, Feature::PipelinedReads, Feature::Moves, Feature::Clocks];
    keep_their_promises(104..108, features.into());
}
