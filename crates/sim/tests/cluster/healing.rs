//! A region returns to a busy shard. `journal/returning.md` has the figures that the ignored test prints.

use std::ops::Range;
use std::time::Duration;

use waybill_sim::bandwidth::Bandwidth;
use waybill_sim::system::history::Reads;
use waybill_sim::system::load::{Command, Span, Traffic};
use waybill_sim::system::troubles::AFTERMATH;
use waybill_sim::system::{Capacity, Crash, Plan, Side};

use super::scene::Scene;
use super::script::{Script, millis, write};

/// The regions, which are also the nodes of the hot shard.
const EU: usize = 2;
const AP: usize = 3;

/// Shard 0 has 25,000 pops a second and a log of 10 MB a second. Its clients use other shards' nodes.
fn hot_shard(capacity: Capacity, producers: &[usize], reads_each: f64) -> Scene {
    let mut scene = Scene::new(Plan { retained_bytes: 640 << 20, ..Plan::finite(3, 4) });
    for region in 0..4 {
        scene.set_capacity(region, capacity);
        scene.add(Traffic::new(4 + region, 0, Command::Pop, 125.0));
        scene.add(Traffic::new(8 + region, 0, Command::Set(5), 5.0));
        scene.add(Traffic::new(8 + region, 0, Command::Get(20), reads_each));
    }
    for region in producers {
        let pushes = Traffic::new(4 + region, 0, Command::Push, 510.0 / producers.len() as f64);
        scene.add(Traffic { value_bytes: Some(20_000), ..pushes });
    }
    scene
}

/// Adds 4 MB a second of envelopes that travel in pieces.
fn with_large_values(mut scene: Scene) -> Scene {
    scene.add(Traffic { value_bytes: Some(200_000), ..Traffic::new(5, 0, Command::Set(3), 20.0) });
    scene
}

/// Each connection between regions carries this many megabytes a second.
fn connections_of(megabytes: u32) -> Capacity {
    let inbound = Bandwidth { bytes_per_second: megabytes * 1_000_000, ..Bandwidth::UNLIMITED };
    Capacity { inbound, ..Capacity::VM }
}

/// Each node can send this many bytes a second, and they all wait in one queue.
fn tunnels_of(network_bytes_per_second: f64) -> Capacity {
    Capacity { network_bytes_per_second, has_one_queue: true, ..Capacity::VM }
}

fn cut_and_heal(scene: &mut Scene, length: u64) {
    scene.cut_off(AP);
    scene.run(length);
    scene.heal();
}

/// Runs until ap holds all but the latest envelopes, and so counts towards the majority.
fn time_to_count(scene: &mut Scene, limit: u64) -> Option<Duration> {
    let began = scene.now();
    (0..limit / 100).find_map(|_| {
        scene.run(100);
        let (_, replica) = scene.replicas().filter(|(shard, _)| *shard == 0).last().unwrap();
        let lag = scene.true_time().since(replica.order().horizon());
        (lag < millis(400)).then(|| scene.now() - began)
    })
}

/// One connection would need 6 s for what ap has missed, and all of it is in one lane.
#[test]
fn a_replica_that_returns_soon_stands_in_for_another() {
    let mut scene = hot_shard(connections_of(12), &[0], 10.0);
    scene.run(1000);
    cut_and_heal(&mut scene, 7000);
    scene.run(3000);
    scene.crash(EU, Crash::Kill);
    let after = scene.run(1500);
    scene.run(1000);
    let pops = scene.load.measure(&after, |it| it.command == Command::Pop && it.node < 4 + EU);
    assert!(pops.failed() == 0 && pops.percentile(100) < millis(700), "{pops}");
}

#[test]
fn a_replica_that_returns_waits_for_no_peer_whose_link_is_slow() {
    let mut scene = Scene::new(Plan::finite(1, 4));
    scene.add(Traffic::new(0, 0, Command::Set(10), 500.0));
    cut_and_heal(&mut scene, 3000);
    scene.load.scale_rate(|_| true, 0.0);
    // It is the nearest to ap.
    scene.set_capacity(1, Capacity { network_bytes_per_second: 300e3, ..Capacity::VM });
    assert!(time_to_count(&mut scene, 3000).is_some());
}

