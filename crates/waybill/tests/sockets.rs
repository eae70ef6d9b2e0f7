//! What a node makes of the ways in which clients connect, read and leave.

mod common;

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use common::{TestCluster, call, eventually};
use lab::Client;
use resp::Reply;

/// The items in a list's ledger.
fn unclaimed(client: &mut Client, key: &str) -> Vec<Reply> {
    let Reply::Array(entries) = call(client, &format!("WB.UNCLAIMED {key}")) else { panic!() };
    let item = |entry| match entry {
        Reply::Array(fields) => fields[1].clone(),
        other => panic!("{other:?}"),
    };
    entries.into_iter().map(item).collect()
}

/// Sends `request`, and returns once the reply has arrived, without reading it.
fn ask(cluster: &TestCluster, request: &str) -> TcpStream {
    let mut socket = cluster.socket("eu");
    socket.write_all(request.as_bytes()).unwrap();
    socket.peek(&mut [0]).unwrap();
    socket
}

#[test]
fn a_pop_is_in_doubt_exactly_if_its_client_left_the_reply_unread() {
    for tls in [false, true] {
        let cluster = TestCluster::start_with(1, |options| options.tls = tls);
        let mut producer = cluster.client("eu");
        let big = "x".repeat(8 << 20);
        call(&mut producer, &format!("RPUSH read 1 2 3 {big}"));

        call(&mut cluster.client("eu"), "LPOP read");
        for last_words in ["QUIT", "BLPOP empty 0"] {
            let mut client = cluster.client("eu");
            call(&mut client, "LPOP read");
            client.queue(&last_words.split(' ').collect::<Vec<_>>());
            client.flush().unwrap();
        }
        assert_eq!(call(&mut cluster.client("eu"), "LPOP read"), Reply::bulk(&big));

        let mut expected = Vec::new();
        if !tls {
            call(&mut producer, "RPUSH unread closed shut-down");
            drop(ask(&cluster, "LPOP unread\r\n"));
            // As redis-py leaves: an orderly end of input, and only then the reset.
            ask(&cluster, "LPOP unread\r\n").shutdown(Shutdown::Both).unwrap();
            expected = vec![Reply::bulk("closed"), Reply::bulk("shut-down")];
        }
        // A node that stops has settled the fate of each of its pops.
        cluster.stop("eu").unwrap();
        let mut client = cluster.client("ap");
        assert_eq!(unclaimed(&mut client, "read"), []);
        assert_eq!(unclaimed(&mut client, "unread"), expected);
        // Otherwise they would be listed only after a delay.
        call(&mut client, "BLPOP empty 6");
        assert_eq!(unclaimed(&mut client, "read"), []);
    }
}

#[test]
fn a_client_that_half_closes_still_gets_every_reply() {
    let cluster = TestCluster::start(1);
    let mut socket = cluster.socket("eu");
    socket.write_all("INCR n\r\n".repeat(20_000).as_bytes()).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    let mut replies = String::new();
    socket.read_to_string(&mut replies).unwrap();
    assert_eq!(replies.lines().count(), 20_000);
}

#[test]
fn a_waiter_that_left_behind_unread_input_takes_no_job() {
    let cluster = TestCluster::start(1);
    let mut socket = cluster.socket("eu");
    socket.write_all(b"BLPOP q 0\r\n").unwrap();
    socket.write_all("PING\r\n".repeat(25_000).as_bytes()).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    assert_eq!(socket.read(&mut [0]).unwrap(), 0);
    let mut client = cluster.client("eu");
    call(&mut client, "RPUSH q job");
    assert_eq!(call(&mut client, "LPOP q"), Reply::bulk("job"));
}

#[test]
fn clients_over_the_limit_are_refused_until_one_leaves() {
    let cluster =
        TestCluster::start_with(1, |options| options.settings = "limits.max_clients = 3".into());
    let admitted = || {
        let mut client = cluster.client("eu");
        matches!(client.call(&["PING"]), Ok(Reply::Simple(_))).then_some(client)
    };
    let mut clients: Vec<_> = (0..3).map(|_| eventually("a place", admitted)).collect();
    let refusal = cluster.client("eu").receive().unwrap();
    assert_eq!(refusal, Reply::error("ERR max number of clients reached"));
    clients.pop();
    eventually("a place", admitted);
}

/// Redis never answers nil to a pop with no timeout, and `WB.ONCE` would repeat that nil for ever.
#[test]
fn a_node_that_stops_hangs_up_on_its_parked_workers() {
    let cluster = TestCluster::start(1);
    let pops: [&[&str]; 2] = [&["BLPOP", "jobs", "0"], &["WB.ONCE", "id", "BLPOP", "jobs", "0"]];
    let workers = pops.map(|pop| {
        let mut worker = cluster.client("eu");
        worker.queue(pop);
        worker.flush().unwrap();
        worker
    });
    let mut elsewhere = cluster.client("ap");
    eventually("both to park", || {
        let Reply::Bulk(info) = call(&mut elsewhere, "INFO memory") else { panic!() };
        String::from_utf8_lossy(&info).contains("waiters:2").then_some(())
    });
    cluster.stop("eu").unwrap();
    for mut worker in workers {
        assert_eq!(worker.receive().ok(), None);
    }
    assert_eq!(call(&mut elsewhere, "RPUSH jobs a b"), Reply::Integer(2));
    let job = Reply::Array(vec![Reply::bulk("jobs"), Reply::bulk("a")]);
    assert_eq!(elsewhere.call(pops[1]).unwrap(), job);
}

#[test]
fn a_rolling_restart_fails_no_write_on_the_other_nodes() {
    let cluster = TestCluster::start(2);
    let load = "--only us-east-0 --workers 20 --rate 400 --warmup 0 --duration 12";
    let report = std::thread::scope(|scope| {
        let bench = scope.spawn(|| cluster.bench(load));
        for node in ["us-east-1", "us-west-0", "us-west-1", "eu-0", "eu-1", "ap-0", "ap-1"] {
            cluster.stop(node).and_then(|()| cluster.start(node)).unwrap();
            cluster.wait_ready(node).unwrap();
        }
        bench.join().unwrap()
    });
    assert!(!report.failed, "{report}");
    for row in report.latency.values().flat_map(|rows| rows.values()) {
        assert!(row.ok > 0 && row.misses.refused + row.misses.unknown == 0, "{report}");
    }
}
