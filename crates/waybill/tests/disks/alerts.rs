//! The example alerts, as Prometheus evaluates them on the metrics of real outages.

use std::fs;
use std::process::Command;

use super::regrouping::*;
use super::rig::*;
use crate::common::watching::{await_status, get};
use crate::common::{TestCluster, eventually};

const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml");

/// The series of the nodes that run, as `(name and labels, value)`.
fn scrape(cluster: &TestCluster) -> Vec<(String, String)> {
    let running = cluster.nodes().unwrap().into_iter().filter(|it| it.pid.is_some());
    let text = String::from_iter(running.map(|node| get(cluster, &node.name, "/metrics").1));
    let series = text.lines().filter(|it| !it.starts_with('#') && !it.contains("_bucket{"));
    series.filter_map(|it| it.rsplit_once(' ')).map(|(a, b)| (a.into(), b.into())).collect()
}

/// Whether a critical alert that fits `pattern` fires, once these series have stood for a minute.
fn fires(series: &[(String, String)], pattern: &str) -> bool {
    let input = series.iter().map(
        |(series, value)| serde_json::json!({ "series": series, "values": format!("{value}+0x6") }),
    );
    let firing =
        format!("ALERTS{{severity='critical',alertstate='firing',alertname=~'{pattern}'}}");
    // It expects no sample, and shows the one that it gets.
    let check = serde_json::json!({ "expr": format!("group({firing})"), "eval_time": "1m" });
    let test = serde_json::json!({
        "rule_files": [RULES],
        "evaluation_interval": "10s",
        "tests": [{ "interval": "10s", "input_series": Vec::from_iter(input), "promql_expr_test": [check] }],
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, test.to_string()).unwrap();
    let output = Command::new("promtool").args(["test", "rules"]).arg(file.path()).output();
    let output = output.expect("this test needs promtool; scripts/test installs it");
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success() || said.contains("got: {} 1E+00"), "{said}");
    !output.status.success()
}

#[test]
fn every_outage_raises_a_critical_alert_and_one_dead_node_does_not() {
    let cluster = start(2, "");
    let await_alert = |name| eventually(name, || fires(&scrape(&cluster), name).then_some(()));
    let await_calm = || eventually("calm", || (!fires(&scrape(&cluster), ".*")).then_some(()));
    let folders = nodes_of(1).map(|node| cluster.data_dir(&node).join("shard-1"));
    let mut admin = patient(&cluster, "eu-0");
    assert_one_owner_each(&mut admin, 2);
    cluster.kill("ap-1").unwrap();
    await_calm();
    // Made up, since two owners take a cut as well as an operator's mistakes.
    eventually("two owners", || {
        let mut series = scrape(&cluster);
        series.push((series.iter().find_map(as_third_shard)?, "1".into()));
        fires(&series, "WaybillSlotsHaveTwoOwners").then_some(())
    });

    // A dead shard.
    nodes_of(1)[..3].iter().for_each(|node| cluster.kill(node).unwrap());
    await_alert("WaybillSlotsNotServed");
    await_alert("WaybillShardTakesNoWrites");
    folders.iter().for_each(|it| copy_folder(it, &it.with_extension("old")));

    // A slot that its owner has forgotten.
    start_shard(&cluster, 1);
    complete_move(&mut admin, 0, 1, "0");
    await_calm();
    kill_shard(&cluster, 1);
    folders.iter().for_each(|it| copy_folder(&it.with_extension("old"), it));
    start_shard(&cluster, 1);
    await_status(&cluster, 2, &["2 of 2 shards writable", "has forgotten slots 0"]);
    await_alert("WaybillSlotsNotServed");

    // No node at all, and then a shard that waits for another.
    cluster.kill("all").unwrap();
    await_alert("WaybillClusterDown");
    start_shard(&cluster, 0);
    await_status(&cluster, 2, &["0 of 2 shards writable", "has not heard from shard 1"]);
    await_alert("WaybillShardTakesNoWrites");
}

fn as_third_shard((series, _): &(String, String)) -> Option<String> {
    let is_it = series.starts_with("waybill_settled_slots{") && series.contains("shard=\"0\"");
    is_it.then(|| series.replace("shard=\"0\"", "shard=\"2\""))
}
