//! A node with several gateways, which its clients must see as one.

use std::process::Command;
use std::{fs, thread};

use lab::Client;
use resp::Reply;
use rustix::process::{Signal, kill_process};

use crate::cache::info;
use crate::common::{TestCluster, WAYBILL, call, eventually, text};

const NODE: &str = "eu-0";
const READERS: u64 = 8;

/// Connections that only read, and one that watches them.
struct Scene {
    cluster: TestCluster,
    operator: Client,
    readers: Vec<Client>,
}

impl Scene {
    fn start(settings: &str) -> Scene {
        let settings = format!("tuning.gateways = 3\n{settings}");
        Scene::of(TestCluster::start_with(2, |it| it.settings = settings))
    }

    fn of(cluster: TestCluster) -> Scene {
        let readers = (0..READERS).map(|_| cluster.client(NODE)).collect();
        let mut scene = Scene { operator: cluster.client(NODE), readers, cluster };
        assert_eq!(call(&mut scene.operator, "SET {a}k 0"), Reply::OK);
        assert_eq!(call(&mut scene.operator, "SET {b}k 0"), Reply::OK);
        scene.lend_all("0");
        scene
    }

    /// Each reads a key of either shard.
    fn read(&mut self, value: &str) {
        for (reader, key) in self.readers.iter_mut().zip(["{a}k", "{b}k"].iter().cycle()) {
            assert_eq!(text(&call(reader, &format!("GET {key}"))), value);
        }
    }

    fn lend_all(&mut self, value: &str) {
        eventually("every reading connection to be lent", || {
            self.read(value);
            (info(&mut self.operator, "lent_clients") == self.readers.len() as u64).then_some(())
        });
    }

    fn reload(&self, from: &str, to: &str) {
        let file = fs::read_to_string(self.cluster.config_path()).unwrap();
        assert!(file.contains(from));
        fs::write(self.cluster.config_path(), file.replace(from, to)).unwrap();
        kill_process(self.cluster.pid(NODE), Signal::HUP).unwrap();
    }
}

#[test]
fn lent_connections_see_each_write_and_keep_their_order_and_their_ids() {
    let mut scene = Scene::start("");
    let far = &mut scene.cluster.client("ap");
    for value in ["1", "2", "3", "4", "5"] {
        assert_eq!(call(far, &format!("MSET {{a}}k {value} {{b}}k {value}")), Reply::OK);
        scene.read(value);
    }
    let id = call(&mut scene.readers[0], "CLIENT ID");
    assert_eq!(call(&mut scene.readers[0], "WB.HOLD 60000"), Reply::OK);
    scene.lend_all("5");
    let reader = &mut scene.readers[0];
    for command in ["GET {a}k", "SET {a}k 6", "GET {a}k", "CLIENT ID"] {
        reader.queue(&Vec::from_iter(command.split(' ')));
    }
    reader.flush().unwrap();
    let replies = [(); 4].map(|()| reader.receive().unwrap());
    assert_eq!(replies, [Reply::bulk("5"), Reply::OK, Reply::bulk("6"), id]);
}

#[test]
fn info_client_and_monitor_cover_lent_connections() {
    let mut scene = Scene::start("");
    assert_eq!(info(&mut scene.operator, "gateways"), 3);
    let before = info(&mut scene.operator, "total_commands_processed");
    (0..10).for_each(|_| scene.read("0"));
    assert!(info(&mut scene.operator, "total_commands_processed") >= before + 10 * READERS);

    assert_eq!(call(&mut scene.readers[0], "CLIENT SETNAME doomed"), Reply::OK);
    scene.lend_all("0");
    let list = text(&call(&mut scene.operator, "CLIENT LIST"));
    assert_eq!(list.lines().count() as u64, READERS + 1, "{list}");
    let doomed = list.lines().find(|it| it.contains("name=doomed")).unwrap();
    let id = doomed.strip_prefix("id=").unwrap().split(' ').next().unwrap();
    scene.lend_all("0");
    assert_eq!(call(&mut scene.operator, &format!("CLIENT KILL ID {id}")), Reply::Integer(1));
    assert!(scene.readers.remove(0).call(&["GET", "{a}k"]).is_err());

    scene.lend_all("0");
    let mut monitor = scene.cluster.client(NODE);
    assert_eq!(call(&mut monitor, "MONITOR"), Reply::OK);
    scene.read("0");
    for _ in &scene.readers {
        assert!(format!("{:?}", monitor.receive().unwrap()).contains("GET"));
    }
    drop(monitor);

    scene.lend_all("0");
    scene.readers.clear();
    let operator = &mut scene.operator;
    eventually("them to end", || (info(operator, "connected_clients") == 1).then_some(()));
}

