//! `waybill bench` against a plain Redis, behaving well and tampered with.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{SystemTime, UNIX_EPOCH};

use crate::common::{TestCluster, WAYBILL, call, eventually};
use cluster::ShardId;
use lab::Client;
use lab::bench::{ALL, Class};
use lab::local::Server;
use resp::Reply;

fn redis() -> TestCluster {
    TestCluster::start_with(1, |options| options.server = Server::Redis)
}

#[test]
fn every_load_passes_on_a_correct_server() {
    let cluster = redis();
    for (load, class) in [
        ("hot-queue --rate 500", Class::Pop),
        ("hot-queue --closed --pipeline 3 --wait 2", Class::Pop),
        ("whole-job --rate 200 --claim move --wait 2", Class::Booked),
        ("whole-job --closed --claim group --count 3 --enqueue multi", Class::Booked),
        ("dispatch --rate 200 --lists 2 --burst 2", Class::Pickup),
        ("mixed --rate 2000 --keys 1000 --connections 16 --writes 30", Class::Read),
        ("mixed --rate 2000 --keys 1000 --connections 16 --small-keys --hot-queue 200", Class::Pop),
    ] {
        let report = cluster.bench(&format!("{load} --workers 16 --warmup 0 --duration 2"));
        assert!(!report.failed && report.jobs.unwrap().popped > 0, "{report}");
        assert_eq!(report.main_class(), Some(class));
        assert!(report.latency[&class][ALL].ok > 0, "{report}");
    }
}

#[test]
fn workers_finish_the_jobs_that_they_take_through_a_group_or_a_lease() {
    let cluster = TestCluster::start(1);
    for take in ["group", "lease"] {
        let report = cluster
            .bench(&format!("--take {take} --rate 200 --workers 16 --warmup 0 --duration 2"));
        assert!(!report.failed && report.jobs.unwrap().popped > 0, "{report}");
        assert!(report.latency[&Class::Write][ALL].ok > 0, "{report}");
    }
}

#[test]
fn every_form_of_the_whole_job_books_its_jobs_once() {
    let cluster = TestCluster::start(2);
    for form in [
        "--rate 20",
        "--rate 20 --enqueue multi --claim move",
        "--rate 20 --claim group --tagged --route direct",
        "--closed --count 3 --take-behind",
        "--closed --count 3 --book-together",
    ] {
        let report =
            cluster.bench(&format!("whole-job {form} --workers 16 --warmup 0 --duration 3"));
        assert!(!report.failed && report.jobs.unwrap().popped > 0, "{report}");
        assert!(report.latency[&Class::Booked][ALL].ok > 0, "{report}");
    }
}

#[test]
fn a_whole_job_without_its_hash_or_with_two_bookings_fails_the_run() {
    let tamper = |command: &str| {
        let (cluster, is_over) = (redis(), AtomicBool::new(false));
        let mut client = cluster.client("us-east");
        let script = format!("for _, key in ipairs(redis.call('KEYS', 'job:*')) do {command} end");
        thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    assert_eq!(client.call(&["EVAL", &script, "0"]).unwrap(), Reply::Nil);
                }
            });
            let load = "whole-job --closed --claim move --workers 8 --warmup 0 --duration 2";
            let report = cluster.bench(load);
            is_over.store(true, Relaxed);
            assert!(report.failed, "{report}");
            report
        })
    };
    assert!(tamper("redis.call('HDEL', key, 'body')").wrong_answers > 0);
    let doubled =
        "if redis.call('HGET', key, 'booked') then redis.call('HSET', key, 'booked', 2) end";
    assert!(tamper(doubled).jobs.unwrap().duplicated > 0);
}

#[test]
fn the_partitioned_route_gives_each_server_its_slots_and_each_region_all_keys() {
    let clusters = [redis(), redis(), redis(), redis()];
    let server = |(index, cluster): (usize, &TestCluster)| {
        let (region, addr) = (["near", "far"][index / 2], cluster.addr("us-east").unwrap());
        serde_json::json!({"name": index.to_string(), "region": region, "addr": addr})
    };
    let servers = Vec::from_iter(clusters.iter().enumerate().map(server));
    std::fs::write(clusters[0].dir().join("all.json"), serde_json::to_vec(&servers).unwrap())
        .unwrap();
    let words = "bench mixed --nodes all.json --route partitioned --keys 500 --connections 8 \
        --rate 1000 --hot-queue 100 --workers 8 --warmup 0 --duration 2";
    let mut command = Command::new(WAYBILL);
    let output = command.current_dir(clusters[0].dir()).args(words.split(' ')).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains("0 lost"), "{output:?}");
    for (index, server) in clusters.iter().enumerate() {
        let Reply::Array(keys) = call(&mut server.client("us-east"), "KEYS wb:hash:*") else {
            panic!("KEYS gave no list")
        };
        let half =
            |key| cluster::shard_of(cluster::slot_of(crate::common::text(key).as_bytes()), 2);
        assert!(keys.len() > 200 && keys.iter().all(|key| half(key) == ShardId(index % 2)));
    }
}

