//! Open bugs by which a request fails or a shard stops, though nothing is lost. Each test first plays its scene
//! without the trigger, and is expected to fail at its last assertion.

use std::time::Duration;

use waybill_sim::system::history::Ask;
use waybill_sim::system::load::{Command, Traffic};
use waybill_sim::system::{Capacity, Crash, Feature, Plan};

use super::old_disks;
use super::scene::Scene;
use super::script::{Script, millis, raw};
use super::subscribers::words;

/// The command's replies while all of four shards run, and then while one is down.
fn replies_as_a_shard_stops(command: &str) -> [Vec<String>; 2] {
    let mut script = Script::new(Plan::new(4, 3));
    let client = script.connect_raw(0);
    assert_eq!(script.call(client, &format!("SET {}key 1", script.tag(0))), "OK");
    [false, true].map(|stops| {
        stops.then(|| script.stop_shard(3));
        script.wait(2000);
        Vec::from_iter((0..4).map(|_| script.call(client, command)))
    })
}

fn is_refusal(reply: impl AsRef<str>) -> bool {
    ["TRYAGAIN", "UNKNOWN"].iter().any(|code| reply.as_ref().starts_with(code))
}

#[test]
#[should_panic(expected = "it needs every shard")]
fn known_bug_randomkey_fails_while_a_shard_is_down() {
    let [whole, short] = replies_as_a_shard_stops("RANDOMKEY");
    assert!(whole.iter().all(|it| it.ends_with("key")), "{whole:?}");
    assert!(!short.iter().any(is_refusal), "it needs every shard: {short:?}");
}

#[test]
#[should_panic(expected = "it needs every shard")]
fn known_bug_function_load_fails_while_a_shard_is_down() {
    let library = "#!lua\tname=jobs\nredis.register_function('one',function()return(1)end)";
    let [whole, short] = replies_as_a_shard_stops(&format!("FUNCTION LOAD REPLACE {library}"));
    assert_eq!(whole, ["jobs"; 4]);
    assert!(!short.iter().any(is_refusal), "it needs every shard: {short:?}");
}

/// Whether a slot moves from shard 0 to `taker` within nine seconds.
fn moves_to(scene: &mut old_disks::Scene, taker: usize) -> bool {
    scene.expect(0, &format!("WB.MOVE START 0 {taker} SLOT"), "OK").unwrap();
    scene.world.run_for(millis(9000)).unwrap();
    scene.owns(taker)
}

#[test]
#[should_panic(expected = "the move waits for a third shard")]
fn known_bug_no_slot_moves_while_one_of_three_shards_is_down() {
    let [of_four, of_three] = [4, 3].map(|shards| {
        let mut scene = old_disks::Scene::new(old_disks::plan(shards)).unwrap();
        scene.world.stop_shard(2);
        moves_to(&mut scene, 1)
    });
    assert!(of_four);
    assert!(of_three, "the move waits for a third shard");
}

#[test]
#[should_panic(expected = "the move waits for a third shard")]
fn known_bug_no_slot_moves_to_a_new_shard_while_another_is_down() {
    let [whole, short] = [false, true].map(|stops| {
        let mut scene = old_disks::Scene::resizable(old_disks::plan(4)).unwrap();
        let added = scene.world.add_shard(Vec::from_iter(12..15));
        assert!((0..12).all(|node| scene.world.reload(node)));
        stops.then(|| scene.world.stop_shard(3));
        (12..15).for_each(|node| scene.world.install_file(node));
        scene.world.start_shard(added);
        scene.world.run_for(millis(8000)).unwrap();
        moves_to(&mut scene, added)
    });
    assert!(whole);
    assert!(short, "the move waits for a third shard");
}

#[test]
#[should_panic(expected = "it waits to be excused")]
fn known_bug_a_shard_that_restarts_amid_a_move_waits_for_one_that_is_down() {
    let [calm, moving] = [false, true].map(|moves| {
        let mut scene = old_disks::Scene::new(old_disks::plan(4)).unwrap();
        if moves {
            scene.expect(0, "WB.MOVE START 0 1 SLOT", "OK").unwrap();
        }
        scene.world.stop_shard(1);
        scene.world.run_for(millis(2000)).unwrap();
        scene.expect(0, "LLEN LIST", "2").unwrap();
        scene.world.stop_shard(0);
        scene.world.start_shard(0);
        scene.world.run_for(millis(10_000)).unwrap();
        scene.expect(0, "LLEN LIST", "2")
    });
    calm.unwrap();
    moving.expect("it waits to be excused");
}