#[test]
fn lent_connections_count_towards_the_limit_on_clients() {
    let mut scene = Scene::start("limits.max_clients = 20");
    let addr = scene.cluster.addr(NODE).unwrap();
    let admit = || {
        let mut client = Client::connect(addr).ok()?;
        client.call_ok(&["PING"]).ok().map(|_| client)
    };
    let more = Vec::from_iter(std::iter::from_fn(admit).take(20));
    assert_eq!(more.len() as u64, 20 - READERS - 1);
    scene.readers.pop();
    eventually("room for another", admit);
}

#[test]
fn a_reload_ends_the_lent_connections_of_a_removed_user_under_tls() {
    let password = "a-long-enough-secret";
    let hash = node::hash_password(password.as_bytes()).unwrap();
    let user = |name| format!("{{ name = '{name}', role = 'admin', password_hash = '{hash}' }}");
    let mut scene = Scene::of(TestCluster::start_with(2, |it| {
        it.settings = format!("tuning.gateways = 3\nuser = [{}, {}]", user("app"), user("guest"));
        (it.login.user, it.login.password) = (Some("app".into()), Some(password.into()));
        it.tls = true;
    }));
    assert_eq!(call(&mut scene.readers[0], &format!("AUTH guest {password}")), Reply::OK);
    scene.lend_all("0");
    scene.reload("'guest'", "'other'");
    let mut guest = scene.readers.remove(0);
    eventually("the guest to be cut off", || guest.call(&["GET", "{a}k"]).err());
    scene.lend_all("0");
}

#[test]
fn a_reload_changes_their_number() {
    let mut scene = Scene::start("");
    for (from, to) in [(3, 5), (5, 1), (1, 2)] {
        scene.reload(&format!("gateways = {from}"), &format!("gateways = {to}"));
        eventually("that many gateways", || {
            scene.read("0");
            (info(&mut scene.operator, "gateways") == to).then_some(())
        });
    }
    scene.lend_all("0");
}

#[test]
fn a_node_leaves_in_good_order_while_its_connections_are_lent() {
    let Scene { cluster, readers, .. } = Scene::start("");
    thread::scope(|scope| {
        for mut reader in readers {
            scope.spawn(move || {
                while let Ok(reply) = reader.call(&["GET", "{a}k"]) {
                    assert!(reply == Reply::bulk("0") || reply.is_error(), "{reply:?}");
                }
            });
        }
        kill_process(cluster.pid(NODE), Signal::TERM).unwrap();
    });
    let has_left = |log: &String| log.lines().any(|it| it.contains(" left"));
    let log = eventually("it to leave", || Some(cluster.log(NODE)).filter(has_left));
    assert!(!log.contains("leaving takes too long"), "{log}");
}

#[cfg(target_os = "linux")]
#[test]
fn the_loads_of_one_machine_get_only_right_answers() {
    let words = "measure machine mix16,share-plain --keys 1000 --rounds 1 --warmup 0 --seconds 1";
    let output = Command::new(WAYBILL).args(words.split(' ')).args(["--up", "--rtt 10"]).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(String::from_utf8(output.stdout).unwrap().matches(" 0 wrong").count(), 2);
}

#[test]
fn nodes_host_several_shards_and_take_on_more() {
    let cluster = TestCluster::start_with(3, |it| it.shards_per_node = 2.try_into().ok());
    let hosted = || {
        let config = cluster::Config::load(&cluster.config_path()).unwrap();
        let in_eu = config.node_ids().map(|it| &config.nodes[it]).filter(|it| it.region == "eu");
        Vec::from_iter(in_eu.map(|it| it.shards.len()))
    };
    assert_eq!(hosted(), [2, 1]);
    let resize = ["local", "resize", "--shards", "5", "--dir"];
    let output = Command::new(WAYBILL).args(resize).arg(cluster.dir()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(hosted(), [2, 2, 1]);
    let client = &mut cluster.client(NODE);
    let pairs = String::from_iter((0..50).map(|it| format!(" k{it} {it}")));
    assert_eq!(call(client, &format!("MSET{pairs}")), Reply::OK);
    assert_eq!(text(&call(&mut cluster.client("ap"), "GET k49")), "49");
    cluster.assert_replicas_agree();
}
