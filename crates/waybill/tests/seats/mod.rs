//! Spares take the seats of nodes that die or are drained, under a job queue.

mod access;
mod applying;
mod growing;
mod joining;
mod lockouts;
mod log_only;
mod planning;
mod queue;
mod rehearsing;
mod renewed;
mod restarting;
mod restoring;
mod rivals;
mod undoing;
mod unlisted;
mod vacating;

use std::process::Command;

use lab::Client;
use resp::Reply;
use serde_json::Value;

use self::queue::Queue;
use crate::common::{TestCluster, WAYBILL, call, eventually, text};

fn start(shards: usize, spares: usize, settings: &str) -> TestCluster {
    TestCluster::start_with(shards, |options| {
        (options.spares, options.settings) = (Some(spares), settings.into());
    })
}

const SOON: &str = "fleet.replace_after = '5s'\nfleet.max_missing = 1\n";
const NEVER: &str = "fleet.replace_after = 'never'\n";

/// Returns the exit code, and all that was printed.
fn waybill(cluster: &TestCluster, words: &str) -> (i32, String) {
    let mut command = Command::new(WAYBILL);
    let output = command.args(words.split(' ')).arg("--config").arg(cluster.config_path());
    let output = output.current_dir(cluster.dir()).output().unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.code().unwrap(), printed)
}

fn succeeds(cluster: &TestCluster, words: &str) -> String {
    let (code, printed) = waybill(cluster, words);
    assert_eq!(code, 0, "{words}: {printed}");
    printed
}

/// The list never gives a seat to two nodes.
fn nodes(cluster: &TestCluster) -> Vec<Value> {
    let nodes: Vec<Value> = serde_json::from_str(&succeeds(cluster, "nodes --json")).unwrap();
    for node in nodes.iter().filter(|it| it["seat"].is_string()) {
        assert_eq!(nodes.iter().filter(|it| it["seat"] == node["seat"]).count(), 1, "{nodes:?}");
    }
    nodes
}

/// Waits for a node of which this is true, and returns its name.
fn find(cluster: &TestCluster, what: &str, is_it: impl Fn(&Value) -> bool) -> String {
    let node = eventually(what, || nodes(cluster).into_iter().find(&is_it));
    node["name"].as_str().unwrap().to_owned()
}

fn successor(cluster: &TestCluster, seat: &str) -> String {
    find(cluster, "a successor", |it| {
        it["seat"] == seat && it["state"] == "holding" && it["generation"] != 0
    })
}

fn await_state(cluster: &TestCluster, name: &str, state: &str) {
    find(cluster, &format!("{name}: {state}"), |it| it["name"] == name && it["state"] == state);
}

fn await_finding(cluster: &TestCluster, kind: &str) {
    eventually(kind, || waybill(cluster, "status --json").1.contains(kind).then_some(()));
}

fn await_health(cluster: &TestCluster) {
    eventually("health", || {
        let status: Value = serde_json::from_str(&waybill(cluster, "status --json").1).unwrap();
        // Killed nodes leave pops in doubt, and a busy machine has wide bounds on its clock.
        let is_harmless =
            |it: &Value| ["unclaimed", "clock-error"].iter().any(|kind| it["kind"] == *kind);
        status["findings"].as_array().unwrap().iter().all(is_harmless).then_some(())
    });
}

fn await_line(cluster: &TestCluster, name: &str, line: &str) {
    eventually(line, || cluster.log(name).contains(line).then_some(()));
}

fn await_erasure(cluster: &TestCluster, name: &str, shard: usize) {
    await_line(cluster, name, "deleted the data of its former seat");
    assert!(!cluster.data_dir(name).join(format!("shard-{shard}")).exists());
}

fn cluster_address(cluster: &TestCluster, name: &str) -> std::net::SocketAddr {
    let node = cluster.nodes_and_spares().unwrap().into_iter().find(|it| it.name == name);
    node.unwrap().cluster_addr.unwrap()
}

#[test]
fn a_spare_takes_a_dead_nodes_seat_and_that_node_comes_back_as_a_spare() {
    let cluster = start(2, 1, SOON);
    Queue::under(&cluster, "eu-0", 1, |queue| {
        let pid = cluster.pid("eu-spare-0");
        cluster.kill("eu-1").unwrap();
        assert_eq!(successor(&cluster, "eu-1"), "eu-spare-0");
        assert_eq!(cluster.pid("eu-spare-0"), pid);
        let mut client = Client::connect(cluster_address(&cluster, "eu-0")).unwrap();
        let address = cluster_address(&cluster, "eu-spare-0").to_string();
        eventually("its listing", || {
            text(&call(&mut client, "CLUSTER NODES")).contains(&address).then_some(())
        });
        await_finding(&cluster, "no-spare-left");

        cluster.kill("ap-1,ap-spare-0").unwrap();
        queue.goes_on();
        cluster.start("eu-1").unwrap();
        await_state(&cluster, "eu-1", "spare");
        await_erasure(&cluster, "eu-1", 1);
        assert!(cluster.connect("eu-1").is_err());
        assert_eq!(lab::read_nodes(&cluster.nodes_path()).unwrap()[5].name, "eu-spare-0");
    });
}

