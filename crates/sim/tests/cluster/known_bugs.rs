//! Promises that are still broken. Each test asserts what should hold, and is expected to fail at
//! the assertion that names its bug. `journal/bugs/` describes them.

use std::time::Duration;

use waybill_sim::system::history::Reads;
use waybill_sim::system::troubles::AFTERMATH;
use waybill_sim::system::{Capacity, Features, Plan, Side, adversary};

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

/// Cluster seed 18100060. The first node has a sound majority of both shards again, but its region's replica of one is cut off.
#[test]
#[should_panic(expected = "bug 57")]
fn known_bug_57_a_held_write_goes_on_through_another_region_once_that_takes_writes() {
    let mut script = Script::new(Plan::new(2, 3));
    let (hosts, tag) = (script.file().hosts(1).to_vec(), script.tag(1));
    for &peer in &hosts[1..] {
        script.cut(hosts[0], peer);
        script.cut(peer, hosts[0]);
    }
    script.stall_thread(hosts[1], Side::Replicas, millis(6000));
    script.wait(4000);
    let holder = script.connect(0, Reads::Linearizable, millis(60_000));
    let held = script.send(holder, vec![write(format!("APPEND {tag}a 1,"))]);
    script.run_for(millis(2000) + AFTERMATH).unwrap();
    let other = script.client(0);
    assert_eq!(script.ask(other, write(format!("APPEND {tag}b 2,"))), "2");
    script.wait(1500);
    assert!(script.all_succeeded(held), "bug 57: it is still held");
}

/// Cluster seed 18100482. The bounds stay wide after the jumps, so each commit and each wait for a key's end is slow.
#[test]
#[should_panic(expected = "bug 57")]
fn known_bug_57_no_write_is_refused_long_after_the_clocks_of_a_few_nodes_have_jumped() {
    let mut script = Script::new(Plan { jitter: millis(10), ..Plan::new(2, 5) });
    let tags = [script.tag(0), script.tag(1)];
    (0..4).for_each(|node| script.jump_both(node, millis(480)));
    script.wait(2000);
    (0..4).for_each(|node| script.jump_both(node, millis(400)));
    script.run_for(AFTERMATH / 2).unwrap();
    let set = |it: usize| write(format!("SET {}e{it} 1 PX {}", tags[it % 2], 100 + 20 * it));
    let [setter, popper] = [4, 4].map(|node| script.client(node));
    script.send(setter, (0..300).map(set).collect());
    script.run_for(AFTERMATH / 2).unwrap();
    let calls = script.send(popper, tags.map(|it| write(format!("LMPOP 1 {it}q LEFT"))).into());
    script.finish(calls.clone());
    assert!(script.all_succeeded(calls), "bug 57: a write was refused");
}

/// Cluster seed 18100573. A simulated checkpoint can take 0.3 s, and so small a log fills meanwhile.
#[test]
#[should_panic(expected = "bug 57")]
fn known_bug_57_tiny_logs_close_no_lane_under_a_light_load() {
    let mut script = Script::new(Plan { log_size: 16 << 10, ..Plan::new(1, 5) });
    let clients = Vec::from_iter((0..5).map(|node| script.client(node)));
    for _ in 0..300 {
        for &client in &clients {
            script.send(client, vec![write("SET {0}e 1 PX 600000")]);
        }
        script.wait(100);
        assert!(script.is_whole(), "bug 57: a lane has closed");
    }
}

/// The removed node is alone in its region, so its only witnesses were the replicas of the removed shard.
#[test]
#[should_panic(expected = "bug 57")]
fn known_bug_57_a_removed_node_serves_reads_until_it_is_stopped() {
    let seed = 18020689;
    if let Err(violation) = adversary::run_with(seed, None, false, Features::draw(seed)) {
        assert!(violation.to_string().contains("no other node in reach"), "{violation}");
        panic!("bug 57: {violation}");
    }
}
