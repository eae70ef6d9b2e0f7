//! What an operator sees of a real cluster: `waybill status`, the HTTP port, `INFO` and the logs.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::thread;

use crate::common::watching::{await_status, draw_page, get, metric, request, status};
use crate::common::{TestCluster, WAYBILL, call, eventually, text};
use lab::local::key_in_shard;
use resp::Reply;
use serde_json::Value;

fn await_code(cluster: &TestCluster, node: &str, path: &str, code: u16) {
    eventually(&format!("{code} from {path}"), || {
        (get(cluster, node, path).0 == code).then_some(())
    });
}

/// Waits until the node's log has lines with these words, in this order.
fn await_story(cluster: &TestCluster, node: &str, story: &[&str]) {
    eventually(&format!("{story:?} in the log of {node}"), || {
        let log = cluster.log(node);
        let mut lines = log.lines();
        story.iter().all(|words| lines.any(|line| line.contains(words))).then_some(())
    });
}

#[test]
fn a_cut_off_region_stays_ready_for_reads_while_commands_wait_there() {
    let cluster = TestCluster::start(2);
    await_code(&cluster, "ap-0", "/ready", 200);
    cluster.cut("ap", None).unwrap();
    // Once its clocks have lost their bounds, this read asks the witnesses in vain.
    eventually("the bounds to lapse", || {
        let report: Value = serde_json::from_str(&get(&cluster, "ap-0", "/report").1).unwrap();
        report["clock"]["error_ms"].is_null().then_some(())
    });
    let mut client = cluster.client("ap-0");
    for _ in 0..2 {
        assert!(client.call(&["GET", "key"]).unwrap().is_error());
        let (code, reason) = get(&cluster, "ap-0", "/ready/reads");
        assert_eq!(code, 200, "{reason}");
    }
}

#[test]
fn an_idle_node_that_reaches_nobody_is_unready_for_reads_though_it_hosts_half_the_shards() {
    let cluster = TestCluster::start(2);
    await_code(&cluster, "ap-0", "/ready", 200);
    cluster.pause("ap-1").unwrap();
    await_code(&cluster, "ap-0", "/ready/reads", 200);
    cluster.cut("ap", None).unwrap();
    eventually("it to be alone", || {
        get(&cluster, "ap-0", "/ready/reads").1.starts_with("can read 0 of 2").then_some(())
    });
    cluster.resume("ap-1").unwrap();
    await_code(&cluster, "ap-0", "/ready/reads", 200);
}

