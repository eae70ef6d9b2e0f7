//! Slots move between the shards of a running cluster. The simulator does the same under faults.

use std::collections::HashMap;
use std::thread;

use crate::common::{TestCluster, call, eventually, text};
use lab::Client;
use resp::Reply;

/// The slots of shard 0 in database 0, when there are two shards. The tag `{b}` is among them.
const SLOTS: &str = "0-8191";

fn status(client: &mut Client, shard: usize) -> HashMap<String, String> {
    let Reply::Array(words) = call(client, &format!("WB.MOVE STATUS {shard}")) else { panic!() };
    words.chunks(2).map(|pair| (text(&pair[0]), text(&pair[1]))).collect()
}

fn await_end(client: &mut Client, giver: usize) -> String {
    let ending = || Some(status(client, giver)).filter(|it| it["phase"] == "idle");
    eventually("the move to end", ending)["last"].clone()
}

fn start(client: &mut Client, words: &str) {
    eventually(words, || {
        (call(client, &format!("WB.MOVE START {words}")) == Reply::OK).then_some(())
    });
}

/// A client whose commands wait out any slowness of the machine that runs the test.
fn patient(cluster: &TestCluster, target: &str) -> Client {
    let mut client = cluster.client(target);
    assert_eq!(call(&mut client, "WB.HOLD 60000"), Reply::OK);
    client
}

#[test]
fn keys_watches_parked_pops_and_ids_follow_their_slots_there_and_back() {
    let cluster = TestCluster::start(2);
    let [mut admin, mut watcher, mut worker, mut counter] =
        ["eu-0", "eu-1", "ap-0", "us-east-1"].map(|node| patient(&cluster, node));
    // Large enough to take several chunks.
    let item = "x".repeat(700 << 10);
    (0..4).for_each(|_| drop(call(&mut admin, &format!("RPUSH {{b}}large {item}"))));
    call(&mut admin, "SET {b}watched 1 EX 1000");
    call(&mut admin, "SET a stays");
    assert_eq!(call(&mut admin, "WB.ONCE {a}id INCR {b}once"), Reply::Integer(1));
    call(&mut watcher, "WATCH {b}watched");
    let worker = thread::spawn(move || call(&mut worker, "BLPOP {b}jobs 0"));

    let mut count = 0;
    for (giver, taker) in [(0, 1), (1, 0)] {
        start(&mut admin, &format!("{giver} {taker} {SLOTS}"));
        while status(&mut admin, giver)["phase"] != "idle" {
            count += 1;
            assert_eq!(call(&mut counter, "INCR {b}count"), Reply::Integer(count));
            assert_eq!(call(&mut counter, "DBSIZE"), Reply::Integer(5));
        }
        assert_eq!(await_end(&mut admin, giver), "done");
        assert!(status(&mut admin, taker)["owns"].starts_with("0-"));
        assert!(!status(&mut admin, giver)["owns"].starts_with("0-"));
        assert_eq!(call(&mut admin, "WB.ONCE {a}id INCR {b}once"), Reply::Integer(1));
        assert_eq!(text(&call(&mut admin, "LINDEX {b}large 3")), item);
    }

    assert!(matches!(call(&mut admin, "TTL {b}watched"), Reply::Integer(1..=1000)));
    call(&mut watcher, "MULTI");
    call(&mut watcher, "RPUSH {b}jobs job");
    assert_eq!(call(&mut watcher, "EXEC"), Reply::Array(vec![Reply::Integer(1)]));
    let popped = Reply::Array(vec![Reply::bulk("{b}jobs"), Reply::bulk("job")]);
    assert_eq!(worker.join().unwrap(), popped);
    cluster.assert_replicas_agree();
}

#[test]
fn a_slow_move_can_be_cancelled_and_cluster_clients_follow_one_that_is_not() {
    let cluster = TestCluster::start(2);
    let mut admin = patient(&cluster, "eu-0");
    call(&mut admin, &format!("SET b {}", "x".repeat(1 << 20)));
    for mistake in ["0 0 1", "0 2 1", "0 1 9000", "0 1 16384", "0 1 x", "0 1 1 PACE -1"] {
        assert!(call(&mut admin, &format!("WB.MOVE START {mistake}")).is_error(), "{mistake}");
    }
    call(&mut admin, "SET {f}later 1");
    start(&mut admin, &format!("0 1 {SLOTS} PACE 1"));
    assert!(call(&mut admin, "WB.MOVE START 0 1 5").is_error());
    assert_eq!(call(&mut admin, "WB.MOVE CANCEL 0"), Reply::OK);
    assert_eq!(await_end(&mut admin, 0), "cancelled");

    start(&mut admin, &format!("0 1 {SLOTS}"));
    assert_eq!(await_end(&mut admin, 0), "done");
    let nodes = cluster.nodes().unwrap();
    let address = |name| nodes.iter().find(|node| node.name == name).unwrap().cluster_addr.unwrap();
    let mut client = Client::connect(address("eu-0")).unwrap();
    assert_eq!(call(&mut client, "STRLEN b"), Reply::Integer(1 << 20));
    let is_one_range = |reply| matches!(reply, Reply::Array(ranges) if ranges.len() == 1);
    eventually("one range", || is_one_range(call(&mut client, "CLUSTER SLOTS")).then_some(()));
    assert_eq!(call(&mut admin, "STRLEN b"), Reply::Integer(1 << 20));
}
