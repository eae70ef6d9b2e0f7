//! Shards that come back with a state from before a move, and the commands that mend what is left.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use lab::Client;
use resp::Reply;

use super::regrouping::*;
use super::rig::*;
use crate::common::{TestCluster, WAYBILL, call, eventually};

/// `{b}` is in shard 0 at first, and `{a}` in shard 1.
const SLOT_OF_B: &str = "3300";
const SLOT_OF_A: &str = "15495";

fn tool(cluster: &TestCluster, words: &str) -> Command {
    let mut command = Command::new(WAYBILL);
    command.args(words.split(' ')).arg("--config").arg(cluster.config_path());
    command
}

fn await_finding(cluster: &TestCluster, words: &str) {
    eventually(words, || {
        let screen = tool(cluster, "status").output().unwrap().stdout;
        String::from_utf8_lossy(&screen).contains(words).then_some(())
    });
}

fn await_readiness(cluster: &TestCluster, node: &str, words: &str) {
    let config = cluster::Config::load(&cluster.config_path()).unwrap();
    let address = config.nodes[config.node_id(node).unwrap()].http.as_ref().unwrap().to_string();
    eventually(words, || {
        let (mut socket, mut answer) = (TcpStream::connect(&address).ok()?, String::new());
        socket.write_all(b"GET /ready HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n").ok()?;
        socket.read_to_string(&mut answer).ok()?;
        answer.contains(words).then_some(())
    });
}

fn reload(cluster: &TestCluster, node: &str, outcome: &str) {
    let before = cluster.log(node).matches(outcome).count();
    let pid = cluster.nodes().unwrap().into_iter().find(|it| it.name == node).unwrap().pid;
    assert!(
        Command::new("kill").arg("-HUP").arg(pid.unwrap().to_string()).status().unwrap().success()
    );
    eventually(outcome, || (cluster.log(node).matches(outcome).count() > before).then_some(()));
}

fn await_reply(client: &mut Client, command: &str, wanted: i64) {
    assert_eq!(call(client, command), Reply::Integer(wanted), "{command}");
}

fn assert_unavailable(client: &mut Client, command: &str) {
    let reply = client.call(&Vec::from_iter(command.split(' '))).unwrap();
    assert!(matches!(&reply, Reply::Error(error) if error.starts_with("TRYAGAIN")), "{reply:?}");
}

#[test]
fn the_tools_and_once_go_on_without_a_shard_that_is_down() {
    let cluster = start(3, "");
    let [dead, jobs] = [0, 2].map(|shard| lab::local::key_in_shard("key", shard, 3));
    let mut client = patient(&cluster, "eu-1");
    await_reply(&mut client, &format!("WB.ONCE {dead} RPUSH {jobs} 1"), 1);
    kill_shard(&cluster, 0);
    let repeat = ["WB.ONCE", &dead, "RPUSH", &jobs, "1"];
    let mut impatient = cluster.client("eu-1");
    let reply = eventually("a reply", || impatient.call(&repeat).ok().filter(|it| !it.is_error()));
    assert_eq!(reply, Reply::Integer(1));
    is_refused(tool(&cluster, "unclaimed"), "shard 0 did not answer");

    let backup = cluster.dir().join("backup");
    let back_up = tool(&cluster, &format!("backup --name eu-1 --to {}", backup.display()));
    is_refused(back_up, "lacks shard 0,");

    let (lone, from) = (Lone::new(), format!("--from {}", backup.display()));
    is_refused(lone.waybill("restore", &from), "--accept-loss");
    succeeds(lone.waybill("restore", &format!("{from} --accept-loss")));
    let (_process, mut client) = lone.run();
    await_reply(&mut client, &format!("LLEN {jobs}"), 1);
}

