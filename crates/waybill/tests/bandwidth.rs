//! Large values on slow links: each takes seconds to cross, which is longer than any deadline.

use std::time::Duration;

use crate::common::{TestCluster, call, eventually};
use cluster::ShardId;
use lab::Client;
use lab::local::{Impairment, REGIONS};
use resp::Reply;

const LINK_BYTES_PER_SECOND: u64 = 5_000_000;
const VALUE_BYTES: usize = 15_000_000;

fn slow_down(cluster: &TestCluster, regions: &[&str]) {
    for region in regions {
        let how =
            Impairment { bytes_per_second: Some(LINK_BYTES_PER_SECOND), ..Impairment::default() };
        cluster.slow(region, None, how).unwrap();
    }
}

/// No two stretches of it are alike, so pieces that were put together wrongly would show.
fn large_value(bytes: usize) -> String {
    (0..bytes / 10).map(|index| format!("{index:09},")).collect()
}

/// A client that waits for its writes for as long as they take.
fn patient_client(cluster: &TestCluster, region: &str) -> Client {
    let mut client = cluster.client(region);
    client.set_timeout(Duration::from_secs(90)).unwrap();
    call(&mut client, "WB.HOLD 80000");
    client
}

fn assert_reads(cluster: &TestCluster, region: &str, command: &str, value: &str) {
    let mut client = patient_client(cluster, region);
    assert_eq!(call(&mut client, "SET written 1"), Reply::OK);
    assert!(call(&mut client, command) == Reply::bulk(value), "{region} differs");
}

fn await_open_lane(cluster: &TestCluster, node: &str, starts: usize) {
    eventually("the node to open its lane", || {
        cluster.log(node).split("listening").nth(starts)?.contains("opened").then_some(())
    });
}

/// No majority can hold the write until it has crossed a slow link, and a cut interrupts that.
#[test]
fn a_large_write_succeeds_over_slow_links_through_a_cut() {
    let (cluster, value) = (TestCluster::start(1), large_value(VALUE_BYTES));
    let mut client = patient_client(&cluster, "us-east");
    slow_down(&cluster, &["eu", "ap"]);
    std::thread::scope(|scope| {
        let write =
            scope.spawn(|| client.call(&["RPUSH", "big", &value, &value, &value, &value]).unwrap());
        eventually("the write to reach us-west", || {
            let files = std::fs::read_dir(cluster.data_dir("us-west-0").join("shard-0")).ok()?;
            let bytes: u64 = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum();
            (bytes > 4 * VALUE_BYTES as u64).then_some(())
        });
        for region in ["eu", "ap"] {
            let drops = || cluster.log(&format!("{region}-0")).matches("link down").count();
            let before = drops();
            cluster.cut(region, None).unwrap();
            eventually("the links to drop", || (drops() > before).then_some(()));
        }
        let slow =
            |region| format!("slow {region} --rate {LINK_BYTES_PER_SECOND}").parse().unwrap();
        cluster.heal_except(&["eu", "ap"].map(slow)).unwrap();
        assert_eq!(write.join().unwrap(), Reply::Integer(4));
    });
    for region in REGIONS {
        assert_reads(&cluster, region, "LINDEX big 1", &value);
    }
}

#[test]
fn a_replica_that_missed_a_large_write_fetches_it_over_slow_links() {
    let (cluster, value) = (TestCluster::start(1), large_value(VALUE_BYTES));
    cluster.kill("ap").unwrap();
    let reply =
        patient_client(&cluster, "us-east").call(&["RPUSH", "big", &value, &value, &value, &value]);
    assert_eq!(reply.unwrap(), Reply::Integer(4));
    slow_down(&cluster, &["ap"]);
    cluster.start("ap").unwrap();
    await_open_lane(&cluster, "ap-0", 2);
    // From here on, no write commits without ap.
    cluster.kill("eu").unwrap();
    assert_reads(&cluster, "ap", "LINDEX big 1", &value);
}

/// At this rate the one value takes 12 s, and a transfer link is dropped after 10 s of silence.
#[test]
fn a_paced_transfer_of_one_large_value_ends() {
    let settings = "storage.transfer_rate = '128 KiB'\ntuning.retain_for_peers = '128 KiB'";
    let cluster = TestCluster::start_with(1, |options| options.settings = settings.into());
    let value = large_value(1_600_000);
    let reply = patient_client(&cluster, "us-east").call(&["SET", "big", &value]);
    assert_eq!(reply.unwrap(), Reply::OK);
    REGIONS.iter().for_each(|region| assert_reads(&cluster, region, "GET big", &value));
    cluster.kill("ap").unwrap();
    cluster.wipe("ap").unwrap();
    cluster.start("ap").unwrap();
    await_open_lane(&cluster, "ap-0", 2);
    assert!(cluster.log("ap-0").contains("installed a peer's state"));
    assert_reads(&cluster, "ap", "GET big", &value);
}

/// us-west has acknowledged the write, and cannot apply it while it crawls to eu and ap. The write
/// fills its log, so it takes a checkpoint and cuts the log.
#[test]
fn a_checkpoint_keeps_a_write_that_is_held_but_not_yet_applied() {
    let settings = "storage.log_size = '2 MiB'";
    let cluster = TestCluster::start_with(1, |options| options.settings = settings.into());
    let (mut client, value) = (patient_client(&cluster, "us-east"), large_value(1_500_000));
    let crawl = Impairment { bytes_per_second: Some(50_000), ..Impairment::default() };
    ["eu", "ap"].into_iter().for_each(|region| cluster.slow(region, None, crawl).unwrap());
    std::thread::scope(|scope| {
        let write = scope.spawn(|| client.call(&["SET", "big", &value]).unwrap());
        let manifest = cluster.data_dir("us-west-0").join("shard-0/manifest");
        eventually("a checkpoint that restates the write", || {
            (std::fs::metadata(&manifest).ok()?.len() > value.len() as u64).then_some(())
        });
        cluster.heal().unwrap();
        assert_eq!(write.join().unwrap(), Reply::OK);
    });
}

/// The reply takes 6 s to reach the gateway, which drops a link that is silent for 3 s. The shard
/// would then send the same reply again on the next link, ahead of every later one.
#[test]
fn a_large_reply_crosses_a_slow_detour() {
    let (cluster, value) = (TestCluster::start(2), large_value(6_000_000));
    let in_shard_0 =
        |key: &String| cluster::shard_of(cluster::slot_of(key.as_bytes()), 2) == ShardId(0);
    let key = (0..).map(|number| format!("jobs:{number}")).find(in_shard_0).unwrap();
    let reply = patient_client(&cluster, "us-east").call(&["RPUSH", &key, &value]);
    assert_eq!(reply.unwrap(), Reply::Integer(1));
    cluster.kill("ap-0").unwrap();
    let how = Impairment { bytes_per_second: Some(1_000_000), ..Impairment::default() };
    cluster.slow("ap", None, how).unwrap();
    let mut client = patient_client(&cluster, "ap-1");
    assert!(call(&mut client, &format!("LPOP {key}")) == Reply::bulk(&value), "the job is lost");
    assert_eq!(call(&mut client, &format!("RPUSH {key} next")), Reply::Integer(1));
}
