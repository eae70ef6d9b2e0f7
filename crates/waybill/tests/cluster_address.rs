//! Each node's second address speaks Redis Cluster, and sends clients only to nodes that are well.

use std::collections::BTreeSet;
use std::process::Command;

use crate::common::{TestCluster, call, eventually, text};
use lab::Client;
use resp::Reply;

const NAMES: [&str; 3] = ["eu-0", "eu-1", "eu-2"];

/// These keys are in shards 0, 1 and 2 of three.
const KEYS: [&str; 3] = ["b", "c", "a"];

fn port(cluster: &TestCluster, name: &str) -> u16 {
    let node = cluster.nodes().unwrap().into_iter().find(|node| node.name == name).unwrap();
    node.cluster_addr.unwrap().port()
}

fn connect(cluster: &TestCluster, name: &str) -> Client {
    Client::connect(([127, 0, 0, 1], port(cluster, name)).into()).unwrap()
}

fn items(reply: Reply) -> Vec<Reply> {
    let Reply::Array(items) = reply else { panic!("not an array: {reply:?}") };
    items
}

/// The first slot of each range, and its node's port.
fn slots(client: &mut Client) -> Vec<(i64, u16)> {
    let range = |range| match &items(range)[..] {
        [Reply::Integer(first), _, Reply::Array(node)] => match node[1] {
            Reply::Integer(port) => (*first, port as u16),
            _ => panic!("no port in {node:?}"),
        },
        other => panic!("not a range: {other:?}"),
    };
    items(call(client, "CLUSTER SLOTS")).into_iter().map(range).collect()
}

/// Three shards, and a client of eu-0 to which all of them are advertised at home.
fn start() -> (TestCluster, Client, Vec<(i64, u16)>) {
    let cluster = TestCluster::start(3);
    let homes = [(0, "eu-0"), (5462, "eu-1"), (10923, "eu-2")];
    let homes = homes.map(|(first, name)| (first, port(&cluster, name))).to_vec();
    for name in ["eu-1", "eu-2", "eu-0"] {
        await_slots(&mut connect(&cluster, name), &homes);
    }
    let client = connect(&cluster, "eu-0");
    (cluster, client, homes)
}

fn await_slots(client: &mut Client, expected: &[(i64, u16)]) {
    eventually("the slots to be advertised", || (slots(client) == expected).then_some(()));
}

/// Returns the next cursor.
fn scan_once(client: &mut Client, cursor: &str, pattern: &str, found: &mut Vec<String>) -> String {
    let mut page = items(call(client, &format!("SCAN {cursor} MATCH {pattern} COUNT 7")));
    found.extend(items(page.remove(1)).iter().map(text));
    text(&page[0])
}

fn scan(client: &mut Client, pattern: &str) -> Vec<String> {
    let mut found = Vec::new();
    let mut cursor = scan_once(client, "0", pattern, &mut found);
    while cursor != "0" {
        cursor = scan_once(client, &cursor, pattern, &mut found);
    }
    found
}

#[test]
fn a_key_is_served_at_any_node() {
    let (cluster, mut client, _) = start();
    assert_eq!(call(&mut client, &format!("INCR {}", KEYS[0])), Reply::Integer(1));
    assert_eq!(call(&mut client, "INCR a"), Reply::Integer(1));
    assert_eq!(call(&mut connect(&cluster, "eu-2"), "GET a"), Reply::bulk("1"));

    let mut plain = cluster.client("eu-0");
    assert_eq!(call(&mut plain, "INCR a"), Reply::Integer(2));
    assert!(call(&mut plain, "CLUSTER SLOTS").is_error());
    assert!(text(&call(&mut plain, "INFO cluster")).contains("cluster_enabled:0"));
    assert!(text(&call(&mut client, "INFO cluster")).contains("cluster_enabled:1"));
}

#[test]
fn what_a_client_could_not_repeat_elsewhere_is_served_where_it_arrives() {
    let (_cluster, mut client, _) = start();
    assert_eq!(call(&mut client, "WB.ONCE id INCR a"), Reply::Integer(1));
    for command in ["WATCH a", "MULTI", "INCR a"] {
        assert!(!call(&mut client, command).is_error());
    }
    assert_eq!(call(&mut client, "EXEC"), Reply::Array(vec![Reply::Integer(2)]));
    call(&mut client, "WB.WRITES STRICT");
    assert_eq!(call(&mut client, "INCR a"), Reply::Integer(3));
}

/// A client that followed a `MOVED` would send its `EXEC` to a node that watches nothing.
#[test]
fn a_connection_is_not_redirected_while_it_watches_a_key() {
    let (_cluster, mut client, _) = start();
    assert_eq!(call(&mut client, "WATCH a"), Reply::OK);
    assert_eq!(call(&mut client, "GET a"), Reply::Nil);
    for command in ["MULTI", "INCR a"] {
        assert!(!call(&mut client, command).is_error());
    }
    assert_eq!(call(&mut client, "EXEC"), Reply::Array(vec![Reply::Integer(1)]));
    assert_eq!(call(&mut client, "GET a"), Reply::bulk("1"));
}

#[test]
fn a_node_counts_the_commands_of_cluster_clients_that_it_forwards() {
    let (cluster, mut client, _) = start();
    call(&mut cluster.client("eu-0"), "INCR a");
    for command in ["INCR b", "WB.ONCE 1 INCR b", "WB.ONCE 2 INCR a", "INCR a"] {
        call(&mut client, command);
    }
    let stats = text(&call(&mut client, "INFO stats"));
    assert!(stats.contains("\nforwarded_cluster_commands:2\r"), "{stats}");
}

