//! The order of four full replicas and a fifth that keeps only the log, under seeded faults.

use waybill_sim::ordering::adversary::{Fifth, Options};

use crate::ordering::attack;

fn with(fifth: Fifth) -> Options {
    Options { log_only: Some(fifth), ..Options::default() }
}

#[test]
fn promises_hold_with_a_log_only_replica() {
    let total = attack(400, with(Fifth::Founded));
    assert!(total.volumes_read > total.runs / 10 && total.disks_lost > total.runs, "{total:?}");
    attack(60, Options { narrow: true, ..with(Fifth::Founded) });
}

#[test]
fn promises_hold_while_a_shard_of_four_gains_one() {
    let total = attack(400, with(Fifth::Added));
    assert!(total.commits_allowing_pairs > total.runs, "{total:?}");
}

#[cfg(feature = "mutations")]
#[test]
fn each_of_its_rules_is_needed() {
    use order::Rule::*;
    use waybill_sim::ordering::adversary::run;
    use waybill_sim::seeds::sweep;

    for (rule, fifth) in [
        (TrimsAwaitThreeCopies, Fifth::Founded),
        (SkipsAwaitThreeCopies, Fifth::Founded),
        (FifthShutsOutFours, Fifth::Added),
    ] {
        let broken = Options { without: Some(rule), ..with(fifth) };
        let verdict = sweep(0..20_000, crate::threads(), |seed| run(seed, broken).0, drop);
        let Err((seed, violation)) = verdict else { panic!("no seed misses {rule:?}") };
        println!("without {rule:?}, seed {seed} breaks {violation}");
        assert_eq!(run(seed, with(fifth)).0.err(), None, "seed {seed} fails regardless");
    }
}