#[test]
fn neither_a_cut_region_nor_a_lost_rack_replaces_anyone() {
    let cluster = start(3, 1, SOON);
    let is_unchanged = || nodes(&cluster).iter().all(|it| it["generation"] == 0);
    // A seat in another region changes hands meanwhile, so those of eu have been missed for long enough.
    let outlast = |node| {
        cluster.kill(node).unwrap();
        successor(&cluster, node);
    };
    Queue::under(&cluster, "us-east-0", 1, |queue| {
        cluster.cut("eu", None).unwrap();
        await_finding(&cluster, "cut-off");
        queue.goes_on();
        cluster.heal().unwrap();
        await_health(&cluster);
        assert!(is_unchanged());

        cluster.pause("eu-1,eu-2").unwrap();
        await_finding(&cluster, "replacement-held");
        outlast("ap-0");
        cluster.resume("eu").unwrap();
        ["eu-1", "eu-2"].iter().for_each(|node| await_state(&cluster, node, "holding"));
        assert!(!cluster.log("eu-spare-0").contains("getting ready"));
    });
}

#[test]
fn a_spare_that_stalls_while_it_copies_is_passed_over() {
    let cluster = start(1, 2, &format!("{SOON}storage.transfer_rate = '1 MiB'"));
    let mut client = cluster.client("us-east");
    for key in 0..40 {
        call(&mut client, &format!("SET {key} {}", "x".repeat(100_000)));
    }
    Queue::under(&cluster, "us-east-0", 0, |_| {
        cluster.kill("eu-0").unwrap();
        let first = find(&cluster, "a copy", |it| it["state"] == "copying");
        cluster.pause(&first).unwrap();
        let second = successor(&cluster, "eu-0");
        assert_ne!(first, second);
        cluster.resume(&first).unwrap();
        await_state(&cluster, &first, "spare");
        assert_eq!(successor(&cluster, "eu-0"), second);
        assert_eq!(call(&mut cluster.client(&second), "STRLEN 39"), Reply::Integer(100_000));
    });
}

#[test]
fn three_former_holders_and_an_empty_disk_do_not_bring_the_old_shard_back() {
    let (cluster, seats) = (start(1, 1, NEVER), ["us-west-0", "eu-0", "ap-0"]);
    Queue::under(&cluster, "us-east-0", 0, |queue| {
        for seat in seats {
            cluster.pause(seat).unwrap();
            succeeds(&cluster, &format!("replace {seat}"));
            queue.goes_on();
        }
        cluster.kill("all").unwrap();
        cluster.wipe("us-east-0").unwrap();
        cluster.start("all").unwrap();
        for seat in seats {
            assert_eq!(successor(&cluster, seat), seat.replace("-0", "-spare-0"));
            await_state(&cluster, seat, "spare");
            await_erasure(&cluster, seat, 0);
            assert!(!cluster.log(seat).contains("cannot listen"), "it tried its successor's ports");
        }
        queue.goes_on();

        // Only its peers can tell a holder with an empty disk what it is.
        cluster.kill("eu-spare-0").unwrap();
        cluster.wipe("eu-spare-0").unwrap();
        cluster.start("eu-spare-0").unwrap();
        await_health(&cluster);
        assert_eq!(successor(&cluster, "eu-0"), "eu-spare-0");
    });
}

#[test]
fn a_drain_fails_no_command_elsewhere_and_every_subcommand_follows_it() {
    let cluster = TestCluster::start_with(2, |options| {
        (options.spares, options.tls, options.settings) = (Some(1), true, NEVER.into());
    });
    let pid = cluster.pid("eu-1");
    let failures = Queue::under(&cluster, "us-east-0", 1, |_| {
        assert!(succeeds(&cluster, "drain eu-1").contains("eu-spare-0 holds seat eu-1"));
        await_state(&cluster, "eu-1", "spare");
        // The node that was drained is now the region's spare.
        assert!(succeeds(&cluster, "drain eu-0").contains("eu-1 holds seat eu-0"));
    });
    assert_eq!((failures, cluster.pid("eu-1")), (0, pid));
    await_health(&cluster);
    assert_eq!(call(&mut cluster.client("eu-1"), "INCR counter"), Reply::Integer(1));
    for words in ["unclaimed", "rebalance", "status --can-stop eu-0", "backup --name eu-0 --to b"] {
        succeeds(&cluster, words);
    }

    let is_refused = |words, why| {
        let (code, printed) = waybill(&cluster, words);
        assert!(code == 1 && printed.contains(why), "{words}: {printed}");
    };
    is_refused("drain eu-0", "eu-0 is a spare now, and eu-1 has its seat");
    is_refused("drain eu-9", "no node named");
    // The node eu-1 now has the seat eu-0.
    applying::Operator::named(&cluster, "own").runs("add-shards --region eu=eu-1", 0, "shard 2");
    let added = cluster::Config::load(&cluster.dir().join("own.toml")).unwrap();
    assert_eq!(added.hosts(cluster::ShardId(2)), [added.node_id("eu-0").unwrap()]);
    cluster.stop("eu-0").unwrap();
    is_refused("drain eu-1", "no spare is running and free in eu");

    assert_eq!(call(&mut cluster.client("eu-spare-0"), "INCR counter"), Reply::Integer(2));
    cluster.kill("all").unwrap();
    for node in cluster.nodes_and_spares().unwrap() {
        succeeds(&cluster, &format!("restore --name {} --from b --replace", node.name));
    }
    cluster.start("all").unwrap();
    await_health(&cluster);
    for name in ["eu-1", "eu-spare-0"] {
        assert_eq!(call(&mut cluster.client(name), "GET counter"), Reply::bulk("1"));
    }
}

