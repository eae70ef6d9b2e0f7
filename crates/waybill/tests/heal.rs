//! A region is cut off under load, its clients pile up held writes, and then it is healed.
//!
//! CI runs this for seconds. The real ten minutes, with its latencies, is
//!
//!     cargo test --release heal:: -- --ignored --nocapture
//!
//! `CUT_SECONDS` shortens its cut, and `HEAL_LOAD` replaces its options for `waybill bench mixed`.

use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use crate::common::{TestCluster, WAYBILL, call, eventually, text};
use lab::Client;
use lab::local::{REGIONS, RoundTrips};
use resp::Reply;
use serde_json::Value;

const CUT_OFF: &str = "ap";

/// Pushes a job and keeps some books, as a queue library's script does.
const ENQUEUE: &str = "redis.call('hset', KEYS[1] .. ':last', 'job', cjson.encode({ARGV[1]})) \
    return redis.call('rpush', KEYS[1], ARGV[1])";

struct Scale<'a> {
    shards: usize,
    rtt: RoundTrips,
    settings: &'static str,
    /// Options of `waybill bench mixed`.
    load: &'a str,
    /// Seconds before the cut, during it, and after it.
    seconds: [u64; 3],
    holders: usize,
    writes_each: usize,
    /// The most memory that each node may take.
    node_bytes: Option<u64>,
}

#[test]
fn held_writes_apply_once_and_in_order_after_a_short_cut() {
    let report = heal(Scale {
        shards: 2,
        rtt: RoundTrips::uniform(10),
        settings: "tuning.retain_for_peers = '64 KiB'",
        load: "--rate 1000 --keys 2000 --connections 40 --hot-queue 400 --workers 40",
        seconds: [1, 6, 3],
        holders: 10,
        writes_each: 3000,
        node_bytes: None,
    });
    // Not by the report's phases: each begins a second before its fault, and counts a request that
    // was only answered after its end.
    let timeline = report["timeline"].as_array().unwrap();
    let [cut, heal] = [0, 1].map(|it| report["faults"][it]["second"].as_u64().unwrap() as usize);
    let (during, after) = (&timeline[cut + 1..heal - 1], &timeline[heal..]);
    let went_on = |seconds: &[Value], class: &str, region: &str| {
        seconds.iter().any(|second| second[class][region]["per_second"].as_f64() > Some(0.0))
    };
    assert!(went_on(during, "pop", "eu") && went_on(after, "pop", "eu"), "pops went on elsewhere");
    // A reply can wait for 1.5 s behind an earlier read's error. So one from before the cut may come in the first of
    // these seconds, and a read that is sent in the last may be answered after the heal.
    let was_sent = |second: &Value| second["read"][CUT_OFF]["ok"].as_u64() > Some(0);
    assert!(was_sent(&timeline[cut - 1]), "reads were answered before the cut");
    assert!(
        !during[..during.len() - 1].iter().any(was_sent) && !went_on(&during[1..], "read", CUT_OFF),
        "a region that was cut off answered a default read"
    );
    assert!(went_on(after, "read", CUT_OFF), "reads came back in the region");
}

#[test]
#[ignore = "a measurement that takes 13 minutes"]
fn three_million_held_writes_after_ten_minutes() {
    let cut_seconds = std::env::var("CUT_SECONDS").map_or(600, |text| text.parse().unwrap());
    let usual = "--rate 50000 --keys 100000 --connections 1000 --hot-queue 5000 --workers 2000";
    let load = std::env::var("HEAL_LOAD").unwrap_or(usual.into());
    let report = heal(Scale {
        shards: 4,
        rtt: RoundTrips::default(),
        settings: "limits.max_memory = '256 MiB'",
        load: &load,
        seconds: [30, cut_seconds, 60],
        holders: 200,
        writes_each: 15_000,
        // The rule of sizing: twice the data, plus 1 GB.
        node_bytes: Some(2 * (256 << 20) + 1_000_000_000),
    });
    assert_served_elsewhere(&report);
}

