//! `waybill local resize` and `waybill rebalance`, on clusters that are in use.

use std::collections::BTreeMap;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, thread};

use crate::common::{TestCluster, WAYBILL, call, eventually, text};
use lab::local::Fault;
use lab::{Client, Login};
use resp::Reply;

fn command(cluster: &TestCluster, words: &str) -> Command {
    let mut command = Command::new(WAYBILL);
    command.args(words.split(' ')).arg("--dir").arg(cluster.dir());
    command
}

pub fn run(cluster: &TestCluster, words: &str) -> Result<String, String> {
    let output = command(cluster, words).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

/// A client whose commands wait out any slowness of the machine that runs the test.
fn patient(cluster: &TestCluster, target: &str) -> Client {
    let mut client = cluster.client(target);
    assert_eq!(call(&mut client, "WB.HOLD 60000"), Reply::OK);
    client
}

fn status(client: &mut Client, shard: usize) -> BTreeMap<String, String> {
    let Reply::Array(words) = call(client, &format!("WB.MOVE STATUS {shard}")) else { panic!() };
    words.chunks(2).map(|pair| (text(&pair[0]), text(&pair[1]))).collect()
}

/// How many of database 0's slots the shard owns.
fn slot_count(client: &mut Client, shard: usize) -> usize {
    let owned: cluster::SlotSet = status(client, shard)["owns"].parse().unwrap();
    owned.intersection(&cluster::Database::ZERO.slots().into()).len()
}

/// Only a strict pipeline across shards outlasts a node that the machine keeps waiting. In the order of their slots, the keys
/// seldom change shard.
fn fill(client: &mut Client, keys: usize, bytes: usize) {
    let value = "x".repeat(bytes);
    let mut keys = Vec::from_iter((0..keys).map(|key| format!("key{key}")));
    keys.sort_by_key(|key| cluster::slot_of(key.as_bytes()));
    assert_eq!(call(client, "WB.WRITES STRICT"), Reply::OK);
    keys.iter().for_each(|key| client.queue(&["SET", key, &value]));
    keys.iter().for_each(|key| assert_eq!(client.receive().unwrap(), Reply::OK, "{key}"));
    assert_eq!(call(client, "WB.WRITES OVERLAPPED"), Reply::OK);
}

/// Increments counters in many slots while `work` runs. Every reply must be the next number.
fn while_counting(mut client: Client, work: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            for turn in (0..).take_while(|&turn| turn < 8 || !stop.load(Relaxed)) {
                let reply = call(&mut client, &format!("INCR counter{}", turn % 8));
                assert_eq!(reply, Reply::Integer(turn / 8 + 1));
            }
        });
        let _stop = Stop(&stop);
        work();
    });
}

#[test]
fn a_cluster_with_tls_and_users_grows_and_shrinks_under_its_clients() {
    let hash = node::hash_password(b"a-password-of-some-length").unwrap();
    let cluster = TestCluster::start_with(1, |options| {
        (options.tls, options.regions) = (true, Some(3));
        options.settings =
            format!("user = [{{ name = 'app', role = 'read-write', password_hash = '{hash}' }}]");
        let (user, password) = (Some("app".into()), Some("a-password-of-some-length".into()));
        options.login = Login { user, password, ..Login::default() };
    });
    let first_nodes = cluster.nodes().unwrap();
    let select = |target: &str, database: usize| {
        let mut client = patient(&cluster, target);
        assert_eq!(call(&mut client, &format!("SELECT {database}")), Reply::OK);
        client
    };
    let databases = [0, 1, 15];
    let mut workers = databases.map(|database| {
        fill(&mut select("eu-0", database), 100, 10);
        let mut worker = select("us-west-0", database);
        worker.queue(&["BLPOP", "jobs", "0"]);
        worker.flush().unwrap();
        worker
    });

    while_counting(select("us-east-0", 2), || {
        // The second column leaves, and comes back with another shard.
        for shards in [3, 1, 2] {
            run(&cluster, &format!("local resize --shards {shards}")).unwrap();
            let nodes = cluster.nodes().unwrap();
            assert_eq!(nodes.len(), 3 * shards);
            assert!(first_nodes.iter().all(|node| nodes.contains(node)), "{nodes:?}");
            assert_eq!(fs::read_dir(cluster.dir().join("data")).unwrap().count(), nodes.len());
            for (node, database) in nodes.iter().zip(databases.into_iter().cycle()) {
                assert_eq!(call(&mut select(&node.name, database), "DBSIZE"), Reply::Integer(100));
            }
        }
    });

    for (worker, database) in workers.iter_mut().zip(databases) {
        call(&mut select("eu-1", database), &format!("RPUSH jobs job{database}"));
        let Reply::Array(popped) = worker.receive().unwrap() else { panic!() };
        assert_eq!(text(&popped[1]), format!("job{database}"));
    }
    assert_eq!(cluster::Config::load(&cluster.config_path()).unwrap().users.len(), 1);
    cluster.assert_replicas_agree();
}

#[test]
fn a_region_is_added_and_dropped_and_the_cluster_then_starts_again() {
    let cluster = TestCluster::start_with(1, |options| options.regions = Some(3));
    let first_nodes = cluster.nodes().unwrap();
    fill(&mut patient(&cluster, "eu"), 100, 10);
    while_counting(patient(&cluster, "us-east"), || {
        run(&cluster, "local resize --regions 4").unwrap();
        assert_eq!(call(&mut patient(&cluster, "ap"), "STRLEN key7"), Reply::Integer(10));
        run(&cluster, "local resize --regions 3").unwrap();
    });
    assert_eq!(cluster.nodes().unwrap(), first_nodes);

    cluster.inject(&Fault::Kill { target: "all".into() }).unwrap();
    cluster.inject(&Fault::Start { target: "all".into() }).unwrap();
    cluster.wait_ready("all").unwrap();
    assert_eq!(call(&mut patient(&cluster, "eu"), "DBSIZE"), Reply::Integer(108));
    cluster.assert_replicas_agree();
}

