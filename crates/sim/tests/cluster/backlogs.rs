//! Replicas that log and cannot apply, and shards whose disks cannot keep up.

use waybill_sim::system::history::Reads;
use waybill_sim::system::load::{Command, Traffic};
use waybill_sim::system::{Crash, Plan};

use super::scene::Scene;
use super::script::{Script, millis, raw, write};

const LOG_SIZE: usize = 1 << 20;

/// The last replica still gets every envelope through one peer, but hears too few to start.
/// The shard has 80 KB of data, and logs 1 MB a second.
fn scene_with_a_replica_that_cannot_start() -> Scene {
    let mut scene = Scene::new(Plan { log_size: LOG_SIZE, ..Plan::finite(1, 4) });
    for peer in [0, 2] {
        scene.cut(3, peer);
        scene.cut(peer, 3);
    }
    scene.crash(3, Crash::Kill);
    scene.start(3);
    scene.add(Traffic { value_bytes: Some(20_000), ..Traffic::new(0, 0, Command::Set(4), 50.0) });
    scene
}

/// Runs for so many seconds, in each of which the shard must serve and the last disk stay small.
fn run_within_bounds(scene: &mut Scene, seconds: usize, mut each: impl FnMut(&mut Scene)) {
    let mut spans = Vec::new();
    for _ in 0..seconds {
        each(scene);
        spans.push(scene.run(1000));
        let used = scene.copy_disks(3)[&0].used_bytes();
        assert!(used < 4 * LOG_SIZE as u64, "80 KB of data take {used} bytes of disk");
    }
    let done: usize = spans.iter().map(|it| scene.load.measure(it, |_| true).done()).sum();
    assert!(done > 40 * seconds, "{done}");
}

/// With the third replica gone, the shard needs the last.
fn mend_and_rely_on_it(mut scene: Scene) {
    scene.finish_load();
    for peer in 0..3 {
        scene.mend(3, peer);
        scene.mend(peer, 3);
    }
    scene.crash(2, Crash::Kill);
    scene.wait(10_000);
    let (client, key) = (scene.client(0), scene.tag(0));
    assert_eq!(scene.ask(client, write(format!("RPUSH {key}jobs a"))), "1");
    scene.script.end();
}

#[test]
fn a_replica_that_cannot_apply_keeps_a_bounded_backlog() {
    let mut scene = scene_with_a_replica_that_cannot_start();
    run_within_bounds(&mut scene, 20, |_| {});
    mend_and_rely_on_it(scene);
}

#[test]
fn and_so_does_one_that_cannot_fetch_a_state_either() {
    let mut scene = scene_with_a_replica_that_cannot_start();
    scene.run(500);
    scene.cut(3, 1);
    run_within_bounds(&mut scene, 20, |_| {});
    mend_and_rely_on_it(scene);
}

#[test]
fn and_one_that_keeps_restarting() {
    let mut scene = scene_with_a_replica_that_cannot_start();
    run_within_bounds(&mut scene, 20, |scene| {
        scene.crash(3, Crash::Kill);
        scene.start(3);
    });
    mend_and_rely_on_it(scene);
}

#[test]
fn writes_do_not_pile_up_while_a_majority_of_disks_hang() {
    let mut scene = Scene::new(Plan::finite(1, 4));
    scene.add(Traffic { value_bytes: Some(20_000), ..Traffic::new(0, 0, Command::Set(4), 50.0) });
    [2, 3].into_iter().for_each(|node| scene.stall_disk(node, millis(30_000)));
    let [early, late] = [8000, 20_000].map(|time| {
        scene.run(time);
        scene.replicas().map(|(_, it)| it.order().unapplied_bytes()).max().unwrap()
    });
    assert_eq!(early, late);
}

const JOBS: usize = 40;

fn script_with_a_queue() -> (Script, String) {
    let mut script = Script::new(Plan::new(1, 4));
    let (client, key) = (script.client(0), format!("{}jobs", script.tag(0)));
    for job in 0..JOBS {
        script.ask(client, write(format!("RPUSH {key} j{job}")));
    }
    (script, key)
}

/// Any outage strands the pops that are in flight when it begins, which is one for each worker.
#[test]
fn pops_are_refused_while_a_majority_of_disks_hang() {
    let (mut script, key) = script_with_a_queue();
    [2, 3].into_iter().for_each(|node| script.stall_disk(node, millis(20_000)));
    for _ in 0..13 {
        raw(&mut script, 0, format!("LPOP {key}"));
        script.wait(1500);
    }
    script.wait(10_000);
    assert_eq!(script.unclaimed(0), 1);
    let client = script.client(0);
    let popped = [(); 2].map(|()| script.ask(client, write(format!("LPOP {key}"))));
    assert_eq!(popped, ["j0", "j1"], "the one job that was stranded has gone back");
}

#[test]
fn and_while_they_are_too_slow() {
    let (mut script, key) = script_with_a_queue();
    script.slow_disks(&[2, 3], millis(2000), millis(20_000));
    for _ in 0..13 {
        raw(&mut script, 0, format!("LPOP {key}"));
        script.wait(1500);
    }
    script.wait(15_000);
    assert_eq!(script.unclaimed(0), 1);
}

#[test]
fn a_pop_that_can_wait_for_slow_disks_is_served() {
    let (mut script, key) = script_with_a_queue();
    script.slow_disks(&[2, 3], millis(1500), millis(60_000));
    let client = script.connect(0, Reads::Linearizable, millis(25_000));
    for job in 0..3 {
        assert_eq!(script.ask(client, write(format!("LPOP {key}"))), format!("j{job}"));
    }
}

/// Every commit takes 0.77 s, which is slow but in time.
#[test]
fn pops_come_back_where_commits_are_slow_and_steady() {
    let (mut script, key) = script_with_a_queue();
    script.delay_requests(0, millis(600));
    script.wait(5000);
    let client = script.client(0);
    assert_eq!(script.ask(client, write(format!("LPOP {key}"))), "j0");
    (0..4).for_each(|node| script.stall_disk(node, millis(2000)));
    assert_eq!(script.ask(client, write(format!("LPOP {key}"))), "UNKNOWN");
    script.wait(10_000);
    let popped = [(); 2].map(|()| script.ask(client, write(format!("LPOP {key}"))));
    assert_eq!(popped, ["j1", "j2"]);
}
