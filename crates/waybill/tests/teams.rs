//! Teams that share a cluster: what an operator sees of each, and how one is capped.

use std::collections::BTreeMap;
use std::fs;

use lab::{Client, Login};
use resp::Reply;
use rustix::process::{Signal, kill_process};

use crate::cache::info;
use crate::common::watching::{draw_page, get, metric};
use crate::common::{TestCluster, WAYBILL, call, eventually, text};

const PASSWORD: &str = "a-password-of-some-length";
const NODE: &str = "eu-0";

fn login(user: &str) -> Login {
    Login { user: Some(user.into()), password: Some(PASSWORD.into()), ..Login::default() }
}

fn start(settings: &str) -> TestCluster {
    let hash = node::hash_password(PASSWORD.as_bytes()).unwrap();
    let settings = format!(
        "{settings}\nuser = [{{ name = 'dispatch', role = 'admin', password_hash = '{hash}' }}, \
         {{ name = 'reports', role = 'read-write', password_hash = '{hash}', scripts = true }}]"
    );
    TestCluster::start_with(2, |it| (it.settings, it.login) = (settings, login("dispatch")))
}

fn connect(cluster: &TestCluster, node: &str, user: &str) -> Client {
    Client::connect_as(cluster.addr(node).unwrap(), &login(user)).unwrap()
}

fn status(cluster: &TestCluster, user: &str) -> String {
    let mut command = std::process::Command::new(WAYBILL);
    command.args(["status", "--user", user, "--dir"]).arg(cluster.dir());
    String::from_utf8(command.env("WAYBILL_PASSWORD", PASSWORD).output().unwrap().stdout).unwrap()
}

fn run_script(client: &mut Client) -> Reply {
    client.call(&["EVAL", "for i = 1, 1e6 do end", "1", "monthly-report"]).unwrap()
}

/// The fields of one line of a section of `INFO`.
fn fields(client: &mut Client, section: &str, name: &str) -> BTreeMap<String, f64> {
    let Reply::Bulk(all) = call(client, &format!("INFO {section}")) else { panic!("no text") };
    let all = String::from_utf8_lossy(&all);
    let line = all.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix(':'));
    let pairs = line.unwrap_or_else(|| panic!("no {name} in {all}")).split(',');
    pairs
        .filter_map(|it| it.split_once('='))
        .map(|(name, it)| (name.into(), it.parse().unwrap()))
        .collect()
}

#[test]
fn status_the_page_and_the_metrics_name_the_user_and_only_an_admin_learns_the_keys() {
    let cluster = start("");
    let (dispatch, reports) =
        (&mut connect(&cluster, NODE, "dispatch"), &mut connect(&cluster, "ap", "reports"));
    let screen = eventually("the costly key and the queue to be named", || {
        for _ in 0..5 {
            call(dispatch, "RPUSH bookings job job");
            call(dispatch, "LPOP bookings");
            (0..20).for_each(|_| _ = call(dispatch, "GET harmless"));
            run_script(reports);
        }
        let screen = status(&cluster, "dispatch");
        let first_user = screen.lines().skip_while(|it| !it.starts_with("user ")).nth(1)?;
        let is_named = screen.contains("keys: monthly-report ") && screen.contains("\nbookings ");
        (first_user.starts_with("reports ") && is_named).then_some(screen)
    });
    assert!(screen.contains("of a core by reports"), "{screen}");

    let metrics = get(&cluster, "ap", "/metrics").1;
    assert!(metric(&metrics, "user_work_seconds_total", "user=\"reports\"") > 0.01);
    assert!(metric(&metrics, "user_received_bytes_total", "user=\"reports\"") > 100.0);
    let page = eventually("the page to show the user", || {
        std::thread::scope(|scope| {
            let page = scope.spawn(|| draw_page(&cluster));
            while !page.is_finished() {
                run_script(reports);
            }
            page.join().ok().filter(|page| page.contains("<td>reports</td>"))
        })
    });
    for shown in [metrics, page, get(&cluster, "ap", "/report").1, status(&cluster, "reports")] {
        assert!(!shown.contains("monthly-report") && !shown.contains("bookings"), "{shown}");
    }
}