/// Jedis sends such a scan only to the node of the tag's slot, and other clients send it to all.
#[test]
fn a_tagged_pattern_is_answered_by_the_node_that_has_its_slot_and_by_its_stand_ins() {
    let (cluster, ..) = start();
    // In slot 9842, which is in shard 1.
    let key = "{1}:job";
    assert_eq!(call(&mut cluster.client("us-east"), &format!("SET {key} 1")), Reply::OK);
    let [mut client, mut other] = ["eu-0", "eu-1"].map(|name| connect(&cluster, name));
    let found = |client: &mut Client, pattern: &str| {
        let listed = items(call(client, &format!("KEYS {pattern}"))).len();
        let scanned = scan(client, pattern).len();
        assert_eq!(listed, scanned);
        listed
    };
    assert_eq!([found(&mut client, "{1}*"), found(&mut other, "{1}*")], [1, 1]);
    assert_eq!([found(&mut client, "*{1}*"), found(&mut other, "*{1}*")], [1, 1]);
}

#[test]
fn neighbours_share_the_slots_of_a_paused_node_and_give_them_back() {
    let (cluster, mut client, homes) = start();
    cluster.pause("eu-1").unwrap();
    await_slots(&mut client, &[homes[0], (8193, homes[2].1), (16383, homes[0].1)]);
    let increment = format!("INCR {}", KEYS[1]);
    assert_eq!(call(&mut client, "WB.HOLD 60000"), Reply::OK);
    assert_eq!(call(&mut client, &increment), Reply::Integer(1));

    cluster.resume("eu-1").unwrap();
    await_slots(&mut client, &homes);
    assert_eq!(call(&mut client, &increment), Reply::Integer(2));
}

fn fill(cluster: &TestCluster) -> BTreeSet<String> {
    let mut plain = cluster.client("us-east");
    let all = BTreeSet::from_iter((0..100).map(|number| format!("key:{number}")));
    all.iter().for_each(|key| plain.queue(&["SET", key, "1"]));
    plain.flush().unwrap();
    all.iter().for_each(|_| assert_eq!(plain.receive().unwrap(), Reply::OK));
    all
}

/// The keys that a client finds if these are its masters. `SCAN` and `KEYS` must agree.
fn keys_at(cluster: &TestCluster, masters: &[&str]) -> BTreeSet<String> {
    let (mut scanned, mut listed) = (BTreeSet::new(), BTreeSet::new());
    for name in masters {
        let client = &mut connect(cluster, name);
        scanned.extend(scan(client, "*"));
        listed.extend(items(call(client, "KEYS *")).iter().map(text));
    }
    assert_eq!(scanned, listed);
    scanned
}

fn count_at(cluster: &TestCluster, masters: &[&str]) -> i64 {
    let count = |name: &&str| match call(&mut connect(cluster, name), "DBSIZE") {
        Reply::Integer(count) => count,
        other => panic!("no count: {other:?}"),
    };
    masters.iter().map(count).sum()
}

#[test]
fn the_masters_counts_add_up_and_each_flushes_only_its_own_keys() {
    let (cluster, mut client, _) = start();
    let all = fill(&cluster);
    assert_eq!((keys_at(&cluster, &NAMES), count_at(&cluster, &NAMES)), (all, 100));
    let others = count_at(&cluster, &NAMES[1..]);
    assert!((1..100).contains(&others));
    assert_eq!(call(&mut client, "FLUSHALL"), Reply::OK);
    assert_eq!(call(&mut cluster.client("us-east"), "DBSIZE"), Reply::Integer(others));
}

#[test]
fn a_list_of_masters_from_an_outage_finds_every_key_and_cannot_count_or_flush_then_or_later() {
    let (cluster, mut client, homes) = start();
    let (all, masters) = (fill(&cluster), ["eu-0", "eu-2"]);
    cluster.pause("eu-1").unwrap();
    for name in masters {
        await_slots(
            &mut connect(&cluster, name),
            &[homes[0], (8193, homes[2].1), (16383, homes[0].1)],
        );
    }
    let mut marker = Client::connect(([127, 128, 0, 1], homes[0].1).into()).unwrap();
    let mut check = || {
        assert_eq!(keys_at(&cluster, &masters), all);
        assert!(["DBSIZE", "FLUSHALL"].iter().all(|it| call(&mut marker, it).is_error()));
        assert_eq!(call(&mut marker, "GET key:1"), Reply::bulk("1"));
    };
    check();
    cluster.resume("eu-1").unwrap();
    await_slots(&mut client, &homes);
    check();
}

#[test]
fn the_tools_of_redis_work_in_their_cluster_modes() {
    let (cluster, _, homes) = start();
    let run = |program: &str, args: &str| {
        let mut command = Command::new(program);
        let output =
            command.args(["-p", &homes[0].1.to_string()]).args(args.split(' ')).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    assert_eq!(run("redis-cli", "-c RPUSH a job"), "1\n");
    assert_eq!(run("redis-cli", "-c BLPOP a 1"), "a\njob\n");
    let report = run("redis-benchmark", "--cluster -q -t incr -n 300 -c 30");
    assert!(report.contains("Cluster has 3 master nodes"), "{report}");
    assert_ne!(call(&mut cluster.client("ap"), "DBSIZE"), Reply::Integer(0));
}
