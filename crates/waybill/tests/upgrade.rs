//! A rolling upgrade between two real programs. `scripts/upgrade-test` builds the newer one, which
//! has one more command: `WB.NEXT` adds one to a counter.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use crate::common::{TestCluster, WAYBILL, call, eventually, text};
use resp::Reply;
use tempfile::TempDir;

const REGIONS: [&str; 4] = ["us-east", "us-west", "eu", "ap"];

/// Replaces the program as a package manager would. Running nodes keep the one that they have.
fn install(program: impl AsRef<Path>, place: &Path) {
    let draft = place.with_extension("new");
    fs::copy(program, &draft).unwrap();
    fs::rename(draft, place).unwrap();
}

/// Returns once the operations guide would let the next node be stopped.
fn restart(cluster: &TestCluster, region: &str) {
    cluster.stop(region).unwrap();
    cluster.start(region).unwrap();
    for next in REGIONS {
        let mut status = Command::new(WAYBILL);
        status.args(["status", "--can-stop", &format!("{next}-0"), "--config"]);
        status.arg(cluster.config_path());
        eventually("a node to rejoin", || status.output().unwrap().status.success().then_some(()));
    }
    cluster.wait_ready("all").unwrap();
}

fn is_error(reply: &Reply, part: &str) -> bool {
    matches!(reply, Reply::Error(error) if error.contains(part))
}

#[test]
#[ignore = "needs the program that scripts/upgrade-test builds"]
fn a_new_command_waits_for_the_last_node_and_no_job_is_lost() {
    let next = env::var("WAYBILL_NEXT").unwrap();
    let folder = TempDir::new().unwrap();
    let program = folder.path().join("waybill");
    install(WAYBILL, &program);
    let cluster = TestCluster::start_with(1, |it| it.node_program = Some(program.clone()));
    let ask = |region, command: &str| call(&mut cluster.client(region), command);
    let from_script = "eval return(redis.call('wb.next',KEYS[1])) 1 n";

    install(&next, &program);
    for (done, region) in REGIONS[..3].iter().enumerate() {
        restart(&cluster, region);
        assert!(is_error(&ask(region, "wb.next n"), "until every node"));
        assert!(is_error(&ask(region, from_script), "cannot run Waybill's own commands"));
        assert!(is_error(&ask("ap", "wb.next n"), "unknown command"));
        for producer in REGIONS {
            ask(producer, &format!("rpush jobs {producer}-{done}"));
        }
    }

    // Until the last node has been upgraded, any node can go back.
    install(WAYBILL, &program);
    restart(&cluster, "eu");
    install(&next, &program);
    restart(&cluster, "ap");
    assert!(is_error(&ask("ap", "wb.next n"), "until every node"));
    restart(&cluster, "eu");

    let is_known = |reply: &Reply| !is_error(reply, "until every node");
    let first = eventually("the new command", || Some(ask("eu", "wb.next n")).filter(is_known));
    assert_eq!(first, Reply::Integer(1));
    assert_eq!(ask("ap", from_script), Reply::Integer(2));
    for done in 0..3 {
        for region in REGIONS {
            assert_eq!(text(&ask(region, "lpop jobs")), format!("{region}-{done}"));
        }
    }
    cluster.assert_replicas_agree();

    // After that the old program stops, and leaves its data for the new one.
    install(WAYBILL, &program);
    cluster.stop("us-west").unwrap();
    _ = cluster.start("us-west");
    let has_stopped = || cluster.log("us-west-0").contains("upgraded past this release");
    eventually("the old program to stop", || has_stopped().then_some(()));
    install(&next, &program);
    restart(&cluster, "us-west");
    assert_eq!(ask("us-west", "wb.next n"), Reply::Integer(3));
}