fn assert_served_elsewhere(report: &Value) {
    let mut failures = Vec::new();
    for (second, rows) in report["timeline"].as_array().unwrap().iter().enumerate() {
        for region in REGIONS.into_iter().filter(|&it| it != CUT_OFF) {
            for class in ["pop", "read"] {
                let count = |miss| rows[class][region][miss].as_u64().unwrap_or(0);
                if let failed @ 1.. = count("refused") + count("unknown") + count("unsent") {
                    failures.push(format!("{failed} {class}s in {region} at second {second}"));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// A container's limit counts resident memory.
fn assert_memory_within(cluster: &TestCluster, most_bytes: u64) {
    for node in cluster.nodes().unwrap() {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", node.pid.unwrap())).unwrap();
        let line = status.lines().find_map(|it| it.strip_prefix("VmHWM:")).unwrap();
        let peak = line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10;
        println!("{} took at most {} MiB", node.name, peak >> 20);
        assert!(peak <= most_bytes, "{} would have been killed", node.name);
    }
}

/// Returns the load's report, having checked every answer.
fn heal(scale: Scale) -> Value {
    let cluster = TestCluster::start_with(scale.shards, |options| {
        (options.rtt, options.settings) = (scale.rtt, scale.settings.into());
    });
    let bench = |options: &str| {
        let mut command = Command::new(WAYBILL);
        command.args(["bench", "mixed", "--quiet", "--nodes"]).arg(cluster.nodes_path());
        command.args(scale.load.split(' ')).args(options.split(' '));
        command
    };
    assert!(bench("--preload only").status().unwrap().success());
    let mut holders: Vec<_> = (0..scale.holders).map(|id| Holder::connect(&cluster, id)).collect();

    let [before, cut, after] = scale.seconds;
    let load = bench(&format!("--preload no --json --duration {}", before + cut + after))
        .args(["--fault", &format!("{before}:cut {CUT_OFF}")])
        .args(["--fault", &format!("{}:heal", before + cut)])
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let load = thread::spawn(|| load.wait_with_output().unwrap());
    let mut probe = cluster.client(CUT_OFF);
    eventually("a write to be refused", || {
        probe.call(&["DEL", "probe"]).unwrap().is_error().then_some(())
    });
    assert_eq!(call(&mut probe, "READONLY"), Reply::OK);
    assert_eq!(call(&mut probe, "EXISTS probe"), Reply::Integer(0), "READONLY reads go on");
    let within = Duration::from_secs(cut) * 9 / 10 - Duration::from_secs(3);
    let wrong: Vec<String> = thread::scope(|scope| {
        let checks = holders.iter_mut().map(|holder| {
            scope.spawn(|| {
                holder.pile_up(scale.writes_each, within);
                holder.first_wrong_reply()
            })
        });
        Vec::from_iter(checks).into_iter().filter_map(|check| check.join().unwrap()).collect()
    });
    let applied_at = SystemTime::now();

    let output = load.join().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    print_report(&cluster, &report, applied_at);
    scale.node_bytes.into_iter().for_each(|bytes| assert_memory_within(&cluster, bytes));
    assert!(wrong.is_empty(), "{wrong:#?}");
    assert!(output.status.success(), "{} {}", report["jobs"], report["wrong_examples"]);
    let mut elsewhere = cluster.client("eu");
    holders.iter().for_each(|holder| holder.check_state(&mut elsewhere));
    cluster.assert_replicas_agree();
    report
}

/// A connection whose every reply is known in advance, if each write runs once and in order.
/// It sends rounds of a push, a script that pushes, a pop, and an increment of a key in some other slot.
struct Holder {
    client: Client,
    script: String,
    list: String,
    counter: String,
    rounds: i64,
}

impl Holder {
    fn connect(cluster: &TestCluster, id: usize) -> Holder {
        let mut client = cluster.client(&format!("{CUT_OFF}-{}", id % cluster.shards()));
        client.set_timeout(Duration::from_secs(900)).unwrap();
        assert_eq!(call(&mut client, "WB.HOLD 1500000"), Reply::OK);
        let script = text(&client.call_ok(&["SCRIPT", "LOAD", ENQUEUE]).unwrap());
        let (list, counter) = (format!("{{held:{id}}}"), format!("count:{id}"));
        Holder { client, script, list, counter, rounds: 0 }
    }

    /// It blocks until the heal if its node has stopped reading.
    fn pile_up(&mut self, writes: usize, within: Duration) {
        let (began, steps) = (Instant::now(), writes as u32 / 20);
        for step in 0..steps {
            thread::sleep((within * step / steps).saturating_sub(began.elapsed()));
            self.send(5);
        }
    }

    fn job(number: i64) -> String {
        format!("{number:0100}")
    }

    fn send(&mut self, rounds: i64) {
        for round in self.rounds..self.rounds + rounds {
            self.client.queue(&["RPUSH", &self.list, &Holder::job(2 * round)]);
            self.client.queue(&[
                "EVALSHA",
                &self.script,
                "1",
                &self.list,
                &Holder::job(2 * round + 1),
            ]);
            self.client.queue(&["LPOP", &self.list]);
            self.client.queue(&["INCR", &self.counter]);
        }
        self.rounds += rounds;
        self.client.flush().unwrap();
    }

    fn first_wrong_reply(&mut self) -> Option<String> {
        for round in 0..self.rounds {
            let [first, second] = [1, 2].map(|more| Reply::Integer(round + more));
            for expected in [first.clone(), second, Reply::bulk(Holder::job(round)), first] {
                let reply = self.client.receive().unwrap();
                if reply != expected {
                    return Some(format!("{} in round {round}: {reply:?}", self.list));
                }
            }
        }
        None
    }

    fn check_state(&self, client: &mut Client) {
        assert_eq!(call(client, &format!("LLEN {}", self.list)), Reply::Integer(self.rounds));
        let count = call(client, &format!("GET {}", self.counter));
        assert_eq!(count, Reply::bulk(self.rounds.to_string()));
    }
}

fn print_report(cluster: &TestCluster, report: &Value, applied_at: SystemTime) {
    for phase in report["phases"].as_array().unwrap() {
        println!("after {}, seconds {}", phase["after"], phase["seconds"]);
        for (class, region) in
            ["pop", "read"].iter().flat_map(|class| REGIONS.map(|it| (class, it)))
        {
            let mut row = phase["latency"][class][region].as_object().cloned().unwrap_or_default();
            row.retain(|name, value| *value != 0 && !["ok", "p999_ms"].contains(&name.as_str()));
            println!("  {class:4} {region:7} {}", Value::Object(row));
        }
    }
    let healed = report["faults"][1]["second"].as_u64().unwrap() as usize;
    let seconds =
        report["timeline"].as_array().unwrap().iter().skip(healed.saturating_sub(5)).take(35);
    let p99s = seconds.map(|it| it["pop"]["us-east"]["p99_ms"].as_f64().unwrap_or(0.0).round());
    println!("us-east's pop p99, from 5 s before the heal: {:?}", Vec::from_iter(p99s));
    println!("jobs {}\ngenerator {}", report["jobs"], report["generator"]);
    println!(
        "the last held write was answered at {}",
        humantime::format_rfc3339_millis(applied_at)
    );
    for shard in 0..cluster.shards() {
        let log = cluster.log(&format!("{CUT_OFF}-{shard}"));
        let story = log.lines().filter(|line| {
            line.contains("peer's state") || line.contains("opened") || line.contains("link up")
        });
        story.for_each(|line| println!("{line}"));
    }
}
