//! Who keeps access once a file has been applied, and what the HTTP port shows and decides.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use cluster::{Config, ShardId};
use rustix::process::{Signal, kill_process};

use super::applying::Operator;
use super::*;

const PASSWORD: &str = "a password that is long enough";

/// A cluster with the users `default` and `former`.
fn guarded() -> (TestCluster, Operator) {
    let (cluster, operator) = guard(start(1, 0, NEVER));
    await_health(&cluster);
    (cluster, operator)
}

fn guard(cluster: TestCluster) -> (TestCluster, Operator) {
    let hash = node::hash_password(PASSWORD.as_bytes()).unwrap();
    let user = |name| format!("{{ name = '{name}', role = 'admin', password_hash = '{hash}' }}");
    let file = fs::read_to_string(cluster.config_path()).unwrap();
    cluster.kill("all").unwrap();
    fs::write(
        cluster.config_path(),
        format!("user = [{}, {}]\n{file}", user("default"), user("former")),
    )
    .unwrap();
    cluster.start("all").unwrap();
    let operator = Operator { password: Some(PASSWORD), ..Operator::named(&cluster, "own") };
    (cluster, operator)
}

/// The first word of the reply at eu-0.
fn log_in(cluster: &TestCluster, user: &str) -> String {
    let reply = eventually("a reply", || {
        cluster.connect("eu-0").ok()?.call(&["AUTH", user, PASSWORD]).ok()
    });
    let (Reply::Simple(line) | Reply::Error(line)) = reply else { panic!("{reply:?}") };
    line.split(' ').next().unwrap().into()
}

fn news_at_eu(cluster: &TestCluster) -> String {
    let config = Config::load(&cluster.config_path()).unwrap();
    let mut port =
        TcpStream::connect(config.listed("eu-0").unwrap().0.http.unwrap().as_str()).unwrap();
    write!(port, "GET /news HTTP/1.1\r\nhost: test\r\nconnection: close\r\n\r\n").unwrap();
    let mut page = Vec::new();
    port.read_to_end(&mut page).unwrap();
    String::from_utf8_lossy(&page).into()
}

#[test]
fn a_node_with_an_empty_disk_takes_no_login_until_it_has_the_file_in_force() {
    let (cluster, operator) = guarded();
    operator.replace("'former'", "'later'").runs("apply", 0, "Revision 2");
    cluster.cut("eu", None).unwrap();
    cluster.kill("eu-0").unwrap();
    cluster.wipe("eu-0").unwrap();
    for _ in 0..2 {
        cluster.start("eu-0").unwrap();
        assert_eq!(log_in(&cluster, "former"), "TRYAGAIN");
        cluster.kill("eu-0").unwrap();
    }
    cluster.start("eu-0").unwrap();
    cluster.heal().unwrap();
    let reply =
        eventually("a verdict", || Some(log_in(&cluster, "former")).filter(|it| it != "TRYAGAIN"));
    assert_eq!([reply, log_in(&cluster, "later")], ["WRONGPASS", "OK"]);
}

#[test]
fn a_node_that_has_lost_its_news_takes_no_login_until_it_has_heard_its_peers() {
    let (cluster, operator) = guarded();
    operator.replace("'former'", "'later'").runs("apply", 0, "Revision 2");
    let [news, copy] = ["news", "news.copy"].map(|it| cluster.data_dir("eu-0").join(it));
    let flip_a_bit = |path| {
        let mut bytes = fs::read(path).unwrap();
        bytes[20] ^= 1;
        fs::write(path, bytes).unwrap();
    };
    let losses: [&dyn Fn(); 3] =
        [&|| flip_a_bit(&news), &|| [&news, &copy].into_iter().for_each(flip_a_bit), &|| {
            fs::remove_file(&news).unwrap()
        }];
    for lose in losses {
        cluster.kill("all").unwrap();
        lose();
        for _ in 0..2 {
            cluster.kill("eu-0").unwrap();
            cluster.start("eu-0").unwrap();
            assert_eq!(log_in(&cluster, "former"), "TRYAGAIN");
        }
        cluster.start("all").unwrap();
        let verdict = || Some(log_in(&cluster, "former")).filter(|it| it != "TRYAGAIN");
        assert_eq!(eventually("a verdict", verdict), "WRONGPASS");
    }
    cluster.kill("all").unwrap();
    cluster.start("eu-0").unwrap();
    assert_eq!(log_in(&cluster, "later"), "OK");
}

