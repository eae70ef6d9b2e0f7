//! `waybill config` and `waybill apply`. The operator edits copies, so a node can have a change only from the news.

use std::fs;
use std::path::PathBuf;

use rustix::process::{Signal, kill_process};

use super::*;

const PASSWORDS: [&str; 2] = ["the first password", "the second password"];

/// An operator's copy of the cluster file.
pub struct Operator {
    pub path: PathBuf,
    pub password: Option<&'static str>,
}

impl Operator {
    pub fn named(cluster: &TestCluster, name: &str) -> Operator {
        let path = cluster.dir().join(format!("{name}.toml"));
        fs::copy(cluster.config_path(), &path).unwrap();
        Operator { path, password: None }
    }

    pub fn text(&self) -> String {
        fs::read_to_string(&self.path).unwrap()
    }

    pub fn set(&self, lines: &str) -> &Operator {
        fs::write(&self.path, format!("{lines}\n{}", self.text())).unwrap();
        self
    }

    pub fn replace(&self, old: &str, new: &str) -> &Operator {
        assert!(self.text().contains(old), "{old}");
        fs::write(&self.path, self.text().replacen(old, new, 1)).unwrap();
        self
    }

    /// Returns all that was printed.
    #[track_caller]
    pub fn runs(&self, words: &str, code: i32, says: &str) -> String {
        let (found, printed) = self.tries(words);
        assert!(found == code && printed.contains(says), "{words}: {found}: {printed}");
        printed
    }

    pub fn tries(&self, words: &str) -> (i32, String) {
        let mut command = Command::new(WAYBILL);
        command.args(words.split(' ')).arg("--config").arg(&self.path);
        let output =
            command.envs(self.password.map(|it| ("WAYBILL_PASSWORD", it))).output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        (output.status.code().unwrap(), printed)
    }

    /// Checks that an edit is refused, and takes it back.
    #[track_caller]
    pub fn is_refused(&self, says: &str, edit: impl FnOnce(&Operator) -> &Operator) {
        let before = self.text();
        edit(self).runs("apply", 1, says);
        fs::write(&self.path, before).unwrap();
    }
}

fn await_max_memory(cluster: &TestCluster, except: &str, gibibytes: u64) {
    let line = format!("\r\nmaxmemory:{}\r\n", gibibytes << 30);
    for node in cluster.nodes().unwrap().iter().filter(|it| !except.contains(&it.name)) {
        eventually(&format!("{line} on {}", node.name), || {
            let info = cluster.connect(&node.name).ok()?.call(&["INFO"]).ok()?;
            text(&info).contains(&line).then_some(())
        });
    }
}

fn await_revision(cluster: &TestCluster, revision: u32) {
    eventually("one revision", || {
        nodes(cluster).iter().all(|it| it["revision"] == revision).then_some(())
    });
}

#[test]
fn a_doubtful_value_is_refused_if_it_is_new_and_raises_a_finding_if_it_is_stored() {
    let cluster = start(1, 0, "");
    let plain = std::fs::read_to_string(cluster.config_path()).unwrap();
    let doubtful = format!("cache.keys = ['a,b']\n{plain}");
    let edit = cluster.dir().join("edit.toml");
    std::fs::write(&edit, &doubtful).unwrap();
    let done = std::process::Command::new(crate::common::WAYBILL)
        .arg("apply")
        .arg("--config")
        .arg(&edit)
        .output()
        .unwrap();
    assert!(
        !done.status.success() && String::from_utf8_lossy(&done.stderr).contains("`cache.keys`")
    );

    std::fs::write(cluster.config_path(), doubtful).unwrap();
    rustix::process::kill_process(cluster.pid("eu-0"), rustix::process::Signal::HUP).unwrap();
    super::await_finding(&cluster, "doubtful-setting");
}

#[test]
fn a_change_reaches_every_node_and_of_two_edits_one_is_refused() {
    let cluster = start(2, 1, NEVER);
    let [first, second] = ["first", "second"].map(|name| Operator::named(&cluster, name));
    Queue::under(&cluster, "eu-0", 0, |_| {
        cluster.kill("eu-1,ap-spare-0").unwrap();
        first.set("limits.max_memory = '9 GiB'").runs(
            "apply",
            0,
            "No answer from ap-spare-0, eu-1",
        );
        await_max_memory(&cluster, "eu-1", 9);
        second.set("limits.max_memory = '1 GiB'").runs("apply", 1, "`waybill config`");
        second.replace("revision = 1", "revision = 2").runs("apply", 1, "`waybill config`");
        first.replace("9 GiB", "10 GiB").runs("apply", 0, "Revision 3");
        first.runs("apply", 0, "already");
        assert_eq!(second.runs("config", 0, "10 GiB"), first.text());
        cluster.start("eu-1,ap-spare-0").unwrap();
        await_max_memory(&cluster, "", 10);
        await_revision(&cluster, 3);

        fs::write(&second.path, first.text()).unwrap();
        let codes = std::thread::scope(|scope| {
            let edits = [first.replace("10 GiB", "11 GiB"), second.replace("10 GiB", "12 GiB")];
            edits.map(|it| scope.spawn(|| it.tries("apply").0)).map(|it| it.join().unwrap())
        });
        assert!(matches!(codes, [0, 1] | [1, 0]), "{codes:?}");
        await_max_memory(&cluster, "", 11 + codes[0] as u64);
        cluster.kill("all").unwrap();
        cluster.start("all").unwrap();
        await_max_memory(&cluster, "", 11 + codes[0] as u64);
    });

    // An edit of a node's own file counts only if that is the latest.
    let own = Operator { path: cluster.config_path(), password: None };
    own.set("limits.max_memory = '2 GiB'");
    kill_process(cluster.pid("eu-0"), Signal::HUP).unwrap();
    await_finding(&cluster, "reload-refused");
    fs::write(&own.path, own.runs("config", 0, "revision = 4")).unwrap();
    own.set("limits.max_clients = 77");
    kill_process(cluster.pid("eu-0"), Signal::HUP).unwrap();
    let expected = Reply::Array(["maxclients", "77"].map(Reply::bulk).into());
    eventually("the reload", || {
        (call(&mut cluster.client("eu-0"), "CONFIG GET maxclients") == expected).then_some(())
    });
}

