//! A busy replica makes one envelope, one sync and one heartbeat in a tick, and a quiet one waits for no tick.

use std::time::Duration;

use waybill_sim::system::load::Command;
use waybill_sim::system::{Capacity, Plan};

use super::scene::Scene;
use super::script::millis;

/// What the first replica has done, and the pops' times in its region.
struct Tally {
    envelopes: u64,
    syncs: u64,
    heartbeats: u64,
    median: Duration,
    p99: Duration,
}

fn run_queue(tick: u64, sync_time: Duration, rate_each: f64, seconds: u64) -> Tally {
    let capacity = Some(Capacity { scale: 1, ..Capacity::VM });
    let plan = Plan { batch_interval: millis(tick), sync_time, capacity, ..Plan::finite(1, 4) };
    let mut scene = Scene::new(Plan { reads: cluster::ReadProof::Local, ..plan });
    scene.add_queue(0, rate_each);
    scene.run(1000);
    let counters = |scene: &Scene| {
        let order = scene.replicas().next().unwrap().1.order();
        order.status(order::Now { mono: scene.now(), cluster_time: order::Time::ZERO }).counters
    };
    let before = counters(&scene);
    let span = scene.run(1000 * seconds);
    let after = counters(&scene);
    scene.finish_load();
    let pops = scene.load.measure(&span, |it| it.node == 0 && matches!(it.command, Command::Pop));
    let tally = Tally {
        envelopes: after.appended - before.appended,
        syncs: after.writes - before.writes,
        heartbeats: (after.messages_sent - before.messages_sent) / 3,
        median: pops.percentile(50),
        p99: pops.percentile(99),
    };
    let Tally { envelopes, syncs, heartbeats, .. } = tally;
    println!(
        "tick {tick}, sync {sync_time:?}: {envelopes} envelopes, {syncs} syncs, {heartbeats} heartbeats; {pops}"
    );
    assert_eq!(pops.failed(), 0);
    scene.end();
    tally
}

#[test]
fn a_busy_replica_does_each_thing_once_in_a_tick_and_a_pop_waits_for_two_at_most() {
    for (tick, sync_time) in [(1, 300), (3, 300), (8, 300), (3, 2000)] {
        let sync_time = Duration::from_micros(sync_time);
        let tally = run_queue(tick, sync_time, 2000.0, 1);
        let length = tick.max(2);
        let most = 1000 / length + 2;
        assert!(tally.envelopes.max(tally.syncs).max(tally.heartbeats) <= most);
        // The trips take 110 ms, and the margin has 5 beyond its tick.
        assert!(tally.p99 <= millis(116 + 2 * length) + 3 * sync_time);
    }
}

#[test]
fn a_quiet_replica_waits_for_no_tick() {
    let tally = run_queue(8, Duration::from_micros(300), 1.0, 20);
    assert!(tally.median <= millis(117 + 8));
}