#[test]
fn an_operator_can_mend_a_shard_that_has_lost_two_machines() {
    let cluster = start(1, 1, NEVER);
    Queue::under(&cluster, "us-east-0", 0, |queue| {
        cluster.kill("eu-0,ap-0").unwrap();
        succeeds(&cluster, "replace eu-0 --accept-risk");
        queue.goes_on();
        succeeds(&cluster, "replace ap-0");
        cluster.kill("us-west-0").unwrap();
    });
}

#[test]
fn a_node_that_was_only_paused_closes_its_connections_and_becomes_a_spare() {
    let cluster = start(1, 1, NEVER);
    let (mut client, pid) = (cluster.client("eu-0"), cluster.pid("eu-0"));
    call(&mut client, "SET key old");
    cluster.pause("eu-0").unwrap();
    succeeds(&cluster, "replace eu-0");
    call(&mut cluster.client("eu-spare-0"), "SET key new");
    cluster.resume("eu-0").unwrap();
    eventually("the end of its connection", || {
        let reply = client.call(&["GET", "key"]);
        assert_ne!(reply.as_ref().ok(), Some(&Reply::bulk("old")));
        reply.err()
    });
    await_state(&cluster, "eu-0", "spare");
    assert_eq!(cluster.pid("eu-0"), pid);
}

#[test]
fn a_spare_whose_seat_is_removed_is_a_spare_again() {
    let cluster = start(2, 1, NEVER);
    succeeds(&cluster, "drain eu-1");
    let operator = applying::Operator::named(&cluster, "own");
    operator.runs("add-shards --region ap=ap-spare-0", 1, "is a spare");
    operator.runs("add-shards --region ap=127.0.0.2", 0, "form and start ap-2");
    let added = cluster::Config::load(&cluster.dir().join("own.toml")).unwrap();
    assert_eq!(added.nodes.last().unwrap().data, cluster.data_dir("ap-2"));
    let resize = ["local", "resize", "--shards", "1", "--dir"];
    assert!(Command::new(WAYBILL).args(resize).arg(cluster.dir()).status().unwrap().success());
    await_state(&cluster, "eu-spare-0", "spare");
    assert!(succeeds(&cluster, "drain eu-0").contains("eu-spare-0 holds seat eu-0"));
    assert!(cluster.data_dir("eu-spare-0").join("shard-1.removed-1").exists());
}

#[test]
fn removing_a_shard_says_who_stops_and_a_ban_gives_up_a_dead_machine() {
    let cluster = start(2, 1, NEVER);
    let operator = applying::Operator::named(&cluster, "own");
    cluster.kill("ap-0").unwrap();
    ["replace ap-0", "drain eu-1", "rebalance --drain 1"]
        .iter()
        .for_each(|it| _ = succeeds(&cluster, it));
    let printed = operator.runs("remove-shards 1", 0, "stops ap-1, eu-1, us-east-1, us-west-1,");
    assert!(
        printed.contains("eu-spare-0 closes its connections, and becomes a spare"),
        "{printed}"
    );
    operator.runs("apply", 0, "No answer from ap-0");
    await_state(&cluster, "eu-spare-0", "spare");
    operator.set("security.banned = ['ap-0', 'ap0']").runs("apply", 0, "no node is named ap0");
    eventually("a list without it", || {
        nodes(&cluster).iter().all(|it| it["name"] != "ap-0").then_some(())
    });
}

#[test]
fn init_gives_each_spare_a_table_its_own_ports_and_a_certificate() {
    let folder = tempfile::tempdir().unwrap();
    let words = "init --region a=a1 --region b=b1 --region c=c1 --spares a=a1,a2 --dir";
    assert!(
        Command::new(WAYBILL)
            .args(words.split(' '))
            .arg(folder.path())
            .output()
            .unwrap()
            .status
            .success()
    );
    let config = cluster::Config::load(&folder.path().join("cluster.toml")).unwrap();
    let spares = Vec::from_iter(config.spares.iter().map(|it| (&it.name[..], it.client.as_str())));
    assert_eq!(spares, [("a-spare-0", "a1:6383"), ("a-spare-1", "a2:6379")]);
    assert!(folder.path().join("certs/a-spare-1.key").exists());
}
