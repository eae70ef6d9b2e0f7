//! `commit = "nearest"` on real processes: turning it on and off, and the rows of its table of faults.

use std::fs;
use std::process::Command;

use resp::Reply;
use rustix::process::{Signal, kill_process};

use crate::common::watching::{get, metric, status};
use crate::common::{TestCluster, WAYBILL, call, eventually, text};

const NODES: [&str; 4] = ["us-east-0", "us-west-0", "eu-0", "ap-0"];

fn start() -> TestCluster {
    TestCluster::start_with(1, |options| options.settings = "tuning.commit = 'nearest'".into())
}

fn await_partners(cluster: &TestCluster, nodes: &[&str], partners: usize) {
    let has_them = |node: &&str| {
        let (code, metrics) = get(cluster, node, "/metrics");
        code == 200
            && metrics.contains("\nwaybill_lane_partners{")
            && metric(&metrics, "lane_partners", "") == partners as f64
    };
    eventually(&format!("{partners} partners"), || nodes.iter().all(has_them).then_some(()));
}

/// Counts through `node`, which also shows that every earlier count was kept.
fn write(cluster: &TestCluster, node: &str, expected: i64) {
    assert_eq!(call(&mut cluster.client(node), "INCR n"), Reply::Integer(expected));
}

/// Fails these nodes at once, with no last words, and starts all but eu. Repeats that until a start is tied
/// to eu, since on a busy machine no partner may be named at that instant.
fn tie_a_start_to_eu(cluster: &TestCluster, failed: &[&str]) -> String {
    write(cluster, "eu", 1);
    eventually("a start that is tied to eu", || {
        await_partners(cluster, &NODES, 3);
        let pids = Vec::from_iter(failed.iter().map(|node| cluster.pid(node)));
        pids.into_iter().for_each(|pid| kill_process(pid, Signal::STOP).unwrap());
        failed.iter().for_each(|node| cluster.kill(node).unwrap());
        failed.iter().filter(|&&it| it != "eu-0").for_each(|node| cluster.start(node).unwrap());
        let screen = eventually("a wait or a write", || {
            let screen = status(cluster, &[]).1;
            let reply = cluster.client("us-east").call(&["SET", "probe", "1"]).unwrap();
            let waits = screen.contains("waits for eu-0");
            assert!(!waits || reply.is_error(), "{reply:?}\n{screen}");
            (waits || !reply.is_error()).then(|| waits.then_some(screen))
        });
        screen.or_else(|| cluster.start("eu").map(|()| None).unwrap())
    })
}

#[test]
fn a_reload_turns_it_on_and_off() {
    let cluster = TestCluster::start(1);
    let file = fs::read_to_string(cluster.config_path()).unwrap();
    for (round, (rule, partners)) in (1..).zip([("nearest", 3), ("majority", 0)]) {
        let changed = format!("tuning.commit = '{rule}'\n{file}");
        fs::write(cluster.config_path(), changed).unwrap();
        NODES.iter().for_each(|node| kill_process(cluster.pid(node), Signal::HUP).unwrap());
        await_partners(&cluster, &NODES, partners);
        write(&cluster, "ap", round);
        assert!(!status(&cluster, &[]).1.contains("tuning.commit"));
    }
}

#[test]
fn a_node_restarts_while_a_region_is_down_even_with_an_empty_disk() {
    let cluster = start();
    await_partners(&cluster, &NODES, 3);
    write(&cluster, "eu", 1);
    cluster.kill("eu").unwrap();
    let is_sealed = || {
        let log = cluster.log("us-east-0");
        log.rfind("eu-0's lane is sealed") > log.rfind("eu-0 has a lane again")
    };
    eventually("eu's seal", || is_sealed().then_some(()));
    for (round, wipes) in [(2, false), (3, true)] {
        await_partners(&cluster, &NODES[..2], 2);
        // This follows the change of partners in its lane, and takes that to a peer's disk.
        call(&mut cluster.client("us-west"), "SET probe 1");
        cluster.kill("us-west").unwrap();
        if wipes {
            cluster.wipe("us-west").unwrap();
        }
        cluster.start("us-west").unwrap();
        if wipes {
            let waits = || cluster.log("us-west-0").contains("awaits_peer");
            eventually("the empty disk to ask for eu", || waits().then_some(()));
            crate::common::excuse(&cluster, "eu");
        }
        // Until it has started, two of four are down, and a write may rightly get `UNKNOWN`.
        cluster.wait_ready("us-west").unwrap();
        write(&cluster, "us-west", round);
    }
}

#[test]
fn of_two_that_fail_at_once_one_waits_for_the_other() {
    let cluster = start();
    let screen = tie_a_start_to_eu(&cluster, &["eu-0", "us-west-0"]);
    assert!(screen.contains("us-west-0") && screen.contains("trust-disk"), "{screen}");
    eventually("its log", || cluster.log("us-west-0").contains("awaits_partner").then_some(()));
    cluster.start("eu").unwrap();
    write(&cluster, "us-west", 2);
}

#[test]
fn a_trusted_disk_ends_that_wait() {
    let cluster = start();
    tie_a_start_to_eu(&cluster, &["eu-0", "us-west-0"]);
    cluster.kill("us-west").unwrap();
    let mut trust = Command::new(WAYBILL);
    trust.args(["trust-disk", "--name", "us-west-0", "--accept-risk", "--config"]);
    assert!(trust.arg(cluster.config_path()).status().unwrap().success());
    cluster.start("us-west").unwrap();
    write(&cluster, "us-west", 2);
}

#[test]
fn after_all_fail_at_once_three_wait_for_the_fourth_whose_disk_may_be_empty() {
    let cluster = start();
    tie_a_start_to_eu(&cluster, &NODES);
    cluster.wipe("eu").unwrap();
    cluster.start("eu").unwrap();
    write(&cluster, "us-east", 2);
    assert_eq!(text(&call(&mut cluster.client("eu"), "GET n")), "2");
}
