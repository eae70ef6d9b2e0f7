//! Which holders and which cluster file a restored cluster goes on with.

use std::fs;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use cluster::Edition;
use node::news::Relay;
use node::news::message::Ask;

use super::applying::Operator;
use super::*;

fn restore_on_empty_disks(cluster: &TestCluster, names: &str) {
    cluster.kill("all").unwrap();
    for name in names.split(',') {
        cluster.wipe(name).unwrap();
        succeeds(cluster, &format!("restore --name {name} --from whole"));
    }
}

#[test]
fn a_spare_that_remembers_other_holders_unseats_no_restored_node() {
    let cluster = start(1, 1, NEVER);
    for name in ["us-east-0", "us-west-0"] {
        await_health(&cluster);
        succeeds(&cluster, &format!("drain {name}"));
    }
    succeeds(&cluster, "backup --name eu-0 --to whole");
    let (holders, saved) =
        ("us-east-0,us-west-0,eu-0,ap-0", cluster.data_dir("ap-spare-0").join("news"));
    restore_on_empty_disks(&cluster, holders);
    cluster.start(&format!("eu-spare-0,{holders}")).unwrap();
    eventually("a read", || cluster.connect("us-east-0").ok()?.call_ok(&["LLEN", "jobs"]).ok());
    assert_eq!(call(&mut cluster.client("us-east-0"), "RPUSH jobs kept"), Reply::Integer(1));
    let remembers = || String::from_utf8_lossy(&fs::read(&saved).unwrap()).contains("st-spare-0");
    assert!(remembers());
    cluster.start("ap-spare-0").unwrap();
    eventually("the spare to forget them", || (!remembers()).then_some(()));
    cluster.start("us-east-spare-0,us-west-spare-0").unwrap();
    await_erasure(&cluster, "us-east-spare-0", 0);
    await_health(&cluster);
    succeeds(&cluster, "drain us-east-0");
    assert_eq!(call(&mut cluster.client("us-east-spare-0"), "LPOP jobs"), Reply::bulk("kept"));
}

#[test]
fn drained_nodes_that_kept_their_folders_tell_a_restored_cluster_who_followed_them() {
    let cluster = start(1, 1, NEVER);
    assert_eq!(call(&mut cluster.client("ap-0"), "RPUSH jobs kept"), Reply::Integer(1));
    for name in ["us-east-0", "us-west-0"] {
        await_health(&cluster);
        succeeds(&cluster, &format!("drain {name}"));
    }
    succeeds(&cluster, "backup --name ap-0 --to whole");
    let holders = "us-east-spare-0,us-west-spare-0,eu-0,ap-0";
    restore_on_empty_disks(&cluster, holders);
    cluster.start(&format!("us-east-0,us-west-0,{holders}")).unwrap();
    let read = || cluster.connect("us-east-spare-0").ok()?.call_ok(&["LLEN", "jobs"]).ok();
    assert_eq!(eventually("a read", read), Reply::Integer(1));
}

#[test]
fn restored_spares_take_their_seats_though_no_machine_remembers_them() {
    let cluster = start(1, 1, NEVER);
    assert_eq!(call(&mut cluster.patient("ap-0"), "RPUSH jobs kept"), Reply::Integer(1));
    for name in ["us-east-0", "us-west-0", "eu-0"] {
        await_health(&cluster);
        succeeds(&cluster, &format!("drain {name}"));
    }
    succeeds(&cluster, "backup --name ap-0 --to whole");
    // The spare of eu is gone, so its seat goes back to its first machine.
    let holders = "us-east-spare-0,us-west-spare-0,eu-0,ap-0";
    restore_on_empty_disks(&cluster, holders);
    cluster.start(holders).unwrap();
    for name in holders.split(',') {
        let read = || cluster.connect(name).ok()?.call_ok(&["LLEN", "jobs"]).ok();
        assert_eq!(eventually("a read", read), Reply::Integer(1));
    }
}

