//! Which holders and which cluster file a restored cluster goes on with.

use std::fs;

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
fn a_restore_that_is_refused_leaves_the_node_its_cluster_file() {
    let cluster = start(1, 0, "");
    cluster.kill("eu-0").unwrap();
    Operator::named(&cluster, "own").set("limits.max_clients = 77").runs("apply", 0, "Revision 2");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    assert_eq!(waybill(&cluster, "restore --name eu-0 --from whole").0, 1);
    assert_eq!(node::news::last_in_force(&cluster.config_path(), "eu-0").unwrap().revision, 1);
}

#[test]
fn a_copy_of_a_running_cluster_does_not_take_up_its_archive() {
    let cluster = TestCluster::start_with(1, |it| it.tls = true);
    let (operator, site) = (Operator::named(&cluster, "own"), tempfile::tempdir().unwrap());
    let url = format!("file://{}/vault", cluster.dir().display());
    operator.set(&format!("backup = {{ to = '{url}', log_every = '1s' }}")).runs(
        "apply",
        0,
        "Revision 2",
    );
    succeeds(&cluster, "backup --name ap-0 --to whole");
    eventually("the archive", || (operator.tries("backups").0 == 0).then_some(()));
    // It has an authority of its own, and so hears none of the cluster's nodes.
    let copy = Operator { path: site.path().join("cluster.toml"), password: None };
    fs::copy(cluster.config_path(), &copy.path).unwrap();
    node::certificates::create(&cluster::Config::load(&copy.path).unwrap()).unwrap();
    let restore = format!("restore --name eu-0 --from {}/whole", cluster.dir().display());
    copy.runs(&restore, 0, "part of a copy");
    assert_eq!(node::news::last_in_force(&copy.path, "eu-0").unwrap().backup.to, None);
}
