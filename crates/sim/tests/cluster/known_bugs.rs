//! Promises that are still broken. Each test asserts what should hold, and is expected to fail at
//! the assertion that names its bug. `journal/bugs/` describes them.

use std::time::Duration;

use resp::Reply;
use waybill_sim::system::{Capacity, Feature, Plan};

use crate::scene::Scene;
use crate::script::{Script, raw};

#[test]
#[should_panic(expected = "bug 46")]
fn known_bug_46_lossy_udp_falls_back_to_a_sound_tcp() {
    let mut scene = Scene::new(Plan { features: [Feature::Packets].into(), ..Plan::finite(1, 4) });
    scene.add_queue(0, 60.0);
    scene.run(1500);
    scene.impair_packets(|_, _| true, |it| it.loss = 0.25);
    scene.run(10_000);
    let span = scene.run(5000);
    scene.run(2000);
    let calls = scene.load.measure(&span, |_| true);
    assert!(calls.failed() == 0, "bug 46: {calls}");
}

/// The simulator's TCP loses nothing, so a narrow connection stands in for one that loss has slowed.
#[test]
#[should_panic(expected = "bug 51")]
fn known_bug_51_a_write_of_8_mb_succeeds_within_five_tries() {
    let link =
        waybill_sim::bandwidth::Bandwidth { bytes_per_second: 4_000_000, queue_bytes: 32 << 20 };
    let plan = Plan {
        bandwidths: vec![Some(link); 4],
        upload_sizes: Default::default(),
        ..Plan::new(1, 4)
    };
    let mut script = Script::new(plan);
    let command = format!("SET {}large {}", script.tag(0), "x".repeat(8_000_000));
    let replies = [(); 5].map(|()| {
        let connection = raw(&mut script, 3, command.clone());
        script.wait(3000);
        script.take_raw(connection).remove(0).1
    });
    assert!(replies.contains(&Reply::OK), "bug 51: {replies:?}");
}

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
