//! Seeded runs. `cargo run -p waybill-sim -- cluster` runs as many more as you like.

use std::ops::Range;

use waybill_sim::seeds::sweep;
use waybill_sim::system::adversary::{self, Weather};
use waybill_sim::system::judge::Tally;
use waybill_sim::system::{Feature, Features, Plan};

fn run(seeds: Range<u64>, weather: Weather) -> Tally {
    let mut total = Tally::default();
    let run = |seed| adversary::run(seed, Some(weather), false);
    if let Err((seed, violation)) = sweep(seeds, crate::threads(), run, |tally| total += tally) {
        panic!("{weather:?} seed {seed} breaks {violation}");
    }
    total
}

/// Runs seeds that have just these features, and demands that the first has had some effect.
pub fn run_with<const N: usize>(seeds: Range<u64>, features: [Feature; N]) {
    let mut exercised = Features::NONE;
    let run = |seed| adversary::run_with(seed, None, false, features.into());
    let note = |(_, it): (Tally, Features)| exercised = exercised | it;
    if let Err((seed, violation)) = sweep(seeds, crate::threads(), run, note) {
        panic!("seed {seed} with {features:?} breaks {violation}");
    }
    assert!(exercised.contains(features[0]));
}

#[test]
fn a_calm_cluster_answers_everything() {
    let tally = run(0..10, Weather::Calm);
    assert!(tally.writes > 1000 && tally.woken > 0, "{tally:?}");
}

#[test]
fn a_rolling_restart_fails_nothing_on_the_other_nodes() {
    assert!(run(0..6, Weather::Rolling).writes > 1000);
}

#[test]
fn shared_times_keep_one_order() {
    assert!(run(0..6, Weather::Ticking).writes > 1000);
}

#[test]
fn storms_break_no_promise() {
    let tally = run(0..60, Weather::Stormy);
    let Tally { refused, unknown, woken, repeats, unclaimed, transfers, .. } = tally;
    let Tally { checkpoints, retirements, deleted, flushed, rescheduled, .. } = tally;
    let reached = [
        refused,
        unknown,
        woken,
        repeats,
        unclaimed,
        checkpoints,
        transfers,
        retirements,
        deleted,
        flushed,
        rescheduled,
    ];
    assert!(!reached.contains(&0), "these seeds no longer reach everything: {reached:?}");
}

#[test]
fn cluster_clients_with_old_maps_are_served_in_any_weather() {
    let run = |seed| adversary::run_altered(seed, None, false, Plan::favour_redirects);
    if let Err((seed, violation)) = sweep(0..20, crate::threads(), run, drop) {
        panic!("with --redirects, seed {seed} breaks {violation}");
    }
}

#[test]
fn storms_break_no_promise_in_another_database() {
    let mut total = Tally::default();
    let run =
        |seed| adversary::run_altered(seed, Some(Weather::Stormy), false, Plan::use_a_database);
    if let Err((seed, violation)) = sweep(0..12, crate::threads(), run, |tally| total += tally) {
        panic!("with --database --weather stormy, seed {seed} breaks {violation}");
    }
    assert!(
        ![total.woken, total.repeats, total.unclaimed, total.returned].contains(&0),
        "{total:?}"
    );
}

#[test]
fn writes_from_scripts_keep_every_promise_in_storms() {
    let mut total = Tally::default();
    let add = |plan: &mut Plan| Features::from([Feature::Scripts, Feature::Sets]).add_to(plan);
    let run = |seed| adversary::run_altered(seed, Some(Weather::Stormy), false, add);
    if let Err((seed, violation)) = sweep(0..12, crate::threads(), run, |tally| total += tally) {
        panic!("with --scripts --weather stormy, seed {seed} breaks {violation}");
    }
    assert!(total.woken > 0 && total.unclaimed > 0, "{total:?}");
}

#[test]
fn members_are_popped_once_and_accounted_for_in_storms() {
    let mut total = Tally::default();
    let run = |seed| adversary::run_altered(seed, Some(Weather::Stormy), false, Plan::add_sets);
    if let Err((seed, violation)) = sweep(0..12, crate::threads(), run, |tally| total += tally) {
        panic!("with --sets, seed {seed} breaks {violation}");
    }
    assert!(total.woken > 0 && total.unclaimed > 0, "{total:?}");
}

#[test]
fn a_calm_cluster_answers_everything_when_writes_go_in_fragments() {
    let run = |seed| adversary::run_altered(seed, Some(Weather::Calm), false, Plan::shrink_uploads);
    if let Err((seed, violation)) = sweep(0..10, crate::threads(), run, drop) {
        panic!("with --uploads --weather calm, seed {seed} breaks {violation}");
    }
}

#[test]
fn storms_break_no_promise_when_writes_go_in_fragments() {
    let mut total = Tally::default();
    let run =
        |seed| adversary::run_altered(seed, Some(Weather::Stormy), false, Plan::shrink_uploads);
    if let Err((seed, violation)) = sweep(0..20, crate::threads(), run, |tally| total += tally) {
        panic!("with --uploads --weather stormy, seed {seed} breaks {violation}");
    }
    assert!(![total.woken, total.repeats, total.unknown].contains(&0), "{total:?}");
}

#[test]
fn a_seed_replays_exactly() {
    let story = || {
        let history = adversary::play(5, Some(Weather::Stormy), false).unwrap().history;
        (0..history.calls.len()).map(|call| history.describe(call)).collect::<Vec<_>>()
    };
    assert!(story() == story());
}