#[test]
fn shards_are_drained_restored_and_started_while_another_is_down() {
    let cluster = start(4, "");
    let [drained, restored] = [3, 2].map(|shard| lab::local::key_in_shard("key", shard, 4));
    let mut client = patient(&cluster, "eu-1");
    await_reply(&mut client, &format!("RPUSH {restored} 1 2"), 2);
    let backup = back_up(&cluster, "backup");
    await_reply(&mut client, &format!("DEL {restored}"), 1);
    await_reply(&mut client, &format!("RPUSH {drained} 1"), 1);
    [0, 2].into_iter().for_each(|shard| kill_shard(&cluster, shard));
    restore_shard(&cluster, 2, &backup, "--shard 2");
    start_shard(&cluster, 2);
    await_reply(&mut client, &format!("RPUSH {restored} 3"), 3);

    is_refused(tool(&cluster, "rebalance --drain 0"), "shard 0 is down");
    succeeds(tool(&cluster, "rebalance --drain 3"));
    assert_eq!(status(&mut client, 3, "owns"), "");

    is_refused(tool(&cluster, "excuse --shard 1 --accept-risk"), "shard 1 is serving");
    (2..4).for_each(|shard| kill_shard(&cluster, shard));
    is_refused(restore(&cluster, "eu-2", &backup, "--shard 2"), "cannot tell which slots");
    kill_shard(&cluster, 1);
    (1..4).for_each(|shard| start_shard(&cluster, shard));
    await_finding(&cluster, "has not heard from shard 0");
    is_refused(tool(&cluster, "excuse --shard 0"), "--accept-risk");
    succeeds(tool(&cluster, "excuse --shard 0 --accept-risk"));
    await_reply(&mut patient(&cluster, "eu-1"), &format!("RPUSH {drained} 2"), 2);
}

#[test]
fn an_undone_restore_leaves_each_slot_one_owner_or_says_which_have_none() {
    let cluster = start(2, "");
    let mut admin = patient(&cluster, "eu-1");
    call(&mut admin, "RPUSH {b}jobs 1 2");
    call(&mut admin, "RPUSH {a}jobs 1 2");
    let backup = back_up(&cluster, "backup");
    call(&mut admin, "RPUSH {f}later 1");
    kill_shard(&cluster, 0);
    let undo = |node: &str| waybill("undo-restore", &cluster.config_path(), node, "--shard 0");
    is_refused(waybill("undo-restore", &cluster.config_path(), "eu-0", ""), "no restore");
    restore_shard(&cluster, 0, &backup, "--shard 0");
    start_shard(&cluster, 0);
    await_reply(&mut admin, "LLEN {f}later", 0);
    begin_move(&mut admin, &format!("1 0 {SLOT_OF_A}"));
    complete_move(&mut admin, 0, 1, SLOT_OF_B);
    await_idle(&mut admin, 1);
    call(&mut admin, "LPOP {b}jobs");

    kill_shard(&cluster, 0);
    nodes_of(0).iter().for_each(|node| assert!(succeeds(undo(node)).contains("undone-1")));
    start_shard(&cluster, 0);
    let mut client = cluster.client("eu-0");
    await_reply(&mut client, "LLEN {f}later", 1);
    await_reply(&mut client, "LLEN {b}jobs", 1);
    assert_unavailable(&mut client, "RPUSH {a}jobs 3");
    await_finding(&cluster, &format!("has forgotten slots {SLOT_OF_A}"));
    await_finding(&cluster, "Keys of lost slots are kept");
    is_refused(tool(&cluster, "unclaimed"), &format!("owns slots {SLOT_OF_A}"));

    let file = cluster.dir().join("lost.rdb");
    let export = format!("export --name eu-0 --set-aside 0 --to {}", file.display());
    assert!(succeeds(tool(&cluster, &export)).contains("Wrote 1 keys"));
    assert!(fs::read(&file).unwrap().windows(7).any(|it| it == b"{b}jobs"));
    assert_eq!(call(&mut admin, "WB.MOVE DISCARD 0"), Reply::OK);

    is_refused(tool(&cluster, "adopt --shard 1 --accept-loss"), "has forgotten no slots");
    is_refused(tool(&cluster, "adopt --shard 0"), "--accept-loss");
    succeeds(tool(&cluster, "adopt --shard 0 --accept-loss"));
    await_reply(&mut client, "LLEN {a}jobs", 0);
    assert_one_owner_each(&mut admin, 2);
    await_finding(&cluster, "HEALTHY");
}

