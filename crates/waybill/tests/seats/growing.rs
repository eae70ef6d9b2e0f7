//! Shards are added and removed while nodes are down, crash or have changed seats.

use std::fs;

use node::news::Relay;
use node::news::message::Ask;

use super::applying::Operator;
use super::*;

#[test]
fn a_restored_shard_that_has_not_run_cannot_be_removed() {
    let cluster = start(1, 0, "");
    crate::resizing::run(&cluster, "local resize --shards 2").unwrap();
    succeeds(&cluster, "backup --name eu-0 --to whole");
    cluster.kill("all").unwrap();
    for node in cluster.nodes().unwrap() {
        succeeds(&cluster, &format!("restore --name {} --from whole --replace", node.name));
    }
    cluster.start("us-east-0,us-west-0,eu-0,ap-0").unwrap();
    succeeds(&cluster, "excuse --shard 1 --accept-risk");
    let operator = Operator::named(&cluster, "own");
    operator.runs("remove-shards 1", 1, "too few replicas of shard 1 serve");
    let (code, printed) = waybill(&cluster, "backup --name eu-0 --to part");
    assert!(code == 1 && cluster.dir().join("part").exists(), "{printed}");
}

/// Adds a shard on the nodes with this number, in all regions but the last.
fn on_three_regions(number: usize) -> String {
    let regions = ["us-east", "us-west", "eu"].map(|it| format!("--region {it}={it}-{number}"));
    format!("add-shards {}", regions.join(" "))
}

#[test]
fn a_lone_node_does_not_wait_for_added_nodes_that_have_never_run() {
    let cluster = TestCluster::start_with(1, |options| options.regions = Some(1));
    let operator = Operator::named(&cluster, "own");
    let port = cluster.addr("us-east-0").unwrap().port();
    operator.runs(
        &format!("add-shards --region us-east=127.0.0.2,127.0.0.3 --port {port}"),
        0,
        "Wrote",
    );
    operator.runs("apply", 0, "Revision 2");
    assert_eq!(cluster.client("us-east-0").call(&["INCR", "counter"]).unwrap(), Reply::Integer(1));
    cluster.kill("all").unwrap();
    cluster.start("all").unwrap();
    succeeds(&cluster, "excuse --shard 1,2 --accept-risk");
    assert_eq!(call(&mut cluster.client("us-east-0"), "GET counter"), Reply::bulk("1"));
}

#[test]
fn a_shard_opens_although_most_of_its_nodes_were_away_as_it_was_added() {
    let cluster = start(2, 0, "");
    let operator = Operator::named(&cluster, "own");
    cluster.kill("us-east-1,us-west-1,eu-1").unwrap();
    operator.runs(&on_three_regions(1), 0, "shard 2");
    operator.runs("apply", 0, "No answer from");
    cluster.start("us-east-1,us-west-1,eu-1").unwrap();
    await_health(&cluster);
    operator.runs("rebalance --drain 1", 0, "");
}

#[test]
fn no_shard_is_added_to_a_node_that_is_stopping() {
    const TAKE: &str = "return redis.call('zpopmin', KEYS[1], 2)";
    let cluster = start(1, 0, "");
    let (operator, mut scheduler) = (Operator::named(&cluster, "own"), cluster.patient("eu-0"));
    operator.runs(&on_three_regions(0), 0, "shard 1");
    // The node stays for as long as this scheduler may be moving its jobs.
    call(&mut scheduler, "ZADD schedule 1 first 2 second");
    scheduler.call_ok(&["EVAL", TAKE, "1", "schedule"]).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.stop("eu-0").unwrap());
        let applying = scope.spawn(|| {
            await_line(&cluster, "eu-0", "leaving: waiting for clients");
            operator.runs("apply", 1, "a node that is stopping");
        });
        while !applying.is_finished() {
            call(&mut scheduler, "INCR progress");
        }
        drop(scheduler);
    });
    cluster.start("eu-0").unwrap();
    operator.runs("apply", 0, "Revision 2");
    await_health(&cluster);
}

#[test]
fn a_shard_opens_although_its_nodes_died_between_checking_the_file_and_taking_it_up() {
    let cluster = start(1, 0, "");
    let operator = Operator::named(&cluster, "own");
    call(&mut cluster.client("eu-0"), "SET key kept");
    operator.runs(&on_three_regions(0), 0, "shard 1");
    operator.runs("apply --dry-run", 0, "would take");
    cluster.kill("all").unwrap();
    fs::write(cluster.config_path(), operator.text()).unwrap();
    cluster.start("all").unwrap();
    await_health(&cluster);
    assert_eq!(call(&mut cluster.client("eu-0"), "GET key"), Reply::bulk("kept"));
}

