//! Finite nodes under more load than they can carry.

use std::time::Duration;

use cluster::ReadProof;
use host::storage::{Commits, StripeRate};
use waybill_sim::bandwidth::Bandwidth;
use waybill_sim::jitter;
use waybill_sim::system::drill::{Cause, Drill, Shortage};
use waybill_sim::system::judge::overload::{
    check_goes_on, check_goodput, check_lanes_stay_open, check_one_lane_closes, check_only_delayed,
    check_recovery, check_unnoticed,
};
use waybill_sim::system::load::{Command, Traffic};
use waybill_sim::system::{Capacity, Crash, Plan, Verdict};

use super::scene::Scene;
use super::script::millis;

/// In a region of two nodes, each is the other's only witness. So they are isolated only without witnesses.
#[test]
fn an_overloaded_shard_keeps_working_troubles_no_other_and_recovers() {
    overload_first_shard(Plan { reads: ReadProof::Local, ..Plan::finite(2, 4) }, Duration::ZERO)
        .unwrap();
}

/// Its neighbour must then wait for it or for another region, so it may be slower by that trip, but by no more.
#[test]
fn an_overloaded_witness_neither_fails_nor_stalls_its_only_neighbour() {
    let plan = Plan::finite(2, 4);
    let to_next_region =
        |from| (0..4).filter(|&to| to != from).map(|to| plan.delay(from, to)).min();
    let trip = (0..4).flat_map(to_next_region).min().unwrap() * 2;
    overload_first_shard(plan, trip).unwrap();
}

#[test]
#[should_panic(expected = "bug 57")]
fn known_bug_57_an_overloaded_witness_delays_nothing_in_a_region_of_two_nodes() {
    let verdict = overload_first_shard(Plan::finite(2, 4), Duration::ZERO);
    assert_eq!(verdict, Ok(()), "bug 57: its neighbour's commands wait for it");
}

/// The last shard's nodes ask the first's to vouch for them, and need a third in their region to turn to.
#[test]
fn nor_does_it_trouble_the_nodes_for_which_it_is_a_witness() {
    overload_first_shard(Plan::finite(3, 4), Duration::ZERO).unwrap();
}

/// Returns whether the other shard's traffic went on as before, or at most `delay` later. All else is asserted.
fn overload_first_shard(plan: Plan, delay: Duration) -> Verdict {
    let other = plan.shards - 1;
    let mut scene = Scene::new(plan);
    (0..4).for_each(|node| scene.set_capacity(node, Capacity::VM.with_cores(0.2)));
    scene.add_queue(0, 40.0);
    scene.add_queue(other, 25.0);
    scene.add(Traffic::new(4 * other, other, Command::Get(10), 100.0));
    let is_hot = |it: &Traffic| it.shard == 0;
    let is_other_read = |it: &Traffic| it.command == Command::Get(10);
    let is_other_write = |it: &Traffic| it.shard == other && !is_other_read(it);
    scene.run(500);
    let mut spans = vec![scene.run(1500)];
    for factor in [4.0, 2.0, 2.0] {
        scene.load.scale_rate(is_hot, factor);
        spans.push(scene.run(1500));
    }
    scene.load.scale_rate(is_hot, 1.0 / 16.0);
    let after = scene.run(6000);
    scene.run(300);

    let (load, history) = (&scene.load, &scene.history);
    let (before, during) = (&spans[0], spans[1].start..after.start);
    assert!(load.measure(&during, is_hot).failed() > 0, "it was not overloaded");
    check_goodput(load, is_hot, &spans).unwrap();
    let reads = check_only_delayed(load, is_other_read, before, &during, delay);
    let writes = check_only_delayed(load, is_other_write, before, &during, delay);
    check_recovery(load, history, is_hot, before, &after).unwrap();
    check_lanes_stay_open(history, &(before.start..after.end)).unwrap();
    scene.end();
    reads.and(writes)
}