#[test]
fn two_edits_through_different_shards_never_both_succeed_and_a_running_spare_stays_put() {
    let cluster = start(2, 1, NEVER);
    let [first, second] = ["first", "second"].map(|name| Operator::named(&cluster, name));
    let peer = cluster::Config::load(&first.path).unwrap().spares[0].peer.to_string();
    first.is_refused("a spare that runs", |it| it.replace(&peer, "127.0.0.1:1"));
    let codes = std::thread::scope(|scope| {
        let edits = [
            (first.set("limits.max_memory = '1 GiB'"), "apply"),
            (second.set("limits.max_memory = '2 GiB'"), "apply --via-shard 1"),
        ];
        edits.map(|(it, words)| scope.spawn(|| it.tries(words).0)).map(|it| it.join().unwrap())
    });
    assert_ne!(codes, [0, 0]);
    await_revision(&cluster, 2);
    if let Some(winner) = codes.iter().position(|&code| code == 0) {
        await_max_memory(&cluster, "", 1 + winner as u64);
    }
}

#[test]
fn a_bad_file_changes_nothing_and_limits_bind_at_once() {
    let cluster = start(2, 0, "");
    let operator = Operator::named(&cluster, "own");
    let peer = cluster::Config::load(&operator.path).unwrap().nodes[0].peer.to_string();
    operator.is_refused("line 1", |it| it.set("limits.max_memory = 'plenty'"));
    operator.is_refused("line 1", |it| it.set("[[["));
    operator.is_refused("revision = 2", |it| it.replace("revision = 1", "revision = 7"));
    operator.is_refused("is for cluster", |it| it.replace("local-", "other-"));
    operator.is_refused("cannot change", |it| it.replace("shards = [0]", "shards = [0, 1]"));
    operator.is_refused("peer address", |it| it.replace(&peer, "127.0.0.1:1"));
    operator
        .is_refused("generation", |it| it.replace("shards = [0]", "shards = [0]\ngeneration = 1"));
    operator.is_refused("TLS", |it| it.set("security.certificates = 'certs'"));
    operator.is_refused("lock you out", |it| it.set("limits.max_value = 10"));
    await_revision(&cluster, 1);

    let (mut client, write) = (cluster.client("eu"), ["SET", "k", &"v".repeat(2000)]);
    call(&mut client, &write.join(" "));
    operator.set(
        "limits.max_memory = 1000\nstorage.log_size = '2 GiB'\nstorage.transfer_rate = 9999999",
    );
    operator.runs("apply --dry-run", 0, ": storage.log_size.");
    await_revision(&cluster, 1);
    let mut await_reply = |start: &str| {
        eventually(start, || {
            format!("{:?}", client.call(&write).unwrap()).contains(start).then_some(())
        });
    };
    operator.runs("apply", 0, ": storage.log_size.");
    await_reply("OOM");
    // Another operator has claimed the next revision, and died.
    call(&mut cluster.client("ap"), "WB.REVISE 0 3 2 1234");
    operator.replace("max_memory = 1000", "max_memory = '3 GiB'").runs("apply", 0, "Revision 4");
    await_reply("OK");

    cluster.kill("eu-0,ap-0").unwrap();
    operator.replace("3 GiB", "4 GiB").runs("apply", 1, "--via-shard");
    operator.runs("apply --via-shard 1", 0, "Revision 5");
    cluster.start("eu-0,ap-0").unwrap();
    await_max_memory(&cluster, "", 4);
    operator.replace("4 GiB", "5 GiB").runs("apply", 0, "Revision 6");

    let mut resize = Command::new(WAYBILL);
    resize.args(["local", "resize", "--shards", "1", "--dir"]).arg(cluster.dir());
    assert!(resize.output().unwrap().status.success());
    await_max_memory(&cluster, "", 5);
}

