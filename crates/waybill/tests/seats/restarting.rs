//! `waybill restart` and `waybill upgrade`: to a later release and back, while slots move and nodes fail.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::thread;

use node::Level;
use tempfile::TempDir;

use super::*;

const EARLIER: &str = "unset WAYBILL_PLAYS_LATER_RELEASE";
const LATER: &str = "export WAYBILL_PLAYS_LATER_RELEASE=1";

/// The nodes' program: a script that runs one line, and then the real one.
struct Installed(TempDir);

impl Installed {
    fn cluster(shards: usize) -> (TestCluster, Installed) {
        let installed = Installed(TempDir::new().unwrap());
        installed.replace(EARLIER);
        let cluster = TestCluster::start_with(shards, |options| {
            (options.spares, options.settings) = (Some(1), NEVER.into());
            options.node_program = Some(installed.path());
        });
        (cluster, installed)
    }

    fn path(&self) -> PathBuf {
        self.0.path().join("waybill")
    }

    fn replace(&self, line: &str) {
        let draft = self.0.path().join("draft");
        fs::write(&draft, format!("#!/bin/bash\n{line}\nexec -a \"$0\" '{WAYBILL}' \"$@\"\n"))
            .unwrap();
        fs::set_permissions(&draft, fs::Permissions::from_mode(0o755)).unwrap();
        fs::rename(draft, self.path()).unwrap();
    }
}

/// From each time that a node was asked to restart until it listened again, as its log dates them.
fn absences(cluster: &TestCluster, name: &str) -> Vec<[String; 2]> {
    let (log, mut absences) = (cluster.log(name), Vec::new());
    let mut lines = log.lines();
    while let Some(first) = lines.find(|it| it.contains("as an operator asks")) {
        let last = lines.find(|it| it.contains(" listening") || it.contains("waiting as a spare"));
        absences.push([first, last.unwrap()].map(|it| it.split(' ').next().unwrap().to_owned()));
    }
    absences
}

/// Restarts all nodes, while some slots go to and fro. The queue of shard 0 is among them.
fn restart_under_moves(cluster: &TestCluster) {
    thread::scope(|scope| {
        let restart = scope.spawn(|| succeeds(cluster, "restart"));
        let (mut moves, mut nodes) = (0, ["eu-1", "ap-0"].into_iter().cycle());
        while !restart.is_finished() || moves < 2 {
            for [from, to] in [["0", "1"], ["1", "0"]] {
                let started = cluster.connect(nodes.next().unwrap()).and_then(|mut client| {
                    client.call_ok(&["WB.MOVE", "START", from, to, "0-8191"])
                });
                moves += usize::from(started.is_ok());
                thread::sleep(std::time::Duration::from_millis(200));
            }
        }
    });
}

fn await_all(cluster: &TestCluster) {
    let is_back = |it: &Value| it["state"] == "holding" || it["state"] == "spare";
    eventually("every node", || nodes(cluster).iter().all(is_back).then_some(()));
}

/// Restarts eu-0, and calls `meanwhile` between its two programs. The installed script begins with `line`.
fn between_programs<T>(
    (cluster, installed): &(TestCluster, Installed),
    line: &str,
    meanwhile: impl FnOnce() -> T,
) -> T {
    let gate = installed.0.path().join("gate");
    installed.replace(&format!(
        "{line}\nif [ $1 = node ]; then touch {gate:?}; while [ -e {gate:?} ]; do sleep 0.02; done; fi"
    ));
    thread::scope(|scope| {
        scope.spawn(|| succeeds(cluster, "restart eu-0"));
        eventually("the next program", || gate.exists().then_some(()));
        let result = meanwhile();
        fs::remove_file(&gate).unwrap();
        result
    })
}