fn assert_passes(cause: Cause, has_loaders: bool) {
    let (jitter, length) = (millis(1), millis(9000));
    for reads in [ReadProof::Local, ReadProof::Witness] {
        let drill = Drill { seed: 1, distance: 1.0, jitter, has_loaders, cause, length, reads };
        let broken =
            Vec::from_iter(drill.run(false).unwrap().verdicts().iter().map(|it| it.to_string()));
        assert!(broken.is_empty(), "{reads:?}: {broken:#?}");
    }
}

/// Its region's loaders were refused, the whole shard was throttled, and it sealed healthy lanes.
#[test]
fn a_replica_with_a_slow_way_in_stops_no_loader() {
    assert_passes(Cause::SlowNode { region: 2, shortage: Shortage::Inbound, severity: 10 }, true);
}

/// Its gateways heard too late that its lane had closed, since its status waited behind its replies.
#[test]
fn nor_does_one_with_a_slow_way_out() {
    assert_passes(Cause::SlowNode { region: 3, shortage: Shortage::Packets, severity: 10 }, false);
}

/// A sender that was seconds behind, or whose heartbeats were, took its shard for stopped and sent at full speed.
#[test]
fn a_replica_that_cannot_keep_up_gives_its_stripes_no_more_room() {
    let vm = Capacity::VM;
    let inbound = Bandwidth { bytes_per_second: 400_000, ..vm.inbound };
    for short in [Capacity { network_bytes_per_second: 100e3, ..vm }, Capacity { inbound, ..vm }] {
        let mut scene = Scene::new(Plan::finite(1, 4));
        scene.add_queue(0, 100.0);
        scene.run(1000);
        scene.set_capacity(2, short);
        let (mut control, mut rates) = (StripeRate::default(), Vec::new());
        for _ in 0..40 {
            scene.run(250);
            let now = order::Now { mono: scene.now(), cluster_time: scene.true_time() };
            let commits = Commits::of(scene.replicas().nth(2).unwrap().1.order(), now);
            control.note_sent(now.mono, control.bytes_per_second() / 4);
            control.review(now.mono, commits);
            rates.push(control.bytes_per_second() >> 10);
        }
        assert!(rates[8..].iter().all(|&it| it < 4 << 10), "{short:?}: {rates:?}");
    }
}

/// The node seems well while its lane is closed, so its gateways go back to it. Each of these drills can show that.
#[test]
fn known_bug_57_a_node_that_is_slow_only_under_load_fails_no_write_when_its_lane_opens_again() {
    jitter::fails_some("bug 57", || {
        for seed in [13, 12, 4, 52] {
            let verdicts = Drill::draw(seed).run(false).unwrap().verdicts();
            let refusal = verdicts.iter().find(|it| it.promise == "no refusal");
            assert_eq!(refusal, None, "bug 57: drill {seed}");
        }
    });
}

#[test]
fn nodes_that_all_wait_for_their_cores_close_no_lane() {
    assert_passes(Cause::BusyNodes { longest_waits: [60, 60, 60, 60] }, false);
}

/// A lane that is sealed loses writes which cannot be sent again, since later ones have gone to another shard.
#[test]
#[should_panic(expected = "bug 57")]
fn known_bug_57_a_bulk_load_across_shards_is_not_refused_on_full_machines() {
    // Whether a lane is sealed depends on the moment at which the machines fill up.
    (1000..2200).step_by(100).for_each(fill_machines_under_a_bulk_load);
}

fn fill_machines_under_a_bulk_load(after: u64) {
    let mut scene = Scene::new(Plan::finite(2, 4));
    let full = Capacity { longest_wait_for_core: millis(200), ..Capacity::VM };
    for node in 0..4 {
        scene.add(Traffic {
            command: Command::SetAnywhere(200),
            ..Traffic::bulk_loader(node, 0, 32)
        });
    }
    let calm = scene.run(after);
    (0..8).for_each(|node| scene.set_capacity(node, full));
    let busy = scene.run(5000);
    scene.finish_load();
    assert!(scene.load.measure(&calm, |_| true).done() > 0);
    assert_eq!(scene.load.measure(&busy, |_| true).failed(), 0, "bug 57: no node failed");
}