#[test]
fn a_spare_that_cannot_read_its_source_is_not_told_that_it_needs_no_data() {
    let cluster = start(1, 1, NEVER);
    succeeds(&cluster, "backup --name eu-0 --to whole");
    cluster.kill("all").unwrap();
    cluster.wipe("eu-spare-0").unwrap();
    fs::create_dir(cluster.dir().join("unmounted")).unwrap();
    let restore = |from| waybill(&cluster, &format!("restore --name eu-spare-0 --from {from}"));
    fs::rename(cluster.dir().join("whole/setting"), cluster.dir().join("setting")).unwrap();
    for source in ["unmounted --at 2027-01-08T17:44:41Z", "unmounted", "missing", "whole"] {
        assert!(matches!(restore(source), (1, said) if said.contains("cannot tell")), "{source}");
    }
    fs::rename(cluster.dir().join("setting"), cluster.dir().join("whole/setting")).unwrap();
    assert!(matches!(restore("whole"), (0, said) if said.contains("needs no data")));
}

#[test]
fn an_emptied_node_whose_own_file_has_no_users_does_nothing_for_strangers() {
    let cluster = start(1, 0, NEVER);
    let hash = node::hash_password(PASSWORD.as_bytes()).unwrap();
    Operator::named(&cluster, "own")
        .set(&format!("user = [{{ name = 'default', role = 'admin', password_hash = '{hash}' }}]"))
        .runs("apply", 0, "Revision 2");
    cluster.cut("eu", None).unwrap();
    cluster.kill("eu-0").unwrap();
    cluster.wipe("eu-0").unwrap();
    cluster.start("eu-0").unwrap();
    let mut stranger = eventually("its port", || cluster.connect("eu-0").ok());
    let asked = stranger.call(&["WB.ASK", "anything"]).unwrap();
    assert!(matches!(&asked, Reply::Error(it) if it.starts_with("TRYAGAIN")), "{asked:?}");
    cluster.heal().unwrap();
    eventually("the end of its connection", || match stranger.call(&["INCR", "count"]) {
        Ok(Reply::Error(_)) => None,
        reply => Some(reply.unwrap_err()),
    });
    let count = eventually("a read", || {
        let mut client = cluster.connect("eu-0").ok()?;
        client.call_ok(&["AUTH", PASSWORD]).and_then(|_| client.call_ok(&["INCR", "count"])).ok()
    });
    assert_eq!(count, Reply::Integer(1));
}

