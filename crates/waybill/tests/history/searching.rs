//! Where did a job go?

use std::process::Command;
use std::{fs, thread};

use lab::Login;
use resp::Reply;
use serde_json::json;

use super::{LOST, flood, history, job, jobs, json_lines, patient_client, take, waybill};
use crate::common::watching::await_status;
use crate::common::{TestCluster, WAYBILL, call, eventually, text};

#[test]
fn a_jobs_way_is_told_across_shards_and_databases() {
    let cluster = TestCluster::start(2);
    let (mut eu, mut ap) = (patient_client(&cluster, "eu"), patient_client(&cluster, "ap"));
    take(&mut eu, &jobs(0..3));
    call(&mut eu, &format!("rpush {{a}}queue {} {}", job(1), job(2)));
    call(&mut ap, "blmove {a}queue {a}busy left left 1");
    call(&mut ap, &format!("lrem {{a}}busy 1 {}", job(1)));
    for command in ["select 3", &format!("sadd done {}", job(1)), "spop done"] {
        call(&mut ap, command);
    }
    let fields = ["node", "request", "command", "db", "key", "moved_to"];
    let way = history(&cluster, "--find j00001").into_iter();
    assert_eq!(
        json!(Vec::from_iter(way.map(|record| fields.map(|name| record[name].clone())))),
        json!([
            ["eu-0", "script", "zremrangebyscore", 0, "schedule", null],
            ["ap-0", "command", "blmove", 0, "{a}queue", "{a}busy"],
            ["ap-0", "command", "lrem", 0, "{a}busy", null],
            ["ap-0", "command", "spop", 3, "done", null],
        ])
    );
    let counts = ["--from {a}*", "--key schedule", "--db 3", "--limit 4", "--since 1h", "--find x"];
    assert_eq!(counts.map(|options| history(&cluster, options).len()), [2, 3, 1, 4, 6, 0]);
    let table = waybill(&cluster, "history --find j00001").output;
    assert!(table.contains(&format!("{}  (moved to {{a}}busy)", job(1))));
    await_status(&cluster, 0, &["reaches back: to the beginning"]);

    ["us-east-1", "us-west-1", "eu-1", "ap-1"].iter().for_each(|node| cluster.kill(node).unwrap());
    for command in ["history", LOST] {
        let printed = waybill(&cluster, command);
        assert!(printed.code == 3 && printed.errors.contains("shard 1 did not answer"));
    }
    for junk in ["wb.history 0 x", "wb.history x x", "wb.history 9 \n\0"] {
        assert!(call(&mut eu, junk).is_error());
    }
}

#[test]
fn users_see_only_their_keys_and_together_put_an_item_back_once() {
    let user = |name: &str, rest: &str| {
        let hash = node::hash_password(b"a-long-enough-secret").unwrap();
        format!("{{ name = '{name}', password_hash = '{hash}', {rest} }}")
    };
    let users = [
        user("root", "role = 'admin'"),
        user("mail", "role = 'read-write', keys = ['mail:*'], databases = [0]"),
        user("viewer", "role = 'read-only'"),
    ];
    let cluster = TestCluster::start_with(1, |options| {
        options.settings = format!("user = [{}]", users.join(", "));
        options.login = Login {
            user: Some("root".into()),
            password: Some("a-long-enough-secret".into()),
            ..Login::default()
        };
    });
    let mut root = cluster.client("eu");
    for command in [
        "auth root a-long-enough-secret",
        "rpush mail:q a b",
        "rpush pay:q c",
        "rpop mail:q",
        "lpop pay:q",
    ] {
        call(&mut root, command);
    }
    let run = |user, words: &str| {
        waybill(&cluster, &format!("{words} --user {user} --password a-long-enough-secret"))
    };
    assert!(waybill(&cluster, "history").errors.contains("NOAUTH"));
    assert_eq!(history(&cluster, "--user viewer --password a-long-enough-secret").len(), 2);
    let [record] = &history(&cluster, "--user mail --password a-long-enough-secret")[..] else {
        panic!()
    };
    assert_eq!(record["item"], "b");
    for hidden in ["history --db 1", "lost --from mail:q --into *:q"] {
        assert!(run("mail", hidden).errors.contains("NOPERM"));
    }

    let put_back = format!("history --put-back {}", record["id"].as_str().unwrap());
    assert!(run("viewer", &put_back).errors.contains("NOPERM"));
    thread::scope(|scope| {
        for user in ["root", "mail"] {
            scope.spawn(|| assert_eq!(run(user, &put_back).code, 0));
        }
    });
    assert!(run("root", &put_back).output.starts_with("Put back: 0."));
    assert_eq!(
        call(&mut root, "lrange mail:q 0 -1"),
        Reply::Array(["a", "b"].map(Reply::bulk).into())
    );
}

