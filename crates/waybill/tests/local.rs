//! `waybill local`'s control of processes and links, shown mostly on plain `redis-server`s.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use crate::common::{TestCluster, WAYBILL, call, eventually};
use lab::local::{REGIONS, Server, free_ports};
use lab::{Client, read_nodes};
use resp::Reply;

#[test]
fn faults_reach_their_targets_and_nodes_json_follows() {
    let cluster = TestCluster::start_with(1, |options| options.server = Server::Redis);
    let fault = |words: &str| {
        let mut command = Command::new(WAYBILL);
        command.args(["local", "fault", "--dir"]).arg(cluster.dir()).args(words.split(' '));
        command.output().unwrap().status.success()
    };
    let pid_of_eu = || read_nodes(&cluster.nodes_path()).unwrap()[2].pid;

    let mut remote = cluster.client("eu");
    assert!(fault("cut eu us-east"));
    remote.set_timeout(Duration::from_millis(300)).unwrap();
    assert!(remote.call(&["INCR", "n"]).is_err());
    assert_eq!(call(&mut cluster.client("ap"), "INCR n"), Reply::Integer(1));
    assert!(fault("heal"));
    remote.set_timeout(Duration::from_secs(60)).unwrap();
    assert_eq!(remote.receive().unwrap(), Reply::Integer(2));

    let first = pid_of_eu();
    assert!(!fault("wipe eu"), "a running node's disk was wiped");
    assert!(!fault("kill mars"));
    assert!(fault("pause eu-0") && fault("kill eu") && fault("wipe eu"));
    assert_eq!(pid_of_eu(), None);
    assert!(fault("start eu"));
    assert!(pid_of_eu().is_some() && pid_of_eu() != first);
}

#[test]
fn an_attached_cluster_ends_when_its_owner_is_killed() {
    let folder = tempfile::tempdir().unwrap();
    let port = free_ports(1).unwrap();
    let mut command = Command::new(WAYBILL);
    command.args(["local", "up", "--redis", "--rtt", "0", "--port", &port.to_string(), "--dir"]);
    let mut owner = command.arg(folder.path()).stdout(Stdio::null()).spawn().unwrap();
    let is_listening = |port: u16| Client::connect(([127, 0, 0, 1], port).into()).is_ok();
    eventually("the primary to listen", || is_listening(port).then_some(()));

    owner.kill().unwrap();
    owner.wait().unwrap();
    eventually("the primary and the proxies to end", || {
        (port..port + 8).all(|port| !is_listening(port)).then_some(())
    });
}

#[test]
fn a_detached_cluster_has_every_lane_open_when_up_returns() {
    let folder = tempfile::tempdir().unwrap();
    let run = |words: &str| {
        let mut command = Command::new(WAYBILL);
        let output = command.args(words.split(' ')).arg("--dir").arg(folder.path()).output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    let [_, status, _] = ["local up --shards 2 --port 0 --detach", "status", "local down"].map(run);
    assert!(status.starts_with("HEALTHY"), "{status}");
}

/// The owner may be killed at any moment, and only what is on record is then ended.
#[test]
fn no_node_runs_before_its_id_is_on_record() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, path) = (folder.path(), std::env::var("PATH").unwrap());
    let script = format!(
        "#!/bin/sh\n\
         while read -r line; do case $line in *'\"pid\":'$$'}}'*) : >recorded; esac; done <../../nodes.json\n\
         PATH='{path}' exec redis-server \"$@\"\n"
    );
    fs::write(dir.join("redis-server"), script).unwrap();
    fs::set_permissions(dir.join("redis-server"), Permissions::from_mode(0o755)).unwrap();
    let local = |words: &str| {
        let mut command = Command::new(WAYBILL);
        command.arg("local").args(words.split(' ')).arg("--dir").arg(dir);
        command.env("PATH", format!("{}:{path}", dir.display())).output().unwrap().status.success()
    };
    let results = [local("up --redis --rtt 0 --port 0 --detach"), local("down")];
    assert_eq!(results, [true; 2]);
    for region in REGIONS {
        assert!(dir.join(format!("data/{region}-0/recorded")).exists(), "{region}");
    }
}