#[test]
fn a_region_goes_with_its_spare_and_a_node_with_an_empty_disk_follows() {
    let cluster = start(1, 1, NEVER);
    let operator = Operator::named(&cluster, "own");
    call(&mut cluster.client("eu-0"), "SET key kept");
    operator.runs(&on_three_regions(0), 0, "shard 1");
    operator.runs("apply", 0, "Revision 2");
    await_health(&cluster);
    operator.runs("rebalance --drain 0", 0, "");
    operator.runs("remove-shards 0", 0, "That stops ap-0, ap-spare-0");
    operator.runs("apply", 0, "Revision 3");
    await_line(&cluster, "ap-spare-0", "no longer has this node");

    // It starts on its host's file, which has only the removed shard.
    cluster.kill("all").unwrap();
    cluster.wipe("eu-0").unwrap();
    cluster.start("eu-0").unwrap();
    eventually("its port", || cluster.connect("eu-0").ok());
    cluster.start("us-east,us-west,eu-spare-0").unwrap();
    await_health(&cluster);
    assert_eq!(call(&mut cluster.client("eu-0"), "GET key"), Reply::bulk("kept"));
}

/// A restore brings back a removed shard, which takes a job. The spares still have the file that removed it.
fn undo_a_removal(first_started: &str) -> TestCluster {
    let cluster = start(1, 1, NEVER);
    let operator = Operator::named(&cluster, "own");
    succeeds(&cluster, "backup --name eu-0 --to whole");
    operator.runs(&format!("{} --region ap=ap-0", on_three_regions(0)), 0, "shard 1");
    operator.runs("apply", 0, "Revision 2");
    await_health(&cluster);
    for words in ["rebalance --drain 0", "remove-shards 0", "apply"] {
        operator.runs(words, 0, "");
    }
    cluster.kill("all").unwrap();
    let holders = ["us-east-0", "us-west-0", "eu-0", "ap-0"];
    for name in holders {
        cluster.wipe(name).unwrap();
        succeeds(&cluster, &format!("restore --name {name} --from whole"));
    }
    cluster.start(first_started).unwrap();
    for name in holders {
        eventually("a read", || cluster.connect(name).ok()?.call_ok(&["LLEN", "jobs"]).ok());
    }
    assert_eq!(call(&mut cluster.client("eu-0"), "RPUSH jobs kept"), Reply::Integer(1));
    cluster
}

#[test]
fn a_late_spare_does_not_remove_a_restored_shard_even_after_a_restart() {
    let cluster = undo_a_removal("us-east-0,us-west-0,eu-0,ap-0");
    cluster.start("eu-spare-0").unwrap();
    find(&cluster, "its file", |it| it["name"] == "eu-spare-0" && it["revision"] == 1);
    cluster.kill("all").unwrap();
    cluster.start("all").unwrap();
    await_health(&cluster);
    assert_eq!(call(&mut cluster.client("eu-0"), "LPOP jobs"), Reply::bulk("kept"));
}

/// The file follows the restoration, so nothing drops it before the nodes judge it.
#[test]
fn news_does_not_remove_the_only_shard_that_serves() {
    let cluster = undo_a_removal("all");
    eventually("one file", || nodes(&cluster).iter().all(|it| it["revision"] == 1).then_some(()));
    let text = fs::read_to_string(cluster.dir().join("own.toml")).unwrap();
    let time = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
    let removal = cluster::Edition { revision: 3, time, text, ..Default::default() };
    let (config, login) = (node::news::locate(&cluster.config_path()).unwrap(), Default::default());
    Relay::new(&config, &login).unwrap().ask("eu-spare-0", Ask::Publish(removal)).unwrap();
    for name in ["us-east-0", "us-west-0", "eu-0", "ap-0"] {
        await_line(&cluster, name, "was not taken up: it removes shard 0");
    }
    let mut client = cluster.client("eu-0");
    call(&mut client, "WB.HOLD 60000");
    assert_eq!(call(&mut client, "LPOP jobs"), Reply::bulk("kept"));
}

#[test]
fn spares_that_start_with_a_restored_cluster_give_up_their_later_file_and_take_its_next() {
    let cluster = undo_a_removal("all");
    eventually("one file", || nodes(&cluster).iter().all(|it| it["revision"] == 1).then_some(()));
    let operator = Operator::named(&cluster, "other");
    operator.set("limits.max_clients = 77").runs("apply", 0, "Revision 2 is in force on 8 nodes");
    assert_eq!(call(&mut cluster.client("eu-0"), "LPOP jobs"), Reply::bulk("kept"));
}

