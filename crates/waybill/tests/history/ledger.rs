//! What the subcommands make of the entries of workers that died with their replies unread.

use std::io::Write;
use std::process::Command;

use lab::Client;
use resp::Reply;

use super::{history, json_lines, patient_client, waybill};
use crate::common::relay::{config_through, relay};
use crate::common::{TestCluster, WAYBILL, call, eventually};

/// Has a worker pop `job` from each key, and die with all the replies unread. One that was never sent would go back by itself.
fn strand(cluster: &TestCluster, client: &mut Client, keys: &[String]) {
    let mut worker = cluster.patient_socket("eu");
    let pops: String = keys.iter().map(|key| format!("lpop {key}\r\n")).collect();
    worker.write_all(pops.as_bytes()).unwrap();
    let replies = "$3\r\njob\r\n".repeat(keys.len()).into_bytes();
    let mut unread = vec![0; replies.len()];
    eventually("the replies", || {
        (worker.peek(&mut unread).unwrap() == replies.len()).then_some(())
    });
    assert_eq!(unread, replies);
    drop(worker);
    eventually("the entries", || {
        let is_listed = |key| matches!(call(client, &format!("wb.unclaimed {key}")), Reply::Array(it) if !it.is_empty());
        keys.iter().all(is_listed).then_some(())
    });
}

/// The same for all the jobs of one list.
pub fn strand_all(cluster: &TestCluster, client: &mut Client, key: &str, jobs: &[&str]) {
    let mut worker = cluster.patient_socket("eu");
    worker.write_all(format!("lpop {key} {}\r\n", jobs.len()).as_bytes()).unwrap();
    worker.peek(&mut [0]).unwrap();
    drop(worker);
    eventually("the entries", || {
        let listed = call(client, &format!("wb.unclaimed {key}"));
        matches!(listed, Reply::Array(it) if it.len() == jobs.len()).then_some(())
    });
}

#[test]
fn a_job_whose_place_a_newer_value_has_stays_until_that_is_free() {
    let cluster = TestCluster::start(1);
    let mut client = patient_client(&cluster, "eu");
    call(&mut client, "set {t}next old");
    call(&mut client, "hset {t}orders a old b old");
    let mut worker = cluster.patient_socket("eu");
    let takes = "multi\r\ngetdel {t}next\r\nhgetall {t}orders\r\ndel {t}orders\r\nexec\r\n";
    worker.write_all(takes.as_bytes()).unwrap();
    let mut unread = [0; 256];
    eventually("the replies", || {
        let length = worker.peek(&mut unread).unwrap();
        unread[..length].ends_with(b":1\r\n").then_some(())
    });
    drop(worker);
    let listed =
        || json_lines(&waybill(&cluster, "unclaimed --state in-doubt --json").output).len();
    eventually("the entries", || (listed() == 3).then_some(()));
    call(&mut client, "set {t}next new");
    call(&mut client, "hset {t}orders a new");

    let (requeue, id) =
        ("unclaimed --requeue --state in-doubt", history(&cluster, "--from {t}next"));
    let put_back = format!("history --put-back {}", id[0]["id"].as_str().unwrap());
    for words in [requeue, &put_back] {
        eventually("a refusal", || {
            let printed = waybill(&cluster, words);
            assert_eq!(printed.code, 1);
            ((printed.output + &printed.errors).contains("a newer value") && listed() == 2)
                .then_some(())
        });
    }
    call(&mut client, "del {t}next");
    call(&mut client, "hdel {t}orders a");
    for words in [&put_back, requeue] {
        eventually(words, || (waybill(&cluster, words).code == 0).then_some(()));
    }
    for read in ["get {t}next", "hget {t}orders a", "hget {t}orders b"] {
        assert_eq!(call(&mut client, read), Reply::bulk("old"));
    }
    assert_eq!(listed(), 0);
}

#[test]
fn the_keys_past_a_shards_first_thousand_are_listed_and_requeued_too_or_that_is_a_failure() {
    let cluster = TestCluster::start(1);
    let mut client = patient_client(&cluster, "eu");
    let keys = Vec::from_iter((0..1001).map(|it| format!("driver:{it}")));
    keys.iter().for_each(|key| client.queue(&["rpush", key, "job"]));
    client.flush().unwrap();
    keys.iter().for_each(|_| assert_eq!(client.receive().unwrap(), Reply::Integer(1)));
    strand(&cluster, &mut client, &keys);
    let printed = waybill(&cluster, "unclaimed --json");
    assert_eq!((printed.code, json_lines(&printed.output).len()), (0, keys.len()));

    let is_search = |sent: &[u8], _: &_| sent.windows(10).any(|it| it == b"WB.HISTORY");
    let searchless = relay(vec![cluster.addr("us-east-0").unwrap()], is_search, |_| {});
    let config = config_through(&cluster, searchless);
    for words in ["unclaimed", "unclaimed --requeue --state in-doubt --through ap-0"] {
        let mut command = Command::new(WAYBILL);
        command.args(words.split(' ')).args(["--node", "us-east-0", "--config"]).arg(&config);
        let cut = command.output().unwrap();
        let errors = String::from_utf8_lossy(&cut.stderr);
        assert!(
            cut.status.code() == Some(1) && errors.contains("shard 0 did not answer"),
            "{errors}"
        );
    }

    let exists = format!("exists {}", keys.join(" "));
    for (node, requeued) in [("ap-0", 0), ("eu-0", 1001)] {
        let requeue = format!("unclaimed --requeue --state in-doubt --through {node}");
        eventually("a requeue", || (waybill(&cluster, &requeue).code == 0).then_some(()));
        assert_eq!(call(&mut client, &exists), Reply::Integer(requeued));
    }
}

#[test]
fn each_of_a_commits_equal_items_goes_back_once_by_the_ledger_or_the_history() {
    let cluster = TestCluster::start(1);
    let (mut client, mut worker) = (patient_client(&cluster, "eu"), patient_client(&cluster, "eu"));
    call(&mut client, "rpush docks busy free free free");
    // Only the two that it has read come to the ledger.
    for command in ["multi", "lrange docks -2 -1", "ltrim docks 0 0", "exec"] {
        worker.queue(&Vec::from_iter(command.split(' ')));
    }
    worker.flush().unwrap();
    let records = eventually("the removal", || {
        Some(history(&cluster, "--key docks")).filter(|it| it.len() == 3)
    });
    drop(worker);
    let entries = eventually("the entries", || {
        let entries = json_lines(&waybill(&cluster, "unclaimed docks --json").output);
        (entries.len() == 2).then_some(entries)
    });
    call(&mut client, &format!("wb.requeue docks {} back", entries[0]["id"]));
    for record in records.iter().rev().chain(&records) {
        let put_back = format!("history --put-back {}", record["id"].as_str().unwrap());
        eventually("a put-back", || (waybill(&cluster, &put_back).code == 0).then_some(()));
    }
    let all = Reply::Array(["busy", "free", "free", "free"].map(Reply::bulk).into());
    assert_eq!(call(&mut client, "lrange docks 0 -1"), all);
}
