//! Promises that are still broken. Each test asserts what should hold, and is expected to fail at
//! the assertion that names its bug. `journal/bugs/` describes them.

use std::time::Duration;

use waybill_sim::system::{Capacity, Plan};

use crate::scene::Scene;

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
