//! Nodes that still run, though their disks or their links do not work.

use lab::local::shim::Shim;
use resp::Reply;
use tempfile::TempDir;

use crate::common::watching::{await_status, get};
use crate::common::{TestCluster, WAYBILL, call, eventually, text};
use crate::disks::rig::{await_log, fill, start_again};

struct Rig {
    cluster: TestCluster,
    _shim: TempDir,
}

impl Rig {
    fn start(shards: usize, adjust: impl FnOnce(&mut lab::local::Options)) -> Rig {
        let folder = TempDir::new().unwrap();
        let shim = Shim::build(folder.path(), WAYBILL.as_ref()).unwrap();
        let cluster = TestCluster::start_with(shards, |options| {
            options.node_program = Some(shim.launcher());
            adjust(options);
        });
        Rig { cluster, _shim: folder }
    }

    fn inject(&self, fault: &str) {
        self.cluster.inject(&fault.parse().unwrap()).unwrap();
    }

    /// Sends it under `WB.ONCE` until it has an answer other than an error.
    fn insist(&self, node: &str, id: &str, command: &str) -> Reply {
        let (mut client, once) = (self.cluster.client(node), format!("WB.ONCE {id} {command}"));
        eventually(command, || Some(call(&mut client, &once)).filter(|it| !it.is_error()))
    }

    fn await_answer(&self, node: &str, path: &str, code: u16, words: &str) {
        let is_awaited = |got: &(u16, String)| got.0 == code && got.1.contains(words);
        eventually(path, || Some(get(&self.cluster, node, path)).filter(is_awaited));
    }
}

#[test]
fn full_disks_refuse_new_data_and_take_pops_and_deletes() {
    let rig = Rig::start(1, |_| {});
    rig.insist("eu-0", "jobs", "RPUSH jobs a b c");
    rig.insist("eu-0", "old", "SET old 1");
    let pid = rig.cluster.pid("eu-0");
    rig.inject("disk all full");
    let (mut client, write) = (rig.cluster.client("eu"), format!("SET new {}", "x".repeat(50_000)));
    eventually("OOM", || format!("{:?}", call(&mut client, &write)).contains("OOM").then_some(()));
    assert_eq!(text(&rig.insist("eu-0", "pop", "LPOP jobs")), "a");
    assert_eq!(rig.insist("ap-0", "delete", "DEL old"), Reply::Integer(1));
    await_status(&rig.cluster, 2, &["The disk has no room for more data"]);
    rig.await_answer("eu-0", "/health", 200, "ok");

    rig.inject("disk all sound");
    assert_eq!(rig.insist("eu-0", "push", "RPUSH jobs d"), Reply::Integer(3));
    assert_eq!(rig.cluster.pid("eu-0"), pid);
    rig.cluster.kill("all").unwrap();
    rig.cluster.start("all").unwrap();
    rig.cluster.wait_ready("all").unwrap();
    assert_eq!(text(&rig.insist("eu-0", "next", "LPOP jobs")), "b");
}

/// The room for the replies of `WB.ONCE` follows the data, of which a node has none while it loads.
#[test]
fn a_node_that_restarts_on_full_disks_takes_pops() {
    let rig = Rig::start(1, |it| it.settings = "storage.log_size = '32 MiB'".into());
    rig.insist("eu-0", "jobs", "RPUSH jobs a b c");
    fill(&rig.cluster, "eu", 0..60_000);
    let (mut client, value) = (rig.cluster.client("eu"), "x".repeat(1000));
    for batch in 0..30 {
        let ids = (0..200).map(|it| format!("{batch}:{it}"));
        ids.for_each(|id| client.queue(&["WB.ONCE", &id, "SET", "key:0", &value, "GET"]));
        (0..200).for_each(|_| _ = client.receive().unwrap());
    }
    rig.inject("disk all full");
    let write = format!("SET new {}", "x".repeat(500_000));
    eventually("OOM", || format!("{:?}", call(&mut client, &write)).contains("OOM").then_some(()));
    rig.cluster.kill("eu-0").unwrap();
    start_again(&rig.cluster, "eu-0");
    let is_open = |log: String| log.rsplit("loaded the").next().unwrap().contains("lane is open");
    await_log(&rig.cluster, "eu-0", "loaded the checkpoint");
    eventually("its lane", || is_open(rig.cluster.log("eu-0")).then_some(()));
    rig.await_answer("eu-0", "/ready", 200, "ok");
    // Its gateway may still be using another region's lane.
    for turn in 0..100 {
        rig.insist("eu-0", &format!("move{turn}"), "LMOVE jobs jobs LEFT RIGHT");
    }
}

#[test]
fn a_node_whose_disk_hangs_fails_its_health_check() {
    let rig = Rig::start(1, |_| {});
    rig.inject("disk eu-0 hung");
    rig.insist("us-east-0", "push", "RPUSH jobs a");
    rig.await_answer("eu-0", "/health", 503, "its disk has hung");
    await_status(&rig.cluster, 2, &["The disk hangs"]);
    rig.inject("disk eu-0 sound");
    rig.await_answer("eu-0", "/ready", 200, "ok");
}

#[test]
fn a_spare_takes_the_seat_of_a_node_whose_disk_hangs() {
    let rig = Rig::start(1, |options| options.spares = Some(1));
    rig.inject("disk eu-0 hung");
    rig.insist("us-east-0", "push", "RPUSH jobs a");
    let has_settled = |node: &&str| rig.cluster.log(node).contains("settled");
    eventually("a new holder", || {
        ["us-east-0", "us-west-0", "ap-0", "eu-spare-0"].into_iter().find(has_settled)
    });
    rig.cluster.kill("ap-0").unwrap();
    assert_eq!(text(&rig.insist("us-east-0", "pop", "LPOP jobs")), "a");
}

#[test]
fn a_node_without_its_long_links_serves_through_a_neighbour_and_leaves_its_balancer() {
    for tls in [false, true] {
        let rig = Rig::start(3, |options| options.tls = tls);
        let queue = lab::local::key_in_shard("jobs", 0, 3);
        rig.insist("us-east-0", "push", &format!("RPUSH {queue} a b c"));
        rig.inject("strand eu-0");
        rig.await_answer("eu-0", "/ready", 503, "reaches no other replica of shard 0");
        assert_eq!(text(&rig.insist("eu-0", "pop", &format!("LPOP {queue}"))), "a");
        let (mut client, length) = (rig.cluster.client("eu-0"), format!("LLEN {queue}"));
        let read =
            eventually("a read", || Some(call(&mut client, &length)).filter(|it| !it.is_error()));
        assert_eq!(read, Reply::Integer(2));
        rig.await_answer("eu-1", "/ready", 200, "ok");
        rig.inject("heal");
        rig.await_answer("eu-0", "/ready", 200, "ok");
    }
}

#[test]
fn a_cluster_that_is_taken_down_leaves_nothing_in_shared_memory() {
    let cluster = TestCluster::start(1);
    let folder = cluster.dir().to_string_lossy().into_owned();
    let count_notes = || {
        let files = std::fs::read_dir("/dev/shm").unwrap().flatten();
        let notes =
            files.filter(|it| it.file_name().to_string_lossy().starts_with("waybill-synced-"));
        notes
            .flat_map(|it| std::fs::read_to_string(it.path()))
            .filter(|it| it.contains(&folder))
            .count()
    };
    eventually("the notes", || (count_notes() == 4).then_some(()));
    drop(cluster);
    assert_eq!(count_notes(), 0);
}