#[test]
fn each_judge_can_say_no() {
    let mut scene = Scene::new(Plan::finite(1, 3));
    scene.add(Traffic::new(0, 0, Command::Get(10), 100.0));
    let before = scene.run(500);
    scene.set_capacity(0, Capacity { gateway_cores: 0.005, ..Capacity::VM });
    scene.crash(2, Crash::Kill);
    let after = scene.run(5500);

    let (load, history, all) = (&scene.load, &scene.history, |_: &Traffic| true);
    let verdicts = [
        check_unnoticed(load, all, &before, &after),
        check_goodput(load, all, &[before.clone(), after.clone()]),
        check_recovery(load, history, all, &before, &after),
        check_lanes_stay_open(history, &after),
        check_goes_on(load, all, &before, &after),
        check_one_lane_closes(history, 0, &after),
    ];
    let broken = verdicts.map(|verdict| verdict.unwrap_err().promise);
    assert_eq!(broken[..4], ["isolation", "goodput", "recovery", "steady lanes"]);
    assert_eq!(broken[4..], ["no refusal", "steady lanes"]);
}

/// Seeds 3058 and 8002702. The simulator used to send what was queued at the old pace, for minutes.
#[test]
fn a_backlog_ends_with_its_shortage() {
    let mut scene = Scene::new(Plan::finite(1, 3));
    scene.add_queue(0, 20.0);
    scene.set_capacity(2, Capacity { network_bytes_per_second: 20e3, ..Capacity::VM });
    scene.run(3000);
    scene.set_capacity(2, Capacity::VM);
    scene.run(5000);
    assert!(scene.is_whole());
}

/// The load is 1 MB a second, and each limit in turn allows half of that at most.
#[test]
fn each_limit_binds() {
    let goodput = |capacity| {
        let mut scene = Scene::new(Plan::finite(1, 2));
        (0..2).for_each(|node| scene.set_capacity(node, capacity));
        scene.add(Traffic::new(0, 0, Command::Set(10), 100.0));
        // Behind a narrow way in, the rate takes some seconds to settle.
        scene.run(5000);
        let span = scene.run(3000);
        scene.load.measure(&span, |_| true).goodput
    };
    let vm = Capacity::VM;
    assert!(goodput(vm) > 80.0);
    for capacity in [
        Capacity { gateway_cores: 0.01, ..vm },
        Capacity { replica_cores: 0.002, ..vm },
        Capacity { packets_per_second: 350.0, ..vm },
        Capacity { network_bytes_per_second: 500e3, ..vm },
        Capacity { inbound: Bandwidth { bytes_per_second: 500_000, ..vm.inbound }, ..vm },
        Capacity { disk_bytes_per_second: 500e3, ..vm },
    ] {
        assert!(goodput(capacity) < 65.0, "{capacity:?}");
    }
}

/// Each time that a worker asks again, the shard looks up all its queues.
#[test]
#[should_panic(expected = "idle workers are refused")]
fn known_bug_idle_workers_on_a_thousand_queues_fill_their_shard() {
    let mut scene = Scene::new(Plan::new(1, 4));
    let queues = String::from_iter((0..1000).map(|it| format!("{{}}q{it} ")));
    let command = Command::Other(format!("BRPOP {queues}0.2"));
    for node in 0..4 {
        let workers = Traffic::new(node, 0, command.clone(), f64::INFINITY);
        scene.add(Traffic { connections: 200, depth: 1, ..workers });
    }
    let span = scene.run(3000);
    let measure = scene.load.measure(&span, |_| true);
    assert_eq!(measure.refused, 0, "idle workers are refused: {measure}");
}
