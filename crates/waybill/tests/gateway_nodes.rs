//! Nodes that are only gateways, and a delay inside each region, as real processes.

use std::process::Command;
use std::time::{Duration, Instant};

use resp::Reply;

use crate::common::{TestCluster, WAYBILL, call, eventually};

fn waybill(words: &str, more: &[&std::path::Path]) -> Result<String, String> {
    let output = Command::new(WAYBILL).args(words.split(' ')).args(more).output().unwrap();
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    if output.status.success() { Ok(printed) } else { Err(printed) }
}

#[test]
fn a_gateway_serves_through_a_restart_and_while_shards_come_and_go() {
    let cluster = TestCluster::start_with(2, |options| {
        (options.regions, options.gateways) = (Some(3), Some(1));
    });
    let (config, mut count) = (cluster.config_path(), 0);
    let mut serves = || {
        let mut client = cluster.client("eu-gateway-0");
        count += 1;
        for key in ["a", "b", "c", "d"] {
            assert_eq!(call(&mut client, &format!("INCR {key}")), Reply::Integer(count));
        }
        eventually("a healthy cluster", || waybill("status --config", &[&config]).ok());
    };
    serves();
    assert!(!cluster.data_dir("eu-gateway-0").join("shard-0").exists());
    waybill("status --can-stop eu-gateway-0 --config", &[&config]).unwrap();
    let refusal = waybill("drain eu-gateway-0 --config", &[&config]).unwrap_err();
    assert!(refusal.contains("only a gateway"), "{refusal}");

    waybill("restart eu-gateway-0 --config", &[&config]).unwrap();
    serves();
    for shards in [3, 1] {
        waybill(&format!("local resize --shards {shards} --dir"), &[cluster.dir()]).unwrap();
        serves();
    }
}

/// It cannot know that it has missed no file which adds passwords, until enough machines have told it.
#[test]
#[should_panic(expected = "its neighbour has the key")]
fn known_bug_a_gateway_that_restarts_in_a_cut_off_region_refuses_stale_reads() {
    let cluster = TestCluster::start_with(1, |options| options.gateways = Some(1));
    let mut client = cluster.patient("eu-gateway-0");
    assert_eq!(call(&mut client, "SET key value"), Reply::OK);
    let reads = || {
        let mut client = eventually("the gateway", || cluster.connect("eu-gateway-0").ok());
        client.call_ok(&["READONLY"]).and_then(|_| client.call_ok(&["GET", "key"])).ok()
    };
    eventually("the key", || reads().filter(|it| *it == Reply::bulk("value")));
    cluster.cut("eu", None).unwrap();
    assert_eq!(eventually("a stale read", reads), Reply::bulk("value"));
    cluster.kill("eu-gateway-0").unwrap();
    cluster.start("eu-gateway-0").unwrap();
    let reads_soon = (0..5).any(|_| {
        std::thread::sleep(Duration::from_millis(500));
        reads().is_some()
    });
    assert!(reads_soon, "its neighbour has the key");
}

#[test]
fn init_gives_gateways_tables_and_certificates() {
    let folder = tempfile::tempdir().unwrap();
    let init = "init --region eu=127.0.0.1,127.0.0.2 --gateways eu=127.0.0.3 --dir";
    waybill(init, &[folder.path()]).unwrap();
    let config = cluster::Config::load(&folder.path().join("cluster.toml")).unwrap();
    let gateways = Vec::from_iter(config.gateway_only_ids().map(|it| config.holder_name(it)));
    assert_eq!((gateways, config.shard_count()), (vec!["eu-gateway-0"], 2));
    assert!(folder.path().join("certs/eu-gateway-0.key").exists());
}

/// A read needs a neighbour's word, and the proxy never delivers early.
#[cfg(target_os = "linux")]
#[test]
fn a_delay_inside_a_region_holds_up_every_read() {
    let cluster = TestCluster::start_with(3, |options| {
        (options.regions, options.wan.inside_rtt_ms) = (Some(1), 10);
    });
    let mut client = cluster.client("us-east-0");
    for key in 0..10 {
        let began = Instant::now();
        call(&mut client, &format!("GET {key}"));
        assert!(began.elapsed() >= Duration::from_millis(10));
    }
}
