//! Seeded runs. `cargo run -p waybill-sim -- cluster` runs as many more as you like.

use std::ops::Range;

use waybill_sim::seeds::sweep;
use waybill_sim::system::adversary::{self, Weather};
use waybill_sim::system::judge::Tally;

fn run(seeds: Range<u64>, weather: Weather) -> Tally {
    let mut total = Tally::default();
    let run = |seed| adversary::run(seed, Some(weather), false);
    if let Err((seed, violation)) = sweep(seeds, 2, run, |tally| total += tally) {
        panic!("{weather:?} seed {seed} breaks {violation}");
    }
    total
}

#[test]
fn a_calm_cluster_answers_everything() {
    let tally = run(0..10, Weather::Calm);
    assert!(tally.writes > 1000 && tally.woken > 0, "{tally:?}");
}
