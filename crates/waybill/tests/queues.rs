//! Safe re-sends, writes that change nothing, turns at `WATCH`, and what an operator sees of queues.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use crate::common::watching::{await_status, draw_page, get, metric};
use crate::common::{TestCluster, call, eventually, text};
use lab::Client;
use resp::Reply;

#[test]
fn a_push_that_is_sent_again_after_its_node_is_killed_queues_nothing() {
    let cluster =
        TestCluster::start_with(3, |it| it.settings = "clients.unique_pushes = ['q*']".into());
    let (mut first, mut second) = (cluster.client("eu"), cluster.client("ap"));
    let lines = ["rpush q a", "rpush q b", "rpush log a"];
    lines.iter().for_each(|line| drop(call(&mut first, line)));
    let mut worker = cluster.client("us-west");
    assert_eq!(text(&call(&mut worker, "lpop q")), "a");
    cluster.kill("eu-0").unwrap();
    lines.iter().for_each(|line| drop(call(&mut second, line)));
    assert_eq!(call(&mut second, "llen q"), Reply::Integer(1));
    assert_eq!(call(&mut second, "llen log"), Reply::Integer(2));

    // The copy of the job that was taken might have been meant, so it is kept.
    let Reply::Array(ledger) = call(&mut second, "wb.unclaimed q") else { panic!() };
    let [Reply::Array(entry)] = &ledger[..] else { panic!("{ledger:?}") };
    assert_eq!([text(&entry[1]), text(&entry[4])], ["a", "repeated"]);

    assert_eq!(call(&mut worker, "rpush q a"), Reply::Integer(2));

    // These hashes are in three shards.
    let across = ["multi", "hset a f v", "hset b f v", "hset c f v", "rpush q c", "exec"];
    across.repeat(2).iter().for_each(|line| assert!(!call(&mut second, line).is_error()));
    assert_eq!(call(&mut second, "llen q"), Reply::Integer(3));
    cluster.assert_replicas_agree();
}

#[test]
fn a_write_that_changes_nothing_is_a_read_which_misses_no_write() {
    let cluster = TestCluster::start(1);
    let (mut near, mut far) = (cluster.client("eu"), cluster.client("ap"));
    let reads = || metric(&get(&cluster, "eu", "/metrics").1, "replica_reads_total", "");
    let script = "eval return(redis.call('get',KEYS[1])and(redis.call('getdel',KEYS[1]))) 1 s";
    call(&mut far, "set lock theirs");
    for (line, change, effect) in [
        ("lpop q", "rpush q job", Reply::Bulk("job".into())),
        ("set lock mine nx", "del lock", Reply::OK),
        (script, "set s job", Reply::Bulk("job".into())),
    ] {
        let before = reads();
        eventually("it is answered as a read", || {
            assert_eq!(call(&mut near, line), Reply::Nil);
            (reads() >= before + 5.0).then_some(())
        });
        call(&mut far, change);
        assert_eq!(call(&mut near, line), effect);
        assert_eq!(call(&mut far, line), Reply::Nil);
    }
}

fn increment(client: &mut Client) -> bool {
    call(client, "watch n");
    let next = text(&call(client, "get n")).parse::<u64>().unwrap() + 1;
    call(client, "multi");
    call(client, &format!("set n {next}"));
    matches!(client.call(&["exec"]).unwrap(), Reply::Array(_))
}

#[test]
fn every_region_wins_a_watched_key_at_times() {
    const WINS: usize = 40;
    let cluster = TestCluster::start_with(1, |it| it.rtt = Default::default());
    call(&mut cluster.client("eu"), "set n 0");
    let total = &AtomicUsize::new(0);
    let contend = |mut client: Client| {
        let tries = (0..).take_while(|_| total.load(Ordering::Relaxed) < WINS);
        let wins = tries.filter(|_| increment(&mut client));
        wins.inspect(|_| _ = total.fetch_add(1, Ordering::Relaxed)).count()
    };
    let clients = ["us-east", "us-west", "eu", "ap"].map(|it| cluster.client(it));
    let wins = thread::scope(|scope| {
        clients.map(|it| scope.spawn(move || contend(it))).map(|it| it.join().unwrap())
    });
    assert!(wins.iter().all(|&it| it >= WINS / 20), "{wins:?}");
}

#[test]
fn an_operator_sees_the_depth_and_the_dead_letters_of_each_kind_of_queue() {
    let settings = "security.show_hot_keys_over_http = true";
    let cluster = TestCluster::start_with(1, |it| it.settings = settings.into());
    let mut client = cluster.client("ap");
    for line in [
        "rpush pla\"in a b c",
        "rpush leased a b c d",
        "wb.take leased taken 1 tries 1 dead",
        "wb.take leased taken 600000 tries 1 dead",
        "wb.later taken 600000 e",
        "xgroup create stream mail $ mkstream",
        "xadd stream * job a",
    ] {
        assert!(!matches!(call(&mut client, line), Reply::Error(_)), "{line}");
    }
    await_status(&cluster, 0, &["pla\\\"in", "leases", "stream / mail"]);
    let metrics = eventually("the metrics have the group", || {
        Some(get(&cluster, "eu", "/metrics").1).filter(|it| it.contains("kind=\"group\"} 1"))
    });
    for (name, kind, count) in [
        ("waiting", "list", 3.0),
        ("waiting", "leases", 2.0),
        ("taken", "leases", 1.0),
        ("delayed", "leases", 1.0),
        ("dead", "leases", 1.0),
        ("waiting", "group", 1.0),
    ] {
        let found = metric(&metrics, &format!("queue_{name}"), &format!("kind=\"{kind}\""));
        assert_eq!(found, count, "{name} of {kind}");
    }
    assert!(metric(&metrics, "queue_oldest_seconds", "kind=\"list\"") > 0.0);
    let page = draw_page(&cluster);
    let places = ["Needs attention", "stream / mail", "Regions and links"].map(|it| page.find(it));
    assert!(places[0].is_some() && places.is_sorted(), "{page}");
}