#[test]
fn the_time_of_an_undone_restore_is_a_gap_in_the_history_also_on_a_rebuilt_replica() {
    let cluster = start(2, "");
    let mut client = patient(&cluster, "eu-1");
    let backup = back_up(&cluster, "backup");
    call(&mut client, "RPUSH {b}queue early");
    call(&mut client, "LPOP {b}queue");
    kill_shard(&cluster, 0);
    restore_shard(&cluster, 0, &backup, "--shard 0");
    start_shard(&cluster, 0);
    call(&mut client, "RPUSH {a}schedule job");
    call(&mut client, "LPOP {a}schedule");
    await_reply(&mut client, "RPUSH {b}queue job", 1);
    call(&mut client, "LPOP {b}queue");
    undo_restore(&cluster, &[0]);
    await_reply(&mut client, "RPUSH {b}queue late", 1);

    let expect_gap = |node: &str| {
        let lost = "lost --from {a}schedule --into {b}queue --grace 0s";
        for (words, doubt) in [("history --find early", "has a gap"), (lost, "cannot tell what")] {
            eventually(doubt, || {
                let done = tool(&cluster, &format!("{words} --node {node}")).output().unwrap();
                let printed = String::from_utf8([done.stdout, done.stderr].concat()).unwrap();
                assert_eq!(done.status.code(), Some(3), "{printed}");
                (printed.contains(doubt) && (words == lost || printed.contains("lpop")))
                    .then_some(())
            });
        }
    };
    expect_gap("eu-0");
    cluster.kill("eu-0").unwrap();
    cluster.wipe("eu-0").unwrap();
    start_again(&cluster, "eu-0");
    await_open_lane(&cluster, "eu-0");
    expect_gap("eu-0");
}