#[test]
fn what_an_http_port_says_of_holders_does_not_decide_a_restore() {
    let cluster = start(1, 1, NEVER);
    succeeds(&cluster, "backup --name eu-0 --to whole");
    cluster.kill("all").unwrap();
    let config = Config::load(&cluster.config_path()).unwrap();
    let spare = config.listed("eu-spare-0").unwrap().0;
    let port = std::net::TcpListener::bind(spare.http.as_ref().unwrap().as_str()).unwrap();
    // This desk listens nowhere. It only makes the page.
    let desk = node::news::Desk::open(&cluster.config_path(), "eu-spare-0").unwrap();
    let holder = cluster::Holder::new(config.node_id("eu-0").unwrap(), 1, spare).settled();
    desk.publish(&cluster::Holders::from(&holder).into()).unwrap();
    let page = desk.public_news();
    std::thread::spawn(move || {
        for mut asker in port.incoming().flatten() {
            _ = asker.read(&mut [0; 1024]);
            _ = write!(asker, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", page.len());
            _ = asker.write_all(&page);
        }
    });
    eventually("the wrong holder", || {
        node::news::locate(&cluster.config_path()).unwrap().seat_of("eu-spare-0", None)
    });
    let printed = succeeds(&cluster, "restore --name eu-0 --from whole --replace");
    assert!(printed.contains("Restored shard 0"), "{printed}");
}

#[test]
fn a_backup_has_the_applied_file_although_its_node_has_missed_that() {
    let cluster = start(1, 0, NEVER);
    cluster.kill("eu-0").unwrap();
    Operator::named(&cluster, "own").set("limits.max_clients = 77").runs("apply", 0, "Revision 2");
    succeeds(&cluster, "backup --name eu-0 --to whole");
    cluster.kill("all").unwrap();
    let restore =
        |name| waybill(&cluster, &format!("restore --name {name} --from whole --replace"));
    assert!(restore("eu-0").1.contains("has revision 2"));

    fs::write(cluster.dir().join("whole/applied"), "torn").unwrap();
    assert_eq!(restore("ap-0").0, 0);
    cluster.wipe("ap-0").unwrap();
    assert!(matches!(restore("ap-0"), (1, said) if said.contains("move it away")));
}

#[test]
fn a_node_whose_disk_hangs_drops_a_removed_user() {
    let (cluster, operator) = guarded();
    // The node's next save cannot open its draft while this process has a lease on that.
    let hold = "import fcntl, signal, sys; signal.signal(signal.SIGIO, signal.SIG_IGN); draft = open(sys.argv[1]); \
        fcntl.fcntl(draft, fcntl.F_SETLEASE, fcntl.F_RDLCK); print(flush=True); sys.stdin.read()";
    let draft = cluster.data_dir("eu-0").join("news.draft");
    fs::write(&draft, "held").unwrap();
    let piped = std::process::Stdio::piped;
    let mut holder = Command::new("python3")
        .args(["-c", hold])
        .arg(&draft)
        .stdin(piped())
        .stdout(piped())
        .spawn()
        .unwrap();
    holder.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    operator.replace("'former'", "'later'").tries("apply");
    eventually("the removal", || (log_in(&cluster, "former") == "WRONGPASS").then_some(()));
    assert!(draft.metadata().is_ok_and(|it| it.len() == 4), "it waited for the disk");
    holder.wait().unwrap();
}

#[test]
fn a_ban_ends_a_running_transfer_and_subcommands_shun_the_node() {
    let cluster = start(1, 1, &format!("{NEVER}storage.transfer_rate = '1 MiB'"));
    let (mut client, operator) = (cluster.client("us-east"), Operator::named(&cluster, "own"));
    let mut state = 1u64;
    let mut letter = |_| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
        char::from(b'0' + (state >> 58) as u8)
    };
    for key in 0..60 {
        client
            .call(&["SET", &key.to_string(), &String::from_iter((0..1 << 20).map(&mut letter))])
            .unwrap();
    }
    fs::create_dir(cluster.dir().join("copies")).unwrap();
    std::thread::scope(|scope| {
        let copying = scope.spawn(|| waybill(&cluster, "backup --name eu-spare-0 --to copies/one"));
        eventually("the transfer", || {
            let draft = fs::read_dir(cluster.dir().join("copies")).ok()?.next()?.ok()?;
            let mut files = fs::read_dir(draft.path()).ok()?.flatten();
            files.any(|it| it.metadata().is_ok_and(|it| it.len() > 0)).then_some(())
        });
        let printed = operator.set("security.banned = ['eu-spare-0', 'ap-0', 'eu-9']").runs(
            "apply",
            0,
            "no node is named eu-9",
        );
        assert!(!printed.contains("no node is named eu-spare-0"));
        assert_ne!(copying.join().unwrap().0, 0);
        assert!(cluster.log("eu-0").contains("eu-spare-0 has been banned"));
    });
    let config = node::news::locate(&operator.path).unwrap();
    let dial = |name| {
        node::redis_client::connect(&config, config.node_id(name).unwrap(), &Default::default())
    };
    assert!(dial("eu-0").is_ok() && dial("ap-0").is_err());
}

