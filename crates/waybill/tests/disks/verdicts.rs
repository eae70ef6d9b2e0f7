//! Transactions that a shard was in the middle of when its files were set aside, or recovered.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::thread;

use cluster::{ShardId, SlotSet};
use lab::Client;
use lab::local::{REGIONS, key_in_shard};
use node::backup::{Saved, Source};
use resp::Reply;

use super::regrouping::{back_up, patient, restore};
use super::rig::*;
use crate::common::{TestCluster, call, eventually};

const PAIRS: usize = 32;

/// The first is in shard 0, which decides, and the second in shard 1.
fn accounts(pair: usize) -> [String; 2] {
    [0, 1].map(|shard| key_in_shard(&format!("account-{pair}-"), shard, 2))
}

fn holders() -> [String; 4] {
    REGIONS.map(|it| format!("{it}-1"))
}

/// Returns the new balance of the second account, unless the transfer has failed.
fn transfer(client: &mut Client, pair: usize) -> Option<i64> {
    try_transfer(client, pair).unwrap()
}

fn try_transfer(client: &mut Client, pair: usize) -> std::io::Result<Option<i64>> {
    let [from, to] = accounts(pair);
    [&["MULTI"][..], &["DECR", &from], &["INCR", &to], &["EXEC"]]
        .iter()
        .for_each(|it| client.queue(it));
    (0..3).try_for_each(|_| client.receive().map(drop))?;
    Ok(match client.receive()? {
        Reply::Array(balances) => match balances[..] {
            [Reply::Integer(from), Reply::Integer(to)] => {
                assert_eq!(-from, to, "pair {pair} is torn");
                Some(to)
            }
            _ => panic!("{balances:?}"),
        },
        _ => None,
    })
}

/// Kills shard 1 amid transfers, until it is left with held keys. Returns the balances that were acknowledged, and what
/// `recover` says of eu-1.
fn kill_amid_transfers(cluster: &TestCluster) -> (Vec<i64>, String) {
    let balances = Vec::from_iter((0..PAIRS).map(|_| AtomicI64::new(0)));
    let mut round = 0;
    let said = eventually("held keys", || {
        round += 1;
        let (is_over, goal) = (&AtomicBool::new(false), balances[0].load(Relaxed) + 5);
        thread::scope(|scope| {
            for (pair, balance) in balances.iter().enumerate() {
                let mut client = cluster.client(&format!("{}-0", REGIONS[pair % 4]));
                scope.spawn(move || {
                    while !is_over.load(Relaxed) {
                        transfer(&mut client, pair).inspect(|&it| balance.store(it, Relaxed));
                    }
                });
            }
            eventually("transfers", || {
                balances.iter().all(|it| it.load(Relaxed) >= goal).then_some(())
            });
            cluster.kill(&holders().join(",")).unwrap();
            is_over.store(true, Relaxed);
        });
        let options = format!("--shard 1 --to {}/recovered-{round}", cluster.dir().display());
        let said = succeeds(waybill("recover", &cluster.config_path(), "eu-1", &options));
        let has_held_keys = said.contains("awaited another shard's verdict");
        has_held_keys.then_some(said).or_else(|| cluster.start("all").map(|()| None).unwrap())
    });
    (balances.iter().map(|it| it.load(Relaxed)).collect(), said)
}

/// Starts the restored shard, and stops it once the other has forgotten its decisions.
fn run_restored(cluster: &TestCluster) {
    start_restored(cluster);
    cluster.kill(&holders().join(",")).unwrap();
}

fn start_restored(cluster: &TestCluster) {
    start_again(cluster, "all");
    call(&mut patient(cluster, "eu-0"), &format!("GET {}", accounts(0)[1]));
    eventually("the decisions to be forgotten", || {
        _ = std::fs::remove_dir_all(cluster.dir().join("look"));
        let saved = Saved::open(&Source::Folder(back_up(cluster, "look"))).unwrap();
        let decider = saved.read(ShardId(0), SlotSet::EMPTY).unwrap();
        (decider.tables.holds.counts().decisions == 0).then_some(())
    });
}

#[test]
fn an_undone_restore_of_one_shard_tears_no_transaction() {
    assert_undo_tears_nothing(false, |cluster| cluster.start("all").unwrap());
}

/// It has its copy while the shard still waits for the other, and so could serve two commits before its peers.
#[test]
fn nor_does_it_if_the_nearest_replica_starts_with_an_empty_disk() {
    assert_undo_tears_nothing(true, |cluster| {
        let deciders = "eu-0,ap-0";
        let ready = || cluster.log("us-east-1").matches("lane is open").count();
        let before = ready();
        cluster.wipe("us-east-1").unwrap();
        cluster.pause(deciders).unwrap();
        cluster.start(&holders().join(",")).unwrap();
        eventually("its copy", || (ready() > before).then_some(()));
        cluster.resume(deciders).unwrap();
    });
}