/// A lane once assembled one large envelope at a time, and lost those that arrived live during a fetch.
#[test]
fn a_replica_that_returns_loses_no_large_envelope_while_it_fetches() {
    let mut scene = with_large_values(hot_shard(connections_of(20), &[], 10.0));
    scene.set_capacity(AP, connections_of(6));
    cut_and_heal(&mut scene, 5000);
    assert!(time_to_count(&mut scene, 4000).is_some());
}

#[test]
fn reads_on_a_detour_do_not_delay_those_of_the_region_that_takes_them() {
    let mut scene = Scene::new(Plan::finite(2, 4));
    scene.set_capacity(1, Capacity::VM.with_cores(0.2));
    [5, 7].into_iter().for_each(|node| scene.add(Traffic::new(node, 0, Command::Get(20), 1500.0)));
    scene.run(300);
    let before = scene.run(500);
    scene.crash(AP, Crash::Kill);
    let after = scene.run(1500);
    let settled = scene.run(1500);
    scene.run(700);
    let [before, own] = [&before, &after].map(|span| scene.load.measure(span, |it| it.node == 5));
    let detoured = scene.load.measure(&after, |it| it.node == 7);
    assert!(own.failed() == 0 && own.percentile(50) < before.percentile(50) * 2, "{own}");
    // Until the dead replica's lane is sealed, reads wait for that too.
    let settled = scene.load.measure(&settled, |it| it.node == 5);
    assert!(
        settled.failed() == 0 && settled.percentile(90) < before.percentile(90) * 3,
        "{settled}"
    );
    assert!(detoured.done() > own.done() * 3 / 4, "{detoured}");
}

/// Returns whether ap has caught up by the end.
fn heal_on_full_links(megabytes: f64, cut_at: u64, slowest: &[(Command, u64)]) -> bool {
    let mut scene = hot_shard(tunnels_of(megabytes * 1e6), &[0, 1, 2, 3], 760.0);
    scene.run(cut_at);
    cut_and_heal(&mut scene, 5000);
    let span = scene.run(5000);
    scene.run(1500);
    for (command, most) in slowest.iter().cloned() {
        let calls = scene.load.measure(&span, |it| it.command == command && it.node % 4 != AP);
        assert!(
            calls.failed() == 0 && calls.percentile(100) < millis(most),
            "the heal is felt by {command:?}: {calls}"
        );
    }
    time_to_count(&mut scene, 100).is_some()
}

/// What ap had missed, and the answers to its reads, used to queue ahead of the other regions' commits for seconds.
#[test]
fn a_region_that_heals_is_hardly_felt_where_links_have_little_room() {
    assert!(heal_on_full_links(60.0, 1000, &[(Command::Pop, 400), (Command::Get(20), 200)]));
    assert!(heal_on_full_links(20.0, 1000, &[(Command::Pop, 1000), (Command::Get(20), 500)]));
}

#[test]
fn a_heal_is_hardly_felt_at_any_moment_where_links_can_just_carry_the_detours() {
    for cut_at in [1100, 1300, 1700] {
        assert!(heal_on_full_links(30.0, cut_at, &[(Command::Pop, 1000), (Command::Get(20), 500)]));
    }
}

/// Gateways once took their whole windows from one queue to the next, and each copy filled the next link.
#[test]
fn a_heal_sets_off_no_chain_of_failovers_where_links_are_full() {
    for cut_at in [1200, 1300] {
        heal_on_full_links(20.0, cut_at, &[(Command::Pop, 1000), (Command::Get(20), 500)]);
    }
}

/// The shard's own traffic takes nine tenths of these links. Not every moment showed it, and any change of timing picks others.
fn heal_on_overfull_links(moments: Range<u64>) {
    for cut_at in moments.step_by(100) {
        heal_on_full_links(17.0, cut_at, &[(Command::Pop, 1000), (Command::Get(20), 500)]);
    }
}

#[test]
fn a_heal_on_overfull_links_holds_up_no_other_region() {
    heal_on_overfull_links(1200..1600);
}

#[test]
fn nor_does_one_at_a_later_moment() {
    heal_on_overfull_links(1600..2000);
}

#[test]
fn nor_does_one_that_is_later_still() {
    heal_on_overfull_links(2000..2400);
}

