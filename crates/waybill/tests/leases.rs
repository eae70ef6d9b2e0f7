//! Leases and consumer groups, over real sockets.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use crate::common::{TestCluster, call, eventually, text};
use lab::Client;
use resp::Reply;

fn items(reply: &Reply) -> &[Reply] {
    if let Reply::Array(items) = reply { items } else { &[] }
}

/// The token, the item and the try of the first job.
fn job(reply: &Reply) -> Option<(i64, String, i64)> {
    let [Reply::Integer(token), item, Reply::Integer(tries)] = items(items(reply).first()?) else {
        panic!("{reply:?}")
    };
    Some((*token, text(item), *tries))
}

/// Sends a command, and returns once it is parked.
fn park(cluster: &TestCluster, node: &str, line: &str) -> Client {
    let (mut waiter, mut other) = (cluster.client(node), cluster.client(node));
    let Reply::Integer(id) = call(&mut waiter, "client id") else { panic!() };
    waiter.queue(&Vec::from_iter(line.split(' ')));
    waiter.flush().unwrap();
    eventually("it waits", || {
        text(&call(&mut other, &format!("client list id {id}"))).contains("flags=b").then_some(())
    });
    waiter
}

#[test]
fn a_worker_of_several_queues_is_woken_by_any_of_them() {
    let cluster = TestCluster::start(2);
    let mut producer = cluster.client("eu");
    let take = "wb.take {j}high {j}h 60000 or {j}low {j}l block 0";
    for (line, list, taken) in [
        ("rpush {j}low load", "{j}low", "{j}l"),
        ("rpush {j}high load", "{j}high", "{j}h"),
        ("wb.later {j}l 200 load", "{j}low", "{j}l"),
    ] {
        let mut worker = park(&cluster, "ap", take);
        call(&mut producer, line);
        let reply = worker.receive().unwrap();
        let [Reply::Integer(token), rest @ ..] = items(&items(&reply)[0]) else {
            panic!("{reply:?}")
        };
        let [item, list_name, stream] = ["load", list, taken].map(Reply::bulk);
        assert_eq!(rest, [item, Reply::Integer(1), list_name, stream]);
        assert_eq!(call(&mut worker, &format!("wb.done {taken} {token}")), Reply::OK);
    }
    cluster.assert_replicas_agree();
}

#[test]
fn time_alone_brings_a_job_to_a_worker_in_another_region() {
    let cluster = TestCluster::start(1);
    let mut first = cluster.client("eu");
    assert_eq!(call(&mut first, "wb.take q t 100 block 30"), Reply::NilArray);
    call(&mut first, "rpush q load");
    let (token, ..) = job(&call(&mut first, "wb.take q t 700")).unwrap();
    let (again, item, tries) =
        job(&call(&mut cluster.client("ap"), "wb.take q t 60000 block 0")).unwrap();
    assert!(again > token && (&item[..], tries) == ("load", 2));
    assert!(
        matches!(call(&mut first, &format!("wb.done t {token}")), Reply::Error(it) if it.starts_with("STALE"))
    );
    assert_eq!(call(&mut first, &format!("wb.done t {again}")), Reply::OK);

    let mut worker = park(&cluster, "ap", "wb.take q t 60000 block 0");
    call(&mut first, "wb.later t 300 delayed");
    assert_eq!(job(&worker.receive().unwrap()).unwrap().1, "delayed");
}

#[test]
fn a_consumer_waits_for_a_new_entry_for_an_idle_one_and_until_its_group_is_gone() {
    let cluster = TestCluster::start(1);
    let mut writer = cluster.client("eu");
    call(&mut writer, "xgroup create s g $ mkstream");
    for line in ["xreadgroup group g a streams s >", "xreadgroup group g a block 30 streams s >"] {
        assert_eq!(call(&mut writer, line), Reply::NilArray);
    }
    let first_id = |reply: Reply| text(&items(&items(&items(&items(&reply)[0])[1])[0])[0]);
    let mut consumer = park(&cluster, "ap", "xreadgroup group g a block 0 streams s >");
    call(&mut writer, "xadd s 1-1 f v");
    assert_eq!(first_id(consumer.receive().unwrap()), "1-1");
    assert_eq!(
        first_id(call(&mut writer, "xreadgroup group g b block 0 claim 700 streams s >")),
        "1-1"
    );

    let mut consumer = park(&cluster, "ap", "xreadgroup group g a block 0 streams s >");
    call(&mut writer, "xgroup destroy s g");
    assert!(matches!(consumer.receive(), Ok(Reply::Error(it)) if it.starts_with("NOGROUP")));
}

/// Takes jobs and books them until its node fails it. It drops every seventh job on its first try, as if it had died.
fn work(mut client: Client, is_over: &AtomicBool) -> anyhow::Result<()> {
    while !is_over.load(Ordering::Relaxed) {
        let reply = client.call(&["wb.take", "{j}:ready", "{j}:taken", "1500", "block", "200"])?;
        let Some((token, item, tries)) = job(&reply) else { continue };
        if tries == 1 && item.parse::<usize>().unwrap() % 7 == 0 {
            continue;
        }
        client.queue(&["multi"]);
        client.queue(&["wb.done", "{j}:taken", &token.to_string()]);
        client.queue(&["rpush", "{j}:booked", &item]);
        client.queue(&["exec"]);
        client.flush()?;
        (0..4).try_for_each(|_| client.receive().map(drop))?;
    }
    Ok(())
}

#[test]
fn every_job_is_booked_once_though_workers_and_a_region_die() {
    const JOBS: usize = 600;
    let cluster = TestCluster::start(1);
    let (mut dispatcher, is_over) = (cluster.client("eu"), &AtomicBool::new(false));
    let push =
        format!("rpush {{j}}:ready{}", String::from_iter((0..JOBS).map(|it| format!(" {it}"))));
    assert_eq!(call(&mut dispatcher, &push), Reply::Integer(JOBS as i64));
    let mut await_booked = |least: usize| {
        eventually("jobs are booked", || {
            matches!(call(&mut dispatcher, "llen {j}:booked"), Reply::Integer(it) if it >= least as i64).then_some(())
        })
    };
    thread::scope(|scope| {
        for region in ["us-east", "us-west", "eu", "ap"].repeat(8) {
            let client = cluster.client(region);
            scope.spawn(move || work(client, is_over));
        }
        // The workers must stop even if this fails.
        let watching = scope.spawn(|| {
            await_booked(JOBS / 4);
            cluster.kill("us-east-0").unwrap();
            await_booked(JOBS);
        });
        let watched = watching.join();
        is_over.store(true, Ordering::Relaxed);
        watched.unwrap();
    });
    let booked = call(&mut dispatcher, "lrange {j}:booked 0 -1");
    let mut booked =
        Vec::from_iter(items(&booked).iter().map(|it| text(it).parse::<usize>().unwrap()));
    booked.sort_unstable();
    assert_eq!(booked, Vec::from_iter(0..JOBS));
    for line in ["llen {j}:ready", "xlen {j}:taken"] {
        assert_eq!(call(&mut dispatcher, line), Reply::Integer(0));
    }
    assert_eq!(call(&mut dispatcher, "wb.unclaimed"), Reply::Array(Vec::new()));
}