#[test]
fn the_direct_route_goes_round_a_dead_node_and_back() {
    let cluster = TestCluster::start(2);
    let load = "mixed --route direct --rate 1000 --keys 500 --connections 16 --hot-queue 100 \
        --workers 16 --warmup 0 --duration 8";
    let report = cluster.bench_with_faults(load, &["1:kill eu-0", "4:start eu-0"]);
    assert!(!report.failed && report.jobs.unwrap().popped > 0, "{report}");
    // With no new map, half of eu's reads would be unsent for three seconds of the eight.
    let eu = &report.latency[&Class::Read]["eu"];
    assert!(eu.misses.unsent < eu.ok / 8, "{report}");
}

fn hot_list(client: &mut Client) -> String {
    eventually("the run's list", || match call(client, "KEYS bench:*:jobs") {
        Reply::Array(keys) => keys.first().map(crate::common::text),
        other => panic!("{other:?}"),
    })
}

#[test]
fn duplicates_losses_and_damage_are_caught() {
    let cluster = redis();
    let report = thread::scope(|scope| {
        let run = scope.spawn(|| cluster.bench("--workers 8 --rate 200 --warmup 0 --duration 5"));
        let mut vandal = cluster.client("us-east");
        let list = hot_list(&mut vandal);
        let [job, _lost] =
            [0; 2].map(|_| crate::common::text(&call(&mut vandal, &format!("LPOP {list}"))));
        call(&mut vandal, &format!("LPUSH {list} {job} {job} garbage"));
        run.join().unwrap()
    });
    let jobs = report.jobs.unwrap();
    assert_eq!((jobs.duplicated, jobs.lost, report.wrong_answers), (1, 1, 1), "{report}");
    assert!(report.failed);
}

#[test]
fn a_count_that_goes_backward_is_caught() {
    let cluster = redis();
    let report = thread::scope(|scope| {
        let load = "mixed --keys 100 --connections 8 --rate 2000 --warmup 0 --duration 3";
        let run = scope.spawn(|| cluster.bench(load));
        let mut vandal = cluster.client("us-east");
        while !run.is_finished() {
            call(&mut vandal, "DEL wb:counter:0");
            thread::sleep(std::time::Duration::from_millis(300));
        }
        run.join().unwrap()
    });
    assert!(report.failed && report.wrong_examples[0].contains("Counter(0)"), "{report}");
}

#[test]
fn a_stall_is_charged_to_every_request_that_was_due() {
    let load = "--workers 4 --rate 400 --warmup 0 --duration 4";
    let report = redis().bench_with_faults(load, &["1:cut eu", "3:heal"]);
    let eu = &report.latency[&Class::Pop]["eu"];
    // Timed from when each was sent or answered, a single request would have been slow.
    assert!(eu.p99_ms > Some(1000.0) && eu.longest_gap_ms > 1000, "{report}");
}

#[test]
fn parts_merge_into_one_account() {
    let cluster = redis();
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 6;
    let waybill = |words: &str| {
        let mut command = Command::new(WAYBILL);
        command.current_dir(cluster.dir()).args(words.split(' ')).output().unwrap()
    };
    thread::scope(|scope| {
        for (part, only) in ["us-east,us-west", "eu,ap"].into_iter().enumerate() {
            let load = "bench --workers 8 --rate 400 --warmup 0 --duration 2 --drain 3";
            let words =
                format!("{load} --only {only} --part {part}/2 --start-at {start} --record {part}");
            scope.spawn(move || assert!(waybill(&words).status.success()));
        }
    });
    let merged = waybill("bench merge 0 1 --json --plot run.svg");
    let report: serde_json::Value = serde_json::from_slice(&merged.stdout).unwrap();
    assert_eq!(report["regions"].as_array().unwrap().len(), 4);
    assert_eq!((&report["jobs"]["lost"], &report["jobs"]["invented"]), (&0.into(), &0.into()));
    assert!(merged.status.success() && cluster.dir().join("run.svg").exists());
    assert!(!waybill("bench merge 0 0").status.success());
}