/// Connects to the plain address of eu-0, and to that for cluster clients.
fn dial_both(config: &cluster::Config) -> [std::io::Result<TcpStream>; 2] {
    let node = &config.nodes[config.seat_of("eu-0", None).unwrap()];
    [&node.client, node.cluster.as_ref().unwrap()]
        .map(|it| TcpStream::connect(it.resolve().unwrap()))
}

#[test]
fn clients_wait_at_both_addresses_while_their_node_restarts() {
    let site = Installed::cluster(1);
    let config = cluster::Config::load(&site.0.config_path()).unwrap();
    for _ in 0..2 {
        let sockets = between_programs(&site, EARLIER, || {
            dial_both(&config)
                .map(|it| it.and_then(|mut it| it.write_all(b"PING\r\n").map(|()| it)))
        });
        for socket in sockets {
            let mut reply = [0; 7];
            socket.unwrap().read_exact(&mut reply).unwrap();
            assert_eq!(&reply, b"+PONG\r\n");
        }
    }
}

#[test]
fn a_pop_that_has_waited_too_long_between_two_programs_is_in_doubt() {
    let site = Installed::cluster(1);
    let mut operator = site.0.client("ap-0");
    call(&mut operator, "WB.HOLD 60000");
    call(&mut operator, "RPUSH jobs job");
    // A node that has only just started may refuse the pop.
    let _worker = eventually("a pop that gets the job", || {
        let mut worker = between_programs(&site, EARLIER, || {
            let mut worker = site.0.client("eu-0");
            worker.queue(&["LPOP", "jobs"]);
            worker.flush().unwrap();
            thread::sleep(cluster::LATE_AFTER);
            worker
        });
        worker.set_timeout(std::time::Duration::from_secs(60)).unwrap();
        (worker.receive().unwrap() == Reply::bulk("job")).then_some(worker)
    });
    eventually("the job to be listed", || {
        format!("{:?}", call(&mut operator, "WB.UNCLAIMED jobs")).contains("in-doubt").then_some(())
    });
}

#[test]
fn a_program_that_cannot_take_ports_over_finds_them_closed() {
    let site = Installed::cluster(1);
    let config = cluster::Config::load(&site.0.config_path()).unwrap();
    let unaware = "[ $1 != takes-over ] || exit 2";
    for (line, is_open) in [(EARLIER, true), (unaware, false), (EARLIER, true)] {
        let dialled = between_programs(&site, line, || dial_both(&config).map(|it| it.is_ok()));
        assert_eq!(dialled, [is_open; 2], "{line}");
    }
}

#[test]
fn a_node_that_is_formed_by_mistake_amid_an_upgrade_joins_and_does_not_finish_it() {
    let (cluster, installed) = Installed::cluster(1);
    let level = Level::OF_THIS_BUILD.0;
    installed.replace(LATER);
    succeeds(&cluster, "restart");
    cluster.kill("eu-0").unwrap();
    cluster.wipe("eu-0").unwrap();
    succeeds(&cluster, "form --name eu-0");
    // As the later release's `form` would.
    fs::write(cluster.data_dir("eu-0").join("shard-0/first-level"), (level + 1).to_string())
        .unwrap();
    cluster.start("eu-0").unwrap();
    cluster.wait_ready("eu-0").unwrap();
    let mut client = cluster.client("eu-0");
    call(&mut client, "WB.HOLD 60000");
    assert_eq!(call(&mut client, "INCR counter"), Reply::Integer(1));
    assert!(succeeds(&cluster, "upgrade").starts_with(&format!("Runs at level {level}.")));
}