#[test]
fn users_come_and_passwords_change_without_locking_anyone_out() {
    let cluster = start(1, 0, "");
    let mut operator = Operator::named(&cluster, "own");
    let [old, new] =
        PASSWORDS.map(|it| format!("'{}'", node::hash_password(it.as_bytes()).unwrap()));
    let user = |name, role| {
        format!("[[user]]\nname = '{name}'\nrole = '{role}'\npassword_hash = [{old}]\n[[node]]")
    };
    let log_in = |name, password| {
        let mut client = cluster.client("ap");
        client.call_ok(&["AUTH", name, password]).ok().map(|_| client)
    };
    let mut stranger = cluster.client("ap");
    operator.is_refused("lock you out", |it| it.replace("[[node]]", &user("app", "read-write")));
    operator.replace("[[node]]", &user("default", "admin"));
    operator.replace("[[node]]", &user("app", "read-write")).runs("apply", 0, "Revision 2");
    eventually("the end of a connection with no login", || stranger.call(&["PING"]).err());
    operator.runs("config", 1, "NOAUTH");
    operator.password = Some(PASSWORDS[0]);
    assert!(!operator.runs("config --user app", 1, "NOPERM").contains("argon2"));
    operator.runs("config", 0, "argon2");
    let http = cluster::Config::load(&operator.path).unwrap().nodes[0].http.clone().unwrap();
    let (mut socket, mut page) = (std::net::TcpStream::connect(http.as_str()).unwrap(), Vec::new());
    std::io::Write::write_all(&mut socket, b"GET /news HTTP/1.0\r\n\r\n").unwrap();
    std::io::copy(&mut socket, &mut page).unwrap();
    let page = String::from_utf8_lossy(&page);
    assert!(page.contains("revision = 2") && !page.contains("argon2"), "{page}");
    assert!(!waybill(&cluster, "status --json").1.contains("other-users"));

    let mut admin = log_in("default", PASSWORDS[0]).unwrap();
    operator.is_refused("lock you out", |it| it.replace("'admin'", "'read-only'"));
    operator.replace(&old, &format!("{old}, {new}")).runs("apply", 0, "Revision 3");
    eventually("both passwords", || {
        log_in("default", PASSWORDS[1]).and(log_in("default", PASSWORDS[0]))
    });
    operator.replace(&format!("{old}, "), "").runs("apply", 0, "Revision 4");
    eventually("the old one's end", || log_in("default", PASSWORDS[0]).is_none().then_some(()));
    assert_eq!(call(&mut admin, "SET k v"), Reply::OK);
}

#[test]
fn shards_come_and_go_and_a_file_that_is_out_of_date_adds_none() {
    let cluster = start(1, 0, "");
    let [operator, other] = ["own", "other"].map(|name| Operator::named(&cluster, name));
    let regions = ["us-east", "us-west", "eu"].map(|it| format!("--region {it}={it}-0"));
    let add = format!("add-shards {}", regions.join(" "));
    Queue::under(&cluster, "eu-0", 0, |_| {
        operator.runs(&add, 0, "revision 2");
        // It hears of the shard only later, so it must not found it.
        cluster.cut("us-west", None).unwrap();
        operator.runs("apply", 0, "No answer from us-west-0");
        cluster.heal().unwrap();
        other.runs(&add, 1, "`waybill config`");
        await_health(&cluster);
        other.runs("rebalance --drain 0", 0, "");
        operator.runs("remove-shards 0", 0, "That stops ap-0");
        operator.runs("apply", 0, "Revision 3");
        await_line(&cluster, "ap-0", "INFO left");
    });
}

#[test]
fn an_apply_that_begins_at_a_node_which_is_cut_off_goes_on_through_another() {
    let cluster = start(1, 0, "");
    let operator = Operator::named(&cluster, "own");
    operator.set("limits.max_memory = '9 GiB'");
    let mut first = cluster.client("us-east-0");
    cluster.cut("us-east", None).unwrap();
    // So no other node says that it is ready.
    cluster.pause("us-west-0,eu-0,ap-0").unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| operator.runs("apply", 0, "Revision 2"));
        eventually("its first request", || {
            text(&call(&mut first, "CLIENT LIST")).contains("wb.ask").then_some(())
        });
        cluster.resume("us-west-0,eu-0,ap-0").unwrap();
    });
    await_max_memory(&cluster, "us-east-0", 9);
}

#[test]
fn an_apply_that_a_disk_refuses_fails_until_the_node_has_saved_it() {
    let cluster = start(1, 0, NEVER);
    let (operator, obstacle) =
        (Operator::named(&cluster, "own"), cluster.data_dir("eu-0").join("news.draft"));
    eventually("a folder in the draft's place", || fs::create_dir(&obstacle).ok());
    operator.set("limits.max_clients = 77");
    for _ in 0..2 {
        operator.runs("apply", 1, "eu-0: cannot write");
    }
    await_finding(&cluster, "file-unsaved");
    fs::remove_dir(obstacle).unwrap();
    await_health(&cluster);
    operator.runs("apply", 0, "in force already");
}
