//! Reads under load: streams of them, floods of them, and costly ones.

use std::time::Duration;

use waybill_sim::system::judge::overload::{check_goodput, check_lanes_stay_open};
use waybill_sim::system::load::{Command, Measure, Span, Traffic};
use waybill_sim::system::{Capacity, Plan, World};

use super::scene::Scene;
use super::script::{Script, millis, read};

fn reads_run(world: &World) -> u64 {
    world.replicas().map(|(_, replica)| replica.effort().reads).sum()
}

/// Stops a flood of reads, and lets it drain. Returns how pops fared before and during it, and how its reads did.
fn end_flood(scene: &mut Scene, before: &Span, during: &Span) -> ([Measure; 2], Measure) {
    scene.load.scale_rate(|it| it.command == Command::Get(10), 0.0);
    scene.run(1500);
    let pops = [before, during].map(|it| scene.load.measure(it, |it| it.command == Command::Pop));
    let reads = scene.load.measure(during, |it| it.command == Command::Get(10));
    println!("pops: {}\nthen: {}\nreads: {reads}", pops[0], pops[1]);
    (pops, reads)
}

/// Node 0 hosts shard 0, and its links to the other shards take a while. One connection streams this
/// read at it. Returns the reads' p99, and how many the replicas ran for each.
fn stream(write: &str, read: &str) -> (Duration, f64) {
    let mut scene = Scene::new(Plan::new(3, 3));
    let [near, far] = [1, 2].map(|shard| scene.tag(shard));
    let hosts = [1, 2].map(|shard| scene.plan().host(shard, 0));
    for tag in [&near, &far] {
        let command = Command::Other(write.replace("{}", &tag.replace('}', "}load")));
        scene.add(Traffic::new(0, 0, command, 400.0));
    }
    let reads = [&near, &far].map(|tag| read.replace("{}", &tag.replace('}', "}load")));
    let command = Command::Any(reads.into());
    let is_read = |it: &Traffic| matches!(it.command, Command::Any(_));
    scene.add(Traffic { connections: 1, depth: 100_000, ..Traffic::new(0, 0, command, 5000.0) });
    scene.delay_requests(hosts[0], millis(2));
    scene.delay_requests(hosts[1], millis(10));
    scene.run(700);
    let before = reads_run(&scene);
    let span = scene.run(1000);
    let run = reads_run(&scene) - before;
    scene.load.finish(&mut scene.script).unwrap();
    let measure = scene.load.measure(&span, is_read);
    println!("{read}: {measure}; {run} run");
    assert_eq!(measure.failed(), 0);
    (measure.percentile(99), run as f64 / measure.done() as f64)
}

#[test]
fn streamed_reads_of_hot_keys_are_run_once() {
    let (p99, runs) = stream("INCR {}", "GET {}");
    assert!(p99 < millis(50) && runs < 1.1, "{p99:?}, {runs:.2}");
}

#[test]
fn so_are_those_of_large_collections() {
    let (p99, runs) = stream("RPUSH {} x", "LLEN {}");
    assert!(p99 < millis(50) && runs < 1.1, "{p99:?}, {runs:.2}");
}

/// No old version helps a script, which may read any key of its slot.
#[test]
fn reads_that_cannot_use_old_versions_are_repeated_but_keep_up() {
    let (p99, runs) = stream("INCR {}", "EVAL_RO return(redis.call('get',KEYS[1])) 1 {}");
    assert!(p99 < millis(250) && runs < 3.0, "{p99:?}, {runs:.2}");
}

#[test]
fn a_flood_of_reads_does_not_delay_the_pops_of_its_shard() {
    let mut scene = Scene::new(Plan::finite(3, 4));
    let replica = scene.plan().host(0, 0);
    let neighbours = [1, 2].map(|shard| scene.plan().host(shard, 0));
    scene.set_capacity(replica, Capacity { replica_cores: 0.2, ..Capacity::VM });
    scene.load.add_queue(&scene.script, &neighbours, 0, 30.0);
    scene.run(500);
    let before = scene.run(1500);
    for node in neighbours {
        let flood = Traffic::new(node, 0, Command::Get(10), f64::INFINITY);
        scene.add(Traffic { connections: 8, depth: 60, value_bytes: Some(9), ..flood });
    }
    let during = scene.run(2000);
    let (pops, reads) = end_flood(&mut scene, &before, &during);
    assert!(reads.percentile(50) > millis(200) && reads.goodput > 1000.0, "{reads}");
    // A full turn takes this replica 13 ms, and a pop needs several. In line with the reads it took 0.5 s more.
    assert!(pops[1].failed() == 0 && pops[1].percentile(99) < pops[0].percentile(99) + millis(100));
    check_lanes_stay_open(&scene.history, &during).unwrap();
    scene.end();
}

#[test]
fn one_clients_costly_reads_do_not_delay_anothers() {
    for shard in [0, 1] {
        let capacity = Capacity { scale: 1, ..Capacity::VM };
        let mut scene = Scene::new(Plan { capacity: Some(capacity), ..Plan::finite(2, 3) });
        let members = Vec::from_iter((0..10_000).map(|it| format!("{it} m{it}"))).join(" ");
        let fill = Traffic::new(0, shard, Command::Other(format!("ZADD {{}}z {members}")), 50.0);
        scene.add(fill);
        scene.run(60);
        scene.load.scale_rate(|_| true, 0.0);
        scene.add(Traffic::new(0, shard, Command::Get(10), 200.0));
        scene.run(1000);
        let costly = Command::Other("ZINTERCARD 2 {}z {}z".into());
        let traffic = Traffic::new(0, shard, costly.clone(), f64::INFINITY);
        scene.add(Traffic { connections: 1, depth: 200, ..traffic });
        let during = scene.run(500);
        scene.load.finish(&mut scene.script).unwrap();

        let costly = scene.load.measure(&during, |it| it.command == costly);
        let cheap = scene.load.measure(&during, |it| it.command == Command::Get(10));
        println!("{costly}\n{cheap}");
        assert!(costly.failed() == 0 && costly.percentile(50) > millis(50), "{costly}");
        // A costly read takes 6 ms, and cannot be interrupted. Behind them all, a cheap one took 1.3 s.
        assert!(cheap.failed() == 0 && cheap.percentile(99) < millis(30), "{cheap}");
    }
}

