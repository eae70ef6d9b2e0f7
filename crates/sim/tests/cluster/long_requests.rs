//! A long request may delay the other clients of its shard, but fails none of them and closes no lane.

use resp::Reply;
use waybill_sim::system::judge::overload::{check_lanes_stay_open, check_only_delayed};
use waybill_sim::system::load::Span;
use waybill_sim::system::{Capacity, Plan};

use super::scene::Scene;
use super::script::{Script, millis, raw};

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
    // The first call of any script brings its text to every replica.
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

/// Whether a script of about 100 ms in the first shard closes a lane of a second shard on these nodes.
fn closes_a_lane_of(hosts: [usize; 3]) -> bool {
    let plan = Plan { spare_shards: 1, spare_nodes: 3, distance: 0.1, ..Plan::finite(1, 3) };
    let mut scene = Scene::new(plan);
    let tag = scene.tag(0);
    scene.add_shard(hosts.into());
    (0..3).for_each(|node| assert!(scene.reload(node)));
    for node in hosts.into_iter().filter(|&it| it >= 3) {
        scene.install_file(node);
        scene.start(node);
    }
    scene.run(3000);
    let (writer, caller) = (scene.connect_raw(0), scene.connect_raw(0));
    let slot = scene.plan().slot_of("busy");
    scene.send_raw(writer, &[format!("WB.MOVE START 0 1 {slot}")]);
    scene.run(10_000);
    scene.send_raw(writer, &["SET busy 1".into()]);
    scene.run(200);
    scene.send_raw(caller, &[format!("EVAL for\ti=1,2e7\tdo\tend\treturn(7) 1 {tag}")]);
    let during = scene.run(1000);
    assert_eq!(scene.take_raw(caller)[0].1, Reply::Integer(7));
    assert!(scene.take_raw(writer).iter().all(|it| it.1 == Reply::OK));
    check_lanes_stay_open(&scene.history, &during).is_err()
}

/// Nothing tells that a script is long until it has run. Until then, the other replicas see what they see of a pause.
#[test]
fn limit_a_long_write_closes_the_lane_of_a_shard_that_shares_only_some_of_its_nodes() {
    assert!(closes_a_lane_of([3, 4, 2]));
    assert!(!closes_a_lane_of([0, 1, 2]) && !closes_a_lane_of([3, 4, 5]));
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

#[test]
fn a_replica_that_takes_a_peers_state_in_the_middle_of_a_long_script_goes_on_from_that() {
    let mut scene = Scene::new(Plan { retained_bytes: 2 << 10, ..Plan::finite(1, 4) });
    scene.set_capacity(3, Capacity { replica_cores: 0.06, ..Capacity::VM });
    scene.load.add_queue(&scene.script, &[0], 0, 5.0);
    let client = scene.connect_raw(0);
    let script = "for\ti=1,12e7\tdo\tend\treturn(redis.call('incr',KEYS[1]))";
    scene.send_raw(client, &[format!("EVAL {script} 1 runs")]);
    scene.run(3000);
    scene.set_capacity(3, Capacity::VM);
    scene.cut_off(3);
    scene.run(2000);
    scene.heal();
    scene.run(3000);
    let replica =
        |scene: &Scene, node| scene.replicas().nth(node).map(|(_, it)| it.snapshot().tables.stamp);
    let long_runs = |scene: &Scene| scene.replicas().nth(3).unwrap().1.costly_requests().long;
    assert_eq!((scene.transfers > 0, long_runs(&scene)), (true, 1), "the script is still running");
    scene.run(6000);
    assert_eq!(long_runs(&scene), 2);
    assert!(replica(&scene, 0).unwrap().since(replica(&scene, 3).unwrap()) < millis(500));
    let reader = scene.connect_raw(3);
    scene.send_raw(reader, &["GET runs".into()]);
    scene.run(1000);
    assert_eq!(scene.take_raw(reader)[0].1, Reply::bulk("1"));
    scene.end();
}

#[test]
fn long_reads_in_a_row_are_all_answered() {
    let mut scene = Scene::new(Plan::finite(1, 4));
    let client = scene.connect_raw(0);
    scene.run(1000);
    for _ in 0..20 {
        scene.send_raw(client, &["EVAL_RO for\ti=1,3e7\tdo\tend\treturn(7) 0".into()]);
        scene.run(500);
    }
    let replies = Vec::from_iter(scene.take_raw(client).into_iter().map(|it| it.1));
    assert_eq!(replies, vec![Reply::Integer(7); 20]);
    scene.end();
}

/// Seed 62000005. They have had their share of the shard's time.
#[test]
fn long_scripts_that_wait_too_long_are_not_told_that_the_shard_has_no_majority() {
    let mut script = Script::new(Plan::new(1, 3));
    let call = |it| format!("EVAL for\ti=1,ARGV[1]\tdo\tend\treturn(7) 0 {}", 110_000_000 + it);
    let clients = [0, 1, 2].map(|it| raw(&mut script, 0, call(it)));
    script.wait(12_000);
    let replies = clients.map(|it| script.take_raw(it).remove(0).1);
    let says =
        |it| replies.iter().any(|reply| matches!(reply, Reply::Error(text) if text.contains(it)));
    assert!(says("long requests") && !says("majority"), "{replies:?}");
}