#[test]
fn a_cluster_rolls_to_a_later_release_and_back_until_the_upgrade_is_finished() {
    let (cluster, installed) = Installed::cluster(2);
    let level = Level::OF_THIS_BUILD.0;
    let cannot_finish = |why: &str| {
        let (code, printed) = waybill(&cluster, "upgrade --finish");
        assert!(code == 1 && printed.contains(why), "{printed}");
    };
    Queue::under(&cluster, "eu-0", 0, |queue| {
        installed.replace(LATER);
        restart_under_moves(&cluster);
        cluster.cut("ap", None).unwrap();
        queue.goes_on();
        cluster.heal().unwrap();
        cluster.kill("us-west-1").unwrap();
        cannot_finish("no answer from us-west-1");

        installed.replace(EARLIER);
        cluster.start("us-west-1").unwrap();
        await_all(&cluster);
        cannot_finish("an older release runs on us-west-1");
        restart_under_moves(&cluster);
        assert_eq!(succeeds(&cluster, "upgrade"), format!("Runs at level {level}.\n"));

        installed.replace(LATER);
        let holders =
            Vec::from_iter(cluster.nodes().unwrap().into_iter().map(|it| it.name)).join(",");
        cluster.kill(&holders).unwrap();
        cluster.start(&holders).unwrap();
        await_all(&cluster);
        cannot_finish("an older release runs on ap-spare-0");
        succeeds(&cluster, "restart ap-spare-0 eu-spare-0 us-east-spare-0 us-west-spare-0");
        queue.goes_on();
        succeeds(&cluster, "upgrade --finish");
        succeeds(&cluster, "restart ap-0");
        assert_eq!(succeeds(&cluster, "upgrade"), format!("Runs at level {}.\n", level + 1));
    });

    for node in cluster.nodes_and_spares().unwrap() {
        assert!(absences(&cluster, &node.name).len() >= 2, "{}", node.name);
    }
    for shard in 0..2 {
        let regions = ["us-east", "us-west", "eu", "ap"];
        let mut all = regions.map(|it| absences(&cluster, &format!("{it}-{shard}"))).concat();
        all.sort();
        assert!(all.as_flattened().is_sorted(), "{all:?}");
    }
}

#[test]
fn a_restart_halts_before_any_shard_lacks_two_replicas() {
    let (cluster, installed) = Installed::cluster(1);
    let halts = |words: &str, why: &str| {
        let (code, printed) = waybill(&cluster, words);
        assert!(code == 1 && printed.contains(why), "{printed}");
    };
    Queue::under(&cluster, "us-west-0", 0, |_| {
        // Two operators at once, with nothing but the log between them.
        let pid = cluster.pid("eu-0");
        thread::scope(|scope| {
            scope.spawn(|| succeeds(&cluster, "restart eu-0"));
            succeeds(&cluster, "restart ap-0");
        });
        let mut both = ["eu-0", "ap-0"].map(|name| absences(&cluster, name)).concat();
        both.sort();
        assert!(both.len() == 2 && both.as_flattened().is_sorted(), "{both:?}");
        assert_eq!(cluster.pid("eu-0"), pid);

        halts("restart mars", "no node or region");
        installed.replace("exit 1");
        halts("restart", "would not start again");
        installed.replace("[ $1 = node ] && exit 1");
        halts("restart eu-0 ap-0 --timeout 1m", "eu-0 has not come back");
        halts("restart", "Nothing was restarted");
        assert_eq!(absences(&cluster, "ap-0").len(), 1);
    });
}

#[test]
fn a_restart_goes_past_a_node_that_is_replaced_as_it_restarts() {
    let (cluster, installed) = Installed::cluster(1);
    let gate = cluster.dir().join("gate");
    let wait = format!("until [ -e '{}' ]; do sleep 0.1; done", gate.display());
    installed.replace(&format!("[ \"$1\" = node ] && echo waiting at the gate >&2 && {wait}"));
    thread::scope(|scope| {
        let restart = scope.spawn(|| succeeds(&cluster, "restart eu-0 --timeout 10m"));
        await_line(&cluster, "eu-0", "waiting at the gate");
        let replaced = waybill(&cluster, "replace eu-0");
        fs::write(&gate, "").unwrap();
        assert_eq!(replaced.0, 0, "{replaced:?}");
        assert!(restart.join().unwrap().contains("Restarted eu-0"));
    });
}