#[test]
fn commandstats_count_work_and_not_commits_on_every_route_and_gateway() {
    let cluster = start("tuning.gateways = 3");
    let [admin, reader] = &mut ["dispatch", "reports"].map(|user| connect(&cluster, NODE, user));
    for command in ["SET {a}k 1", "SET {b}k 1", "RPUSH list a"] {
        call(admin, command);
    }
    eventually("the reader to be lent", || {
        call(reader, "GET {a}k");
        (info(admin, "lent_clients") == 1).then_some(())
    });
    assert!(!text(&call(admin, "INFO")).contains("cmdstat_"));
    call(admin, "CONFIG RESETSTAT");
    let commands =
        || metric(&get(&cluster, NODE, "/metrics").1, "user_commands_total", "user=\"reports\"");
    let before = commands();

    // Of these two keys, one is read here and the other is forwarded. They go singly, and then in a pipeline.
    let keys = || ["{a}k", "{b}k"].into_iter().cycle().take(100);
    keys().for_each(|key| _ = reader.call(&["GET", key]).unwrap());
    keys().for_each(|key| reader.queue(&["GET", key]));
    keys().for_each(|_| _ = reader.receive().unwrap());
    assert!(
        reader.call(&["GET", "list"]).unwrap().is_error()
            && reader.call(&["GET"]).unwrap().is_error()
    );
    let get = fields(admin, "commandstats", "cmdstat_get");
    assert_eq!(get["calls"] + get["rejected_calls"], 202.0, "{get:?}");
    assert!(
        get["rejected_calls"] >= 1.0 && get["failed_calls"] <= 1.0 && get["usec"] >= 100.0,
        "{get:?}"
    );
    assert_eq!(commands() - before, 202.0);

    // A commit takes at least 10 ms here.
    call(admin, "SET {a}k 2");
    eventually("the script to run", || (!run_script(admin).is_error()).then_some(()));
    assert!((0.5..100.0).contains(&fields(admin, "commandstats", "cmdstat_set")["usec_per_call"]));
    assert!(fields(admin, "latencystats", "latency_percentiles_usec_set")["p99"] < 100.0);
    assert!(fields(admin, "all", "latency_percentiles_usec_eval")["p99.9"] > 1000.0);

    eventually("hits and misses to be counted", || {
        _ = ["GET {a}absent", "GET {b}absent"].map(|it| call(reader, it));
        (info(admin, "keyspace_hits") >= 100 && info(admin, "keyspace_misses") > 0).then_some(())
    });
}

#[test]
fn a_reload_caps_a_team_on_its_open_connections() {
    let cluster = start("limits.max_memory = '64 MiB'\nclients.hold = '1m'");
    let [dispatch, reports] =
        &mut ["dispatch", "reports"].map(|user| connect(&cluster, NODE, user));
    assert_eq!(call(reports, "WB.HOLD 0"), Reply::OK);
    call(reports, "SELECT 3");
    call(reports, "RPUSH jobs a");
    assert!(!call(reports, "SETRANGE large 2000000 x").is_error());
    let reload = |from: &str, to: &str| {
        let file = fs::read_to_string(cluster.config_path()).unwrap();
        assert!(file.contains(from), "{file}");
        fs::write(cluster.config_path(), file.replace(from, to)).unwrap();
        for node in cluster.nodes().unwrap() {
            kill_process(cluster.pid(&node.name), Signal::HUP).unwrap();
        }
    };
    let fails_with = |reply: Reply, words: &str| {
        matches!(reply, Reply::Error(it) if it.contains(words)).then_some(())
    };

    reload("limits.max_memory", "database.3.max_memory = '1 MiB'\nlimits.max_memory");
    eventually("the cap", || fails_with(call(reports, "SET more 1"), "Database 3 is at its cap"));
    eventually("a warning", || {
        status(&cluster, "dispatch").contains("database 3 has 1.9 MiB of 1.0 MiB").then_some(())
    });
    assert_eq!(call(dispatch, "SET more 1"), Reply::OK);

    reload("scripts = true", "scripts = true, work_share = '0.01%'");
    eventually("the share", || fails_with(run_script(reports), "work_share"));
    assert_eq!(call(reports, "LPOP jobs"), Reply::bulk("a"));
    assert_eq!(call(reports, "DEL large"), Reply::Integer(1));
    assert!(
        metric(&get(&cluster, NODE, "/metrics").1, "user_slowed_total", "user=\"reports\"") > 0.0
    );
    cluster.assert_replicas_agree();
}
