//! Promises that are still broken. Each test asserts what should hold, and is expected to fail at
//! the assertion that names its bug. `journal/bugs/` describes them.

use std::time::Duration;

use waybill_sim::system::history::Ask;
use waybill_sim::system::{Capacity, Plan};

use super::scene::Scene;
use super::script::Script;
use super::shrinking::{close, drain};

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

/// Cluster seed 18020689. The removed node is alone in its region, so its only witnesses were the replicas of the removed shard.
#[test]
#[should_panic(expected = "bug 57")]
fn known_bug_57_a_removed_node_serves_reads_until_it_is_stopped() {
    let mut plan = Plan::new(1, 4);
    plan.add_resizing();
    let mut script = Script::new(plan);
    (0..2).for_each(|_| _ = script.add_shard(vec![0, 1, 2]));
    (0..4).for_each(|node| assert!(script.reload(node)));
    script.wait_until_whole().unwrap();
    let [operator, reader] = [1, 3].map(|node| script.client(node));
    assert_eq!(script.ask(operator, Ask::Setting("WB.MOVE START 0 2 1".into())), "OK");
    script.wait(5000);
    drain(&mut script, 0, 1);
    close(&mut script, 0);
    (0..3).for_each(|node| assert!(script.reload(node)));
    script.wait(100);
    // A read of one shard on another node would need no witness.
    assert_eq!(
        script.ask(reader, Ask::Setting("KEYS *".into())),
        "[]",
        "bug 57: it has no witness"
    );
}
