//! Promises that are still broken. Each test asserts what should hold, and is expected to fail at
//! the assertion that names its bug. `journal/bugs/` describes them.

use std::time::Duration;

use waybill_sim::system::history::{Ask, Reads};
use waybill_sim::system::{Capacity, Plan};

use super::scene::Scene;
use super::script::{Script, millis, write};

/// One of the stalls that `journal/known-bugs.md` lists: overload still strands jobs.
#[test]
#[should_panic(expected = "bug 57")]
fn known_bug_57_a_link_that_suddenly_narrows_strands_no_job() {
    let mut scene = Scene::new(Plan::finite(1, 4));
    scene.add_queue(0, 100.0);
    scene.run(2000);
    for node in 0..4 {
        scene.set_capacity(node, Capacity { network_bytes_per_second: 500e3, ..Capacity::VM });
    }
    scene.run(8000);
    (0..4).for_each(|node| scene.set_capacity(node, Capacity::VM));
    scene.finish_load();
    scene.run_for(Duration::from_secs(8)).unwrap();
    assert_eq!(scene.unclaimed(0), 0, "bug 57: jobs are in the ledger, and no node failed");
}

/// Seed 62000163.
#[test]
#[should_panic(expected = "serves again only after")]
fn known_bug_a_shard_whose_replicas_were_all_suspended_is_slow_to_serve_again() {
    for gap in [30, 100, 300, 600] {
        let mut script = Script::new(Plan { distance: 0.02, ..Plan::new(3, 3) });
        for length in [3000, 1500, 700] {
            (0..3).for_each(|node| script.suspend(node, millis(length)));
            script.wait(length + gap);
        }
        let woken = script.now();
        let client = script.connect(3, Reads::Linearizable, millis(20_000));
        let command = format!("APPEND {}a 1,", script.tag(0));
        script.ask(client, write(command));
        let took = script.now() - woken;
        assert!(took < millis(3000), "it serves again only after {took:?}");
    }
}

/// Seeds 61000142, 62000196 and 62000626. The node has no time from before the jump, and must take that for a pause.
#[test]
#[should_panic(expected = "it was first tried seconds ago")]
fn known_bug_a_jump_before_a_new_node_has_heard_the_time_makes_a_retry_too_old() {
    let mut script = Script::new(Plan::new(1, 4));
    script.swap_disks(0, None);
    script.cut_off(0);
    script.start(0);
    let (client, once) = (script.client(0), Ask::Once("{0}1".into(), "APPEND {0}a 1,".into()));
    assert_eq!(script.ask(client, once.clone()), "TRYAGAIN");
    script.jump_monotonic(0, Duration::from_secs(250));
    assert_eq!(script.ask(client, once.clone()), "TRYAGAIN");
    script.jump_monotonic(0, Duration::from_secs(250));
    script.wait(100);
    script.heal();
    script.wait(5000);
    assert_eq!(script.ask(client, once), "2", "it was first tried seconds ago");
}

/// Seed 62000430. A new connection has only 16 reads in flight, and each round of those crosses regions.
#[test]
#[should_panic(expected = "the reads take several rounds")]
fn known_bug_a_new_connections_pipeline_of_quorum_reads_takes_several_rounds() {
    let mut script = Script::new(Plan { reads: cluster::ReadProof::Quorum, ..Plan::new(1, 4) });
    let [one, many] = [1, 100].map(|count| {
        let (line, began) = (script.connect_raw(0), script.now());
        script.send_raw(line, &vec!["GET key".to_owned(); count]);
        script.hear(line, count);
        script.now() - began
    });
    assert!(many < 2 * one, "the reads take several rounds: {many:?}, against {one:?}");
}

/// Seed 74000083. In a crowd a node parses only what the next turns can take, and the rest is timed from when it is parsed.
#[test]
#[should_panic(expected = "the last error comes")]
fn known_bug_long_pipelines_in_a_crowd_are_refused_late_once_their_shard_stops() {
    let mut script = Script::new(Plan::finite(1, 4));
    let (lines, value) =
        (Vec::from_iter((0..200).map(|_| script.connect_raw(0))), "x".repeat(1000));
    for _ in 0..20 {
        for (number, &line) in lines.iter().enumerate() {
            let pair = [format!("SET key{number} {value}"), format!("GET key{number}")];
            script.send_raw(line, &Vec::from_iter(pair.into_iter().cycle().take(20)));
        }
        script.wait(100);
    }
    (1..4).for_each(|node| script.stall_disk(node, millis(10_000)));
    let stalled = script.now();
    script.wait(8000);
    let replies = Vec::from_iter(lines.iter().flat_map(|&line| script.take_raw(line)));
    let last = replies.iter().map(|(at, _)| *at).max().unwrap().saturating_sub(stalled);
    assert!(last < millis(2000), "the last error comes {last:?} after the shard has stopped");
}
