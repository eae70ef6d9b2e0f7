//! The tools go by the cluster as it is, whatever their file, their user's settings and the shards that are down.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use client::Login;
use cluster::Config;
use lab::local::key_in_shard;
use node::redis_client::{self, Credentials};
use resp::Reply;

use super::ledger::strand_all;
use super::{history, json_lines, patient_client, waybill};
use crate::common::{TestCluster, WAYBILL, call, eventually, text};

/// The cluster's present file, as a host has it that reaches no HTTP port.
fn file_without_http(cluster: &TestCluster) -> PathBuf {
    let (path, text) = (cluster.dir().join("old.toml"), fs::read_to_string(cluster.config_path()));
    let lines = text.as_ref().unwrap().lines().filter(|it| !it.starts_with("http = "));
    let lines = Vec::from_iter(lines).join("\n");
    assert!(!lines.contains("http ="));
    fs::write(&path, lines).unwrap();
    path
}

fn with_file(file: &Path, words: &str) -> (i32, String) {
    let mut command = Command::new(WAYBILL);
    let done = command.args(words.split(' ')).arg("--config").arg(file).output().unwrap();
    let printed = String::from_utf8([done.stdout, done.stderr].concat()).unwrap();
    println!("$ waybill {words}\n{printed}");
    (done.status.code().unwrap(), printed)
}

#[test]
fn an_old_file_and_the_client_ports_are_enough_to_find_an_added_shard() {
    let cluster = TestCluster::start(1);
    let old = file_without_http(&cluster);
    assert_eq!(waybill(&cluster, "local resize --shards 2").code, 0);
    let mut client = patient_client(&cluster, "eu-0");
    let keys = Vec::from_iter((0..32).map(|it| format!("jobs{it}")));
    for key in &keys {
        call(&mut client, &format!("rpush {key} job-of-{key}"));
        call(&mut client, &format!("lpop {key}"));
    }
    assert_eq!(history(&cluster, "--find job").len(), keys.len());
    let lost = "lost --from jobs* --into queue --grace 0s";
    // The new file has only been copied to the hosts, so no node tells of it.
    for (words, code) in [("history --find job", 3), (lost, 3), ("unclaimed", 1)] {
        eventually(words, || {
            let printed = with_file(&old, words);
            assert_eq!(printed.0, code);
            printed.1.contains("the cluster file lacks").then_some(())
        });
    }

    let (edit, text) = (cluster.dir().join("edit.toml"), fs::read_to_string(cluster.config_path()));
    fs::write(&edit, format!("cache.keys = ['page:*']\n{}", text.unwrap())).unwrap();
    assert_eq!(with_file(&edit, "apply").0, 0);
    let found = eventually("an answer", || {
        Some(with_file(&old, "history --json --find job")).filter(|it| it.0 == 0)
    });
    assert_eq!(json_lines(&found.1).len(), keys.len());
    let verdict = eventually("a verdict", || Some(with_file(&old, lost)).filter(|it| it.0 != 3));
    assert!(verdict.1.contains("32 lost"));
}

#[test]
fn a_drain_from_an_old_file_frees_the_seat_that_its_machine_holds_now() {
    let cluster = TestCluster::start_with(2, |it| it.spares = Some(1));
    let old = file_without_http(&cluster);
    for name in ["eu-0", "eu-1"] {
        assert_eq!(waybill(&cluster, &format!("drain {name}")).code, 0);
        let is_free = || cluster.log(name).contains("deleted the data of its former seat");
        eventually("a free spare", || is_free().then_some(()));
    }
    let (code, printed) = with_file(&old, "drain eu-0");
    assert!(code == 0 && printed.contains("eu-1 holds seat eu-1"));
}

#[test]
fn a_tool_gets_no_hold_and_no_stale_reads_whatever_its_users_settings() {
    const PASSWORD: &str = "a-long-enough-secret";
    let hash = node::hash_password(PASSWORD.as_bytes()).unwrap();
    let users = [
        "name = 'root', role = 'admin'",
        "name = 'stale', role = 'admin', stale_reads = true",
        "name = 'held', role = 'read-only', hold = '10m'",
    ];
    let users = users.map(|it| format!("{{ {it}, password_hash = '{hash}' }}")).join(", ");
    let cluster = TestCluster::start_with(1, |options| {
        options.settings = format!("user = [{users}]");
        let (user, password) = (Some("root".into()), Some(PASSWORD.into()));
        options.login = Login { user, password, ..Login::default() };
    });
    let config = Config::load(&cluster.config_path()).unwrap();
    let connect = |user: &str| {
        let credentials =
            Credentials { login: Some((user.into(), PASSWORD.into())), ..Default::default() };
        redis_client::connect(&config, config.node_id("eu-0").unwrap(), &credentials).unwrap()
    };
    let mut probe = connect("root");
    cluster.cut("eu", None).unwrap();
    eventually("eu to notice", || probe.call(&["get", "key"]).unwrap().is_error().then_some(()));
    for user in ["stale", "held"] {
        let reply = connect(user).call(&["get", "key"]).unwrap();
        assert!(matches!(&reply, Reply::Error(it) if it.starts_with("TRYAGAIN")), "{reply:?}");
    }
}

#[test]
fn under_a_hold_the_tools_act_on_the_shards_that_are_up_and_name_the_other() {
    let cluster = TestCluster::start_with(3, |it| it.settings = "clients.hold = '10m'".into());
    let [moved, stranded] = [1, 2].map(|shard| key_in_shard("jobs", shard, 3));
    let mut client = cluster.client("eu-1");
    call(&mut client, &format!("rpush {stranded} job"));
    strand_all(&cluster, &mut client, &stranded, &["job"]);
    for _ in 0..100 {
        let noise = (0..2000).map(|_| format!("{:016x}", rand::random::<u64>()));
        call(&mut client, &format!("rpush {moved} {}", String::from_iter(noise)));
    }
    let slot = cluster::slot_of(moved.as_bytes());
    assert_eq!(call(&mut client, &format!("wb.move start 1 0 {slot} pace 1000")), Reply::OK);
    let is_copying = |client: &mut _| {
        let Reply::Array(status) = call(client, "wb.move status 1") else { panic!() };
        status.iter().any(|it| text(it) == "copying")
    };
    eventually("the move", || is_copying(&mut client).then_some(()));
    cluster.kill("us-east-0,us-west-0,eu-0,ap-0").unwrap();

    let run = |words: &str| {
        let printed = waybill(&cluster, words);
        assert_eq!(printed.code, 1);
        printed.errors.contains("shard 0").then_some(printed.output)
    };
    eventually("the move to end", || {
        run("rebalance --cancel").filter(|_| !is_copying(&mut client))
    });
    eventually("the listing", || run("unclaimed").filter(|it| it.contains(&stranded)));
    eventually("the requeue", || {
        run("unclaimed --requeue --state in-doubt")?;
        (call(&mut client, &format!("llen {stranded}")) == Reply::Integer(1)).then_some(())
    });
    for words in ["unclaimed", "unclaimed --requeue --state in-doubt", "rebalance"] {
        let printed = waybill(&cluster, words);
        assert!(printed.code == 1 && !printed.output.contains("is unclaimed"), "{words}");
    }
}