#[test]
fn an_export_of_keys_that_are_set_aside_has_their_jobs_in_doubt() {
    let cluster = start(2, "");
    let mut admin = patient(&cluster, "eu-1");
    let backup = back_up(&cluster, "backup");
    call(&mut admin, "RPUSH {b}jobs stranded-job");
    let mut worker = cluster.patient_socket("eu-0");
    worker.write_all(b"LPOP {b}jobs\r\n").unwrap();
    worker.peek(&mut [0]).unwrap();
    drop(worker);
    let is_listed = |reply| reply != Reply::Array(Vec::new());
    eventually("its entry", || is_listed(call(&mut admin, "WB.UNCLAIMED {b}jobs")).then_some(()));
    call(&mut admin, "RPUSH {b}jobs waiting-job");
    kill_shard(&cluster, 0);
    restore_shard(&cluster, 0, &backup, "--shard 0");
    start_shard(&cluster, 0);
    await_reply(&mut admin, "LLEN {b}jobs", 0);
    complete_move(&mut admin, 0, 1, SLOT_OF_B);
    undo_restore(&cluster, &[0]);
    await_finding(&cluster, "Keys of lost slots are kept");

    let file = cluster.dir().join("lost.rdb");
    let export = format!("export --name eu-0 --set-aside 0 --to {}", file.display());
    assert!(succeeds(tool(&cluster, &export)).contains("Saved 1 unclaimed jobs"));
    let saved = String::from_utf8_lossy(&fs::read(&file).unwrap()).into_owned();
    assert!(saved.contains("waiting-job") && saved.contains(r#""item":"stranded-job""#));
}

/// Stops the shards, undoes their last restore on every node, and starts them.
fn undo_restore(cluster: &TestCluster, shards: &[usize]) {
    let named = Vec::from_iter(shards.iter().map(usize::to_string)).join(",");
    shards.iter().for_each(|&shard| kill_shard(cluster, shard));
    for node in shards.iter().flat_map(|&shard| nodes_of(shard)) {
        succeeds(waybill(
            "undo-restore",
            &cluster.config_path(),
            &node,
            &format!("--shard {named}"),
        ));
    }
    shards.iter().for_each(|&shard| start_shard(cluster, shard));
}

fn assert_jobs(client: &mut Client, jobs: &[&'static str]) {
    let jobs = Reply::Array(jobs.iter().copied().map(Reply::bulk).collect());
    assert_eq!(call(client, "LRANGE {b}jobs 0 -1"), jobs);
}

#[test]
fn an_undone_restore_of_both_sides_of_a_move_strands_no_queue() {
    let cluster = start(3, "");
    let mut admin = patient(&cluster, "eu-2");
    call(&mut admin, "RPUSH {b}jobs old");
    let backup = back_up(&cluster, "backup");
    complete_move(&mut admin, 0, 1, SLOT_OF_B);
    call(&mut admin, "RPUSH {b}jobs new");

    (0..2).for_each(|shard| kill_shard(&cluster, shard));
    (0..2).for_each(|shard| restore_shard(&cluster, shard, &backup, "--shard 0,1"));
    (0..2).for_each(|shard| start_shard(&cluster, shard));
    assert_jobs(&mut admin, &["old"]);
    undo_restore(&cluster, &[0, 1]);
    assert_jobs(&mut admin, &["old", "new"]);
}

#[test]
fn a_restore_leaves_a_forgotten_slot_to_the_shard_whose_later_disks_have_it() {
    let cluster = start(2, "");
    call(&mut patient(&cluster, "eu-0"), "RPUSH {b}jobs popped");
    let backup = back_up(&cluster, "backup");
    let restore = |shard| {
        kill_shard(&cluster, shard);
        restore_shard(&cluster, shard, &backup, &format!("--shard {shard}"));
        start_shard(&cluster, shard);
        let probe = lab::local::key_in_shard("probe", shard, 2);
        await_reply(&mut patient(&cluster, "eu-0"), &format!("LLEN {probe}"), 0);
    };
    restore(1);
    let mut admin = patient(&cluster, "eu-0");
    complete_move(&mut admin, 0, 1, SLOT_OF_B);
    call(&mut admin, "LPOP {b}jobs");
    call(&mut admin, "RPUSH {b}jobs pushed");
    undo_restore(&cluster, &[1]);
    await_finding(&cluster, &format!("has forgotten slots {SLOT_OF_B}"));
    restore(0);
    assert_unavailable(&mut cluster.client("eu-0"), "LPOP {b}jobs");

    kill_shard(&cluster, 1);
    for node in nodes_of(1) {
        succeeds(waybill("undo-restore", &cluster.config_path(), &node, "--to shard-1.undone-1"));
    }
    start_shard(&cluster, 1);
    assert_jobs(&mut patient(&cluster, "eu-0"), &["pushed"]);
}

#[test]
fn adopting_a_slot_after_an_undo_brings_back_no_popped_job() {
    let cluster = start(2, "");
    let mut admin = patient(&cluster, "eu-1");
    call(&mut admin, "RPUSH {b}jobs 1 2");
    let backup = back_up(&cluster, "backup");
    kill_shard(&cluster, 0);
    restore_shard(&cluster, 0, &backup, "--shard 0");
    start_shard(&cluster, 0);
    assert_jobs(&mut admin, &["1", "2"]);
    complete_move(&mut admin, 0, 1, SLOT_OF_B);
    call(&mut admin, "LPOP {b}jobs 2");
    complete_move(&mut admin, 1, 0, SLOT_OF_B);
    undo_restore(&cluster, &[0]);
    await_finding(&cluster, &format!("has forgotten slots {SLOT_OF_B}"));

    is_refused(tool(&cluster, "adopt --shard 0 --accept-loss"), "set aside");
    assert_unavailable(&mut cluster.client("eu-1"), "LPOP {b}jobs");
    assert_eq!(call(&mut admin, "WB.MOVE DISCARD 0"), Reply::OK);
    succeeds(tool(&cluster, "adopt --shard 0 --accept-loss"));
    assert_jobs(&mut admin, &[]);
}

#[test]
fn a_restore_of_too_few_stopped_shards_takes_no_slot_from_the_others() {
    let cluster = start(2, "");
    let mut admin = patient(&cluster, "eu-1");
    call(&mut admin, "RPUSH {b}jobs 1 2");
    call(&mut admin, "RPUSH {a}jobs 1 2");
    let backup = back_up(&cluster, "backup");
    begin_move(&mut admin, &format!("1 0 {SLOT_OF_A}"));
    complete_move(&mut admin, 0, 1, SLOT_OF_B);
    await_idle(&mut admin, 1);
    call(&mut admin, "LPOP {b}jobs");

    (0..2).for_each(|shard| kill_shard(&cluster, shard));
    restore_shard(&cluster, 0, &backup, "");
    start_shard(&cluster, 0);
    await_finding(&cluster, "has not heard from shard 1");
    assert_unavailable(&mut cluster.client("eu-0"), "LPOP {b}jobs");
    start_shard(&cluster, 1);
    await_reply(&mut cluster.client("eu-0"), "LLEN {b}jobs", 1);

    // The slot that it has forgotten comes back with a restore that asks the other shard.
    await_finding(&cluster, &format!("has forgotten slots {SLOT_OF_A}"));
    kill_shard(&cluster, 0);
    restore_shard(&cluster, 0, &backup, "--shard 0");
    start_shard(&cluster, 0);
    await_reply(&mut cluster.client("eu-1"), "LLEN {a}jobs", 2);

    // A shard can be started without the other on the operator's word.
    (0..2).for_each(|shard| kill_shard(&cluster, shard));
    let trust = |words| succeeds(waybill("trust-disk", &cluster.config_path(), "eu-1", words));
    trust("--accept-risk --without-shard 0");
    start_shard(&cluster, 1);
    await_reply(&mut cluster.client("ap-1"), "LLEN {b}jobs", 1);

    // That word holds for one start, and trusting a disk excuses no shard by itself.
    for is_trusted in [false, true] {
        kill_shard(&cluster, 1);
        is_trusted.then(|| trust("--accept-risk"));
        start_shard(&cluster, 1);
        await_finding(&cluster, "has not heard from shard 0");
    }
    start_shard(&cluster, 0);
    await_reply(&mut cluster.client("ap-1"), "LLEN {b}jobs", 1);
}

#[test]
fn a_shard_that_is_restored_with_an_old_file_yields_to_the_added_shard_that_it_hears() {
    let cluster = TestCluster::start_with(1, |options| options.tls = true);
    call(&mut patient(&cluster, "eu-0"), "RPUSH {a}jobs 1 2");
    let (backup, path) = (back_up(&cluster, "backup"), cluster.config_path());
    let old_file = fs::read(&path).unwrap();
    let mut resize = Command::new(WAYBILL);
    resize.args(["local", "resize", "--shards", "2", "--dir"]).arg(cluster.dir());
    succeeds(resize);
    let mut client = patient(&cluster, "eu-1");
    if !status(&mut client, 1, "owns").parse::<cluster::SlotSet>().unwrap().contains(15495) {
        complete_move(&mut client, 0, 1, SLOT_OF_A);
    }
    call(&mut client, "LPOP {a}jobs");

    let latest_file = fs::read(&path).unwrap();
    kill_shard(&cluster, 0);
    nodes_of(0).iter().for_each(|node| cluster.wipe(node).unwrap());
    fs::write(&path, old_file).unwrap();
    restore_shard(&cluster, 0, &backup, "");
    start_shard(&cluster, 0);
    await_finding(&cluster, "has not heard from shard 1");
    assert_unavailable(&mut cluster.client("eu-0"), "LPOP {a}jobs");

    kill_shard(&cluster, 0);
    fs::write(&path, latest_file).unwrap();
    start_shard(&cluster, 0);
    await_reply(&mut patient(&cluster, "eu-0"), "LLEN {a}jobs", 1);
}

#[test]
fn a_shard_is_added_and_removed_before_it_starts_and_one_that_is_not_closed_stays() {
    let cluster = start(2, "");
    let mut admin = patient(&cluster, "eu-0");
    call(&mut admin, "RPUSH {a}jobs 1 2");
    let reload_all = || {
        [0, 1]
            .map(nodes_of)
            .as_flattened()
            .iter()
            .for_each(|it| reload(&cluster, it, "reloaded addresses"))
    };

    let hosts = "--region us-east=127.0.0.20 --region us-west=127.0.0.21 --region eu=127.0.0.22";
    succeeds(tool(&cluster, &format!("add-shards {hosts}")));
    reload_all();
    assert_eq!(call(&mut cluster.client("ap-1"), "DBSIZE"), Reply::Integer(1));
    assert_eq!(call(&mut admin, "PUBLISH news hello"), Reply::Integer(0));
    back_up(&cluster, "backup");
    succeeds(tool(&cluster, "remove-shards 2"));
    reload_all();

    // A file that is edited by hand is refused on a reload. A node that starts with it can go back.
    let good = fs::read_to_string(cluster.config_path()).unwrap();
    let bad = good.replace("revision = 3", "revision = 4").replace("shards = [1]", "shards = []");
    let bad = bad.replace("removed_shards = [2]", "removed_shards = [1, 2]");
    fs::write(cluster.config_path(), &bad).unwrap();
    reload(&cluster, "eu-0", "has not been drained and closed");
    await_finding(&cluster, "The cluster file lacks 1 shard");
    for (file, is_served) in [(bad, false), (good, true)] {
        cluster.kill("eu-0").unwrap();
        fs::write(cluster.config_path(), file).unwrap();
        start_again(&cluster, "eu-0");
        let mut client = cluster.client("eu-0");
        await_reply(&mut client, "LLEN {b}jobs", 0);
        await_readiness(&cluster, "eu-0", if is_served { "200" } else { "lacks a shard" });
        match is_served {
            true => await_reply(&mut client, "LLEN {a}jobs", 2),
            false => assert_unavailable(&mut client, "LLEN {a}jobs"),
        }
    }
}

#[test]
fn a_removed_node_that_still_runs_serves_on_through_restarts_of_the_others() {
    let cluster = start(2, "");
    let mut client = patient(&cluster, "eu-1");
    call(&mut client, "RPUSH {a}jobs 1 2");
    succeeds(tool(&cluster, "rebalance --drain 1"));
    succeeds(tool(&cluster, "remove-shards 1"));
    kill_shard(&cluster, 0);
    start_shard(&cluster, 0);
    await_reply(&mut client, "RPUSH {a}jobs 3", 3);
}

#[test]
fn one_shard_is_restored_though_another_must_stop_with_its_nodes() {
    let cluster = start(1, "");
    let hosts = lab::local::REGIONS.map(|region| format!("--region {region}={region}-0"));
    succeeds(tool(&cluster, &format!("add-shards {}", hosts.join(" "))));
    nodes_of(0).iter().for_each(|node| reload(&cluster, node, "reloaded addresses"));
    let mut admin = patient(&cluster, "eu-0");
    let push_both = |client: &mut Client| {
        ["a", "b"].map(|tag| call(client, &format!("RPUSH {{{tag}}}jobs job")))
    };
    push_both(&mut admin);
    let backup = back_up(&cluster, "backup");
    complete_move(&mut admin, 0, 1, SLOT_OF_A);
    push_both(&mut admin);
    // Each node's disk then has the whole move.
    nodes_of(0).iter().for_each(|node| await_idle(&mut patient(&cluster, node), 1));

    nodes_of(0).iter().for_each(|node| cluster.stop(node).unwrap());
    restore_shard(&cluster, 0, &backup, "--shard 0");
    start_shard(&cluster, 0);
    assert_eq!(push_both(&mut patient(&cluster, "ap-0")), [3, 2].map(Reply::Integer));
}
