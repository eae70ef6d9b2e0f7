//! Open bugs by which an answer takes longer than it should. Each test first plays its scene without the trigger,
//! and is expected to fail at its last assertion.

use std::time::Duration;

use waybill_sim::system::history::ConnectionId;
use waybill_sim::system::{Capacity, Crash, Feature, Features, Plan, Side};

use super::scene::Scene;
use super::script::{Script, millis, raw};

/// Less than any round trip between regions.
const LOCAL: Duration = Duration::from_millis(30);

/// Each region has one node, so a witness would be far away.
fn with_local_reads() -> Script {
    Script::new(Plan { reads: cluster::ReadProof::Local, ..Plan::new(1, 4) })
}

/// Sends a pipeline, and returns its last reply and how long that took.
fn time(script: &mut Script, line: ConnectionId, commands: &[&str]) -> (String, Duration) {
    let began = script.now();
    script.send_raw(line, &Vec::from_iter(commands.iter().map(|&it| it.to_owned())));
    (script.hear(line, commands.len()).pop().unwrap(), script.now() - began)
}

/// The regions hear nothing of each other for 1.2 s, and the write keeps the time at which its node took it.
#[test]
#[should_panic(expected = "pops wait for the end of another key")]
fn known_bug_a_late_write_with_a_short_ttl_holds_up_its_shards_pops() {
    let [long, short] = [60_000, 1000].map(|life| {
        let mut script = Script::new(Plan::new(1, 3));
        let [writer, worker] = [0, 1].map(|node| script.connect_raw(node));
        script.call(writer, "RPUSH q job");
        script.call(worker, "WB.HOLD 10000");
        (0..3).for_each(|region| script.cut_off(region));
        script.send_raw(writer, &[format!("SET lock 1 PX {life}")]);
        for _ in 0..12 {
            (0..3).for_each(|node| _ = raw(&mut script, node, "INCR visits".into()));
            script.wait(100);
        }
        script.heal();
        let (job, took) = time(&mut script, worker, &["LPOP q"]);
        assert_eq!(job, "job");
        took
    });
    assert!(long < millis(500), "{long:?}");
    assert!(short < millis(500), "pops wait for the end of another key: {short:?}");
}

/// The replica applies all that it has missed, though a copy of the short queue would be far quicker.
#[test]
#[should_panic(expected = "it is still behind")]
fn known_bug_a_hot_replica_with_little_cpu_to_spare_is_slow_to_return() {
    let [ample, scarce] = [8.0, 1.2].map(|times_its_need| {
        let mut scene = Scene::new(Plan::finite(1, 4));
        scene.add_queue(0, 100.0);
        scene.run(1000);
        scene.crash(3, Crash::Kill);
        let before = scene.cpu_time(2, Side::Replicas);
        scene.run(12_000);
        let need = (scene.cpu_time(2, Side::Replicas) - before).div_duration_f64(millis(12_000));
        scene.start(3);
        scene.set_capacity(3, Capacity { replica_cores: times_its_need * need, ..Capacity::VM });
        (0..16).any(|_| {
            scene.run(500);
            scene.is_whole()
        })
    });
    assert!(ample);
    assert!(scarce, "it is still behind");
}

/// These are the commands by which valkey-go fills its cache in each mode.
#[test]
#[should_panic(expected = "the miss takes a commit")]
fn known_bug_a_miss_of_valkey_gos_cache_takes_a_commit_under_bcast_or_optout() {
    let modes = [("OPTIN", "CLIENT CACHING YES"), ("BCAST", "ECHO "), ("OPTOUT", "ECHO ")];
    let [default, others @ ..] = modes.map(|(mode, first)| {
        let mut script = with_local_reads();
        let client = script.connect_raw(0);
        script.call(client, "SET key value");
        script.call(client, "HELLO 3");
        assert_eq!(script.call(client, &format!("CLIENT TRACKING ON {mode}")), "OK");
        script.wait(3000);
        let miss = [first, "MULTI", "PTTL key", "GET key", "EXEC"];
        let (reply, took) = time(&mut script, client, &miss);
        assert_eq!(reply, "-1 value");
        took
    });
    assert!(default < LOCAL, "{default:?}");
    assert!(others.iter().all(|&it| it < LOCAL), "the miss takes a commit: {others:?}");
}

#[test]
#[should_panic(expected = "it takes four commits")]
fn known_bug_a_request_across_shards_is_slow_after_pipelines_on_keys_with_its_first_word() {
    let [other, same] = ["page", "job"].map(|word| {
        let mut script = Script::new(Plan::new(2, 4));
        let ([x, y], line) = ([0, 1].map(|it| script.tag(it)), script.connect_raw(0));
        let mut took = Duration::ZERO;
        for _ in 0..3 {
            let pipeline = [&y, &x].map(|tag| format!("SET {tag}{word}:1 1"));
            time(&mut script, line, &[&pipeline[0], &pipeline[1]]);
            script.wait(1000);
            took = time(&mut script, line, &[&format!("MSET {x}job:2 1 {y}job:2 1")]).1;
            script.wait(1000);
        }
        took
    });
    assert!(same < other * 3 / 2, "it takes four commits: {same:?}, against {other:?}");
}