#[test]
fn a_killed_resize_can_be_cancelled_or_resumed_and_one_that_would_not_fit_is_refused() {
    let cluster = TestCluster::start_with(1, |options| {
        (options.regions, options.settings) = (Some(3), "limits.max_memory = '8 MiB'".into());
    });
    let mut client = patient(&cluster, "eu-0");
    fill(&mut client, 500, 10_000);
    let kill_in_a_move = |client: &mut Client| {
        let mut resize = command(&cluster, "local resize --shards 2 --pace 1");
        let mut resize = resize.stdout(Stdio::null()).spawn().unwrap();
        eventually("a move", || (status(client, 0)["phase"] == "copying").then_some(()));
        resize.kill().and_then(|()| resize.wait()).unwrap();
    };

    kill_in_a_move(&mut client);
    eventually("status to show the move", || {
        let (Ok(screen) | Err(screen)) = run(&cluster, "status");
        screen.contains("from shard 0 to 1: copied").then_some(())
    });
    assert!(run(&cluster, "rebalance --cancel").unwrap().contains("Cancelled the move"));
    assert!(run(&cluster, "rebalance --dry-run").unwrap().contains("The plan has 1 move"));
    assert_eq!(slot_count(&mut client, 1), 0);

    kill_in_a_move(&mut client);
    assert!(run(&cluster, "local resize --shards 2").unwrap().contains("Resuming"));
    assert!((7000..9400).contains(&slot_count(&mut client, 1)));
    assert_eq!(call(&mut client, "DBSIZE"), Reply::Integer(500));

    fill(&mut client, 900, 10_000);
    let refusal = run(&cluster, "local resize --shards 1").unwrap_err();
    assert!(refusal.contains("would not fit in memory"), "{refusal}");
    assert_eq!(cluster.nodes().unwrap().len(), 6);
    assert_eq!(call(&mut client, "DBSIZE"), Reply::Integer(900));
}

#[test]
fn an_isolated_slot_has_its_shard_to_itself() {
    let cluster = TestCluster::start_with(2, |options| options.regions = Some(3));
    let mut client = patient(&cluster, "eu-0");
    fill(&mut client, 100, 10);
    let said = run(&cluster, "rebalance --isolate 100").unwrap();
    assert!(said.contains("Shard 0 is set aside for slot 100."), "{said}");
    assert_eq!(status(&mut client, 0)["owns"], "100");
    assert_eq!(call(&mut client, "DBSIZE"), Reply::Integer(100));
    let refusal = run(&cluster, "rebalance --isolate 9000 --drain 0").unwrap_err();
    assert!(refusal.contains("cannot have a shard to itself"), "{refusal}");
}

/// The gateway of eu-1 has never had a client. So with eu-0 down, it has no link on which to hear
/// that shard 0 has gained slots.
#[test]
fn a_shard_is_removed_while_a_node_that_would_take_its_slots_is_down() {
    let cluster = TestCluster::start_with(1, |options| options.regions = Some(3));
    let mut client = patient(&cluster, "us-east-0");
    fill(&mut client, 100, 10);
    let mut subscriber = cluster.client("us-west-0");
    call(&mut subscriber, "PSUBSCRIBE *");
    let mut assert_heard = || {
        for channel in (0..12).map(|number| format!("channel{number}")) {
            client.queue(&["PUBLISH", &channel, "m"]);
        }
        for number in 0..12 {
            assert!(!client.receive().unwrap().is_error());
            let Reply::Array(words) = subscriber.receive().unwrap() else { panic!() };
            assert_eq!(text(&words[2]), format!("channel{number}"));
        }
    };
    run(&cluster, "local resize --shards 3").unwrap();
    assert_heard();
    cluster.inject(&Fault::Kill { target: "eu-0".into() }).unwrap();
    run(&cluster, "local resize --shards 2").unwrap();
    assert_heard();
    assert_eq!(cluster.nodes().unwrap().len(), 6);
    assert_eq!(call(&mut patient(&cluster, "eu-1"), "DBSIZE"), Reply::Integer(100));
}

#[test]
fn a_move_is_cancelled_while_its_taker_is_down_and_leaves_no_copy() {
    let cluster = TestCluster::start_with(2, |options| options.regions = Some(3));
    let mut client = patient(&cluster, "eu-0");
    fill(&mut client, 100, 10_000);
    assert_eq!(call(&mut client, "WB.MOVE START 0 1 0-8191 PACE 1"), Reply::OK);
    eventually("a copy", || (status(&mut client, 0)["copied_bytes"] != "0").then_some(()));
    let takers = ["us-east-1", "us-west-1", "eu-1"].map(String::from);
    takers.iter().for_each(|it| cluster.inject(&Fault::Kill { target: it.clone() }).unwrap());

    let said = run(&cluster, "rebalance --cancel").unwrap_err();
    assert!(said.contains("Cancelled the move") && said.contains("came from shard 1"), "{said}");
    assert_eq!(status(&mut client, 0)["last"], "cancelled");
    cluster.inject(&Fault::Start { target: "all".into() }).unwrap();
    cluster.wait_ready("all").unwrap();
    eventually("the copy to be freed", || {
        status(&mut client, 1)["taking"].is_empty().then_some(())
    });
    assert_eq!(call(&mut client, "DBSIZE"), Reply::Integer(100));
}