#[test]
fn the_http_port_neither_shows_nor_decides_the_archive_which_is_private() {
    let cluster = start(1, 0, NEVER);
    let (operator, store) = (Operator::named(&cluster, "own"), cluster.dir().join("vault"));
    operator.is_refused("only 2 bytes", |it| it.set("limits.max_memory = 2"));
    let archive = format!("backup.to = 'file://{}'", store.display());
    fs::write(&store, "").unwrap();
    operator.is_refused("cannot be written", |it| it.set(&archive));
    fs::remove_file(&store).unwrap();
    fs::create_dir(&store).unwrap();
    fs::set_permissions(&store, fs::Permissions::from_mode(0o755)).unwrap();
    operator.set(&archive).set("cache.keys = ['payroll:*']").runs("apply", 0, "Revision 2");

    let page = news_at_eu(&cluster);
    assert!(
        page.contains("us-west-0") && !page.contains("vault") && !page.contains("payroll"),
        "{page}"
    );
    let found = node::news::locate(&cluster.config_path()).unwrap();
    assert_eq!((found.revision, &found.backup.to), (2, &None));
    let folder = eventually("the archive", || store.join(&found.cluster).metadata().ok());
    assert_eq!(folder.permissions().mode() & 0o777, 0o700);
}

#[test]
fn an_http_password_that_follows_an_apply_is_taken_up_and_reaches_a_joining_spare() {
    let cluster = TestCluster::start_with(1, |it| it.tls = true);
    Operator::named(&cluster, "own").set("limits.max_clients = 99").runs("apply", 0, "Revision 2");
    fs::write(cluster.dir().join("http.password"), PASSWORD).unwrap();
    let hosts = Operator { path: cluster.config_path(), password: None };
    hosts.set("security.http_password_file = 'http.password'");
    kill_process(cluster.pid("eu-0"), Signal::HUP).unwrap();
    eventually("the password", || news_at_eu(&cluster).contains(" 401 ").then_some(()));
    let port = lab::local::free_ports(1).unwrap();
    let token = succeeds(&cluster, &format!("invite --region eu --host 127.0.0.1 --port {port}"));
    let folder = cluster.dir().join("new");
    let joined = Command::new(WAYBILL)
        .args(["join", "--no-start", "--token", &token, "--dir"])
        .arg(&folder)
        .status();
    assert!(joined.unwrap().success());
    let security = Config::load(&folder.join("cluster.toml")).unwrap().security;
    assert_eq!(security.http_password_file, Some(folder.join("certs/http.password")));
    assert!(!cluster.log("eu-0").contains("was not reloaded"));
}

#[test]
fn excuse_sees_a_shard_whose_seats_spares_hold() {
    let cluster = start(2, 1, NEVER);
    let config = Config::load(&cluster.config_path()).unwrap();
    for &seat in config.hosts(ShardId(1)) {
        await_health(&cluster);
        succeeds(&cluster, &format!("drain {}", config.nodes[seat].name));
    }
    await_health(&cluster);
    let (code, printed) = waybill(&cluster, "excuse --shard 1 --accept-risk");
    assert!(code == 1 && printed.contains("shard 1 is serving"), "{printed}");
}

#[test]
fn a_cluster_that_has_lost_every_disk_is_restored_with_its_applied_users() {
    let (cluster, operator) = guarded();
    let archive =
        format!("backup = {{ to = 'file://{}/vault', log_every = '1s' }}", cluster.dir().display());
    operator.replace("'former'", "'later'").set(&archive).runs("apply", 0, "Revision 2");
    succeeds(&cluster, "backup --name eu-0 --to copy");
    let date = eventually("the archive", || {
        let listed: Value = serde_json::from_str(&operator.tries("backups --json").1).ok()?;
        let folder = cluster.dir().join("vault").join(listed[0]["cluster"].as_str()?);
        let mut files = fs::read_dir(folder.join("applied")).ok()?.flatten();
        // One that is being written has a suffix.
        files.find(|it| !it.file_name().to_string_lossy().contains('#'))?;
        Some(listed[0]["covers"][0]["to"].as_str()?.to_owned())
    });
    for source in ["copy".into(), format!("vault --at {date}")] {
        cluster.kill("all").unwrap();
        for node in cluster.nodes().unwrap() {
            cluster.wipe(&node.name).unwrap();
            succeeds(&cluster, &format!("restore --name {} --from {source}", node.name));
        }
        cluster.start("all").unwrap();
        eventually("a login", || (log_in(&cluster, "default") == "OK").then_some(()));
        assert_eq!(["former", "later"].map(|it| log_in(&cluster, it)), ["WRONGPASS", "OK"]);
    }
}

