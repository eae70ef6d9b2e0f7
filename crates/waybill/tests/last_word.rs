//! A node's watcher tells the peers when the node has died, and costs nothing else.

use std::fs;

use resp::Reply;
use rustix::process::{Pid, Signal, kill_process};

use crate::common::watching::get;
use crate::common::{TestCluster, call, eventually};

fn is_alive(pid: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status"));
    status.is_ok_and(|status| !status.contains("State:\tZ"))
}

/// The node's watcher, once it has been welcomed by all three peers. It has two handles on each such link.
fn linked_watcher(cluster: &TestCluster, node: &str) -> Pid {
    let parent = format!("\nPPid:\t{}\n", cluster.pid(node));
    eventually("a watcher with three links", || {
        fs::read_dir("/proc").unwrap().flatten().find_map(|process| {
            let status = fs::read_to_string(process.path().join("status")).ok()?;
            (status.starts_with("Name:\twaybill-watcher\n") && status.contains(&parent))
                .then_some(())?;
            let files = fs::read_dir(process.path().join("fd")).ok()?.flatten();
            let files = files.filter_map(|file| fs::read_link(file.path()).ok());
            (files.filter(|file| file.to_string_lossy().starts_with("socket:")).count() == 6)
                .then(|| Pid::from_raw(process.file_name().to_str()?.parse().ok()?))?
        })
    })
}

fn count(cluster: &TestCluster, node: &str, expected: i64) {
    assert_eq!(call(&mut cluster.client(node), "INCR n"), Reply::Integer(expected));
}

fn await_open_lane(cluster: &TestCluster, node: &str) {
    let is_open = |line: &str| line.starts_with("waybill_lane_open{") && line.ends_with(" 1.0");
    eventually("an open lane", || {
        get(cluster, node, "/metrics").1.lines().any(is_open).then_some(())
    });
}

/// Kills eu while no seal can pass, and starts it again. Returns whether us-east heard its last word,
/// since on a busy machine eu's lane may just have been closed anyway.
fn is_death_told(cluster: &TestCluster) -> bool {
    let words = || cluster.log("us-east-0").matches("eu-0's process has ended").count();
    ["us-east-0", "eu-0"].iter().for_each(|node| await_open_lane(cluster, node));
    let (watcher, before) = (linked_watcher(cluster, "eu-0"), words());
    ["us-west", "ap"].iter().for_each(|region| cluster.pause(region).unwrap());
    cluster.kill("eu").unwrap();
    eventually("the watcher to exit", || (!is_alive(watcher)).then_some(()));
    ["us-west", "ap"].iter().for_each(|region| cluster.resume(region).unwrap());
    cluster.start("eu").unwrap();
    await_open_lane(cluster, "eu-0");
    words() > before
}

#[test]
fn the_peers_hear_a_killed_nodes_last_word() {
    for tls in [false, true] {
        let cluster = TestCluster::start_with(1, |options| options.tls = tls);
        // The second time, the watcher has had to dial us-east anew.
        for _ in 0..2 {
            eventually("a last word", || is_death_told(&cluster).then_some(()));
            cluster.kill("us-east").unwrap();
            cluster.start("us-east").unwrap();
        }
    }
}

#[test]
fn a_watcher_outlives_a_supervisors_signals_but_not_its_node() {
    let cluster = TestCluster::start(1);
    let watcher = linked_watcher(&cluster, "eu-0");
    for signal in [Signal::HUP, Signal::INT, Signal::TERM] {
        kill_process(watcher, signal).unwrap();
    }
    count(&cluster, "eu", 1);
    assert_eq!(linked_watcher(&cluster, "eu-0"), watcher);
    cluster.stop("eu").unwrap();
    eventually("the watcher to exit", || (!is_alive(watcher)).then_some(()));
}

#[test]
fn a_dead_watcher_is_replaced_and_a_late_one_does_no_harm() {
    let cluster = TestCluster::start(1);
    kill_process(linked_watcher(&cluster, "eu-0"), Signal::KILL).unwrap();
    count(&cluster, "eu", 1);
    eventually("a warning", || cluster.log("eu-0").contains("watcher_ended").then_some(()));

    let late = linked_watcher(&cluster, "eu-0");
    kill_process(late, Signal::STOP).unwrap();
    cluster.kill("eu").unwrap();
    count(&cluster, "ap", 2);
    cluster.start("eu").unwrap();
    count(&cluster, "eu", 3);
    // The kernel may have woken it already, as it does in a process group that is orphaned.
    _ = kill_process(late, Signal::CONT);
    eventually("the watcher to exit", || (!is_alive(late)).then_some(()));
    count(&cluster, "eu", 4);
    count(&cluster, "ap", 5);
    cluster.assert_replicas_agree();
}
