//! Finite nodes under more load than they can carry.

use waybill_sim::system::judge::overload::{
    check_goodput, check_lanes_stay_open, check_recovery, check_unnoticed,
};
use waybill_sim::system::load::{Command, Traffic};
use waybill_sim::system::{Capacity, Plan};

use crate::scene::Scene;

#[test]
fn an_overloaded_shard_keeps_working_troubles_no_other_and_recovers() {
    let mut scene = Scene::new(Plan::finite(2, 4));
    (0..4).for_each(|node| scene.set_capacity(node, Capacity::VM.with_cores(0.2)));
    scene.add_queue(0, 40.0);
    scene.add_queue(1, 25.0);
    scene.add(Traffic::new(4, 1, Command::Get(10), 100.0));
    let is_hot = |it: &Traffic| it.shard == 0;
    let is_other_read = |it: &Traffic| it.command == Command::Get(10);
    let is_other_write = |it: &Traffic| it.shard == 1 && !is_other_read(it);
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
    check_unnoticed(load, is_other_read, before, &during).unwrap();
    check_unnoticed(load, is_other_write, before, &during).unwrap();
    check_recovery(load, history, is_hot, before, &after).unwrap();
    check_lanes_stay_open(history, &(before.start..after.end)).unwrap();
    scene.end();
}