#[test]
fn a_seat_that_comes_back_does_not_go_to_the_spare_that_had_it_last() {
    let cluster = start(2, 1, NEVER);
    let operator = Operator::named(&cluster, "own");
    for words in ["drain eu-1", "rebalance --drain 1", "remove-shards 1", "apply"] {
        operator.runs(words, 0, "");
    }
    await_state(&cluster, "eu-spare-0", "spare");
    await_line(&cluster, "eu-1", "no longer has this node");
    operator.runs(&on_three_regions(1), 0, "form and start");
    operator.is_refused("back to eu-spare-0", |it| it.replace("generation = 2", ""));
    operator.runs("apply", 0, "Revision 3");
    find(&cluster, "its own node", |it| it["name"] == "eu-1" && it["seat"] == "eu-1");
}

#[test]
fn a_restore_fills_the_spares_that_held_seats_and_have_lost_their_folders() {
    let store = tempfile::tempdir().unwrap();
    let url = format!("file://{}", store.path().display());
    let cluster = start(1, 1, &format!("{NEVER}backup = {{ to = '{url}', log_every = '1s' }}"));
    let regions = ["us-east", "us-west", "eu"];
    for region in regions {
        await_health(&cluster);
        succeeds(&cluster, &format!("drain {region}-0"));
    }
    call(&mut cluster.client("ap-0"), "SET key kept");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    let written = std::time::SystemTime::now();
    let date = eventually("the archive", || {
        let listed: Value = serde_json::from_str(&waybill(&cluster, "backups --json").1).ok()?;
        let date = listed[0]["covers"].as_array()?.last()?["to"].as_str()?;
        (humantime::parse_rfc3339(date).ok()? > written).then(|| date.to_owned())
    });
    for source in ["whole".into(), format!("{url} --at {date}")] {
        cluster.kill("all").unwrap();
        regions.iter().for_each(|it| cluster.wipe(&format!("{it}-spare-0")).map(drop).unwrap());
        for node in cluster.nodes_and_spares().unwrap() {
            succeeds(&cluster, &format!("restore --name {} --from {source} --replace", node.name));
        }
        cluster.start("all").unwrap();
        await_health(&cluster);
        assert_eq!(call(&mut cluster.client("eu-spare-0"), "GET key"), Reply::bulk("kept"));
    }
}

/// With every node stopped, nothing that such a machine can read knows of its seat.
#[test]
fn emptied_spares_that_took_their_seats_after_the_backup_restore_those_as_they_start() {
    let cluster = start(1, 1, NEVER);
    call(&mut cluster.client("ap-0"), "SET key kept");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    let regions = ["us-east", "us-west", "eu"];
    for region in regions {
        await_health(&cluster);
        succeeds(&cluster, &format!("drain {region}-0"));
    }
    cluster.kill("all").unwrap();
    regions.iter().for_each(|it| cluster.wipe(&format!("{it}-spare-0")).map(drop).unwrap());
    for node in cluster.nodes_and_spares().unwrap() {
        succeeds(&cluster, &format!("restore --name {} --from whole --replace", node.name));
    }
    cluster.start("all").unwrap();
    await_health(&cluster);
    assert_eq!(call(&mut cluster.client("eu-spare-0"), "GET key"), Reply::bulk("kept"));
}

/// Once they have run, their silence looks like this node's own cut, in which its clock has no check.
#[test]
#[should_panic(expected = "TRYAGAIN")]
fn known_bug_a_lone_node_stops_with_added_nodes_that_have_run_and_have_no_slots() {
    let cluster = TestCluster::start_with(1, |options| options.regions = Some(1));
    let (operator, port) =
        (Operator::named(&cluster, "own"), cluster.addr("us-east-0").unwrap().port());
    operator.runs(
        &format!("add-shards --region us-east=127.0.0.2,127.0.0.3 --port {port}"),
        0,
        "Wrote",
    );
    operator.runs("apply", 0, "Revision 2");
    let added = ["us-east-1", "us-east-2"].map(|name| {
        operator.runs(&format!("form --name {name}"), 0, "");
        let mut command = Command::new(WAYBILL);
        command.args(["node", "--name", name, "--config"]).arg(&operator.path);
        crate::disks::rig::Process::spawn(command)
    });
    eventually("their shards", || {
        let mut client = Client::connect(([127, 0, 0, 3], port).into()).ok()?;
        ["1", "2"]
            .iter()
            .try_for_each(|it| client.call_ok(&["WB.MOVE", "STATUS", it]).ok().map(drop))
    });
    drop(added);
    let mut client = cluster.client("us-east-0");
    for _ in 0..100 {
        client.call_ok(&["GET", "key"]).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}