#[test]
fn pops_pass_a_flood_of_reads_at_their_gateway() {
    delay_of_pops_by_a_flood(500, None);
}

#[test]
fn once_a_flood_is_under_way_pops_pass_it_whenever_it_began() {
    for start in [507, 531, 560, 613, 700] {
        delay_of_pops_by_a_flood(start, Some(700));
    }
}

/// New connections stand in the writers' line until they have been read once.
#[test]
#[should_panic(expected = "the flood's start delays pops")]
fn known_bug_many_new_readers_delay_the_pops_of_their_gateway() {
    assert!(delay_of_pops_by_a_flood(500, None) < millis(100), "the flood's start delays pops");
}

/// With `lead`, the flood has run for so many milliseconds before it is measured.
fn delay_of_pops_by_a_flood(start: u64, lead: Option<u64>) -> Duration {
    let mut scene = Scene::new(Plan::finite(2, 4));
    scene.set_capacity(0, Capacity { gateway_cores: 0.3, ..Capacity::VM });
    scene.load.add_queue(&scene.script, &[0], 0, 20.0);
    scene.run(start);
    let before = scene.run(1500);
    for shard in [0, 1] {
        let flood = Traffic::new(0, shard, Command::Get(10), f64::INFINITY);
        scene.add(Traffic { connections: 16, depth: 60, value_bytes: Some(9), ..flood });
    }
    if let Some(lead) = lead {
        scene.run(lead);
    }
    let during = scene.run(2000);
    let (pops, reads) = end_flood(&mut scene, &before, &during);
    // In one line with the readers' sockets, a pop was delayed for as long as a read.
    let delay = pops[1].percentile(99).saturating_sub(pops[0].percentile(99));
    println!("the delay is {delay:?}, where a read takes {:?}", reads.percentile(50));
    assert!(pops[1].failed() == 0 && delay < reads.percentile(50) / 2, "{delay:?}");
    assert!(reads.goodput > 2000.0, "{reads}");
    scene.end();
    delay
}

/// Each worker has a connection and one pop at a time, so the pops take many more reads of sockets than the flood does.
#[test]
fn no_pop_fails_or_falls_behind_however_many_reads_and_writes_its_gateway_is_offered() {
    let mut scene = Scene::new(Plan::finite(2, 4));
    scene.add(Traffic { connections: 300, depth: 1, ..Traffic::new(0, 0, Command::Pop, 400.0) });
    scene.add(Traffic::new(1, 0, Command::Push, 400.0));
    for (command, rate) in [(Command::Get(10), 300.0), (Command::Set(10), 30.0)] {
        let traffic = Traffic::new(0, 1, command, rate);
        scene.add(Traffic { connections: 200, depth: 8, value_bytes: Some(9), ..traffic });
    }
    scene.run(1000);
    let mut spans = vec![scene.run(1500)];
    for factor in [5.0, 5.0] {
        scene.load.scale_rate(|it| it.shard == 1, factor);
        spans.push(scene.run(1500));
    }
    scene.load.scale_rate(|it| it.shard == 1, 0.0);
    scene.run(2000);
    let is_pop = |it: &Traffic| it.command == Command::Pop;
    for span in &spans {
        let pops = scene.load.measure(span, is_pop);
        let [reads, writes] = [Command::Get(10), Command::Set(10)]
            .map(|command| scene.load.measure(span, |it| it.command == command));
        println!("pops: {pops}\nreads: {reads}\nwrites: {writes}");
    }
    let flood = scene.load.measure(&spans[2], |it| it.shard == 1);
    assert!(flood.goodput < 0.8 * 25.0 * 330.0, "it was not overloaded");
    let pops = scene.load.measure(&(spans[0].start..spans[2].end), is_pop);
    assert!(pops.failed() == 0 && pops.percentile(99) < millis(400), "{pops}");
    check_goodput(&scene.load, is_pop, &spans).unwrap();
    check_goodput(&scene.load, |_| true, &spans).unwrap();
    scene.end();
}

/// Cluster seed 254. Now and then a read arrives in four pieces, and the next comes before any witness has answered.
#[test]
fn a_read_that_comes_in_pieces_does_not_wait_for_the_stream_behind_it() {
    let mut script = Script::new(Plan::new(2, 3));
    let (node, witness) = (script.plan().host(1, 0), script.plan().host(0, 0));
    let (client, tag) = (script.client(node), script.tag(1));
    script.delay_requests(witness, millis(10));
    let first = script.history.calls.len();
    for _ in 0..400 {
        script.send(client, vec![read(format!("GET {tag}a"))]);
        script.wait(5);
    }
    let calls = first..script.history.calls.len();
    script.finish(calls.clone());
    let slowest = script.history.calls[calls].iter().map(|it| it.answered() - it.sent).max();
    assert!(slowest < Some(millis(50)), "{slowest:?}");
    script.end();
}
