//! The whole job and the hot queue, while hosts take their nodes' cores away. All times here are virtual.

use clap::Parser;
use waybill_sim::system::jobs::{Findings, Jobs, Phase};

use super::script::millis;

fn play(options: &str) -> Findings {
    let findings = Jobs::parse_from(format!("jobs {options}").split(' ')).play().unwrap();
    println!("{findings}");
    findings
}

/// The questions about pledges used to lengthen the head starts of the hashes' shards, and with them every commit.
#[test]
fn on_calm_machines_no_job_is_picked_up_much_later_than_a_commit_takes() {
    let findings = play("--shards 3 --rate 200 --workers 200 --duration 3");
    assert!(findings.phases[&Phase::Pickup][0].percentile(99) < millis(175));
}

#[test]
fn a_node_that_runs_for_a_tenth_of_the_time_refuses_no_pop() {
    let findings =
        play("--shards 3 --pops --rate 2000 --workers 200 --fits 3:410-490:90 --duration 5");
    assert_eq!(findings.errors, [].into());
}

/// It seems well between its stalls, and a longer wait to reopen would break the promise of a recovery in 5 s.
#[test]
#[should_panic(expected = "its lane has closed")]
fn known_bug_a_node_that_keeps_stalling_closes_its_lane_only_once() {
    let findings = play("--shards 1 --rate 100 --workers 200 --fits 3:100-500:20 --duration 15");
    assert!(findings.closures.len() <= 1, "its lane has closed {} times", findings.closures.len());
}

#[test]
#[should_panic(expected = "lanes were closed")]
fn known_bug_machines_that_all_begin_to_stall_close_no_lane() {
    let findings = play("--rate 200 --workers 200 --fits 0-19:10-100:8 --duration 2");
    assert!(findings.closures.is_empty(), "{} lanes were closed", findings.closures.len());
}

/// Both commits go through another region, and so does the read of a hash in the queue's shard.
#[test]
#[should_panic(expected = "its region's jobs take")]
fn known_bug_jobs_take_under_600_ms_in_the_region_of_a_dead_replica() {
    let findings = play("--shards 3 --rate 200 --workers 200 --dead 3 --elsewhere --duration 4");
    assert_eq!(findings.errors, [].into());
    let slowest = findings.worst(Phase::WholeJob, 99);
    assert!(slowest < millis(600), "its region's jobs take {slowest:?}");
}
