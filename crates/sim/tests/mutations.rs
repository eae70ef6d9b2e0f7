//! The simulator can fail: with any one rule removed, some seed breaks a promise.

#[path = "cluster/large_write.rs"]
mod large_write;

use order::Rule;
use waybill_sim::ordering::adversary::{self, Options};
use waybill_sim::ordering::command::RULES;
use waybill_sim::seeds::sweep;
use waybill_sim::system::Plan;

#[test]
fn each_removed_rule_is_caught() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(6);
    for (name, rule) in RULES {
        // With four replicas, a short knock does harm only once in some 15,000 seeds.
        let replicas = if rule == Rule::KnockQuorum { 3 } else { 4 };
        let narrow = rule == Rule::Pieces;
        let intact = Options { replicas: Some(replicas), narrow, ..Options::default() };
        let broken = Options { without: Some(rule), ..intact };
        // A broken rule may trip a replica's own assertion before the judge has seen any harm. That
        // does not count as caught, and the seed must still pass with the rule in place.
        let run = |seed| match std::panic::catch_unwind(|| adversary::run(seed, broken).0) {
            Ok(verdict) => verdict,
            Err(_) => Ok(adversary::run(seed, intact).0.expect("it passes with the rule")),
        };
        let verdict = sweep(0..50_000, threads, run, drop);
        let Err((seed, violation)) = verdict else { panic!("no seed notices that {name} is gone") };
        println!("without {name}, seed {seed} breaks {violation}");
        assert_eq!(adversary::run(seed, intact).0.err(), None, "seed {seed} fails regardless");
    }
}

#[test]
fn a_whole_cluster_stops_if_large_envelopes_travel_whole() {
    let verdict = large_write::play(Plan { without: Some(Rule::Pieces), ..Plan::new(1, 4) });
    assert_eq!(verdict.unwrap_err().promise, "progress");
}