#[test]
#[should_panic(expected = "a dead node is listed")]
fn known_bug_cluster_clients_lose_a_slot_with_the_nodes_of_three_consecutive_shards() {
    let [apart, consecutive] = [[0, 1, 3], [0, 1, 2]].map(|shards| {
        let mut script = Script::new(Plan::new(5, 3));
        let (dead, node) = (shards.map(|it| script.plan().host(it, 0)), script.plan().host(4, 0));
        let client = script.connect_to_cluster(node, Duration::ZERO);
        dead.into_iter().for_each(|node| script.crash(node, Crash::Kill));
        script.wait(5000);
        let calls = script.send(client, vec![Ask::Setting("CLUSTER SLOTS".into())]);
        script.finish(calls.clone());
        let map = script.answer(calls.start).unwrap().to_string();
        assert!(map.contains(&format!("n{node} 6380")), "{map}");
        dead.iter().any(|node| map.contains(&format!("n{node} 6380")))
    });
    assert!(!apart);
    assert!(!consecutive, "a dead node is listed");
}

#[test]
fn known_bug_writes_fail_under_heavy_jitter_and_loss() {
    waybill_sim::jitter::fails_some(
        "writes fail, and no node is down",
        write_under_heavy_jitter_and_loss,
    );
}

fn write_under_heavy_jitter_and_loss() {
    let [steady, jittery] = [0, 300].map(|jitter| {
        let (features, jitter) = ([Feature::Packets].into(), millis(jitter));
        let mut scene = Scene::new(Plan { features, jitter, ..Plan::finite(1, 4) });
        (0..4).for_each(|node| scene.add(Traffic::new(node, 0, Command::Set(1), 10.0)));
        scene.lose_all_packets(0.05);
        let span = scene.run(6000);
        scene.finish_load();
        scene.load.measure(&span, |_| true)
    });
    assert_eq!(steady.failed(), 0, "{steady}");
    assert_eq!(jittery.failed(), 0, "writes fail, and no node is down: {jittery}");
}

/// One shard with a spare in each region. Returns the spare for seat 1.
fn with_spares(regions: usize) -> (Script, usize) {
    let mut plan = Plan::new(1, regions);
    plan.add_spares(1);
    let spare = plan.spare_stations().start + 1;
    (Script::new(plan), spare)
}

#[test]
fn a_node_whose_disk_hangs_is_replaced_as_a_dead_one_is() {
    let faults: [fn(&mut Script); 2] = [|it| it.destroy(1), |it| it.stall_disk(1, millis(600_000))];
    let [dead, hung] = faults.map(|fault| {
        let (mut script, spare) = with_spares(4);
        fault(&mut script);
        raw(&mut script, 0, "RPUSH q job".into());
        script.run_until(millis(60_000), |it| it.holder_of(1) == Some(spare)).unwrap()
    });
    assert!(dead);
    assert!(hung, "it keeps its seat");
}

#[test]
#[should_panic(expected = "only one machine is down, and the shard stands")]
fn known_bug_a_shard_of_three_stops_if_it_loses_a_replica_as_a_spare_takes_a_seat() {
    let [after, amid] = [3000, 0].map(|delay| {
        let (mut script, spare) = with_spares(3);
        script.destroy(1);
        assert!(script.run_until(millis(15_000), |it| it.holder_of(1) == Some(spare)).unwrap());
        script.wait(delay);
        script.destroy(2);
        script.revive(1);
        script.wait(15_000);
        script.call_at(0, "RPUSH q job")
    });
    assert_eq!(after, "1");
    assert!(!is_refusal(amid), "only one machine is down, and the shard stands");
}

/// A script that counts for about so many milliseconds, and then writes its key.
fn long_script(length: u64, key: &str) -> String {
    let body = "for\ti=1,ARGV[1]\tdo\tend\treturn(redis.call('SET',KEYS[1],1))";
    format!("EVAL {body} 1 {key} {}", length * 200_000)
}

#[test]
#[should_panic(expected = "it is refused with no fault")]
fn known_bug_a_long_script_is_refused_if_its_pipeline_has_gone_on_in_another_shard() {
    let mut script = Script::new(Plan::finite(2, 3));
    let ([near, far], client) = ([0, 1].map(|it| script.tag(it)), script.connect_raw(0));
    let [short, long] = [1, 300].map(|length| {
        script.send_raw(client, &[long_script(length, &near), format!("SET {far} 1")]);
        script.hear(client, 2)
    });
    assert_eq!(short, ["OK"; 2]);
    script.wait(5000);
    assert_eq!([&script.call(client, &long_script(300, &near)), &long[1]], ["OK"; 2]);
    assert!(!is_refusal(&long[0]), "it is refused with no fault: {long:?}");
}