#[test]
fn an_item_that_the_ledger_has_too_goes_back_once_by_either_way() {
    let cluster = TestCluster::start(1);
    let (mut scheduler, mut operator) = (cluster.client("eu"), patient_client(&cluster, "ap"));
    take(&mut scheduler, &jobs(0..2));
    cluster.kill("eu").unwrap();
    let listed = Reply::Array(vec![Reply::Array(vec![Reply::bulk("schedule"), Reply::Integer(2)])]);
    eventually("two entries", || (call(&mut operator, "wb.unclaimed") == listed).then_some(()));
    assert_eq!(call(&mut operator, "wb.requeue schedule 1"), Reply::Integer(1));
    let records = history(&cluster, "--from schedule");
    let ids = Vec::from_iter(records.iter().map(|it| it["id"].as_str().unwrap())).join(" ");
    assert!(
        waybill(&cluster, &format!("history --put-back {ids}")).output.starts_with("Put back: 1.")
    );
    assert_eq!(call(&mut operator, "wb.unclaimed"), Reply::Array(Vec::new()));
    assert_eq!(text(&call(&mut operator, &format!("zscore schedule {}", job(1)))), "7.5");
}

#[test]
fn floods_keep_within_the_bound_and_push_out_nothing_that_a_scheduler_took() {
    let cluster =
        TestCluster::start_with(1, |it| it.settings = "storage.history_size = '128 KiB'".into());
    let mut client = patient_client(&cluster, "eu");
    take(&mut client, &jobs(0..2));
    call(&mut client, &format!("rpush queue:a {}", job(0)));
    call(&mut client, "lpop queue:a");
    flood(&mut client, 128, &["lpop {schedule}events 999"]);
    flood(&mut client, 128, &["multi", "ltrim {schedule}events 999 -1", "exec"]);
    assert_eq!(history(&cluster, "--find Mail").len(), 2);
    await_status(&cluster, 0, &["reaches back", "s in shard 0"]);
    // One of the two was delivered, but the record of that is gone.
    let printed = waybill(&cluster, LOST);
    assert!(printed.code == 3 && printed.output.contains("cannot tell what became of 2 jobs"));
    cluster.kill("us-east").unwrap();
    let files = fs::read_dir(cluster.data_dir("us-east-0").join("history-0")).unwrap();
    let bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!((32 << 10..=128 << 10).contains(&bytes), "{bytes}");
}

#[test]
fn a_rebuilt_replica_gets_the_history_from_its_peers_and_keeps_it_through_a_kill() {
    let settings = "storage.log_size = '256 KiB'\ntuning.retain_for_peers = '16 KiB'";
    let cluster = TestCluster::start_with(1, |options| options.settings = settings.into());
    let mut client = patient_client(&cluster, "eu");
    take(&mut client, &jobs(0..5));
    flood(&mut client, 512, &["lpop {schedule}events 999"]);
    let whole = history(&cluster, "--node eu-0");
    assert_eq!(whole.len(), 5 + 512 * 32);
    cluster.kill("ap").unwrap();
    cluster.wipe("ap").unwrap();
    cluster.start("ap").unwrap();
    eventually("the gap to be filled", || {
        cluster.log("ap-0").contains("filled a gap").then_some(())
    });
    cluster.kill("all").unwrap();
    let folder = cluster.data_dir("ap-0").join("history-0");
    let output = Command::new(WAYBILL).arg("history").arg(folder).output().unwrap().stdout;
    assert!(json_lines(&String::from_utf8(output).unwrap()) == whole);

    for node in ["us-east-0", "us-west-0", "eu-0"] {
        fs::remove_dir_all(cluster.data_dir(node).join("history-0")).unwrap();
    }
    cluster.start("all").unwrap();
    assert!(history(&cluster, "--node eu-0") == whole);
}
