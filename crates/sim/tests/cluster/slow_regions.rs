//! A fleet whose network is slow inside each region too, and on which packets are dear.

use clap::Parser;
use waybill_sim::seeds::sweep;
use waybill_sim::system::fleet::{Findings, Fleet};
use waybill_sim::system::{Feature, Features, Plan, adversary};

use super::script::millis;

/// Trips between neighbours take 7 ms and more.
fn play(options: &str) -> Findings {
    play_altered(options, |_| {})
}

fn play_altered(options: &str, alter: fn(&mut Plan)) -> Findings {
    let usual =
        "fleet --shards 4 --keys 500 --hop 2500 --hop-jitter 1000 --warmup 700 --duration 300";
    let findings = Fleet::parse_from(format!("{usual} {options}").split(' ')).play(alter).unwrap();
    println!("{findings}");
    assert_eq!(findings.reads.failed() + findings.writes.failed() + findings.closed_lanes, 0);
    findings
}

#[test]
fn many_reads_share_a_question_and_none_waits_for_writes_that_came_after_it() {
    let findings = play("--rate 3000");
    assert!(findings.packets(&["Testify"]) < 0.25);
    assert!(findings.waited.1 < findings.clock_error * 6 / 10);
}

#[test]
fn the_plain_address_keeps_up_where_packets_are_scarce() {
    let findings = play("--rate 5000 --gateways 4 --packets 7500");
    assert!(findings.packets(&["Read", "Answer"]) < 0.8);
    assert!(findings.reads.percentile(50) < millis(30));
}

#[test]
fn with_few_reads_on_each_link_the_plain_address_levels_off_where_packets_are_too_scarce() {
    let usual = "fleet --hop 1500 --hop-jitter 1000 --keys 500 --warmup 1500 --duration 300";
    let options = "--shards 8 --gateways 8 --rate 1100 --packets 1600";
    let findings = Fleet::parse_from(format!("{usual} {options}").split(' ')).play(|_| {}).unwrap();
    println!("{findings}");
    assert_eq!(findings.reads.failed(), 0);
    assert!(findings.reads.percentile(50) < millis(150));
}

#[test]
fn reads_go_to_another_region_while_a_neighbour_answers_all_of_them_late() {
    let findings = play("--rate 1000 --gateways 4 --late-node 200");
    assert!(findings.reads.percentile(85) < millis(100));
}

#[test]
fn a_witness_that_answers_every_question_late_is_passed_over() {
    // Any witness is shunned for a second when it first becomes late.
    let usual = "fleet --shards 4 --keys 500 --hop 2500 --hop-jitter 1000 --duration 300";
    let options = format!("{usual} --warmup 2000 --rate 1000 --late-node 14");
    let findings = Fleet::parse_from(options.split(' ')).play(|_| {}).unwrap();
    assert!(findings.reads.percentile(85) < millis(18), "{findings}");
}

#[test]
fn a_node_that_is_only_a_gateway_proves_the_time_and_repeats_no_read() {
    let findings = play("--rate 1500 --gateway-node");
    assert!(findings.packets(&["RepeatedRead"]) < 0.002);
    assert!(findings.reads.percentile(50) < millis(25));
}

#[test]
fn spaced_reads_break_no_promise_under_seeded_faults() {
    let features: Features =
        [Feature::SlowRegions, Feature::PipelinedReads, Feature::Clocks].into();
    let run = |seed| adversary::run_with(seed, None, false, features);
    if let Err((seed, violation)) = sweep(0..4, crate::threads(), run, drop) {
        panic!("seed {seed} breaks {violation}");
    }
}

#[cfg(feature = "mutations")]
#[test]
fn without_spacing_reads_wait_longer_and_the_plain_address_collapses() {
    let play = |options| {
        play_altered(options, |it| it.gateway_without = Some(gateway::Rule::SlowLinksAreSpaced))
    };
    let direct = play("--rate 3000");
    assert!(direct.packets(&["Testify"]) > 0.5);
    assert!(direct.waited.1 > direct.clock_error * 6 / 10);
    assert!(play("--rate 5000 --gateways 4 --packets 7500").reads.percentile(50) > millis(60));
}
