//! What a node makes of the ways in which clients connect, read and leave.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use crate::common::{TestCluster, call, eventually, text};
use lab::Client;
use lab::local::key_in_shard;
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
    let mut socket = cluster.patient_socket("eu");
    socket.write_all(request.as_bytes()).unwrap();
    socket.peek(&mut [0]).unwrap();
    socket
}

#[test]
fn a_pop_is_in_doubt_exactly_if_its_client_left_the_reply_unread() {
    for tls in [false, true] {
        let cluster = TestCluster::start_with(1, |options| options.tls = tls);
        // On a busy machine, a write with no hold may rightly get `UNKNOWN`.
        let connect = || {
            let mut client = cluster.client("eu");
            client.set_timeout(Duration::from_secs(90)).unwrap();
            assert_eq!(call(&mut client, "WB.HOLD 80000"), Reply::OK);
            client
        };
        let mut producer = connect();
        let big = "x".repeat(8 << 20);
        assert_eq!(call(&mut producer, &format!("RPUSH read 1 2 3 {big}")), Reply::Integer(4));

        assert_eq!(call(&mut connect(), "LPOP read"), Reply::bulk("1"));
        for (item, last_words) in [("2", "QUIT"), ("3", "BLPOP empty 0")] {
            let mut client = connect();
            assert_eq!(call(&mut client, "LPOP read"), Reply::bulk(item));
            client.queue(&last_words.split(' ').collect::<Vec<_>>());
            client.flush().unwrap();
        }
        assert!(call(&mut connect(), "LPOP read") == Reply::bulk(&big), "it is not the large item");

        let mut expected = Vec::new();
        if !tls {
            assert_eq!(call(&mut producer, "RPUSH unread closed shut-down"), Reply::Integer(2));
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
fn a_worker_that_hangs_and_then_dies_leaves_its_unread_jobs_in_doubt() {
    for tls in [false, true] {
        let cluster = TestCluster::start_with(1, |options| options.tls = tls);
        let [mut operator, mut hung, mut sound] = [(); 3].map(|()| cluster.client("eu"));
        for client in [&mut operator, &mut hung, &mut sound] {
            call(client, "WB.HOLD 60000");
        }
        call(&mut operator, "RPUSH jobs read first second shut-down");
        call(&mut sound, "LPOP jobs");
        send(&mut hung, "LPOP jobs 2");
        let is_taken = |it: &mut Client| call(it, "LLEN jobs") == Reply::Integer(1);
        eventually("the pop", || is_taken(&mut operator).then_some(()));
        let shut_down = (!tls).then(|| ask(&cluster, "LPOP jobs\r\n"));
        // By then the node has confirmed all those replies.
        call(&mut operator, "BLPOP empty 2");
        drop((sound, hung));
        shut_down.into_iter().for_each(|it| it.shutdown(Shutdown::Both).unwrap());

        let expected = &["first", "second", "shut-down"][..if tls { 2 } else { 3 }];
        let is_listed = |it: &mut Client| unclaimed(it, "jobs").len() >= expected.len();
        eventually("the jobs to be listed", || is_listed(&mut operator).then_some(()));
        cluster.stop("eu").unwrap();
        let mut listed =
            Vec::from_iter(unclaimed(&mut cluster.client("ap"), "jobs").iter().map(text));
        listed.sort();
        assert_eq!(listed, expected);
    }
}

/// A proxy whose kernel still retries has read the reply, and keeps its connection to the node open. So does one whose
/// worker is busy with the job, which must not be listed. Only the proxy's reset tells the two apart.
#[test]
fn limit_a_dead_worker_behind_a_proxy_looks_like_a_busy_one_until_the_proxy_gives_up() {
    let cluster = TestCluster::start(1);
    let [mut operator, mut proxy] = [(); 2].map(|()| cluster.client("eu"));
    for client in [&mut operator, &mut proxy] {
        call(client, "WB.HOLD 60000");
    }
    call(&mut operator, "RPUSH jobs job");
    assert_eq!(call(&mut proxy, "LPOP jobs"), Reply::bulk("job"));
    // With its drop-in, HAProxy would have reset the connection by the end of this.
    call(&mut operator, "BLPOP empty 8");
    assert_eq!(unclaimed(&mut operator, "jobs"), []);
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

/// Longer than a client is promised to have to wait.
const LATE: Duration = Duration::from_millis(3500);

fn send(client: &mut Client, command: &str) {
    client.queue(&command.split(' ').collect::<Vec<_>>());
    client.flush().unwrap();
}

/// ioredis times a command out, keeps its socket, and discards the reply. All these clients read theirs,
/// which is what the node would see of that.
#[test]
fn a_pop_that_waited_unread_through_a_pause_is_in_doubt() {
    let cluster = TestCluster::start(1);
    let [mut plain, mut blocking, mut patient, mut held] = [(); 4].map(|()| cluster.client("eu"));
    call(&mut held, "WB.HOLD 600000");
    call(&mut plain, "RPUSH late 1 2 3");
    call(&mut blocking, "RPUSH timely 1 2 3");
    call(&mut patient, "PING");

    cluster.pause("eu").unwrap();
    let mut unaccepted = cluster.client("eu");
    send(&mut plain, "LPOP late");
    send(&mut blocking, "BLPOP late 0.1");
    send(&mut unaccepted, "LPOP late");
    send(&mut patient, "BLPOP timely 600");
    send(&mut held, "LPOP timely");
    thread::sleep(LATE);
    cluster.resume("eu").unwrap();
    let is_popped = |client: &mut Client| !matches!(client.receive().unwrap(), Reply::Error(_));
    let late = [&mut plain, &mut blocking, &mut unaccepted].map(is_popped);
    let timely = [&mut patient, &mut held].map(is_popped);
    assert!(late.contains(&true) && timely.contains(&true), "{late:?} {timely:?}");
    // The pause says nothing about what is sent after it.
    cluster.wait_ready("eu").unwrap();
    call(&mut plain, "LPOP timely");

    cluster.stop("eu").unwrap();
    let mut client = cluster.client("ap");
    let Reply::Integer(listed) = call(&mut client, "LLEN late") else { panic!() };
    assert_eq!(unclaimed(&mut client, "late").len() as i64 + listed, 3);
    assert_eq!(unclaimed(&mut client, "timely"), []);
}

#[test]
fn a_blocking_pop_is_in_doubt_if_its_client_seems_to_have_given_it_up() {
    let cluster = TestCluster::start(1);
    let [mut silent, mut restless] = [(); 2].map(|()| cluster.client("eu"));
    send(&mut silent, "BLPOP silent 0");
    send(&mut restless, "BLPOP restless 0");
    let mut client = cluster.client("ap");
    eventually("both to park", || {
        text(&call(&mut client, "INFO memory")).contains("waiters:2").then_some(())
    });
    thread::sleep(LATE);
    send(&mut restless, "PING");
    call(&mut client, "RPUSH silent job");
    call(&mut client, "RPUSH restless job");
    for worker in [&mut silent, &mut restless] {
        assert!(matches!(worker.receive().unwrap(), Reply::Array(_)));
    }
    cluster.stop("eu").unwrap();
    assert_eq!(unclaimed(&mut client, "silent"), []);
    assert_eq!(unclaimed(&mut client, "restless"), [Reply::bulk("job")]);
}

/// go-redis sends a whole pipeline again if its first reply is `TRYAGAIN` and a space.
#[test]
fn go_redis_is_not_invited_to_repeat_a_pipeline() {
    let cluster = TestCluster::start(2);
    let [up, down] = [0, 1].map(|shard| key_in_shard("key", shard, 2));
    for node in ["us-east-1", "us-west-1", "eu-1", "ap-1"] {
        cluster.kill(node).unwrap();
    }
    let mut client = cluster.client("eu-0");
    call(&mut client, "CLIENT SETINFO LIB-NAME go-redis");
    let mut first_is_tryagain = |commands: &[&str]| {
        commands.iter().for_each(|it| client.queue(&it.split(' ').collect::<Vec<_>>()));
        let replies = Vec::from_iter(commands.iter().map(|_| client.receive().unwrap()));
        let Reply::Error(first) = &replies[0] else { panic!("{replies:?}") };
        assert!(first.starts_with("TRYAGAIN\t") || first.starts_with("UNKNOWN "), "{first}");
        first.starts_with("TRYAGAIN")
    };
    let (refused, read, push) =
        (format!("RPUSH {down} x"), format!("LLEN {down}"), format!("RPUSH {up} x"));
    eventually("a lone write's refusal", || first_is_tryagain(&[&refused]).then_some(()));
    assert!(first_is_tryagain(&[&refused]));
    assert!(first_is_tryagain(&[&read]));

    let large = format!("RPUSH {up} {}", "x".repeat(4 << 20));
    for head in [&refused, &read, &format!("WATCH {down}")] {
        first_is_tryagain(&[head, &push]);
    }
    first_is_tryagain(&[&refused, &large]);
    first_is_tryagain(&[&refused, "MULTI", &push, "EXEC"]);
    // The healthy shard has served all along.
    assert_ne!(call(&mut cluster.client("eu-0"), &format!("LLEN {up}")), Reply::Integer(0));
}

#[test]
fn unfinished_commands_and_transactions_are_bounded_for_the_whole_node() {
    let cluster = TestCluster::start(1);
    let argument = format!("${}\r\n{}\r\n", 15 << 20, "x".repeat(15 << 20));
    let unfinished = format!("*6\r\n$5\r\nRPUSH\r\n$1\r\nq\r\n{}", argument.repeat(3));
    let transaction = format!("MULTI\r\n*5\r\n$5\r\nRPUSH\r\n$1\r\nq\r\n{}", argument.repeat(3));
    let hoard = |request: &String| {
        let mut socket = cluster.socket("eu");
        socket.write_all(request.as_bytes()).unwrap();
        socket
    };
    // They send 900 MiB in all, and the node keeps at most 256.
    let hoarders = Vec::from_iter([&unfinished, &transaction].repeat(10).into_iter().map(hoard));
    for mut oldest in hoarders.iter().take(14) {
        let mut replies = String::new();
        oldest.read_to_string(&mut replies).unwrap();
        assert!(replies.contains("-OOM "), "{replies}");
    }
    let mut client = cluster.client("eu");
    eventually("the memory to be freed", || {
        let info = text(&call(&mut client, "INFO memory"));
        let used = info.lines().find_map(|line| line.strip_prefix("used_memory:"))?;
        (used.parse::<usize>().unwrap() < 600 << 20).then_some(())
    });
    // The hoarders that are left do not keep out an honest large command.
    let value = "x".repeat(15 << 20);
    call(&mut client, "MULTI");
    let reply = call(&mut client, &format!("RPUSH q {value} {value} {value}"));
    assert_eq!(reply, Reply::simple("QUEUED"));
}

#[test]
fn idle_sockets_on_the_http_port_do_not_keep_out_a_health_check() {
    let cluster = TestCluster::start(1);
    let address = cluster.http_addr("eu").unwrap();
    // If each batch of these had to time out first, the check would wait for half a minute.
    let began = Instant::now();
    let _idlers = Vec::from_iter((0..900).map(|_| TcpStream::connect(address).unwrap()));
    let mut check = TcpStream::connect(address).unwrap();
    check.write_all(b"GET /health HTTP/1.1\r\n\r\n").unwrap();
    let mut response = String::new();
    check.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 "), "{response}");
    assert!(began.elapsed() < Duration::from_secs(15));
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
    let report = thread::scope(|scope| {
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