#[test]
#[should_panic(expected = "they take turns")]
fn known_bug_transactions_that_share_a_key_take_seconds_if_their_queues_are_in_different_shards() {
    let [together, apart] = [1, 7].map(|shards| {
        let mut script = Script::new(Plan { is_packed: true, ..Plan::new(8, 4) });
        let began = script.now();
        let lines = Vec::from_iter((0..14).map(|client| {
            let (count, queue) = (script.tag(7), script.tag(client % shards));
            let (line, push) = (script.connect_raw(client % 4), format!("RPUSH {queue}q job"));
            script.send_raw(line, &["MULTI".into(), format!("INCR {count}n"), push, "EXEC".into()]);
            script.wait(2);
            line
        }));
        lines.into_iter().for_each(|line| _ = script.hear(line, 4));
        script.now() - began
    });
    assert!(together < millis(1500), "{together:?}");
    assert!(apart < millis(1500), "they take turns: {apart:?}");
}

/// Rivals that chose different deciders have agreed on shard 0, which has none of their keys.
#[test]
#[should_panic(expected = "they wait for shard 0")]
fn known_bug_contested_cache_keys_of_other_shards_wait_for_shard_0() {
    let [alone, contested] = [1, 12].map(|count| {
        let cache = cluster::Cache { keys: vec!["views/*".into()], databases: None };
        let mut script = Script::new(Plan { cache, ..Plan::new(4, 3) });
        let keys = [1, 2, 3].map(|it| format!("views/{}", script.tag(it)));
        let lines = Vec::from_iter((0..count).map(|it| script.connect_raw(3 + it % 9)));
        for step in 0..400 {
            for (index, &line) in lines.iter().enumerate().take(step / 3) {
                if script.unanswered(line) == 0 {
                    script.send_raw(line, &[format!("MSET {} 1 {} 1", keys[index % 2], keys[2])]);
                }
            }
            script.wait(10);
        }
        script.stop_shard(0);
        script.wait(5000);
        script.call_at(3, &format!("GET {}", keys[2]))
    });
    assert_eq!(alone, "1");
    assert!(!contested.starts_with("TRYAGAIN"), "they wait for shard 0: {contested}");
}

/// Replies keep their order, and an error waits for the rest of its pipeline.
#[test]
#[should_panic(expected = "it waits behind the error")]
fn known_bug_on_a_full_shard_a_refused_write_delays_its_connections_other_replies() {
    let mut script = Script::new(Plan { max_memory: 2 << 10, ..Plan::new(1, 1) });
    let line = script.connect_raw(0);
    assert_eq!(script.call(line, &format!("RPUSH q a b {:04000}", 0)), "3");
    script.wait(100);
    let (first, alone) = time(&mut script, line, &["LPOP q"]);
    let (second, behind) = time(&mut script, line, &["SET page 1", "LPOP q"]);
    assert!([first, second] == ["a", "b"] && alone < LOCAL);
    assert!(behind < LOCAL, "it waits behind the error: {behind:?}");
}

#[test]
#[should_panic(expected = "the others wait for its lane")]
fn known_bug_a_crash_holds_up_the_other_regions_if_no_watcher_outlives_it() {
    let slowest_write = |features, crash| {
        let mut script = Script::new(Plan { features, ..Plan::new(1, 4) });
        script.crash(3, crash);
        let writes = Vec::from_iter((0..50).map(|_| {
            script.wait(10);
            (script.now(), raw(&mut script, 0, "RPUSH q job".into()))
        }));
        script.wait(2000);
        writes.into_iter().map(|(sent, line)| script.take_raw(line)[0].0 - sent).max().unwrap()
    };
    let bound = slowest_write([Feature::LastWords].into(), Crash::PowerLoss) * 3 / 4;
    let watched = slowest_write([Feature::LastWords].into(), Crash::Kill);
    assert!(watched < bound, "{watched:?}, against {bound:?}");
    let unwatched = slowest_write(Features::default(), Crash::Kill);
    assert!(unwatched < bound, "the others wait for its lane: {unwatched:?}, against {watched:?}");
}

/// Other consumers poll the second stream, and nothing writes to the first.
#[test]
#[should_panic(expected = "it waits for another key's writes")]
fn known_bug_a_read_of_a_stream_is_slow_while_a_consumer_of_several_waits_on_it() {
    let [one, several] = ["{s}a >", "{s}a {s}b > >"].map(|streams| {
        let mut script = with_local_reads();
        let reader = script.connect_raw(3);
        for key in ["{s}a", "{s}b"] {
            assert_eq!(script.call(reader, &format!("XGROUP CREATE {key} g 0 MKSTREAM")), "OK");
        }
        raw(&mut script, 1, format!("XREADGROUP GROUP g c BLOCK 0 STREAMS {streams}"));
        for turn in 0..400 {
            raw(&mut script, turn % 4, "XREADGROUP GROUP g d STREAMS {s}b >".into());
            script.wait(2);
        }
        let (length, took) = time(&mut script, reader, &["XLEN {s}a"]);
        assert_eq!(length, "0");
        took
    });
    assert!(one < millis(10), "{one:?}");
    assert!(several < millis(10), "it waits for another key's writes: {several:?}");
}