#[test]
fn a_restore_takes_up_no_file_that_an_earlier_restore_has_left_behind() {
    let (cluster, operator) = guarded();
    let restore = |source: &str, lost: &[&str]| {
        cluster.kill("all").unwrap();
        for name in lost {
            cluster.wipe(name).unwrap();
        }
        for node in cluster.nodes().unwrap() {
            succeeds(&cluster, &format!("restore --name {} --from {source} --replace", node.name));
        }
        cluster.start("all").unwrap();
        await_health(&cluster);
        eventually("a login", || (log_in(&cluster, "default") == "OK").then_some(()));
    };
    let vault = cluster.dir().join("vault");
    let applied = vault.join(Config::load(&cluster.config_path()).unwrap().cluster).join("applied");
    let last_archived = || {
        let editions = fs::read_dir(&applied).ok()?.flatten().filter_map(|it| {
            let name = it.file_name().into_string().ok()?;
            let (revision, time) = name.split_once('-')?;
            Some((time.parse::<u64>().ok()?, revision.parse::<u32>().ok()?))
        });
        editions.max().map(|(_, revision)| revision)
    };
    let table = format!("backup = {{ to = 'file://{}', log_every = '1s' }}", vault.display());
    operator.set(&table).runs("apply", 0, "Revision 2");
    let second = operator.text();
    succeeds(&cluster, "backup --name eu-0 --to early");
    operator.set("limits.max_clients = 77").runs("apply", 0, "Revision 3");
    operator.replace("clients = 77", "clients = 88").runs("apply", 0, "Revision 4");
    succeeds(&cluster, "backup --name eu-0 --to late");
    let date = eventually("the archive", || {
        last_archived().filter(|&it| it == 4)?;
        let listed: Value = serde_json::from_str(&operator.tries("backups --json").1).ok()?;
        Some(listed[0]["covers"][0]["to"].as_str()?.to_owned())
    });

    // Without the table, nodes on empty disks might be a copy of the cluster.
    Operator { path: cluster.config_path(), password: None }.set(&table);
    restore("early", &["us-east-0", "us-west-0", "eu-0", "ap-0"]);
    fs::write(&operator.path, second).unwrap();
    operator.replace("'former'", "'later'").runs("apply", 0, "Revision 3");
    eventually("its copy in the archive", || (last_archived()? == 3).then_some(()));
    for (source, lost) in [("late".into(), &[][..]), (format!("vault --at {date}"), &["eu-0"])] {
        restore(&source, lost);
        assert_eq!(["former", "later"].map(|it| log_in(&cluster, it)), ["WRONGPASS", "OK"]);
    }
}

#[test]
fn the_admin_can_excuse_a_node_that_stays_away_after_a_restore() {
    let cluster = TestCluster::start_with(2, |options| options.regions = Some(1));
    succeeds(&cluster, "backup --name us-east-0 --to copy");
    let (cluster, operator) = guard(cluster);
    cluster.kill("all").unwrap();
    for node in cluster.nodes().unwrap() {
        succeeds(&cluster, &format!("restore --name {} --from copy --replace", node.name));
    }
    cluster.start("us-east-0").unwrap();
    eventually("a login", || {
        let reply = cluster.connect("us-east-0").ok()?.call(&["AUTH", PASSWORD]).ok()?;
        matches!(reply, Reply::Simple(_)).then_some(())
    });
    eventually("the excuse", || {
        (operator.tries("excuse --shard 1 --accept-risk").0 == 0).then_some(())
    });
}

#[test]
fn the_unchanged_file_does_not_lock_out_an_admin_that_was_added_on_the_hosts() {
    let (cluster, operator) = guarded();
    operator.set("limits.max_clients = 99").runs("apply", 0, "Revision 2");
    cluster.kill("all").unwrap();
    fs::write(cluster.config_path(), operator.text().replace("'former'", "'rescue'")).unwrap();
    cluster.start("all").unwrap();
    await_health(&cluster);
    operator.runs("apply --user rescue", 1, "lock you out");
    assert_eq!(["former", "rescue"].map(|it| log_in(&cluster, it)), ["WRONGPASS", "OK"]);
}
