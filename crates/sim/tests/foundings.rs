//! Backups, foundings and an operator's mistakes, in both simulators.

use clap::ValueEnum;
use waybill_sim::seeds::sweep;
use waybill_sim::{ordering, system};

#[test]
fn the_order_holds_whatever_an_operator_does_between_the_faults() {
    use ordering::adversary::{Options, Tally};
    use ordering::operator::{Deed, run};

    let mut total = Tally::default();
    let run = |seed| run(seed, Options::default(), Deed::value_variants()).0;
    if let Err((seed, violation)) = sweep(0..600, 2, run, |tally| total += tally) {
        panic!("seed {seed} breaks {violation}");
    }
    assert!(total.checkpoints_installed.min(total.disks_lost) > total.runs / 2, "{total:?}");
}

#[test]
fn and_while_machines_are_replaced() {
    use ordering::adversary::Options;
    use ordering::operator::{Deed, run};

    let options = Options { replacement: Some(0.3), ..Options::default() };
    let run = |seed| run(seed, options, Deed::value_variants()).0;
    // In seed 7029 an empty disk hears two foundings from one lane, which once set off a storm.
    for seeds in [0..200, 7029..7030] {
        if let Err((seed, violation)) = sweep(seeds, 2, run, drop) {
            panic!("seed {seed} breaks {violation}");
        }
    }
}

#[test]
fn gateways_that_run_across_a_founding_lose_no_job() {
    use system::operator::{Options, Tally, run};

    let mut total = Tally::default();
    let run = |seed| run(seed, Options::default());
    if let Err((seed, violation)) = sweep(0..60, 2, run, |tally| total += tally) {
        panic!("seed {seed} breaks {violation}");
    }
    let Tally { runs, jobs_delivered, jobs_unclaimed, strays_retired } = total;
    assert!(jobs_delivered > 10 * runs && jobs_unclaimed.min(strays_retired) > 5, "{total:?}");
}