#[test]
fn first_machines_found_no_second_cluster_while_their_restored_successors_are_away() {
    let (cluster, firsts) = (start(1, 1, NEVER), "us-east-0,us-west-0,eu-0,ap-0");
    for name in firsts.split(',') {
        await_health(&cluster);
        succeeds(&cluster, &format!("drain {name}"));
    }
    succeeds(&cluster, "backup --name ap-spare-0 --to whole");
    succeeds(&cluster, "plan-restore --from whole --archive none --to plan");
    let successors = firsts.replace("-0", "-spare-0");
    for options in ["", " --plan plan"] {
        cluster.kill("all").unwrap();
        for name in firsts.split(',').chain(successors.split(',')) {
            cluster.wipe(name).unwrap();
            succeeds(&cluster, &format!("restore --name {name} --from whole{options}"));
        }
        let waits = |name| cluster.log(name).matches("waiting as a spare").count();
        for name in firsts.split(',') {
            let before = waits(name);
            cluster.start(name).unwrap();
            eventually("a first machine to be a spare", || (waits(name) > before).then_some(()));
        }
        cluster.start(&successors).unwrap();
        eventually("a read", || {
            cluster.connect("eu-spare-0").ok()?.call_ok(&["LLEN", "jobs"]).ok()
        });
    }
}

#[test]
fn a_gateway_needs_no_restore_and_brings_back_no_later_file() {
    let cluster = TestCluster::start_with(1, |it| it.gateways = Some(1));
    call(&mut cluster.patient("ap-0"), "RPUSH jobs kept");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    Operator::named(&cluster, "own").set("limits.max_clients = 77").runs("apply", 0, "Revision 2");
    restore_on_empty_disks(&cluster, "us-east-0,us-west-0,eu-0,ap-0");
    assert!(succeeds(&cluster, "restore --name eu-gateway-0 --from whole").contains("no data"));
    cluster.start("all").unwrap();
    eventually("one file", || nodes(&cluster).iter().all(|it| it["revision"] == 1).then_some(()));
    let read = || cluster.connect("eu-gateway-0").ok()?.call_ok(&["LLEN", "jobs"]).ok();
    assert_eq!(eventually("a read", read), Reply::Integer(1));
}

#[test]
fn spares_get_the_file_that_was_copied_to_the_restored_hosts() {
    let cluster = start(1, 1, NEVER);
    // The nodes share one file, so `first` stands for that of a spare's own host.
    let [first, operator] = ["first", "own"].map(|name| Operator::named(&cluster, name));
    let limit = |name| node::news::last_in_force(&first.path, name).unwrap().limits.max_clients;
    operator.set("limits.max_clients = 77").runs("apply", 0, "Revision 2");
    let copied = operator.text();
    succeeds(&cluster, "backup --name ap-0 --to whole");
    cluster.kill("eu-spare-0").unwrap();
    operator.replace("max_clients = 77", "max_clients = 88").runs("apply", 0, "Revision 3");
    cluster.kill("all").unwrap();
    fs::write(cluster.config_path(), copied).unwrap();
    let holders = "us-east-0,us-west-0,eu-0,ap-0";
    restore_on_empty_disks(&cluster, holders);
    cluster.start(&format!("ap-spare-0,{holders}")).unwrap();
    eventually("the later file to go", || (limit("ap-spare-0") != 88).then_some(()));
    assert_eq!(limit("ap-spare-0"), 77);
    let saved = || fs::read(cluster.data_dir("eu-spare-0").join("news")).unwrap();
    let before = saved();
    cluster.start("eu-spare-0").unwrap();
    eventually("news of the restore", || (saved() != before).then_some(()));
    assert_eq!(limit("eu-spare-0"), 77);
    Operator::named(&cluster, "next")
        .set("limits.max_memory = '2 GiB'")
        .runs("apply", 0, "in force");
}

#[test]
fn a_seat_does_not_go_back_to_a_banned_node() {
    let cluster = start(1, 1, NEVER);
    succeeds(&cluster, "drain eu-0");
    let operator = Operator::named(&cluster, "own");
    operator.set("security.banned = ['eu-0']").runs("apply", 0, "Revision 2");
    operator.runs("restart eu-0", 1, "eu-0 is banned");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    let holders = "us-east-0,us-west-0,eu-spare-0,ap-0";
    restore_on_empty_disks(&cluster, holders);
    cluster.start(holders).unwrap();
    eventually("a read", || cluster.connect("eu-spare-0").ok()?.call_ok(&["LLEN", "jobs"]).ok());
}