/// The decider stops with the restored shard, and so cannot be asked during the restore.
#[test]
fn nor_does_it_if_the_two_shards_share_their_nodes() {
    let cluster = &TestCluster::start_with(2, |it| it.shards_per_node = 2.try_into().ok());
    let (saved, nodes) = (back_up(cluster, "saved"), REGIONS.map(|it| format!("{it}-0")));
    let balances = Vec::from_iter((0..PAIRS).map(|_| AtomicI64::new(0)));
    thread::scope(|scope| {
        for (pair, balance) in balances.iter().enumerate() {
            let mut client = cluster.client(&nodes[pair % 4]);
            scope.spawn(move || {
                while let Ok(new) = try_transfer(&mut client, pair) {
                    new.inspect(|&it| balance.store(it, Relaxed));
                }
            });
        }
        eventually("transfers", || balances.iter().all(|it| it.load(Relaxed) >= 5).then_some(()));
        cluster.kill("all").unwrap();
    });
    nodes.iter().for_each(|it| drop(succeeds(restore(cluster, it, &saved, "--shard 1"))));
    start_restored(cluster);
    let owes = |node: &String| cluster.data_dir(node).join("shard-0/owed-verdicts").exists();
    eventually("the verdicts", || (!nodes.iter().any(owes)).then_some(()));
    cluster.kill("all").unwrap();
    for node in &nodes {
        succeeds(waybill("undo-restore", &cluster.config_path(), node, "--shard 1"));
    }
    cluster.start("all").unwrap();
    let mut client = patient(cluster, "us-east-0");
    for (pair, before) in balances.iter().map(|it| it.load(Relaxed)).enumerate() {
        let balance = eventually("a transfer", || transfer(&mut client, pair));
        assert!(balance > before, "pair {pair} has {balance}, and had {before}");
    }
    cluster.assert_replicas_agree();
}

/// Only an undo `by_id` lets the shard start without all its disks.
fn assert_undo_tears_nothing(by_id: bool, start_shard: impl FnOnce(&TestCluster)) {
    let cluster = start(2, "");
    let saved = back_up(&cluster, "saved");
    let (acknowledged, _) = kill_amid_transfers(&cluster);
    let printed = holders().map(|it| succeeds(restore(&cluster, &it, &saved, "--shard 1")));
    run_restored(&cluster);
    for (node, printed) in holders().iter().zip(printed) {
        let id = &printed.split_once("with --id ").unwrap().1[..8];
        let options = if by_id { format!("--shard 1 --id {id}") } else { "--shard 1".into() };
        succeeds(waybill("undo-restore", &cluster.config_path(), node, &options));
    }
    // These wait for the shard, and so meet its keys at the first moment.
    thread::scope(|scope| {
        for (pair, &before) in acknowledged.iter().enumerate() {
            let mut client = patient(&cluster, "us-east-0");
            scope.spawn(move || {
                let balance = eventually("a transfer", || transfer(&mut client, pair));
                assert!(balance > before, "pair {pair} has {balance}, and had {before}");
            });
        }
        start_shard(&cluster);
    });
    cluster.assert_replicas_agree();
}

#[test]
fn an_undo_that_lacks_verdicts_names_the_keys_that_recover_does_and_fails() {
    let cluster = start(2, "");
    let saved = back_up(&cluster, "saved");
    let (_, recovered) = kill_amid_transfers(&cluster);
    holders().iter().for_each(|it| drop(succeeds(restore(&cluster, it, &saved, "--shard 1"))));
    run_restored(&cluster);
    // So it is after a restore by release 0.2.
    std::fs::remove_file(cluster.data_dir("eu-1").join("shard-1.replaced-1/verdicts")).unwrap();
    let undone =
        waybill("undo-restore", &cluster.config_path(), "eu-1", "--shard 1").output().unwrap();
    let keys = |said: &str| {
        Vec::from_iter(said.lines().filter(|it| it.contains("account-")).map(String::from))
    };
    assert_eq!(undone.status.code(), Some(1));
    assert_eq!(keys(&String::from_utf8(undone.stdout).unwrap()), keys(&recovered));
    assert!(
        !keys(&recovered).is_empty()
            && !cluster.data_dir("eu-1").join("shard-1.replaced-1").exists()
    );
}
