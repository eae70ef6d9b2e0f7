//! Many shards on cores that they all share, so that whatever one node adds to the load, the others pay for.
//!
//! Each gateway has only a few commands on each link, so pings, witnesses and detours weigh as they do in a fleet.

use waybill_sim::system::judge::overload::{
    check_goodput, check_lanes_stay_open, check_recovery, closures,
};
use waybill_sim::system::load::{Command, Traffic};
use waybill_sim::system::{Capacity, Crash, Plan, Side};

use super::scene::Scene;
use super::script::millis;

const SHARDS: usize = 10;

fn is_pop(traffic: &Traffic) -> bool {
    traffic.command == Command::Pop
}

fn is_mixed(traffic: &Traffic) -> bool {
    matches!(traffic.command, Command::Any(_) | Command::SetAnywhere(_))
}

/// Every node reads and writes all shards' keys, and works on the queue of the first.
fn fleet() -> Scene {
    let capacity = Some(Capacity { scale: 5, ..Capacity::VM });
    let plan = Plan { batch_interval: millis(24), capacity, ..Plan::finite(SHARDS, 4) };
    let mut scene = Scene::new(plan);
    scene.share_cores(1.5);
    let reads = Command::Any((0..200).map(|key| format!("GET load{key}")).collect());
    let rates = [
        (reads, 40.0),
        (Command::SetAnywhere(200), 4.0),
        (Command::Push, 5.1),
        (Command::Pop, 5.0),
    ];
    for node in 0..scene.plan().nodes() {
        for (command, rate) in rates.clone() {
            let traffic = Traffic::new(node, 0, command, rate);
            scene.add(Traffic { value_bytes: Some(200), connections: 16, ..traffic });
        }
    }
    scene.run(500);
    scene
}

#[test]
fn work_done_does_not_fall_as_load_rises() {
    let mut scene = fleet();
    let (mut spans, resends) = (vec![scene.run(2000)], scene.resends());
    for factor in [8.0, 2.0] {
        scene.load.scale_rate(is_mixed, factor);
        // Work is put off while the queues fill.
        scene.run(1000);
        spans.push(scene.run(2500));
    }
    scene.load.scale_rate(is_mixed, 1.0 / 16.0);
    let after = scene.run(6500);
    scene.finish_load();

    let (load, history) = (&scene.load, &scene.history);
    for span in &spans {
        println!("{}\n{}", load.measure(span, is_pop), load.measure(span, is_mixed));
    }
    check_goodput(load, is_mixed, &spans).unwrap();
    let pops = load.measure(&(spans[0].start..after.end), is_pop);
    assert_eq!(pops.failed(), 0, "{pops}");
    check_recovery(load, history, is_pop, &spans[0], &after).unwrap();
    check_lanes_stay_open(history, &(spans[0].start..after.end)).unwrap();
    assert_eq!(scene.resends(), resends, "no node failed");
    let most_loaded = load.measure(&spans[2], is_mixed);
    assert!(most_loaded.percentile(50) > millis(200), "it was not overloaded: {most_loaded}");
}

/// A replica has only three peers, so its own shard shows too few stalls to tell it that the next is no death.
#[test]
fn stalls_that_strike_every_node_in_turn_close_no_lane() {
    let mut scene = fleet();
    let nodes = scene.plan().nodes();
    // Each round stalls one node in every region, each of another shard.
    let stall_in_turn = |scene: &mut Scene, rounds: std::ops::Range<usize>| {
        for round in rounds {
            for region in 0..4 {
                let node = (4 * (round + 2 * region) + region) % nodes;
                scene.stall_thread(node, Side::Replicas, millis(350));
            }
            scene.run(400);
        }
    };
    stall_in_turn(&mut scene, 0..3);
    let began = scene.now();
    stall_in_turn(&mut scene, 3..SHARDS);
    scene.run(500);
    let mut closed = closures(&scene.history, &(began..scene.now()));
    // The first nodes that stall with no warning cannot be told from dead ones.
    closed.retain(|it| it.span.start > began + millis(400));
    assert!(closed.is_empty(), "{closed:?}");
}

/// They are many, but none answers late, so no gateway takes them for load.
#[test]
fn neighbours_that_fall_silent_together_are_left_as_soon_as_one_would_be() {
    let slowest_call = |shards: std::ops::Range<usize>| {
        let mut scene = fleet();
        shards.for_each(|shard| scene.crash(4 * shard, Crash::PowerLoss));
        let span = scene.run(1000);
        scene.run(1000);
        let calls = scene.load.measure(&span, |it| it.node == 0 && is_mixed(it));
        assert_eq!(calls.failed(), 0, "{calls}");
        calls.percentile(100)
    };
    let [one, many] = [5..6, 5..9].map(slowest_call);
    assert!(many < millis(450) && many < one + millis(50), "{one:?}, {many:?}");
}
