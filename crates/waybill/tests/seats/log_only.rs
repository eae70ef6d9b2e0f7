//! A node in a fifth region that keeps only the log of every shard.

use std::net::TcpStream;

use super::*;
use crate::common::watching::{await_status, get, metric};
use crate::disks::rig::{self, SMALL, assert_has, fill};

const FIFTH: &str = "us-central-0";

fn start() -> TestCluster {
    TestCluster::start_with(2, |it| (it.log_only, it.settings) = (true, SMALL.into()))
}

fn await_votes(cluster: &TestCluster) {
    eventually("its port", || TcpStream::connect(cluster.http_addr(FIFTH).unwrap()).ok());
    eventually("its votes", || {
        let metrics = get(cluster, FIFTH, "/metrics").1;
        let votes = metrics.lines().filter(|it| it.starts_with("waybill_log_only_voting{"));
        (votes.filter(|it| it.ends_with(" 1.0")).count() == 2).then_some(())
    });
}

/// The volumes of shard 0.
fn volumes(cluster: &TestCluster) -> usize {
    rig::files(&cluster.data_dir(FIFTH), "volume").len()
}

#[test]
fn two_regions_may_fail_and_then_the_other_two() {
    let cluster = start();
    fill(&cluster, "eu", 0..4000);
    await_status(&cluster, 0, &["writes go on with 2 regions down"]);
    let counted = || metric(&get(&cluster, FIFTH, "/metrics").1, "log_only_volumes", "shard=\"0\"");
    eventually("no volume", || (counted() == 0.0).then_some(()));

    ["eu", "ap"].iter().for_each(|it| cluster.pause(it).unwrap());
    fill(&cluster, "us-east", 4000..12_000);
    assert!(volumes(&cluster) > 1 && counted() > 1.0);
    assert_eq!(waybill(&cluster, &format!("status --can-stop {FIFTH}")).0, 1);

    cluster.kill("us-east,us-west").unwrap();
    ["eu", "ap"].iter().for_each(|it| cluster.resume(it).unwrap());
    fill(&cluster, "ap", 12_000..12_100);
    assert_has(&mut cluster.client("eu"), 0..12_100);

    cluster.start("all").unwrap();
    fill(&cluster, "us-west", 12_100..12_200);
    eventually("the volumes to go", || (volumes(&cluster) == 0).then_some(()));
    assert_has(&mut cluster.client("us-east"), 0..12_200);
    cluster.assert_replicas_agree();
}

#[test]
fn it_takes_part_in_the_restore_of_one_shard_whose_nodes_have_another() {
    let cluster = TestCluster::start_with(2, |it| {
        (it.log_only, it.shards_per_node) = (true, 2.try_into().ok())
    });
    let queues = [0, 1].map(|shard| lab::local::key_in_shard("jobs", shard, 2));
    let push = |job| {
        for queue in &queues {
            call(&mut cluster.patient("eu-0"), &format!("RPUSH {queue} {job}"));
        }
    };
    push("saved");
    succeeds(&cluster, "backup --name eu-0 --to whole");
    push("later");
    cluster.kill("all").unwrap();
    for name in super::planning::HOLDERS.into_iter().chain([FIFTH]) {
        succeeds(&cluster, &format!("restore --name {name} --from whole --shard 0 --replace"));
    }
    cluster.start("all").unwrap();
    let length = |queue: &String| super::planning::await_reply(&cluster, "eu-0", &["LLEN", queue]);
    assert_eq!(queues.each_ref().map(length), [1, 2].map(Reply::Integer));
    await_votes(&cluster);
}

#[test]
fn it_stores_no_keys_and_comes_back_from_an_empty_disk() {
    let cluster = start();
    fill(&cluster, "eu", 0..10_000);
    cluster.kill(FIFTH).unwrap();
    let stored = rig::contents(&cluster.data_dir(FIFTH));
    assert!(!stored.values().any(|it| it.windows(10).any(|word| word == b"000000400,")));

    cluster.wipe(FIFTH).unwrap();
    fill(&cluster, "eu", 10_000..12_000);
    rig::start_again(&cluster, FIFTH);
    await_votes(&cluster);
    cluster.kill("eu,ap").unwrap();
    fill(&cluster, "us-east", 12_000..12_100);
}

#[test]
fn a_running_cluster_gains_one_and_restarts_with_it_under_a_queue() {
    let cluster = super::start(2, 0, SMALL);
    fill(&cluster, "eu", 0..3000);
    Queue::under(&cluster, "us-east-0", 1, |queue| {
        cluster.add_log_only(WAYBILL.as_ref()).unwrap();
        await_votes(&cluster);
        succeeds(&cluster, "restart");
        assert!(cluster.log(FIFTH).contains("as an operator asks"));
        await_health(&cluster);
        cluster.kill("ap,eu-1").unwrap();
        queue.goes_on();
    });
}

#[test]
fn a_backup_is_taken_with_two_regions_down_and_restored_to_all_five() {
    let cluster = start();
    fill(&cluster, "eu", 0..1000);
    cluster.kill("eu,ap").unwrap();
    fill(&cluster, "us-east", 1000..1100);
    succeeds(&cluster, &format!("backup --name {FIFTH} --to saved"));
    fill(&cluster, "us-east", 1100..1200);

    cluster.kill("all").unwrap();
    for node in cluster.voters().unwrap() {
        succeeds(&cluster, &format!("restore --name {} --from saved --replace", node.name));
    }
    cluster.start("all").unwrap();
    cluster.wait_ready("all").unwrap();
    await_votes(&cluster);
    cluster.kill("us-east,us-west").unwrap();
    fill(&cluster, "eu", 2000..2100);
    let mut client = cluster.client("ap");
    assert_has(&mut client, 0..1100);
    assert_eq!(call(&mut client, "EXISTS key:1150"), Reply::Integer(0));
}
