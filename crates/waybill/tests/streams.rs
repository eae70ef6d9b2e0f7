//! Following a stream with `XREAD BLOCK`, over real sockets.

use crate::common::{TestCluster, call, eventually, text};
use lab::Client;
use lab::local::key_in_shard;
use resp::Reply;

/// Sends these commands, and returns once the first has found nothing and waits.
fn follow(cluster: &TestCluster, node: &str, lines: &[&str]) -> (Client, i64) {
    let (mut reader, mut other) = (cluster.client(node), cluster.client(node));
    let Reply::Integer(id) = call(&mut reader, "client id") else { panic!() };
    lines.iter().for_each(|line| reader.queue(&line.split(' ').collect::<Vec<_>>()));
    reader.flush().unwrap();
    eventually("the reader waits", || {
        let listing = format!("{:?}", call(&mut other, &format!("client list id {id}")));
        (listing.contains("flags=b") && listing.contains("entries")).then_some(())
    });
    (reader, id)
}

/// What `XREAD` gives in RESP2 for one entry, of the field `n`.
fn found(key: &str, id: &str, value: &str) -> Reply {
    let fields = Reply::Array(vec![Reply::bulk("n"), Reply::bulk(value)]);
    let entries = Reply::Array(vec![Reply::Array(vec![Reply::bulk(id), fields])]);
    Reply::Array(vec![Reply::Array(vec![Reply::bulk(key), entries])])
}

#[test]
fn a_reader_waits_for_what_comes_after_it_and_misses_nothing_when_its_replica_dies() {
    let cluster = TestCluster::start(2);
    let key = key_in_shard("events", 1, 2);
    let mut writer = cluster.client("eu");
    let mut add = |value| text(&call(&mut writer, &format!("xadd {key} * n {value}")));
    let line = format!("xread count 1 block 0 streams {key} $");
    add("old");

    let (mut reader, _) = follow(&cluster, "us-east-0", &[&line, &format!("xlen {key}")]);
    let id = add("first");
    assert_eq!(reader.receive().unwrap(), found(&key, &id, "first"));
    assert_eq!(reader.receive().unwrap(), Reply::Integer(2));

    assert_eq!(call(&mut reader, &format!("xread block 30 streams {key} $")), Reply::NilArray);
    let (mut unblocked, client) = follow(&cluster, "us-east-0", &[&line]);
    assert_eq!(call(&mut reader, &format!("client unblock {client} error")), Reply::Integer(1));
    assert!(matches!(unblocked.receive(), Ok(Reply::Error(it)) if it.starts_with("UNBLOCKED")));

    // No other replica has heard of this reader, and the entry is there before any is asked.
    let (mut reader, _) = follow(&cluster, "us-east-0", &["wb.hold 60000", &line]);
    cluster.kill("us-east-1").unwrap();
    let mut once = |id| match call(&mut writer, &format!("wb.once {id} xadd {key} * n {id}")) {
        Reply::Error(_) => None,
        reply => Some(text(&reply)),
    };
    let id = eventually("a write goes through", || once("second"));
    eventually("a write goes through", || once("third"));
    assert_eq!(reader.receive().unwrap(), Reply::OK);
    assert_eq!(reader.receive().unwrap(), found(&key, &id, "second"));
}