#[test]
fn a_plan_gives_a_banned_machines_seat_to_no_rival_of_its_known_successor() {
    let cluster = start(1, 2, NEVER);
    succeeds(&cluster, "backup --name ap-0 --to whole");
    cluster.kill("eu-spare-0").unwrap();
    await_state(&cluster, "eu-spare-0", "down");
    succeeds(&cluster, "drain eu-0");
    await_state(&cluster, "eu-spare-1", "holding");
    let is_settled = || {
        let known = node::news::last_in_force(&cluster.config_path(), "eu-spare-1").ok()?.holders();
        known.iter().any(|it| it.is_settled).then_some(())
    };
    eventually("the successor to settle", is_settled);
    cluster.kill("all").unwrap();
    let operator = Operator::named(&cluster, "own");
    operator.set("security.banned = ['eu-0']");
    let plan = |to: &str| {
        let [from, to] = ["whole", to].map(|it| cluster.dir().join(it).display().to_string());
        format!("plan-restore --from {from} --archive none --to {to}")
    };
    let restore = "restore --name eu-spare-1 --from whole --replace --plan";
    // The rivals' names sort before and after the successor's.
    for rival in ["eu-spare-0", "eu-spare-2"] {
        if rival == "eu-spare-2" {
            operator.runs(&format!("invite --host 127.0.0.9 --region eu --name {rival}"), 0, "");
        }
        operator.runs(&plan(&format!("{rival}.plan")), 0, &format!("{rival} has the seat of eu-0"));
        let (code, said) = waybill(&cluster, &format!("{restore} {rival}.plan"));
        assert!(code == 1 && said.contains("eu-spare-1 has taken the seat of eu-0"), "{said}");
    }
    operator.runs(&(plan("told") + " --name eu-spare-1"), 0, "eu-spare-1 has the seat of eu-0");
    succeeds(&cluster, &format!("{restore} told"));
}

#[test]
fn a_restore_that_is_refused_leaves_the_node_its_cluster_file() {
    let cluster = start(1, 0, "");
    cluster.kill("eu-0").unwrap();
    Operator::named(&cluster, "own").set("limits.max_clients = 77").runs("apply", 0, "Revision 2");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    assert_eq!(waybill(&cluster, "restore --name eu-0 --from whole").0, 1);
    assert_eq!(node::news::last_in_force(&cluster.config_path(), "eu-0").unwrap().revision, 1);
}

#[test]
fn a_restore_that_was_undone_spreads_no_hosts_file() {
    let cluster = start(1, 0, "");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    cluster.kill("eu-0").unwrap();
    Operator { path: cluster.config_path(), password: None }
        .replace("revision = 1", "revision = 9");
    succeeds(&cluster, "restore --name eu-0 --from whole --replace");
    succeeds(&cluster, "undo-restore --name eu-0");
    cluster.start("eu-0").unwrap();
    cluster.wait_ready("eu-0").unwrap();
    std::thread::sleep(3 * host::news::CALL_INTERVAL);
    let saved =
        node::news::last_applied(&cluster.config_path(), Operator::named(&cluster, "own").text());
    assert_eq!(saved, None);
    cluster.kill("all").unwrap();
    succeeds(&cluster, "restore --name eu-0 --from whole --replace --shard 0");
    assert!(!cluster.data_dir("eu-0").join("restored").exists());
}

/// Waits until the restored cluster and `eu-spare-0` have the first file, and applies another.
fn assert_goes_on_from_first_file(cluster: &TestCluster) {
    let is_announced = |name| !cluster.data_dir(name).join("restored").exists();
    eventually("the restore to be announced", || is_announced("eu-0").then_some(()));
    for name in ["eu-spare-0", "us-east-0", "us-west-0", "eu-0", "ap-0"] {
        find(cluster, "the first file", |it| it["name"] == name && it["revision"] == 1);
    }
    await_health(cluster);
    Operator::named(cluster, "next").set("limits.max_clients = 88").runs("apply", 0, "Revision 2");
}

#[test]
fn an_emptied_holder_passes_on_no_abandoned_file_though_it_has_restarted() {
    let cluster = start(1, 1, NEVER);
    succeeds(&cluster, "backup --name ap-0 --to whole");
    Operator::named(&cluster, "own").set("limits.max_clients = 77").runs("apply", 0, "Revision 2");
    restore_on_empty_disks(&cluster, "us-east-0,us-west-0,eu-0");
    cluster.wipe("ap-0").unwrap();
    cluster.start("eu-spare-0,ap-0").unwrap();
    let saved = || node::news::last_in_force(&cluster.config_path(), "ap-0").unwrap().revision;
    eventually("the spare's file", || (saved() == 2).then_some(()));
    cluster.kill("ap-0").unwrap();
    cluster.start("all").unwrap();
    assert_goes_on_from_first_file(&cluster);
}

