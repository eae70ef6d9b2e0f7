//! A whole restore is undone although the cluster file has gained or lost a shard.

use lab::local::{REGIONS, key_in_shard};

use super::applying::Operator;
use super::planning::{HOLDERS, await_reply};
use super::*;

/// Restores every node of a stopped cluster, and runs it. Returns the ids by which that is undone.
fn restore_in_place(cluster: &TestCluster) -> [String; 4] {
    let ids = HOLDERS.map(|name| {
        let printed = succeeds(cluster, &format!("restore --name {name} --from whole --replace"));
        printed.split_once("with --id ").unwrap().1[..8].to_owned()
    });
    cluster.start("all").unwrap();
    await_health(cluster);
    ids
}

fn hosts_add_a_shard(cluster: &TestCluster) {
    let regions = REGIONS.map(|it| format!("--region {it}={it}-0")).join(" ");
    succeeds(cluster, &format!("add-shards {regions}"));
}

#[test]
fn an_undo_takes_away_a_shard_that_only_the_restore_had_filled() {
    let cluster = start(1, 0, "");
    let queues = [0, 1].map(|shard| key_in_shard("jobs", shard, 2));
    let push = |job| {
        queues
            .iter()
            .for_each(|it| _ = call(&mut cluster.patient("eu-0"), &format!("RPUSH {it} {job}")))
    };
    push("saved");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    push("later");
    cluster.kill("all").unwrap();
    hosts_add_a_shard(&cluster);
    let ids = restore_in_place(&cluster);
    cluster.kill("all").unwrap();
    for (name, id) in HOLDERS.iter().zip(ids) {
        succeeds(&cluster, &format!("undo-restore --name {name} --id {id}"));
    }
    cluster.start("all").unwrap();
    for queue in &queues {
        assert_eq!(await_reply(&cluster, "eu-0", &["LLEN", queue]), Reply::Integer(2));
    }
    await_health(&cluster);
    succeeds(&cluster, "rebalance --drain 0");
    assert_eq!(await_reply(&cluster, "eu-0", &["LLEN", &queues[1]]), Reply::Integer(2));
}

#[test]
fn an_undo_is_refused_once_half_of_the_seats_have_changed_hands_and_names_the_way_back() {
    let cluster = start(1, 1, NEVER);
    call(&mut cluster.patient("eu-0"), "RPUSH jobs saved");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    call(&mut cluster.patient("eu-0"), "RPUSH jobs later");
    await_reply(&cluster, "ap-0", &["LLEN", "jobs"]);
    cluster.kill("all").unwrap();
    let ids = restore_in_place(&cluster);
    for name in ["us-east-0", "us-west-0"] {
        await_health(&cluster);
        succeeds(&cluster, &format!("drain {name}"));
    }
    eventually("ap-0 to know of both", || {
        let known = node::news::last_in_force(&cluster.config_path(), "ap-0").ok()?.holders();
        (known.iter().count() == 2).then_some(())
    });
    cluster.kill("all").unwrap();
    let id = &ids[HOLDERS.iter().position(|it| *it == "ap-0").unwrap()];
    let (code, printed) = waybill(&cluster, &format!("undo-restore --name ap-0 --id {id}"));
    assert!(code == 1 && printed.contains("--to shard-0.replaced-1"), "{printed}");

    succeeds(&cluster, "undo-restore --name ap-0 --to shard-0.replaced-1");
    succeeds(&cluster, "recover --name ap-0 --shard 0 --to earlier");
    for name in ["us-east-spare-0", "us-west-spare-0", "eu-0", "ap-0"] {
        succeeds(&cluster, &format!("restore --name {name} --from earlier --replace"));
    }
    cluster.start("all").unwrap();
    assert_eq!(await_reply(&cluster, "eu-0", &["LLEN", "jobs"]), Reply::Integer(2));
}

#[test]
fn an_undo_is_refused_once_a_shard_of_that_time_has_been_removed() {
    let cluster = start(1, 0, "");
    let operator = Operator::named(&cluster, "own");
    let regions = REGIONS.map(|it| format!("--region {it}={it}-0")).join(" ");
    operator.runs(&format!("add-shards {regions}"), 0, "");
    operator.runs("apply", 0, "");
    await_health(&cluster);
    operator.runs("rebalance --drain 0", 0, "");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    cluster.kill("all").unwrap();
    let ids = restore_in_place(&cluster);
    for words in ["rebalance --drain 1", "remove-shards 1", "apply"] {
        operator.runs(words, 0, "");
    }
    cluster.kill("all").unwrap();
    let (code, printed) =
        waybill(&cluster, &format!("undo-restore --name {} --id {}", HOLDERS[0], ids[0]));
    assert!(code == 1 && printed.contains("had a shard 1, which its file now lacks"), "{printed}");
}

#[test]
fn an_undo_is_refused_until_a_shard_that_was_added_since_has_been_removed() {
    let (cluster, queue) = (start(1, 0, ""), key_in_shard("jobs", 1, 2));
    succeeds(&cluster, "backup --name ap-0 --to whole");
    call(&mut cluster.patient("eu-0"), &format!("RPUSH {queue} later"));
    cluster.kill("all").unwrap();
    let (ids, operator) = (restore_in_place(&cluster), Operator::named(&cluster, "own"));
    let regions = REGIONS.map(|it| format!("--region {it}={it}-0")).join(" ");
    operator.runs(&format!("add-shards {regions}"), 0, "");
    operator.runs("apply", 0, "");
    await_health(&cluster);
    operator.runs("rebalance", 0, "");
    cluster.kill("all").unwrap();
    let undos =
        [0, 1, 2, 3].map(|it| format!("undo-restore --name {} --id {}", HOLDERS[it], ids[it]));
    let (code, printed) = waybill(&cluster, &undos[0]);
    assert!(code == 1 && printed.contains("shard 1 has been added since"), "{printed}");

    cluster.start("all").unwrap();
    await_health(&cluster);
    for words in ["rebalance --drain 1", "remove-shards 1", "apply"] {
        operator.runs(words, 0, "");
    }
    cluster.kill("all").unwrap();
    undos.iter().for_each(|it| _ = succeeds(&cluster, it));
    cluster.start("all").unwrap();
    assert_eq!(await_reply(&cluster, "eu-0", &["LLEN", &queue]), Reply::Integer(1));
}
