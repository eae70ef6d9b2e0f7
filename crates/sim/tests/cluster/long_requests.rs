//! A long request may delay the other clients of its shard, but fails none of them and closes no lane.

use resp::Reply;
use waybill_sim::system::judge::overload::{check_lanes_stay_open, check_only_delayed};
use waybill_sim::system::load::Span;
use waybill_sim::system::{Capacity, Plan};

use super::scene::Scene;
use super::script::millis;

/// Runs a script of about 600 ms beside a queue, on replicas with these shares of a core. Returns the
/// spans before and after it was sent.
fn run_beside_a_queue(command: &str, node: usize, cores: [f64; 4]) -> (Scene, Span, Span) {
    let mut scene = Scene::new(Plan::finite(1, 4));
    for (node, replica_cores) in cores.into_iter().enumerate() {
        scene.set_capacity(node, Capacity { replica_cores, ..Capacity::VM });
    }
    scene.add_queue(0, 20.0);
    let client = scene.connect_raw(node);
    let call = |steps| [format!("{command} for\ti=1,ARGV[1]\tdo\tend\treturn(7) 0 {steps}")];
    // The first call of any script goes through the log, so that every replica keeps its text.
    scene.send_raw(client, &call(1));
    scene.run(1000);
    let before = scene.run(1000);
    scene.send_raw(client, &call(120_000_000));
    let during = scene.run(2500);
    scene.finish_load();
    assert_eq!(scene.take_raw(client)[1].1, Reply::Integer(7));
    check_lanes_stay_open(&scene.history, &during).unwrap();
    let others = scene.load.measure(&(before.start..during.end), |_| true);
    assert_eq!((others.refused, others.unknown, scene.unclaimed(0)), (0, 0, 0));
    (scene, before, during)
}

#[test]
fn a_long_read_holds_up_no_replica() {
    let (scene, before, during) = run_beside_a_queue("EVAL_RO", 0, [1.0; 4]);
    check_only_delayed(&scene.load, |_| true, &before, &during, millis(100)).unwrap();
    assert_eq!(scene.replicas().map(|(_, it)| it.costly_requests().long).sum::<u64>(), 1);
    scene.end();
}

#[test]
fn a_long_write_only_delays_the_others_though_replicas_differ_in_speed() {
    for (node, cores) in
        [[1.0; 4], [1.0, 3.0, 3.0, 3.0], [2.0, 1.0, 1.0, 1.0], [1.0, 1.2, 1.0, 1.0]]
            .into_iter()
            .enumerate()
    {
        run_beside_a_queue("EVAL", node, cores).0.end();
    }
}

#[test]
fn endless_scripts_with_new_arguments_are_refused_and_delay_nobody_after_the_first() {
    let mut scene = Scene::new(Plan::finite(1, 4));
    scene.add_queue(0, 20.0);
    let client = scene.connect_raw(1);
    let send = |scene: &mut Scene, number| {
        let call = format!("EVAL while\ttrue\tdo\ttonumber('1e999')\tend 0 {number}");
        scene.send_raw(client, &[call]);
        scene.run(1500)
    };
    scene.run(1000);
    let before = scene.run(1000);
    let first = send(&mut scene, 0);
    let later = first.end..(1..4).map(|it| send(&mut scene, it).end).max().unwrap();
    scene.finish_load();
    let replies = scene.take_raw(client);
    let is_refusal = |it: &Reply| matches!(it, Reply::Error(text) if text.starts_with("TOOCOSTLY"));
    assert_eq!(replies.iter().filter(|it| is_refusal(&it.1)).count(), 4);
    check_lanes_stay_open(&scene.history, &(first.start..later.end)).unwrap();
    check_only_delayed(&scene.load, |_| true, &before, &first, millis(150)).unwrap();
    check_only_delayed(&scene.load, |_| true, &before, &later, millis(20)).unwrap();
    scene.end();
}