/// Cluster seed 39800170. `KEYS` has no old versions, so its repeats must be for a time that no replica has passed.
#[test]
fn a_read_of_all_busy_shards_is_soon_answered_though_one_is_on_a_detour() {
    let mut scene = Scene::new(Plan::finite(3, 4));
    (0..3).for_each(|shard| scene.add(Traffic::new(1, shard, Command::Set(10), 100.0)));
    scene.crash(8 + AP, Crash::Kill);
    scene.run(1000);
    let keys = Traffic::new(AP, 0, Command::Other("KEYS *marker".into()), 2.0);
    scene.add(Traffic { depth: 1, ..keys });
    let span = scene.run(4000);
    scene.finish_load();
    let calls = scene.load.measure(&span, |it| it.node == AP);
    assert!(
        calls.done() > 0 && calls.failed() == 0 && calls.percentile(100) < millis(450),
        "{calls}"
    );
}

/// Cluster seed 18100060. The first node has a sound majority of both shards again, but its region's replica of one is cut off.
#[test]
fn a_held_write_goes_on_through_another_region_once_that_takes_writes() {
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
    assert!(script.all_succeeded(held), "it is still held");
}

/// The slowest call in each region, in milliseconds, with the failures.
fn felt(scene: &Scene, span: &Span, command: Command) -> String {
    let in_region = |region| {
        let calls = scene.load.measure(span, |it| it.command == command && it.node % 4 == region);
        format!("{} ({})", calls.percentile(100).as_millis(), calls.failed())
    };
    [0, 1, 2, 3].map(in_region).join(" / ")
}

#[test]
#[ignore = "it only prints figures; CASE picks one"]
fn figures() {
    let uplinks_of = |bytes| Capacity { network_bytes_per_second: bytes, ..Capacity::VM };
    let plain = |capacity, reads| hot_shard(capacity, &[0, 1, 2, 3], reads);
    let reading = |cores, reads| plain(connections_of(20).with_cores(cores), reads);
    let cases: [(&str, &dyn Fn() -> Scene); _] = [
        ("roomy", &|| plain(Capacity::VM, 760.0)),
        ("connections-20", &|| plain(connections_of(20), 760.0)),
        ("connections-10", &|| plain(connections_of(10), 760.0)),
        ("one-producer", &|| hot_shard(connections_of(20), &[0], 760.0)),
        ("uplinks-40", &|| plain(uplinks_of(40e6), 760.0)),
        ("uplinks-30", &|| plain(uplinks_of(30e6), 760.0)),
        ("tunnels-30", &|| plain(tunnels_of(30e6), 760.0)),
        ("tunnels-20", &|| plain(tunnels_of(20e6), 760.0)),
        ("tunnels-60", &|| plain(tunnels_of(60e6), 760.0)),
        ("large-values", &|| with_large_values(hot_shard(connections_of(20), &[0], 10.0))),
        ("weak-ap", &|| {
            let mut scene = plain(connections_of(20), 760.0);
            scene.set_capacity(AP, connections_of(20).with_cores(0.1));
            scene
        }),
        ("peak", &|| {
            let fast = Capacity {
                network_bytes_per_second: 2e9,
                disk_bytes_per_second: 2e9,
                ..Capacity::VM
            };
            let mut scene = hot_shard(fast, &[], 10.0);
            let writes = |node| Traffic::new(node, 0, Command::Set(3), 350.0);
            (4..7).for_each(|it| scene.add(Traffic { value_bytes: Some(100_000), ..writes(it) }));
            scene
        }),
        ("busy", &|| plain(connections_of(10).with_cores(0.3), 760.0)),
        ("reads-70k", &|| reading(0.4, 1400.0)),
        ("reads-90k", &|| reading(0.5, 1800.0)),
        ("reads-130k", &|| reading(0.6, 2600.0)),
        ("reads-225k", &|| reading(1.0, 4500.0)),
        ("reads-full", &|| plain(connections_of(10).with_cores(0.4), 2000.0)),
    ];
    let is_picked = |name| std::env::var("CASE").ok().is_none_or(|it| it == name);
    for (name, scene) in cases.into_iter().filter(|it| is_picked(it.0)) {
        let mut scene = scene();
        scene.run(1000);
        cut_and_heal(&mut scene, if name == "peak" { 4000 } else { 10_000 });
        let healed = scene.now();
        let counts = time_to_count(&mut scene, 12_000);
        scene.run(4000);
        for span in
            [healed - millis(3000)..healed - millis(1000), healed..scene.now() - millis(1500)]
        {
            let [pops, reads] = [Command::Pop, Command::Get(20)].map(|it| felt(&scene, &span, it));
            println!("{name}: {span:.0?}: pops {pops}; reads {reads}");
        }
        println!("{name}: ap counts after {counts:.1?}");
    }
}