#[test]
#[should_panic(expected = "it fails with no fault")]
fn known_bug_a_huge_mset_across_shards_fails_on_busy_machines() {
    let [idle, busy] = [1.0, 0.02].map(|replica_cores| {
        let capacity = Capacity { scale: 1, ..Capacity::VM };
        let mut script = Script::new(Plan { capacity: Some(capacity), ..Plan::finite(2, 3) });
        (0..6).for_each(|node| script.set_capacity(node, Capacity { replica_cores, ..capacity }));
        [20, 24_000].map(|keys| {
            let pairs = String::from_iter((0..keys).map(|it| format!(" key:{it} 1")));
            script.call_at(0, &format!("MSET{pairs}"))
        })
    });
    assert_eq!([&idle[0], &idle[1], &busy[0]], ["OK"; 3]);
    assert!(!is_refusal(&busy[1]), "it fails with no fault: {busy:?}");
}

#[test]
#[should_panic(expected = "the jumps ended seconds ago")]
fn known_bug_writes_are_refused_long_after_one_regions_clocks_have_kept_jumping() {
    // It does not show from every start.
    for delay in (0..112).step_by(7) {
        let [once, often] = [1, 40].map(|jumps| {
            let mut script = Script::new(Plan::new(2, 3));
            script.wait(delay);
            for _ in 0..jumps {
                [0, 3].into_iter().for_each(|node| script.jump_both(node, millis(200)));
                script.wait(100);
            }
            script.wait(4000);
            script.call_at(1, "RPUSH q job")
        });
        assert_eq!(once, "1");
        assert!(!is_refusal(&often), "the jumps ended seconds ago: {often}");
    }
}

/// The replicas are slow, so that 400 scans take them over a second.
#[test]
#[should_panic(expected = "other clients get errors")]
fn known_bug_a_transaction_that_holds_its_shard_for_long_fails_other_clients() {
    let [short, long] = [40, 400].map(|scans| {
        let capacity = Some(Capacity { scale: 1, replica_cores: 0.1, ..Capacity::VM });
        let mut scene = Scene::new(Plan { capacity, ..Plan::finite(1, 4) });
        let client = scene.connect_raw(0);
        assert_eq!(scene.call(client, &format!("RPUSH list{}", " a".repeat(50_000))), "50000");
        scene.add_queue(0, 20.0);
        scene.run(1000);
        let commands = [&["MULTI", "INCR n"], &vec!["LPOS list b"; scans][..], &["EXEC"]].concat();
        scene.send_raw(client, &Vec::from_iter(commands.into_iter().map(String::from)));
        let span = scene.run(3000);
        scene.finish_load();
        scene.load.measure(&span, |_| true)
    });
    assert_eq!(short.failed(), 0, "{short}");
    assert_eq!(long.refused, 0, "other clients get errors: {long}");
}

/// A cluster of one shard moves a slot to a second, while node 0 is cut off. That node gets a write before or after.
#[test]
fn a_large_write_that_is_held_through_the_first_move_is_applied() {
    let [small, later, held] =
        [(1, true), (1 << 20, false), (1 << 20, true)].map(|(bytes, is_held)| {
            let plan = Plan { upload_sizes: Default::default(), ..old_disks::plan(1) };
            let mut scene = old_disks::Scene::resizable(plan).unwrap();
            let (added, client) = (scene.grow().unwrap(), scene.world.connect_raw(0));
            let (tag, value) = (scene.tag(), "x".repeat(bytes));
            let write = format!("MSET {tag}a {value} {{b}}b {value} {{b}}c {value}");
            let request = ["WB.HOLD 60000".into(), write];
            for (from, to) in (1..6).flat_map(|other| [(0, other), (other, 0)]) {
                scene.world.cut(from, to);
            }
            scene.world.run_for(millis(3000)).unwrap();
            is_held.then(|| scene.world.send_raw(client, &request));
            scene.expect_through(1, &format!("WB.MOVE START 0 {added} SLOT"), "OK").unwrap();
            scene.world.run_for(millis(8000)).unwrap();
            assert!(scene.owns(added));
            scene.world.heal();
            scene.world.run_for(millis(5000)).unwrap();
            (!is_held).then(|| scene.world.send_raw(client, &request));
            assert!(
                scene.world.run_until(millis(20_000), |it| it.unanswered(client) == 0).unwrap()
            );
            words(&scene.world.take_raw(client)[1].1)
        });
    assert_eq!([small, later], ["OK"; 2]);
    assert!(!held.starts_with("CROSSSLOT"), "it was planned for one shard");
}

/// Spring clears a cache with one `DEL`. These keys are not in `cache.keys`.
#[test]
#[should_panic(expected = "the cache is not cleared")]
fn known_bug_a_deletion_of_over_25_000_keys_across_shards_is_refused() {
    let mut script = Script::new(Plan::new(2, 1));
    let [fewer, more] = [24_000, 26_000].map(|count| {
        let keys = String::from_iter((0..count).map(|it| format!(" loads::{it}")));
        script.call_at(0, &format!("DEL{keys}"))
    });
    assert_eq!(fewer, "0");
    assert!(!more.starts_with("CROSSSLOT"), "the cache is not cleared");
}