#[test]
fn a_cut_and_its_heal_show_everywhere() {
    let cluster = TestCluster::start(2);
    await_status(&cluster, 0, &["HEALTHY", "2 of 2 shards writable, 8 of 8 nodes up"]);
    await_code(&cluster, "ap-0", "/ready", 200);
    await_code(&cluster, "eu-0", "/can-stop", 200);

    cluster.cut("ap", None).unwrap();
    let phrases = ["all of ap: hears no peer", "shards 0-1: ap is cut off", "eu:ap down"];
    await_status(&cluster, 1, &phrases);
    await_code(&cluster, "ap-0", "/ready", 503);
    for (node, path) in [("ap-0", "/ready/reads"), ("ap-0", "/health"), ("eu-0", "/ready")] {
        await_code(&cluster, node, path, 200);
    }
    assert_eq!(get(&cluster, "eu-0", "/can-stop").0, 503);
    let (code, verdict) = status(&cluster, &["--can-stop", "eu-1"]);
    assert!(code == 1 && verdict.starts_with("NOT safe to stop eu-1"), "{verdict}");
    let overview: Value = serde_json::from_str(&get(&cluster, "eu-1", "/cluster").1).unwrap();
    assert_eq!(overview["shards"][1]["lanes"][3]["state"], "cut-off");
    assert_eq!(metric(&get(&cluster, "ap-1", "/metrics").1, "lane_open", r#"shard="1""#), 0.0);

    cluster.heal().unwrap();
    await_status(&cluster, 0, &["HEALTHY"]);
    eventually("leave to stop eu", || {
        (status(&cluster, &["--can-stop", "eu"]).0 == 0).then_some(())
    });
    assert_eq!(status(&cluster, &["--can-stop", "eu", "ap-1"]).0, 1);
    let own = ["majority_lost", r#""sealed" shard=0 owner="ap-0""#, "knocked", r#""opened""#];
    await_story(&cluster, "ap-0", &own);
    await_story(&cluster, "eu-0", &["ap-0's lane is sealed", "ap-0 has a lane again"]);

    cluster.cut("us-east", Some("eu")).unwrap();
    await_status(&cluster, 1, &["shards 0-1: between us-east and eu"]);
}

#[test]
fn a_lost_majority_is_critical_and_says_why() {
    let cluster = TestCluster::start(1);
    cluster.kill("eu").unwrap();
    cluster.pause("ap").unwrap();
    let why = "shard 0: eu and ap are down, and it takes 3 of 4";
    await_status(&cluster, 2, &[why, "eu-0: connection refused", "ap-0: silent for"]);
    let (code, json) = status(&cluster, &["--json"]);
    let overview: Value = serde_json::from_str(&json).unwrap();
    assert_eq!((code, &overview["findings"][0]["kind"]), (2, &"no-majority".into()));
    assert_eq!(status(&cluster, &["--can-stop", "nowhere"]).0, 3);

    cluster.resume("ap").unwrap();
    cluster.wipe("eu").unwrap();
    cluster.start("eu").unwrap();
    await_status(&cluster, 0, &["HEALTHY"]);
    await_story(&cluster, "eu-0", &["no data here", r#""started""#, "caught_up", r#""opened""#]);
}

/// It is a majority by itself, but serves nothing.
#[test]
fn an_only_replica_that_hears_none_of_its_region_is_not_called_writable() {
    let cluster = TestCluster::start_with(3, |options| options.regions = Some(1));
    await_status(&cluster, 1, &["3 of 3 shards writable"]);
    cluster.kill("us-east-1").unwrap();
    cluster.kill("us-east-2").unwrap();
    let why = "us-east-0: too few neighbours bear out its clock";
    await_status(&cluster, 2, &["0 of 3 shards writable", "shard 0: us-east is cut off", why]);
    eventually("its metrics to say the same", || {
        let metrics = get(&cluster, "us-east-0", "/metrics").1;
        let gauges = ["lane_open", "replica_hears_majority"].map(|it| metric(&metrics, it, ""));
        (gauges == [0.0; 2]).then_some(())
    });

    cluster.start("us-east").unwrap();
    await_status(&cluster, 1, &["3 of 3 shards writable"]);
}

#[test]
fn full_memory_and_unclaimed_jobs_are_named() {
    let cluster = TestCluster::start_with(1, |options| {
        options.settings = "limits.max_memory = '1 MiB'".into()
    });
    let mut client = cluster.client("eu");
    call(&mut client, "SETRANGE big 930000 x");
    await_status(&cluster, 1, &["Memory is nearly full in 1 shard"]);
    call(&mut client, "SETRANGE bigger 200000 x");
    await_status(&cluster, 2, &["Memory is full in 1 shard"]);
    call(&mut client, "DEL big bigger");

    // A worker whose node is frozen when its job comes.
    let mut worker = cluster.socket("ap");
    eventually("an unclaimed job", || {
        worker.write_all(b"BLPOP jobs 0\r\n").unwrap();
        eventually("the worker to wait", || {
            (metric(&get(&cluster, "eu", "/metrics").1, "waiters", "") > 0.0).then_some(())
        });
        cluster.pause("ap").unwrap();
        call(&mut client, "RPUSH jobs one");
        if call(&mut client, "DEL jobs") == Reply::Integer(0) {
            return Some(());
        }
        // Its lease ran out first.
        cluster.resume("ap").unwrap();
        None
    });
    await_status(&cluster, 1, &["Unclaimed jobs in 1 shard", "shard 0: 1 job"]);
}

#[test]
fn unclaimed_jobs_are_listed_across_the_cluster() {
    let cluster = TestCluster::start(2);
    let unclaimed = |words: &[&str]| {
        let mut command = Command::new(WAYBILL);
        let output = command.args(["unclaimed", "--dir"]).arg(cluster.dir()).args(words).output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    let await_listing = |words: &[&str], expected: &str| {
        eventually(expected, || Some(unclaimed(words)).filter(|it| it.contains(expected)))
    };
    await_listing(&[], "No job is unclaimed.");

    // Workers that close their sockets with the reply unread. One list needs several pages.
    let [few, many] = [0, 1].map(|shard| key_in_shard(&format!("hush-{shard}"), shard, 2));
    for (list, jobs) in [(&few, 1), (&many, 2500)] {
        call(&mut cluster.client("eu"), &format!("RPUSH {list}{}", " hush\njob".repeat(jobs)));
        let mut worker = cluster.socket("ap");
        worker.write_all(format!("LPOP {list} {jobs}\r\n").as_bytes()).unwrap();
        worker.peek(&mut [0]).unwrap();
    }
    await_listing(&[], &format!(" 1  {few}\n    2500  {many}\n"));

    // The first node that it tries is down.
    cluster.kill("us-east-0").unwrap();
    let listing = await_listing(&[&many], "popped at");
    let is_job = |line: &&str| line.contains(" ap-0 ") && line.ends_with(r"hush\njob");
    assert_eq!(listing.lines().filter(is_job).count(), 2500);

    let page = draw_page(&cluster);
    let rows = ["a list in shard 0</td><td>1<", "a list in shard 1</td><td>2.5k<", "<td>ap-0<"];
    assert!(rows.iter().all(|row| page.contains(row)), "{page}");
    assert!(page.contains(r#"id="unclaimed-section">"#) && !page.contains("hush"), "{page}");
    assert!(!get(&cluster, "eu", "/report").1.contains("hush"));
}

#[test]
fn metrics_and_info_count_what_clients_did_and_show_none_of_it() {
    let cluster = TestCluster::start_with(2, |options| {
        options.settings = format!("backup.to = 'file://{}/archive'", options.dir.display());
    });
    let mut client = cluster.client("eu-0");
    let list = key_in_shard("hush-key", 0, 2);
    let count =
        |metrics: &str, kind| metric(metrics, "latency_seconds_count", &format!("\"{kind}\""));
    let before = get(&cluster, "eu-0", "/metrics").1;
    call(&mut client, &format!("RPUSH {list} hush-1 hush-2 hush-3"));
    for command in ["LPOP LIST", "BRPOP LIST 0", "LLEN LIST", "PING", "BLPOP hush-none 0.5"] {
        call(&mut client, &command.replace("LIST", &list));
    }
    let after = get(&cluster, "eu-0", "/metrics").1;
    let counted = ["write", "read"].map(|kind| count(&after, kind) - count(&before, kind));
    assert_eq!(counted, [1.0, 1.0]);
    assert_eq!(count(&after, "pop") + metric(&after, "parked_pops_total", ""), 3.0);
    // No pop can beat the network.
    assert_eq!(metric(&after, "latency_seconds_bucket", r#"kind="pop",le="0.005""#), 0.0);
    assert!(metric(&after, "latency_seconds_bucket", r#"kind="pop",le="60""#) >= 2.0);

    // The second of these is put off until the first is answered, and still counts once.
    let mut socket = cluster.socket("eu-0");
    socket.write_all(b"lpop hush-none\r\nREADONLY\r\nWB.UNCLAIMED\r\nQUIT\r\n").unwrap();
    socket.read_to_end(&mut Vec::new()).unwrap();
    let metrics = get(&cluster, "eu-0", "/metrics").1;
    let calls = |name| metric(&metrics, "command_calls_total", &format!("\"{name}\""));
    assert_eq!(["rpush", "lpop", "readonly", "wb.unclaimed"].map(calls), [1.0, 2.0, 1.0, 1.0]);

    let info = eventually("INFO to show the key", || {
        Some(text(&call(&mut client, "INFO"))).filter(|info| info.contains("db0:keys=1,"))
    });
    let field = |name: &str| -> u64 {
        let value = info.lines().find_map(|line| line.strip_prefix(&format!("{name}:")));
        value.unwrap().parse().unwrap()
    };
    assert_eq!(field("causal_metadata_bytes_per_key"), 8);
    assert!(field("used_memory") > field("used_memory_dataset") && field("used_memory_rss") > 0);
    for path in ["/", "/report", "/cluster", "/metrics", "/can-stop", "/page.js", "/page.css"] {
        let body = get(&cluster, "eu-0", path).1;
        assert!(!body.is_empty() && !body.contains("hush"), "{path}");
    }

    let alerts = include_str!("../../../deploy/alerts.yml");
    let queries = [alerts, include_str!("../../../deploy/grafana.json")].concat();
    let words = queries.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    for name in words.filter(|word| word.starts_with("waybill_")) {
        // This cluster has no certificates, so their expiry is described but has no series.
        let forms = [format!("\n{name}{{"), format!("\n# TYPE {name} gauge")];
        assert!(
            forms.iter().any(|it| after.contains(it)),
            "a query uses {name}, which is no metric"
        );
    }
}

#[test]
fn read_waits_head_starts_and_the_clock_error_are_shown() {
    // Under this setting every read waits, so the test needs no luck.
    let cluster = TestCluster::start_with(1, |options| {
        options.settings = "tuning.reads = 'quorum'".into();
    });
    let mut client = cluster.client("eu");
    let screen = eventually("status to show reads that waited", || {
        call(&mut client, "GET k");
        Some(status(&cluster, &[]).1).filter(|screen| screen.contains("eu 100.0% for "))
    });
    assert!(screen.contains("head start: us-east ") && screen.contains("error "), "{screen}");

    let metrics = get(&cluster, "eu", "/metrics").1;
    let value = |name| metric(&metrics, name, "");
    let waited = value("replica_reads_waited_total");
    assert!(waited >= 1.0 && waited <= value("replica_reads_total"));
    // Neither a quorum nor a head start can beat the network, whose RTT is 10 ms here.
    assert!(value("replica_read_wait_seconds_total") / waited > 0.005);
    assert!(value("lane_head_start_seconds") > 0.005);
    assert!(value("clock_error_seconds") > 0.0);
}

#[test]
fn a_browser_draws_the_page() {
    let cluster = TestCluster::start(2);
    cluster.cut("ap", None).unwrap();
    await_status(&cluster, 1, &["all of ap: hears no peer", "eu:ap down"]);
    let page = draw_page(&cluster);
    let counts = [r#""cell cut-off" title"#, r#""link critical""#, r#"class="series""#];
    assert_eq!(counts.map(|text| page.matches(text).count()), [2, 3, 8], "{page}");
    assert!(page.contains("all of ap: hears no peer"), "{page}");
    assert!(page.contains("<th>head start</th>") && page.contains("clock error"), "{page}");
    assert!(!["[object", "undefined", "NaN"].iter().any(|slip| page.contains(slip)), "{page}");
}

#[test]
fn the_port_changes_nothing_and_outlasts_rudeness() {
    let cluster = TestCluster::start(1);
    assert_eq!(request(&cluster, "eu", b"POST /can-stop HTTP/1.1\r\n\r\n").0, 405);
    assert_eq!(get(&cluster, "eu", "/../cluster.toml").0, 404);
    assert_eq!(request(&cluster, "eu", b"*1\r\n$4\r\nPING\r\n").0, 400);
    assert_ne!(get(&cluster, "eu", &format!("/health?{}", "x".repeat(1 << 20))).0, 200);

    let address = cluster.http_addr("eu").unwrap();
    let idlers: Vec<_> = (0..100).map(|_| TcpStream::connect(address).unwrap()).collect();
    thread::scope(|scope| {
        for path in ["/cluster", "/can-stop", "/metrics", "/report"].repeat(25) {
            scope.spawn(|| assert!(!get(&cluster, "eu", path).1.is_empty()));
        }
        assert_eq!(call(&mut cluster.client("eu"), "INCR served"), Reply::Integer(1));
    });
    await_code(&cluster, "eu", "/health", 200);
    drop(idlers);
}

#[test]
fn a_shard_keeps_its_clock_when_the_other_is_dead_and_loses_it_with_its_majority() {
    let cluster = TestCluster::start(2);
    let await_clock = |proved: f64, across_shards: f64| {
        eventually("the clock's metrics", || {
            let metrics = get(&cluster, "eu-0", "/metrics").1;
            let value = |name| metric(&metrics, name, "");
            (value("clock_proved") == proved
                && value("clock_proved_across_shards") == across_shards)
                .then_some(())
        })
    };
    await_clock(1.0, 1.0);
    await_status(&cluster, 0, &["clocks", "wall clocks within"]);

    for node in ["us-east-1", "us-west-1", "eu-1", "ap-1"] {
        cluster.kill(node).unwrap();
    }
    await_clock(1.0, 0.0);
    assert!(status(&cluster, &[]).1.contains("proved by shard only on"));

    for node in ["us-east-0", "us-west-0"] {
        cluster.kill(node).unwrap();
    }
    await_clock(0.0, 0.0);
}