#[test]
fn a_spare_brings_back_no_file_that_was_applied_by_a_later_clock() {
    let cluster = start(1, 1, NEVER);
    succeeds(&cluster, "backup --name ap-0 --to whole");
    let text = Operator::named(&cluster, "own").replace("revision = 1", "revision = 5").text();
    let tomorrow = UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(86_400);
    let file =
        Edition { revision: 5, time: tomorrow.as_nanos() as u64, text, ..Edition::default() };
    let (config, login) = (node::news::locate(&cluster.config_path()).unwrap(), Default::default());
    Relay::new(&config, &login).unwrap().ask("eu-spare-0", Ask::Publish(file)).unwrap();
    restore_on_empty_disks(&cluster, "us-east-0,us-west-0,eu-0,ap-0");
    cluster.start("all").unwrap();
    assert_goes_on_from_first_file(&cluster);
}

/// A cluster whose file has had an archive since the first revision or the second, and a backup of the second.
pub fn archived_cluster(store: &Path, since_revision: u32) -> (TestCluster, String) {
    let table = format!("backup = {{ to = 'file://{}', log_every = '1s' }}", store.display());
    let [first, second] = [1, 2].map(|it| if it == since_revision { &table[..] } else { "" });
    let cluster = TestCluster::start_with(1, |it| (it.tls, it.settings) = (true, first.into()));
    let operator = Operator::named(&cluster, "own");
    operator.set(second).set("limits.max_clients = 77").runs("apply", 0, "Revision 2");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    eventually("the archive", || (operator.tries("backups").0 == 0).then_some(()));
    (cluster, table)
}

/// Restores a node of a copy, whose file is the hosts' without these lines. Returns whether it has an archive.
fn copy_is_archived(cluster: &TestCluster, left_out: &str, says: &str) -> bool {
    let site = tempfile::tempdir().unwrap();
    let copy = Operator { path: site.path().join("cluster.toml"), password: None };
    fs::copy(cluster.config_path(), &copy.path).unwrap();
    copy.replace(left_out, "");
    // It has an authority of its own, and so hears none of the cluster's nodes.
    node::certificates::create(&cluster::Config::load(&copy.path).unwrap()).unwrap();
    copy.runs(&format!("restore --name eu-0 --from {}/whole", cluster.dir().display()), 0, says);
    node::news::last_in_force(&copy.path, "eu-0").unwrap().backup.to.is_some()
}

#[test]
fn a_copy_of_a_running_cluster_does_not_take_up_its_archive() {
    let store = tempfile::tempdir().unwrap();
    let (cluster, _) = archived_cluster(store.path(), 2);
    assert!(!copy_is_archived(&cluster, "", "part of a copy"));
}

#[test]
fn a_copy_of_a_stopped_cluster_does_not_get_back_the_archive_that_was_taken_out_of_its_file() {
    let store = tempfile::tempdir().unwrap();
    let (cluster, table) = archived_cluster(store.path(), 1);
    cluster.kill("all").unwrap();
    assert!(!copy_is_archived(&cluster, &table, "except for its `[backup]`"));
    assert!(copy_is_archived(&cluster, "", "has revision 2"));
}

#[test]
fn a_restore_with_a_new_store_keeps_the_rest_of_the_applied_file() {
    let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (cluster, _) = archived_cluster(old.path(), 1);
    cluster.kill("all").unwrap();
    cluster.wipe("eu-0").unwrap();
    let hosts = Operator { path: cluster.config_path(), password: None };
    hosts.replace(old.path().to_str().unwrap(), new.path().to_str().unwrap());
    succeeds(&cluster, "restore --name eu-0 --from whole");
    let config = node::news::last_in_force(&hosts.path, "eu-0").unwrap();
    assert_eq!(config.limits.max_clients, 77);
    assert_eq!(config.backup.to, cluster::Config::load(&hosts.path).unwrap().backup.to);
}

/// The copy has the very files with which the cluster itself would be restored.
#[test]
fn a_copy_of_a_stopped_cluster_takes_up_no_archive_that_is_later_than_its_file() {
    let store = tempfile::tempdir().unwrap();
    let (cluster, _) = archived_cluster(store.path(), 2);
    cluster.kill("all").unwrap();
    assert!(!copy_is_archived(&cluster, "", "Restored"), "the copy has the archive");
}

#[test]
fn a_copy_of_a_stopped_cluster_takes_up_no_archive_that_has_moved() {
    let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let table = format!("backup.to = 'file://{}'", old.path().display());
    let cluster = TestCluster::start_with(1, |it| (it.tls, it.settings) = (true, table.clone()));
    Operator::named(&cluster, "own")
        .replace(old.path().to_str().unwrap(), new.path().to_str().unwrap())
        .runs("apply", 0, "Revision 2");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    cluster.kill("all").unwrap();
    assert!(!copy_is_archived(&cluster, &table, "Restored"), "the copy has the archive");
}
